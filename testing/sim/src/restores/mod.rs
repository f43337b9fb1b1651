//! Three to five stores are restored from backups and take updates, a peer proves the loss, and the operator follows
//! the runbook.
//!
//! The oracle of the other runs keeps one history for each channel. These have two, so they are judged by what the
//! node was given: its secrets, and the closes that the cluster agreed to.

mod cluster;
mod copies;
mod histories;
mod node;

use std::{rc::Rc, sync::Arc, time::Duration};

use channel::ChannelId;
use quorum::{
    Bootstrap, Channel, Decision, Error, FOUNDER, MAJORITY, Operation, REPLICAS, Refusal, ReplicaSet, Reply,
    Request, Ticket, Trust, Verdict, replicas,
};
use signer::Signer;
use store::sim::Snapshot;

use self::{cluster::Cluster, node::Book};
use crate::{
    dice::{Dice, ms},
    host::new_signer,
    network::Weather,
    record::Record,
};

const CHANNELS: usize = 5;
/// This channel loses a secret each time, and takes nothing on the restored stores, so its peer has a proof.
const PROVER: usize = 0;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Restores {
    record: Rc<Record>,
    cluster: Cluster,
    signer: Arc<Signer>,
    books: Vec<Book>,
    /// What is in flight, by the channel's place.
    asked: Vec<(usize, Ticket, Operation)>,
    has_accepted_a_loss: bool,
    /// As of the first loss. The same updates, made again on the same backups, do not bring such a channel back.
    written_off: Vec<ChannelId>,
    /// From the first setback. `None` if this seed makes none.
    copies: Option<Stores>,
}

type Stores = Vec<(u8, Snapshot)>;

impl Restores {
    pub fn new(seed: u64, record: Rc<Record>) -> Self {
        let cluster = Cluster::new(Dice::new(seed), record.clone());
        let (books, asked, has_accepted_a_loss, written_off) = Default::default();
        let copies = copies::are_made_by(seed).then(Stores::new);
        Self {
            record,
            cluster,
            signer: new_signer(0),
            books,
            asked,
            has_accepted_a_loss,
            written_off,
            copies,
        }
    }

    pub fn run(&mut self) {
        self.found();
        self.trade(0..CHANNELS, 6);
        let restored = self.dice().pick(&[3, 4, 5, 5, 5]);
        let restored = self.dice().replicas(restored..restored + 1);
        let backups = self.back_up(restored);
        let is_accepted = self.lose_and_recover(&backups);
        // The same backups again, which know nothing of the first loss.
        let mut is_history_given_up = false;
        if restored.len() == 5 && self.dice().percent(25) {
            self.record
                .path(true, if is_accepted { "a loss after an accepted one" } else { "a second loss" });
            is_history_given_up = self.lose_again(&backups);
        }
        self.start_on_copies(is_history_given_up);
        self.close_all();
    }

    /// Returns whether the loss was accepted.
    fn lose_again(&mut self, backups: &Stores) -> bool {
        self.written_off =
            self.books.iter().map(|book| book.id).filter(|id| self.is_written_off(*id)).collect();
        self.renew_prover();
        // If that loss is accepted and its stores turn up after all, their epochs may fence the node.
        let is_accepted = self.lose_and_recover(backups);
        if is_accepted {
            self.restart_node();
        }
        is_accepted
    }

    fn dice(&mut self) -> &mut Dice {
        &mut self.cluster.dice
    }

    fn found(&mut self) {
        replicas().for_each(|index| self.cluster.start(index));
        self.cluster.step();
        let lineages = [0, 1, 2, 3, 4].map(|index| self.cluster.replica(index).expect("it runs").lineage());
        let Ok(Bootstrap::Found(founders)) = Bootstrap::of(&lineages) else { unreachable!("all are empty") };
        self.cluster.tell(FOUNDER, Request::Found(founders.into()));
        self.await_trust();
        self.cluster
            .statuses()
            .take(1)
            .flat_map(|status| status.birth)
            .for_each(|birth| self.signer.bind_to_birth(birth.0));
        self.restart_node();
        (0..CHANNELS).for_each(|_| self.open());
    }

    fn open(&mut self) {
        let (book, opening) = Book::open(ChannelId(self.books.len() as u64 + 1), &self.signer);
        self.books.push(book);
        let result = self.ask(self.books.len() - 1, opening);
        require!(self.record, result.is_ok(), "a majority finishes all work", "an opening: {result:?}");
    }

    /// A channel that is opened after the backup proves the loss, since the first may be past use.
    fn renew_prover(&mut self) {
        self.open();
        let last = self.books.len() - 1;
        self.books.swap(PROVER, last);
    }

    /// Each is taken at its own moment. The other replicas stop meanwhile, so that they miss all that follows.
    fn back_up(&mut self, restored: ReplicaSet) -> Stores {
        let mut backups = Stores::new();
        for index in restored.iter() {
            self.begin_steps(1..CHANNELS, 1);
            self.idle(40);
            backups.push((index, self.cluster.machines[usize::from(index)].snapshot()));
        }
        replicas()
            .filter(|index| !restored.contains(*index))
            .for_each(|index| self.cluster.stop(index, false));
        backups
    }

    /// Returns whether the loss was accepted.
    fn lose_and_recover(&mut self, backups: &Stores) -> bool {
        self.live_on(backups.len());
        let lagging = self.lagging();
        let newer = self.restore(backups);
        self.go_on_unaware();
        self.prove(PROVER);
        self.try_updates_while_behind();
        self.copy_while_behind();
        let is_accepted = self.dice().percent(25);
        if is_accepted {
            self.accept_loss();
        }
        if !is_accepted || self.dice().percent(40) {
            self.bring_back(newer, lagging, is_accepted);
        }
        // Once three stores have changed, a proof that comes again is taken for another loss.
        if is_accepted {
            self.give_accept_loss();
        }
        self.wait_for("the runbook ends a setback", |run| run.behind() == 0);
        self.await_trust();
        self.check_nothing_revoked_can_be_signed();
        is_accepted
    }

    /// What the backups will lack.
    fn live_on(&mut self, running: usize) {
        for _ in 0..self.dice().below(5) {
            match self.dice().below(4) {
                // With a replica away, the backups would be exposed, and the cluster would only wait.
                0 | 1 if running == 5 => self.reboot_one(),
                2 => self.restart_node(),
                _ => self.trade(1..CHANNELS, 4),
            }
        }
        self.close_one_now_and_then();
        let held = self.books[PROVER].secret.map(|secret| secret.number);
        self.wait_for("a majority finishes all work", |run| {
            let operation = run.books[PROVER].next(&mut run.cluster.dice, &run.signer, true);
            drop(run.ask(PROVER, operation));
            run.books[PROVER].secret.map(|secret| secret.number) > held
        });
        self.begin_steps(1..CHANNELS, 2);
        self.idle(20);
    }

    /// Returns the stores that were taken out.
    fn restore(&mut self, backups: &Stores) -> Stores {
        note!(self.record, "RESTORE {}", backups.len());
        self.record.hit("restore", ["three stores", "four stores", "five stores"][backups.len() - MAJORITY]);
        self.cluster.black_out();
        let node_survives = self.dice().percent(25);
        if !node_survives {
            self.stop_node();
        }
        self.wait(ms(600));
        let swap = |(index, backup): &(u8, Snapshot)| {
            let machine = &self.cluster.machines[usize::from(*index)];
            let newer = machine.snapshot();
            machine.restore(backup);
            (*index, newer)
        };
        let newer = backups.iter().map(swap).collect();
        replicas().for_each(|index| self.cluster.start(index));
        self.await_trust();
        if !node_survives {
            self.restart_node();
        }
        newer
    }

    fn go_on_unaware(&mut self) {
        for place in 1..CHANNELS {
            if self.behind() == 0 && self.dice().percent(50) {
                self.books[place].forget();
                self.trade(place..place + 1, 6);
            }
        }
        if self.behind() == 0 {
            self.close_one_now_and_then();
        }
        // A step that is in flight as the proof comes.
        if self.dice().percent(30) {
            self.begin_steps(1..CHANNELS, 1);
        }
    }

    /// As the watcher does when a peer has closed it.
    fn close_one_now_and_then(&mut self) {
        if self.dice().percent(30) {
            let place = 1 + self.dice().below(CHANNELS - 1);
            drop(self.close(place));
        }
    }

    /// Returns whether the cluster lacks the secret's successor.
    fn prove(&mut self, place: usize) -> bool {
        let Some(revocation) = self.books[place].secret else { return false };
        let (channel, mut verdict) = (self.books[place].id, None);
        self.wait_for("a proof gets its verdict", |run| {
            verdict = match run.ask(place, Operation::CheckSecret { channel, revocation }) {
                Ok(Reply::Verdict(verdict)) => Some(verdict),
                _ => None,
            };
            verdict.is_some()
        });
        let is_behind = verdict == Some(Verdict::Behind);
        require!(self.record, is_behind || place != PROVER, "a proof is heeded", "{channel}: {verdict:?}");
        is_behind
    }

    fn try_updates_while_behind(&mut self) {
        self.wait_for("a proof is heeded", |run| run.behind() == 5);
        self.finish_steps();
        let place = self.dice().below(CHANNELS);
        for _ in 0..self.dice().below(3) {
            let operation = self.books[place].next(&mut self.cluster.dice, &self.signer, true);
            let held = self.books[place].secret.map(|secret| secret.number);
            drop(self.ask(place, operation));
            let is_new = self.books[place].secret.map(|secret| secret.number) > held;
            require!(self.record, !is_new, "nothing is saved while behind", "{}", self.books[place].id);
        }
    }

    fn accept_loss(&mut self) {
        self.record.hit("restore", "the loss is accepted");
        for place in 0..self.books.len() {
            self.prove(place);
        }
        self.has_accepted_a_loss = true;
        self.give_accept_loss();
        self.trade(1..CHANNELS, 4);
    }

    fn give_accept_loss(&mut self) {
        self.wait_for("the runbook ends a setback", |run| {
            let open = run.cluster.statuses().filter_map(|status| status.recovery.setback);
            let Some(setback) = open.map(|setback| setback.number).max() else { return true };
            replicas()
                .for_each(|index| run.cluster.tell(index, Request::Decide(Decision::AcceptLoss { setback })));
            false
        });
    }

    /// One at a time and in any order, until all are back or the operator sees no need for more.
    fn bring_back(&mut self, mut newer: Stores, lagging: ReplicaSet, is_accepted: bool) {
        if self.dice().percent(50) {
            self.cluster.network.weather = Weather::draw(self.dice());
        }
        let (mut back, mut current) = (0, 0);
        while !newer.is_empty() && (back < MAJORITY || self.dice().percent(70)) {
            let is_held = is_accepted || back >= MAJORITY || self.behind() == 5;
            require!(self.record, is_held, "a setback takes three stores to end", "{back} are back");
            let store = newer.swap_remove(self.cluster.dice.below(newer.len()));
            current += usize::from(!lagging.contains(store.0));
            self.put_back(store, is_accepted);
            back += 1;
            match self.dice().below(10) {
                0 => self.reboot_one(),
                1 => self.restart_node(),
                2 if !is_accepted && back < MAJORITY => {
                    let place = self.dice().below(CHANNELS);
                    self.books[place].forget();
                    self.trade(place..place + 1, 2);
                }
                _ => self.idle(200),
            }
        }
        self.cluster.network.weather = Weather::CALM;
        if !is_accepted && current < MAJORITY && !newer.is_empty() {
            let give_up = self.cluster.now + PATIENCE / 2;
            self.wait_for("time passes", |run| run.behind() == 0 || run.cluster.now >= give_up);
            if self.behind() > 0 {
                self.record.open_bug("lagging-stores-do-not-count-as-returned", format_args!("{lagging:?}"));
                newer.into_iter().for_each(|store| self.put_back(store, false));
            }
        }
    }

    fn put_back(&mut self, (index, store): (u8, Snapshot), is_accepted: bool) {
        note!(self.record, "RETURN r{index}");
        let loses_power = self.dice().percent(50);
        self.cluster.stop(index, loses_power);
        self.cluster.machines[usize::from(index)].restore(&store);
        self.cluster.start(index);
        // The runbook has no step for a store that turns up after all, and `status` may ask for a word.
        if is_accepted {
            self.wait_for("every replica rejoins", |run| run.replace_if_asked(index));
        }
        self.await_trust();
    }

    /// The replicas that lack an update which three others hold.
    fn lagging(&self) -> ReplicaSet {
        let newest = |index, book: &Book| {
            self.cluster.replica(index)?.image().channels.get(&book.id)?.states().map(|state| state.seq).max()
        };
        let lacks = |index, book| {
            replicas().filter(|peer| newest(*peer, book) > newest(index, book)).count() >= MAJORITY
        };
        replicas().filter(|index| self.books.iter().any(|book| lacks(*index, book))).collect()
    }

    /// Returns whether the replica is trusted.
    fn replace_if_asked(&mut self, index: u8) -> bool {
        let Some(status) = self.cluster.statuses().find(|status| status.replica == index) else {
            return false;
        };
        if let Some(run) = status.recovery.run.filter(|_| status.recovery.awaits_replace) {
            self.cluster.tell(index, Request::Decide(Decision::Replace { run }));
        }
        status.trust == Trust::Trusted
    }

    fn check_nothing_revoked_can_be_signed(&mut self) {
        self.wait(ms(300));
        // A replica looks at a majority before it signs, and any of those can tell it that its state is revoked.
        for book in &self.books {
            let records = Vec::from_iter(self.records(book.id));
            records.iter().for_each(|record| self.record.path(record.is_forked(), "a channel has forked"));
            let unaware = REPLICAS - records.iter().filter(|record| record.is_outdated()).count();
            let is_signed = unaware >= MAJORITY && self.is_frozen_at_revoked_state(book);
            require!(self.record, !is_signed, "no revoked state is signed", "{}", book.id);
        }
        self.wait_for("every replica learns of a revoked state", |run| {
            !run.books.iter().any(|book| run.is_frozen_at_revoked_state(book))
        });
    }

    /// On some replica that does not know it.
    fn is_frozen_at_revoked_state(&self, book: &Book) -> bool {
        let frozen =
            self.records(book.id).filter(|record| !record.is_outdated()).filter_map(|record| record.frozen());
        frozen.filter_map(|(state, _)| state.holder_number()).any(|number| book.is_revoked(number))
    }

    fn records(&self, id: ChannelId) -> impl Iterator<Item = &Arc<Channel>> {
        replicas().filter_map(move |index| self.cluster.replica(index)?.image().channels.get(&id))
    }

    fn close_all(&mut self) {
        self.finish_steps();
        for place in 0..self.books.len() {
            let id = self.books[place].id;
            self.books[place].forget();
            self.trade(place..place + 1, 3);
            let mut result = Err(Error::Unknown);
            self.wait_for("a majority finishes every freeze", |run| {
                result = run.close(place);
                matches!(result, Ok(_) | Err(Error::Refused(Refusal::ClusterBehind | Refusal::Invalid(_))))
            });
            self.record.hit("result", if result.is_ok() { "frozen" } else { "left to its peer" });
            require!(
                self.record,
                result.is_ok() || self.cluster.histories.has_two(id) || self.is_written_off(id),
                "a channel with one history closes",
                "{id}: {result:?}"
            );
        }
        self.check_nothing_revoked_can_be_signed();
    }

    /// A loss was accepted, and no replica has the channel's newest update.
    fn is_written_off(&self, id: ChannelId) -> bool {
        let held = self.records(id).filter_map(|record| Some(record.current()?.seq)).max();
        self.written_off.contains(&id)
            || (self.has_accepted_a_loss && held < self.cluster.histories.newest(id))
    }

    fn close(&mut self, place: usize) -> Result<Reply, Error> {
        self.ask(place, Operation::Close { channel: self.books[place].id, within_blocks: 6, closing: None })
    }

    fn reboot_one(&mut self) {
        let index = self.dice().replica();
        self.cluster.stop(index, true);
        self.cluster.start(index);
        self.await_trust();
    }

    fn stop_node(&mut self) {
        self.cluster.stop_node();
        self.asked.drain(..).for_each(|(place, ..)| self.books[place].forget());
    }

    fn restart_node(&mut self) {
        self.stop_node();
        self.cluster.start_node();
        self.wait_for("a node connects", |run| {
            let ticket = run.cluster.submit(Operation::Connect);
            ticket.is_some_and(|ticket| run.result(ticket).is_ok())
        });
    }

    /// Up to `most` reads and steps, one after the other.
    fn trade(&mut self, places: std::ops::Range<usize>, most: usize) {
        let ours_percent = self.dice().pick(&[0, 50, 50, 100]);
        for _ in 0..=self.dice().below(most) {
            let (place, moves_ours) =
                (places.start + self.dice().below(places.len()), self.dice().percent(ours_percent));
            self.finish_steps();
            let operation = self.books[place].next(&mut self.cluster.dice, &self.signer, moves_ours);
            drop(self.ask(place, operation));
        }
    }

    fn begin_steps(&mut self, places: std::ops::Range<usize>, count: usize) {
        for _ in 0..count {
            let (place, moves_ours) =
                (places.start + self.dice().below(places.len()), self.dice().percent(50));
            if self.asked.iter().all(|(busy, ..)| *busy != place) {
                let operation = self.books[place].next(&mut self.cluster.dice, &self.signer, moves_ours);
                let ticket = self.cluster.submit(operation.clone());
                self.asked.extend(ticket.map(|ticket| (place, ticket, operation)));
            }
        }
    }

    fn finish_steps(&mut self) {
        while let Some((place, ticket, operation)) = self.asked.pop() {
            let result = self.result(ticket);
            self.hear(place, &operation, &result);
        }
    }

    fn ask(&mut self, place: usize, operation: Operation) -> Result<Reply, Error> {
        let ticket = self.cluster.submit(operation.clone()).ok_or(Error::Unknown)?;
        let result = self.result(ticket);
        self.hear(place, &operation, &result);
        result
    }

    fn hear(&mut self, place: usize, asked: &Operation, result: &Result<Reply, Error>) {
        note!(
            self.record,
            "{}: {:.60} gets {:.80}",
            self.books[place].id,
            format!("{asked:?}"),
            format!("{result:?}")
        );
        let is_fenced = matches!(result, Err(Error::Fenced));
        require!(self.record, !is_fenced, "the only node is never fenced", "{}", self.books[place].id);
        self.books[place].hear(asked, result);
    }

    fn result(&mut self, ticket: Ticket) -> Result<Reply, Error> {
        self.wait_for("every request ends", |run| run.cluster.results.contains_key(&ticket));
        self.cluster.results.remove(&ticket).unwrap_or(Err(Error::Unknown))
    }

    fn behind(&self) -> usize {
        self.cluster.statuses().filter(|status| status.recovery.setback.is_some()).count()
    }

    fn await_trust(&mut self) {
        self.wait_for("every replica rejoins", |run| {
            run.cluster.statuses().all(|status| status.trust == Trust::Trusted)
        });
    }

    fn idle(&mut self, most_ms: u64) {
        let time = self.dice().up_to(ms(most_ms));
        self.wait(time.saturating_sub(ms(10)));
    }

    fn wait(&mut self, time: Duration) {
        let end = self.cluster.now + time;
        self.wait_for("time passes", |run| run.cluster.now >= end);
    }

    fn wait_for(&mut self, rule: &'static str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let give_up = self.cluster.now + PATIENCE;
        while !self.record.has_failed() && !is_done(self) {
            if self.cluster.now > give_up {
                for status in self.cluster.statuses() {
                    note!(self.record, "r{} {:?} {:?}", status.replica, status.trust, status.recovery);
                }
                return self.record.fail(rule, format!("not within {PATIENCE:?}"));
            }
            // As in a storm, work need only finish once messages stop being lost.
            if self.cluster.now + PATIENCE / 2 > give_up {
                self.cluster.network.weather = Weather::CALM;
            }
            self.cluster.step();
        }
    }
}
