//! Which replicas are answering. This steers work and speeds refusals, and is never relied on for safety.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, replicas};

pub const PING_EVERY: Duration = Duration::from_millis(50);
/// A replica that has missed two pings is not waited for.
pub const QUIET: Duration = Duration::from_millis(120);
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// Half the time that a call may take. A replica that stops in overload is missed sooner, since its connection closes.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);

pub struct Liveness {
    /// Only answers count: hearing a replica's requests does not show that it hears ours.
    answered: [Time; REPLICAS],
    /// `None` until it has said.
    serving: [Option<bool>; REPLICAS],
    /// Until then, each is taken to be in the middle of a long answer.
    sending_until: [Time; REPLICAS],
    /// How long each last said that work waits there. So much of a silence is no sign of anything.
    queues: [Duration; REPLICAS],
    /// Those whose connection has closed since they were last heard.
    closed: ReplicaSet,
    pinged: Option<Time>,
}

impl Liveness {
    /// Everyone has the benefit of the doubt at first.
    pub fn new(now: Time) -> Self {
        Self {
            answered: [now; REPLICAS],
            serving: [None; REPLICAS],
            sending_until: Default::default(),
            queues: Default::default(),
            closed: ReplicaSet::default(),
            pinged: None,
        }
    }

    /// Whether to ping everyone now. A yes is taken as done.
    pub fn take_ping(&mut self, now: Time) -> bool {
        let since = self.pinged.map(|pinged| now.saturating_sub(pinged));
        if let Some(since) = since.filter(|since| *since > SILENT_AFTER) {
            // It was this process that slept, so that time says nothing about the others.
            self.answered = self.answered.map(|answered| (answered + since).min(now));
        }
        let due = since.is_none_or(|since| since >= PING_EVERY);
        if due {
            self.pinged = Some(now);
        }
        due
    }

    pub fn heard(&mut self, replica: u8, now: Time) {
        self.answered[usize::from(replica)] = now;
        self.closed.remove(replica);
    }

    /// It is not waited for from now on. It stays live for the usual time, since it may be dialled again at once.
    pub fn lost(&mut self, replica: u8) {
        self.closed.insert(replica);
        self.set_queue(replica, Duration::ZERO);
    }

    pub fn is_closed(&self, replica: u8) -> bool {
        self.closed.contains(replica)
    }

    pub fn set_queue(&mut self, replica: u8, queue: Duration) {
        self.queues[usize::from(replica)] = queue.min(LONGEST_QUEUE);
    }

    pub fn queue(&self, replica: u8) -> Duration {
        self.queues[usize::from(replica)]
    }

    /// A majority's are no longer.
    pub fn usual_queue(&self) -> Duration {
        median(self.queues)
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
        self.serving[usize::from(replica)] = Some(serving);
    }

    pub fn silence(&self, replica: u8, now: Time) -> Duration {
        now.saturating_sub(self.answered[usize::from(replica)])
    }

    pub fn usual_silence(&self, now: Time) -> Duration {
        now.saturating_sub(median(self.answered))
    }

    pub fn next_ping(&self) -> Time {
        self.pinged.map_or(Time::ZERO, |pinged| pinged + PING_EVERY)
    }

    /// Those that are lost, or have been silent for this much longer than a majority has and their queues explain.
    pub fn lagging(&self, by: Duration) -> ReplicaSet {
        let usual = median(self.answered);
        let lags = |one| usual > self.answered[usize::from(one)] + self.queue(one) + by;
        replicas().filter(|one| self.closed.contains(*one) || lags(*one)).collect()
    }

    /// Whether it has missed two pings that a majority answered.
    pub fn has_stopped(&self, replica: u8) -> bool {
        self.lagging(QUIET).contains(replica)
    }

    pub fn is_quiet(&self, replica: u8, now: Time) -> bool {
        self.closed.contains(replica) || self.silence(replica, now) > QUIET + self.queue(replica)
    }

    pub fn is_live(&self, replica: u8, now: Time) -> bool {
        self.silence(replica, now) < SILENT_AFTER + self.queue(replica)
    }

    /// Live, and trusted for at least some channels.
    pub fn is_serving(&self, replica: u8, now: Time) -> bool {
        self.serving[usize::from(replica)] != Some(false) && self.is_live(replica, now)
    }

    /// The same, with no benefit of the doubt.
    pub fn says_it_serves(&self, replica: u8, now: Time) -> bool {
        self.serving[usize::from(replica)] == Some(true) && self.is_live(replica, now)
    }

    pub fn majority_live(&self, now: Time) -> bool {
        replicas().filter(|replica| self.is_live(*replica, now)).count() >= MAJORITY
    }

    pub fn majority_serving(&self, now: Time) -> bool {
        replicas().filter(|replica| self.is_serving(*replica, now)).count() >= MAJORITY
    }
}

fn median(mut all: [Duration; REPLICAS]) -> Duration {
    all.sort_unstable();
    all[MAJORITY - 1]
}
