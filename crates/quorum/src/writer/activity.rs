//! How busy a writer is, which decides what it may spend on watching the replicas.
//!
//! Twenty pings a second are little beside a busy node's updates. From a thousand nodes that each make three updates a
//! second, they would be most of a replica's work.

use std::time::Duration;

use super::Writer;
use crate::{Role, Time};

/// An idle writer's pings. A replica takes the node for unsteady if half a second passes between two.
const REST: Duration = Duration::from_millis(250);
/// Calls that come less often than this, on average, are fewer than the pings would be.
const SPARSE_GAP: Duration = Duration::from_millis(50);
/// So many calls may come at once from a node that is sparse all the same: those of a few payments.
const BURST: u32 = 20;
/// More than opening a few dozen channels takes.
const LONG_BURST: u32 = 250;

#[derive(Default)]
pub(super) struct Activity {
    /// When the calls so far would be over, if they had come [`SPARSE_GAP`] apart.
    paid_at: Time,
    is_one_of_many: bool,
}

impl Activity {
    fn is_ahead_by(&self, calls: u32, now: Time) -> bool {
        self.paid_at >= now + SPARSE_GAP * calls
    }
}

impl Writer {
    /// For an added node. Until it is in demand, it pings less often when the replicas are slow to answer, and so may
    /// notice their return up to a fifth of a second later.
    pub fn be_one_of_many(&mut self) {
        self.activity.is_one_of_many = true;
    }

    /// Whether it has been making more than twenty calls a second for a while, and until a second ago at least.
    pub fn is_in_demand(&self) -> bool {
        self.activity.is_ahead_by(LONG_BURST, self.link.now)
    }

    pub(super) fn note_call(&mut self) {
        let now = self.link.now;
        self.activity.paid_at =
            (self.activity.paid_at.max(now) + SPARSE_GAP).min(now + SPARSE_GAP * (LONG_BURST + BURST));
        self.keep_awake();
    }

    /// A writer that has nothing in flight rests between pings.
    pub(super) fn set_pace(&mut self) {
        let now = self.link.now;
        self.link.peers.backs_off = self.activity.is_one_of_many && !self.is_in_demand();
        if self.role == Role::Node && self.link.epoch.is_none() {
            self.link.peers.stir(now)
        } else if self.is_busy() {
            self.keep_awake()
        } else {
            self.link.peers.set_pace(now, Some(REST))
        }
    }

    fn keep_awake(&mut self) {
        let now = self.link.now;
        if self.activity.is_ahead_by(BURST, now) {
            self.link.peers.stir(now)
        } else {
            self.link.peers.wake(now)
        }
    }
}
