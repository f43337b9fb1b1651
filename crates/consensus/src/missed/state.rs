//! What a full replica has yet to look at.

use std::collections::BTreeSet;

use channel::ChannelName;

use super::history;

#[derive(Default)]
pub(crate) struct Missed {
    /// A peer has listed more of each than this replica held, and no look has begun since.
    pub(super) unseen: BTreeSet<ChannelName>,
    /// The channels take turns, so that busy ones hold up no other.
    pub(super) last: ChannelName,
    pub(super) looking: usize,
    pub(super) readings: history::Readings,
}

impl Missed {
    pub fn note(&mut self, id: ChannelName) {
        self.unseen.insert(id);
    }
}
