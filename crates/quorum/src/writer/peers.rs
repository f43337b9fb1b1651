//! What the writer knows of each replica, and which of them should get the next piece of work.
//!
//! This steers work and speeds refusals. Safety never rests on it.

use std::{
    ops::{Deref, DerefMut},
    time::Duration,
};

use crate::{MAJORITY, REPLICAS, ReplicaSet, Time, liveness::Liveness, replicas};

/// A slow pong may only have met a queue, so it takes about a second of them to move a replica away.
const RISE_SHARE: u32 = 16;
/// How long a replica that was late or unwilling is passed over.
const PASS_OVER: Duration = Duration::from_millis(100);
/// What each duty that a replica already has adds to the next one's wait, shared among its workers.
const DELAY_PER_DUTY: Duration = Duration::from_micros(50);
/// A replica with this many has no worker to spare. More would slow its shares too, however near it is.
const BUSY_LOAD: usize = 8;
/// Its load also counts the duties that are on their way, and it can end one about this often.
const DUTY_GAP: Duration = Duration::from_micros(250);
/// A replica is near if its round trip is within this of the shortest.
const NEAR: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Peer {
    round_trip: Option<Duration>,
    /// The duties that it has, by their weight.
    pub load: usize,
    passed_over_until: Time,
    /// Its disk has no room for new updates.
    pub is_full: bool,
}

pub(super) struct Peers {
    liveness: Liveness,
    peers: [Peer; REPLICAS],
    /// Who was live, serving, quiet and stopped when last asked.
    standing: [ReplicaSet; 4],
}

impl Peers {
    pub fn new(now: Time) -> Self {
        let (peers, standing) = Default::default();
        Self { liveness: Liveness::new(now), peers, standing }
    }

    pub fn of(&mut self, replica: u8) -> &mut Peer {
        &mut self.peers[usize::from(replica)]
    }

    /// The time itself, so that the answer says how long it took however many pings have followed.
    pub fn ping_id(now: Time) -> u64 {
        now.as_micros() as u64
    }

    pub fn hear_pong(&mut self, replica: u8, id: u64, now: Time) {
        let took = now.saturating_sub(Duration::from_micros(id));
        let round_trip = self.of(replica).round_trip.get_or_insert(took);
        *round_trip = took.min(*round_trip + took.saturating_sub(*round_trip) / RISE_SHARE);
    }

    pub fn failed(&mut self, replica: u8, now: Time) {
        self.of(replica).passed_over_until = now + PASS_OVER;
    }

    /// Whether a replica has come or gone since the last call.
    pub fn take_change(&mut self, now: Time) -> bool {
        let standing =
            [Liveness::is_live, Liveness::is_serving, Liveness::is_quiet, |all: &Liveness, one, _| {
                all.has_stopped(one)
            }]
            .map(|is| replicas().filter(|replica| is(&self.liveness, *replica, now)).collect());
        std::mem::replace(&mut self.standing, standing) != standing
    }

    pub fn takes_updates(&self, replica: u8, now: Time) -> bool {
        self.is_serving(replica, now) && !self.peers[usize::from(replica)].is_full
    }

    /// No update is saved sooner than this.
    pub fn round_trip_to_majority(&self) -> Duration {
        self.median(|peer| peer.round_trip.unwrap_or_default())
    }

    /// What a new duty should wait behind those that a usual replica has.
    pub fn queueing(&self) -> Duration {
        DELAY_PER_DUTY * self.median(|peer| peer.load) as u32
    }

    /// The candidate that should answer first. Where it makes little difference, that is the one with the lowest
    /// `rank`, so that a channel returns to the replica that has its keys at hand.
    pub fn choose(
        &self,
        candidates: ReplicaSet,
        rank: impl Fn(u8) -> u8,
        is_heavy: bool,
        tolerated_lag: Duration,
        now: Time,
    ) -> Option<u8> {
        let round_trip = |replica: u8| self.peers[usize::from(replica)].round_trip.unwrap_or_default();
        let nearest = candidates.iter().map(round_trip).min()?;
        let busy = BUSY_LOAD + nearest.div_duration_f32(DUTY_GAP) as usize;
        let crowded = (self.median(|peer| peer.load) * 3 / 2 + 4).max(busy);
        // All five answer every update, so silence shows before any duty is late. Otherwise a late duty would
        // often move to the other replica of a zone that has failed.
        let silent = self.lagging(tolerated_lag);
        candidates.iter().min_by_key(|replica| {
            let Peer { load, passed_over_until, .. } = self.peers[usize::from(*replica)];
            let is_near = round_trip(*replica) <= nearest + NEAR && load < busy;
            // A heavy duty hardly notices the way, and leaves the near replicas to those that do.
            let burden = if is_heavy || load >= crowded { load } else { 0 };
            (silent.contains(*replica), now < passed_over_until, burden, is_near == is_heavy, rank(*replica))
        })
    }

    fn median<T: Copy + Ord>(&self, value: impl Fn(&Peer) -> T) -> T {
        let mut values = self.peers.each_ref().map(value);
        values.sort_unstable();
        values[MAJORITY - 1]
    }
}

impl Deref for Peers {
    type Target = Liveness;

    fn deref(&self) -> &Liveness {
        &self.liveness
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut Liveness {
        &mut self.liveness
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_falls_at_once_and_rises_only_if_answers_stay_slow() {
        let (mut peers, mut now) = (Peers::new(Time::ZERO), Time::ZERO);
        let mut after = |pongs, took_ms| {
            for _ in 0..pongs {
                now += Duration::from_millis(50);
                peers.hear_pong(0, Peers::ping_id(now), now + Duration::from_millis(took_ms));
            }
            peers.of(0).round_trip.unwrap().as_millis()
        };
        assert_eq!([after(1, 80), after(1, 2), after(1, 18), after(100, 18), after(1, 2)], [80, 2, 3, 17, 2]);
    }
}
