//! The channels that have an HTLC with a given hash, in one direction.

use std::{collections::BTreeSet, ops::RangeInclusive};

use channel::{ChannelName, Direction, Htlc};
use quorum::{HashPrefix, prefix};
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct HashIndex(BTreeSet<(HashPrefix, ChannelName)>);

impl HashIndex {
    pub fn channels(
        &self,
        hash: HashPrefix,
        among: RangeInclusive<ChannelName>,
    ) -> impl Iterator<Item = ChannelName> {
        self.0.range((hash, *among.start())..=(hash, *among.end())).map(|(_, id)| *id)
    }

    pub fn has(&self, hash: HashPrefix, id: ChannelName) -> bool {
        self.0.contains(&(hash, id))
    }

    /// `old` and `new` are the HTLCs of each of the channel's commitments.
    pub fn replace(&mut self, id: ChannelName, direction: Direction, old: &[&[Htlc]], new: &[&[Htlc]]) {
        let (old, new) = (hashes(old, direction), hashes(new, direction));
        for gone in old.iter().filter(|hash| new.binary_search(hash).is_err()) {
            self.0.remove(&(*gone, id));
        }
        self.0.extend(new.iter().filter(|hash| old.binary_search(hash).is_err()).map(|hash| (*hash, id)));
    }
}

/// Sorted, and each once.
pub(super) fn hashes(lists: &[&[Htlc]], direction: Direction) -> SmallVec<[HashPrefix; 16]> {
    let htlcs = lists.iter().copied().flatten().filter(|htlc| htlc.direction == direction);
    let mut hashes: SmallVec<_> = htlcs.map(|htlc| prefix(&htlc.payment_hash)).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}
