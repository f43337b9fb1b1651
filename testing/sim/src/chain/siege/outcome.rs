//! Whether we end up no worse off than by simply waiting, whatever each transaction was allowed on its own.
//!
//! A node that waited for the peer to tire would pay only the going rate, and keep every balance and every revoked
//! output. It would lose the contested HTLCs. So only those can justify more.

use std::collections::BTreeSet;

use bitcoin::Txid;

use super::{Siege, fees::Payment};

/// The most that a claim pays for the going rate, in halves of it, with what it took to replace our own batch.
const MOST_HALVES: u64 = 9;
/// Of a channel, in thousandths: what a close or a penalty may pay to be in time.
const FOR_HASTE: u64 = 10;

impl Siege<'_> {
    fn payments(&self, front: usize, counts: impl Fn(Txid) -> bool) -> Vec<Payment> {
        let payments =
            self.spending.payments.iter().filter(|(txid, paid)| paid.front == front && counts(**txid));
        payments.map(|(_, paid)| *paid).collect()
    }

    fn contested_sat(&self, front: usize) -> u64 {
        self.our_htlcs(front).map(|htlc| u64::from(htlc.amount_sat)).sum()
    }

    /// All that one node holds could confirm, beside what has. The going rate may take an HTLC's last tenth.
    pub(super) fn check_one_budget(&self) {
        for (front, node) in
            (0..self.fronts.len()).flat_map(|front| self.our_nodes().map(move |node| (front, node)))
        {
            let waiting = BTreeSet::from_iter(node.mempool_txids());
            let mut payments =
                self.payments(front, |txid| waiting.contains(&txid) || self.mined.contains(&txid));
            payments.retain(|paid| paid.is_for_htlcs);
            let fees: u64 = payments.iter().map(|paid| paid.fee).sum();
            let at_going_rate: u64 = payments.iter().map(|paid| paid.at_going_rate.min(paid.fee)).sum();
            let contested = self.contested_sat(front);
            let allowed = (contested * 90 / 100 + at_going_rate).min(contested);
            require!(
                self.world.record,
                fees <= allowed,
                "a channel has one budget",
                "{fees} sat for {contested}: {payments:?}"
            );
        }
    }

    pub(super) fn compare_with_waiting(&self) {
        for (index, front) in self.fronts.iter().enumerate() {
            let payments = self.payments(index, |txid| self.mined.contains(&txid));
            let fees: u64 = payments.iter().map(|paid| paid.fee).sum();
            let waiting: u64 = payments.iter().map(|paid| paid.at_going_rate * MOST_HALVES / 2).sum();
            let for_haste = front.before.params().funding.value_sat * FOR_HASTE / 1000;
            let allowed = waiting + for_haste + self.contested_sat(index);
            require!(
                self.world.record,
                fees <= allowed,
                "waiting would have kept no more",
                "{fees} sat, of {allowed}: {payments:?}"
            );
        }
        for id in &self.bystanders {
            require!(self.world.record, self.world.oracle.frozen(*id).is_none(), "no needless close", "{id}");
        }
    }
}
