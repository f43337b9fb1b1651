//! The requests in flight: whom each answer is for, and when each request next needs attention.

use std::{collections::BTreeSet, mem};

use channel::ChannelName;
use quorum::Time;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Owner {
    Lane(ChannelName),
    Query,
    Errand,
    Vouching,
    Incoming,
}

#[derive(Default)]
pub(super) struct Tracker {
    requests: FxHashMap<u64, (Owner, Time)>,
    deadlines: BTreeSet<(Time, u64)>,
    all_are_due: bool,
}

impl Tracker {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn owner(&self, id: u64) -> Option<Owner> {
        self.requests.get(&id).map(|(owner, _)| *owner)
    }

    /// Replaces the request's deadline, if it has one.
    pub fn wake_at(&mut self, id: u64, owner: Owner, at: Time) {
        match self.requests.insert(id, (owner, at)) {
            Some((_, earlier)) if earlier == at => return,
            Some((_, earlier)) => _ = self.deadlines.remove(&(earlier, id)),
            None => {}
        }
        self.deadlines.insert((at, id));
    }

    pub fn end(&mut self, id: u64) {
        if let Some((_, at)) = self.requests.remove(&id) {
            self.deadlines.remove(&(at, id));
        }
    }

    /// For a change that no deadline foresaw, such as a replica's return.
    pub fn wake_all(&mut self) {
        self.all_are_due = true;
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|(at, _)| if self.all_are_due { Time::ZERO } else { *at })
    }

    /// Oldest first. Each stays due until its owner ends it or gives it a later deadline.
    pub fn due(&mut self, now: Time) -> Vec<u64> {
        let until = if mem::take(&mut self.all_are_due) { Time::MAX } else { now };
        let mut due: Vec<_> = self.deadlines.range(..=(until, u64::MAX)).map(|(_, id)| *id).collect();
        due.sort_unstable();
        due
    }
}
