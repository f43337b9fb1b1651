//! How many transactions it takes to claim the HTLCs of the holder's commitment.

use std::collections::BTreeMap;

use crate::{Direction, Htlc};

/// Only HTLCs of one power of two share a transaction, and timeouts are signed for their expiry. So the payers decide
/// how many there are.
#[derive(Default)]
pub struct HtlcTransactions(BTreeMap<(Option<u32>, u32), u64>);

impl HtlcTransactions {
    pub fn of(htlcs: &[Htlc]) -> Self {
        let mut all = Self::default();
        htlcs.iter().for_each(|htlc| all.add(htlc.direction, htlc.cltv_expiry, htlc.amount_sat()));
        all
    }

    pub fn add(&mut self, direction: Direction, expiry: u32, sat: u64) {
        let lock_time = (direction == Direction::Offered).then_some(expiry);
        let largest = self.0.entry((lock_time, sat.leading_zeros())).or_default();
        *largest = sat.max(*largest);
    }

    /// All but one, which is of the smallest HTLCs.
    pub fn further(mut self) -> Self {
        let smallest = self.0.iter().min_by_key(|(_, sat)| **sat).map(|(key, _)| *key);
        self.0.retain(|key, _| Some(*key) != smallest);
        self
    }

    /// The amount of the largest HTLC in each.
    pub fn largest_sats(self) -> impl Iterator<Item = u64> {
        self.0.into_values()
    }
}
