//! The shell around a writer: a node's, or the operator's.

use std::{collections::BTreeMap, time::Duration};

use quorum::{Address, Role, Time, replicas};
use writer::{Error, Operation, Reply, Ticket, Writer};

use crate::{
    oracle::Asked,
    work::Books,
    world::{Clock, Event, World},
};

pub const OPERATOR: u64 = 0;

pub struct Client {
    pub role: Role,
    pub books: Books,
    pub fenced: bool,
    pub waiting: BTreeMap<Ticket, Asked>,
    writer: Writer,
    clock: Clock,
    /// Of the one tick that counts.
    tick_at: Time,
}

impl World {
    pub fn start_client(&mut self, role: Role, mut books: Books) {
        let number = self.clients_started;
        self.clients_started += 1;
        books.forget_requests();
        // A node that forgot the birth would use a second one, of which the oracle keeps no account.
        let birth = self.oracle.birth().filter(|_| self.plan.past_fault_model || self.dice.percent(50));
        let (writer, clock) =
            (Writer::for_birth(birth, role, self.dice.bits(), Time::ZERO), self.new_clock());
        self.clients.insert(
            number,
            Client { role, books, fenced: false, waiting: BTreeMap::new(), writer, clock, tick_at: self.now },
        );
        self.after(Duration::ZERO, Event::ClientTick(number));
        if let Role::Node(node) = role {
            self.oracle.node_started(number, node);
            self.submit(number, Operation::Connect);
        }
    }

    pub fn tick_client(&mut self, number: u64) {
        let Some(client) = self.clients.get_mut(&number).filter(|client| client.tick_at <= self.now) else {
            return;
        };
        client.tick_at = Time::MAX;
        // As when a spare stream takes over, or the only one is dialled again.
        let switched = (self.is_stormy() && self.dice.percent(1)).then(|| self.dice.pick(&[0, 1, 2, 3, 4]));
        self.drive_client(number, |writer, now| {
            for replica in switched.into_iter() {
                if now.as_micros() % 2 == 0 {
                    writer.disconnected(now, replica);
                }
                writer.connected(now, replica);
            }
            writer.tick(now);
        });
    }

    /// A writer gets no tick that it has not asked for, or a deadline that it forgets would go unnoticed.
    fn plan_tick(&mut self, number: u64, is_soon: bool) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        let wanted = if is_soon { self.now } else { client.clock.when(client.writer.poll_timeout()) };
        let at = wanted.max(self.now + self.plan.tick / 4);
        if at < client.tick_at {
            client.tick_at = at;
            self.agenda.at(at, Event::ClientTick(number));
        }
    }

    /// What a writer has for one replica travels as a batch, or else message by message.
    fn send_requests(&mut self, number: u64) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        let sends = client.writer.take_sends();
        sends.iter().for_each(|(_, message)| self.oracle.queued(Address::Client(number), message));
        for to in replicas() {
            let messages =
                sends.iter().filter(|(set, _)| set.contains(to)).map(|(_, message)| message.clone());
            let (from, messages) = (Address::Client(number), Vec::from_iter(messages));
            if messages.len() > 1 && self.dice.percent(50) {
                self.send_batch(from, to, messages);
            } else {
                messages.into_iter().for_each(|message| self.send(from, Address::Replica(to), message));
            }
        }
        sends.iter().for_each(|(_, message)| self.maybe_trespass(message));
        self.plan_tick(number, false);
    }

    pub fn submit(&mut self, number: u64, operation: Operation) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        let asked = self.oracle.asked(number, operation.clone());
        let ticket = client.writer.submit(client.clock.read(self.now), operation);
        note!(self.record, "c{number} asks #{:04x} {asked}", ticket as u16);
        client.waiting.insert(ticket, asked);
        // Its results wait for the next event, so that a caller's steps go in together.
        if self.dice.percent(70) {
            self.send_requests(number);
        }
        self.plan_tick(number, true);
    }

    pub fn drive_client(&mut self, number: u64, step: impl FnOnce(&mut Writer, Time)) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        step(&mut client.writer, client.clock.read(self.now));
        let results = client.writer.take_results();
        self.send_requests(number);
        results.into_iter().for_each(|(ticket, result)| self.conclude(number, ticket, result));
    }

    fn conclude(&mut self, number: u64, ticket: Ticket, result: Result<Reply, Error>) {
        let Some(client) = self.clients.get_mut(&number) else { return };
        let Some(asked) = client.waiting.remove(&ticket) else {
            return self.record.fail("one result for each request", format!("client {number}: {result:?}"));
        };
        note!(self.record, "c{number} gets #{:04x} {asked}: {:.100}", ticket as u16, format!("{result:?}"));
        self.record.hit("result", name_of(&result));
        client.fenced |= matches!(result, Err(Error::Fenced));
        self.oracle.answered(&asked, &result);
        self.judge_offers(&asked.operation, &result);
        self.react(number, asked.operation, result);
    }
}

fn name_of(result: &Result<Reply, Error>) -> &'static str {
    match result {
        Ok(Reply::Saved(_)) => "update saved",
        Ok(Reply::ValueSaved) => "value saved",
        Ok(Reply::Values(_)) => "values read",
        Ok(Reply::FactsSaved) => "facts saved",
        Ok(Reply::Channel(_)) => "channel read",
        Ok(Reply::Frozen { signature: None, .. }) => "frozen",
        Ok(Reply::Frozen { .. }) => "cooperative close signed",
        Ok(_) => "connected",
        Err(Error::Refused(quorum::Refusal::Invalid(_))) => "refused as invalid",
        Err(Error::Refused(quorum::Refusal::NoMajority)) => "refused for want of a majority",
        Err(Error::Refused(_)) => "refused otherwise",
        Err(Error::Unknown) => "unknown",
        Err(Error::Closing) => "closing",
        Err(Error::Fenced) => "fenced",
    }
}
