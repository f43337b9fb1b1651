//! Whether the node has had its chance to resolve an HTLC off chain, which it lacks while nothing can be saved,
//! and to show that the stores went back in time during the outage.

use std::collections::BTreeSet;
use std::time::Duration;

use channel::NodeId;
use quorum::Time;

use crate::tracker::expiries::{GRACE, GRACE_BLOCKS};

/// A node retries through a shorter break. If each began the grace again, a busy cluster might never close.
const BREAK: Duration = Duration::from_secs(3);
/// How long a replica that has rejoined waits for the node's receipts before it closes a channel for an HTLC. A node
/// that has restarted has none, and needs about this long to hear from its peers. One wait in twenty misses a block,
/// and that block ends it.
const WAIT_FOR_RECEIPTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Outages {
    /// Whether a majority takes updates, as the replica has last said.
    pub is_saving: bool,
    /// The last time and height at which one did.
    last_saving: Option<(Time, u32)>,
    /// Since when one has, and the first height that could be believed since.
    since: Option<(Time, Option<u32>)>,
    is_grace_over: bool,
    /// While this replica waits for receipts, the nodes that have shown theirs.
    pub with_receipts: Option<BTreeSet<NodeId>>,
}

impl Outages {
    pub fn is_grace_over(&self) -> bool {
        self.is_grace_over
    }

    /// Whether that node's commitments may be revoked for all that this replica knows, however near an HTLC's deadline is.
    pub fn awaits_receipts(&self, node: NodeId) -> bool {
        self.with_receipts.as_ref().is_some_and(|nodes| !nodes.contains(&node))
    }

    /// Returns whether the grace or the wait for receipts has just ended.
    pub fn tend(&mut self, now: Time, awake_since: Time, height: u32, believed: Option<u32>) -> bool {
        if self.is_saving {
            self.last_saving = Some((now, height));
            // While this replica slept, the others may have too.
            let (since, first) = self.since.filter(|(since, _)| *since >= awake_since).unwrap_or((now, None));
            self.since = Some((since, first.or(believed)));
        } else if self.last_saving.is_none_or(|(at, then)| now >= at + BREAK || height > then) {
            self.since = None;
        }
        let has_lasted = |time, blocks| {
            self.since.is_some_and(|(since, first)| {
                now >= since + time || first.is_some_and(|first| height.saturating_sub(first) >= blocks)
            })
        };
        let (is_over, gives_up) = (has_lasted(GRACE, GRACE_BLOCKS), has_lasted(WAIT_FOR_RECEIPTS, 1));
        let stops_waiting = gives_up && self.with_receipts.take().is_some();
        (!std::mem::replace(&mut self.is_grace_over, is_over) && is_over) || stops_waiting
    }
}
