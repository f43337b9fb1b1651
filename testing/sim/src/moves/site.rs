//! Any number of processes for five slots, and what their shells do: greet, refuse, store the roster and exit.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use consensus::{Action, Effects, Fitness, Job, REVIEW_MOVES_EVERY, Replica};
use quorum::{Address, Answer, Body, Message, Placement, ReplicaSet, Role, Roster, Tenancy, Time, Trust};
use signer::Signer;
use store::{Chore, Store, sim::Machine};
use writer::{Error, Reply, Ticket, Writer};

use crate::{
    agenda::Agenda,
    dice::{Dice, ms},
    host::new_signer,
    network::{Network, Weather},
    record::Record,
    traffic::{self, Kind},
};

pub const TICK: Duration = ms(20);
/// After this much silence a connection is made anew, with greetings.
const SILENCE_LIMIT: Duration = ms(2000);
const NODE: Address = Address::Client(0);

pub struct Host {
    pub slot: u8,
    pub placement: Placement,
    pub machine: Machine,
    pub process: Option<Process>,
    pub is_draining: bool,
    pub paused_until: Time,
    /// The slots that it cannot talk to, and until when.
    pub cut_from: (ReplicaSet, Time),
    pub stored: Roster,
}

pub struct Process {
    pub replica: Replica,
    store: Store,
    signer: Arc<Signer>,
    run: u64,
    next_review: Time,
}

/// One end of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Node,
    Process { host: usize, run: u64 },
}

enum Event {
    Deliver { from: End, to: End, message: Message },
    Run { on: End, job: Job },
}

pub struct Site {
    pub now: Time,
    pub dice: Dice,
    bucket: crate::bucket::Bucket,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub writer: Writer,
    pub results: BTreeMap<Ticket, Result<Reply, Error>>,
    writers_roster: Roster,
    last_heard: BTreeMap<(End, End), Time>,
    agenda: Agenda<Event>,
    record: Rc<Record>,
    runs: u64,
}

impl Host {
    pub fn is_trusted(&self, now: Time) -> bool {
        self.process.as_ref().is_some_and(|process| process.replica.status(now).trust == Trust::Trusted)
    }

    pub fn tenancy(&self) -> Tenancy {
        self.stored.tenancy(self.slot, &self.placement)
    }
}

impl Site {
    pub fn new(mut dice: Dice, record: Rc<Record>) -> Self {
        Self {
            now: Time::ZERO,
            hosts: Vec::new(),
            network: Network::new(Weather::CALM),
            writer: Writer::new(Role::FIRST_NODE, dice.bits(), Time::ZERO),
            results: BTreeMap::new(),
            writers_roster: Roster::default(),
            last_heard: BTreeMap::new(),
            agenda: Agenda::new(),
            runs: 0,
            bucket: Default::default(),
            dice,
            record,
        }
    }

    pub fn add(&mut self, slot: u8, placement: Placement) {
        let machine = Machine::new(self.dice.bits(), slot);
        let (process, is_draining, paused_until, cut_from, stored) = Default::default();
        self.hosts.push(Host {
            slot,
            placement,
            machine,
            process,
            is_draining,
            paused_until,
            cut_from,
            stored,
        });
        self.start(self.hosts.len() - 1);
    }

    pub fn start(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        let (opened, signer) = (host.machine.open().expect("a sound store opens"), new_signer(host.slot));
        note!(self.record, "host {at} starts r{} {:?} {:?}", host.slot, host.placement, opened.condition);
        let mut replica = Replica::new(
            host.slot,
            signer.clone(),
            opened.image,
            opened.condition,
            self.dice.bits(),
            self.now,
            quorum::Date::after_start(self.now),
        );
        replica.set_marks(quorum::MARK_EVERY);
        replica.take_place(host.placement.clone(), host.stored.clone());
        // With no height, the writer would withhold the signatures of every offer.
        replica.set_chain(quorum::ChainStatus { height: Some(1), ..Default::default() });
        self.runs += 1;
        host.process =
            Some(Process { replica, store: opened.store, signer, run: self.runs, next_review: self.now });
    }

    /// All that any process has accepted.
    pub fn roster(&self) -> Roster {
        let mut roster = Roster::default();
        self.hosts.iter().for_each(|host| _ = roster.merge(&host.stored));
        roster
    }

    pub fn holder(&self, roster: &Roster, slot: u8) -> usize {
        let holds = |host: &Host| host.slot == slot && host.placement == *roster.placement(slot);
        self.hosts.iter().position(holds).expect("only a process that runs is accepted")
    }

    /// Passes one tick.
    pub fn step(&mut self) {
        let end = self.now + TICK;
        while let Some((at, event)) = self.agenda.next_until(end) {
            self.now = at;
            self.record.now.set(at);
            self.handle(event);
        }
        self.now = end;
        self.record.now.set(end);
        let awake = (0..self.hosts.len()).filter(|at| self.hosts[*at].paused_until <= end);
        let awake = Vec::from_iter(awake.filter_map(|at| self.end_of(at)).chain([End::Node]));
        // Someone asks a candidate host.
        let (asker, asked) = (self.dice.pick(&awake), self.dice.pick(&awake));
        if self.dice.percent(30) && !self.is_cut(asker, asked) {
            self.greet(asker, asked);
        }
        for at in Vec::from_iter(awake.into_iter().filter_map(|one| self.host_of(one))) {
            self.tick(at);
        }
        self.drive_node(Writer::tick);
    }

    fn tick(&mut self, at: usize) {
        self.drive(at, Replica::tick);
        let (host, now) = (&mut self.hosts[at], self.now);
        let Some(process) = host.process.as_mut().filter(|process| now >= process.next_review) else {
            return;
        };
        process.next_review = now + REVIEW_MOVES_EVERY;
        let is_refused = process.replica.is_refused(now);
        if is_refused || host.tenancy() == Tenancy::Superseded {
            note!(self.record, "host {at} exits");
            self.record.hit("exit", if is_refused { "refused" } else { "superseded" });
            host.process = None;
        }
        let fitness =
            Fitness { is_ready: host.is_trusted(now), is_draining: host.is_draining, may_repair: true };
        self.drive(at, |replica, now| replica.review_moves(now, fitness));
    }

    fn end_of(&self, host: usize) -> Option<End> {
        self.hosts[host].process.as_ref().map(|process| End::Process { host, run: process.run })
    }

    /// `None` for the node, and for a process that has ended.
    fn host_of(&self, end: End) -> Option<usize> {
        let End::Process { host, .. } = end else { return None };
        (self.end_of(host) == Some(end)).then_some(host)
    }

    fn address(&self, end: End) -> Address {
        match end {
            End::Node => NODE,
            End::Process { host, .. } => Address::Replica(self.hosts[host].slot),
        }
    }

    fn roster_of(&self, end: End) -> &Roster {
        match end {
            End::Node => &self.writers_roster,
            End::Process { host, .. } => &self.hosts[host].stored,
        }
    }

    fn is_cut(&self, one: End, other: End) -> bool {
        let (End::Process { host: one, .. }, End::Process { host: other, .. }) = (one, other) else {
            return false;
        };
        let cuts = |from: &Host, to: &Host| self.now < from.cut_from.1 && from.cut_from.0.contains(to.slot);
        one != other
            && (cuts(&self.hosts[one], &self.hosts[other]) || cuts(&self.hosts[other], &self.hosts[one]))
    }

    fn admits(&self, judge: End, other: End) -> bool {
        let End::Process { host, .. } = other else { return true };
        self.holder(self.roster_of(judge), self.hosts[host].slot) == host
    }

    fn greet(&mut self, one: End, other: End) {
        for (from, to) in [(one, other), (other, one)] {
            let roster = self.roster_of(from).clone();
            let greeter = self.host_of(from).map(|at| &self.hosts[at]);
            let claim = greeter
                .and_then(|host| Some((host.slot, host.process.as_ref()?.replica.greeting(self.now).claim?)));
            match self.host_of(to) {
                Some(at) => self.drive(at, |replica, now| {
                    replica.hear_roster(now, roster);
                    claim.into_iter().for_each(|(slot, claim)| replica.hear_claim(now, slot, claim));
                }),
                None => _ = self.writers_roster.merge(&roster),
            }
        }
    }

    fn handle(&mut self, event: Event) {
        let (Event::Deliver { to, .. } | Event::Run { on: to, .. }) = event;
        let host = self.host_of(to);
        if let Some(until) = host.map(|at| self.hosts[at].paused_until).filter(|until| *until > self.now) {
            return self.agenda.at(until, event);
        }
        match (event, host) {
            (Event::Deliver { from, message, .. }, _) if host.is_some() || to == End::Node => {
                self.deliver(from, to, message)
            }
            (Event::Run { job, .. }, Some(at)) => {
                let process = self.hosts[at].process.as_ref().expect("it runs");
                let (answer, outcome) = job.run(&process.signer, &process.store.history());
                answer.into_iter().for_each(|(address, message)| self.send(to, address, message));
                outcome
                    .into_iter()
                    .for_each(|outcome| self.drive(at, |replica, now| replica.finished(now, outcome)));
            }
            _ => {}
        }
    }

    fn deliver(&mut self, from: End, to: End, message: Message) {
        if self.is_cut(from, to) {
            return;
        }
        let is_connected =
            self.last_heard.get(&(from, to)).is_some_and(|last| self.now < *last + SILENCE_LIMIT);
        let are_admitted =
            |site: &Self| [from, to].iter().all(|judge| site.admits(*judge, from) && site.admits(*judge, to));
        if !is_connected || !self.admits(to, from) {
            let can_greet = from == End::Node
                || self.host_of(from).is_some_and(|at| self.hosts[at].paused_until <= self.now);
            if can_greet {
                self.greet(from, to);
            }
            // What a process had sent before it ended, or before the other was paused, may still be read.
            if !are_admitted(self) {
                return self.deliver_unadmitted(from, to, message);
            }
        }
        self.last_heard.insert((from, to), self.now);
        if let (false, Address::Replica(slot), End::Node) = (is_connected, self.address(from), to) {
            self.drive_node(|writer, now| writer.connected(now, slot));
        }
        if self.record.verbose && !matches!(Kind::of(&message), Kind::Ping | Kind::Changes) {
            let [from, to] = [from, to].map(|end| traffic::name(self.address(end)));
            note!(self.record, "{from} > {to} {}", traffic::describe(&message));
        }
        match (self.address(from), self.host_of(to), &message.body) {
            (from, Some(at), _) => self.drive(at, |replica, now| replica.receive(now, from, message)),
            (_, None, Body::Answer(Answer::Roster(roster))) => _ = self.writers_roster.merge(roster),
            (Address::Replica(from), None, _) => {
                self.drive_node(|writer, now| writer.receive(now, from, message))
            }
            (Address::Client(_), None, _) => unreachable!("there is one client"),
        }
    }

    /// A successor that copies has a connection of its own, and a client's address.
    fn deliver_unadmitted(&mut self, from: End, to: End, message: Message) {
        let (Some(sender), Some(at)) = (self.host_of(from), self.host_of(to)) else { return };
        let slot = self.hosts[sender].slot;
        match message.body {
            Body::Request(_) if self.hosts[sender].tenancy() == Tenancy::Waiting => self
                .drive(at, |replica, now| {
                    replica.lend(now, slot, Address::Client(sender as u64 + 1), message)
                }),
            Body::Answer(_) if self.hosts[at].tenancy() == Tenancy::Waiting && self.admits(to, from) => {
                self.drive(at, |replica, now| replica.receive(now, Address::Replica(slot), message))
            }
            _ => {}
        }
    }

    /// Flushes take no time.
    pub fn drive(&mut self, at: usize, step: impl FnOnce(&mut Replica, Time)) {
        let (Some(me), host) = (self.end_of(at), &mut self.hosts[at]) else { return };
        let Some(Process { replica, store, .. }) = &mut host.process else { return };
        step(replica, self.now);
        if host.stored.merge(replica.roster()) {
            note!(self.record, "host {at} stores {:?}", replica.slot_report(self.now).placements);
        }
        let Effects { writes, now, after_flush } = replica.take_effects();
        store.append(writes).expect("a sound disk works");
        if store.needs_flush() {
            store.flush().expect("a sound disk works");
            let mut due = Chore::ALL.into_iter().filter(|chore| store.upkeep().is_due(*chore));
            due.try_for_each(|chore| store.upkeep().run(chore)).expect("a sound disk works");
        }
        for action in now.into_iter().chain(after_flush) {
            match action {
                Action::Send(to, message) => self.send(me, to, message),
                Action::Run(job) => {
                    self.agenda.at(self.now + self.dice.up_to(ms(1)), Event::Run { on: me, job })
                }
                Action::Mark(request) => self.serve_mark(at, request),
                Action::Notify(_) => {}
            }
        }
    }

    fn serve_mark(&mut self, at: usize, request: consensus::MarkRequest) {
        let (id, reply) = (request.id, self.bucket.serve(request));
        self.drive(at, |replica, now| replica.marked(now, id, reply))
    }

    pub fn drive_node(&mut self, step: impl FnOnce(&mut Writer, Time)) {
        step(&mut self.writer, self.now);
        self.results.extend(self.writer.take_results());
        for (set, message) in self.writer.take_sends() {
            set.iter().for_each(|to| self.send(End::Node, Address::Replica(to), message.clone()));
        }
    }

    fn send(&mut self, from: End, address: Address, message: Message) {
        let own = self.address(from);
        self.record.mix((own, address, message.id));
        let to = match address {
            _ if address == own => {
                return self.agenda.at(self.now, Event::Deliver { from, to: from, message });
            }
            Address::Replica(slot) => self.end_of(self.holder(self.roster_of(from), slot)),
            NODE => Some(End::Node),
            Address::Client(number) => {
                (0..self.hosts.len()).find(|at| *at as u64 + 1 == number).and_then(|at| self.end_of(at))
            }
        };
        if let (Some(to), [Some(at), _]) =
            (to, self.network.carry(&mut self.dice, self.now, own, address, &message))
        {
            self.agenda.at(at, Event::Deliver { from, to, message });
        }
    }
}
