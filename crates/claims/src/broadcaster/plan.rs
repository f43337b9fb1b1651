//! Ranking all claims, and sharing them and the fee coins among the replicas.
//!
//! Every replica ranks every claim from confirmed data alone, so they agree without talking. Where they
//! briefly do not, the mempool settles it: a sender looks there first.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::{Amount, FeeRate, Weight};
use channel::{ChannelName, NodeId};
use quorum::{REPLICAS, Time, turn};
use signer::onchain::FeeCoin;

use crate::alarm::Tally;
use crate::broadcaster::attempts::SKIPS_BEFORE_OUTBIDDING_SPLIT;
use crate::broadcaster::peers::Peers;
use crate::broadcaster::pending::{Entry, Pending};
use crate::broadcaster::shares::{Funding, Shares};
use crate::broadcaster::turns::{PATIENCE, Turns};
use crate::resolver::allotment::past_their_share;
use crate::resolver::bids::{Bidder, bids};
use crate::resolver::claim::Key;
use crate::resolver::market::{HIGHEST_BELIEVED, Market, fee_at};
use crate::resolver::wallet::{Wallet, worth};
use crate::tracker::deadlines::PROMPT;

/// What this replica is to do, until the next plan.
#[derive(Default)]
pub(crate) struct Plan {
    /// Its bids hold only until the next block.
    pub height: u32,
    /// The claims to attempt, most urgent first.
    pub queue: VecDeque<Key>,
    /// The coins that we may take, from the end.
    pub free_coins: Vec<FeeCoin>,
    /// Claims that hold coins which more urgent ones need, to be taken from the end.
    pub yielding: Vec<Key>,
    /// What each node's claims will take from the wallet at the going rate, their later stages included.
    pub costs: BTreeMap<NodeId, Amount>,
    /// Claims that the wallet is known to have too few coins for, and the fees that they need.
    pub short_of_coins: Option<Tally>,
    /// Claims whose limit is below the going rate, and what they would bring.
    pub priced_out: Option<Tally>,
    /// The whole blocks that the claims with a deadline in the next few would fill.
    pub blocks_queued: u32,
    /// Some penalty is this replica's to send, and is not known to be out.
    pub is_punishing: bool,
}

pub(crate) struct Planner<'a> {
    pub wallet: &'a Wallet,
    pub peers: &'a Peers,
    pub market: &'a Market,
    /// What claims that are not pending yet will take from the wallet.
    pub coming_costs: &'a BTreeMap<NodeId, Amount>,
    pub height: u32,
    pub now: Time,
}

/// How far `held` gets from `cost` to `doubled`, in thousandths. The steps are coarse, so that replicas whose
/// counts differ a little still make the same bids.
fn headroom(held: Amount, cost: Amount, doubled: Amount) -> u64 {
    const STEPS: u64 = 8;
    let spare = held.to_sat().saturating_sub(cost.to_sat());
    (spare * STEPS).checked_div((doubled - cost).to_sat()).unwrap_or(STEPS).min(STEPS) * 1000 / STEPS
}

/// Moves the claims of nodes that have had their share of the coins behind the others. Each takes a whole coin at least.
fn by_share<'a>(ranked: Vec<&'a mut Entry>, shares: &Shares, rate: FeeRate) -> Vec<&'a mut Entry> {
    let coin = shares.mean_coin();
    let draw = |entry: &&mut Entry| {
        let fee = entry.bid.filter(|bid| !bid.is_priced_out).and_then(|bid| entry.fee_from_coins(bid));
        let sat = fee.map_or(0, |fee| (fee + entry.claim.stake.later_cost(rate)).max(coin).to_sat());
        (entry.claim.key.channel.unwrap_or(ChannelName::MIN).node, sat)
    };
    let is_past = past_their_share(&Vec::from_iter(ranked.iter().map(draw)), shares.worth().to_sat());
    let mut marked = Vec::from_iter(is_past.into_iter().zip(ranked));
    marked.sort_by_key(|(is_past, _)| *is_past);
    marked.into_iter().map(|(_, entry)| entry).collect()
}

impl Planner<'_> {
    pub fn plan(&self, pending: &mut Pending) -> Plan {
        let mut ranked: Vec<&mut Entry> = pending.entries.values_mut().collect();
        ranked.sort_by_cached_key(|entry| (!entry.claim.is_penalty, entry.deadline(self.height)));
        let (going_rate, spenders) = (self.market.planning_rate(), self.peers.spenders(self.now));
        let owed = ranked.iter().filter(|entry| !entry.spends_nothing);
        let mut plan = Plan { height: self.height, costs: self.coming_costs.clone(), ..Plan::default() };
        let mut doubled = plan.costs.values().copied().sum::<Amount>() * 2;
        for (id, entry) in owed.filter_map(|entry| Some((entry.claim.key.channel?, entry))) {
            let [once, twice] = entry.claim.costs_to_wallet(self.height, going_rate);
            *plan.costs.entry(id.node).or_default() += once;
            doubled += twice;
        }
        let cost = plan.costs.values().copied().sum();
        let soon = ranked.iter().filter(|entry| entry.deadline(self.height) <= self.height + PROMPT);
        let queued: Weight = soon.map(|entry| entry.claim.usual_weight()).sum();
        plan.blocks_queued = (queued / Weight::MAX_BLOCK) as u32;
        let mut shares = Shares::default();
        if ranked.iter().any(|entry| entry.claim.takes_coins()) {
            let held = ranked.iter().flat_map(|entry| &entry.coins).map(|coin| coin.outpoint).collect();
            // A split that blocks pass over, or that cannot get in, is of no use to the claims that wait for its coins.
            // But taking its coin serves only one of them, so for several it first gets a block at a higher bid.
            let patience = u32::from(ranked.iter().filter(|entry| entry.lacks_coins()).nth(1).is_some());
            let is_split_stuck = ranked.iter().any(|entry| {
                entry.claim.key.channel.is_none() && (entry.missed > patience || entry.was_blocked)
            });
            shares = Shares::deal(self.wallet, is_split_stuck, &held, spenders, going_rate);
        }
        self.set_bids(&mut ranked, headroom(shares.worth(), cost, doubled));
        // What cannot reach the going rate gets only the coins that are left, and before it what a node draws past its share.
        if plan.costs.len() > 1 {
            ranked = by_share(ranked, &shares, going_rate);
        }
        ranked.sort_by_key(|entry| entry.bid.is_some_and(|bid| bid.is_priced_out));

        // Each replica takes back its own share first, or they would all reach for the same coins.
        let mut yielding = [Vec::new(), Vec::new()];
        let mut due = Vec::new();
        let turns = Turns::new(self.peers, self.height, self.now);
        for entry in ranked {
            let (claim, Some(bid)) = (&entry.claim, entry.bid) else { continue };
            let deadline = entry.deadline(self.height);
            if bid.is_priced_out && !entry.is_provisional && !entry.is_negligible() {
                Tally::add(&mut plan.priced_out, claim.stake.value(), deadline);
            }
            // What already pays the going rate in the mempool lacks only a premium.
            let going_fee = fee_at(bid.to_beat, claim.weight_with(entry.coins.len()));
            let competes = entry.paid.is_some_and(|paid| paid + claim.parent.fee > going_fee);
            let mut payer = None;
            if let Some(fee) = entry.fee_from_coins(bid) {
                // The fee includes one coin's input, which a coin's worth has already paid for.
                let beyond_coins = worth(fee, going_rate);
                let funding = shares
                    .take(spenders.in_turn(claim.key.channel.unwrap_or(ChannelName::MIN)), beyond_coins);
                payer = funding.map(|funding| funding.payer);
                // One replica's shortage is the wallet's only if no other can step in, or none has.
                let is_unhelped = |(since, last): (Time, Time)| last >= since + PATIENCE * REPLICAS as u32;
                let is_short = match funding {
                    Some(Funding { is_enough: true, .. }) => entry.ran_short.is_some_and(is_unhelped),
                    Some(_) => entry.ran_short.is_some(),
                    None => true,
                };
                // Past that floor a coin hardly pays for its own input, and the alarm is the one for fee rates.
                let would_coins_help = self.market.floor <= HIGHEST_BELIEVED;
                if is_short
                    && would_coins_help
                    && !competes
                    && self.wallet.is_ready()
                    && !entry.is_provisional
                {
                    // A quarter more allows for splitting a top-up, and for premiums that rise meanwhile.
                    let needed = (fee + claim.stake.later_cost(going_rate)) * 5 / 4;
                    Tally::add(&mut plan.short_of_coins, needed, deadline);
                }
                if let Some(coin) = entry.coins.first().filter(|_| payer.is_none()) {
                    let is_ours = spenders.user_of(coin.outpoint) == Some(self.peers.me);
                    yielding[usize::from(is_ours)].push(claim.key);
                }
            }
            entry.set_funded(payer.is_some());
            let is_due = turns.is_due(entry, bid, payer);
            plan.is_punishing |= entry.is_punishing();
            if is_due {
                // Every replica checks every penalty after a block, and most are already on their way.
                let can_wait = competes || entry.claim.is_penalty && entry.is_deputy;
                // A premium that is due now goes before a first bid that has more blocks.
                let urgency = (!entry.claim.is_penalty).then_some((bid.is_priced_out, deadline));
                // Deputies that step in together begin with different penalties.
                let place = entry.claim.key.channel.filter(|_| entry.claim.is_penalty);
                due.push(((urgency, can_wait, place.map(|id| turn(id, self.peers.me))), entry.claim.key));
            }
        }
        // Signing thousands of claims takes seconds. Among equals, those that the next block would not take go first.
        due.sort_by_key(|(rank, _)| *rank);
        plan.queue = due.into_iter().map(|(_, key)| key).collect();
        plan.yielding = yielding.concat();
        plan.free_coins = shares.into_free_coins(self.peers.me, self.wallet);
        plan
    }

    /// Whether a claim gets no further until the wallet's only coin has been split. Either it has no coin, and blocks
    /// pass the split over or it has none to spare, or it has taken that coin, and cannot afford to outbid a split of
    /// ours that only miners have.
    fn is_split_awaited(&self, ranked: &[&mut Entry]) -> bool {
        let Some(split) = ranked.iter().find(|entry| entry.claim.key.channel.is_none()) else { return false };
        let is_skipped = |entry: &Entry| {
            let paid = entry.passed_over_at.map(|(_, rate)| rate);
            entry.missed > SKIPS_BEFORE_OUTBIDDING_SPLIT
                && self.market.block_took.is_some_and(|took| paid > Some(took))
        };
        let waits = |entry: &Entry| {
            let is_pressed = split.missed > 0 || entry.deadline(self.height) <= self.height + 2;
            if entry.coins.is_empty() { entry.lacks_coins() && is_pressed } else { is_skipped(entry) }
        };
        self.wallet.usable(false).next().is_none()
            && ranked.iter().any(|entry| entry.claim.takes_coins() && waits(entry))
    }

    fn set_bids(&self, ranked: &mut [&mut Entry], headroom: u64) {
        let is_split_awaited = self.is_split_awaited(ranked);
        let bidders = ranked.iter_mut().map(|entry| {
            let deadline = entry.deadline(self.height);
            let came_late = *entry.came_late.get_or_insert(deadline <= self.height + 1);
            Bidder {
                claim: &entry.claim,
                deadline,
                paid: entry.paid,
                is_coming_back: entry.is_coming_back,
                missed: entry.missed,
                sat_out: entry.sat_out,
                came_late,
                holds_others_up: is_split_awaited && entry.claim.key.channel.is_none(),
            }
        });
        let bids = bids(&bidders.collect::<Vec<_>>(), self.market, self.height, headroom);
        ranked.iter_mut().zip(bids).for_each(|(entry, bid)| entry.bid = Some(bid));
    }
}
