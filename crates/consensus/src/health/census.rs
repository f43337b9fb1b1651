//! Running counts of a replica's channels, so that a status costs the same at any size.

use std::collections::BTreeSet;

use channel::{ChannelName, NodeId};
use quorum::Channel;
use rustc_hash::FxHashMap;

use crate::close::books::Graveyard;

#[derive(Default)]
pub(crate) struct Census {
    pub all: Counts,
    pub by_node: FxHashMap<NodeId, Counts>,
    pub forked: BTreeSet<ChannelName>,
    /// Those with a proof of more than they have ever accepted.
    pub unexplained: BTreeSet<ChannelName>,
    pub graveyard: Graveyard,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub open: u64,
    pub sealed: u64,
    pub frozen: u64,
    pub pruned: u64,
    pub updates_saved: u64,
    pub outdated: u64,
    pub wholly_lost: u64,
    pub in_doubt: u64,
}

impl Census {
    pub fn of(&self, node: NodeId) -> Counts {
        self.by_node.get(&node).copied().unwrap_or_default()
    }

    pub fn replace(&mut self, before: &Channel, after: &Channel) {
        self.count(before, u64::wrapping_sub);
        if before.is_forked() {
            self.forked.remove(&before.id);
        }
        self.unexplained.remove(&before.id);
        self.add(after);
    }

    fn add(&mut self, record: &Channel) {
        self.count(record, u64::wrapping_add);
        if record.pruned {
            self.graveyard.add(record);
        }
        self.forked.extend(record.is_forked().then_some(record.id));
        self.unexplained.extend((!record.explains(record.proven)).then_some(record.id));
    }

    fn count(&mut self, record: &Channel, change: fn(u64, u64) -> u64) {
        self.all.count(record, change);
        self.by_node.entry(record.id.node).or_default().count(record, change);
    }
}

impl Counts {
    pub fn channels(&self) -> u64 {
        self.open + self.sealed + self.frozen + self.pruned
    }

    fn count(&mut self, record: &Channel, change: fn(u64, u64) -> u64) {
        self.updates_saved = change(self.updates_saved, record.saved_count());
        self.outdated = change(self.outdated, record.is_outdated().into());
        self.wholly_lost = change(self.wholly_lost, record.is_wholly_lost().into());
        self.in_doubt = change(self.in_doubt, (!record.pruned && record.is_in_doubt()).into());
        let kind = match record {
            Channel { pruned: true, .. } => &mut self.pruned,
            _ if record.frozen().is_some() => &mut self.frozen,
            Channel { seal: Some(_), .. } => &mut self.sealed,
            Channel { saved: None, tail: None, .. } => return,
            _ => &mut self.open,
        };
        *kind = change(*kind, 1);
    }
}

impl<'a> FromIterator<&'a Channel> for Census {
    fn from_iter<I: IntoIterator<Item = &'a Channel>>(records: I) -> Self {
        let mut census = Self::default();
        records.into_iter().for_each(|record| census.add(record));
        census
    }
}
