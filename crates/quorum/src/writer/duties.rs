//! Choosing which replica checks an update and which signs it, and asking another when that one is late.

use std::time::Duration;

use super::link::Link;
use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, job::HEAVY_SIGNATURES, poll::doubled, replicas};

const LEAST_PATIENCE: Duration = Duration::from_millis(2);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// A duty is late when it has taken this many times the usual. Overload raises the usual for everyone,
/// so it causes no storm of second requests.
const LATE_FACTOR: u32 = 3;
/// Twice what a signature costs.
const PATIENCE_PER_SIGNATURE: Duration = Duration::from_micros(100);
/// How long a replica that was late or unwilling is passed over.
const BENCH: Duration = Duration::from_millis(100);
/// What each duty that a replica already has adds to the next one's wait, shared among its workers.
const DELAY_PER_DUTY: Duration = Duration::from_micros(50);
/// A replica with this many has no worker to spare. More would slow its shares too, however near it is.
const BUSY_LOAD: usize = 8;

/// One update's need for a check, or for signatures.
pub(super) struct Duty {
    /// Those asked who have not declined.
    pub holders: ReplicaSet,
    tried: ReplicaSet,
    /// When the newest holder was asked.
    since: Time,
    /// When each was first asked, unless it has declined since.
    asked_at: [Option<Time>; REPLICAS],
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
            asked_at: [None; REPLICAS],
            signatures,
            laps: 0,
        }
    }

    fn is_heavy(&self) -> bool {
        self.signatures > HEAVY_SIGNATURES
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
        let has_stopped = |replica: u8| link.liveness.has_stopped(replica);
        // Congestion stretches the patience to seconds, and such duties could fill the window meanwhile.
        let is_orphan = !duty.holders.is_empty() && duty.holders.iter().all(has_stopped);
        let late =
            is_orphan || link.now >= duty.since + doubled(patience, duty.laps, MOST_PATIENCE.max(patience));
        let untried = |tried: ReplicaSet| {
            replicas().filter(move |replica| {
                !tried.contains(*replica)
                    && link.liveness.is_serving(*replica, link.now)
                    && !has_stopped(*replica)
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
        let chosen = untried(duty.tried).min_by_key(|replica| self.rank(*replica, duty, link))?;
        self.load[usize::from(chosen)] += duty.weight();
        duty.holders.insert(chosen);
        duty.tried.insert(chosen);
        duty.asked_at[usize::from(chosen)].get_or_insert(link.now);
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
            duty.asked_at[usize::from(replica)] = None;
            self.load[usize::from(replica)] -= duty.weight();
            self.benched_until[usize::from(replica)] = now + BENCH;
        }
    }

    pub fn done(&mut self, mut duty: Duty, by: u8, link: &Link) {
        // Timed from the newest request, late duties would look quick, and so make more of them late.
        if let Some(asked_at) = duty.asked_at[usize::from(by)].filter(|_| !duty.is_heavy()) {
            // Otherwise quick duties nearby would make every one in another zone look late.
            let took = link.now.saturating_sub(asked_at).max(link.distances.to_majority());
            self.usual = (self.usual * 15 + took.min(MOST_PATIENCE)) / 16;
        }
        self.release(&mut duty);
    }

    pub fn release(&mut self, duty: &mut Duty) {
        for holder in std::mem::take(&mut duty.holders).iter() {
            self.load[usize::from(holder)] -= duty.weight();
        }
    }

    fn late_after(&self) -> Duration {
        // A burst shows in the loads before it does in the average, which a new writer does not have at all.
        let mut loads = self.load;
        loads.sort_unstable();
        let queued = DELAY_PER_DUTY * loads[REPLICAS - MAJORITY] as u32;
        (self.usual.max(queued) * LATE_FACTOR).max(LEAST_PATIENCE)
    }

    /// Lowest for the replica that should answer first.
    fn rank(&self, replica: u8, duty: &Duty, link: &Link) -> (bool, bool, usize, Duration, u8) {
        let index = usize::from(replica);
        // All five answer every update, so one that has fallen silent shows it before any duty of its own is late.
        // Otherwise a late duty would often move to the other replica of a zone that has failed.
        let is_silent = link.liveness.lag(replica) > self.late_after() / 2;
        let is_benched = link.now < self.benched_until[index];
        // A heavy duty hardly notices the way, and leaves the near replicas to those that do.
        let way = if duty.is_heavy() { Duration::ZERO } else { link.distances.to(replica) };
        let delay = way + DELAY_PER_DUTY * self.load[index] as u32;
        let turn = (replica + self.rotation) % REPLICAS as u8;
        (is_silent, is_benched, self.load[index].max(BUSY_LOAD - 1), delay, turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: Duration = Duration::from_millis(20);

    /// Replicas 1 and 3 share the writer's zone.
    fn zones() -> Link {
        let mut link = Link::new(None, 0, Time::ZERO);
        for replica in replicas() {
            link.distances.hear_pong(replica, 0, if replica % 2 == 1 { Duration::ZERO } else { FAR });
        }
        link
    }

    #[test]
    fn duties_stay_in_the_writers_zone_until_it_is_busy_and_are_then_shared_evenly() {
        let (link, mut roster) = (zones(), Roster::default());
        let mut assign = |count| {
            (0..count).for_each(|_| assert!(roster.assign(&link, &mut Duty::new(1)).is_some()));
            roster.load
        };
        assert_eq!(assign(16), [0, 8, 0, 8, 0]);
        assert_eq!(assign(84), [20; 5]);
    }

    #[test]
    fn a_heavy_duty_leaves_the_near_replicas_to_the_rest() {
        let (link, mut roster) = (zones(), Roster::default());
        let is_near =
            [1, 1, 967, 967, 1].map(|size| roster.assign(&link, &mut Duty::new(size)).unwrap() % 2 == 1);
        assert_eq!(is_near, [true, true, false, false, true]);
    }

    #[test]
    fn quick_duties_nearby_do_not_make_one_in_another_zone_late() {
        let (mut link, mut roster) = (zones(), Roster::default());
        for _ in 0..100 {
            let mut duty = Duty::new(1);
            let holder = roster.assign(&link, &mut duty).unwrap();
            roster.done(duty, holder, &link);
        }
        [1, 3].into_iter().for_each(|near| link.liveness.set_serving(near, false));
        let mut duty = Duty::new(1);
        assert!(roster.assign(&link, &mut duty).is_some_and(|replica| replica % 2 == 0));
        link.now += FAR * 2;
        assert_eq!(roster.assign(&link, &mut duty), None);
        link.now += FAR * 2;
        assert!(roster.assign(&link, &mut duty).is_some());
    }
}
