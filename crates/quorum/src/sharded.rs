//! A hash map that grows a small part at a time.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::{BuildHasher, Hash},
};

use foldhash::quality::RandomState;

/// A hash map grows by moving all that it holds. With this many, that is 0.2 ms at a million entries.
const SHARDS: usize = 64;

/// Its hashers have secret keys, since others choose what it holds. It cannot be listed, so seeded runs still repeat.
#[derive(Clone, Debug)]
pub struct ShardedMap<K, V> {
    shards: Box<[HashMap<K, V, RandomState>; SHARDS]>,
    chooser: RandomState,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        Self {
            shards: Box::new(std::array::from_fn(|_| HashMap::default())),
            chooser: RandomState::default(),
        }
    }
}

impl<K: Hash + Eq, V> ShardedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.shards[self.shard_of(key)].get(key)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.shards[self.shard_of(&key)].entry(key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.shards[self.shard_of(&key)].insert(key, value)
    }

    fn shard_of(&self, key: &K) -> usize {
        self.chooser.hash_one(key) as usize % SHARDS
    }
}

#[cfg(test)]
mod tests {
    use channel::ChannelName;

    use super::*;

    #[test]
    fn no_growth_moves_more_than_a_small_share_of_the_channels() {
        for stride in [1, 1 << 16, 1 << 40] {
            let mut map = ShardedMap::default();
            (0..20_000).for_each(|number| _ = map.insert(ChannelName::of_first_node(number * stride), ()));
            assert!(map.shards.iter().all(|shard| shard.len() < 2 * 20_000 / SHARDS));
        }
    }
}
