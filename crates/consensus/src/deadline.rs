//! When a replica next needs a tick.
//!
//! Each role names its next deadline, or says that it has work in hand. A ping is due within [`IDLE_BEAT`] in any case,
//! and every tick serves every role, so a forgotten deadline costs no more than that. A debug build also asserts that
//! an early tick finds nothing to do.

use quorum::{IDLE_BEAT, PING_EVERY, PeerRequest, Request, Setback, Time, next_multiple, replicas};

use super::{
    Replica,
    core::Core,
    timers::{ALERT_FOR, PONGS_DUE_EVERY, TICK},
};

#[derive(Default)]
pub(super) struct Timers {
    /// The earliest deadline that has been named since the last tick.
    due: Time,
    ticked: Time,
    pinged: Option<Time>,
    alert_until: Time,
    told: Option<Fitness>,
}

/// What a pong says that peers should not learn late.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Fitness {
    is_trusted: bool,
    is_hung: bool,
    is_full: bool,
    has_tripped: bool,
    setback: Setback,
    height: u32,
}

impl Fitness {
    fn of(core: &Core) -> Self {
        Self {
            is_trusted: core.trusted.everything(),
            is_hung: core.disk.is_hung,
            is_full: core.disk.is_full,
            has_tripped: core.image.meta.tripwire.tripped().is_some(),
            setback: core.image.meta.setback,
            height: core.height.own,
        }
    }
}

impl Timers {
    /// Something has changed that any role may have been waiting for.
    pub fn alert(&mut self, now: Time) {
        (self.due, self.alert_until) = (self.due.min(now), now + ALERT_FOR);
    }

    fn pongs_due(&self) -> Time {
        self.next_ping().min(next_multiple(self.pinged.unwrap_or_default(), PONGS_DUE_EVERY))
    }

    fn next_ping(&self) -> Time {
        let period = if self.ticked < self.alert_until { PING_EVERY } else { IDLE_BEAT };
        self.pinged.map_or(Time::ZERO, |pinged| next_multiple(pinged, period))
    }
}

impl Replica {
    /// Sets the time for the calls that take none.
    pub fn advance_to(&mut self, now: Time) {
        self.core.now = now;
    }

    /// When to call [`Replica::tick`]. Any other call may make it earlier.
    pub fn poll_timeout(&mut self) -> Time {
        if self.timers.due > self.core.now + TICK {
            self.timers.due = self.timers.due.min(self.earliest_deadline());
        }
        self.timers.due.max(self.timers.ticked + TICK)
    }

    fn earliest_deadline(&self) -> Time {
        let (core, timers) = (&self.core, &self.timers);
        if self.facts.are_waiting() || self.catch_up.is_fetching(core) || self.relies_on_liveness() {
            return core.now + TICK;
        }
        let deadlines = [
            (timers.told != Some(Fitness::of(core))).then_some(core.now),
            core.liveness.next_silence(timers.ticked),
            Some(timers.pongs_due()).filter(|due| *due > timers.ticked),
            core.receipts_due(),
            core.changes.nudge_at,
            self.catch_up.next_listing,
            self.proof_wait.deadline(),
            self.exclusion.next_retirement,
            self.herald.deadline(core),
            self.origins.deadline(core),
        ];
        deadlines.into_iter().flatten().fold(timers.next_ping(), Time::min)
    }

    /// Whether a role has work in hand that goes by who answers.
    fn relies_on_liveness(&self) -> bool {
        let core = &self.core;
        !core.trusted.everything()
            || core.disk.is_full
            || core.disk.is_hung
            || !core.census.unexplained.is_empty()
            || !core.seal_changes.is_empty()
            || !core.suspicions.is_idle()
            || !core.shipping.is_idle()
            || !self.rounds.is_idle()
            || !self.freezer.is_idle()
            || !self.mender.is_idle()
            || !self.value_mender.is_idle()
            || !self.pages.is_idle()
            || !self.exclusion.is_idle(core)
    }

    /// Begins a tick. Returns whether to ping, which is taken as done.
    pub(super) fn take_ping(&mut self) -> bool {
        let (now, fitness) = (self.core.now, Fitness::of(&self.core));
        let is_busy = self.relies_on_liveness();
        let (core, timers) = (&mut self.core, &mut self.timers);
        if timers.told.replace(fitness).is_some_and(|told| told != fitness) {
            replicas().for_each(|replica| core.ask(replica, 0, Request::Peer(PeerRequest::Nudge)));
        }
        let awaited_since = timers.pinged.filter(|_| now >= timers.pongs_due());
        let is_late =
            |one| awaited_since.is_some_and(|pinged| core.liveness.silence(one, now) > now - pinged);
        if is_busy || replicas().any(|one| is_late(one) || !self.saving.takes_updates(core, one)) {
            timers.alert(now);
        }
        (timers.due, timers.ticked) = (Time::MAX, now);
        let is_due = core.liveness.take_ping_due_at(timers.next_ping(), now);
        if is_due {
            timers.pinged = Some(now);
        }
        is_due
    }
}
