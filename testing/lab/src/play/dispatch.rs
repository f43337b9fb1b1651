//! Sets off each event at its time, whatever became of the ones before.

use std::{
    collections::VecDeque,
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use trace::{Event, Op};

use super::{
    News,
    faults::Hands,
    miner::Task,
    planner::Job,
    stage::{Stage, Times},
    traffic::{Act, Traffic},
};

/// A sleeping thread wakes about this late, so with cores to spare it wakes early and spins.
const SPIN: Duration = Duration::from_micros(100);
const CORES_TO_SPIN: usize = 16;
/// How often a long sleep looks whether the run has ended.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

pub struct Dispatcher<'a, 'f> {
    pub stage: &'a Arc<Stage>,
    pub traffic: &'a Arc<Traffic>,
    pub hands: &'a Hands<'f>,
}

impl Dispatcher<'_, '_> {
    /// Starts the clock. Returns how late the events were set off.
    pub fn run(&self, cues: Vec<(u64, Event)>, batches: Receiver<Vec<Job>>) -> Times {
        // By default the kernel may add 50 µs to any sleep.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        let has_spare_cores =
            std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= CORES_TO_SPIN);
        let spin = if has_spare_cores { SPIN } else { Duration::ZERO };
        let (mut cues, mut jobs, mut lateness) =
            (VecDeque::from(cues), VecDeque::<Job>::new(), Times::default());
        self.stage.clock.start();
        while !self.stage.has_failed() {
            if jobs.is_empty() {
                // A planner that is behind must not hold up a cue: it may be waiting for that very heal.
                let batch = match cues.front() {
                    Some((_, cue)) => batches.recv_deadline(self.stage.clock.instant_of(cue.t)),
                    None => batches.recv().map_err(|_| RecvTimeoutError::Disconnected),
                };
                jobs = batch.unwrap_or_default().into();
            }
            let next_cue = cues.front().map_or(u64::MAX, |(place, _)| *place);
            if let Some(job) = jobs.pop_front_if(|job| job.order.place < next_cue) {
                lateness.add(self.wait_until(job.order.t, spin));
                self.traffic.offer(job);
            } else if let Some((_, cue)) = cues.pop_front() {
                lateness.add(self.wait_until(cue.t, spin));
                self.set_off(cue);
            } else {
                break;
            }
        }
        // After a failure, the planner must still get its room back to see that it should stop.
        for job in jobs.into_iter().chain(batches.iter().flatten()) {
            self.stage.window.give_back(job.order.window_bytes());
        }
        lateness
    }

    /// Returns how late it is, in milliseconds.
    fn wait_until(&self, t: f64, spin: Duration) -> f64 {
        let due = self.stage.clock.instant_of(t);
        loop {
            let now = Instant::now();
            match due.checked_duration_since(now) {
                None => return (now - due).as_secs_f64() * 1000.0,
                Some(left) if left <= spin => std::hint::spin_loop(),
                Some(_) if self.stage.has_failed() => return 0.0,
                Some(left) => std::thread::sleep((left - spin).min(LONGEST_SLEEP)),
            }
        }
    }

    fn set_off(&self, cue: Event) {
        (self.stage.news)(News::Event(&cue));
        let (traffic, t) = (self.traffic, cue.t);
        match cue.op {
            Op::Close { chs, within } => {
                // Asking for thousands of closes here would make the next updates late.
                let traffic = Arc::clone(traffic);
                self.stage.launch(async move {
                    let ask =
                        move || chs.into_iter().for_each(|ch| traffic.act(ch, t, Act::Close { within }));
                    let _ = tokio::task::spawn_blocking(ask).await;
                });
            }
            Op::Cheat { ch, back, second_stage } => traffic.act(ch, t, Act::Publish { back, second_stage }),
            Op::RemoteClose { ch } => traffic.act(ch, t, Act::Publish { back: 0, second_stage: false }),
            Op::Mine { blocks } => traffic.tell_miner(Task::Mine { blocks }),
            Op::Feerate { sat_vb, floor } => traffic.tell_miner(Task::Feerate { sat_vb, floor }),
            Op::Reorg { depth } => traffic.tell_miner(Task::Reorg { depth }),
            Op::BitcoinNode(change) => traffic.tell_miner(Task::BitcoinNode(change)),
            fault => self.hands.begin(fault),
        }
    }
}
