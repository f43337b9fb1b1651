//! How fast nodes may raise the epoch. The counter is finite, and a cluster at its end could have no new writer.

use std::time::Duration;

use quorum::{Epoch, Time};

/// At this pace five replicas that are all pushed without a pause need over two years to use up the counter.
const PER_STEP: Duration = Duration::from_millis(100);
/// The steps that can be taken at once. A node takes one or two for each start.
const BURST: u32 = 1 << 16;

#[derive(Default)]
pub(super) struct EpochAllowance {
    /// The highest counter that was allowed here or that a peer has promised. Following it is free.
    reached: u32,
    /// The steps taken so far are paid for at this time.
    paid_at: Time,
}

impl EpochAllowance {
    pub fn hear_peer(&mut self, promised: Epoch) {
        self.reached = self.reached.max(promised.counter);
    }

    /// Whether a node may take the promise from `promised` to `wanted` now. A yes is taken as done.
    pub fn take(&mut self, promised: Epoch, wanted: Epoch, now: Time) -> bool {
        let steps = wanted.counter.saturating_sub(promised.counter.max(self.reached));
        let paid_at = self.paid_at.max(now) + PER_STEP * steps;
        let is_allowed = paid_at <= now + PER_STEP * BURST;
        if is_allowed {
            (self.paid_at, self.reached) = (paid_at, self.reached.max(wanted.counter));
        }
        is_allowed
    }
}
