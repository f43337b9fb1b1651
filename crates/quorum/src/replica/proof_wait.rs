//! The wait for a proof, after a time when all five replicas were down at once.
//!
//! Five restored stores look just like five current ones after a long blackout, and their HTLCs are mostly overdue.
//! Only the node and its peers can tell the two apart, so they get some time before a close that nobody ordered.

use std::time::Duration;

use super::core::Core;
use crate::{Action, MAJORITY, Notice, ReplicaSet, Time};

/// Time for a node to connect, and for its peers to. A block takes ten times as long.
pub const PROOF_WAIT: Duration = Duration::from_secs(60);
/// A longer gap between two ticks is a pause, in which nothing could be shown to this replica.
const LONGEST_TICK: Duration = Duration::from_secs(1);

/// Every process starts with the wait ahead of it, and takes the word of any peer that has less of it left.
pub(super) struct ProofWait {
    left: Option<Duration>,
    ticked: Time,
    waiting_peers: ReplicaSet,
    /// `None` if this store has to copy from its peers before it is trusted, and so misses no channel.
    empty_peers: Option<ReplicaSet>,
}

/// Values count, since they may hold a node's channels.
pub(super) fn is_empty(core: &Core) -> bool {
    core.trusted.every_channel() && core.census.channels() == 0 && core.image.values.bytes() == 0
}

impl ProofWait {
    pub fn new(core: &Core, is_witnessed: bool) -> Self {
        Self {
            left: Some(PROOF_WAIT),
            ticked: core.now,
            waiting_peers: ReplicaSet::default(),
            empty_peers: is_witnessed.then(ReplicaSet::default),
        }
    }

    pub fn left(&self) -> Option<Duration> {
        self.left
    }

    /// Only time in which a majority could weigh a proof counts.
    pub fn tick(&mut self, core: &mut Core) {
        let passed = core.now.saturating_sub(std::mem::replace(&mut self.ticked, core.now));
        if core.trusted.anything() && core.liveness.majority_serving(core.now) {
            self.left = self.left.map(|left| left.saturating_sub(passed.min(LONGEST_TICK)));
        }
    }

    pub fn end_if_due(&mut self, core: &mut Core) {
        let Some(left) = self.left.filter(|_| core.trusted.every_channel()) else { return };
        // A new cluster has nothing to close from old data. One store may only have been away for all of it.
        let is_new = is_empty(core) && self.empty_peers.is_none_or(|peers| peers.len() + 1 >= MAJORITY);
        if left.is_zero() || is_new {
            self.end(core);
        }
    }

    /// Only from the answer to a ping of this run, which shows that the peer was up after this process started.
    pub fn hear_peer(&mut self, core: &mut Core, peer: u8, left: Duration, is_empty: bool) {
        self.left = self.left.map(|mine| mine.min(left));
        self.waiting_peers.insert(peer);
        if let Some(peers) = self.empty_peers.as_mut().filter(|_| is_empty && peer != core.index) {
            peers.insert(peer);
        }
        if left.is_zero() {
            self.end(core);
        }
    }

    fn end(&mut self, core: &mut Core) {
        if self.left.take().is_some() {
            core.effects.now.push(Action::Notify(Notice::ProofWaitOver));
        }
    }
}
