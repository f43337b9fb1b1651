//! How many reads are with the replicas at once. A replica drops the answers that its outbox has no room for.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

/// What an operator's connection may have waiting at a replica.
const WINDOW_BYTES: usize = 512 << 10;
/// About an idle channel's record.
const LEAST_ANSWER_BYTES: usize = 1 << 10;
/// Assumed until answers show that they are smaller.
const FIRST_ANSWER_BYTES: usize = 32 << 10;

pub(super) struct Reads {
    in_window: FxHashSet<u64>,
    waiting: FxHashSet<u64>,
    /// It may hold some that no longer wait.
    line: VecDeque<u64>,
    /// The largest of the recent ones.
    answer_bytes: usize,
}

impl Default for Reads {
    fn default() -> Self {
        let (in_window, waiting, line) = Default::default();
        Self { in_window, waiting, line, answer_bytes: FIRST_ANSWER_BYTES }
    }
}

impl Reads {
    pub fn hear(&mut self, bytes: usize) {
        self.answer_bytes = (self.answer_bytes * 15 / 16).max(bytes).max(LEAST_ANSWER_BYTES);
    }

    /// One that must ask again goes first, since its time is running out.
    pub fn join_line(&mut self, id: u64, has_asked: bool) {
        self.in_window.remove(&id);
        match (self.waiting.insert(id), has_asked) {
            (false, _) => {}
            (true, true) => self.line.push_front(id),
            (true, false) => self.line.push_back(id),
        }
    }

    pub fn leave(&mut self, id: u64) {
        self.in_window.remove(&id);
        self.waiting.remove(&id);
    }

    pub fn admit_next(&mut self) -> Option<u64> {
        while self.in_window.len() < (WINDOW_BYTES / self.answer_bytes).max(2) {
            let id = self.line.pop_front()?;
            if self.waiting.remove(&id) {
                self.in_window.insert(id);
                return Some(id);
            }
        }
        None
    }
}
