//! The records that this replica may vote on.

use std::{collections::BTreeSet, mem};

use channel::ChannelName;
use quorum::RecordId;

/// As many as one page lists.
const MAX_WANTED: usize = super::source::PAGE_CHANNELS;

#[derive(Default)]
pub(super) struct Trusted {
    /// It is trusted for every channel, and holds all that was saved before it started.
    pub has_caught_up: bool,
    everything: bool,
    below: RecordId,
    others: BTreeSet<ChannelName>,
    /// Doubted channels that somebody has asked for.
    wanted: BTreeSet<ChannelName>,
}

impl Trusted {
    pub fn all() -> Self {
        Self { everything: true, ..Self::default() }
    }

    pub fn everything(&self) -> bool {
        self.everything
    }

    /// Any finished page has merged the epochs, so this also says whether the promise is trusted.
    pub fn anything(&self) -> bool {
        self.has_a_page() || !self.others.is_empty()
    }

    /// Whether the first page in the order of ids is finished.
    pub fn has_a_page(&self) -> bool {
        self.everything || self.below > RecordId::default()
    }

    pub fn channel(&self, id: ChannelName) -> bool {
        self.everything || RecordId::Channel(id) < self.below || self.others.contains(&id)
    }

    pub fn every_channel(&self) -> bool {
        self.everything || self.below.is_value()
    }

    /// Whether every record before `end` is trusted. `None` is past the last.
    pub fn all_before(&self, end: Option<RecordId>) -> bool {
        self.everything || end.is_some_and(|end| end <= self.below)
    }

    /// The first record that the rejoin's pages have not reached.
    pub fn frontier(&self) -> RecordId {
        self.below
    }

    pub fn extend_to(&mut self, end: Option<RecordId>) {
        match end {
            Some(end) => self.below = end,
            None => *self = Self::all(),
        }
    }

    pub fn add(&mut self, ids: &[ChannelName]) {
        self.others.extend(ids);
    }

    pub fn want_soon(&mut self, id: ChannelName) {
        if self.wanted.len() < MAX_WANTED {
            self.wanted.insert(id);
        }
    }

    pub fn take_wanted(&mut self) -> Vec<ChannelName> {
        mem::take(&mut self.wanted).into_iter().filter(|id| !self.channel(*id)).collect()
    }
}
