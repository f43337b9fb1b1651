//! Which channels have received an HTLC with each payment hash.

use std::collections::{BTreeSet, HashMap, hash_map::Entry};

use channel::ChannelName;

use crate::outlook::HashPrefix;

/// A hash map grows by moving all that it holds. With this many, that is 0.2 ms at a million HTLCs.
const SHARDS: usize = 256;

/// Nearly every update adds one hash and removes another. In one ordered set, each took three cache misses.
pub(super) struct Receivers {
    /// One channel for each hash. Payers choose the hashes, so the maps are keyed at random.
    first: Box<[HashMap<HashPrefix, ChannelName>; SHARDS]>,
    /// The other parts of payments that came by several channels.
    further: BTreeSet<(HashPrefix, ChannelName)>,
}

impl Default for Receivers {
    fn default() -> Self {
        Self { first: Box::new(std::array::from_fn(|_| HashMap::new())), further: BTreeSet::new() }
    }
}

impl Receivers {
    pub fn of(&self, hash: HashPrefix) -> impl Iterator<Item = ChannelName> {
        self.first[shard_of(hash)].get(&hash).copied().into_iter().chain(further_of(&self.further, hash))
    }

    pub fn insert(&mut self, hash: HashPrefix, id: ChannelName) {
        if *self.first[shard_of(hash)].entry(hash).or_insert(id) != id {
            self.further.insert((hash, id));
        }
    }

    pub fn remove(&mut self, hash: HashPrefix, id: ChannelName) {
        let Entry::Occupied(mut first) = self.first[shard_of(hash)].entry(hash) else { return };
        let next = further_of(&self.further, hash).next();
        match next {
            _ if *first.get() != id => _ = self.further.remove(&(hash, id)),
            Some(next) => {
                first.insert(next);
                self.further.remove(&(hash, next));
            }
            None => _ = first.remove(),
        }
    }
}

fn shard_of(hash: HashPrefix) -> usize {
    hash as usize % SHARDS
}

fn further_of(
    further: &BTreeSet<(HashPrefix, ChannelName)>,
    hash: HashPrefix,
) -> impl Iterator<Item = ChannelName> {
    further.range((hash, ChannelName::MIN)..=(hash, ChannelName::MAX)).map(|(_, id)| *id)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_what_a_plain_set_does() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut receivers, mut plain) = (Receivers::default(), BTreeSet::new());
        for _ in 0..5000 {
            let (hash, id) = (
                random.random_range(0..3) * SHARDS as u64,
                ChannelName::of_first_node(random.random_range(0..4)),
            );
            if random.random() {
                receivers.insert(hash, id);
                plain.insert((hash, id));
            } else {
                receivers.remove(hash, id);
                plain.remove(&(hash, id));
            }
            let mut found = Vec::from_iter(receivers.of(hash));
            found.sort();
            assert_eq!(found, Vec::from_iter(further_of(&plain, hash)));
        }
    }
}
