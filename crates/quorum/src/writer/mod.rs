//! The client's side of the protocol: a node's writer, or an operator's read-and-close subset of it.

mod admission;
mod api;
mod call;
mod distances;
mod duties;
mod errands;
mod lanes;
mod link;
mod queries;
mod save;
mod subscription;
mod takeover;
mod tips;
mod values;
mod vectors;
mod window;

use std::{mem, time::Duration};

pub use api::{Error, Operation, Reply, Saved, Ticket, Values};

use self::{
    errands::Errands,
    lanes::Lanes,
    link::Link,
    queries::Queries,
    subscription::Subscription,
    takeover::{Takeover, Turn},
    values::ValueCalls,
    vectors::Vectors,
};
use crate::{
    Answer, Birth, Body, Epoch, Event, FOUNDER, FactSet, Head, MAJORITY, Message, Refusal, ReplicaSet,
    Request, Role, Time, cadence::Cadence,
};

/// After this long an operation ends with an error, even if the replicas still answer pings.
const GIVE_UP: Duration = Duration::from_secs(10);
/// An update is three messages, so holding them adds at most about a ninth to its wait.
const IN_FLIGHT_PER_HELD_SEND: usize = 3;

/// Feed it events, then send [`Writer::take_sends`] and hand out [`Writer::take_results`].
pub struct Writer {
    link: Link,
    role: Role,
    takeover: Takeover,
    lanes: Lanes,
    updates: Cadence,
    queries: Queries,
    values: ValueCalls,
    errands: Errands,
    vectors: Vectors,
    subscription: Subscription,
    connecting: Vec<(Ticket, Time)>,
    /// The replicas that have said they are serving.
    greeted: ReplicaSet,
}

impl Writer {
    /// A node starts taking over at once, which fences any earlier writer. `random_seed` must be new.
    pub fn new(role: Role, random_seed: u64, now: Time) -> Self {
        Self::for_birth(None, role, random_seed, now)
    }

    /// A client that knew the cluster before, and takes no other for it.
    pub fn for_birth(birth: Option<Birth>, role: Role, random_seed: u64, now: Time) -> Self {
        let mut link = Link::new(birth, random_seed, now);
        let mut writer = Self {
            takeover: Takeover::new(&mut link, role == Role::Node),
            link,
            role,
            lanes: Lanes::default(),
            updates: Cadence::default(),
            queries: Queries::default(),
            values: ValueCalls::default(),
            errands: Errands::default(),
            vectors: Vectors::default(),
            subscription: Subscription::default(),
            connecting: Vec::new(),
            greeted: ReplicaSet::default(),
        };
        writer.tick(now);
        writer
    }

    /// Known once a majority has answered, and never changed after that.
    pub fn birth(&self) -> Option<Birth> {
        self.link.birth
    }

    /// Another node has taken over. An idle writer learns it with the next answer to a ping.
    pub fn is_fenced(&self) -> bool {
        self.takeover.is_fenced()
    }

    pub fn submit(&mut self, now: Time, operation: Operation) -> Ticket {
        self.link.now = now;
        let ticket = self.link.next_id();
        if let Err(error) = self.begin(ticket, operation) {
            self.link.finish(ticket, Err(error));
        }
        ticket
    }

    pub fn receive(&mut self, now: Time, from: u8, message: Message) {
        let Message { id, head: Head { birth, writer, vector }, body: Body::Answer(answer) } = message else {
            return;
        };
        self.link.now = now;
        self.link.liveness.heard(from, now);
        // A shell that turns a request away does not know the birth.
        if !matches!(answer, Answer::Refused(_)) && self.link.hear_birth(from, birth) {
            ReplicaSet::ALL.iter().for_each(|replica| self.ask_again(replica));
        }
        let link = &mut self.link;
        let is_stranger = birth.is_none() || link.birth.is_some_and(|known| Some(known) != birth);
        let answer = match answer {
            Answer::Status(_) | Answer::Lineage(_) | Answer::Refused(_) => answer,
            Answer::Pong { .. } if is_stranger => return link.liveness.set_serving(from, false),
            _ if is_stranger => Answer::Doubted,
            answer => answer,
        };
        let counts = !is_stranger && link.birth.is_some();
        let vector_before = link.vector;
        if counts {
            self.vectors.hear(link, from, vector);
        }
        if let Answer::Superseded { promised, announced } = answer {
            self.takeover.superseded(link, promised, announced);
        }
        if let Some(announced) = writer.filter(|_| counts) {
            self.takeover.hear_of_writer(link, announced);
        }
        match answer {
            _ if self.takeover.is_fenced() => {}
            Answer::Pong { endorsement, serving, has_room, events, advice, .. } => {
                if has_room {
                    link.full.remove(from)
                } else {
                    link.full.insert(from)
                }
                advice.into_iter().for_each(|advice| self.lanes.admission.hear(from, events.run, *advice));
                link.liveness.set_serving(from, serving);
                link.distances.hear_pong(from, id, now);
                if counts {
                    self.vectors.hear_pong(link, from, vector, endorsement);
                }
                if serving {
                    self.greeted.insert(from);
                }
                self.subscription.ends_at(link, from, events);
            }
            Answer::Events { events, next } => self.subscription.collect(link, from, id, events, next),
            Answer::Unsettled(channels) => channels.into_iter().for_each(|id| self.lanes.settle(link, id)),
            answer if link.birth.is_none() => self.errands.hear(link, from, id, answer),
            answer if self.lanes.awaits(id) => self.lanes.hear(link, from, id, &vector, answer),
            answer if self.takeover.awaits(id) => self.takeover.hear(link, from, &vector, answer),
            answer if self.values.awaits(id) => self.values.hear(link, from, id, &vector, answer),
            answer if self.queries.awaits(id) => self.queries.hear(link, from, id, &vector, answer),
            answer => self.errands.hear(link, from, id, answer),
        }
        if link.vector != vector_before {
            // Every answer so far is void, and waiting for the tick would add to each wait.
            self.lanes.wake_all();
            self.tick(now);
        } else {
            self.follow_takeover();
        }
    }

    /// To be called every millisecond while operations are pending, and every few otherwise.
    pub fn tick(&mut self, now: Time) {
        let link = &mut self.link;
        link.now = now;
        if link.liveness.take_ping(now) && !self.takeover.is_fenced() {
            link.ping(ReplicaSet::ALL);
        }
        self.takeover.tick(link);
        self.values.tick(link);
        self.lanes.tick(link);
        self.errands.tick(link);
        self.queries.tick(link);
        self.follow_takeover();
    }

    /// A new stream to this replica is up, so whatever went on the old one may be lost.
    pub fn connected(&mut self, replica: u8) {
        self.link.liveness.heard(replica, self.link.now);
        self.link.ping(ReplicaSet::of(replica));
        self.ask_again(replica);
        self.errands.ask_again(replica);
    }

    fn ask_again(&mut self, replica: u8) {
        self.takeover.ask_again(replica);
        self.values.ask_again(replica);
        self.lanes.ask_again(replica);
        self.queries.ask_again(replica);
    }

    /// Whether the channel has had no step under this epoch, so that the next begins with a read and
    /// [`Saved::secret_point`] will be missing.
    pub fn is_cold(&self, channel: channel::ChannelId) -> bool {
        self.lanes.is_cold(channel)
    }

    /// Whether another channel's update would have to wait its turn before it is sent.
    pub fn has_backlog(&self) -> bool {
        self.lanes.has_backlog()
    }

    /// Starts collecting events, from the oldest that the replicas still keep. So does each later call.
    pub fn subscribe(&mut self) {
        self.subscription.start();
    }

    /// Whether the messages had better stay for more to join them, until the next tick at the latest.
    ///
    /// A packet and a flush cost much the same for one update as for ten. The messages held are a fixed share
    /// of the updates in flight, so the delay is a small share of the wait at any load, and none at a light one.
    pub fn sends_can_wait(&self) -> bool {
        self.link.sends.len() < self.lanes.in_flight() / IN_FLIGHT_PER_HELD_SEND
    }

    /// Each message goes to every replica of its set, and may be dropped.
    pub fn take_sends(&mut self) -> Vec<(ReplicaSet, Message)> {
        let is_quiet = self.queries.none_in_flight() && !self.updates.is_brisk(self.link.now);
        if is_quiet || !self.link.sends.is_empty() {
            self.queries.send_facts(&mut self.link);
        }
        mem::take(&mut self.link.sends)
    }

    pub fn take_results(&mut self) -> Vec<(Ticket, Result<Reply, Error>)> {
        mem::take(&mut self.link.results)
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        self.subscription.take()
    }

    fn begin(&mut self, ticket: Ticket, operation: Operation) -> Result<(), Error> {
        let link = &mut self.link;
        // A fenced node may be running on old data, so it may not even order a close.
        if self.takeover.is_fenced() {
            return Err(Error::Fenced);
        }
        let request = match operation {
            Operation::Connect => {
                self.connecting.push((ticket, link.now + GIVE_UP));
                return Ok(());
            }
            Operation::Update { .. }
            | Operation::Facts { .. }
            | Operation::Confirm
            | Operation::PutValue { .. }
            | Operation::ReadValues
                if self.role != Role::Node =>
            {
                return Err(Refusal::Forbidden.into());
            }
            // With no epoch in it, the replicas would take a node's order for an operator's.
            Operation::Close { .. } if self.role == Role::Node && link.epoch.is_none() => {
                return Err(Refusal::NoMajority.into());
            }
            Operation::Confirm => {
                let epoch = link.epoch.ok_or(Refusal::NoMajority)?;
                return self.queries.confirm(link, ticket, epoch);
            }
            Operation::Update { channel, step } => {
                self.updates.beat(link.now);
                return self.lanes.submit(link, ticket, channel, step);
            }
            Operation::Facts { channel, facts } => {
                let (receipt, next_seq) = (self.lanes.take_receipt(channel), self.lanes.next_seq(channel));
                let set = FactSet { channel, receipt, facts, least_saved: 0, next_seq, voucher: None };
                return self.queries.save_facts(link, ticket, set);
            }
            Operation::PutValue { id, bytes } => {
                return self.values.put(link, ticket, id, bytes, self.lanes.admission.value_bytes());
            }
            Operation::ReadValues => return self.values.read(link, ticket),
            Operation::Read { channel } => return self.queries.read(link, ticket, channel),
            Operation::SignAnnouncement { channel, announcement } => {
                Request::SignAnnouncement { channel, announcement }
            }
            Operation::Keys { channel, first, count } => Request::Keys { channel, first, count },
            Operation::Close { channel, within_blocks, closing } => {
                Request::Close { channel, within_blocks, closing }
            }
            Operation::List { from, limit } => Request::List { from, limit },
            Operation::Lineage { replica } => {
                return self.errands.submit_to(link, ticket, replica, Request::Lineage);
            }
            Operation::Found(founders) => {
                return self.errands.submit_to(link, ticket, FOUNDER, Request::Found(founders));
            }
            Operation::Status { replica } => {
                return self.errands.submit_to(link, ticket, replica, Request::Status);
            }
        };
        if !request.allowed_for(self.role) {
            return Err(Refusal::Forbidden.into());
        }
        self.errands.submit(link, ticket, request)
    }

    fn change_epoch(&mut self, epoch: Option<Epoch>) {
        self.values.change_epoch(&mut self.link, epoch);
        self.lanes.change_epoch(&mut self.link, epoch);
    }

    fn follow_takeover(&mut self) {
        let link = &mut self.link;
        match self.takeover.take_turn() {
            Some(Turn::Began(epoch)) => self.change_epoch(Some(epoch)),
            Some(Turn::Lapsed) => self.change_epoch(None),
            Some(Turn::Fenced) => {
                self.values.fence(link);
                self.lanes.fence(link);
                self.queries.fence(link);
                self.errands.fence(link);
                self.connecting.drain(..).for_each(|(ticket, _)| link.finish(ticket, Err(Error::Fenced)));
            }
            None => {}
        }
        if self.connecting.is_empty() {
            return;
        }
        let link = &mut self.link;
        let ready =
            if self.role == Role::Node { self.lanes.has_epoch() } else { self.greeted.len() >= MAJORITY };
        let (now, connected) = (link.now, link.birth.filter(|_| ready));
        for (ticket, _) in
            self.connecting.extract_if(.., |(_, give_up)| connected.is_some() || *give_up <= now)
        {
            link.finish(ticket, connected.map(Reply::Connected).ok_or(Refusal::NoMajority.into()));
        }
    }
}
