//! Joins the protocol's state machine to the links and to the callers that wait.
//!
//! Under load one thread takes calls and sends, and another reads and hands out results. They hold the machine's lock
//! only to feed it, so encoding, encryption, system calls and waking callers all run side by side.

use std::{
    hint, mem,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use quorum::{Answer, Birth, Body, Head, Message, REPLICAS, Refusal, ReplicaSet, Request, Role, Time};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, watch};
use wire::{Batch, Deframer, FrameError, Item, Link, MAX_REQUEST_BYTES};
use writer::{StageWaits, Succession, Ticket};

use crate::{
    inbox::{Command, Inbox},
    pending::Outcome,
    streams::{Carrier, Streams},
};

/// The lock is mostly held for less than this, and a thread that sleeps for it takes as long again to wake.
const LONGEST_SPIN: Duration = Duration::from_micros(100);

pub(crate) struct Driver {
    pub directory: wire::Directory,
    state: Mutex<State>,
    sender: Mutex<Sender>,
    pub inbox: Arc<Inbox>,
    started: Instant,
    fenced: watch::Sender<bool>,
    /// See [`writer::Writer::is_quiet`].
    pub quiet: watch::Sender<bool>,
}

#[derive(Default)]
struct Sender {
    commands: Vec<Command>,
    batches: [Batch; REPLICAS],
    item: Item,
}

struct State {
    machine: writer::Writer,
    streams: [Streams<Link>; REPLICAS],
    callers: FxHashMap<Ticket, oneshot::Sender<Outcome>>,
    subscribers: Vec<mpsc::Sender<quorum::Event>>,
    busy_since: Option<Time>,
    sender_wakes_at: Time,
}

/// The earliest and the latest time for the next turn.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub rests_until: Instant,
    pub wake_at: Instant,
    /// So little is in flight that nothing need wait to share a packet.
    pub is_light: bool,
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
        let (streams, callers, subscribers) = Default::default();
        let state =
            State { machine, streams, callers, subscribers, busy_since: None, sender_wakes_at: Time::ZERO };
        Self {
            directory,
            state: Mutex::new(state),
            sender: Mutex::default(),
            inbox: inbox.into(),
            started: Instant::now(),
            fenced,
            quiet,
        }
    }

    pub fn set_link(&self, replica: u8, stream: usize, link: Option<Link>) {
        let (mut state, now) = self.lock();
        match state.streams[usize::from(replica)].set(stream, link, now) {
            Carrier::Same => {}
            Carrier::New => state.machine.connected(now, replica),
            Carrier::Spare => state.machine.changed_stream(now, replica),
            Carrier::None => state.machine.disconnected(now, replica),
        }
        drop(state);
        self.inbox.wake();
    }

    pub fn receive(&self, replica: u8, stream: usize, frames: &mut Deframer, answers: &mut Vec<Message>) {
        let (mut probe, mut has_whole_frame) = (None, false);
        while let Some((id, frame)) = frames.next_frame() {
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
        answers.drain(..).for_each(|answer| state.machine.receive(now, replica, answer));
        if state.streams[usize::from(replica)].heard(stream, probe, now) {
            state.machine.connected(now, replica);
        }
        self.unlock_for_sender(state);
    }

    /// Takes the calls that wait, does what is due, and sends. `None` once the inbox is closed.
    pub fn take_turn(&self) -> Option<Turn> {
        let sender = &mut *self.inbox.begin_turn().then(|| self.sender.lock())?;
        let is_behind = self.inbox.take(&mut sender.commands);
        let (mut state, now) = self.lock();
        sender.commands.drain(..).for_each(|command| state.obey(now, command));
        if state.machine.poll_timeout() <= now {
            state.machine.tick(now);
        }
        let (sends, probes) = (state.machine.take_sends(), state.take_probes(now));
        let links = state.streams.each_ref().map(|streams| streams.active().cloned());
        let pause = state.machine.pause_after_send();
        self.quiet.send_if_modified(|quiet| mem::replace(quiet, state.machine.is_quiet()) != *quiet);
        let next_probes = state
            .streams
            .iter()
            .map(|streams| streams.next_probe(state.busy_since, state.machine.usual_wait()));
        let wake_at = next_probes.fold(state.machine.poll_timeout(), Time::min);
        state.sender_wakes_at = wake_at;
        self.unlock(state);

        let rests_until = if sends.is_empty() || is_behind { now } else { now + pause };
        self.send(sends, &links, &mut sender.batches, &mut sender.item);
        for (link, number) in probes {
            let _ = link.queue(number, &(Head::default(), Body::Request(Request::Echo)));
            link.flush();
        }
        let (rests_until, wake_at) = (self.started + rests_until, self.started + wake_at);
        Some(Turn { rests_until, wake_at, is_light: pause.is_zero() })
    }

    /// Freeing a large node's memory takes a tenth of a second, for which the crew's other clients must not wait.
    pub fn retire(&self) {
        self.inbox.close();
        let idle = writer::Writer::new(Role::Operator, 0, Time::ZERO);
        let machine = mem::replace(&mut self.state.lock().machine, idle);
        // With no thread to be had, it is freed here.
        _ = std::thread::Builder::new().spawn(move || drop(machine));
    }

    pub fn is_removed(&self) -> bool {
        self.state.lock().machine.is_removed()
    }

    pub fn is_fenced(&self) -> bool {
        *self.fenced.borrow()
    }

    pub fn set_cltv_expiry_delta(&self, blocks: u16) {
        self.state.lock().machine.set_cltv_expiry_delta(blocks);
    }

    pub fn hold_takeover(&self) {
        self.state.lock().machine.hold_takeover();
    }

    pub fn round_trips(&self) -> [Option<Duration>; quorum::REPLICAS] {
        self.state.lock().machine.round_trips()
    }

    pub fn stage_waits(&self) -> StageWaits {
        self.state.lock().machine.stage_waits().clone()
    }

    /// The machine sends again what a slow replica missed, if it is still needed.
    fn send(
        &self,
        sends: Vec<(ReplicaSet, Message)>,
        links: &[Option<Link>; REPLICAS],
        batches: &mut [Batch; REPLICAS],
        item: &mut Item,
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
                    Body::Request(Request::PutValues { .. }) => batches[replica].push_in_order(link, item),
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
        let state = self.state.try_lock().unwrap_or_else(|| {
            let until = Instant::now() + LONGEST_SPIN;
            while self.state.is_locked() && Instant::now() < until {
                hint::spin_loop();
            }
            self.state.lock()
        });
        (state, self.started.elapsed())
    }

    /// Also asks for a turn, if there is work for one.
    fn unlock_for_sender(&self, state: MutexGuard<State>) {
        let has_work = state.machine.has_sends() || state.machine.poll_timeout() < state.sender_wakes_at;
        self.unlock(state);
        if has_work {
            self.inbox.wake();
        }
    }

    /// Hands out whatever the machine has produced for callers.
    fn unlock(&self, mut state: MutexGuard<State>) {
        // After a shutdown callers get `Stopped`, even if a reader still hears of the node's next writer.
        if self.inbox.is_closed() {
            return;
        }
        let State { machine, callers, subscribers, busy_since, .. } = &mut *state;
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
        let callers: Vec<_> = results.iter().map(|(ticket, _)| callers.remove(ticket)).collect();
        drop(state);
        for (caller, (_, outcome)) in callers.into_iter().zip(results) {
            if let Some(caller) = caller {
                // It may have lost interest.
                let _ = caller.send(outcome.map_err(Into::into));
            }
        }
    }
}

impl State {
    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Submit(operation, caller) => {
                self.callers.insert(self.machine.submit(now, operation), caller);
            }
            Command::Subscribe(subscriber) => {
                self.subscribers.retain(|earlier| !earlier.is_closed());
                self.subscribers.push(subscriber);
                self.machine.subscribe();
            }
        }
    }

    fn take_probes(&mut self, now: Time) -> Vec<(Link, u64)> {
        let is_waiting = self.machine.is_busy() && self.machine.needs_every_stream();
        self.busy_since = is_waiting.then(|| self.busy_since.unwrap_or(now));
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
