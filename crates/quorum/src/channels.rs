//! All of a replica's records, found by hash and listed in order.

use std::{collections::BTreeMap, ops::Index, sync::Arc};

use channel::ChannelName;
use rustc_hash::FxHashMap;

use crate::{Channel, chunked::Chunked};

/// A hash map grows by moving all that it holds. With this many, that is 0.2 ms at a million channels.
const SHARDS: usize = 64;

/// At a million channels, finding one in an ordered map takes a cache miss at most of its six levels, and
/// listing them through the hash map takes two for each. So both maps lead to a place in one list.
#[derive(Clone, Debug)]
pub struct Channels {
    records: Chunked<Arc<Channel>>,
    by_hash: Box<[FxHashMap<ChannelName, u32>; SHARDS]>,
    in_order: BTreeMap<ChannelName, u32>,
}

impl Default for Channels {
    fn default() -> Self {
        let by_hash = Box::new(std::array::from_fn(|_| FxHashMap::default()));
        Self { records: Chunked::default(), by_hash, in_order: BTreeMap::new() }
    }
}

/// Its multiplier is not the maps' own, so one shard's ids still spread over all its buckets.
fn shard_of(id: ChannelName) -> usize {
    (id.folded().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARDS.ilog2())) as usize
}

impl Channels {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, id: &ChannelName) -> Option<&Arc<Channel>> {
        self.place(*id).map(|place| &self.records[place])
    }

    /// Where [`Channels::unordered`] has the channel. That never changes, and a new channel comes last.
    pub fn place(&self, id: ChannelName) -> Option<usize> {
        self.by_hash[shard_of(id)].get(&id).map(|place| *place as usize)
    }

    pub fn places_from(&self, first: ChannelName) -> impl Iterator<Item = usize> {
        self.in_order.range(first..).map(|(_, place)| *place as usize)
    }

    /// In the order of their ids.
    pub fn values(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.starting_at(ChannelName::MIN)
    }

    pub fn unordered(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.records.iter()
    }

    pub fn starting_at(&self, first: ChannelName) -> impl Iterator<Item = &Arc<Channel>> {
        self.places_from(first).map(|place| &self.records[place])
    }

    /// The place of a channel's record, which is empty if the channel is new.
    pub fn slot(&mut self, id: ChannelName) -> &mut Arc<Channel> {
        let place = *self.by_hash[shard_of(id)].entry(id).or_insert_with(|| {
            let place = u32::try_from(self.records.len()).expect("no memory holds so many channels");
            self.records.push(Arc::new(Channel::empty(id)));
            self.in_order.insert(id, place);
            place
        });
        &mut self.records[place as usize]
    }
}

impl PartialEq for Channels {
    fn eq(&self, other: &Self) -> bool {
        self.values().eq(other.values())
    }
}

impl Eq for Channels {}

impl Index<&ChannelName> for Channels {
    type Output = Arc<Channel>;

    fn index(&self, id: &ChannelName) -> &Arc<Channel> {
        self.get(id).expect("the channel has a record")
    }
}

/// No id may come twice.
impl FromIterator<(ChannelName, Arc<Channel>)> for Channels {
    fn from_iter<I: IntoIterator<Item = (ChannelName, Arc<Channel>)>>(records: I) -> Self {
        let mut channels = Self::default();
        let mut places = Vec::new();
        for (place, (id, record)) in (0..).zip(records) {
            channels.records.push(record);
            assert!(channels.by_hash[shard_of(id)].insert(id, place).is_none(), "a channel has two records");
            places.push((id, place));
        }
        Self { in_order: places.into_iter().collect(), ..channels }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_growth_moves_more_than_a_small_share_of_the_channels() {
        for stride in [1, 1 << 16, 1 << 40] {
            let mut channels = Channels::default();
            (0..20_000).for_each(|number| _ = channels.slot(ChannelName::of_first_node(number * stride)));
            assert!(channels.by_hash.iter().all(|shard| shard.len() < 2 * 20_000 / SHARDS));
        }
    }
}
