//! The queues of jobs that wait for a worker, and of answers that wait to share a packet.

use std::{
    collections::VecDeque,
    thread::{self, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use quorum::{Action, Address, Cadence, Job, Message};

/// Room to check the tail of every channel in a mass close.
const MAX_LIGHT_JOBS: usize = 16_384;
/// Each may take 60 ms and hold 150 KiB.
const MAX_HEAVY_JOBS: usize = 512;
/// Jobs come this fast at about 12,000 updates a second. Below that, a packet for each answer is no burden.
const RUSH_GAP: Duration = Duration::from_micros(150);
/// About half a millisecond of a busy replica's work.
const MAX_HELD_ANSWERS: usize = 8;
/// By now the asker has asked again or asked elsewhere, so a replica that wakes from a pause skips its backlog.
const STALE_AFTER: Duration = Duration::from_secs(2);

/// Heavy jobs have their own threads, so that no ordinary update ever waits behind one.
pub(crate) struct Lanes {
    pub light: Lane,
    pub heavy: Lane,
}

impl Lanes {
    pub fn new() -> Self {
        Self { light: Lane::new(MAX_LIGHT_JOBS, MAX_HELD_ANSWERS), heavy: Lane::new(MAX_HEAVY_JOBS, 0) }
    }

    /// With no room, returns the refusal that sends an update's writer elsewhere. Other askers ask again.
    pub fn push(&self, job: Job) -> Option<(Address, Message)> {
        let lane = if job.is_heavy() { &self.heavy } else { &self.light };
        lane.push(job).filter(Job::is_for_update).map(Job::shed)
    }
}

pub(crate) struct Lane {
    /// `None` once closed.
    queues: Mutex<Option<Queues>>,
    /// For each queue.
    limit: usize,
    max_held: usize,
    started: Instant,
}

/// Freezes, looks and catching up go first, so that a flood of updates cannot delay a close or a penalty.
#[derive(Default)]
struct Queues {
    first: VecDeque<(Instant, Job)>,
    updates: VecDeque<(Instant, Job)>,
    /// The last to go idle is woken first, because its core still has the curve's tables in cache.
    idle: Vec<Thread>,
    running: usize,
    arrivals: Cadence,
    /// They wait for those of the other jobs, to share a packet.
    answers: Vec<Action>,
}

impl Lane {
    fn new(limit: usize, max_held: usize) -> Self {
        Self { queues: Mutex::new(Some(Queues::default())), limit, max_held, started: Instant::now() }
    }

    /// Gives the job back if there is no room.
    fn push(&self, job: Job) -> Option<Job> {
        let mut guard = self.queues.lock();
        let queues = guard.as_mut()?;
        let queue = if job.is_for_update() { &mut queues.updates } else { &mut queues.first };
        if queue.len() >= self.limit {
            return Some(job);
        }
        let now = Instant::now();
        queue.push_back((now, job));
        queues.arrivals.beat(now - self.started);
        let idle = queues.idle.pop();
        drop(guard);
        idle.inspect(Thread::unpark);
        None
    }

    /// Waits for a job, which must then be reported to [`Lane::finish`]. `None` once closed.
    pub fn pop(&self) -> Option<Job> {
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

    /// Returns the answers to send now. They wait only in a rush, and while more than their own number are on
    /// the way, so the last job to finish sends them all.
    pub fn finish(&self, answer: Option<Action>) -> Vec<Action> {
        let mut guard = self.queues.lock();
        let Some(queues) = guard.as_mut() else { return Vec::new() };
        queues.running -= 1;
        queues.answers.extend(answer);
        let on_the_way = queues.running + queues.updates.len();
        let is_rush = queues.arrivals.is_faster_than(RUSH_GAP, self.started.elapsed());
        if is_rush && queues.answers.len() < on_the_way.min(self.max_held) {
            return Vec::new();
        }
        std::mem::take(&mut queues.answers)
    }

    pub fn close(&self) {
        let queues = self.queues.lock().take();
        queues.iter().flat_map(|queues| &queues.idle).for_each(Thread::unpark);
    }
}

#[cfg(test)]
mod tests {
    use quorum::Refusal;

    use super::*;

    /// How many answers leave as each of these running jobs ends.
    fn packets(lane: &Lane, jobs: usize, gap: Duration) -> Vec<usize> {
        let mut guard = lane.queues.lock();
        let queues = guard.as_mut().unwrap();
        // An hour ahead, so that the test's own pace cannot make a lull.
        (0..500).for_each(|beat| queues.arrivals.beat(Duration::from_secs(3600) + gap * beat));
        queues.running = jobs;
        drop(guard);
        let answer = || Some(Action::Send(Address::Client(0), Message::refusal(0, Refusal::Overloaded)));
        (0..jobs).map(|_| lane.finish(answer()).len()).collect()
    }

    #[test]
    fn answers_share_packets_only_in_a_rush_of_light_jobs_and_none_is_left_behind() {
        let (rush, calm) = (RUSH_GAP / 2, RUSH_GAP * 2);
        assert_eq!(packets(&Lanes::new().light, 6, rush), [0, 0, 3, 0, 2, 1]);
        assert_eq!(packets(&Lanes::new().light, 100, rush).into_iter().max(), Some(MAX_HELD_ANSWERS));
        assert_eq!(packets(&Lanes::new().light, 6, calm), [1; 6]);
        assert_eq!(packets(&Lanes::new().heavy, 6, rush), [1; 6]);
    }
}
