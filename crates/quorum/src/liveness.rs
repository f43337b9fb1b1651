//! Which replicas are answering. This steers work and speeds refusals, and is never relied on for safety.

use std::{mem, time::Duration};

use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, replicas};

const PING_EVERY: Duration = Duration::from_millis(50);
/// Work tends to come in bursts, and the gaps within one are not worth a rest.
const REST_AFTER: Duration = Duration::from_millis(500);
/// A replica that has missed two pings is not waited for.
pub(crate) const QUIET: Duration = Duration::from_millis(120);
/// A caller that backs off has a ping out for no more than this part of the time.
const GAP_PER_ROUND_TRIP: u32 = 4;
const SILENT_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Liveness {
    /// Only answers count: hearing a replica's requests does not show that it hears ours.
    answered: [Time; REPLICAS],
    serving: [bool; REPLICAS],
    /// Until then, each is taken to be in the middle of a long answer.
    sending_until: [Time; REPLICAS],
    pinged: Option<Time>,
    /// Those who have answered a ping since then.
    ponged: ReplicaSet,
    stirred: Time,
    /// When a rest last ended for work that should be over before a ping is due.
    woken: Option<Time>,
    /// Nobody is asked anything during a rest, so it adds nothing to the silence of a replica that was live.
    resting_since: Option<Time>,
    rest: Duration,
    /// Set by a caller that is one of many, so that slow answers bring fewer pings and not more.
    pub backs_off: bool,
    /// How long a majority took to answer the last ping that it has answered.
    pong_took: Duration,
    /// The part of the time since each one's last answer that went in rests.
    excused: [Duration; REPLICAS],
}

impl Liveness {
    /// Everyone has the benefit of the doubt at first.
    pub fn new(now: Time) -> Self {
        Self {
            answered: [now; REPLICAS],
            serving: [true; REPLICAS],
            sending_until: Default::default(),
            pinged: None,
            ponged: ReplicaSet::default(),
            stirred: now,
            woken: None,
            resting_since: None,
            rest: PING_EVERY,
            backs_off: false,
            pong_took: Duration::ZERO,
            excused: Default::default(),
        }
    }

    /// An idle caller names its `rest`. Pings are that far apart while each replica has either answered the last one or long been gone.
    pub fn set_pace(&mut self, now: Time, rest: Option<Duration>) {
        let Some(rest) = rest else { return self.stir(now) };
        self.rest = rest;
        let is_settled =
            |one| !self.is_live(one, now) || self.ponged.contains(one) && self.is_serving(one, now);
        if now >= self.stirred + REST_AFTER && replicas().all(is_settled) && self.majority_live(now) {
            self.resting_since.get_or_insert(now);
        } else {
            self.end_rest(now);
        }
    }

    /// There is work, so the next rest is a while away.
    pub fn stir(&mut self, now: Time) {
        (self.stirred, self.woken) = (now, None);
        self.end_rest(now);
    }

    /// There is a little work. Its answers show who is there, so pings speed up only if it lasts.
    pub fn wake(&mut self, now: Time) {
        if self.resting_since.is_some() {
            self.woken = Some(now);
        }
        self.end_rest(now);
    }

    fn end_rest(&mut self, now: Time) {
        if self.resting_since.is_some() {
            for one in 0..REPLICAS {
                let answered = now.saturating_sub(self.silence(one as u8, now));
                self.excused[one] += answered.saturating_sub(mem::replace(&mut self.answered[one], answered));
            }
            self.resting_since = None;
        }
    }

    pub fn rests_until(&self) -> Option<Time> {
        self.resting_since.map(|_| self.next_ping())
    }

    /// Whether to ping everyone now. A yes is taken as done.
    pub fn take_ping(&mut self, now: Time) -> bool {
        if now < self.next_ping() {
            return false;
        }
        self.end_rest(now);
        let since = self.pinged.map(|pinged| now.saturating_sub(pinged));
        if let Some(since) = since.filter(|since| *since > SILENT_AFTER) {
            // It was this process that slept, so that time says nothing about the others.
            self.answered = self.answered.map(|answered| (answered + since).min(now));
            self.stirred = now;
        }
        (self.pinged, self.ponged) = (Some(now), ReplicaSet::default());
        true
    }

    pub fn heard(&mut self, replica: u8, now: Time) {
        if !self.is_live(replica, now) {
            self.stir(now);
        }
        (self.answered[usize::from(replica)], self.excused[usize::from(replica)]) = (now, Duration::ZERO);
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

    /// From a pong.
    pub fn set_serving(&mut self, replica: u8, serving: bool) {
        self.ponged.insert(replica);
        self.serving[usize::from(replica)] = serving;
    }

    pub fn silence(&self, replica: u8, now: Time) -> Duration {
        let answered = self.answered[usize::from(replica)];
        self.resting_since
            .filter(|since| *since < answered + SILENT_AFTER)
            .unwrap_or(now)
            .saturating_sub(answered)
    }

    /// The silence, and the rest in which it may have begun.
    pub fn since_answer(&self, replica: u8, now: Time) -> Duration {
        now.saturating_sub(self.answered[usize::from(replica)]) + self.excused[usize::from(replica)]
    }

    /// From a pong, with how long after its ping it came.
    pub fn time_pong(&mut self, took: Duration) {
        if self.ponged.len() == MAJORITY {
            self.pong_took = took;
        }
    }

    fn ping_gap(&self) -> Duration {
        match self.backs_off {
            false => PING_EVERY,
            true if self.ponged.len() < MAJORITY => self.rest,
            true => PING_EVERY.max(self.pong_took * GAP_PER_ROUND_TRIP),
        }
    }

    pub fn next_ping(&self) -> Time {
        let Some(pinged) = self.pinged else { return Time::ZERO };
        let awake = self.woken.map_or(pinged, |woken| woken.max(pinged)) + self.ping_gap();
        if self.resting_since.is_some() { pinged + self.rest } else { awake.min(pinged + self.rest) }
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
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(5);

    /// Returns how many pings went out in that time.
    fn idle(liveness: &mut Liveness, now: &mut Time, millis: u64, answering: &[u8]) -> usize {
        let (end, mut pings) = (*now + Duration::from_millis(millis), 0);
        while *now < end {
            *now += TICK;
            if liveness.take_ping(*now) {
                pings += 1;
                for replica in answering {
                    liveness.heard(*replica, *now);
                    liveness.set_serving(*replica, true);
                }
            }
            liveness.set_pace(*now, Some(Duration::from_millis(250)));
            assert!(
                answering.iter().all(|one| !liveness.is_quiet(*one, *now) && !liveness.has_stopped(*one))
            );
        }
        pings
    }

    #[test]
    fn pings_are_rare_at_rest_and_a_replica_that_goes_is_still_missed() {
        let (mut liveness, mut now) = (Liveness::new(Time::ZERO), Time::ZERO);
        assert_eq!(idle(&mut liveness, &mut now, 500, &[0, 1, 2, 3, 4]), 10);
        assert_eq!(idle(&mut liveness, &mut now, 2000, &[0, 1, 2, 3, 4]), 8);
        idle(&mut liveness, &mut now, 750, &[0, 1, 2]);
        assert!(!liveness.is_live(3, now) && !liveness.is_live(4, now));
        assert_eq!(idle(&mut liveness, &mut now, 2000, &[0, 1, 2]), 8);
        idle(&mut liveness, &mut now, 750, &[0, 1]);
        assert!(!liveness.majority_live(now));
        assert_eq!(idle(&mut liveness, &mut now, 1000, &[0, 1]), 20);
    }

    #[test]
    fn one_of_many_does_not_ping_faster_when_pongs_are_slow() {
        let pings_in_two_seconds = |backs_off, round_trip_ms| {
            let (mut liveness, round_trip) =
                (Liveness::new(Time::ZERO), Duration::from_millis(round_trip_ms));
            liveness.backs_off = backs_off;
            let mut sent = Vec::new();
            for now in (0..400).map(|tick| TICK * tick) {
                for replica in replicas().filter(|_| sent.iter().any(|at| *at + round_trip == now)) {
                    liveness.heard(replica, now);
                    liveness.set_serving(replica, true);
                    liveness.time_pong(round_trip);
                }
                sent.extend(liveness.take_ping(now).then_some(now));
                liveness.set_pace(now, Some(Duration::from_millis(250)));
                liveness.stir(now);
            }
            sent.len()
        };
        assert_eq!([5, 100, 5000].map(|ms| pings_in_two_seconds(false, ms)), [40, 40, 40]);
        assert_eq!([5, 100, 5000].map(|ms| pings_in_two_seconds(true, ms)), [40, 8, 8]);
    }

    #[test]
    fn the_first_answers_after_a_rest_make_nobody_look_stopped() {
        let (mut liveness, mut now) = (Liveness::new(Time::ZERO), Time::ZERO);
        idle(&mut liveness, &mut now, 1200, &[0, 1, 2, 3, 4]);
        liveness.stir(now);
        (0..3).for_each(|replica| liveness.heard(replica, now + TICK));
        assert!(liveness.lagging(QUIET).is_empty() && liveness.take_ping(now + TICK));
    }
}
