//! Updates' signatures give way while the thread that reads the nodes is behind, or the watcher is with a mass close.
//!
//! A node's closes and pings stand in its socket until that thread comes round. With only its fair share of a full
//! core, a round of a thousand sockets takes so long that the nodes hang up, and their handshakes take the rest.
//! The watcher's thread gets no more than such a share either, and every close passes through it several times.

use std::{
    io,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::workers::lower_priority;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// An idle thread wakes up to this much late.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// Far more than a round takes on a machine that keeps up, and a small part of what a close may take.
const LONG_ROUND: Duration = Duration::from_millis(100);
/// So that giving way does not end just because it has worked.
const HOLD: Duration = Duration::from_secs(1);

/// With fewer connections, a long round shows that other programs have the cores. Giving way would only help those.
const CROWD: usize = 128;

pub(crate) struct RightOfWay {
    pace: Mutex<Pace>,
    /// A thread cannot get its priority back, so a worker waits for one of these.
    low: ThreadPool,
}

struct Pace {
    next_look: Instant,
    last_round: Duration,
    behind_until: Instant,
    is_crowded: bool,
    closes_wait_until: Instant,
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self {
            next_look: now + HOLD,
            last_round: Duration::ZERO,
            behind_until: now,
            is_crowded: false,
            closes_wait_until: now,
        }
    }

    fn is_behind(&self, now: Instant) -> bool {
        now < self.closes_wait_until
            || self.is_crowded && (now < self.behind_until || now > self.next_look + LONG_ROUND)
    }

    /// The next round may be as long.
    fn closes_waited(&mut self, began: Instant, now: Instant) {
        if now > began + LONG_ROUND {
            self.closes_wait_until = now + HOLD.max(now - began);
        }
    }

    /// Returns how long a socket waits for its turn. One long round may only have met a pause.
    fn look(&mut self, now: Instant, connections: usize) -> Duration {
        self.is_crowded = connections >= CROWD;
        let round = now.saturating_duration_since(std::mem::replace(&mut self.next_look, now + LOOK_EVERY));
        if round > LONG_ROUND {
            self.behind_until = now + HOLD;
        }
        round.min(std::mem::replace(&mut self.last_round, round)).saturating_sub(TIMER_SLACK)
    }
}

impl RightOfWay {
    pub fn new(workers: usize) -> io::Result<Self> {
        let low = ThreadPoolBuilder::new().num_threads(workers).thread_name(|_| "late-worker".to_owned());
        let low = low.start_handler(|_| lower_priority()).build().map_err(io::Error::other)?;
        Ok(Self { pace: Mutex::new(Pace::new(Instant::now())), low })
    }

    /// After each round of the watcher that leaves a mass of closes unsent.
    pub fn closes_waited_since(&self, began: Instant) {
        self.pace.lock().closes_waited(began, Instant::now());
    }

    /// To be run on the thread that reads the nodes, where it waits for its turn like any socket. It reports
    /// that wait.
    pub async fn watch(&self, report: impl Fn(Duration)) -> ! {
        loop {
            let connections = tokio::runtime::Handle::current().metrics().num_alive_tasks();
            report(self.pace.lock().look(Instant::now(), connections));
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// `work` must take no lock that the reading thread needs. With cores to spare, it is as quick either way.
    pub fn give<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let is_behind = self.pace.lock().is_behind(Instant::now());
        if is_behind { self.low.install(work) } else { work() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_round_counts_while_it_lasts_and_for_a_second_after() {
        let began = Instant::now();
        let (mut pace, at) =
            (Pace { next_look: began, ..Pace::new(began) }, |ms| began + Duration::from_millis(ms));
        pace.look(at(90), CROWD);
        assert_eq!([200, 300].map(|ms| pace.is_behind(at(ms))), [false, true]);
        (400..1_500).step_by(50).for_each(|ms| _ = pace.look(at(ms), CROWD));
        assert_eq!([1_350, 1_450].map(|ms| pace.is_behind(at(ms))), [true, false]);
        pace.look(at(2_000), CROWD - 1);
        assert!(!pace.is_behind(at(2_500)));
    }

    #[test]
    fn the_second_long_round_in_a_row_is_reported() {
        let began = Instant::now();
        let mut pace = Pace { next_look: began, ..Pace::new(began) };
        let waits =
            [1, 3_000, 3_051, 3_200, 3_352, 3_403].map(|ms| pace.look(began + Duration::from_millis(ms), 1));
        assert_eq!(waits.map(|wait| wait.as_millis()), [0, 0, 0, 0, 97, 0]);
    }

    #[test]
    fn a_long_round_of_the_watcher_counts_with_any_number_of_connections() {
        let began = Instant::now();
        let (mut pace, at) = (Pace::new(began), |ms| began + Duration::from_millis(ms));
        pace.closes_waited(at(0), at(90));
        assert!(!pace.is_behind(at(100)));
        pace.closes_waited(at(100), at(300));
        assert_eq!([1_250, 1_350].map(|ms| pace.is_behind(at(ms))), [true, false]);
    }

    #[test]
    fn work_moves_to_a_low_thread_only_while_the_reader_is_behind() {
        let (way, hour) = (RightOfWay::new(1).unwrap(), Instant::now() + Duration::from_secs(3600));
        let is_low = || way.give(|| std::thread::current().name() == Some("late-worker"));
        way.pace.lock().look(hour, CROWD);
        way.pace.lock().behind_until = Instant::now();
        assert!(!is_low());
        way.pace.lock().behind_until = hour;
        assert!(is_low());
    }
}
