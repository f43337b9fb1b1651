//! All of a replica's records, found by hash and listed in order.

use std::{collections::BTreeMap, ops::Index, sync::Arc};

use channel::ChannelName;

use crate::{Channel, Chunked, ShardedMap};

/// At a million channels, finding one in an ordered map takes a cache miss at most of its six levels, and
/// listing them through the hash map takes two for each. So both maps lead to a place in one list.
#[derive(Clone, Debug, Default)]
pub struct Channels {
    records: Chunked<Arc<Channel>>,
    by_hash: ShardedMap<ChannelName, u32>,
    in_order: BTreeMap<ChannelName, u32>,
    spares: Vec<Arc<Channel>>,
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
        self.by_hash.get(&id).map(|place| *place as usize)
    }

    pub fn at(&self, place: usize) -> &Arc<Channel> {
        &self.records[place]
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

    /// Room for a record's next version. Another core has freed that memory, so each allocation misses the cache, and
    /// many that are made together wait together.
    pub(crate) fn spare(&mut self) -> Arc<Channel> {
        if self.spares.is_empty() {
            self.spares.resize_with(crate::RECORDS_READ_AHEAD, || Arc::new(Channel::empty(ChannelName::MIN)));
        }
        self.spares.pop().expect("it has just been filled")
    }

    /// The place of a channel's record, which is empty if the channel is new.
    pub fn slot(&mut self, id: ChannelName) -> &mut Arc<Channel> {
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
            assert!(channels.by_hash.insert(id, place).is_none(), "a channel has two records");
            places.push((id, place));
        }
        Self { in_order: places.into_iter().collect(), ..channels }
    }
}
