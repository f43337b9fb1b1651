//! What a claim pays. Replicas that see the same market and the same claims work out the same fee, and none
//! replaces a transaction that already pays it, so they never bid against each other.

use bitcoin::{Amount, FeeRate, Weight};

use crate::broadcaster::survey::Standing;
use crate::plan::market::{Market, REACH, fee_at, scaled};
use crate::plan::price::{BASE_PREMIUM, PENALTY_PREMIUM, Price, Urgency, believed, promised_reach};
use crate::plan::unseen::Ceiling;
use crate::resolver::budget::{just_above, less};
use crate::resolver::claim::Claim;
use crate::tracker::deadlines::LEISURELY;

/// Far past any budget, and far from overflow.
const MAX_REFUSALS: u32 = 40;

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
    /// The highest opening rate among those that are no penalties.
    pub highest: FeeRate,
    /// The rate at which they fill the blocks that this claim has left, or zero if they leave it room.
    pub backlog: FeeRate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bid {
    pub rate: FeeRate,
    /// How far announcements between blocks may raise that.
    pub echo_rate: FeeRate,
    pub ceiling: Ceiling,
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
        // One that has held us up for as long as a sweep may take is worth what a sweep is.
        let is_overdue = urgency.blocks_left < -i64::from(LEISURELY);
        fee_at(opening_rate, claim.weight)
            .max(if is_overdue { stake.value() / 100 } else { Amount::ZERO })
            .max(stake.at_risk(urgency.height, going_rate))
    } else if claim.is_for_htlcs() {
        Amount::MAX_MONEY
    } else if urgency.awaited.is_some() {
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
    /// A penalty that can pay the going rate stays a tenth above our other claims, unless they go by one block.
    /// Any claim stays just above a backlog.
    pub fn new(
        claim: &Claim,
        market: &Market,
        urgency: Urgency,
        allowance: Option<Allowance>,
        competition: Competition,
    ) -> Self {
        let Urgency { height, blocks_left, slack, waited, .. } = urgency;
        let price = Price::of(claim, market, &urgency);
        let Price { going_rate, is_priced_out, .. } = price;
        let backlog_limit = Some(competition.backlog)
            .filter(|backlog| *backlog > going_rate && !is_priced_out)
            .and_then(|backlog| limit_against(backlog, going_rate, claim, market, height));
        let to_beat = if backlog_limit.is_some() { competition.backlog } else { going_rate };
        let above = match (claim.is_penalty && !is_priced_out, backlog_limit) {
            (true, _) if market.going_rate(1) > market.borne_out() && blocks_left > 1 => {
                scaled(to_beat, 1100)
            }
            (true, _) => scaled(competition.highest.max(to_beat), 1100),
            (false, Some(_)) => scaled(to_beat, 1000 + BASE_PREMIUM),
            (false, None) => FeeRate::ZERO,
        };
        let opening_rate = price.opening_rate(claim, market, &urgency, above);
        let at_risk = allowance
            .map_or(claim.stake.at_risk(height, going_rate), |allowance| allowance.at_risk)
            / Weight::from_wu(4 * claim.usual_weight().to_vbytes_ceil());
        let rate = price.rate(claim, market, &urgency, opening_rate, at_risk);
        // What it borrows beyond its own outputs it cannot pay, and must not count as held back.
        let means = if claim.takes_coins() { Amount::MAX_MONEY } else { claim.own_means };
        let alone = price.limit(claim, market, &urgency, opening_rate).max(backlog_limit.unwrap_or_default());
        Self {
            rate,
            echo_rate: scaled(rate, 2000),
            ceiling: Ceiling::NONE,
            opening_rate,
            going_rate,
            limit: allowance.map_or(alone, |allowance| allowance.limit.min(means)),
            rival_limit: rival_limit(claim, &urgency, opening_rate, going_rate),
            to_beat,
            is_priced_out: is_priced_out && (claim.has_anchor || !claim.is_commitment()),
            is_last_chance: urgency.is_last_chance,
            relaxed: slack.is_none() && blocks_left > 0 && waited == 0 && !claim.is_penalty,
        }
    }

    pub(super) fn insure(&mut self, claim: &Claim, rate: FeeRate) {
        (self.rate, self.echo_rate) = (self.rate.max(rate), self.echo_rate.max(promised_reach(claim)));
    }

    /// In place of its premium and its climb.
    pub fn set_rate(&mut self, rate: FeeRate) {
        (self.rate, self.opening_rate) = (rate, self.opening_rate.min(rate));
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
            || child_helps && !parent_beats(if self.relaxed { self.to_beat } else { self.rate })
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
        let most = (self.fee(claim, 1) * 2).min(fee_at(self.echo_rate, claim.usual_weight()));
        let most = most.min(self.limit - self.held_back(claim));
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
            if let Some(rate) = standing.other_rate {
                replacing = replacing.max(less(fee_at(rate, weight), claim.parent.fee));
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
