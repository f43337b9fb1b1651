//! Which replicas are answering. This steers work and speeds refusals, and is never relied on for safety.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, replicas};

pub const PING_EVERY: Duration = Duration::from_millis(50);
/// A replica that has missed two pings is not waited for.
pub const QUIET: Duration = Duration::from_millis(120);
pub const SILENT_AFTER: Duration = Duration::from_millis(500);

pub struct Liveness {
    /// Only answers count: hearing a replica's requests does not show that it hears ours.
    answered: [Time; REPLICAS],
    serving: [bool; REPLICAS],
    /// Until then, each is taken to be in the middle of a long answer.
    sending_until: [Time; REPLICAS],
    pinged: Option<Time>,
}

impl Liveness {
    /// Everyone has the benefit of the doubt at first.
    pub fn new(now: Time) -> Self {
        Self {
            answered: [now; REPLICAS],
            serving: [true; REPLICAS],
            sending_until: Default::default(),
            pinged: None,
        }
    }

    /// Whether to ping everyone now. A yes is taken as done.
    pub fn take_ping(&mut self, now: Time) -> bool {
        self.take_ping_due_at(self.next_ping(), now)
    }

    /// The same for a caller with a schedule of its own.
    pub fn take_ping_due_at(&mut self, at: Time, now: Time) -> bool {
        let since = self.pinged.map(|pinged| now.saturating_sub(pinged));
        if let Some(since) = since.filter(|since| *since > SILENT_AFTER) {
            // It was this process that slept, so that time says nothing about the others.
            self.answered = self.answered.map(|answered| (answered + since).min(now));
        }
        let due = now >= at;
        if due {
            self.pinged = Some(now);
        }
        due
    }

    pub fn heard(&mut self, replica: u8, now: Time) {
        self.answered[usize::from(replica)] = now;
    }

    /// On a thin line a long answer takes seconds, and the pongs wait behind it.
    pub fn heard_part(&mut self, replica: u8, now: Time) {
        self.heard(replica, now);
        self.sending_until[usize::from(replica)] = now + SILENT_AFTER;
    }

    /// Whether an answer is arriving. Asking again would then only queue a second copy behind it.
    pub fn is_sending(&self, replica: u8, now: Time) -> bool {
        now < self.sending_until[usize::from(replica)]
    }

    pub fn set_serving(&mut self, replica: u8, serving: bool) {
        self.serving[usize::from(replica)] = serving;
    }

    pub fn silence(&self, replica: u8, now: Time) -> Duration {
        now.saturating_sub(self.answered[usize::from(replica)])
    }

    pub fn next_ping(&self) -> Time {
        self.pinged.map_or(Time::ZERO, |pinged| pinged + PING_EVERY)
    }

    /// Those that have been silent for this much longer than a majority has.
    pub fn lagging(&self, by: Duration) -> ReplicaSet {
        let mut answered = self.answered;
        answered.sort_unstable();
        replicas()
            .filter(|one| answered[REPLICAS - MAJORITY] > self.answered[usize::from(*one)] + by)
            .collect()
    }

    /// Whether it has missed two pings that a majority answered.
    pub fn has_stopped(&self, replica: u8) -> bool {
        self.lagging(QUIET).contains(replica)
    }

    pub fn is_quiet(&self, replica: u8, now: Time) -> bool {
        self.silence(replica, now) > QUIET
    }

    pub fn is_live(&self, replica: u8, now: Time) -> bool {
        self.silence(replica, now) < SILENT_AFTER
    }

    /// Live, and trusted for at least some channels.
    pub fn is_serving(&self, replica: u8, now: Time) -> bool {
        self.serving[usize::from(replica)] && self.is_live(replica, now)
    }

    pub fn majority_live(&self, now: Time) -> bool {
        replicas().filter(|replica| self.is_live(*replica, now)).count() >= MAJORITY
    }

    pub fn majority_serving(&self, now: Time) -> bool {
        replicas().filter(|replica| self.is_serving(*replica, now)).count() >= MAJORITY
    }

    /// When the first of those that were live at `then` ceases to be.
    pub fn next_silence(&self, then: Time) -> Option<Time> {
        self.answered.iter().map(|answered| *answered + SILENT_AFTER).filter(|at| *at > then).min()
    }
}
