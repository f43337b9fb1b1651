//! A hostile map drains replicas and starts successors at random, while a node updates and hosts fail.

mod site;

use std::{collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use channel::ChannelName;
use quorum::{
    Address, Body, Bootstrap, Decision, FOUNDER, Head, Message, Placement, ReplicaSet, Request, Tenancy,
    Time, replicas,
};
use signer::Signer;
use writer::{Operation, Reply, Ticket};

use self::site::{Host, Site, TICK};
use crate::{
    dice::{Dice, ms},
    host::new_signer,
    network::Weather,
    record::Record,
    restores::node::Book,
};

const CHANNELS: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_WAIT: Duration = ms(250);
/// Waits for no answer.
const OPERATOR: Address = Address::Client(u64::MAX);

/// What goes wrong beside the map. Each kind includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    None,
    /// One host at a time is paused.
    Pauses,
    /// Two at a time are paused or cut off, processes are killed, and messages are lost.
    Partitions,
    Blackouts,
}

pub struct Moves {
    record: Rc<Record>,
    site: Site,
    signer: Arc<Signer>,
    trouble: Trouble,
    /// Each with what it has in flight, and since when.
    books: Vec<(Book, Option<Asked>)>,
    /// The hosts that have drained, or that no peer may have heard for a while.
    replaceable: BTreeSet<usize>,
}

struct Asked {
    ticket: Ticket,
    operation: Operation,
    since: Time,
}

impl Moves {
    pub fn new(seed: u64, record: Rc<Record>) -> Self {
        let mut site = Site::new(Dice::new(seed), record.clone());
        let trouble =
            site.dice.pick(&[Trouble::None, Trouble::Pauses, Trouble::Partitions, Trouble::Blackouts]);
        note!(record, "{trouble:?}");
        Self { record, site, signer: new_signer(0), trouble, books: Vec::new(), replaceable: BTreeSet::new() }
    }

    pub fn run(&mut self) {
        self.found();
        if self.trouble >= Trouble::Partitions {
            self.site.network.weather = Weather::draw(&mut self.site.dice);
        }
        for _ in 0..self.site.dice.within(10..30) {
            self.change_map();
            self.strike();
            let until = self.site.now + self.site.dice.span(TICK, ms(4000));
            self.wait_for("time passes", |run| run.site.now >= until);
        }
        self.site.network.weather = Weather::CALM;
        self.site.hosts.iter_mut().for_each(|host| host.is_draining = false);
        self.wait_for("five replicas are trusted again, and the others have gone", Self::mend);
        self.close_all();
    }

    fn found(&mut self) {
        replicas().for_each(|slot| self.site.add(slot, Placement::default()));
        self.site.step();
        let lineage =
            |slot: usize| self.site.hosts[slot].process.as_ref().expect("it runs").replica.lineage();
        let Ok(Bootstrap::Found(founders)) = Bootstrap::of(&std::array::from_fn(lineage)) else {
            unreachable!("all are empty")
        };
        self.tell(FOUNDER.into(), Request::Found(founders.into()));
        (0..100).for_each(|_| self.site.step());
        let founder = &self.site.hosts[0].process.as_ref().expect("it runs").replica;
        self.signer.bind_to_birth(founder.lineage().birth.expect("it is founded").0);
        for id in 1..=CHANNELS {
            let (book, opening) = Book::open(ChannelName::of_first_node(id), &self.signer);
            self.books.push((book, Some(Asked::new(&mut self.site, opening))));
        }
        self.wait_for("the channels open", |run| {
            run.books.iter().all(|(book, _)| book.newest_saved.is_some())
        });
    }

    fn tell(&mut self, at: usize, request: Request) {
        let message = Message { id: 0, head: Head::default(), body: Body::Request(request) };
        self.site.drive(at, |replica, now| replica.receive(now, OPERATOR, message));
    }

    fn change_map(&mut self) {
        let (roster, site) = (self.site.roster(), &mut self.site);
        for slot in site.dice.replicas(1..4).iter() {
            let (holder, accepted) = (site.holder(&roster, slot), roster.placement(slot).generation);
            site.hosts[holder].is_draining = site.dice.percent(40);
            self.replaceable.extend(site.hosts[holder].is_draining.then_some(holder));
            if site.dice.percent(35) {
                let step = site.dice.pick(&[0, 1, 1, 1, 2, u64::MAX]);
                let (generation, address) =
                    (accepted.saturating_add(step).max(1), format!("host{}", site.hosts.len()));
                site.add(slot, Placement { generation, address });
            }
        }
        // The map goes back, or tries again.
        let earlier = site.dice.below(site.hosts.len());
        if site.hosts[earlier].process.is_none() {
            self.record
                .path(site.hosts[earlier].tenancy() == Tenancy::Superseded, "an old store starts again");
            site.start(earlier);
        }
    }

    fn strike(&mut self) {
        let (now, site) = (self.site.now, &mut self.site);
        let failing = site.hosts.iter().filter(|host| now < host.paused_until.max(host.cut_from.1)).count();
        let (slot, until) = (site.dice.replica(), now + site.dice.span(ms(500), ms(10_000)));
        let at = site.holder(&site.roster(), slot);
        match site.dice.below(12) {
            _ if failing >= (self.trouble as usize).min(2) => {}
            0..4 => {
                note!(self.record, "host {at} is paused until {until:?}");
                site.hosts[at].paused_until = until;
                self.replaceable.insert(at);
            }
            4..7 if self.trouble >= Trouble::Partitions => {
                site.hosts[at].cut_from = (site.dice.replicas(1..6), until);
                note!(self.record, "host {at} is cut from {:?}", site.hosts[at].cut_from);
                self.replaceable.extend(0..site.hosts.len());
            }
            7 if self.trouble >= Trouble::Partitions => {
                site.hosts[at].process = None;
                site.start(at);
            }
            8 if self.trouble == Trouble::Blackouts => {
                // Soon after a successor's acceptance, if one is near.
                let roster = site.roster();
                self.wait_for("time passes", |run| run.site.now >= until || run.site.roster() != roster);
                (0..self.site.dice.below(25)).for_each(|_| self.site.step());
                for at in 0..self.site.hosts.len() {
                    self.site.hosts[at].process = None;
                    self.site.hosts[at].machine.power_loss();
                    self.site.start(at);
                }
            }
            _ => {}
        }
    }

    fn holders(&self) -> [usize; 5] {
        let roster = self.site.roster();
        std::array::from_fn(|slot| self.site.holder(&roster, slot as u8))
    }

    fn trusted(&self) -> ReplicaSet {
        let holders = self.holders().map(|at| &self.site.hosts[at]);
        holders.iter().filter(|host| host.is_trusted(self.site.now)).map(|host| host.slot).collect()
    }

    /// Returns whether all is well. Only after a blackout may that take the operator.
    fn mend(&mut self) -> bool {
        for at in self.holders() {
            let status =
                self.site.hosts[at].process.as_ref().map(|process| process.replica.status(self.site.now));
            let awaited =
                status.and_then(|status| status.recovery.run.filter(|_| status.recovery.awaits_replace));
            if let Some(run) = awaited.filter(|_| self.trouble == Trouble::Blackouts) {
                self.record.path(true, "a blackout in a move needs `replace`");
                self.tell(at, Request::Decide(Decision::Replace { run }));
            }
        }
        let is_well = |host: &Host| self.site.now >= host.paused_until.max(host.cut_from.1) + ms(1000);
        let running = self.site.hosts.iter().filter(|host| host.process.is_some());
        self.trusted() == ReplicaSet::ALL && running.clone().count() == 5 && running.into_iter().all(is_well)
    }

    fn wait_for(&mut self, rule: &'static str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let give_up = self.site.now + PATIENCE;
        while !self.record.has_failed() && !is_done(self) {
            self.site.step();
            self.trade();
            self.judge();
            if self.site.now > give_up {
                self.record.fail(rule, format_args!("trusted: {:?}", Vec::from_iter(self.trusted().iter())));
            }
        }
    }

    fn trade(&mut self) {
        for (book, asked) in &mut self.books {
            let Some(Asked { ticket, operation, since }) = asked else {
                if self.site.dice.percent(5) {
                    let operation = book.next(&mut self.site.dice, &self.signer, true);
                    *asked = Some(Asked::new(&mut self.site, operation));
                }
                continue;
            };
            let (result, waited) = (self.site.results.remove(ticket), self.site.now - *since);
            let is_prompt = waited <= LONGEST_WAIT && !matches!(result, Some(Err(_)));
            require!(
                self.record,
                is_prompt || self.trouble > Trouble::Pauses,
                "no update waits for a move",
                "{waited:?}: {result:?}"
            );
            if let Some(result) = result {
                book.hear(operation, &result);
                *asked = None;
            }
        }
    }

    fn judge(&mut self) {
        let trusted = self.trusted().len();
        let least = match self.trouble {
            Trouble::None => 4,
            Trouble::Pauses | Trouble::Partitions => 3,
            Trouble::Blackouts => 0,
        };
        require!(self.record, trusted >= least, "moves leave enough trusted replicas", "{trusted} are left");
        let holders = self.holders();
        let is_open = self.books.iter().all(|(book, _)| book.newest_saved.is_some());
        for process in holders.iter().filter_map(|at| self.site.hosts[*at].process.as_ref()) {
            let is_successor = process.replica.is_lost() && is_open && self.trouble == Trouble::None;
            let held = process.replica.image().channels.len() as u64;
            require!(
                self.record,
                !is_successor || held == CHANNELS,
                "a drain ends after the copying",
                "{held}"
            );
        }
        for (at, host) in self.site.hosts.iter().enumerate().filter(|(at, _)| !holders.contains(at)) {
            let is_evicted = !self.replaceable.contains(&at) && host.is_trusted(self.site.now);
            require!(self.record, !is_evicted, "a replica that answers keeps its slot", "host {at}");
        }
    }

    fn close_all(&mut self) {
        for (book, _) in std::mem::take(&mut self.books) {
            let close = Operation::Close { channel: book.id, within_blocks: 6, closing: None };
            let ticket = Asked::new(&mut self.site, close).ticket;
            self.wait_for("a majority finishes all work", |run| run.site.results.contains_key(&ticket));
            let result = self.site.results.remove(&ticket);
            let is_current = matches!(result, Some(Ok(Reply::Frozen { holder_number: Some(number), .. })) if !book.is_revoked(number));
            require!(self.record, is_current, "no revoked state is signed", "{result:?}");
        }
    }
}

impl Asked {
    fn new(site: &mut Site, operation: Operation) -> Self {
        let ticket = site.writer.submit(site.now, operation.clone());
        site.drive_node(|_, _| {});
        Self { ticket, operation, since: site.now }
    }
}
