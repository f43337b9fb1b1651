//! Resting between pings while there is nothing to do but follow the writer.
//!
//! Waking a thread costs more than most of what it then does, and many replicas may share a machine. Work that
//! is not named here would only wait for the next ping.

use std::time::Duration;

use super::{Replica, setback};
use crate::Time;

/// A replica lists its peers' changes when it pings, so this keeps it within 200 ms of them.
pub(super) const REST: Duration = Duration::from_millis(160);

impl Replica {
    /// Until then [`Replica::tick`] does nothing. Any other call can end the rest.
    pub fn rests_until(&self) -> Option<Time> {
        self.core.liveness.rests_until()
    }

    pub(super) fn set_pace(&mut self) {
        let core = &self.core;
        let is_idle = self.facts.checked.is_empty()
            && self.unborn.is_none()
            && self.rejoin.is_none()
            && self.rounds.is_idle()
            && self.freezer.stalled_since().is_none()
            && self.mender.is_idle()
            && self.value_mender.is_idle()
            && self.pages.is_idle()
            && core.shipping.is_idle()
            && self.exclusion.is_idle(core)
            && self.catch_up.is_idle(core)
            && core.suspicions.is_empty()
            && !setback::is_open(core)
            && core.disk.takes_updates();
        self.core.liveness.set_pace(self.core.now, is_idle.then_some(REST));
    }
}
