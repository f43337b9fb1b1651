//! Five replicas and some writers, joined by a network that delivers at once unless a test says no.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bitcoin::{ScriptBuf, WPubkeyHash, hashes::Hash};
use channel::{ChannelName, HistoryRow, Step};
use counterparty::Peer;
use signer::{Seed, Signer};

use self::prelude::*;
use crate::bucket::Bucket;

/// The protocol, and both sides that speak it.
pub mod prelude {
    pub use quorum::*;
    pub use quorumwatch_consensus::*;
    pub use writer::*;
}

pub const A: ChannelName = ChannelName::of_first_node(0xa);
pub const B: ChannelName = ChannelName::of_first_node(0xb);
pub const HEIGHT: u32 = 500;
/// For a message that a test makes up, to a cluster from [`Bench::new`].
pub const HEAD: Head = Head {
    queue_us: 0,
    node: None,
    birth: Some(Birth::FIRST_RELEASE),
    writer: None,
    vector: Vector([Incarnation { counter: 0, random: 0 }; 5]),
};

#[derive(Clone, Default)]
pub struct Disk {
    pub image: Image,
    pub history: BTreeMap<(ChannelName, u64, u64), HistoryRow>,
    pub gaps: GapList,
    pub values: BTreeMap<ValueName, Value>,
    /// Any other put that has no bytes here fails to be read.
    pub damaged_values: Vec<ValueSummary>,
    /// While it is set, no row can be read.
    pub reads_fail: bool,
    pub rows_written: usize,
    pub adopted: Adopted,
}

/// Jobs close gaps through a shared reference.
#[derive(Default)]
pub struct GapList(Mutex<Gaps>);

impl GapList {
    pub fn lock(&self) -> MutexGuard<'_, Gaps> {
        self.0.lock().unwrap()
    }
}

impl Clone for GapList {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}

/// Shipments that a job has stored, and that the bench has yet to move into the history.
#[derive(Default)]
pub struct Adopted {
    shipments: Mutex<Vec<Shipment>>,
    pub rows: usize,
    pub fails: bool,
}

impl Clone for Adopted {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl History for Disk {
    /// A hundred HTLCs at a time, so that a short history takes several shipments.
    fn pack(&self, wanted: Gap, _: usize) -> Option<Shipment> {
        let (channel, from) = wanted.first;
        let (mut rows, gap) = self.page_from(channel, from, 100);
        let after_last = rows.last().map(|row| (row.number, row.seq + 1))?;
        let end = gap.map_or(wanted.end, |gap| gap.first.min(wanted.end)).1.min(after_last);
        rows.retain(|row| (row.number, row.seq) < end);
        Some(Shipment { channel, from, end, pages: borsh::to_vec(&rows).unwrap() })
    }

    fn adopt(&self, shipments: &[Shipment]) -> bool {
        self.adopted
            .shipments
            .lock()
            .unwrap()
            .extend(shipments.iter().filter(|_| !self.adopted.fails).cloned());
        !self.adopted.fails
    }

    fn page_from(&self, id: ChannelName, from: Place, max_htlcs: usize) -> HistoryPage {
        match self.reads_fail {
            true => (Vec::new(), Some(Gap::rest_of(id, from))),
            false => {
                (self.rows_from(id, from, max_htlcs), self.gaps.lock().first_within(Gap::rest_of(id, from)))
            }
        }
    }

    fn page_for_mending(&self, id: ChannelName, from: Place, max_htlcs: usize) -> (HistoryPage, bool) {
        (self.page_from(id, from, max_htlcs), self.reads_fail)
    }

    fn value(&self, name: ValueName) -> Result<Option<Value>, Unreadable> {
        let unreadable = |put| {
            if self.damaged_values.contains(put) {
                Unreadable::Damaged(*put)
            } else {
                Unreadable::Failed(*put)
            }
        };
        self.image
            .values
            .get(name)
            .map(|put| self.values.get(&name).cloned().ok_or_else(|| unreadable(put)))
            .transpose()
    }

    fn mended(&self, era: u64, gap: Gap) {
        let mut gaps = self.gaps.lock();
        if gaps.era == era {
            gaps.close(gap);
        }
    }

    fn rows_from(&self, id: ChannelName, from: (u64, u64), mut max_htlcs: usize) -> Vec<HistoryRow> {
        let rows = self.history.range((id, from.0, from.1)..=(id, u64::MAX, u64::MAX)).map(|(_, row)| row);
        let fits = |row: &&HistoryRow| {
            let left = max_htlcs;
            max_htlcs = left.saturating_sub(row.htlcs.len());
            left > 0
        };
        rows.take_while(fits).cloned().collect()
    }

    fn rows_back(&self, _: ChannelName, _: (u64, u64), _: usize) -> Vec<HistoryRow> {
        unreachable!("only claims read history backwards")
    }
}

/// What a watcher with a current chain and an ample fee wallet reports.
const COVER: Cover = Cover {
    held_sat: u64::MAX,
    needed_sat: 0,
    close_sat: 0,
    htlcs_sat: 0,
    prices: policy::Prices::at_sat_vb(0),
    least_htlc_sat: 0,
    slots: 0,
    padding_prices: policy::Prices::at_sat_vb(0),
    age_ms: 0,
};

/// A client that waits for no answer.
const NOBODY: Address = Address::Client(u64::MAX);

type Filter = Box<dyn Fn(Address, Address, &Message) -> bool>;

pub struct Bench {
    pub now: Time,
    /// What the wall clocks show. It stands still unless a test moves it, since no promise may rest on it.
    pub wall_clock: Duration,
    pub disks: [Disk; 5],
    /// Without one, the operator attests every whole store at its start, so that any image passes.
    pub bucket: Option<Bucket>,
    pub replicas: [Option<Replica>; 5],
    /// What each has last told its watcher.
    pub is_saving: [bool; 5],
    pub writers: Vec<Writer>,
    pub peers: BTreeMap<ChannelName, Peer>,
    /// What the filter has stopped, which a test may deliver late.
    pub held: Vec<(Address, Address, Message)>,
    /// The jobs that replicas drop instead of running, as an overloaded one may.
    pub sheds: fn(&Job) -> bool,
    passes: Filter,
    pub signers: [Arc<Signer>; 5],
    /// The keys of the newest birth.
    pub keys: Arc<Signer>,
    flying: VecDeque<(Address, Address, Message)>,
    results: BTreeMap<Ticket, Result<Reply, Error>>,
    starts: u64,
    silenced: usize,
}

pub fn new_signer(index: u8) -> Arc<Signer> {
    Arc::new(Signer::new(&Seed([7; 32]), index, ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros())))
}

impl Bench {
    /// A cluster of the first release's birth, with writer 0 connected, and channels `A` and `B` open.
    pub fn new() -> Self {
        let mut disk = Disk::default();
        disk.image.meta.birth = Some(Birth::FIRST_RELEASE);
        let mut bench = Self::on(disk);
        bench.new_writer();
        bench.open(A);
        bench.open(B);
        bench.wait(100);
        bench
    }

    pub fn empty() -> Self {
        Self::on(Disk::default())
    }

    fn on(disk: Disk) -> Self {
        let mut bench = Self {
            now: Time::ZERO,
            wall_clock: Duration::ZERO,
            disks: Default::default(),
            bucket: None,
            replicas: Default::default(),
            is_saving: [false; 5],
            writers: Vec::new(),
            peers: BTreeMap::new(),
            held: Vec::new(),
            sheds: |_| false,
            passes: Box::new(|_, _, _| true),
            signers: [0, 1, 2, 3, 4].map(new_signer),
            keys: new_signer(0),
            flying: VecDeque::new(),
            results: BTreeMap::new(),
            starts: 0,
            silenced: 0,
        };
        replicas().for_each(|index| bench.restore(index, disk.clone()));
        replicas().for_each(|index| bench.show_chain(index, HEIGHT));
        bench
    }

    pub fn lineages(&self) -> [Lineage; 5] {
        self.replicas.each_ref().map(|replica| replica.as_ref().unwrap().lineage())
    }

    pub fn found(&mut self, founders: Vector) {
        self.request(FOUNDER, Request::Found(founders.into()));
    }

    pub fn bootstrap(&mut self) -> Birth {
        let Ok(Bootstrap::Found(founders)) = Bootstrap::of(&self.lineages()) else { panic!("not all empty") };
        self.found(founders);
        self.wait_until(|bench| replicas().all(|index| bench.status(index).trust == Trust::Trusted));
        self.keys = self.signers[0].clone();
        self.status(0).birth.unwrap()
    }

    pub fn signer(&self) -> &Signer {
        &self.keys
    }

    pub fn date(&self) -> Date {
        Date::after_start(self.wall_clock)
    }

    pub fn start(&mut self, index: u8, condition: Condition) {
        self.starts += 1;
        let at = usize::from(index);
        self.signers[at] = new_signer(index);
        let (signer, image) = (self.signers[at].clone(), self.disks[at].image.clone());
        let mut replica = Replica::new(index, signer, image, condition, self.starts, self.now, self.date());
        if self.bucket.is_some() {
            replica.set_marks(MARK_EVERY);
        } else if condition == Condition::Unproven {
            let attest = Decision::Attest { run: replica.status(self.now).recovery.run.unwrap() };
            let body = Body::Request(Request::Decide(attest));
            replica.receive(self.now, NOBODY, Message { id: 0, head: Head::default(), body });
        }
        self.replicas[at] = Some(replica);
    }

    pub fn restore(&mut self, index: u8, disk: Disk) {
        let condition = if disk.image == Image::default() { Condition::Blank } else { Condition::Unproven };
        self.disks[usize::from(index)] = disk;
        self.start(index, condition);
    }

    pub fn kill(&mut self, index: u8) {
        self.replicas[usize::from(index)] = None;
    }

    /// Sends a request from a client that waits for no answer.
    pub fn request(&mut self, index: u8, request: Request) {
        let message = Message { id: 0, head: Head::default(), body: Body::Request(request) };
        self.replicas[usize::from(index)].as_mut().unwrap().receive(self.now, NOBODY, message);
        self.deliver();
    }

    pub fn decide(&mut self, index: u8, decision: Decision) {
        self.request(index, Request::Decide(decision));
    }

    /// The writers so far are heard no more.
    pub fn silence_writers(&mut self) {
        self.silenced = self.writers.len();
    }

    pub fn trusted(&self) -> Vec<u8> {
        replicas().filter(|index| self.status(*index).trust == Trust::Trusted).collect()
    }

    /// The operator's `replace`.
    pub fn replace(&mut self, index: u8) {
        self.decide(index, Decision::Replace { run: self.status(index).recovery.run.unwrap() });
    }

    pub fn show_chain(&mut self, index: u8, height: u32) {
        let replica = self.replicas[usize::from(index)].as_mut().unwrap();
        replica.set_chain(ChainStatus { height: Some(height), ..ChainStatus::default() });
    }

    pub fn new_writer(&mut self) -> usize {
        self.writer_of(A.node).unwrap()
    }

    pub fn writer_of(&mut self, node: channel::NodeId) -> Result<usize, Error> {
        self.starts += 1;
        let writer = self.writers.len();
        self.writers.push(Writer::new(Role::Node(node), self.starts, self.now));
        self.run(writer, Operation::Connect).map(|_| writer)
    }

    pub fn pass_only(&mut self, passes: impl Fn(Address, Address, &Message) -> bool + 'static) {
        self.passes = Box::new(passes);
    }

    /// Only these replicas are reached, by each other and by writers.
    pub fn connect_only(&mut self, side: &'static [u8]) {
        let inside = |address| !matches!(address, Address::Replica(index) if !side.contains(&index));
        self.pass_only(move |from, to, _| from == to || (inside(from) && inside(to)));
    }

    pub fn heal(&mut self) {
        self.connect_only(&[0, 1, 2, 3, 4]);
    }

    pub fn deliver_held(&mut self) {
        self.flying.extend(self.held.drain(..));
    }

    pub fn opening(&mut self, id: ChannelName) -> Step {
        let peer = Peer::named(id.id.0, id, self.signer().basepoints(id), true);
        let step = peer.state().step(self.signer().commitment_point(id, 0));
        self.peers.insert(id, peer);
        step
    }

    pub fn open(&mut self, id: ChannelName) {
        let step = self.opening(id);
        self.save(0, id, step).unwrap();
    }

    pub fn next_step(&mut self, id: ChannelName, htlcs: usize) -> Step {
        let state = self.peers.get_mut(&id).unwrap().advance(htlcs, 1000);
        state.step(self.signer().commitment_point(id, state.number()))
    }

    /// Saves the channel's next state, and checks the secret and the signatures.
    pub fn advance(&mut self, writer: usize, id: ChannelName, htlcs: usize) {
        let step = self.next_step(id, htlcs);
        let saved = self.save(writer, id, step).unwrap();
        self.check(id, &saved);
    }

    pub fn check(&self, id: ChannelName, saved: &Saved) {
        let state = self.peers[&id].state();
        let (revoked, secret) = saved.secret.unwrap();
        assert_eq!(revoked + 1, state.number());
        assert_eq!(secret.point(), Some(self.signer().commitment_point(id, revoked)));
        assert!(saved.secret_point == secret.point());
        state.verify(saved.signatures.as_ref().unwrap()).unwrap();
    }

    pub fn save(&mut self, writer: usize, channel: ChannelName, step: Step) -> Result<Saved, Error> {
        match self.run(writer, Operation::Update { channel, step })? {
            Reply::Saved(saved) => Ok(saved),
            other => panic!("{other:?}"),
        }
    }

    /// The number of our commitment that the channel froze at.
    pub fn close(&mut self, writer: usize, channel: ChannelName) -> Result<u64, Error> {
        match self.run(writer, Operation::Close { channel, within_blocks: 6, closing: None })? {
            Reply::Frozen { holder_number, .. } => Ok(holder_number.unwrap()),
            other => panic!("{other:?}"),
        }
    }

    pub fn submit(&mut self, writer: usize, operation: Operation) -> Ticket {
        self.writers[writer].submit(self.now, operation)
    }

    pub fn run(&mut self, writer: usize, operation: Operation) -> Result<Reply, Error> {
        let ticket = self.submit(writer, operation);
        self.result(ticket)
    }

    pub fn result(&mut self, ticket: Ticket) -> Result<Reply, Error> {
        for _ in 0..20_000 {
            self.deliver();
            if let Some(result) = self.results.remove(&ticket) {
                return result;
            }
            self.wait(1);
        }
        panic!("the operation never ended");
    }

    pub fn has_ended(&self, ticket: Ticket) -> bool {
        self.results.contains_key(&ticket)
    }

    pub fn wait(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.step(Duration::from_millis(1)));
    }

    /// Passes a long time in coarse steps.
    pub fn idle(&mut self, time: Duration) {
        let step = Duration::from_millis(100);
        (0..time.as_millis() / step.as_millis()).for_each(|_| self.step(step));
    }

    pub fn step(&mut self, time: Duration) {
        self.now += time;
        let measure = || {
            Some(quorum::WalletMeasure {
                common: COVER,
                needs: Default::default(),
                slots: Default::default(),
            })
        };
        self.replicas.iter_mut().flatten().for_each(|replica| replica.set_cover(self.now, measure()));
        self.replicas.iter_mut().flatten().for_each(|replica| replica.tick(self.now));
        let due = self.writers.iter_mut().filter(|writer| writer.poll_timeout() <= self.now);
        due.for_each(|writer| writer.tick(self.now));
        self.deliver();
    }

    pub fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let give_up = self.now + Duration::from_secs(20);
        while !is_done(self) {
            assert!(self.now < give_up, "it never happened");
            self.wait(1);
        }
    }

    pub fn record(&self, index: u8, id: ChannelName) -> &Channel {
        &self.disks[usize::from(index)].image.channels[&id]
    }

    pub fn status(&self, index: u8) -> Status {
        self.replicas[usize::from(index)].as_ref().unwrap().status(self.now)
    }

    /// Runs until no message is in flight.
    pub fn deliver(&mut self) {
        loop {
            replicas().for_each(|index| self.carry_out(index));
            for (number, writer) in (0..).zip(&mut self.writers) {
                self.results.extend(writer.take_results());
                for (set, message) in writer.take_sends() {
                    let from = Address::Client(number);
                    self.flying.extend(set.iter().map(|to| (from, Address::Replica(to), message.clone())));
                }
            }
            match self.flying.pop_front() {
                None => return,
                Some((_, NOBODY, _)) => {}
                Some((Address::Client(from), ..)) if from < self.silenced as u64 => {}
                Some((from, to, message)) if !(self.passes)(from, to, &message) => {
                    assert!(self.held.len() < 1 << 20, "messages go round without end");
                    self.held.push((from, to, message))
                }
                Some((from, to, message)) => self.hand_over(from, to, message),
            }
        }
    }

    pub fn hand_over(&mut self, from: Address, to: Address, message: Message) {
        match (from, to) {
            (_, Address::Replica(to)) => {
                if let Some(replica) = &mut self.replicas[usize::from(to)] {
                    replica.receive(self.now, from, message);
                }
            }
            (Address::Replica(from), Address::Client(to)) => {
                self.writers[to as usize].receive(self.now, from, message);
            }
            _ => unreachable!("writers do not talk to each other"),
        }
    }

    fn carry_out(&mut self, index: u8) {
        let at = usize::from(index);
        let (Some(replica), disk) = (&mut self.replicas[at], &mut self.disks[at]) else { return };
        loop {
            let Effects { writes, now, after_flush } = replica.take_effects();
            if writes.is_empty() && now.is_empty() && after_flush.is_empty() {
                return;
            }
            for write in writes {
                // Replaying the change, not copying the record, shows that the log alone is enough.
                let replayed = disk.image.apply(write.change);
                assert_eq!(replayed.channel, write.channel);
                if let Change::Gap(gap) = replayed.change {
                    disk.gaps.lock().open([gap]);
                }
                if let Change::DamagedValue(value) = replayed.change {
                    disk.values.remove(&value.id);
                    disk.damaged_values.push(value);
                }
                disk.values.extend(replayed.value.map(|value| (value.id, value)));
                disk.rows_written += replayed.history.len();
                for row in replayed.history {
                    disk.history.insert((replayed.change.channel().unwrap(), row.number, row.seq), row);
                }
            }
            for action in now.into_iter().chain(after_flush) {
                let (send, outcome) = match action {
                    Action::Send(to, message) => (Some((to, message)), None),
                    Action::Run(job) if (self.sheds)(&job) => {
                        let refusals = job.shed().into_iter();
                        self.flying
                            .extend(refusals.map(|(to, refusal)| (Address::Replica(index), to, refusal)));
                        (None, None)
                    }
                    Action::Run(job) => job.run(&self.signers[at], disk),
                    Action::Notify(Notice::Saving(is_saving)) => {
                        self.is_saving[at] = is_saving;
                        (None, None)
                    }
                    Action::Notify(_) => (None, None),
                    Action::Mark(request) => {
                        let id = request.id;
                        if let Some(reply) = self.bucket.as_mut().unwrap().serve(request) {
                            replica.marked(self.now, id, reply);
                        }
                        (None, None)
                    }
                };
                for Shipment { channel, pages, .. } in disk.adopted.shipments.get_mut().unwrap().drain(..) {
                    let rows: Vec<HistoryRow> = borsh::from_slice(&pages).unwrap();
                    disk.adopted.rows += rows.len();
                    disk.history.extend(rows.into_iter().map(|row| ((channel, row.number, row.seq), row)));
                }
                self.flying.extend(send.map(|(to, message)| (Address::Replica(index), to, message)));
                outcome.into_iter().for_each(|outcome| replica.finished(self.now, outcome));
            }
        }
    }
}

pub fn is_request(message: &Message, wanted: fn(&Request) -> bool) -> bool {
    matches!(&message.body, Body::Request(request) if wanted(request))
}

pub fn with_bad_signature(mut step: Step) -> Step {
    Arc::make_mut(step.holder.as_mut().unwrap()).counterparty_signatures.commitment.0[40] ^= 1;
    step
}
