//! All of a replica's records, found by hash and listed in order.

use std::{collections::BTreeMap, ops::Index, sync::Arc};

use channel::ChannelId;
use rustc_hash::FxHashMap;

use crate::Channel;

/// At a million channels, finding one in an ordered map takes a cache miss at most of its six levels, and
/// listing them through the hash map takes two for each. So both maps lead to a place in one list.
#[derive(Clone, Debug, Default)]
pub struct Channels {
    records: Vec<Arc<Channel>>,
    by_hash: FxHashMap<ChannelId, u32>,
    in_order: BTreeMap<ChannelId, u32>,
}

impl Channels {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn get(&self, id: &ChannelId) -> Option<&Arc<Channel>> {
        self.by_hash.get(id).map(|place| &self.records[*place as usize])
    }

    /// In the order of their ids.
    pub fn values(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.starting_at(ChannelId::default())
    }

    pub fn unordered(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.records.iter()
    }

    pub fn starting_at(&self, first: ChannelId) -> impl Iterator<Item = &Arc<Channel>> {
        self.in_order.range(first..).map(|(_, place)| &self.records[*place as usize])
    }

    /// The place of a channel's record, which is empty if the channel is new.
    pub fn slot(&mut self, id: ChannelId) -> &mut Arc<Channel> {
        let place = *self.by_hash.entry(id).or_insert_with(|| {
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

impl Index<&ChannelId> for Channels {
    type Output = Arc<Channel>;

    fn index(&self, id: &ChannelId) -> &Arc<Channel> {
        &self.records[self.by_hash[id] as usize]
    }
}

/// No id may come twice.
impl FromIterator<(ChannelId, Arc<Channel>)> for Channels {
    fn from_iter<I: IntoIterator<Item = (ChannelId, Arc<Channel>)>>(records: I) -> Self {
        let (ids, records): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        let places = || ids.iter().copied().zip(0..);
        let channels = Self { records, by_hash: places().collect(), in_order: places().collect() };
        assert_eq!(channels.by_hash.len(), ids.len(), "a channel has two records");
        channels
    }
}
