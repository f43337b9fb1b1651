//! Recent events, kept for each node's clients to collect.

use std::collections::VecDeque;

use channel::NodeId;
use quorum::{Answer, Cursor, EVENTS_KEPT, Event, Tombstones};
use rustc_hash::FxHashMap;

use crate::health::census::Census;

const PER_ANSWER: usize = 1024;

/// Each node has a ring, so none can push out another's events.
pub(crate) struct EventLog {
    run: u64,
    rings: FxHashMap<NodeId, Ring>,
    empty: Ring,
}

#[derive(Default)]
struct Ring {
    /// Encoded, which takes most of them half the memory.
    events: VecDeque<Box<[u8]>>,
    dropped: u64,
    pruned_at_start: u64,
    /// Since the start. A tombstone that was only copied comes without its channel's events.
    told_and_pruned: u64,
}

impl EventLog {
    pub fn new(run: u64, census: &Census) -> Self {
        let ring = |pruned_at_start| Ring { pruned_at_start, ..Ring::default() };
        let rings = census.by_node.iter().map(|(node, counts)| (*node, ring(counts.pruned))).collect();
        Self { run, rings, empty: Ring::default() }
    }

    fn ring(&self, node: NodeId) -> &Ring {
        self.rings.get(&node).unwrap_or(&self.empty)
    }

    pub fn tombstones(&self, node: NodeId, census: &Census) -> Tombstones {
        let Ring { pruned_at_start: at_start, told_and_pruned, .. } = *self.ring(node);
        Tombstones { at_start, now: census.of(node).pruned.min(at_start + told_and_pruned) }
    }

    /// A store that started empty or old has copied its tombstones by now, and will no more tell of those than of its own.
    pub fn note_caught_up(&mut self, census: &Census) {
        for (node, counts) in &census.by_node {
            let ring = self.rings.entry(*node).or_default();
            ring.pruned_at_start =
                ring.pruned_at_start.max(counts.pruned.saturating_sub(ring.told_and_pruned));
        }
    }

    pub fn note_told_and_pruned(&mut self, node: NodeId) {
        self.rings.entry(node).or_default().told_and_pruned += 1;
    }

    pub fn push(&mut self, event: Event) {
        self.push_for(event.node(), &event);
    }

    pub fn push_for(&mut self, node: NodeId, event: &Event) {
        let ring = self.rings.entry(node).or_default();
        if ring.events.len() == EVENTS_KEPT {
            ring.events.pop_front();
            ring.dropped += 1;
        }
        ring.events.push_back(borsh::to_vec(event).expect("encoding to memory cannot fail")[..].into());
    }

    pub fn end(&self, node: NodeId) -> Cursor {
        let ring = self.ring(node);
        self.cursor(ring, ring.events.len())
    }

    /// Another run's cursor gets everything kept.
    pub fn after(&self, node: NodeId, cursor: Cursor, still_holds: impl FnMut(&Event) -> bool) -> Answer {
        let ring = self.ring(node);
        let skipped = if cursor.run == self.run { cursor.index.saturating_sub(ring.dropped) } else { 0 };
        let start = skipped.min(ring.events.len() as u64) as usize;
        let end = ring.events.len().min(start + PER_ANSWER);
        let kept = ring.events.range(start..end);
        let events = kept
            .map(|bytes| borsh::from_slice(bytes).expect("`push` encoded it"))
            .filter(still_holds)
            .collect();
        Answer::Events { next: self.cursor(ring, end), events }
    }

    fn cursor(&self, ring: &Ring, place: usize) -> Cursor {
        Cursor { run: self.run, index: ring.dropped + place as u64, scan_from: None }
    }
}
