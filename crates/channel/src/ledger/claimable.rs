//! The received HTLCs whose preimages are saved. One of these that leaves a commitment is taken to be settled.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Direction, Htlc, PaymentHash};

/// With whether the node is sure to settle each. It may fail one that shares its hash with another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Claimable(FxHashMap<Htlc, bool>);

impl Claimable {
    /// `is_fresh` if the node is saving the preimages now. An older one may have been for an HTLC that is gone.
    pub fn note(&mut self, ours: &[Htlc], hashes: &FxHashSet<PaymentHash>, is_fresh: bool) {
        let paid = ours
            .iter()
            .filter(|htlc| htlc.direction == Direction::Received && hashes.contains(&htlc.payment_hash));
        let mut counts: FxHashMap<PaymentHash, usize> = FxHashMap::default();
        paid.clone().for_each(|htlc| *counts.entry(htlc.payment_hash).or_default() += 1);
        self.0.extend(paid.map(|htlc| (*htlc, is_fresh && counts[&htlc.payment_hash] == 1)));
    }

    pub fn keep_only<'a>(&self, listed: impl Iterator<Item = &'a Htlc>) -> Self {
        if self.0.is_empty() {
            return Self::default();
        }
        Self(listed.filter_map(|htlc| Some((*htlc, *self.0.get(htlc)?))).collect())
    }

    pub fn among<'a>(&self, htlcs: &'a [Htlc]) -> impl Iterator<Item = &'a Htlc> {
        htlcs.iter().filter(|htlc| self.0.contains_key(htlc))
    }

    /// A twin that came later is not among them.
    pub fn sure_among<'a>(&self, htlcs: &'a [Htlc]) -> FxHashSet<&'a Htlc> {
        htlcs.iter().filter(|htlc| self.0.get(htlc) == Some(&true)).collect()
    }
}
