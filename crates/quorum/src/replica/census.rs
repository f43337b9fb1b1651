//! Running counts of a replica's channels, so that a status costs the same at any size.

use channel::NodeId;
use rustc_hash::FxHashMap;

use crate::Channel;

#[derive(Default)]
pub(super) struct Census {
    pub all: Counts,
    by_node: FxHashMap<NodeId, Counts>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub open: u64,
    pub sealed: u64,
    pub frozen: u64,
    pub pruned: u64,
    pub updates_saved: u64,
    pub outdated: u64,
}

impl Census {
    pub fn replace(&mut self, before: &Channel, after: &Channel) {
        for counts in [&mut self.all, self.by_node.entry(after.id.node).or_default()] {
            counts.count(before, u64::wrapping_sub);
            counts.count(after, u64::wrapping_add);
        }
    }

    pub fn of(&self, node: NodeId) -> Counts {
        self.by_node.get(&node).copied().unwrap_or_default()
    }

    pub fn channels(&self) -> u64 {
        self.all.open + self.all.sealed + self.all.frozen + self.all.pruned
    }
}

impl Counts {
    fn count(&mut self, record: &Channel, change: fn(u64, u64) -> u64) {
        self.updates_saved = change(self.updates_saved, record.saved_count());
        self.outdated = change(self.outdated, (record.exists() && record.is_outdated()).into());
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
        records.into_iter().for_each(|record| census.replace(&Channel::empty(record.id), record));
        census
    }
}
