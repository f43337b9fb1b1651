//! Ranking all claims, and sharing them and the fee coins among the replicas.
//!
//! Every replica ranks every claim from confirmed data alone, so they agree without talking. Where they
//! briefly do not, the mempool settles it: a sender looks there first.

use std::collections::VecDeque;

use bitcoin::{Amount, FeeRate, OutPoint, Weight};
use channel::ChannelId;
use quorum::{REPLICAS, Time};
use rustc_hash::FxHashSet;
use signer::onchain::FeeCoin;

use crate::broadcaster::docket::{Docket, Entry};
use crate::broadcaster::roster::Roster;
use crate::broadcaster::turns::{PATIENCE, Turns};
use crate::resolver::bidding::{Bid, Urgency};
use crate::resolver::claim::Key;
use crate::resolver::market::Market;
use crate::resolver::wallet::Wallet;

/// What this replica is to do, until the next plan.
#[derive(Default)]
pub(crate) struct Plan {
    /// The claims to attempt, most urgent first.
    pub queue: VecDeque<Key>,
    /// Our share of the coins that nothing uses, largest last.
    pub free_coins: Vec<FeeCoin>,
    /// Claims that hold coins which more urgent ones need, least urgent last.
    pub yielding: Vec<Key>,
    /// Claims that the wallet is known to have too few coins for.
    pub short_of_coins: usize,
    /// Claims whose budget is below the going rate.
    pub priced_out: usize,
    /// Some penalty is this replica's to send, and is not known to be out.
    pub is_punishing: bool,
}

pub(crate) struct Planner<'a> {
    pub wallet: &'a Wallet,
    pub roster: &'a Roster,
    pub market: &'a Market,
    pub height: u32,
    pub now: Time,
}

/// A replica's share of the coins, as every replica counts it.
#[derive(Clone, Copy, Default)]
struct Share {
    coins: u64,
    sat: u64,
}

impl Share {
    fn coins_for(&self, fee: Amount) -> u64 {
        fee.to_sat().div_ceil((self.sat / self.coins.max(1)).max(1)).max(1)
    }

    fn covers(&self, fee: Amount) -> bool {
        self.coins >= self.coins_for(fee)
    }

    fn take(&mut self, fee: Amount) {
        let taken = self.coins_for(fee).min(self.coins);
        self.sat -= self.sat / self.coins * taken;
        self.coins -= taken;
    }
}

impl Planner<'_> {
    pub fn plan(&self, docket: &mut Docket) -> Plan {
        let mut ranked: Vec<&mut Entry> = docket.entries.values_mut().collect();
        ranked.sort_by_cached_key(|entry| (!entry.claim.is_penalty, entry.deadline(self.height)));
        self.set_bids(&mut ranked);

        let mut plan = Plan::default();
        let mut shares = [Share::default(); REPLICAS];
        if ranked.iter().any(|entry| entry.claim.takes_coins()) {
            plan.free_coins = self.share_coins(&ranked, &mut shares);
        }
        let (turns, spenders) =
            (Turns::new(self.roster, self.height, self.now), self.roster.spenders(self.now));
        for entry in ranked {
            let (claim, Some(bid)) = (&entry.claim, entry.bid) else { continue };
            let subject = claim.key.channel.unwrap_or(ChannelId(0));
            let is_priced_out = claim.budget > Amount::ZERO && bid.capped_rate(claim) < bid.going_rate;
            plan.priced_out += usize::from(is_priced_out && !entry.is_provisional);

            // The first in turn that still has coins sends, so the most urgent claims get the last ones.
            let mut payer = None;
            if let Some(fee) = entry.fee_from_coins(bid) {
                let first_with = |enough: &dyn Fn(&Share) -> bool| {
                    spenders.in_turn(subject).find(|replica| enough(&shares[usize::from(*replica)]))
                };
                let in_full = first_with(&|share| share.covers(fee));
                payer = in_full.or_else(|| first_with(&|share| share.coins > 0));
                // One replica's shortage is the wallet's only if no other can step in, or none has.
                let is_unhelped = |(since, last): (Time, Time)| {
                    in_full.is_none() || last >= since + PATIENCE * REPLICAS as u32
                };
                let is_short = payer.is_none() || entry.ran_short.is_some_and(is_unhelped);
                plan.short_of_coins +=
                    usize::from(is_short && self.wallet.is_ready() && !entry.is_provisional);
                match payer {
                    Some(payer) => shares[usize::from(payer)].take(fee),
                    None => plan.yielding.extend((!entry.coins.is_empty()).then_some(claim.key)),
                }
            }
            entry.set_funded(payer.is_some());
            let is_due = turns.is_due(entry, bid, payer);
            plan.is_punishing |= entry.is_punishing();
            if is_due {
                plan.queue.push_back(entry.claim.key);
            }
        }
        plan
    }

    fn set_bids(&self, ranked: &mut [&mut Entry]) {
        let mut backlog = Weight::ZERO;
        let mut slacks = Vec::with_capacity(ranked.len());
        for entry in ranked.iter() {
            backlog += entry.claim.usual_weight();
            let blocks_needed = backlog.to_wu().div_ceil(Weight::MAX_BLOCK.to_wu());
            slacks.push(self.blocks_left(entry) - blocks_needed as i64);
        }
        // From the least urgent up, so that no claim is more relaxed than one that has to wait for it.
        let (mut slack, mut highest) = (i64::MAX, FeeRate::ZERO);
        for (entry, own_slack) in ranked.iter_mut().zip(slacks).rev() {
            slack = slack.min(own_slack);
            let bid = if entry.claim.is_penalty {
                Bid::penalty(self.market, entry.missed, highest)
            } else {
                let slack = (backlog > Weight::MAX_BLOCK).then_some(slack);
                let urgency = Urgency { blocks_left: self.blocks_left(entry), slack, missed: entry.missed };
                let bid = Bid::ordinary(self.market, urgency);
                highest = highest.max(bid.capped_rate(&entry.claim));
                bid
            };
            entry.bid = Some(bid);
        }
    }

    fn blocks_left(&self, entry: &Entry) -> i64 {
        i64::from(entry.deadline(self.height)) - i64::from(self.height)
    }

    /// Counts each replica's share, and returns what is free of ours.
    fn share_coins(&self, ranked: &[&mut Entry], shares: &mut [Share; REPLICAS]) -> Vec<FeeCoin> {
        let held: FxHashSet<OutPoint> =
            ranked.iter().flat_map(|entry| &entry.coins).map(|coin| coin.outpoint).collect();
        let spenders = self.roster.spenders(self.now);
        let mut free = Vec::new();
        for coin in self.wallet.usable() {
            let Some(user) = spenders.user_of(coin.outpoint) else { continue };
            let share = &mut shares[usize::from(user)];
            (share.coins, share.sat) = (share.coins + 1, share.sat + coin.value.to_sat());
            if user == self.roster.me
                && !held.contains(&coin.outpoint)
                && !self.wallet.taken.contains(&coin.outpoint)
            {
                free.push(coin);
            }
        }
        free.sort_by_key(|coin| coin.value);
        free
    }
}
