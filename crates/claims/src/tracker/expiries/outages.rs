//! Whether the node has had its chance to resolve an HTLC off chain, which it lacks while nothing can be saved.

use std::time::Duration;

use quorum::Time;

use crate::tracker::expiries::{GRACE, GRACE_BLOCKS};

/// A node retries through a shorter break. If each began the grace again, a busy cluster might never close.
const BREAK: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Outages {
    /// Whether a majority takes updates, as the replica has last said.
    pub is_saving: bool,
    /// The last time and height at which one did.
    last_saving: Option<(Time, u32)>,
    /// Since when one has, and the first height that could be believed since.
    since: Option<(Time, Option<u32>)>,
    is_grace_over: bool,
}

impl Outages {
    pub fn is_grace_over(&self) -> bool {
        self.is_grace_over
    }

    /// Returns whether the grace has just ended.
    pub fn tend(&mut self, now: Time, awake_since: Time, height: u32, believed: Option<u32>) -> bool {
        if self.is_saving {
            self.last_saving = Some((now, height));
            // While this replica slept, the others may have too.
            let (since, first) = self.since.filter(|(since, _)| *since >= awake_since).unwrap_or((now, None));
            self.since = Some((since, first.or(believed)));
        } else if self.last_saving.is_none_or(|(at, then)| now >= at + BREAK || height > then) {
            self.since = None;
        }
        let is_over = self.since.is_some_and(|(since, first)| {
            now >= since + GRACE || first.is_some_and(|first| height.saturating_sub(first) >= GRACE_BLOCKS)
        });
        !std::mem::replace(&mut self.is_grace_over, is_over) && is_over
    }
}
