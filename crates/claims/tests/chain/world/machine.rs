//! One replica with its engine and its disk.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use channel::{ChannelName, HistoryRow};
use consensus::{Action, Replica};
use quorum::{Address, Condition, History, Image, Message, Time};
use quorumwatch_claims::{Command, Engine, Report, Task};
use signer::Signer;
use simchain::Chain;

use super::Sent;
use super::moving::{Ailments, Move, MovingNode};

type Flying = VecDeque<(Address, Address, Message)>;

/// When it ends, the history that can then be read, and what waited for it.
type Flush = (Time, Vec<(ChannelName, HistoryRow)>, Vec<Action>);

#[derive(Clone, Default)]
pub struct Disk {
    pub image: Image,
    pub history: BTreeMap<(ChannelName, u64, u64), HistoryRow>,
}

pub struct Machine {
    pub ignores_free_slots: bool,
    pub index: u8,
    pub signer: Arc<Signer>,
    pub siblings: Vec<(bitcoin::ScriptBuf, Option<bitcoin::ScriptBuf>)>,
    pub disk: Disk,
    pub running: Option<(Replica, Engine, Vec<Task>)>,
    /// It does nothing, and what is sent to it is lost.
    pub is_paused: bool,
    pub reaches_chain: bool,
    /// Its node answers questions, and takes no transaction.
    pub is_read_only: bool,
    /// Its node is busy with a scan that an earlier process asked for.
    pub is_scanning: bool,
    /// What its node says when asked who spent an output.
    pub look_up_error: Option<fn() -> bitcoind::Error>,
    /// Tasks that no penalty waits for never end.
    pub is_slow: bool,
    /// How much longer a task takes if it broadcasts.
    pub broadcast_time: Duration,
    pub node: Ailments,
    pub next_move: Cell<Option<Move>>,
    pub writes: usize,
    /// How many its engine has asked for.
    pub freezes: usize,
    pub milestones: Vec<(ChannelName, quorumwatch_claims::Milestone)>,
    /// How long its disk takes over a write.
    pub flush_time: Duration,
    flushes: VecDeque<Flush>,
    /// What a slow node has yet to answer, and when it will.
    late_reports: Vec<(Time, Report)>,
}

fn page<'a>(rows: impl Iterator<Item = &'a HistoryRow>, mut max_htlcs: usize) -> Vec<HistoryRow> {
    let fits = |row: &&HistoryRow| {
        let left = max_htlcs;
        max_htlcs = left.saturating_sub(row.htlcs.len());
        left > 0
    };
    rows.take_while(fits).cloned().collect()
}

impl History for Disk {
    fn rows_from(&self, id: ChannelName, from: (u64, u64), max_htlcs: usize) -> Vec<HistoryRow> {
        page(
            self.history.range((id, from.0, from.1)..=(id, u64::MAX, u64::MAX)).map(|(_, row)| row),
            max_htlcs,
        )
    }

    fn rows_back(&self, id: ChannelName, through: (u64, u64), max_htlcs: usize) -> Vec<HistoryRow> {
        page(self.history.range((id, 0, 0)..=(id, through.0, through.1)).map(|(_, row)| row).rev(), max_htlcs)
    }
}

impl Machine {
    pub fn new(index: u8, signer: Arc<Signer>) -> Self {
        Self {
            index,
            signer,
            siblings: Vec::new(),
            disk: Disk::default(),
            running: None,
            is_paused: false,
            reaches_chain: true,
            is_read_only: false,
            is_scanning: false,
            look_up_error: None,
            is_slow: false,
            broadcast_time: Duration::ZERO,
            node: Ailments::default(),
            next_move: Cell::default(),
            writes: 0,
            freezes: 0,
            milestones: Vec::new(),
            flush_time: Duration::ZERO,
            flushes: VecDeque::new(),
            late_reports: Vec::new(),
            ignores_free_slots: false,
        }
    }

    pub(super) fn start(&mut self, condition: Condition, random_seed: u64, now: Time) {
        assert!(self.flushes.is_empty(), "a crash during a flush is not modelled");
        self.late_reports.clear();
        let mut engine = Engine::new(self.index, &self.signer, now);
        engine.set_siblings(self.siblings.clone());
        if self.ignores_free_slots {
            engine.ignore_free_slots();
        }
        self.disk.image.channels.values().for_each(|record| engine.changed(record.clone()));
        let (signer, image) = (self.signer.clone(), self.disk.image.clone());
        let date = quorum::Date::after_start(now);
        let mut replica = Replica::new(self.index, signer, image, condition, random_seed, now, date);
        // There is no bucket here, and the operator attests by habit. So any image passes, as in the window.
        if let (Condition::Unproven, Some(run)) = (condition, replica.status(now).recovery.run) {
            let body = quorum::Body::Request(quorum::Request::Decide(quorum::Decision::Attest { run }));
            replica.receive(
                now,
                Address::Client(u64::MAX),
                Message { id: 0, head: Default::default(), body },
            );
        }
        self.running = Some((replica, engine, Vec::new()));
    }

    pub(super) fn step(&mut self, now: Time, chain: &mut Chain) -> Vec<Sent> {
        let Some((replica, engine, tasks)) = self.running.as_mut().filter(|_| !self.is_paused) else {
            return Vec::new();
        };
        replica.tick(now);
        assert!(tasks.len() <= Task::MAX_AT_ONCE);
        let chain = self.reaches_chain.then_some(self.node.own_chain.as_mut().unwrap_or(chain)).into();
        let node = MovingNode {
            replica: self.index,
            chain,
            is_read_only: self.is_read_only,
            is_scanning: self.is_scanning,
            scans_time_out: self.node.scans_time_out,
            look_up_error: self.look_up_error,
            unfit: self.node.unfit.clone(),
            header_height: self.node.header_height,
            date: self.node.date,
            largest_look_up: self.node.largest_look_up,
            has_empty_index: self.node.has_empty_index,
            stale_entry: self.node.stale_entry,
            forbids_gettxout: self.node.forbids_gettxout,
            blocks_read: &self.node.blocks_read,
            outputs_looked_up: &self.node.outputs_looked_up,
            copies_read: &self.node.copies_read,
            invents_above: self.node.invents_above,
            refuses: self.node.refuses,
            rejects: self.node.rejects,
            fault: self.node.fault,
            calls: &self.node.calls,
            next_move: &self.next_move,
            sent: Vec::new().into(),
        };
        tasks.retain(|task| task.is_urgent() || !self.is_slow);
        for task in tasks.drain(..) {
            let (calls_before, sent_before) = (node.calls.get(), node.sent.borrow().len());
            let blocks_before = node.blocks_read.get();
            let report = task.run(&self.signer, &self.disk, &node);
            let for_calls = self.node.delay * (node.calls.get() - calls_before);
            let for_broadcast = self.broadcast_time * u32::from(node.sent.borrow().len() > sent_before);
            let for_blocks = self.node.block_delay * (node.blocks_read.get() - blocks_before) as u32;
            self.late_reports.push((now + for_calls + for_broadcast + for_blocks, report));
        }
        let due = self.late_reports.extract_if(.., |(at, _)| *at <= now);
        due.for_each(|(_, report)| engine.finished(now, report));
        engine.tick(now);
        let effects = engine.take_effects();
        self.freezes +=
            effects.commands.iter().filter(|command| matches!(command, Command::FreezeDue(..))).count();
        effects.commands.into_iter().for_each(|command| command.apply(replica, now));
        *tasks = effects.tasks;
        self.milestones.extend(effects.milestones);
        node.sent.into_inner()
    }

    pub(super) fn receive(&mut self, now: Time, from: Address, message: Message, flying: &mut Flying) {
        if let Some((replica, ..)) = self.running.as_mut().filter(|_| !self.is_paused) {
            replica.receive(now, from, message);
            self.carry_out(now, flying);
        }
    }

    pub(super) fn carry_out(&mut self, now: Time, flying: &mut Flying) {
        let Some((replica, engine, _)) = &mut self.running else { return };
        loop {
            let effects = replica.take_effects();
            let (mut actions, mut rows) = (effects.now, Vec::new());
            let has_writes = !effects.writes.is_empty();
            for write in effects.writes {
                self.writes += 1;
                let write = self.disk.image.apply(write.change);
                let Some(record) = write.channel else { continue };
                rows.extend(write.history.into_iter().map(|row| (record.id, row)));
                engine.changed(record);
            }
            if has_writes || !effects.after_flush.is_empty() {
                let end = if has_writes { now + self.flush_time } else { now };
                self.flushes.push_back((end, rows, effects.after_flush));
            }
            while let Some((_, rows, waiting)) = self.flushes.pop_front_if(|(end, ..)| *end <= now) {
                self.disk.history.extend(rows.into_iter().map(|(id, row)| ((id, row.number, row.seq), row)));
                actions.extend(waiting);
            }
            if !has_writes && actions.is_empty() {
                return;
            }
            for action in actions {
                let (send, outcome) = match action {
                    Action::Send(to, message) => (Some((to, message)), None),
                    Action::Run(job) => job.run(&self.signer, &self.disk),
                    Action::Mark(_) => (None, None),
                    Action::Notify(notice) => {
                        engine.notice(now, notice);
                        continue;
                    }
                };
                flying.extend(send.map(|(to, message)| (Address::Replica(self.index), to, message)));
                outcome.into_iter().for_each(|outcome| replica.finished(now, outcome));
            }
        }
    }
}
