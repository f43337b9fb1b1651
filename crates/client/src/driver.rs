//! Joins the protocol's state machine to the links and to the callers that wait.
//!
//! Under a light load, the caller or the reader that gives the machine something to send also sends it, and the
//! sending thread only keeps the deadlines. Under a heavy load that thread takes the calls and sends. The machine's lock
//! is held only to feed it, so encoding, encryption, system calls and waking callers all run side by side.

use std::{
    cell::Cell,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use quorum::{
    Answer, Birth, Body, Head, Message, NodeRequest, REPLICAS, Refusal, ReplicaSet, Request, Role, Time,
};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, watch};
use wire::{Batch, Deframer, FrameError, Item, Link, MAX_REQUEST_BYTES};
use writer::{Reply, Stage, StageWaits, Succession, Ticket};

use crate::{
    inbox::{Caller, Command, Inbox},
    streams::Streams,
};

/// Any other than the sending thread spends at most half its time sending, and about this much in a row. One that
/// serves many clients, or makes a burst of calls, has other work waiting.
const LONGEST_HELP: Duration = Duration::from_micros(250);

thread_local! {
    /// When this thread will have had as much time for itself as it has spent sending.
    static REPAID_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) struct Driver {
    pub directory: wire::Directory,
    state: Mutex<State>,
    /// Held from taking messages until they are sent, so that they leave in order.
    sender: Mutex<Sender>,
    /// The last turn found so little in flight that nothing need wait to share a packet.
    is_light: AtomicBool,
    pub inbox: Arc<Inbox>,
    started: Instant,
    fenced: watch::Sender<bool>,
    /// See [`writer::Writer::is_quiet`].
    pub quiet: watch::Sender<bool>,
}

#[derive(Default)]
struct Sender {
    batches: [Batch; REPLICAS],
    item: Item,
}

/// What a stream's reader uses again for each read.
#[derive(Default)]
pub(crate) struct Received {
    answers: Vec<Message>,
    last_head: Option<(Vec<u8>, Head)>,
}

struct State {
    machine: writer::Writer,
    streams: [Streams<Link>; REPLICAS],
    commands: Vec<Command>,
    callers: FxHashMap<Ticket, Caller>,
    whole_waits: StageWaits,
    subscribers: Vec<mpsc::Sender<quorum::Event>>,
    busy_since: Option<Time>,
    sender_wakes_at: Time,
}

impl Driver {
    pub fn new(
        role: Role,
        directory: wire::Directory,
        birth: Option<Birth>,
        succession: Option<Succession>,
        fenced: watch::Sender<bool>,
        inbox: Inbox,
    ) -> Self {
        let machine = writer::Writer::in_succession(succession, birth, role, rand::random(), Time::ZERO);
        let quiet = watch::Sender::new(machine.is_quiet());
        let (streams, commands, callers, whole_waits, subscribers) = Default::default();
        let state = State {
            machine,
            streams,
            commands,
            callers,
            whole_waits,
            subscribers,
            busy_since: None,
            sender_wakes_at: Time::ZERO,
        };
        Self {
            directory,
            state: Mutex::new(state),
            sender: Mutex::default(),
            is_light: AtomicBool::new(false),
            inbox: inbox.into(),
            started: Instant::now(),
            fenced,
            quiet,
        }
    }

    pub fn set_link(&self, replica: u8, stream: usize, link: Option<Link>) {
        let (mut state, now) = self.lock();
        if state.streams[usize::from(replica)].set(stream, link, now) {
            state.machine.connected(now, replica);
        }
        drop(state);
        self.inbox.wake();
    }

    pub fn receive(
        &self,
        replica: u8,
        stream: usize,
        frames: &mut Deframer,
        Received { answers, last_head }: &mut Received,
    ) {
        let (mut probe, mut has_whole_frame) = (None, false);
        while let Some((id, frame)) = frames.next_message(last_head) {
            has_whole_frame = true;
            match frame {
                Ok((_, Body::Answer(Answer::Echo))) => probe = Some(id),
                Ok((_, Body::Answer(Answer::Roster(roster)))) => self.directory.learn(&roster),
                Ok((head, body)) => answers.push(Message { id, head, body }),
                Err(cause) => tracing::warn!(replica, id, %cause, "dropped an answer"),
            }
        }
        let (mut state, now) = self.lock();
        if !has_whole_frame {
            state.machine.hear_part_of_answer(now, replica);
        }
        state.machine.receive_all(now, replica, answers.drain(..));
        if state.streams[usize::from(replica)].heard(stream, probe, now) {
            state.machine.connected(now, replica);
        }
        self.carry_on(state, now);
    }

    pub fn submit(&self, command: Command) -> Result<(), Refusal> {
        let is_quick = matches!(&command, Command::Submit(operation, _) if operation.is_quick());
        let is_first = self.inbox.push(command)?;
        if is_quick && is_first && self.may_help(Instant::now()) {
            let (mut state, now) = self.lock();
            state.take_calls(&self.inbox, self.started, now);
            self.carry_on(state, now);
        } else {
            self.inbox.wake();
        }
        Ok(())
    }

    fn may_help(&self, now: Instant) -> bool {
        self.is_light.load(Relaxed) && REPAID_AT.get().is_none_or(|at| at < now + 2 * LONGEST_HELP)
    }

    /// Sends what this thread has brought about, which saves a wake-up, or else leaves it to the sending thread.
    fn carry_on(&self, mut state: MutexGuard<State>, now: Time) {
        let began = self.started + now;
        let helps = state.machine.has_sends() && self.may_help(began);
        let Some(mut sender) = helps.then(|| self.sender.try_lock()).flatten() else {
            return self.unlock_for_sender(state);
        };
        let (sends, links) = self.take_sends(&mut state, now);
        let sooner = state.take_sooner_deadline();
        self.unlock(state);
        self.send(sends, &links, &mut sender);
        drop(sender);
        sooner.into_iter().for_each(|at| self.inbox.bell.ring_at(self.started + at));
        REPAID_AT
            .set(REPAID_AT.get().max(Some(began)).map(|from| from + 2 * began.elapsed().min(LONGEST_HELP)));
    }

    /// A turn on the sending thread, which takes the calls that wait, does what is due, and sends. Returns the
    /// earliest and the latest time for the next.
    pub fn send_unless_closed(&self) -> Option<(Instant, Instant)> {
        self.inbox.begin_turn().then_some(())?;
        let mut sender = self.sender.lock();
        let (mut state, now) = self.lock();
        let is_behind = state.take_calls(&self.inbox, self.started, now);
        state.machine.tick(now);
        let (sends, links) = self.take_sends(&mut state, now);
        let probes = state.take_probes(now);
        self.quiet.send_if_modified(|quiet| mem::replace(quiet, state.machine.is_quiet()) != *quiet);
        // While updates keep coming, so do new deadlines. Being back before the first of them costs one wake-up, where
        // being told of it costs two.
        let hold = state.machine.hold();
        let wake_at = state.next_deadline().min(hold.map_or(Time::MAX, |hold| now + hold));
        state.sender_wakes_at = wake_at;
        let rests_until =
            if sends.is_empty() || is_behind { now } else { now + state.machine.pause_after_send() };
        self.unlock(state);

        self.send(sends, &links, &mut sender);
        for (link, number) in probes {
            let _ = link.queue(number, &(Head::default(), Body::Request(Request::Echo)));
            link.flush();
        }
        Some((self.started + rests_until, self.started + wake_at))
    }

    fn take_sends(
        &self,
        state: &mut State,
        now: Time,
    ) -> (Vec<(ReplicaSet, Message)>, [Option<Link>; REPLICAS]) {
        let sends = state.machine.take_sends();
        self.is_light.store(state.machine.pause_after_send().is_zero(), Relaxed);
        let is_waiting = state.machine.is_busy() && state.machine.needs_every_stream();
        state.busy_since = is_waiting.then(|| state.busy_since.unwrap_or(now));
        (sends, state.streams.each_ref().map(|streams| streams.active().cloned()))
    }

    /// Freeing a large node's memory takes a tenth of a second, for which the crew's other clients must not wait.
    pub fn retire(&self) {
        self.inbox.close();
        let idle = writer::Writer::new(Role::Operator, 0, Time::ZERO);
        let machine = mem::replace(&mut self.state.lock().machine, idle);
        // With no thread to be had, it is freed here.
        _ = std::thread::Builder::new().spawn(move || drop(machine));
    }

    pub fn is_fenced(&self) -> bool {
        *self.fenced.borrow()
    }

    pub fn set_cltv_expiry_delta(&self, blocks: u16) {
        self.state.lock().machine.set_cltv_expiry_delta(blocks);
    }

    pub fn stage_waits(&self) -> StageWaits {
        let state = self.state.lock();
        state.machine.stage_waits().clone().with(Stage::Whole, &state.whole_waits)
    }

    /// The machine sends again what a slow replica missed, if it is still needed.
    fn send(
        &self,
        sends: Vec<(ReplicaSet, Message)>,
        links: &[Option<Link>; REPLICAS],
        Sender { batches, item }: &mut Sender,
    ) {
        // In the machine's order, which puts the replicas with a duty first.
        let mut used = Vec::with_capacity(REPLICAS);
        for (to, Message { id, head, body }) in sends {
            let bytes = item.encode(id, &head, &body);
            if bytes > MAX_REQUEST_BYTES {
                self.refuse_oversized(to, id, bytes);
                continue;
            }
            for replica in to.iter().map(usize::from) {
                let Some(link) = &links[replica] else { continue };
                match body {
                    // A node saves its own state just before the update that follows from it.
                    Body::Request(Request::Node(NodeRequest::PutValues { .. })) => {
                        batches[replica].push_in_order(link, item)
                    }
                    _ => batches[replica].push(link, item),
                }
                if used.iter().all(|(other, _)| *other != replica) {
                    used.push((replica, link));
                }
            }
        }
        used.into_iter().for_each(|(replica, link)| batches[replica].send(link));
    }

    /// The replicas would say the same, after the bytes had held up everything else.
    fn refuse_oversized(&self, to: ReplicaSet, id: u64, bytes: usize) {
        let refusal =
            Refusal::BadRequest(FrameError::Oversized { bytes, limit: MAX_REQUEST_BYTES }.to_string());
        let (mut state, now) = self.lock();
        to.iter()
            .for_each(|replica| state.machine.receive(now, replica, Message::refusal(id, refusal.clone())));
        self.unlock_for_sender(state);
    }

    /// The time is read under the lock, so that the machine never sees it go back.
    fn lock(&self) -> (MutexGuard<'_, State>, Time) {
        (self.state.lock(), self.started.elapsed())
    }

    /// Also tells the sending thread of any work for it.
    fn unlock_for_sender(&self, mut state: MutexGuard<State>) {
        let (has_sends, sooner) = (state.machine.has_sends(), state.take_sooner_deadline());
        self.unlock(state);
        if has_sends {
            self.inbox.wake();
        } else if let Some(at) = sooner {
            self.inbox.bell.ring_at(self.started + at);
        }
    }

    /// Hands out whatever the machine has produced for callers.
    fn unlock(&self, mut state: MutexGuard<State>) {
        // After a shutdown callers get `Stopped`, even if a reader still hears of the node's next writer.
        if self.inbox.is_closed() {
            return;
        }
        let State { machine, callers, whole_waits, subscribers, busy_since, .. } = &mut *state;
        *busy_since = busy_since.filter(|_| machine.is_busy());
        if machine.is_fenced() {
            self.fenced.send_if_modified(|fenced| !mem::replace(fenced, true));
        }
        for event in machine.take_events() {
            subscribers.retain(|subscriber| subscriber.try_send(event.clone()).is_ok());
        }
        if machine.take_event_gap() {
            subscribers.clear();
        }
        let results = machine.take_results();
        if results.is_empty() {
            return;
        }
        let ready_at = Instant::now();
        let senders = Vec::from_iter(results.iter().map(|(ticket, result)| {
            let Caller { sender, called_at } = callers.remove(ticket)?;
            if let Ok(Reply::Saved(_)) = result {
                whole_waits.note(Stage::Whole, ready_at - called_at);
            }
            Some(sender)
        }));
        drop(state);
        for (sender, (_, result)) in senders.into_iter().zip(results) {
            if let Some(sender) = sender {
                // Its caller may have lost interest.
                let _ = sender.send((result.map_err(Into::into), ready_at));
            }
        }
    }
}

impl State {
    /// Returns whether it has left calls behind.
    fn take_calls(&mut self, inbox: &Inbox, started: Instant, now: Time) -> bool {
        let is_behind = inbox.take(&mut self.commands);
        for command in self.commands.drain(..) {
            match command {
                Command::Submit(operation, caller) => {
                    let ticket = self.machine.submit_called_at(now, caller.called_at - started, operation);
                    self.callers.insert(ticket, caller);
                }
                Command::Subscribe(subscriber) => {
                    self.subscribers.retain(|earlier| !earlier.is_closed());
                    self.subscribers.push(subscriber);
                    self.machine.subscribe();
                }
            }
        }
        is_behind
    }

    fn next_deadline(&self) -> Time {
        // The streams are then kept alive in the turns that its pings bring.
        if self.machine.is_resting() {
            return self.machine.poll_timeout();
        }
        let probes =
            self.streams.iter().map(|streams| streams.next_probe(self.busy_since, self.machine.usual_wait()));
        probes.fold(self.machine.poll_timeout(), Time::min)
    }

    /// One that the sending thread would sleep through. It must be told.
    fn take_sooner_deadline(&mut self) -> Option<Time> {
        Some(self.next_deadline())
            .filter(|at| *at < self.sender_wakes_at)
            .inspect(|at| self.sender_wakes_at = *at)
    }

    fn take_probes(&mut self, now: Time) -> Vec<(Link, u64)> {
        let mut probes = Vec::new();
        for streams in self
            .streams
            .iter_mut()
            .filter(|streams| streams.next_probe(self.busy_since, self.machine.usual_wait()) <= now)
        {
            let (number, links) = streams.probe(now);
            probes.extend(links.map(|link| (link.clone(), number)));
        }
        probes
    }
}
