//! When the engine next needs a tick.
//!
//! A heartbeat is due within [`IDLE_BEAT`] in any case, and every tick serves every part, so a forgotten deadline
//! costs no more than that.

use quorum::{IDLE_BEAT, Time, next_multiple};

use super::Engine;
use crate::timers::TICK;

impl Engine {
    /// When to call [`Engine::tick`] again, if no event comes first.
    pub fn poll_timeout(&self) -> Time {
        let beat = next_multiple(self.now, IDLE_BEAT);
        if !self.is_idle() {
            return beat.min(self.now + TICK);
        }
        let preimages = self.attempts.preimage_watch.deadline().filter(|_| !self.channels.cases.is_empty());
        let deadlines =
            [preimages, self.tracker.next_review(), Some(self.forecast.next_step), self.outlays.deadline()];
        deadlines.into_iter().flatten().map(|due| due.max(self.now + TICK)).fold(beat, Time::min)
    }

    /// Whether all is well, and only recurring work is left.
    pub(super) fn is_idle(&self) -> bool {
        self.pending.is_empty()
            && self.looks.is_empty()
            && self.channels.stale.is_empty()
            && !self.wallet.wants_scan()
            && self.attempts.is_idle()
            && self.listings.is_idle()
            && self.peers.is_steady(self.now)
            && self.tracker.is_idle(self.now)
    }
}
