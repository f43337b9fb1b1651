//! What all of the claims bid, side by side: they compete for the same blocks, and a channel's share one budget.
//!
//! [`bids`] is a pure function of the claims, how each has fared, the market, the height and the wallet.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Weight};

use crate::plan::bidding::{Allowance, Bid, Competition};
use crate::plan::market::{Market, fee_at, scaled};
use crate::plan::price::{
    Awaited, BASE_PREMIUM, Cause, Miss, PENALTY_PREMIUM, Urgency, insured_rate, ordinary_rate, promised_reach,
};
use crate::plan::promise::Promise;
use crate::resolver::batches::Spends;
use crate::resolver::budget::{WHOLE, less};
use crate::resolver::claim::Claim;
use crate::tracker::deadlines::{PENALTY, RECEIVED_LEAD};

/// A tenth of a block. With more penalties waiting, as when a mass cheat follows an outage, our own bids would make the market.
const MOST_INSURED: Weight = Weight::from_wu(400_000);
/// A quarter of a block. Fewer dear claims than this set no rate, even for those that have no room to spare.
const CROWD: Weight = Weight::from_wu(1_000_000);
/// The room that is allowed for other people's dear transactions, and for bids of ours that have yet to be heard of.
const UNSEEN: Weight = Weight::from_wu(1_000_000);

/// The order in which our claims get block space. Each kind is in order of its last block in time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// An HTLC would be lost within the blocks that penalties may fill.
    Expiring(u32),
    /// The late ones count as due in the next block, or each would outbid those that are less late.
    Penalty(u32),
    /// An HTLC has no safe block to spare. The others lose only time, however overdue they are.
    AtRisk(u32),
    Due(u32),
}

impl Rank {
    pub fn of(claim: &Claim, last_in_time: u32, height: u32) -> Self {
        let mut at_risk = claim.stake.contested.iter().filter(|htlc| htlc.due <= height + 1).peekable();
        let first = height + 1 + u32::from(claim.is_commitment());
        if claim.is_penalty {
            Self::Penalty(last_in_time.max(height + 1))
        } else if at_risk.clone().any(|htlc| (first..first + PENALTY).contains(&htlc.last_block)) {
            Self::Expiring(last_in_time)
        } else if at_risk.peek().is_some() {
            Self::AtRisk(last_in_time)
        } else {
            Self::Due(last_in_time)
        }
    }

    fn blocks(self, height: u32) -> u32 {
        match self {
            Self::Expiring(_) | Self::Penalty(_) | Self::AtRisk(_) => 1,
            Self::Due(last) => last.saturating_sub(height).max(1),
        }
    }
}

/// A claim, and how it has fared.
pub(crate) struct Bidder<'a> {
    pub claim: &'a Claim,
    pub deadline: u32,
    /// The same, with the empty blocks that do not count against it.
    pub last_in_time: u32,
    /// What it pays in the mempool.
    pub paid: Option<Amount>,
    /// What has been sent on its channel's outputs.
    pub spends: Option<&'a Spends>,
    /// This replica has asked its mempool about it.
    pub was_looked_for: bool,
    /// The highest rate that miners may have for it: from the mempool, another replica or a block that was undone.
    pub offered: Option<FeeRate>,
    /// No bid of ours gets it past a rival, or it has nothing to spend.
    pub is_shut_out: bool,
    /// It has dropped out of the mempool, with no rival in its place.
    pub is_coming_back: bool,
    /// What a rival pays there in its place.
    pub rival_fee: Option<Amount>,
    /// The blocks since its first bid.
    pub waited: u32,
    pub miss: Option<Miss>,
    pub was_skipped_before: bool,
    /// It is a split that another claim is waiting for.
    pub awaited: Option<Awaited>,
    /// The premium that its part of the fee wallet could pay on all claims at once, in thousandths.
    pub headroom: u64,
}

impl Bidder<'_> {
    /// What it takes of the next blocks. Small outputs may wait for lower fees for years.
    fn room_taken(&self, market: &Market, height: u32) -> Weight {
        let (claim, rate) = (self.claim, market.planning_rate());
        let weight = claim.usual_weight();
        let affords = || claim.limit(height, rate, rate) + claim.parent.fee >= fee_at(rate, weight);
        if !self.is_shut_out && (self.offered > Some(rate) || affords()) { weight } else { Weight::ZERO }
    }

    fn was_skipped(&self) -> bool {
        self.miss.is_some_and(|miss| miss.cause == Cause::Unexplained)
    }
}

/// One for each of `ranked`, which is in order of [`Rank`].
pub(crate) fn bids(ranked: &[Bidder], market: &Market, height: u32) -> Vec<Bid> {
    let rooms = Vec::from_iter(ranked.iter().map(|bidder| bidder.room_taken(market, height)));
    let urgencies = urgencies(ranked, &rooms, market, height);
    let bid = |place: usize, allowance, competition| {
        Bid::new(ranked[place].claim, market, urgencies[place], allowance, competition)
    };
    let thinnest = thinnest_penalty(ranked, &rooms, market, height);
    let mut ahead: Weight = rooms.iter().sum();
    let (mut bids, mut competitions) = (Vec::with_capacity(ranked.len()), Vec::with_capacity(ranked.len()));
    // From the least urgent up, so that each knows what those behind it offer. Equals do not outbid each other.
    let rank = |bidder: &Bidder| Rank::of(bidder.claim, bidder.last_in_time, height);
    let (mut behind, mut end) = (Behind::default(), ranked.len());
    for equals in ranked.chunk_by(|one, next| rank(one) == rank(next)).rev() {
        let blocks = rank(&equals[0]).blocks(height);
        let room = (Weight::MAX_BLOCK * u64::from(blocks)).checked_sub(ahead + UNSEEN);
        let competition = behind.competition(room.map_or(CROWD, |room| room.max(CROWD)));
        for place in (end - equals.len()..end).rev() {
            let mut alone = bid(place, None, competition);
            if let Some(penalty) =
                thinnest.filter(|penalty| alone.rate > scaled(penalty.rate, 1000 - BASE_PREMIUM))
                && can_give_way(&ranked[place], &urgencies[place], ahead > penalty.room_before_last_block)
            {
                let between =
                    (market.planning_rate().to_sat_per_kwu() + penalty.rate.to_sat_per_kwu()).div_ceil(2);
                let least =
                    scaled(alone.to_beat, 1000 + BASE_PREMIUM / 2).min(FeeRate::from_sat_per_kwu(between));
                alone.set_rate(alone.rate.min(least));
            }
            behind.add(&ranked[place], alone, rooms[place]);
            ahead -= rooms[place];
            bids.push(alone);
            competitions.push(competition);
        }
        end -= equals.len();
    }
    bids.reverse();
    competitions.reverse();

    // A mass of penalties loses a block at worst, so it must not cost a few HTLCs their margin.
    let first_of = |kind: Rank| ranked.partition_point(|bidder| rank(bidder) < kind);
    let penalties = first_of(Rank::Penalty(0))..first_of(Rank::AtRisk(0));
    let at_risk = penalties.end..first_of(Rank::Due(0));
    if !penalties.is_empty() && rooms[at_risk.clone()].iter().sum::<Weight>() <= MOST_INSURED {
        let competition = behind.competition(Weight::MAX_BLOCK - UNSEEN - MOST_INSURED);
        for place in at_risk {
            (bids[place], competitions[place]) = (bid(place, None, competition), competition);
        }
    }

    let mut on_htlcs: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (place, Bidder { claim, .. }) in
        ranked.iter().enumerate().filter(|(_, bidder)| bidder.claim.is_for_htlcs())
    {
        on_htlcs.entry(claim.key.channel).or_default().push(place);
    }
    for places in on_htlcs.into_values().filter(|places| places.len() > 1) {
        let members: Vec<_> = places.iter().map(|place| (&ranked[*place], bids[*place])).collect();
        for (place, allowance) in places.into_iter().zip(share_budget(&members, height)) {
            bids[place] = bid(place, Some(allowance), competitions[place]);
        }
    }
    let mut on_cheats: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let all = ranked.iter().zip(&mut bids).zip(&urgencies);
    for ((bidder, bid), urgency) in all.take(penalties.end).skip(penalties.start) {
        on_cheats.entry(bidder.claim.key.channel).or_default().push((bidder, bid, urgency));
    }
    on_cheats.into_values().for_each(|penalties| pay_for_haste(penalties, market, height));
    bids
}

/// What the penalties ask of a backlog, as far as they can still be in time and gain by its restraint.
#[derive(Clone, Copy)]
struct Thinnest {
    /// The highest that all of them can pay.
    rate: FeeRate,
    /// Before the first last block of those that could not outbid a close.
    room_before_last_block: Weight,
}

fn thinnest_penalty(ranked: &[Bidder], rooms: &[Weight], market: &Market, height: u32) -> Option<Thinnest> {
    let penalties = ranked.iter().zip(rooms).filter(|(bidder, _)| bidder.claim.is_penalty);
    let in_time = penalties.filter(|(bidder, room)| **room > Weight::ZERO && bidder.last_in_time > height);
    let rates =
        in_time.map(|(bidder, _)| (bidder.claim.own_means / bidder.claim.weight, bidder.last_in_time));
    let rates = rates.filter(|(rate, _)| *rate > market.planning_rate());
    let (rate, last) = rates.clone().min()?;
    let thin = rates.filter(|(rate, _)| *rate < scaled(market.planning_rate(), 1000 + PENALTY_PREMIUM));
    let last = thin.map(|(_, last)| last).fold(last, u32::min);
    Some(Thinnest { rate, room_before_last_block: Weight::MAX_BLOCK * u64::from(last - height - 1) })
}

/// Whether it is a close in a backlog, and loses no money if a rise in fees costs it a block. With none to spare, it gives
/// way only if it would be `in_last_block` of the penalty.
fn can_give_way(Bidder { claim, miss, .. }: &Bidder, urgency: &Urgency, in_last_block: bool) -> bool {
    let is_safe = claim.stake.contested.iter().all(|htlc| htlc.due > urgency.height + RECEIVED_LEAD);
    let has_time =
        urgency.slack > Some(1) || in_last_block && urgency.slack.is_some() && urgency.blocks_left > 1;
    claim.is_commitment() && is_safe && miss.is_none() && has_time
}

/// Spends what is left of one cheat's budget: on its pins, the cheapest first, and then on insuring its last block.
///
/// What has been offered is spent, since no fee can be taken back. A claim may offer its own part of that again.
fn pay_for_haste(penalties: Vec<(&Bidder, &mut Bid, &Urgency)>, market: &Market, height: u32) {
    let is_pressed =
        |(bidder, _, urgency): &(&Bidder, _, &Urgency)| urgency.is_insured || bidder.rival_fee.is_some();
    let Some(spends) = penalties[0].0.spends.filter(|_| penalties.iter().any(is_pressed)) else { return };
    let for_haste = |fee, claim: &Claim, bid: &Bid| {
        Claim::paid_for_haste(fee, claim.weight, ordinary_rate(market, bid.going_rate))
    };
    let claims = Vec::from_iter(penalties.iter().map(|(bidder, ..)| bidder.claim));
    // After a restart, only the mempool can tell what the others have offered.
    let is_unknown =
        |bidder: &Bidder| !bidder.was_looked_for && !spends.has_ours_on(&bidder.claim.outpoints[0]);
    let unknown = penalties.iter().filter(|(bidder, ..)| is_unknown(bidder)).count();
    let penalties = penalties.into_iter().zip(spends.offered_for(&claims));
    let mut penalties = Vec::from_iter(
        penalties
            .map(|((bidder, bid, urgency), fee)| (bidder, for_haste(fee, bidder.claim, bid), bid, urgency)),
    );
    let mut left = less(claims[0].for_haste, penalties.iter().map(|(_, own, ..)| *own).sum());
    penalties.sort_by_key(|(bidder, ..)| bidder.rival_fee.unwrap_or(Amount::MAX));
    for (bidder @ Bidder { claim, .. }, mut own, bid, urgency) in penalties {
        if unknown > usize::from(is_unknown(bidder)) {
            continue;
        }
        // We take a rival's output too, so the first block may as well take the rival.
        if let Some(rival_fee) = bidder.rival_fee.filter(|_| bidder.deadline < height + PENALTY) {
            let usual = fee_at(bid.opening_rate, claim.weight);
            let most = (left + own).min(claim.most_against_pins());
            bid.rival_limit = bid.rival_limit.max(usual + most);
            if let Some(needed) = Some(less(rival_fee, usual)).filter(|needed| *needed <= most) {
                (left, own) = (left - less(needed, own), own.max(needed));
            }
        }
        if let Some(rate) = insured_rate(claim, market, urgency) {
            let most = for_haste(fee_at(promised_reach(claim), claim.weight), claim, bid);
            if let Some(rest) = left.checked_sub(less(most, own)) {
                left = rest;
                bid.insure(claim, rate);
            }
        }
    }
}

/// What the less urgent claims offer miners.
#[derive(Default)]
struct Behind {
    highest: Option<FeeRate>,
    weights: BTreeMap<FeeRate, u64>,
    weight: u64,
}

impl Behind {
    fn add(&mut self, bidder: &Bidder, bid: Bid, room: Weight) {
        let rate = bid.capped_rate(bidder.claim);
        if room > Weight::ZERO && !bidder.claim.is_penalty {
            // One claim's climb past a pin must not price every penalty.
            self.highest = self.highest.max(Some(rate.min(bid.opening_rate)));
        }
        // A fee is never lowered, so it may be far above today's bid.
        *self.weights.entry(bidder.offered.map_or(rate, |offered| offered.max(rate))).or_default() +=
            room.to_wu();
        self.weight += room.to_wu();
    }

    /// For claims that are in time if these take no more than `room` ahead of them.
    fn competition(&self, room: Weight) -> Competition {
        let mut dearer = 0;
        let overflows = |(_, weight): &(&FeeRate, &u64)| {
            dearer += **weight;
            dearer > room.to_wu()
        };
        let first_out = (self.weight > room.to_wu()).then(|| self.weights.iter().rfind(overflows)).flatten();
        Competition {
            highest: self.highest.unwrap_or(FeeRate::ZERO),
            backlog: first_out.map_or(FeeRate::ZERO, |(rate, _)| *rate),
        }
    }
}

fn urgencies(ranked: &[Bidder], rooms: &[Weight], market: &Market, height: u32) -> Vec<Urgency> {
    let blocks_left = |bidder: &Bidder| i64::from(bidder.deadline) - i64::from(height);
    let mut backlog = Weight::ZERO;
    let mut slacks = Vec::with_capacity(ranked.len());
    for (bidder, room) in ranked.iter().zip(rooms) {
        backlog += *room * market.clusters;
        slacks.push(blocks_left(bidder) - backlog.to_wu().div_ceil(Weight::MAX_BLOCK.to_wu()) as i64);
    }
    // No claim is more relaxed than one that has to wait for it.
    for place in (1..slacks.len()).rev() {
        slacks[place - 1] = slacks[place - 1].min(slacks[place]);
    }
    let mut cheats: BTreeMap<_, u64> = BTreeMap::new();
    for (bidder, room) in ranked.iter().zip(rooms).filter(|(bidder, _)| bidder.claim.is_penalty) {
        *cheats.entry(bidder.claim.key.channel).or_default() += room.to_wu();
    }
    let are_few = cheats.values().sum::<u64>() <= MOST_INSURED.to_wu();
    let is_hurried = |claim: &Claim| claim.is_commitment() && claim.promise.is_some_and(Promise::is_hurried);
    let hurried = ranked.iter().zip(rooms).filter(|(bidder, _)| is_hurried(bidder.claim));
    let are_few_hurried = hurried.map(|(_, room)| *room).sum::<Weight>() <= MOST_INSURED;
    let urgency = |(bidder, slack): (&Bidder, i64)| {
        let &Bidder { claim, waited, miss, awaited, headroom, .. } = bidder;
        let is_last_block = blocks_left(bidder) <= 1;
        let is_last_chance =
            blocks_left(bidder) == 1 || claim.is_penalty && bidder.last_in_time == height + 1;
        let cheat = cheats.get(&claim.key.channel).filter(|_| claim.is_penalty && !is_last_block);
        Urgency {
            height,
            blocks_left: blocks_left(bidder),
            is_last_chance,
            slack: (backlog > Weight::MAX_BLOCK && !claim.is_penalty).then_some(slack),
            waited,
            miss,
            was_skipped_before: bidder.was_skipped_before,
            headroom,
            is_insured: claim.is_penalty
                && is_last_block
                && (are_few && is_last_chance || bidder.was_skipped()),
            most_for_one_block: cheat
                .map_or(FeeRate::MAX, |weight| claim.for_haste / Weight::from_wu(*weight).max(claim.weight)),
            awaited,
            passes_siblings: are_few_hurried && is_hurried(claim) && (is_last_block || claim.is_rushed),
        }
    };
    ranked.iter().zip(slacks).map(urgency).collect()
}

/// Shares one channel's budget among its claims on HTLCs.
///
/// A pin that only miners hold may spend the outputs of all of the late ones, and any one claim that outbids it frees
/// them all. So the richest of them may spend the others' budgets too. But each may have a pin of its own instead, and
/// nothing tells the two apart, so each keeps half. Were they all to confirm, they would pay no more than the whole.
fn share_budget(members: &[(&Bidder, Bid)], height: u32) -> Vec<Allowance> {
    let paid = |bidder: &Bidder| bidder.paid.unwrap_or(Amount::ZERO);
    let is_late = |bidder: &Bidder| bidder.waited > 0 && (bidder.paid.is_some() || bidder.is_coming_back);
    let at_risk = |(bidder, bid): &(&Bidder, Bid)| bidder.claim.stake.at_risk(height, bid.going_rate);
    let kept = |(bidder, bid): &(&Bidder, Bid)| {
        let Claim { stake, .. } = bidder.claim;
        let for_block_space =
            stake.for_block_space(bid.opening_rate, bid.going_rate, bidder.claim.usual_weight());
        (stake.contested_value() * WHOLE / 200).max(for_block_space).min(bid.limit)
    };
    let late = || members.iter().filter(|(bidder, _)| is_late(bidder));
    let richest = late().map(|(bidder, _)| (bidder.claim.stake.contested_value(), bidder.claim.key)).max();
    let is_richest = |bidder: &Bidder| richest.is_some_and(|(_, key)| key == bidder.claim.key);
    // A late one that already pays more than its half still needs room to be announced again.
    let needed = |member @ (bidder, bid): &(&Bidder, Bid)| {
        if is_late(bidder) { kept(member).max(paid(bidder) * 51 / 50).min(bid.limit) } else { bid.limit }
    };
    let whole: Amount = members.iter().map(|(_, bid)| bid.limit).sum();
    let taken = |member: &(&Bidder, Bid)| needed(member).max(paid(member.0));
    let all_taken: Amount = members.iter().map(taken).sum();
    let late_at_risk = late().map(at_risk).sum();

    let allowance = |member @ (bidder, _): &(&Bidder, Bid)| {
        let left = less(whole, all_taken - taken(member));
        let (limit, at_risk) = if is_richest(bidder) {
            (left, late_at_risk)
        } else {
            (left.min(needed(member)), at_risk(member))
        };
        let limit = limit.max(kept(member));
        Allowance { limit, at_risk: at_risk.min(limit) }
    };
    members.iter().map(allowance).collect()
}
