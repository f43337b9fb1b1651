//! The queues of jobs that wait for a worker, and of answers that wait to share a packet.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use channel::NodeId;
use consensus::{Action, Job};
use parking_lot::{Mutex, MutexGuard};
use quorum::{Address, Cadence};
use wire::Purpose;

use crate::fair_queue::FairQueue;

/// Room to check the tail of every channel in a mass close.
const MAX_LIGHT_JOBS: usize = 16_384;
/// Each may take 60 ms and hold 150 KiB.
const MAX_HEAVY_JOBS: usize = 512;
/// Enough for every observer to have a few reads waiting.
const MAX_OBSERVER_JOBS: usize = 1024;
/// Marks an observer's address.
const OBSERVER: u64 = 1 << 63;
/// Jobs come this fast at about 12,000 updates a second. Below that, a packet for each answer is no burden.
const RUSH_GAP: Duration = Duration::from_micros(150);
/// About half a millisecond of a busy replica's work.
const MAX_HELD_ANSWERS: usize = 8;
/// A wake-up costs the waker a fifth of what an update does. So the thread that reads wakes this many workers at most,
/// and those wake more.
const MAX_WAKING: usize = 2;
/// A job that has waited this long is refused, so a replica that wakes from a pause skips its backlog.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// So many of a node's jobs are no backlog: an update's two, and its facts. If they were refused for the length of the
/// round, the node would begin again at the back of another, and an unlucky one would never be served.
const FEW_JOBS: usize = 4;
/// By then the writer has given up.
const FEW_STALE_AFTER: Duration = Duration::from_secs(10);
/// A job that took longer met a pause of the process, which says nothing of the next ones.
const LONGEST_RUN: Duration = Duration::from_millis(50);

/// Heavy jobs have their own threads, so that no ordinary update ever waits behind one.
pub(crate) struct Lanes {
    pub light: Lane,
    pub heavy: Lane,
    /// Large fetches, which get one core at most. They keep their priority, since they share the history's locks with
    /// the flusher, and a full machine must not starve a peer's rejoin.
    pub copies: Lane,
    /// So that no number of operators' lists and reads can hold up anything else.
    pub observers: Lane,
}

/// Random, so that a late answer cannot reach a later connection.
pub(crate) fn new_client(purpose: Purpose) -> Address {
    let number = rand::random::<u64>() & !OBSERVER;
    Address::Client(if purpose == Purpose::Observer { number | OBSERVER } else { number })
}

impl Lanes {
    pub fn new() -> Self {
        Self {
            light: Lane::new(MAX_LIGHT_JOBS, MAX_HELD_ANSWERS),
            heavy: Lane::new(MAX_HEAVY_JOBS, 0),
            copies: Lane { takes_turns: true, ..Lane::new(MAX_HEAVY_JOBS, 0) },
            observers: Lane::new(MAX_OBSERVER_JOBS, 0),
        }
    }

    /// With no room, returns the refusals of the job that it drops.
    pub fn push(&self, job: Job) -> Vec<Action> {
        let lane = match job.asker() {
            Address::Client(number) if number & OBSERVER != 0 => &self.observers,
            _ if !job.is_heavy() => &self.light,
            _ if job.is_plain_copying() => &self.copies,
            _ => &self.heavy,
        };
        lane.push(job).map(refusals).unwrap_or_default()
    }

    /// Drops the work of a client that has gone, which its successor would have to wait behind. Returns the
    /// answers that were waiting for that work.
    pub fn forget(&self, node: NodeId, client: Address) -> Vec<Action> {
        let mut answers = Vec::new();
        for lane in [&self.light, &self.heavy] {
            if let Some(queues) = lane.queues.lock().as_mut() {
                queues.of_nodes.retain(node, |(_, job)| !job.only_serves(client));
                answers.append(&mut queues.answers);
                lane.note_length(queues);
            }
        }
        answers
    }
}

/// They send a client elsewhere. Replicas ask again.
fn refusals(job: Job) -> Vec<Action> {
    let to_clients = job.shed().into_iter().filter(|(to, _)| matches!(to, Address::Client(_)));
    to_clients.map(|(to, refusal)| Action::Send(to, refusal)).collect()
}

pub(crate) struct Lane {
    /// `None` once closed.
    queues: Mutex<Option<Queues>>,
    /// For the first queue, and for all the nodes' together.
    limit: usize,
    max_held: usize,
    /// Peers' jobs and nodes' alternate. No freeze waits there, and two rebuilds would keep the nodes out.
    takes_turns: bool,
    started: Instant,
    /// See [`Lane::wait`].
    wait_us: AtomicU32,
}

/// Freezes, looks and catching up go first, so that a flood of updates cannot delay a close or a penalty.
#[derive(Default)]
struct Queues {
    first: VecDeque<(Instant, Job)>,
    /// Each node's updates come after its other work, for some of which an update may be waiting.
    of_nodes: FairQueue<(Instant, Job)>,
    is_nodes_turn: bool,
    /// The last to go idle is woken first, because its core still has the curve's tables in cache.
    idle: Vec<Thread>,
    /// Those that have been woken, and have yet to look for a job.
    waking: usize,
    /// The request of each job that is running.
    running: Vec<(Address, u64)>,
    arrivals: Cadence,
    /// A moving average of the time from one job to the next while all workers are busy. It is by the wall clock, so a
    /// replica that shares its cores counts only on what it gets of them.
    job_gap: Duration,
    /// They wait for those of the other jobs, to share a packet.
    answers: Vec<Action>,
}

impl Queues {
    /// For a job that has just been taken out.
    fn is_stale(&self, queued: Instant, job: &Job) -> bool {
        let is_among_few = job.is_for_update() && self.of_nodes.len_of(job.node()) < FEW_JOBS;
        queued.elapsed() >= if is_among_few { FEW_STALE_AFTER } else { STALE_AFTER }
    }

    /// A worker to wake, if more jobs wait than workers are on their way.
    fn next_to_wake(&mut self) -> Option<Thread> {
        let waiting = self.first.len() + self.of_nodes.len();
        let worker = self.idle.pop_if(|_| self.waking < waiting.min(MAX_WAKING))?;
        self.waking += 1;
        Some(worker)
    }
}

impl Lane {
    fn new(limit: usize, max_held: usize) -> Self {
        Self {
            queues: Mutex::new(Some(Queues::default())),
            limit,
            max_held,
            takes_turns: false,
            started: Instant::now(),
            wait_us: AtomicU32::new(0),
        }
    }

    /// How long the jobs that wait will keep the workers busy.
    pub fn wait(&self) -> Duration {
        Duration::from_micros(self.wait_us.load(Relaxed).into())
    }

    fn note_length(&self, queues: &Queues) {
        let waiting =
            (queues.first.len() + queues.of_nodes.len()).saturating_sub(queues.waking + queues.idle.len());
        self.wait_us.store((queues.job_gap * waiting as u32).as_micros() as u32, Relaxed);
    }

    /// If there is no room, gives back this job or one of the node that has the most.
    fn push(&self, job: Job) -> Option<Job> {
        let mut guard = self.queues.lock();
        let queues = guard.as_mut()?;
        let now = Instant::now();
        if job.is_for_update() || matches!(job.asker(), Address::Client(_)) {
            queues.of_nodes.push(job.node(), !job.is_for_update(), job.signatures(), (now, job));
        } else if queues.first.len() < self.limit {
            queues.first.push_back((now, job));
        } else {
            return Some(job);
        }
        if queues.of_nodes.len() > self.limit {
            return queues.of_nodes.shed().map(|(_, job)| job);
        }
        queues.arrivals.beat(now - self.started);
        let idle = queues.next_to_wake();
        self.note_length(queues);
        drop(guard);
        idle.inspect(Thread::unpark);
        None
    }

    /// Waits for a job, which must then be reported to [`Lane::finish`], and says when it came. `None` once closed.
    /// `send` gets the refusals of the jobs that have waited too long.
    pub fn pop(&self, mut send: impl FnMut(Vec<Action>)) -> Option<(Instant, Job)> {
        let mut guard = self.queues.lock();
        loop {
            let queues = guard.as_mut()?;
            queues.is_nodes_turn = self.takes_turns && !queues.is_nodes_turn;
            let in_turn = if queues.is_nodes_turn { queues.of_nodes.pop() } else { None };
            let next = in_turn.or_else(|| queues.first.pop_front()).or_else(|| queues.of_nodes.pop());
            self.note_length(queues);
            match next {
                Some((queued, job)) if !queues.is_stale(queued, &job) => {
                    queues.running.push(job.request());
                    let helpers = [(); MAX_WAKING].map(|()| queues.next_to_wake());
                    drop(guard);
                    helpers.iter().flatten().for_each(Thread::unpark);
                    return Some((queued, job));
                }
                Some((_, stale)) => {
                    queues.is_nodes_turn ^= true;
                    // They may have been waiting for this job's.
                    let mut answers = std::mem::take(&mut queues.answers);
                    answers.extend(refusals(stale));
                    MutexGuard::unlocked(&mut guard, || send(answers));
                }
                None => {
                    let me = thread::current();
                    queues.idle.push(me.clone());
                    // A thread can wake unasked.
                    while guard.as_ref()?.idle.iter().any(|thread| thread.id() == me.id()) {
                        MutexGuard::unlocked(&mut guard, thread::park);
                    }
                    guard.as_mut()?.waking -= 1;
                }
            }
        }
    }

    /// Returns the answers to send now. An ordinary update's two go together, since neither is of use alone. Others
    /// wait only in a rush, and while more than their own number are on the way, so the last job sends them all.
    ///
    /// `gap` is the time that the job took, over the number of workers.
    pub fn finish(&self, request: (Address, u64), gap: Duration, answer: Option<Action>) -> Vec<Action> {
        let mut guard = self.queues.lock();
        let Some(queues) = guard.as_mut() else { return Vec::new() };
        let place = queues.running.iter().position(|running| *running == request);
        queues.running.swap_remove(place.expect("the job was running"));
        queues.answers.extend(answer);
        queues.job_gap = (queues.job_gap * 31 + gap.min(LONGEST_RUN)) / 32;
        let next = queues.of_nodes.peek().map(|(_, job)| job.request());
        let has_twin = queues.running.contains(&request) || next == Some(request);
        if has_twin && queues.answers.len() < self.max_held {
            return Vec::new();
        }
        let on_the_way = queues.running.len() + queues.of_nodes.len();
        let is_own = queues.running.iter().copied().chain(next).any(|(asker, _)| asker == request.0);
        let is_rush = queues.arrivals.is_faster_than(RUSH_GAP, self.started.elapsed());
        // Answers to several nodes share no packet, and a quiet one must not wait for a flood's.
        if is_rush && is_own && queues.answers.len() < on_the_way.min(self.max_held) {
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
    use bitcoin::{ScriptBuf, WPubkeyHash, hashes::Hash};
    use channel::ChannelName;
    use consensus::Replica;
    use quorum::{Body, Channel, Condition, Have, Image, Message, Refusal, Request, Summary, Time};
    use signer::{Seed, Signer};

    use super::*;

    fn light() -> Request {
        Request::Vouch(vec![channel::Secret([1; 32]); 6])
    }

    fn job(from: Address, request: Request) -> Job {
        job_of(None, from, request)
    }

    /// What a replica with 100 tombstones makes of a request.
    fn job_of(node: Option<NodeId>, from: Address, request: Request) -> Job {
        let signer = Signer::new(&Seed([7; 32]), 0, ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()));
        let (mut image, birth) = (Image::default(), Some(quorum::Birth([1; 16])));
        image.meta.birth = birth;
        let mut replica = Replica::new(
            0,
            signer.into(),
            image,
            Condition::Unproven,
            0,
            Time::ZERO,
            quorum::Date::default(),
        );
        (0..100).for_each(|id| replica.prune(ChannelName::of_first_node(id)));
        replica.receive(
            Time::ZERO,
            from,
            Message {
                id: 1,
                head: quorum::Head { birth, node, ..Default::default() },
                body: Body::Request(request),
            },
        );
        let effects = replica.take_effects();
        let mut actions = effects.now.into_iter().chain(effects.after_flush);
        actions.find_map(|action| if let Action::Run(job) = action { Some(job) } else { None }).unwrap()
    }

    fn waiting(lane: &Lane) -> (usize, usize) {
        lane.queues.lock().as_ref().map(|queues| (queues.first.len(), queues.of_nodes.len())).unwrap()
    }

    #[test]
    fn copying_for_a_peer_takes_no_worker_from_updates() {
        let lanes = Lanes::new();
        let haves = (0..100).map(|id| Have {
            summary: Summary::of(&Channel::empty(ChannelName::of_first_node(id))),
            history_from: None,
        });
        lanes.push(job(Address::Replica(1), Request::Fetch(haves.map(|have| (have, 0)).collect())));
        assert_eq!([&lanes.light, &lanes.heavy, &lanes.copies].map(waiting), [(0, 0), (0, 0), (1, 0)]);
    }

    #[test]
    fn rebuilding_peers_keep_no_node_from_its_values() {
        let lanes = Lanes::new();
        for asker in [Address::Replica(1), Address::Replica(2), Address::Client(1)] {
            lanes.push(job(asker, Request::FetchValues(Vec::new())));
        }
        assert!((0..2).any(|_| lanes.copies.pop(drop).unwrap().1.asker() == Address::Client(1)));
    }

    #[test]
    fn a_client_that_has_gone_leaves_no_work_and_holds_up_no_answer() {
        let lanes = Lanes::new();
        [1, 2, 1].into_iter().for_each(|client| drop(lanes.push(job(Address::Client(client), light()))));
        let held = Action::Send(Address::Client(2), Message::refusal(0, Refusal::Overloaded));
        lanes.light.queues.lock().as_mut().unwrap().answers.push(held);
        assert_eq!(lanes.forget(NodeId::FIRST, Address::Client(1)).len(), 1);
        assert_eq!(waiting(&lanes.light), (0, 1));
        assert!(lanes.light.pop(drop).unwrap().1.only_serves(Address::Client(2)));
    }

    #[test]
    fn no_flood_of_reads_takes_a_peers_place() {
        let have =
            Have { summary: Summary::of(&Channel::empty(ChannelName::of_first_node(0))), history_from: None };
        let (lanes, read) = (Lanes::new(), Request::Look { have, trusted_only: false });
        let observer = new_client(Purpose::Observer);
        let refused = (0..=MAX_OBSERVER_JOBS).flat_map(|_| lanes.push(job(observer, read.clone())));
        assert_eq!(refused.count(), 1);
        lanes.push(job(new_client(Purpose::Writer), read.clone()));
        lanes.push(job(Address::Replica(1), read));
        assert_eq!(lanes.light.pop(drop).unwrap().1.asker(), Address::Replica(1));
    }

    #[test]
    fn a_node_that_has_filled_the_queue_neither_keeps_another_out_nor_long_waiting() {
        let lane = Lane::new(50, 0);
        let push = |node| {
            lane.push(job_of(Some(NodeId(node)), Address::Client(node), light())).map(|shed| shed.node())
        };
        (0..50).for_each(|_| assert_eq!(push(1), None));
        assert_eq!(push(2), Some(NodeId(1)));
        assert!((0..3).any(|_| lane.pop(drop).unwrap().1.node() == NodeId(2)));
    }

    #[test]
    fn a_job_that_has_waited_too_long_is_refused() {
        let (lane, mut sent) = (Lane::new(50, 0), Vec::new());
        let stale = (Instant::now() - FEW_STALE_AFTER, job(Address::Client(1), light()));
        lane.queues.lock().as_mut().unwrap().of_nodes.push(NodeId::FIRST, false, 1, stale);
        lane.push(job(Address::Client(2), light()));
        assert_eq!(lane.pop(|answers| sent.extend(answers)).unwrap().1.asker(), Address::Client(2));
        let [Action::Send(Address::Client(1), Message { body, .. })] = &sent[..] else { panic!("no answer") };
        assert!(matches!(body, Body::Answer(quorum::Answer::Refused(Refusal::Overloaded))));
    }

    #[test]
    fn a_long_round_costs_a_node_its_backlog_but_not_its_last_few_jobs() {
        let (lane, mut refused) = (Lane::new(50, 0), 0);
        for _ in 0..10 {
            let old = (Instant::now() - STALE_AFTER, job(Address::Client(1), light()));
            lane.queues.lock().as_mut().unwrap().of_nodes.push(NodeId::FIRST, false, 1, old);
        }
        lane.push(job_of(Some(NodeId(2)), Address::Client(2), light()));
        let first = lane.pop(|answers| refused += answers.len()).unwrap().1.node();
        let second = lane.pop(|answers| refused += answers.len()).unwrap().1.node();
        assert!([first, second].contains(&NodeId::FIRST));
        assert_eq!(refused, 10 - FEW_JOBS);
    }

    #[test]
    fn the_wait_follows_the_jobs_that_are_left_and_the_workers_pace() {
        let lane = Lane::new(500, 0);
        (0..300).for_each(|_| drop(lane.push(job(Address::Client(1), light()))));
        let waits = [200, 50, 50].map(|jobs| {
            for _ in 0..jobs {
                lane.queues.lock().as_mut().unwrap().running.push((Address::Client(1), 1));
                lane.finish((Address::Client(1), 1), Duration::from_millis(1), None);
                lane.queues.lock().as_mut().unwrap().of_nodes.pop();
            }
            lane.note_length(lane.queues.lock().as_ref().unwrap());
            lane.wait().as_millis()
        });
        assert_eq!(waits, [99, 49, 0]);
    }

    /// How many answers leave as each of these running jobs ends.
    fn packets(lane: &Lane, jobs: usize, gap: Duration) -> Vec<usize> {
        let mut guard = lane.queues.lock();
        let queues = guard.as_mut().unwrap();
        // An hour ahead, so that the test's own pace cannot make a lull.
        (0..500).for_each(|beat| queues.arrivals.beat(Duration::from_secs(3600) + gap * beat));
        queues.running = (0..jobs as u64).map(|id| (Address::Client(0), id)).collect();
        drop(guard);
        let answer = || Some(Action::Send(Address::Client(0), Message::refusal(0, Refusal::Overloaded)));
        (0..jobs as u64)
            .map(|id| lane.finish((Address::Client(0), id), Duration::ZERO, answer()).len())
            .collect()
    }

    #[test]
    fn the_two_answers_to_one_request_leave_together() {
        let lanes = Lanes::new();
        [1, 1, 2].into_iter().for_each(|client| drop(lanes.push(job(Address::Client(client), light()))));
        let sent = [(); 3].map(|()| {
            let (_, job) = lanes.light.pop(drop).unwrap();
            let request = job.request();
            let (to, answer) = job.shed().remove(0);
            lanes.light.finish(request, Duration::ZERO, Some(Action::Send(to, answer))).len()
        });
        assert_eq!(sent, [0, 2, 1]);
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
