//! Threads for the work that must stay out of the replica's lock: signatures, and reading history.

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use quorum::{Action, Address, Job, Message};

use crate::Handle;

/// Room to check the tail of every channel in a mass close.
const MAX_LIGHT_JOBS: usize = 16_384;
/// Each may take 60 ms and hold 150 KiB.
const MAX_HEAVY_JOBS: usize = 512;
/// About half a millisecond of a busy replica's work.
const MAX_HELD_ANSWERS: usize = 8;
/// By now the asker has asked again or asked elsewhere, so a replica that wakes from a pause skips its backlog.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// On a full machine, heavy work gets about a tenth of the time that anything else does.
#[cfg(target_os = "linux")]
const HEAVY_NICENESS: i32 = 10;

/// Heavy jobs have their own threads, so that no ordinary update ever waits behind one.
pub(crate) struct Lanes {
    light: Lane,
    heavy: Lane,
}

impl Lanes {
    pub fn new() -> Self {
        Self { light: Lane::new(MAX_LIGHT_JOBS), heavy: Lane::new(MAX_HEAVY_JOBS) }
    }

    /// With no room, returns the refusal that sends an update's writer elsewhere. Other askers ask again.
    pub fn push(&self, job: Job) -> Option<(Address, Message)> {
        let lane = if job.is_heavy() { &self.heavy } else { &self.light };
        lane.push(job).filter(Job::is_for_update).map(Job::shed)
    }
}

struct Lane {
    /// `None` once closed.
    queues: Mutex<Option<Queues>>,
    /// For each queue.
    limit: usize,
}

/// Freezes, looks and catching up go first, so that a flood of updates cannot delay a close or a penalty.
#[derive(Default)]
struct Queues {
    first: VecDeque<(Instant, Job)>,
    updates: VecDeque<(Instant, Job)>,
    /// The last to go idle is woken first, because its core still has the curve's tables in cache.
    idle: Vec<Thread>,
    running: usize,
    /// They wait for those of the other jobs, to share a packet.
    answers: Vec<Action>,
}

impl Lane {
    fn new(limit: usize) -> Self {
        Self { queues: Mutex::new(Some(Queues::default())), limit }
    }

    /// Gives the job back if there is no room.
    fn push(&self, job: Job) -> Option<Job> {
        let mut guard = self.queues.lock();
        let queues = guard.as_mut()?;
        let queue = if job.is_for_update() { &mut queues.updates } else { &mut queues.first };
        if queue.len() >= self.limit {
            return Some(job);
        }
        queue.push_back((Instant::now(), job));
        let idle = queues.idle.pop();
        drop(guard);
        idle.inspect(Thread::unpark);
        None
    }

    fn pop(&self) -> Option<Job> {
        let (mut guard, me) = (self.queues.lock(), thread::current());
        loop {
            let queues = guard.as_mut()?;
            // A thread can wake unasked, and must then not be counted as idle.
            queues.idle.retain(|thread| thread.id() != me.id());
            match queues.first.pop_front().or_else(|| queues.updates.pop_front()) {
                Some((queued, job)) if queued.elapsed() < STALE_AFTER => {
                    queues.running += 1;
                    return Some(job);
                }
                Some(_) => {}
                None => {
                    queues.idle.push(me.clone());
                    MutexGuard::unlocked(&mut guard, thread::park);
                }
            }
        }
    }

    /// Returns the answers to send now. They wait only while more than their own number are on the way.
    fn finish(&self, answer: Option<Action>, can_wait: bool) -> Vec<Action> {
        let mut guard = self.queues.lock();
        let Some(queues) = guard.as_mut() else { return Vec::new() };
        queues.running -= 1;
        queues.answers.extend(answer);
        let on_the_way = queues.running + queues.updates.len();
        if can_wait && queues.answers.len() < on_the_way.min(MAX_HELD_ANSWERS) {
            return Vec::new();
        }
        std::mem::take(&mut queues.answers)
    }

    fn close(&self) {
        let queues = self.queues.lock().take();
        queues.iter().flat_map(|queues| &queues.idle).for_each(Thread::unpark);
    }
}

/// Dropping this discards the waiting jobs and joins the threads.
pub(crate) struct Workers {
    lanes: Arc<Lanes>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(lanes: Arc<Lanes>, replica: &Handle) -> io::Result<Self> {
        // The I/O thread and the flusher each want a core. Past 8 workers, the I/O thread is the limit.
        let cores = thread::available_parallelism()?.get();
        let (light, heavy) = (cores.saturating_sub(2).clamp(2, 8), (cores / 2).clamp(2, 4));
        let mut workers = Self { lanes, threads: Vec::new() };
        for is_heavy in (0..light + heavy).map(|number| number >= light) {
            let (lanes, replica) = (workers.lanes.clone(), replica.clone());
            let work = move || {
                let lane = if is_heavy { &lanes.heavy } else { &lanes.light };
                if is_heavy {
                    lower_priority();
                }
                while let Some(job) = lane.pop() {
                    let can_wait = !is_heavy && job.is_for_update();
                    let answer = replica.run(job);
                    replica.dispatcher().perform(lane.finish(answer, can_wait));
                }
            };
            let name = if is_heavy { "heavy-worker" } else { "worker" };
            workers.threads.push(thread::Builder::new().name(name.to_owned()).spawn(work)?);
        }
        Ok(workers)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.lanes.light.close();
        self.lanes.heavy.close();
        self.threads.drain(..).for_each(|thread| thread.join().expect("a worker panicked"));
    }
}

/// Only Linux gives each thread a niceness of its own.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(HEAVY_NICENESS) {
        tracing::warn!(%error, "heavy work runs at normal priority");
    }
}
