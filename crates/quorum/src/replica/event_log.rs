//! Recent events, kept for each node's clients to collect.

use std::collections::VecDeque;

use channel::NodeId;
use rustc_hash::FxHashMap;

use crate::{Answer, Cursor, Event};

/// Several for each channel of a node whose channels all close at once.
const KEPT: usize = 1 << 18;
const PER_ANSWER: usize = 1024;

/// Each node has a ring, so none can push out another's events.
pub(super) struct EventLog {
    run: u64,
    rings: FxHashMap<NodeId, Ring>,
}

#[derive(Default)]
struct Ring {
    events: VecDeque<Event>,
    dropped: u64,
}

impl EventLog {
    pub fn new(run: u64) -> Self {
        Self { run, rings: FxHashMap::default() }
    }

    /// An alarm about the whole cluster goes to the first node's ring, which operators read too.
    pub fn push(&mut self, event: Event) {
        let node = event.channel().map_or(NodeId::FIRST, |channel| channel.node);
        let ring = self.rings.entry(node).or_default();
        if ring.events.len() == KEPT {
            ring.events.pop_front();
            ring.dropped += 1;
        }
        ring.events.push_back(event);
    }

    pub fn end(&self, node: NodeId) -> Cursor {
        self.cursor(self.rings.get(&node).map_or(0, |ring| ring.dropped + ring.events.len() as u64))
    }

    /// Another run's cursor gets everything kept.
    pub fn after(&self, node: NodeId, cursor: Cursor) -> Answer {
        let empty = Ring::default();
        let Ring { events, dropped } = self.rings.get(&node).unwrap_or(&empty);
        let skipped = if cursor.run == self.run { cursor.index.saturating_sub(*dropped) } else { 0 };
        let start = skipped.min(events.len() as u64) as usize;
        let events: Vec<_> = events.range(start..).take(PER_ANSWER).cloned().collect();
        Answer::Events { next: self.cursor(dropped + (start + events.len()) as u64), events }
    }

    fn cursor(&self, index: u64) -> Cursor {
        Cursor { run: self.run, index, scan_from: None }
    }
}
