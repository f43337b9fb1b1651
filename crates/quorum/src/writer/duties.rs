//! Giving an update's check, or its signatures, to one replica, and asking another when that one is late.

use std::{array, mem, time::Duration};

use channel::ChannelId;

use super::{
    link::Link,
    window::{SIZES, size_of},
};
use crate::{
    REPLICAS, ReplicaSet, Time, job::HEAVY_SIGNATURES, liveness::QUIET, poll::doubled, replicas, turn,
};

const LEAST_PATIENCE: Duration = Duration::from_millis(2);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// Twice what a signature costs.
const PATIENCE_PER_SIGNATURE: Duration = Duration::from_micros(100);

/// The moving mean and deviation of the time that duties of each size take. Overload raises them for every
/// replica, so it causes no storm of second requests.
#[derive(Default)]
pub(super) struct DutyTimes([(Duration, Duration); SIZES]);

impl DutyTimes {
    /// How long a replica has for that many signatures before it is late.
    pub fn patience(&self, link: &Link, signatures: usize) -> Duration {
        let (mean, deviation) = self.0[size_of(signatures)];
        // A burst shows in the loads before it does in the mean, which a new writer does not have at all. And
        // quick duties nearby must not make every one in another zone look late.
        let expected = link.peers.queueing().max(link.peers.round_trip_to_majority());
        ((mean + deviation) * 2).max(expected * 3).max(LEAST_PATIENCE)
            + PATIENCE_PER_SIGNATURE * signatures as u32
    }

    /// What an ordinary duty takes.
    pub fn usual(&self) -> Duration {
        self.0[0].0
    }

    fn record(&mut self, signatures: usize, took: Duration) {
        let ((mean, deviation), took) = (&mut self.0[size_of(signatures)], took.min(MOST_PATIENCE));
        *deviation = (*deviation * 15 + took.abs_diff(*mean)) / 16;
        *mean = (*mean * 15 + took) / 16;
    }
}

/// One update's need for a check, or for signatures.
#[derive(Default)]
pub(super) struct Duty {
    /// Those asked who have not declined.
    pub holders: ReplicaSet,
    /// Until then, only an answer or a replica's coming or going can move it.
    pub late_at: Time,
    tried: ReplicaSet,
    /// When the newest holder was asked.
    since: Time,
    /// When each was first asked, unless it has declined since.
    asked_at: [Option<Time>; REPLICAS],
    signatures: usize,
    /// Each replica's rank among equals.
    ranks: [u8; REPLICAS],
    /// How often every replica has been tried.
    laps: u8,
}

impl Duty {
    pub fn check(channel: ChannelId, signatures: usize) -> Self {
        Self { signatures, ranks: array::from_fn(|replica| turn(channel, replica as u8)), ..Self::default() }
    }

    /// In the opposite order to the check, so that the two run side by side.
    pub fn sign(channel: ChannelId, signatures: usize) -> Self {
        let check = Self::check(channel, signatures);
        Self { ranks: check.ranks.map(|rank| u8::MAX - rank), ..check }
    }

    /// The replica that gets the duty now: one at first, and one more whenever it is late.
    pub fn assign(&mut self, link: &mut Link, times: &DutyTimes) -> Option<u8> {
        let (now, patience) = (link.now, times.patience(link, self.signatures));
        let wait = |laps: u8| doubled(patience, laps, MOST_PATIENCE.max(patience));
        let stopped = link.peers.lagging(QUIET);
        let is_there = |replica: &u8| link.peers.is_serving(*replica, now) && !stopped.contains(*replica);
        let available: ReplicaSet = replicas().filter(is_there).collect();
        let untried = |tried: ReplicaSet| available.iter().filter(|one| !tried.contains(*one)).collect();
        let has_tried_all = ReplicaSet::is_empty(untried(self.tried));
        // Congestion stretches the patience to seconds, so a holder that has gone is not waited for.
        let is_held = self.holders.iter().any(|holder| available.contains(holder));
        self.late_at = self.since + wait(self.laps);
        if now < self.late_at && (is_held || has_tried_all) {
            return None;
        }
        self.holders.iter().for_each(|holder| link.peers.failed(holder, now));
        if has_tried_all {
            self.release(link);
            (self.tried, self.laps) = (ReplicaSet::default(), self.laps.saturating_add(1));
        }
        (self.since, self.late_at) = (now, now + wait(self.laps));
        let (rank, is_heavy) =
            (|replica| self.ranks[usize::from(replica)], self.signatures > HEAVY_SIGNATURES);
        let chosen = link.peers.choose(untried(self.tried), rank, is_heavy, patience / 2, now)?;
        link.peers.of(chosen).load += self.weight();
        self.holders.insert(chosen);
        self.tried.insert(chosen);
        self.asked_at[usize::from(chosen)].get_or_insert(now);
        Some(chosen)
    }

    pub fn declined(&mut self, link: &mut Link, replica: u8) {
        if self.holders.contains(replica) {
            self.holders.remove(replica);
            self.asked_at[usize::from(replica)] = None;
            link.peers.of(replica).load -= self.weight();
            link.peers.failed(replica, link.now);
        }
    }

    /// Returns how long it seems to have stood in a queue.
    pub fn done(mut self, link: &mut Link, times: &mut DutyTimes, by: u8) -> Option<Duration> {
        self.release(link);
        // Timed from the newest request, late duties would look quick, and so make more of them late.
        let took = link.now.saturating_sub(self.asked_at[usize::from(by)]?);
        times.record(self.signatures, took);
        let work = PATIENCE_PER_SIGNATURE * self.signatures as u32;
        Some(took.saturating_sub(link.peers.round_trip_to_majority() + work))
    }

    pub fn release(&mut self, link: &mut Link) {
        for holder in mem::take(&mut self.holders).iter() {
            link.peers.of(holder).load -= self.weight();
        }
    }

    /// A heavy duty counts as many, which steers ordinary ones away from the replica that is at it.
    fn weight(&self) -> usize {
        1 + self.signatures / HEAVY_SIGNATURES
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
            link.peers.hear_pong(replica, 0, if replica % 2 == 1 { Duration::ZERO } else { FAR });
        }
        link
    }

    #[test]
    fn duties_stay_in_the_writers_zone_until_it_is_busy_and_are_then_shared_evenly() {
        let (mut link, times) = (zones(), DutyTimes::default());
        let mut assign = |count| {
            (0..count)
                .for_each(|id| assert!(Duty::check(ChannelId(id), 1).assign(&mut link, &times).is_some()));
            [0, 1, 2, 3, 4].map(|replica| link.peers.of(replica).load)
        };
        assert_eq!(assign(16), [0, 8, 0, 8, 0]);
        assert!(assign(984).iter().all(|load| (190..=210).contains(load)));
    }

    #[test]
    fn a_channel_keeps_its_checker_and_has_another_signer() {
        let (mut link, mut times) = (zones(), DutyTimes::default());
        for channel in (0..20).map(ChannelId) {
            let [first, second, signer] = [Duty::check, Duty::check, Duty::sign].map(|new| {
                let mut duty = new(channel, 1);
                let holder = duty.assign(&mut link, &times).unwrap();
                duty.done(&mut link, &mut times, holder);
                holder
            });
            assert!(first == second && first != signer);
        }
    }

    #[test]
    fn a_heavy_duty_leaves_the_near_replicas_to_the_rest() {
        let (mut link, times) = (zones(), DutyTimes::default());
        let is_near = [1, 1, 967, 967, 1]
            .map(|size| Duty::check(ChannelId(0), size).assign(&mut link, &times).unwrap() % 2 == 1);
        assert_eq!(is_near, [true, true, false, false, true]);
    }

    #[test]
    fn quick_duties_nearby_do_not_make_one_in_another_zone_late() {
        let (mut link, mut times) = (zones(), DutyTimes::default());
        for _ in 0..100 {
            let mut duty = Duty::check(ChannelId(0), 1);
            let holder = duty.assign(&mut link, &times).unwrap();
            duty.done(&mut link, &mut times, holder);
        }
        [1, 3].into_iter().for_each(|near| link.peers.set_serving(near, false));
        let mut duty = Duty::check(ChannelId(0), 1);
        assert!(duty.assign(&mut link, &times).is_some_and(|replica| replica % 2 == 0));
        link.now += FAR * 2;
        assert_eq!(duty.assign(&mut link, &times), None);
        link.now += FAR * 2;
        assert!(duty.assign(&mut link, &times).is_some());
    }
}
