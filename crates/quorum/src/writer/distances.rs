//! How far away each replica is, by its answers to pings. This only steers work.

use std::time::Duration;

use crate::{MAJORITY, REPLICAS, Time};

/// A slow answer may only have met a queue, so it takes about a second of them to move a replica away.
const RISE_SHARE: u32 = 16;

#[derive(Default)]
pub(super) struct Distances([Option<Duration>; REPLICAS]);

impl Distances {
    /// The time itself, so that the answer says how long it took however many pings have followed.
    pub fn ping_id(now: Time) -> u64 {
        now.as_micros() as u64
    }

    pub fn hear_pong(&mut self, replica: u8, id: u64, now: Time) {
        let took = now.saturating_sub(Duration::from_micros(id));
        let distance = self.0[usize::from(replica)].get_or_insert(took);
        *distance = took.min(*distance + took.saturating_sub(*distance) / RISE_SHARE);
    }

    /// The round trip.
    pub fn to(&self, replica: u8) -> Duration {
        self.0[usize::from(replica)].unwrap_or_default()
    }

    /// No update is saved sooner than this.
    pub fn to_majority(&self) -> Duration {
        let mut sorted = self.0.map(Option::unwrap_or_default);
        sorted.sort_unstable();
        sorted[MAJORITY - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_distance_falls_at_once_and_rises_only_if_answers_stay_slow() {
        let (mut distances, mut now) = (Distances::default(), Time::ZERO);
        let mut after = |pongs, took_ms| {
            for _ in 0..pongs {
                now += Duration::from_millis(50);
                distances.hear_pong(0, Distances::ping_id(now), now + Duration::from_millis(took_ms));
            }
            distances.to(0).as_millis()
        };
        assert_eq!([after(1, 80), after(1, 2), after(1, 18), after(100, 18), after(1, 2)], [80, 2, 3, 17, 2]);
    }
}
