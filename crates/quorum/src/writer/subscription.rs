//! Collecting events from every replica, and passing each on once.

use std::{mem, time::Duration};

use rustc_hash::FxHashSet;

use super::link::Link;
use crate::{Cursor, Event, REPLICAS, ReplicaSet, Request, Time};

/// Older events are forgotten, and may be passed on again.
const REMEMBERED: usize = 1 << 18;
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Subscription {
    started: bool,
    cursors: [Cursor; REPLICAS],
    asked: [Option<(u64, Time)>; REPLICAS],
    seen: [FxHashSet<Event>; 2],
    fresh: Vec<Event>,
}

impl Subscription {
    /// Starts over, since what was passed on before may have reached nobody.
    pub fn start(&mut self) {
        *self = Self { started: true, fresh: self.take(), ..Self::default() };
    }

    pub fn take(&mut self) -> Vec<Event> {
        mem::take(&mut self.fresh)
    }

    /// A replica's answer to a ping says where its events end.
    pub fn ends_at(&mut self, link: &mut Link, replica: u8, end: Cursor) {
        let index = usize::from(replica);
        let idle = self.asked[index].is_none_or(|(_, at)| link.now >= at + TIMEOUT);
        if self.started && idle && self.cursors[index] != end {
            self.ask(link, replica);
        }
    }

    pub fn collect(&mut self, link: &mut Link, replica: u8, id: u64, events: Vec<Event>, next: Cursor) {
        let index = usize::from(replica);
        if self.asked[index].take_if(|(asked, _)| *asked == id).is_none() {
            return;
        }
        self.cursors[index] = next;
        if !events.is_empty() {
            self.ask(link, replica);
        }
        let [recent, older] = &mut self.seen;
        self.fresh.extend(
            events.into_iter().filter(|event| !older.contains(event) && recent.insert(event.clone())),
        );
        if recent.len() >= REMEMBERED {
            *older = mem::take(recent);
        }
    }

    fn ask(&mut self, link: &mut Link, replica: u8) {
        let (id, index) = (link.next_id(), usize::from(replica));
        self.asked[index] = Some((id, link.now));
        link.send(ReplicaSet::of(replica), id, Request::Events { after: self.cursors[index] });
    }
}
