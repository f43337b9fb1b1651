//! Recent events, kept for clients to collect.

use std::collections::VecDeque;

use quorum::{Answer, Cursor, EVENTS_KEPT, Event, Tombstones};

const PER_ANSWER: usize = 1024;

pub(super) struct EventLog {
    run: u64,
    /// Encoded, which takes most of them half the memory.
    events: VecDeque<Box<[u8]>>,
    dropped: u64,
    pruned_at_start: u64,
    /// Since the start. A tombstone that was only copied comes without its channel's events.
    told_and_pruned: u64,
}

impl EventLog {
    pub fn new(run: u64, pruned_at_start: u64) -> Self {
        Self { run, events: VecDeque::new(), dropped: 0, pruned_at_start, told_and_pruned: 0 }
    }

    pub fn tombstones(&self, held: u64) -> Tombstones {
        Tombstones {
            at_start: self.pruned_at_start,
            now: held.min(self.pruned_at_start + self.told_and_pruned),
        }
    }

    pub fn note_told_and_pruned(&mut self) {
        self.told_and_pruned += 1;
    }

    pub fn push(&mut self, event: Event) {
        if self.events.len() == EVENTS_KEPT {
            self.events.pop_front();
            self.dropped += 1;
        }
        self.events.push_back(borsh::to_vec(&event).expect("encoding to memory cannot fail")[..].into());
    }

    pub fn end(&self) -> Cursor {
        self.cursor(self.events.len())
    }

    /// Another run's cursor gets everything kept.
    pub fn after(&self, cursor: Cursor, still_holds: impl Fn(&Event) -> bool) -> Answer {
        let skipped = if cursor.run == self.run { cursor.index.saturating_sub(self.dropped) } else { 0 };
        let start = skipped.min(self.events.len() as u64) as usize;
        let end = self.events.len().min(start + PER_ANSWER);
        let kept = self.events.range(start..end);
        let events = kept
            .map(|bytes| borsh::from_slice(bytes).expect("`push` encoded it"))
            .filter(still_holds)
            .collect();
        Answer::Events { next: self.cursor(end), events }
    }

    fn cursor(&self, place: usize) -> Cursor {
        Cursor { run: self.run, index: self.dropped + place as u64, scan_from: None }
    }
}
