//! Choosing which replica checks an update and which signs it, and asking another when that one is late.

use std::time::Duration;

use super::link::Link;
use crate::{REPLICAS, ReplicaSet, Time, job::HEAVY_SIGNATURES, poll::doubled, replicas};

const LEAST_PATIENCE: Duration = Duration::from_millis(2);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// A duty is late when it has taken this many times the usual. Overload raises the usual for everyone,
/// so it causes no storm of second requests.
const LATE_FACTOR: u32 = 3;
/// Twice what a signature costs.
const PATIENCE_PER_SIGNATURE: Duration = Duration::from_micros(100);
/// How long a replica that was late or unwilling is passed over.
const BENCH: Duration = Duration::from_millis(100);

/// One update's need for a check, or for signatures.
pub(super) struct Duty {
    /// Those asked who have not declined.
    pub holders: ReplicaSet,
    tried: ReplicaSet,
    since: Time,
    signatures: usize,
    /// How often every replica has been tried.
    laps: u8,
}

impl Duty {
    pub fn new(signatures: usize) -> Self {
        Self {
            holders: ReplicaSet::default(),
            tried: ReplicaSet::default(),
            since: Time::ZERO,
            signatures,
            laps: 0,
        }
    }

    /// A heavy duty counts as many, which steers ordinary ones away from the replica that is at it.
    fn weight(&self) -> usize {
        1 + self.signatures / HEAVY_SIGNATURES
    }
}

#[derive(Default)]
pub(super) struct Roster {
    load: [usize; REPLICAS],
    benched_until: [Time; REPLICAS],
    /// A moving average of the time that a small duty takes.
    usual: Duration,
    rotation: u8,
}

impl Roster {
    /// The replica that gets the duty now: one at first, and one more whenever it is late.
    pub fn assign(&mut self, link: &Link, duty: &mut Duty) -> Option<u8> {
        let patience = self.patience(duty);
        let late = link.now >= duty.since + doubled(patience, duty.laps, MOST_PATIENCE.max(patience));
        let untried = |tried: ReplicaSet| {
            replicas().filter(move |replica| {
                !tried.contains(*replica) && link.liveness.is_serving(*replica, link.now)
            })
        };
        let exhausted = untried(duty.tried).next().is_none();
        if !late && (exhausted || !duty.holders.is_empty()) {
            return None;
        }
        for holder in duty.holders.iter() {
            self.benched_until[usize::from(holder)] = link.now + BENCH;
        }
        if exhausted {
            self.release(duty);
            (duty.tried, duty.laps) = (ReplicaSet::default(), duty.laps.saturating_add(1));
        }
        self.rotation = (self.rotation + 1) % REPLICAS as u8;
        duty.since = link.now;
        let chosen = untried(duty.tried).min_by_key(|replica| self.rank(*replica, link))?;
        self.load[usize::from(chosen)] += duty.weight();
        duty.holders.insert(chosen);
        duty.tried.insert(chosen);
        Some(chosen)
    }

    /// How long the first holder has before it is late.
    pub fn patience(&self, duty: &Duty) -> Duration {
        self.late_after() + PATIENCE_PER_SIGNATURE * duty.signatures as u32
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn declined(&mut self, duty: &mut Duty, replica: u8, now: Time) {
        if duty.holders.contains(replica) {
            duty.holders.remove(replica);
            self.load[usize::from(replica)] -= duty.weight();
            self.benched_until[usize::from(replica)] = now + BENCH;
        }
    }

    pub fn done(&mut self, mut duty: Duty, now: Time) {
        if duty.signatures <= HEAVY_SIGNATURES {
            self.usual = (self.usual * 15 + now.saturating_sub(duty.since).min(MOST_PATIENCE)) / 16;
        }
        self.release(&mut duty);
    }

    pub fn release(&mut self, duty: &mut Duty) {
        for holder in std::mem::take(&mut duty.holders).iter() {
            self.load[usize::from(holder)] -= duty.weight();
        }
    }

    fn late_after(&self) -> Duration {
        (self.usual * LATE_FACTOR).max(LEAST_PATIENCE)
    }

    /// All five answer every update, so one that has fallen silent shows it before any duty of its own is late.
    /// Otherwise a late duty would often move to the other replica of a zone that has failed.
    fn rank(&self, replica: u8, link: &Link) -> (bool, bool, usize, u8) {
        let index = usize::from(replica);
        let is_silent = link.liveness.lag(replica) > self.late_after() / 2;
        let is_benched = link.now < self.benched_until[index];
        (is_silent, is_benched, self.load[index], (replica + self.rotation) % REPLICAS as u8)
    }
}
