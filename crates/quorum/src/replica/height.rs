//! The chain's height, which an order's deadline is counted from.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, Time};

/// Ten pings.
const REPORT_KEEPS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Height {
    /// The highest block that this replica or a peer has seen, or 0 if none has reached its Bitcoin node.
    pub highest: u32,
    reported_at: [Option<Time>; REPLICAS],
}

impl Height {
    pub fn raise(&mut self, height: u32) {
        self.highest = self.highest.max(height);
    }

    pub fn reported(&mut self, replica: u8, height: u32, now: Time) {
        self.raise(height);
        self.reported_at[usize::from(replica)] = Some(now);
    }

    /// `None` unless a majority has just reported. A replica that was away may be any number of blocks behind.
    pub fn current(&self, now: Time) -> Option<u32> {
        let recent = self.reported_at.iter().flatten().filter(|at| now < **at + REPORT_KEEPS);
        (recent.count() >= MAJORITY).then_some(self.highest)
    }
}
