//! When the node may fail an incoming HTLC back.
//!
//! Core Lightning refunds whenever it does not recognise a close, shortly before the incoming expiry, and from a
//! database that has missed the preimage. Each time the next peer may have the money, or may still take it.

use std::collections::{HashMap, HashSet};

use channel::{Direction, Htlc, PaymentHash, Preimage, added};
use client::{FailedHtlc, OnChain};

use super::{
    guarded::{Guarded, Stage},
    settings::LEAST_DELTA,
};

/// An unspent output of up to this much is risked to keep the incoming channel open, whose close could cost more.
pub const MOST_RISKED_SAT: u64 = 20_000;
/// From an HTLC's expiry. It leaves half of the least delta for the refund.
const RISKED_AFTER_BLOCKS: u32 = LEAST_DELTA as u32 / 2;

/// What we may owe onward for an incoming HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Debt {
    Pending,
    Paid,
}

/// Where the node's database says that it has forwarded an HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Onward {
    Nowhere,
    OpenChannel,
    ClosingChannel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    ThisConnection,
    ThisRun,
    /// Before the start, so an old database may lack its forward.
    Earlier,
    /// It came earlier, and its onion ends at the node.
    EarlierForUs,
    /// Its hash has been offered since, whatever the node's records say.
    PassedOn,
}

/// Whether a debt with an HTLC's hash is known to be another HTLC's. Any payer can reuse a hash, and must not close
/// a channel by that. But an old database may not know of a forward, and a failed one's record may be cleaned away.
pub fn is_cleared(onward: Onward, arrival: Arrival) -> bool {
    onward == Onward::OpenChannel || (onward, arrival) == (Onward::Nowhere, Arrival::ThisConnection)
}

/// What has become of the HTLCs that we offered on a closing channel.
#[derive(Default)]
pub struct Outcomes {
    preimages: HashMap<PaymentHash, Preimage>,
    failed: HashSet<(PaymentHash, u32)>,
    /// They hold up no refund, though the payee could still claim them.
    risked: HashSet<(PaymentHash, u32)>,
    /// The channel is pruned, or was never funded.
    is_over: bool,
}

impl Outcomes {
    pub(super) fn follow(&mut self, record: &client::Channel) {
        record.preimages().for_each(|preimage| self.paid(preimage));
        self.is_over |= record.pruned;
    }

    pub fn never_funded(&mut self) {
        self.is_over = true;
    }

    pub fn read(&mut self, found: OnChain) {
        found.preimages.into_iter().for_each(|preimage| self.paid(preimage));
        found.failed_htlcs.into_iter().for_each(|htlc| self.failed(htlc));
        // Until then one pin could win them all, so `risk_small_debts` bounds their sum.
        if found.is_close_final {
            let small = found.unclaimed_htlcs.iter().filter(|htlc| htlc.claimable_sat <= MOST_RISKED_SAT);
            self.failed.extend(small.map(|htlc| (htlc.payment_hash, htlc.cltv_expiry)));
        }
    }

    pub fn paid(&mut self, preimage: Preimage) {
        self.preimages.insert(preimage.hash(), preimage);
    }

    pub fn failed(&mut self, htlc: FailedHtlc) {
        self.failed.insert((htlc.payment_hash, htlc.cltv_expiry));
    }

    pub fn preimages(&self) -> &HashMap<PaymentHash, Preimage> {
        &self.preimages
    }

    pub fn debt(&self, offered: &Htlc) -> Option<Debt> {
        if self.preimages.contains_key(&offered.payment_hash) {
            return Some(Debt::Paid);
        }
        let has_failed = self.is_over || self.failed.contains(&(offered.payment_hash, offered.cltv_expiry));
        (!has_failed).then_some(Debt::Pending)
    }
}

impl Guarded {
    /// What this channel, if it is closing, may owe for a forward of `incoming`. One that expires too soon to have
    /// been forwarded here owes nothing, so no refund is held for longer than a true forward's would be.
    pub fn debt_for(&self, incoming: &Htlc) -> Option<Debt> {
        let is_its_forward = |offered: &&Htlc| {
            offered.payment_hash == incoming.payment_hash
                && offered.cltv_expiry + u32::from(LEAST_DELTA) <= incoming.cltv_expiry
        };
        let debt = |offered: &Htlc| {
            let is_risked = self.outcomes.risked.contains(&(offered.payment_hash, offered.cltv_expiry));
            self.outcomes.debt(offered).filter(|debt| *debt == Debt::Paid || !is_risked)
        };
        self.offered_at_close().filter(is_its_forward).filter_map(debt).max()
    }

    /// Returns whether any of these is for an HTLC that the channel had offered when it began to close.
    pub fn pay_offers(&mut self, preimages: &[Preimage]) -> bool {
        let is_offered = |one: &&Preimage| {
            let hash = one.hash();
            self.offered_at_close().any(|htlc| htlc.payment_hash == hash)
        };
        let paid = Vec::from_iter(preimages.iter().filter(is_offered).copied());
        paid.iter().for_each(|preimage| self.outcomes.paid(*preimage));
        !paid.is_empty()
    }

    pub fn received(&self) -> impl Iterator<Item = &Htlc> {
        let htlcs = self.state.iter().flat_map(|state| state.live_htlcs());
        htlcs.filter(|htlc| htlc.direction == Direction::Received)
    }

    pub fn has_received(&self, hash: PaymentHash) -> bool {
        self.received().any(|htlc| htlc.payment_hash == hash)
    }

    /// Also before the cluster has answered.
    pub fn lists_received(&self, hash: PaymentHash) -> bool {
        self.has_received(hash) || self.journal_lists(Direction::Received, hash)
    }

    /// By the journal, which needs no cluster.
    pub fn has_offered(&self, hash: PaymentHash) -> bool {
        self.journal_lists(Direction::Offered, hash)
    }

    fn journal_lists(&self, direction: Direction, hash: PaymentHash) -> bool {
        let mut htlcs = self.entry().validated.iter().flat_map(|ours| ours.holder.commitment.htlcs.iter());
        htlcs.any(|htlc| (htlc.direction, htlc.payment_hash) == (direction, hash))
    }

    /// A close that is not worth its fee never confirms, so its HTLCs never fail.
    pub fn risk_small_debts(&mut self, height: u32) {
        let mut pending: Vec<Htlc> = Vec::new();
        for commitment in self.state.iter().flat_map(|state| state.live_commitments()) {
            pending.extend(added(&pending, &commitment.htlcs));
        }
        pending.retain(|htlc| {
            htlc.direction == Direction::Offered && self.outcomes.debt(htlc) == Some(Debt::Pending)
        });
        if self.stage() == Stage::Closing
            && pending.iter().map(Htlc::amount_sat).sum::<u64>() <= MOST_RISKED_SAT
        {
            let due = pending.iter().filter(|htlc| htlc.cltv_expiry + RISKED_AFTER_BLOCKS <= height);
            self.outcomes.risked.extend(due.map(|htlc| (htlc.payment_hash, htlc.cltv_expiry)));
        }
    }

    pub fn has_pending_debt(&self) -> bool {
        self.offered_at_close().any(|offered| self.outcomes.debt(offered) == Some(Debt::Pending))
    }

    pub fn offered_at_close(&self) -> impl Iterator<Item = &Htlc> {
        let saved = self.state.iter().filter(|_| self.stage() >= Stage::Closing);
        let journalled = self.entry().validated.iter().filter(|_| self.stage() == Stage::Lost);
        let journalled = journalled.flat_map(|ours| ours.holder.commitment.htlcs.iter());
        saved
            .flat_map(|state| state.live_htlcs())
            .chain(journalled)
            .filter(|htlc| htlc.direction == Direction::Offered)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pinned_close_does_not_put_each_of_its_small_htlcs_at_risk() {
        let htlc = client::UnclaimedHtlc {
            payment_hash: PaymentHash([1; 32]),
            cltv_expiry: 100,
            claimable_sat: MOST_RISKED_SAT,
        };
        for is_close_final in [false, true] {
            let mut outcomes = Outcomes::default();
            outcomes.read(OnChain { is_close_final, unclaimed_htlcs: vec![htlc], ..OnChain::default() });
            assert_eq!(outcomes.failed.len(), usize::from(is_close_final));
        }
    }
}
