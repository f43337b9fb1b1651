//! The channels that have an HTLC with a given hash, in one direction.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    ops::RangeInclusive,
};

use channel::{ChannelName, Direction, Htlc};
use quorum::{HashPrefix, ShardedMap, prefix};
use smallvec::SmallVec;

/// Each change misses the cache. This many are read ahead together.
const CHANGES_PER_BATCH: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Added,
    Removed,
}

#[derive(Default)]
pub(super) struct HashIndex {
    /// One channel for each hash.
    first: ShardedMap<HashPrefix, ChannelName>,
    others: BTreeSet<(HashPrefix, ChannelName)>,
    /// What those two do not show yet, oldest first.
    pending: Vec<(HashPrefix, ChannelName, Change)>,
}

impl HashIndex {
    /// Each comes once, in no particular order.
    pub fn channels(
        &self,
        hash: HashPrefix,
        among: RangeInclusive<ChannelName>,
    ) -> impl Iterator<Item = ChannelName> {
        let newest = move |id| self.pending.iter().rposition(|change| (change.0, change.1) == (hash, id));
        let others = self.others.range((hash, *among.start())..=(hash, *among.end())).map(|(_, id)| id);
        let unchanged =
            self.first.get(&hash).into_iter().chain(others).filter(move |id| newest(**id).is_none());
        let added = self.pending.iter().enumerate().filter_map(move |(place, (of, id, change))| {
            (*of == hash && *change == Change::Added && newest(*id) == Some(place)).then_some(id)
        });
        unchanged.chain(added).copied().filter(move |id| among.contains(id))
    }

    pub fn has(&self, hash: HashPrefix, id: ChannelName) -> bool {
        self.channels(hash, id..=id).next().is_some()
    }

    /// `old` and `new` are the HTLCs of each of the channel's commitments.
    pub fn replace(&mut self, id: ChannelName, direction: Direction, old: &[&[Htlc]], new: &[&[Htlc]]) {
        let (old, new) = (hashes(old, direction), hashes(new, direction));
        for (these, not_in, change) in [(&old, &new, Change::Removed), (&new, &old, Change::Added)] {
            let changed = these.iter().filter(|hash| not_in.binary_search(hash).is_err());
            self.pending.extend(changed.map(|hash| (*hash, id, change)));
        }
        if self.pending.len() >= CHANGES_PER_BATCH {
            self.apply_pending();
        }
    }

    fn apply_pending(&mut self) {
        quorum::touch(
            self.pending.iter().filter_map(|(hash, ..)| self.first.get(hash)).map(|id| id.folded()),
        );
        for (hash, id, change) in self.pending.drain(..) {
            match (change, self.first.entry(hash)) {
                (Change::Added, Entry::Vacant(first)) => _ = first.insert(id),
                (Change::Added, Entry::Occupied(_)) => _ = self.others.insert((hash, id)),
                (Change::Removed, Entry::Occupied(first)) if *first.get() == id => _ = first.remove(),
                (Change::Removed, _) => _ = self.others.remove(&(hash, id)),
            }
        }
    }
}

/// Sorted, and each once.
pub(super) fn hashes(lists: &[&[Htlc]], direction: Direction) -> SmallVec<[HashPrefix; 8]> {
    let mut hashes = SmallVec::new();
    for htlc in lists.iter().copied().flatten().filter(|htlc| htlc.direction == direction) {
        hashes.push(prefix(&htlc.payment_hash));
    }
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

#[cfg(test)]
mod tests {
    use channel::PaymentHash;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_lists_just_the_channels_that_have_a_hash_however_much_is_pending() {
        let (mut random, direction) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Direction::Received);
        let (mut index, mut held) = (HashIndex::default(), vec![Vec::new(); 8]);
        let htlc =
            |hash| Htlc { direction, amount_msat: 0, payment_hash: PaymentHash([hash; 32]), cltv_expiry: 0 };
        let name = |place: usize| ChannelName::of_first_node(place as u64);
        for _ in 0..5000 {
            let place = random.random_range(0..held.len());
            let new =
                Vec::from_iter((0..random.random_range(0..4)).map(|_| htlc(random.random_range(0..10))));
            index.replace(name(place), direction, &[&held[place]], &[&new]);
            held[place] = new;
            for wanted in (0..10).map(htlc) {
                let mut found =
                    Vec::from_iter(index.channels(prefix(&wanted.payment_hash), name(1)..=name(6)));
                found.sort();
                assert_eq!(found, Vec::from_iter((1..=6).filter(|at| held[*at].contains(&wanted)).map(name)));
            }
        }
    }
}
