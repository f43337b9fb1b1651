//! Running counts of a replica's channels, so that a status costs the same at any size.

use std::collections::BTreeSet;

use channel::{ChannelName, NodeId};
use quorum::Channel;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Census {
    pub all: Counts,
    pub by_node: FxHashMap<NodeId, Counts>,
    pub forked: BTreeSet<ChannelName>,
    /// Those with a proof of more than they have ever accepted.
    pub unexplained: BTreeSet<ChannelName>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub open: u64,
    pub sealed: u64,
    pub frozen: u64,
    pub pruned: u64,
    pub updates_saved: u64,
    pub outdated: u64,
    pub wholly_lost: u64,
}

impl Census {
    pub fn of(&self, node: NodeId) -> Counts {
        self.by_node.get(&node).copied().unwrap_or_default()
    }

    pub fn replace(&mut self, before: &Channel, after: &Channel) {
        let (old, new) = (Counts::of(before), Counts::of(after));
        self.all.replace(&old, &new);
        self.by_node.entry(after.id.node).or_default().replace(&old, &new);
        let is_unexplained = |record: &Channel| !record.explains(record.proven);
        for (listed, was, is) in [
            (&mut self.forked, before.is_forked(), after.is_forked()),
            (&mut self.unexplained, is_unexplained(before), is_unexplained(after)),
        ] {
            if is {
                listed.insert(after.id);
            } else if was {
                listed.remove(&after.id);
            }
        }
    }
}

impl Counts {
    pub fn channels(&self) -> u64 {
        self.open + self.sealed + self.frozen + self.pruned
    }

    fn of(record: &Channel) -> Self {
        let mut counts = Self {
            updates_saved: record.saved_count(),
            outdated: record.is_outdated().into(),
            wholly_lost: record.is_wholly_lost().into(),
            ..Self::default()
        };
        match record {
            Channel { pruned: true, .. } => counts.pruned = 1,
            _ if record.frozen().is_some() => counts.frozen = 1,
            Channel { seal: Some(_), .. } => counts.sealed = 1,
            Channel { saved: None, tail: None, .. } => {}
            _ => counts.open = 1,
        }
        counts
    }

    fn replace(&mut self, old: &Self, new: &Self) {
        let sum = |of: fn(&Self) -> u64| of(self).wrapping_sub(of(old)).wrapping_add(of(new));
        *self = Self {
            open: sum(|it| it.open),
            sealed: sum(|it| it.sealed),
            frozen: sum(|it| it.frozen),
            pruned: sum(|it| it.pruned),
            updates_saved: sum(|it| it.updates_saved),
            outdated: sum(|it| it.outdated),
            wholly_lost: sum(|it| it.wholly_lost),
        };
    }
}

impl<'a> FromIterator<&'a Channel> for Census {
    fn from_iter<I: IntoIterator<Item = &'a Channel>>(records: I) -> Self {
        let mut census = Self::default();
        records.into_iter().for_each(|record| census.replace(&Channel::empty(record.id), record));
        census
    }
}
