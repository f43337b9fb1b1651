//! Stores are restored from backups, and their real disks return. On whole images of three to five machines, which no
//! witness exposes, they take updates until a peer proves the loss.
//!
//! The oracle of the other runs keeps one history for each channel. Those have two, so they are judged by what the
//! node was given: its secrets, and the closes that the cluster agreed to.

mod cluster;
mod exposed;
mod held;
mod histories;
pub mod node;
mod old_images;
mod recovery;
mod rogue;
mod tripped;
mod unnoticed;

use std::{rc::Rc, sync::Arc, time::Duration};

use channel::{ChannelId, ChannelName, NodeId};
use quorum::{
    Bootstrap, Channel, FOUNDER, MAJORITY, MARK_EVERY, REPLICAS, Refusal, ReplicaSet, Request, Trust,
    Verdict, replicas,
};
use signer::Signer;
use store::sim::Snapshot;
use writer::{Error, Operation, Reply, Ticket};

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
    /// They have the channels in turn, and use the same ids.
    nodes: Vec<NodeId>,
    books: Vec<Book>,
    /// What is in flight, by the channel's place.
    asked: Vec<(usize, Ticket, Operation)>,
    shelf: exposed::Shelf,
    /// The stores that were ever copied or taken out.
    old_stores: Stores,
}

type Stores = Vec<(u8, Snapshot)>;

impl Restores {
    pub fn new(seed: u64, record: Rc<Record>) -> Self {
        let mut cluster = Cluster::new(Dice::new(seed), record.clone());
        cluster.clock_speed = [0, 1, 1000][seed as usize % 3];
        let mut nodes = crate::nodes::of_seed(seed);
        // Any of them may be the one that has the proof.
        let prover = (seed / 20) as usize % nodes.len();
        nodes.swap(PROVER, prover);
        record.path(nodes.len() > 1, "several nodes");
        Self {
            record,
            cluster,
            signer: new_signer(0),
            nodes,
            books: Vec::new(),
            asked: Vec::new(),
            shelf: Default::default(),
            old_stores: Vec::new(),
        }
    }

    pub fn run(&mut self) {
        let story = self.dice().pick(&[Self::swap_stores, Self::boot_old_images]);
        let has_marks = self.dice().percent(60);
        self.cluster.mark_period = has_marks.then(|| self.dice().pick(&[ms(200), MARK_EVERY]));
        self.found();
        self.trade(0..CHANNELS, 6);
        if has_marks {
            story(self);
            self.close_all();
        } else if self.dice().percent(50) {
            self.return_unnoticed();
        } else {
            return self.restore_images();
        }
        let payments = self.open_payments();
        self.give_up_and_recover(payments);
    }

    /// These pass, as images from the window do, and serve until a proof comes.
    fn restore_images(&mut self) {
        let payments = self.open_payments();
        let restored = self.dice().pick(&[3, 4, 5, 5, 5]);
        let restored = self.dice().replicas(restored..restored + 1);
        let backups = self.back_up(restored);
        self.lose(&backups);
        self.give_up_and_recover(payments);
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
        self.restart_nodes();
        (0..CHANNELS).for_each(|_| self.open());
    }

    fn open(&mut self) {
        let (place, nodes) = (self.books.len(), self.nodes.len());
        let id = self.nodes[place % nodes].channel(ChannelId((place / nodes) as u64 + 1));
        let (book, opening) = Book::open(id, &self.signer);
        self.books.push(book);
        let result = self.ask(self.books.len() - 1, opening);
        require!(self.record, result.is_ok(), "a majority finishes all work", "an opening: {result:?}");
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

    fn lose(&mut self, backups: &Stores) {
        self.live_on(backups.len());
        let newer = self.restore(backups);
        self.hear_peers_errors();
        self.go_on_unaware();
        let verdict = self.verdict(PROVER);
        require!(self.record, verdict == Some(Verdict::Behind), "a proof is heeded", "{verdict:?}");
        self.try_updates_while_behind();
        let tripped = self.snapshots(ReplicaSet::ALL);
        self.old_stores.extend([backups, &newer, &tripped].into_iter().flatten().cloned());
        self.bring_back(newer);
    }

    fn snapshots(&self, of: ReplicaSet) -> Stores {
        of.iter().map(|index| (index, self.cluster.machines[usize::from(index)].snapshot())).collect()
    }

    /// What the backups will lack.
    fn live_on(&mut self, running: usize) {
        for _ in 0..self.dice().below(5) {
            match self.dice().below(4) {
                // With a replica away, the backups would be exposed, and the cluster would only wait.
                0 | 1 if running == 5 => self.reboot_one(),
                2 => self.restart_nodes(),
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
            self.stop_nodes();
        }
        self.wait(ms(600));
        let swap = |(index, backup): &(u8, Snapshot)| {
            let machine = &self.cluster.machines[usize::from(*index)];
            let newer = machine.snapshot();
            machine.restore_image(backup);
            (*index, newer)
        };
        let newer = backups.iter().map(swap).collect();
        replicas().for_each(|index| self.cluster.start(index));
        self.wait_for("every replica rejoins", |run| run.is_trusted() || run.behind() > 0);
        if !node_survives {
            self.restart_nodes();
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

    fn verdict(&mut self, place: usize) -> Option<Verdict> {
        let revocation = self.books[place].secret?;
        let (channel, mut verdict) = (self.books[place].id, None);
        self.wait_for("a proof gets its verdict", |run| {
            verdict = match run.ask(place, Operation::CheckSecret { channel, revocation }) {
                Ok(Reply::Verdict(verdict)) => Some(verdict),
                _ => None,
            };
            verdict.is_some()
        });
        verdict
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

    fn records(&self, id: ChannelName) -> impl Iterator<Item = &Arc<Channel>> {
        replicas().filter_map(move |index| self.cluster.replica(index)?.image().channels.get(&id))
    }

    fn close_all(&mut self) {
        self.finish_steps();
        // Every peer reconnects, however late, with the newest secret of either history.
        (0..self.books.len()).for_each(|place| _ = self.verdict(place));
        require!(self.record, self.behind() == 0, "no sound cluster trips", "{} have", self.behind());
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
                result.is_ok() || self.cluster.histories.has_two(id),
                "a channel with one history closes",
                "{id}: {result:?}"
            );
        }
        self.check_nothing_revoked_can_be_signed();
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

    fn stop_nodes(&mut self) {
        self.cluster.stop_nodes();
        self.asked.drain(..).for_each(|(place, ..)| self.books[place].forget());
    }

    fn restart_nodes(&mut self) {
        self.stop_nodes();
        self.nodes.clone().into_iter().for_each(|node| self.take_over(node));
    }

    /// It must fence none of the nodes that have connected before it.
    fn take_over(&mut self, node: NodeId) {
        self.cluster.start_node(node);
        self.wait_for("a node connects", |run| {
            let ticket = run.cluster.submit(node, Operation::Connect);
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
                let ticket = self.cluster.submit(self.books[place].id.node, operation.clone());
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
        let ticket =
            self.cluster.submit(self.books[place].id.node, operation.clone()).ok_or(Error::Unknown)?;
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
        require!(self.record, !is_fenced, "a node's only writer is never fenced", "{}", self.books[place].id);
        self.books[place].hear(asked, result);
    }

    fn result(&mut self, ticket: Ticket) -> Result<Reply, Error> {
        self.wait_for("every request ends", |run| run.cluster.results.contains_key(&ticket));
        self.cluster.results.remove(&ticket).unwrap_or(Err(Error::Unknown))
    }

    fn behind(&self) -> usize {
        self.cluster.statuses().filter(|status| status.recovery.behind.is_some()).count()
    }

    fn is_trusted(&self) -> bool {
        self.cluster.statuses().all(|status| status.trust == Trust::Trusted)
    }

    fn await_trust(&mut self) {
        self.wait_for("every replica rejoins", |run| run.is_trusted());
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
