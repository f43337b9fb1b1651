//! Every channel, findable by its funding output and by the height at which it next needs attention.
//! A block costs only what it touches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use channel::{ChannelName, ChannelParams, MAX_HTLCS, NodeId, tx};
use quorum::Channel;
use rustc_hash::FxHashMap;

use crate::broadcaster::peers::fingerprint;

/// When a record came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    BeforeStart,
    /// While this replica was not level with its node.
    OffChain,
    AtHeight(u32),
}

struct Entry {
    record: Arc<Channel>,
    /// The saved updates in the replica's own record. `record` may have more, from a look.
    stored: u64,
    wake: Option<u32>,
    /// The funding output has been looked up, and is not known to be wrong.
    may_be_funded: bool,
    arrival: Arrival,
    /// It is listed in [`Index::changed`].
    has_changed: bool,
}

#[derive(Default)]
pub(crate) struct Index {
    /// Every update finds its channel here, which in an ordered map took a cache miss at each level.
    channels: FxHashMap<ChannelName, Entry>,
    in_order: BTreeSet<ChannelName>,
    by_funding: BTreeSet<(u64, ChannelName)>,
    by_wake: BTreeSet<(u32, ChannelName)>,
    by_slots: BTreeMap<NodeId, BTreeSet<(usize, ChannelName)>>,
    /// Those whose HTLCs have to be counted again.
    changed: Vec<ChannelName>,
}

pub(crate) fn params(record: &Channel) -> Option<&Arc<ChannelParams>> {
    record.states().next().map(|state| &state.params)
}

/// How many HTLCs the peer may have pending.
pub(crate) fn slots(record: &Channel) -> usize {
    params(record)
        .and_then(|params| params.limits)
        .map_or(MAX_HTLCS / 2, |limits| limits.htlcs_each_way.into())
}

pub(crate) fn funding(record: &Channel) -> Option<OutPoint> {
    params(record).map(|params| tx::funding_outpoint(params))
}

impl Entry {
    /// Returns its id, unless that is listed already.
    fn note_change(&mut self) -> Option<ChannelName> {
        (!std::mem::replace(&mut self.has_changed, true)).then_some(self.record.id)
    }
}

impl Index {
    pub fn len(&self) -> usize {
        self.channels.len()
    }

    /// On any one channel of each node.
    pub fn most_slots(&self) -> impl Iterator<Item = (NodeId, usize)> {
        self.by_slots.iter().filter_map(|(node, channels)| Some((*node, channels.last()?.0)))
    }

    pub fn get(&self, id: ChannelName) -> Option<&Arc<Channel>> {
        self.channels.get(&id).map(|entry| &entry.record)
    }

    pub fn records_from(&self, first: ChannelName) -> impl Iterator<Item = &Arc<Channel>> {
        self.in_order.range(first..).map(|id| &self.channels[id].record)
    }

    pub fn note_change(&mut self, id: ChannelName) {
        let Some(entry) = self.channels.get_mut(&id) else { return };
        self.changed.extend(entry.note_change());
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// At most so many.
    pub fn take_changed(&mut self, most: usize) -> Vec<ChannelName> {
        let ids = self.changed.split_off(self.changed.len().saturating_sub(most));
        for id in &ids {
            self.channels.entry(*id).and_modify(|entry| entry.has_changed = false);
        }
        ids
    }

    /// Replaces the record of a channel, unless the channel or its parameters are new.
    pub fn update(&mut self, record: &Arc<Channel>) -> bool {
        let entry = self.channels.get_mut(&record.id).filter(|entry| params(&entry.record) == params(record));
        let Some(entry) = entry else { return false };
        entry.record = record.clone();
        self.changed.extend(entry.note_change());
        true
    }

    pub fn insert(&mut self, record: Arc<Channel>, funding: OutPoint) {
        let has_htlcs = record.states().any(|state| state.live_htlcs().next().is_some());
        self.changed.extend(has_htlcs.then_some(record.id));
        self.in_order.insert(record.id);
        self.by_funding.insert((fingerprint(funding), record.id));
        self.by_slots.entry(record.id.node).or_default().insert((slots(&record), record.id));
        self.channels.insert(
            record.id,
            Entry {
                record,
                stored: 0,
                wake: None,
                may_be_funded: false,
                arrival: Arrival::OffChain,
                has_changed: has_htlcs,
            },
        );
    }

    pub fn remove(&mut self, id: ChannelName) {
        self.set_wake(id, None);
        self.in_order.remove(&id);
        let Some(Entry { record, .. }) = self.channels.remove(&id) else { return };
        self.by_slots.entry(id.node).or_default().remove(&(slots(&record), id));
        if let Some(outpoint) = funding(&record) {
            self.by_funding.remove(&(fingerprint(outpoint), id));
        }
    }

    pub fn funded_by(&self, outpoint: OutPoint) -> impl Iterator<Item = ChannelName> {
        let print = fingerprint(outpoint);
        let candidates = self.by_funding.range((print, ChannelName::MIN)..=(print, ChannelName::MAX));
        candidates.map(|(_, id)| *id).filter(move |id| funding(&self.channels[id].record) == Some(outpoint))
    }

    pub fn stored(&self, id: ChannelName) -> u64 {
        self.channels.get(&id).map_or(0, |entry| entry.stored)
    }

    pub fn set_stored(&mut self, id: ChannelName, stored: u64) {
        self.channels.entry(id).and_modify(|entry| entry.stored = stored);
    }

    pub fn may_be_funded(&self, id: ChannelName) -> bool {
        self.channels.get(&id).is_some_and(|entry| entry.may_be_funded)
    }

    pub fn set_may_be_funded(&mut self, id: ChannelName, may_be_funded: bool) {
        self.channels.entry(id).and_modify(|entry| entry.may_be_funded = may_be_funded);
    }

    pub fn arrival(&self, id: ChannelName) -> Arrival {
        self.channels.get(&id).map_or(Arrival::OffChain, |entry| entry.arrival)
    }

    pub fn set_arrival(&mut self, id: ChannelName, arrival: Arrival) {
        self.channels.entry(id).and_modify(|entry| entry.arrival = arrival);
    }

    pub fn set_wake(&mut self, id: ChannelName, wake: Option<u32>) {
        let Some(entry) = self.channels.get_mut(&id).filter(|entry| entry.wake != wake) else { return };
        if let Some(old) = std::mem::replace(&mut entry.wake, wake) {
            self.by_wake.remove(&(old, id));
        }
        self.by_wake.extend(wake.map(|height| (height, id)));
    }

    /// Keeps an earlier wake. Most HTLCs are gone long before they are due, and one needless look costs less than
    /// moving the wake with every update.
    pub fn wake_by(&mut self, id: ChannelName, height: u32) {
        if self.channels.get(&id).is_some_and(|entry| entry.wake.is_none_or(|wake| height < wake)) {
            self.set_wake(id, Some(height));
        }
    }

    pub fn take_woken(&mut self, height: u32) -> Option<ChannelName> {
        let (_, id) = *self.by_wake.first().filter(|(wake, _)| *wake <= height)?;
        self.set_wake(id, None);
        Some(id)
    }
}
