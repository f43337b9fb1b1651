//! What a claim pays. Replicas that see the same market and the same claims work out the same fee, and none
//! replaces a transaction that already pays it, so they never bid against each other.

use bitcoin::{Amount, FeeRate, Weight};

use crate::broadcaster::survey::Standing;
use crate::plan::market::{HIGHEST_BELIEVED, Market, fee_at};
use crate::plan::price::{Price, believed};
use crate::resolver::budget::{just_above, less};
use crate::resolver::claim::{Claim, Slot};
use crate::tracker::deadlines::{LEISURELY, PENALTY};

// Premiums over the going rate, in thousandths.
/// Paying exactly the going rate loses the tie.
const BASE_PREMIUM: u64 = 20;
/// Reached at the deadline, and shared out as 1/(blocks left + 1) before it. Since it falls with every
/// block of time left, miners take our own claims in order of deadline. With the backlog's premium it covers a
/// rise of a half in the last block, and it costs a tenth with the usual six blocks left.
const DEADLINE_PREMIUM: u64 = 600;
/// Keeps that order among claims that are already late.
const PREMIUM_PER_BLOCK_LATE: u64 = 10;
/// By then lateness has added half, and a claim that still waits is held up by something other than its fee.
const MAX_BLOCKS_LATE: u64 = 50;
/// Reached when our own claims need every block that is left: then a rise in fees must not cost a block.
const BACKLOG_PREMIUM: u64 = 300;
/// The same once a block has proved the estimate wrong. Blocks full of our claims will not show a further rise.
const UNWARNED_BACKLOG_PREMIUM: u64 = 600;
/// A penalty is small beside what it takes and has three blocks, so it insures against fees doubling in one.
const PENALTY_PREMIUM: u64 = 1000;
/// A wallet with nothing to spare still pays this many thousandths of each premium, which keeps the order.
const LEAST_HEADROOM: u64 = 30;

// How far a claim climbs when blocks pass it over, while nothing is at risk.
/// Times the going rate. Blocks have shown their price, so this only allows for it to double twice more.
pub(super) const REACH: u64 = 4;
/// With only estimates to go by, which may be far too low: so many times the estimate, and this much more.
/// The factor meets a tenfold jump, and the sum a jump from the floor to a busy day's rate.
const BLIND_REACH: (u64, FeeRate) = (12, FeeRate::from_sat_per_vb_u32(50));
/// With no estimate either. Blocks have seldom asked more, and one fee coin pays for a close at this rate.
const UNGUIDED_REACH: FeeRate = FeeRate::from_sat_per_vb_u32(500);
/// A penalty has a promise to keep: up to this rate, while that is under so many thousandths of what it takes.
/// That keeps a penalty that no block ever wanted under 1% of the channel.
const BLIND_PENALTY_REACH: (FeeRate, u64) = (FeeRate::from_sat_per_vb_u32(1_000), 8);
/// The most that one block multiplies a bid by, so that it pays at most twice what would have beaten a hidden rival.
const STEP: f64 = 2.0;
/// The same where blocks tell nothing. Two steps take a penalty from the floor to its reach, for its third block.
const BLIND_STEP: f64 = 24.0;

/// Far past any budget, and far from overflow.
const MAX_REFUSALS: u32 = 40;

/// How pressed a claim is.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Urgency {
    pub height: u32,
    /// Negative once the deadline has passed.
    pub blocks_left: i64,
    /// The blocks that can be lost before this claim, or one behind it, is late. `None` while all of our
    /// claims fit in one block.
    pub slack: Option<i64>,
    /// The blocks in a row that left it in the mempool, and were not full of our own claims.
    pub missed: u32,
    /// Those of them that asked more than it paid, while it had time to go by the estimate.
    pub sat_out: u32,
    /// The premium that the fee wallet could pay on all claims at once, in thousandths.
    pub headroom: u64,
    /// A penalty that gets one block at most, so no block can correct its bid in time.
    pub has_one_chance: bool,
    /// A split of the wallet's only coin, which another claim is waiting for.
    pub holds_others_up: bool,
}

/// A claim's part of a budget that it shares with the other claims on its channel's HTLCs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    pub limit: Amount,
    /// What it climbs towards, as of this block.
    pub at_risk: Amount,
}

/// What our less urgent claims offer miners.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Competition {
    /// The highest opening rate among them.
    pub highest: FeeRate,
    /// The rate at which they fill the blocks that this claim has left, or zero if they leave it room.
    pub backlog: FeeRate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bid {
    pub rate: FeeRate,
    /// What `rate` would be, had no block passed the claim over.
    pub opening_rate: FeeRate,
    /// The market's rate that both rest on.
    pub going_rate: FeeRate,
    /// The most that the claim may pay now, on top of what a parent does.
    pub limit: Amount,
    /// The part of that which it may pay to replace a transaction of the peer's.
    pub rival_limit: Amount,
    /// What it has to beat to be mined: the going rate, or that of our own backlog if it can afford to.
    pub to_beat: FeeRate,
    /// The limit does not reach what blocks ask.
    pub is_priced_out: bool,
    /// It has no time to find out whether the last block was a fluke.
    pub heeds_block: bool,
    /// The next block is its last in time.
    pub is_last_chance: bool,
    /// There is time and room, so a commitment that beats the going rate needs no child.
    pub relaxed: bool,
}

/// What to do about a claim, given what is in the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    /// What is there pays enough, or as much as it may.
    Leave,
    Pay(Amount),
    /// No fee within the limit gets it into the mempool.
    Unaffordable,
}

pub(crate) fn scaled(rate: FeeRate, thousandths: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_mul(thousandths).div_ceil(1000))
}

impl Urgency {
    /// The blocks that the claim can count on.
    pub(super) fn target(&self, claim: &Claim) -> u32 {
        let blocks = self.slack.map_or(self.blocks_left, |slack| slack + 1);
        if claim.is_penalty { 1 } else { blocks.try_into().unwrap_or(0) }
    }

    /// Whether one more block that leaves the claim out would make it late, or one that is behind it. A backlog keeps
    /// its last spare block in hand, since blocks that are full of our claims show no further rise.
    pub(super) fn has_no_block_to_spare(&self) -> bool {
        self.blocks_left <= 1 || self.slack.is_some_and(|slack| slack <= 1)
    }

    fn premium(&self, claim: &Claim, follows_block: bool) -> u64 {
        let left = self.blocks_left.max(0).unsigned_abs();
        let late = self.blocks_left.min(0).unsigned_abs().min(MAX_BLOCKS_LATE);
        if claim.is_penalty {
            return PENALTY_PREMIUM + PREMIUM_PER_BLOCK_LATE * late;
        }
        let most = if follows_block { UNWARNED_BACKLOG_PREMIUM } else { BACKLOG_PREMIUM };
        // The tail of a backlog fits in one block, and must not lose its insurance just when it has none to spare.
        let slack = self.slack.or((follows_block && left <= 1).then_some(0));
        let backlog = slack.map_or(0, |slack| most / (slack.max(0).unsigned_abs() + 1));
        BASE_PREMIUM + DEADLINE_PREMIUM / (left + 1) + PREMIUM_PER_BLOCK_LATE * late + backlog
    }

    fn opening_rate(&self, claim: &Claim, going_rate: FeeRate, follows_block: bool) -> FeeRate {
        let premium = self.premium(claim, follows_block);
        let in_full = scaled(going_rate, 1000 + premium);
        if !claim.takes_coins() {
            return in_full;
        }
        // Premiums for the first claims must not leave the last ones without coins.
        let affordable = (premium * self.headroom.max(LEAST_HEADROOM)).div_ceil(1000);
        scaled(going_rate, 1000 + affordable).min(in_full)
    }

    /// Two thirds of the most that its promise is worth, and all of that for the latest, which so go first.
    fn insured_rate(&self, claim: &Claim) -> FeeRate {
        let late = self.blocks_left.min(0).unsigned_abs().min(MAX_BLOCKS_LATE);
        let share = |late| 1000 + PREMIUM_PER_BLOCK_LATE * late;
        scaled(promised_reach(claim), 1000 * share(late) / share(MAX_BLOCKS_LATE))
    }

    /// From `opening` towards `top` by equal or growing factors, to be there for the last block in time.
    fn climb(&self, claim: &Claim, opening: FeeRate, top: FeeRate, is_blind: bool) -> FeeRate {
        let blocks_left = match self.slack {
            _ if claim.key.slot == Slot::Split => LEISURELY.into(),
            Some(slack) if is_blind => slack + 1,
            _ => self.blocks_left,
        };
        let missed = f64::from(self.missed);
        let progress = missed / (missed + (blocks_left - 1).max(0) as f64);
        // An estimate for several blocks is expected to miss the first few. A penalty's is for the next.
        let progress = if claim.is_penalty { progress } else { progress * progress };
        let (opening, top) = (opening.to_sat_per_kwu() as f64, top.to_sat_per_kwu() as f64);
        let steepest = if is_blind { BLIND_STEP } else { STEP }.powf(missed);
        let factor = (top / opening).powf(progress).clamp(1.0, steepest);
        FeeRate::from_sat_per_kwu((opening * factor).round() as u64)
    }
}

/// How far the market may have jumped from this rate, unseen.
pub(super) fn blind_reach(rate: FeeRate) -> FeeRate {
    let (times, more) = BLIND_REACH;
    FeeRate::from_sat_per_kwu(scaled(rate, 1000 * times).to_sat_per_kwu() + more.to_sat_per_kwu())
}

/// How high a claim climbs while nothing is at risk.
fn reach(claim: &Claim, market: &Market, going_rate: FeeRate) -> FeeRate {
    if !market.is_blind() {
        return scaled(going_rate, 1000 * REACH);
    }
    let blind = blind_reach(going_rate);
    let blind = if market.has_estimate { blind } else { blind.max(UNGUIDED_REACH) };
    if claim.is_penalty { blind.max(promised_reach(claim)) } else { blind }
}

/// How high a penalty goes for its promise, where blocks do not say what they took or there is no time to ask them.
pub(crate) fn promised_reach(claim: &Claim) -> FeeRate {
    let (most, thousandths) = BLIND_PENALTY_REACH;
    (claim.stake.value() / 1000 * thousandths / claim.usual_weight()).min(most).max(claim.inherited_reach)
}

/// The limit with which a claim can get ahead of our own backlog, if that leaves it worth sending.
fn limit_against(
    backlog: FeeRate,
    going_rate: FeeRate,
    claim: &Claim,
    market: &Market,
    height: u32,
) -> Option<Amount> {
    // A backlog takes a penalty past 90% of its outputs only within the usual premium, less room for rounding.
    let most = if claim.is_penalty { scaled(going_rate, 900 + PENALTY_PREMIUM) } else { backlog };
    let limit = claim.limit(height, backlog, backlog.min(most));
    let is_affordable = limit + claim.parent.fee > fee_at(backlog, claim.usual_weight());
    (is_affordable && believed(backlog, claim, market, height, backlog) == backlog).then_some(limit)
}

/// The most that a claim pays to replace a transaction of the peer's.
fn rival_limit(claim: &Claim, urgency: &Urgency, opening_rate: FeeRate, going_rate: FeeRate) -> Amount {
    let stake = &claim.stake;
    if claim.is_penalty {
        // We take a rival's output too, so the first block may as well take the rival.
        let for_time =
            if urgency.blocks_left < i64::from(PENALTY) { claim.against_pins } else { Amount::ZERO };
        // One that has held us up for as long as a sweep may take is worth what a sweep is.
        let is_overdue = urgency.blocks_left < -i64::from(LEISURELY);
        (fee_at(opening_rate, claim.weight) + for_time)
            .max(if is_overdue { stake.value() / 100 } else { Amount::ZERO })
            .max(stake.at_risk(urgency.height, going_rate))
    } else if claim.is_for_htlcs() {
        Amount::MAX_MONEY
    } else if urgency.holds_others_up {
        // The claim that has its coin is not getting mined, and has climbed no further than this.
        fee_at(scaled(opening_rate, 1000 * REACH), claim.weight)
    } else {
        // Another close ends the channel as well as ours would, and whatever spends a split's coin needs it more.
        stake.for_outbidding(urgency.height, going_rate)
    }
}

/// A replacement's rate has to rise too. Each new signature may be a byte longer than the old, and one of them two.
fn at_same_rate(fee: Amount, claim: &Claim, coins: usize) -> Amount {
    // A claim's weight is that of its longest witnesses, which is under a tenth too much.
    let least_weight = (claim.weight_with(coins) - claim.parent.weight).to_wu() * 9 / 10;
    let longer_by = (claim.outpoints.len() + coins + 1) as u64;
    fee + Amount::from_sat((fee.to_sat() * longer_by).div_ceil(least_weight))
}

/// Each refusal adds a quarter. If only our own transaction is in the way, the likely cause is that its signatures came
/// out unusually short, so the steps begin at half a percent and double.
fn after_refusals(fee: Amount, refusals: u32, replaces_ours: bool) -> Amount {
    let divisor = |step: u32| if replaces_ours { (200 >> step).max(4) } else { 4 };
    (0..refusals.min(MAX_REFUSALS)).fold(fee, |fee, step| fee + fee / divisor(step))
}

impl Bid {
    /// A penalty that can pay the going rate stays a tenth above our other claims, and any claim just above a backlog.
    pub fn new(
        claim: &Claim,
        market: &Market,
        urgency: Urgency,
        allowance: Option<Allowance>,
        competition: Competition,
    ) -> Self {
        let Urgency { height, blocks_left, slack, missed, .. } = urgency;
        let price = Price::of(claim, market, &urgency);
        let Price { going_rate, next_block, heeds_block, is_priced_out, .. } = price;
        let follows_block = market.is_corrected() && heeds_block;
        let backlog_limit = Some(competition.backlog)
            .filter(|backlog| *backlog > going_rate && !is_priced_out)
            .and_then(|backlog| limit_against(backlog, going_rate, claim, market, height));
        let to_beat = if backlog_limit.is_some() { competition.backlog } else { going_rate };
        let above = match (claim.is_penalty && !is_priced_out, backlog_limit) {
            (true, _) => scaled(competition.highest.max(to_beat), 1100),
            (false, Some(_)) => scaled(to_beat, 1000 + BASE_PREMIUM),
            (false, None) => FeeRate::ZERO,
        };
        let above = if heeds_block { above.max(market.last_resort) } else { above };
        let opening_rate = believed(
            urgency.opening_rate(claim, going_rate, follows_block).max(above),
            claim,
            market,
            height,
            going_rate,
        );
        let at_risk = allowance
            .map_or(claim.stake.at_risk(height, going_rate), |allowance| allowance.at_risk)
            / Weight::from_wu(4 * claim.usual_weight().to_vbytes_ceil());
        // A miss that the block's own rate explains is mended by following that rate.
        let unexplained = if follows_block { missed.saturating_sub(urgency.sat_out + 1) } else { missed };
        let rate = if urgency.has_one_chance {
            opening_rate.max(urgency.insured_rate(claim))
        } else if unexplained == 0 {
            opening_rate
        } else {
            let top = reach(claim, market, next_block).min(HIGHEST_BELIEVED).max(at_risk);
            let urgency = Urgency { missed: unexplained, ..urgency };
            // Where a block's cheapest may be parents, what it asked lies anywhere up to the rate beyond them.
            let hidden = market.beyond_parents.filter(|rate| heeds_block && *rate > going_rate);
            let hidden =
                scaled(hidden.unwrap_or(FeeRate::ZERO), 1000 + PENALTY_PREMIUM).min(HIGHEST_BELIEVED);
            let to_hidden = urgency.climb(claim, opening_rate, hidden, true);
            urgency.climb(claim, opening_rate, top, market.is_blind()).max(to_hidden)
        };
        // With nothing to go by, a climb from the floor takes blocks that money at risk does not have.
        let is_unguided = market.is_unguided && !market.awaits_blocks;
        let rate = if is_unguided { rate.max(at_risk.min(UNGUIDED_REACH)) } else { rate };
        // What it borrows beyond its own outputs it cannot pay, and must not count as held back.
        let means = if claim.takes_coins() { Amount::MAX_MONEY } else { claim.own_means };
        let alone = price.limit(claim, market, &urgency, opening_rate).max(backlog_limit.unwrap_or_default());
        Self {
            rate,
            opening_rate,
            going_rate,
            limit: allowance.map_or(alone, |allowance| allowance.limit.min(means)),
            rival_limit: rival_limit(claim, &urgency, opening_rate, going_rate),
            to_beat,
            is_priced_out: is_priced_out && (claim.has_anchor || !claim.is_commitment()),
            heeds_block,
            is_last_chance: blocks_left == 1,
            relaxed: slack.is_none() && blocks_left > 0 && missed == 0 && !claim.is_penalty,
        }
    }

    /// The rate once the claim's limit has capped it.
    pub fn capped_rate(&self, claim: &Claim) -> FeeRate {
        let weight = claim.usual_weight();
        let limit = if claim.is_penalty { self.most(claim, weight) } else { self.limit };
        self.rate.min((limit + claim.parent.fee) / weight)
    }

    /// Part of the limit is held back for replacements, which are the only way to announce a claim again. With money at
    /// risk that is enough for its last few blocks, and a revoked HTLC can spare enough for all of its announcements.
    fn held_back(&self, claim: &Claim) -> Amount {
        self.limit / if claim.is_penalty && claim.stake.contested.is_empty() { 3 } else { 20 }
    }

    /// The most that it bids. What is held back yields to what it takes to get into the next block, and in its last block in time to its premium.
    fn most(&self, claim: &Claim, weight: Weight) -> Amount {
        let nearly_all = self.limit - self.limit / 20;
        let usual = self.limit - self.held_back(claim);
        let to_confirm = less(just_above(self.to_beat, weight), claim.parent.fee);
        let needed = if self.is_priced_out { Amount::ZERO } else { to_confirm.min(self.limit) };
        let opening = less(fee_at(self.opening_rate, weight), claim.parent.fee).min(nearly_all);
        usual.max(needed).max(if self.is_last_chance { opening } else { Amount::ZERO })
    }

    /// Whether the claim has to draw on the fee wallet.
    pub fn needs_coins(&self, claim: &Claim) -> bool {
        if !claim.is_commitment() {
            return claim.takes_coins() && self.limit > Amount::ZERO;
        }
        let parent_beats = |rate| claim.parent.fee > fee_at(rate, claim.parent.weight);
        let child_helps = self.capped_rate(claim) > claim.parent.fee / claim.parent.weight;
        self.place_in_cluster(claim).is_some()
            || child_helps && !parent_beats(if self.relaxed { self.going_rate } else { self.rate })
    }

    /// The fee of a child that is sent only so that it can be replaced later. Without one, the counterparty could
    /// fill the commitment's mempool cluster, and no fee could be added before its HTLCs were lost.
    fn place_in_cluster(&self, claim: &Claim) -> Option<Amount> {
        let fee = fee_at(self.rate, claim.weight_with(1) - claim.parent.weight);
        (claim.is_commitment() && !claim.stake.contested.is_empty() && fee <= self.limit).then_some(fee)
    }

    /// The fee that reaches this bid, not counting a parent's.
    pub fn fee(&self, claim: &Claim, coins: usize) -> Amount {
        let weight = claim.weight_with(coins);
        // What is at risk sets the rate for one coin. It does not grow with the further coins that it takes to pay it.
        let usual = claim.weight_with(coins.min(1));
        let for_coins = self.rate.min(scaled(self.going_rate, 1000 * REACH).max(self.opening_rate));
        let whole = if for_coins == self.rate {
            fee_at(self.rate, weight)
        } else {
            fee_at(self.rate, usual) + fee_at(for_coins, weight - usual)
        };
        let fee = whole.checked_sub(claim.parent.fee).max(self.place_in_cluster(claim));
        fee.unwrap_or(Amount::ZERO).min(self.most(claim, weight))
    }

    /// Whether a claim that pays this much may be announced again before the next block. That never takes what is held
    /// back for the announcements after blocks, and a peer that pins the claim can at most double its fee.
    pub fn has_room_to_echo(&self, claim: &Claim, market: &Market, paid: Amount) -> bool {
        let increment = fee_at(market.increment, claim.usual_weight());
        let most = (self.fee(claim, 1) * 2).min(self.limit - self.held_back(claim));
        (paid + increment).max(at_same_rate(paid, claim, 0)) <= most
    }

    /// Whether anything would be sent, given so many coins of any size.
    pub fn would_pay(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        coins: usize,
        refusals: u32,
    ) -> bool {
        let limit = if coins == 0 { claim.own_means } else { Amount::MAX_MONEY };
        matches!(self.offer(claim, standing, market, (coins, limit), refusals), Offer::Pay(_))
    }

    /// `limit` is what the claim and the coins at hand can pay. Each earlier `refusal` adds to what a
    /// replacement pays, since a node may ask for more than the fees it loses.
    pub fn offer(
        &self,
        claim: &Claim,
        standing: &Standing,
        market: &Market,
        (coins, limit): (usize, Amount),
        refusals: u32,
    ) -> Offer {
        // The going rate may have taken a small HTLC's whole budget. What is left of it is still better than nothing.
        let is_last_resort = standing.needs_announcing
            && claim.is_for_htlcs()
            && !claim.takes_coins()
            && standing.conflicts <= fee_at(self.going_rate, claim.weight) * 2;
        // A further coin would have to be paid for at the whole rate, so those at hand keep room to announce it again.
        let to_confirm = less(just_above(self.to_beat, claim.weight_with(coins)), claim.parent.fee);
        let keeps_room = coins > 0 && !claim.stake.contested.is_empty();
        let usable = if keeps_room { (limit - limit / 20).max(to_confirm) } else { limit };
        // A commitment that miners never hear of again loses all of its HTLCs. A tenth of them lasts until they expire.
        let to_announce = if standing.needs_announcing && claim.is_commitment() {
            claim.stake.contested_value() / 10
        } else {
            Amount::ZERO
        };
        let limit = if is_last_resort { limit } else { limit.min(self.limit + to_announce) };
        let weight = claim.weight_with(coins);
        let wanted = self.fee(claim, coins).min(limit).min(usable);
        // A commitment with no coins goes out alone.
        let relayed = if claim.is_commitment() && coins == 0 { claim.parent.weight } else { weight };
        let mut least = fee_at(market.floor, relayed).checked_sub(claim.parent.fee).unwrap_or(Amount::ZERO);
        if standing.conflicts > Amount::ZERO {
            let mut replacing = standing.conflicts + fee_at(market.increment, weight);
            if standing.paid.is_some() {
                replacing = replacing.max(at_same_rate(standing.conflicts, claim, coins));
            }
            // Each further coin has to be paid for at the old rate, or that would fall.
            if let Some(fewer) = standing.coins.filter(|had| (1..coins).contains(had)) {
                let (package, old_weight) = (standing.conflicts + claim.parent.fee, claim.weight_with(fewer));
                let at_old_rate = less(package * weight.to_wu() / old_weight.to_wu(), claim.parent.fee);
                replacing = replacing.max(at_old_rate + at_old_rate / 100);
            }
            // A large transaction can pay more than a small one in all, and still be worse for a miner.
            if let Some(rate) = standing.top_rate.filter(|_| standing.paid.is_none()) {
                replacing = replacing.max(fee_at(rate, weight));
            }
            least = least.max(after_refusals(replacing, refusals, standing.paid.is_some()));
        }
        if let Some(paid) = standing.paid {
            let competes = paid + claim.parent.fee > fee_at(self.to_beat, weight);
            let is_enough = paid >= wanted || (least > wanted && competes);
            if least > limit || is_enough && !standing.needs_announcing {
                return Offer::Leave;
            }
        }
        let lacks_coins = limit == Amount::ZERO && !claim.is_commitment();
        let is_too_dear = least > limit || standing.has_rival && least > self.rival_limit;
        if is_too_dear || lacks_coins { Offer::Unaffordable } else { Offer::Pay(wanted.max(least)) }
    }
}
