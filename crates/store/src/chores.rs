//! The store's background threads: one for each chore, and one that scrubs.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant, SystemTime},
};

use crate::{Chore, Error, Result, Upkeep, error::end_process};

/// After a start with no witness, chores leave the disk to rejoins for half as long as opening took, up to
/// this.
const HELD_BACK: Duration = Duration::from_millis(500);

/// For a chore that a full disk or damage has put off.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A try that fails takes the last of the room for a moment. But a chore may need little, and be what makes more.
const RETRY_WITH_LITTLE_ROOM_AFTER: Duration = Duration::from_secs(10);

/// Replicas log the same changes, and would all merge at once. In turns, three others have a quiet disk. Clocks
/// that disagree cost only that.
const TURN: Duration = Duration::from_secs(1);
/// Where checkpoints come more often, waiting for a turn would add too much to the log that a start replays.
const CHECKPOINTS_TAKE_TURNS_ABOVE: Duration = Duration::from_secs(15);

/// The most that a scrub reads. It also pauses nine times as long as each read took, which spares a slow disk.
const SCRUB_BYTES_A_SECOND: f64 = 8e6;
const SCRUB_PAUSE_FOR_EACH_READ: u32 = 9;
const SCRUB_REST: Duration = Duration::from_secs(5);

pub(crate) struct Chores {
    shared: Arc<Shared>,
    threads: [(Chore, JoinHandle<()>); Chore::ALL.len()],
    scrubber: JoinHandle<()>,
}

struct Shared {
    replica: u8,
    is_rejoining: bool,
    upkeep: Arc<Upkeep>,
    stopping: AtomicBool,
}

impl Chores {
    pub fn start(upkeep: &Arc<Upkeep>, replica: u8, is_rejoining: bool) -> Self {
        let shared = Arc::new(Shared {
            replica,
            is_rejoining,
            upkeep: upkeep.clone(),
            stopping: AtomicBool::new(false),
        });
        let threads = Chore::ALL.map(|chore| {
            let shared = shared.clone();
            (chore, spawn("store-upkeep", move || shared.do_when_due(chore)))
        });
        let theirs = shared.clone();
        Self { shared, threads, scrubber: spawn("store-scrub", move || theirs.scrub()) }
    }

    pub fn wake(&self) {
        let due = self.threads.iter().filter(|(chore, _)| self.shared.upkeep.is_due(*chore));
        due.map(|(_, handle)| handle.thread()).for_each(Thread::unpark);
    }

    pub fn stop(self) {
        self.shared.stopping.store(true, Ordering::Release);
        self.shared.upkeep.disk.hurry(true);
        self.shared.upkeep.stored_history.table.stop_compacting();
        for handle in self.threads.into_iter().map(|(_, handle)| handle).chain([self.scrubber]) {
            handle.thread().unpark();
            handle.join().expect("an upkeep thread panicked");
        }
    }
}

impl Shared {
    fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Acquire)
    }

    /// Says whether to go on.
    fn sleep(&self, time: Duration) -> bool {
        let until = Instant::now() + time;
        while !self.is_stopping() && Instant::now() < until {
            thread::park_timeout(until.saturating_duration_since(Instant::now()));
        }
        !self.is_stopping()
    }

    fn do_when_due(&self, chore: Chore) -> Result<()> {
        let upkeep = &self.upkeep;
        if self.is_rejoining {
            thread::sleep((upkeep.disk.open_for() / 2).min(HELD_BACK));
        }
        let mut last_done = Instant::now();
        while !self.is_stopping() {
            if !upkeep.is_due(chore) {
                thread::park();
                continue;
            }
            let takes_turns = match chore {
                Chore::Compaction | Chore::Pruning => true,
                Chore::Checkpoint => last_done.elapsed() > CHECKPOINTS_TAKE_TURNS_ABOVE,
                Chore::Segments | Chore::Salvage | Chore::Reclaim => false,
            };
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            if takes_turns && !self.sleep(until_turn(self.replica, now)) {
                break;
            }
            let is_done = upkeep.try_to(chore)?;
            match chore {
                // Each turn reads the whole table.
                Chore::Reclaim => _ = self.sleep(RETRY_AFTER),
                // All that can be left is to try unread parts again.
                Chore::Salvage if !upkeep.stored_history.table.has_flaws() => _ = self.sleep(RETRY_AFTER),
                _ if is_done => {}
                // It makes no room, and would only take the last.
                Chore::Segments => while self.sleep(RETRY_AFTER) && upkeep.has_little_room() {},
                Chore::Checkpoint | Chore::Compaction | Chore::Pruning | Chore::Salvage => {
                    let until = Instant::now() + RETRY_WITH_LITTLE_ROOM_AFTER;
                    while self.sleep(RETRY_AFTER) && upkeep.has_little_room() && Instant::now() < until {}
                }
            }
            last_done = Instant::now();
        }
        Ok(())
    }

    fn scrub(&self) -> Result<()> {
        while self.sleep(SCRUB_REST) {
            let mut resumed = Instant::now();
            let mut pace = |bytes: usize| {
                let at_the_rate = Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_A_SECOND);
                let pause = at_the_rate.max((resumed.elapsed() * SCRUB_PAUSE_FOR_EACH_READ).min(SCRUB_REST));
                // Merges are held up until the damage is found.
                let is_urgent = self.upkeep.health.suspects_damage.load(Ordering::Relaxed);
                let goes_on = self.sleep(if is_urgent { Duration::ZERO } else { pause });
                resumed = Instant::now();
                if goes_on { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
            };
            match self.upkeep.scrub(&mut pace) {
                // A full disk, or a lack of descriptors, puts nothing that is stored in doubt.
                Err(error @ (Error::Io { .. } | Error::ReadFailed { .. })) if !self.is_stopping() => {
                    tracing::warn!(%error, "a scrub was cut short")
                }
                Err(Error::Io { .. } | Error::ReadFailed { .. }) => {}
                scrubbed => scrubbed?,
            }
        }
        Ok(())
    }
}

fn until_turn(replica: u8, now: Duration) -> Duration {
    let (round, start) = ((TURN * quorum::REPLICAS as u32).as_millis(), (TURN * replica.into()).as_millis());
    Duration::from_millis(((start + round - now.as_millis() % round) % round) as u64)
}

pub(crate) fn spawn(name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> JoinHandle<()> {
    let run = move || work().unwrap_or_else(|error| end_process(&error));
    thread::Builder::new().name(name.to_owned()).spawn(run).expect("cannot start a thread")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_a_second_apart_and_at_most_one_round_away() {
        let waits =
            [0, 1, 2, 3, 4].map(|replica| until_turn(replica, Duration::from_millis(1_002_250)).as_millis());
        assert_eq!(waits, [2750, 3750, 4750, 750, 1750]);
    }
}
