//! Whether an HTLC that reached this replica after its preimage was also saved after it.
//!
//! The writer's requests come in the order in which it sent them. Copies from peers come in any order.

use quorum::Time;

#[derive(Default)]
pub(super) struct Order {
    /// When something last came out of its turn.
    broken_at: Time,
    /// This replica holds everything that was saved until then.
    pub current_as_of: Option<Time>,
}

impl Order {
    pub fn break_at(&mut self, now: Time) {
        self.broken_at = now;
    }

    /// Whether every HTLC that was saved before a preimage that came at `learned_at` is here already.
    pub fn is_whole_until(&self, learned_at: Time) -> bool {
        self.current_as_of.is_some_and(|current| current > learned_at.min(self.broken_at))
    }
}
