//! Five replicas on their stores, and their nodes, with none of the oracle's assumptions.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use channel::NodeId;
use consensus::{Action, Effects, Job, MarkReply, MarkRequest, Replica};
use quorum::{
    Address, Answer, Body, Change, Condition, Decision, Head, Incarnation, Message, REPLICAS, Request, Role,
    Status, Time, replicas,
};
use signer::Signer;
use store::{Chore, Store, sim::Machine};
use writer::{Error, Operation, Reply, Ticket, Writer};

use super::histories::Histories;
use crate::{
    agenda::Agenda,
    bucket::{Bucket, Fate},
    dice::{Dice, ms},
    host::new_signer,
    network::{Network, Weather},
    oracle::channels_shown_by,
    record::Record,
    traffic,
};

const TICK: Duration = ms(20);
/// Waits for no answer.
const OPERATOR: Address = Address::Client(u64::MAX);
/// A node with no writer.
const RAW: Address = Address::Client(u64::MAX - 1);
/// An eighth of a frame, since the runs are small.
const LONGEST_MESSAGE: usize = 2 << 20;
/// A few milliseconds of work.
const MOST_FACTS_AT_ONCE: usize = 4096;

struct Process {
    replica: Replica,
    store: Store,
    signer: Arc<Signer>,
    run: u64,
    admitted_at_start: Incarnation,
}

enum Event {
    Deliver { from: Address, to: Address, message: Message },
    Run { index: u8, run: u64, job: Job },
    Bucket { asker: Option<(u8, u64)>, request: MarkRequest },
    Marked { index: u8, run: u64, id: u64, reply: MarkReply },
}

pub struct Cluster {
    pub now: Time,
    pub dice: Dice,
    pub record: Rc<Record>,
    pub machines: [Machine; REPLICAS],
    pub network: Network,
    pub bucket: Bucket,
    /// With none, the operator attests every whole store that asks, by habit.
    pub mark_period: Option<Duration>,
    pub results: BTreeMap<Ticket, Result<Reply, Error>>,
    pub histories: Histories,
    /// To [`Self::tell_as`], each with its sender and its request's id.
    pub raw_answers: Vec<(u8, u64, Answer)>,
    processes: [Option<Process>; REPLICAS],
    writers: BTreeMap<NodeId, (u64, Writer)>,
    agenda: Agenda<Event>,
    runs: u64,
    /// How fast the wall clocks go, since a run packs days into seconds. At 0 they have lost the date.
    pub clock_speed: u32,
}

impl Cluster {
    pub fn new(mut dice: Dice, record: Rc<Record>) -> Self {
        Self {
            now: Time::ZERO,
            machines: [0, 1, 2, 3, 4].map(|index| Machine::new(dice.bits(), index)),
            network: Network::new(Weather::CALM),
            bucket: Bucket::default(),
            mark_period: None,
            results: BTreeMap::new(),
            histories: Histories::default(),
            raw_answers: Vec::new(),
            processes: Default::default(),
            writers: BTreeMap::new(),
            agenda: Agenda::new(),
            runs: 0,
            clock_speed: 0,
            dice,
            record,
        }
    }

    pub fn replica(&self, index: u8) -> Option<&Replica> {
        self.processes[usize::from(index)].as_ref().map(|process| &process.replica)
    }

    /// Whether this process has taken the witnesses over.
    pub fn was_admitted(&self, index: u8) -> bool {
        let process = self.processes[usize::from(index)].as_ref();
        process.is_some_and(|process| process.replica.image().meta.admitted != process.admitted_at_start)
    }

    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        replicas().filter_map(|index| Some(self.replica(index)?.status(self.now)))
    }

    pub fn start(&mut self, index: u8) {
        let opened = self.machines[usize::from(index)].open().expect("a sound store opens");
        note!(self.record, "r{index} starts {:?}", opened.condition);
        require!(self.record, opened.damage.is_none(), "a sound disk works", "{:?}", opened.damage);
        let (signer, admitted_at_start) = (new_signer(index), opened.image.meta.admitted);
        let date = quorum::Date::after_start(self.now * self.clock_speed);
        let mut replica = Replica::new(
            index,
            signer.clone(),
            opened.image,
            opened.condition,
            self.dice.bits(),
            self.now,
            date,
        );
        self.mark_period.into_iter().for_each(|period| replica.set_marks(period));
        self.runs += 1;
        self.processes[usize::from(index)] =
            Some(Process { replica, store: opened.store, signer, run: self.runs, admitted_at_start });
        if self.mark_period.is_none() && opened.condition == Condition::Unproven {
            let run = self.statuses().find(|status| status.replica == index).and_then(|own| own.recovery.run);
            run.into_iter().for_each(|run| self.tell(index, Request::Decide(Decision::Attest { run })));
        }
        self.drive_nodes(|writer, now| writer.connected(now, index));
    }

    pub fn stop(&mut self, index: u8, loses_power: bool) {
        self.processes[usize::from(index)] = None;
        if loses_power {
            self.machines[usize::from(index)].power_loss();
        }
    }

    /// What was on its way is lost with the connections, but a put may still land.
    pub fn black_out(&mut self) {
        replicas().for_each(|index| self.stop(index, true));
        let mut on_its_way = std::mem::replace(&mut self.agenda, Agenda::new());
        while let Some((at, event)) = on_its_way.next_until(Time::MAX) {
            if matches!(event, Event::Bucket { .. }) {
                self.agenda.at(at, event);
            }
        }
    }

    /// In place of the writer that it had.
    pub fn start_node(&mut self, node: NodeId) {
        self.runs += 1;
        self.writers.insert(node, (self.runs, Writer::new(Role::Node(node), self.dice.bits(), self.now)));
    }

    pub fn stop_nodes(&mut self) {
        self.writers.clear();
    }

    pub fn submit(&mut self, node: NodeId, operation: Operation) -> Option<Ticket> {
        let ticket = self.writers.get_mut(&node)?.1.submit(self.now, operation);
        self.drive_node(node, |_, _| {});
        Some(ticket)
    }

    pub fn tell(&mut self, index: u8, request: Request) {
        let message = Message { id: 0, head: Head::default(), body: Body::Request(request) };
        self.send(OPERATOR, Address::Replica(index), message);
    }

    pub fn tell_as(&mut self, node: NodeId, index: u8, id: u64, request: Request) {
        assert!(request.allowed_for(Role::Node(node)));
        let birth = self.replica(index).and_then(|replica| replica.image().meta.birth);
        let message = Message {
            id,
            head: Head { birth, node: Some(node), ..Head::default() },
            body: Body::Request(request),
        };
        self.send(RAW, Address::Replica(index), message);
    }

    /// Passes one tick.
    pub fn step(&mut self) {
        self.step_by(TICK);
    }

    pub fn step_by(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some((at, event)) = self.agenda.next_until(end) {
            self.set_time(at);
            self.handle(event);
        }
        self.set_time(end);
        replicas().for_each(|index| self.drive(index, Replica::tick));
        self.drive_nodes(Writer::tick);
    }

    fn set_time(&mut self, now: Time) {
        self.now = now;
        self.record.now.set(now);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Deliver { from, to: Address::Replica(index), message } => {
                self.drive(index, |replica, now| replica.receive(now, from, message));
            }
            Event::Deliver {
                from: Address::Replica(from),
                to: RAW,
                message: Message { id, body: Body::Answer(answer), .. },
            } => self.raw_answers.push((from, id, answer)),
            Event::Deliver { from: Address::Replica(from), to: Address::Client(run), message } => {
                let Some((&node, _)) = self.writers.iter().find(|(_, (running, _))| *running == run) else {
                    return;
                };
                if let Body::Answer(answer) = &message.body {
                    let is_own = channels_shown_by(answer).iter().all(|channel| channel.node == node);
                    require!(self.record, is_own, "a node gets only its own", "{node} is told {answer:?}");
                }
                self.drive_node(node, |writer, now| writer.receive(now, from, message));
            }
            Event::Deliver { .. } => {}
            Event::Bucket { asker, request } => {
                let (id, reply) = (request.id, self.bucket.serve(request));
                if let Some((index, run)) = asker {
                    self.agenda
                        .at(self.now + self.dice.up_to(ms(10)), Event::Marked { index, run, id, reply });
                }
            }
            Event::Marked { index, run, id, reply } => {
                if self.processes[usize::from(index)].as_ref().is_some_and(|process| process.run == run) {
                    self.drive(index, |replica, now| replica.marked(now, id, reply));
                }
            }
            Event::Run { index, run, job } => {
                let process = self.processes[usize::from(index)].as_ref();
                let Some(process) = process.filter(|process| process.run == run) else { return };
                let (answer, outcome) = job.run(&process.signer, &process.store.history());
                answer.into_iter().for_each(|(to, message)| self.send(Address::Replica(index), to, message));
                outcome
                    .into_iter()
                    .for_each(|outcome| self.drive(index, |replica, now| replica.finished(now, outcome)));
            }
        }
    }

    /// Flushes take no time.
    fn drive(&mut self, index: u8, step: impl FnOnce(&mut Replica, Time)) {
        let Some(Process { replica, store, run, .. }) = &mut self.processes[usize::from(index)] else {
            return;
        };
        step(replica, self.now);
        let (Effects { writes, now, after_flush }, run) = (replica.take_effects(), *run);
        for write in &writes {
            match (&write.channel, &write.change) {
                (Some(record), _) => {
                    note!(
                        self.record,
                        "r{index} writes {} {:?}",
                        traffic::describe_record(record),
                        record.proven
                    )
                }
                (None, change) => note!(self.record, "r{index} writes {change:?}"),
            }
        }
        writes.iter().flat_map(|write| &write.channel).for_each(|record| self.histories.note(record));
        let facts = writes
            .iter()
            .map(|write| if let Change::Facts { facts, .. } = &write.change { facts.len() } else { 0 });
        let facts: usize = facts.sum();
        require!(
            self.record,
            facts <= MOST_FACTS_AT_ONCE,
            "no request holds a replica for long",
            "{facts} facts"
        );
        store.append(writes).expect("a sound disk works");
        if store.needs_flush() {
            store.flush().expect("a sound disk works");
            let upkeep = store.upkeep();
            let mut due = Chore::ALL.into_iter().filter(|chore| upkeep.is_due(*chore));
            due.try_for_each(|chore| upkeep.run(chore)).expect("a sound disk works");
        }
        for action in now.into_iter().chain(after_flush) {
            match action {
                Action::Send(to, message) => self.send(Address::Replica(index), to, message),
                Action::Run(job) => {
                    self.agenda.at(self.now + self.dice.up_to(ms(1)), Event::Run { index, run, job })
                }
                Action::Mark(request) => self.ask_bucket(index, run, request),
                Action::Notify(_) => {}
            }
        }
    }

    fn ask_bucket(&mut self, index: u8, run: u64, request: MarkRequest) {
        let Fate { lands_after, fails_after } = self.bucket.fate(&mut self.dice, self.now, &request);
        if let Some(delay) = fails_after {
            self.agenda
                .at(self.now + delay, Event::Marked { index, run, id: request.id, reply: Fate::failure() });
        }
        if let Some(delay) = lands_after {
            let asker = fails_after.is_none().then_some((index, run));
            self.agenda.at(self.now + delay, Event::Bucket { asker, request });
        }
    }

    fn drive_nodes(&mut self, step: impl Fn(&mut Writer, Time)) {
        Vec::from_iter(self.writers.keys().copied())
            .into_iter()
            .for_each(|node| self.drive_node(node, &step));
    }

    fn drive_node(&mut self, node: NodeId, step: impl FnOnce(&mut Writer, Time)) {
        let Some((run, writer)) = self.writers.get_mut(&node) else { return };
        step(writer, self.now);
        self.results.extend(writer.take_results());
        let from = Address::Client(*run);
        for (set, message) in writer.take_sends() {
            set.iter().for_each(|to| self.send(from, Address::Replica(to), message.clone()));
        }
    }

    fn send(&mut self, from: Address, to: Address, message: Message) {
        self.record.mix((from, to, message.id));
        let bytes = borsh::object_length(&message).expect("a message can be encoded");
        require!(self.record, bytes <= LONGEST_MESSAGE, "every message fits a frame", "{bytes} bytes");
        let [arrives, _] = match from == to || from == OPERATOR {
            true => [Some(self.now), None],
            false => self.network.carry(&mut self.dice, self.now, from, to, &message),
        };
        if let Some(at) = arrives {
            self.agenda.at(at, Event::Deliver { from, to, message });
        }
    }
}
