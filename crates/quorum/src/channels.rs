//! All of a replica's records, found by hash and listed in order.

use std::{collections::BTreeSet, ops::Index, sync::Arc};

use channel::ChannelId;
use rustc_hash::FxHashMap;

use crate::Channel;

/// At a million channels, finding one in an ordered map takes a cache miss at most of its six levels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Channels {
    records: FxHashMap<ChannelId, Arc<Channel>>,
    order: BTreeSet<ChannelId>,
}

impl Channels {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn get(&self, id: &ChannelId) -> Option<&Arc<Channel>> {
        self.records.get(id)
    }

    /// In the order of their ids.
    pub fn values(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.starting_at(ChannelId::default())
    }

    /// Several times quicker than [`Channels::values`] over a million.
    pub fn unordered(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.records.values()
    }

    pub fn starting_at(&self, first: ChannelId) -> impl Iterator<Item = &Arc<Channel>> {
        self.order.range(first..).map(|id| &self[id])
    }

    /// The place of a channel's record, which is empty if the channel is new.
    pub fn slot(&mut self, id: ChannelId) -> &mut Arc<Channel> {
        self.records.entry(id).or_insert_with(|| {
            self.order.insert(id);
            Arc::new(Channel::empty(id))
        })
    }
}

impl Index<&ChannelId> for Channels {
    type Output = Arc<Channel>;

    fn index(&self, id: &ChannelId) -> &Arc<Channel> {
        &self.records[id]
    }
}

impl FromIterator<(ChannelId, Arc<Channel>)> for Channels {
    fn from_iter<I: IntoIterator<Item = (ChannelId, Arc<Channel>)>>(records: I) -> Self {
        let records: Vec<_> = records.into_iter().collect();
        Self { order: records.iter().map(|(id, _)| *id).collect(), records: records.into_iter().collect() }
    }
}
