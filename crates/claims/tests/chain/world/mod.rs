//! A cluster, its node, the counterparties and a chain, all in one thread.

mod audit;
mod channels;
mod machine;
mod moving;
pub mod payments;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid, WPubkeyHash};
use bitcoind::Rejection;
use channel::{ChannelName, NodeId};
use policy::{MassClose, Prices};
use quorum::{Address, ChainStatus, Condition, Event, Message, Role, Time, replicas};
use quorumwatch_claims::Reserve;
use signer::{Seed, Signer};
use simchain::Chain;
use writer::{Error, Operation, Reply, Ticket, Writer};

pub use self::channels::{Remote, without_anchors};
pub use self::machine::{Disk, Machine};

const STEP: Duration = Duration::from_millis(5);
/// The time between blocks.
pub const BLOCK_MS: u64 = 1000;

pub struct World {
    pub now: Time,
    pub chain: Chain,
    pub machines: [Machine; 5],
    pub writers: Vec<Writer>,
    pub remotes: BTreeMap<ChannelName, Remote>,
    /// Every package that a replica sent.
    pub sent: Vec<Sent>,
    /// What the newest writer was told.
    pub events: Vec<Event>,
    /// The same, with the node that was told.
    pub told: Vec<(NodeId, Event)>,
    /// The node that calls are made for, and that of each writer.
    node: NodeId,
    writers_nodes: Vec<NodeId>,
    /// Replicas reach each other, and writers reach them, only within this set.
    pub connected: Vec<u8>,
    /// The messages that are lost even so.
    pub drops: fn(&Message) -> bool,
    /// The outputs that exist in no block.
    minted: BTreeMap<OutPoint, TxOut>,
    flying: VecDeque<(Address, Address, Message)>,
    results: BTreeMap<(usize, Ticket), Result<Reply, Error>>,
    starts: u64,
}

pub struct Sent {
    pub by: u8,
    pub package: Vec<Transaction>,
    pub outcome: Result<(), Rejection>,
}

impl World {
    pub fn new() -> Self {
        Self::with_wallet(&[Reserve::COIN_SAT; 60])
    }

    /// It insures only 75 sat/vB, and no padding. Each coin is so much larger that it wins at that rate what this sum would pay for.
    pub fn insuring_least(coins_sat: &[u64]) -> Self {
        let coins = Vec::from_iter(coins_sat.iter().map(|sat| sat * Prices::TO_WIN_PERCENT / 100 + 2_000));
        let mut world = Self::on(Chain::without_script_checks(), &coins).without_padding();
        world.insure(MassClose { feerate_sat_vb: MassClose::LEAST_INSURED_SAT_VB, ..MassClose::default() });
        world.wait(1_000);
        world
    }

    pub fn with_wallet(coins_sat: &[u64]) -> Self {
        Self::on(Chain::new(), coins_sat)
    }

    pub fn on(chain: Chain, coins_sat: &[u64]) -> Self {
        Self::seeded(7, chain, coins_sat)
    }

    pub fn seeded(seed: u8, chain: Chain, coins_sat: &[u64]) -> Self {
        let sweep = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        let machine =
            |index| Machine::new(index, Arc::new(Signer::new(&Seed([seed; 32]), index, sweep.clone())));
        let mut world = Self {
            now: Time::ZERO,
            chain,
            machines: [0, 1, 2, 3, 4].map(machine),
            writers: Vec::new(),
            remotes: BTreeMap::new(),
            sent: Vec::new(),
            events: Vec::new(),
            told: Vec::new(),
            node: NodeId::FIRST,
            writers_nodes: Vec::new(),
            connected: replicas().collect(),
            drops: |_| false,
            minted: BTreeMap::new(),
            flying: VecDeque::new(),
            results: BTreeMap::new(),
            starts: 0,
        };
        for (vout, sat) in (u32::from(seed ^ 7) << 20..).zip(coins_sat) {
            let coin =
                TxOut { value: Amount::from_sat(*sat), script_pubkey: world.signer().fee_script().into() };
            world.mint(OutPoint { txid: Txid::hash(b"reserve"), vout }, coin);
        }
        world
            .machines
            .iter_mut()
            .for_each(|machine| machine.disk.image.meta.birth = Some(quorum::Birth::FIRST_RELEASE));
        replicas().for_each(|index| world.start(index, Condition::Unproven));
        world.new_writer();
        world.wait(500);
        world
    }

    pub fn signer(&self) -> &Signer {
        &self.machines[0].signer
    }

    pub fn machine(&mut self, index: u8) -> &mut Machine {
        &mut self.machines[usize::from(index)]
    }

    pub fn start(&mut self, index: u8, condition: Condition) {
        self.starts += 1;
        self.machines[usize::from(index)].start(condition, self.starts, self.now);
    }

    /// The operator says that the cluster was not rolled back, though this replica's real disk has stopped it.
    pub fn overrule(&mut self, index: u8) {
        self.wait(200);
        let word = quorum::Decision::Dismiss { run: self.full_status(index).recovery.run.unwrap() };
        let body = quorum::Body::Request(quorum::Request::Decide(word));
        let message = quorum::Message { id: 0, head: Default::default(), body };
        let (replica, ..) = self.machines[usize::from(index)].running.as_mut().unwrap();
        replica.receive(self.now, quorum::Address::Client(u64::MAX), message);
    }

    pub fn restart_all(&mut self) {
        replicas().for_each(|index| self.start(index, Condition::Witnessed));
    }

    pub fn change_sweep_address(&mut self) {
        let sweep = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"another"));
        for machine in &mut self.machines {
            machine.signer = Arc::new(Signer::new(&Seed([7; 32]), machine.index, sweep.clone()));
        }
        self.restart_all();
    }

    /// Until the replicas restart.
    pub fn promise_closes(&mut self, channels: u32) {
        let promised =
            self.machines.iter().find_map(|machine| Some(machine.running.as_ref()?.0.status(self.now)));
        self.insure(MassClose { channels, ..promised.unwrap().chain.mass_close });
    }

    /// Until the replicas restart.
    pub fn insure(&mut self, mass_close: MassClose) {
        let engines = self.machines.iter_mut().filter_map(|machine| Some(&mut machine.running.as_mut()?.1));
        engines.for_each(|engine| engine.set_mass_close(mass_close));
    }

    /// Admission keeps nothing against padding, so a wallet at its limit has nothing to spare.
    pub fn without_padding(mut self) -> Self {
        self.machines.iter_mut().for_each(|machine| machine.ignores_free_slots = true);
        let engines = self.machines.iter_mut().filter_map(|machine| Some(&mut machine.running.as_mut()?.1));
        engines.for_each(|engine| engine.ignore_free_slots());
        self
    }

    pub fn kill(&mut self, index: u8) {
        self.machine(index).running = None;
    }

    /// An outage that begins before the HTLCs come leaves the wallet's coins as they are.
    pub fn set_chain_outage(&mut self, is_out: bool) {
        self.machines.iter_mut().for_each(|machine| machine.reaches_chain = !is_out);
    }

    pub fn heal(&mut self) {
        self.connected = replicas().collect();
    }

    pub fn new_writer(&mut self) -> usize {
        self.starts += 1;
        let mut writer = Writer::new(Role::Node(self.node), self.starts, self.now);
        writer.subscribe();
        self.writers_nodes.truncate(self.writers.len());
        self.writers_nodes.push(self.node);
        self.writers.push(writer);
        self.run(Operation::Connect).unwrap();
        self.writers.len() - 1
    }

    /// From now on, channels are opened and calls are made for this node.
    pub fn act_as(&mut self, node: NodeId) {
        self.node = node;
        if !self.writers_nodes.contains(&node) {
            self.new_writer();
        }
    }

    pub fn state_delta(&mut self, blocks: u16) {
        self.writers.last_mut().unwrap().set_cltv_expiry_delta(blocks);
    }

    /// By the newest writer.
    pub fn submit(&mut self, operation: Operation) -> (usize, Ticket) {
        let writer = self.writers_nodes.iter().rposition(|node| *node == self.node).unwrap();
        (writer, self.writers[writer].submit(self.now, operation))
    }

    pub fn run(&mut self, operation: Operation) -> Result<Reply, Error> {
        let ticket = self.submit(operation);
        self.result(ticket)
    }

    pub fn result(&mut self, ticket: (usize, Ticket)) -> Result<Reply, Error> {
        for _ in 0..10_000 {
            self.deliver(usize::MAX);
            if let Some(result) = self.results.remove(&ticket) {
                return result;
            }
            self.step();
        }
        panic!("the operation never ended");
    }

    pub fn has_succeeded(&self, ticket: (usize, Ticket)) -> bool {
        self.results.get(&ticket).is_some_and(Result::is_ok)
    }

    pub fn height(&self) -> u32 {
        self.chain.tip().height
    }

    pub fn set_fees(&mut self, sat_vb: u32, floor: u32) {
        self.chain.set_feerate(FeeRate::from_sat_per_vb_u32(sat_vb), FeeRate::from_sat_per_vb_u32(floor));
    }

    /// Each block is followed by the time until the next.
    pub fn mine(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| self.leap(1));
    }

    /// Mines them all at one instant.
    pub fn leap(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| drop(self.chain.mine()));
        self.wait(BLOCK_MS);
    }

    pub fn status(&self, index: u8) -> ChainStatus {
        self.full_status(index).chain
    }

    pub fn full_status(&self, index: u8) -> quorum::Status {
        self.machines[usize::from(index)].running.as_ref().unwrap().0.status(self.now)
    }

    pub fn has_alarm(&self, words: &str) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Alarm { text, .. } if text.contains(words)))
    }

    pub fn wait(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.now < end {
            self.step();
        }
    }

    /// A task ends one step after it begins, so blocks and faults can fall between a claim's stages.
    pub fn step(&mut self) {
        self.now += STEP;
        self.chain.pass_time(self.now);
        self.writers.iter_mut().for_each(|writer| writer.tick(self.now));
        for machine in &mut self.machines {
            let sent = machine.step(self.now, &mut self.chain);
            self.sent.extend(sent);
        }
        self.deliver(usize::MAX);
    }

    /// Delivers at most this many messages.
    pub fn deliver(&mut self, limit: usize) {
        for machine in &mut self.machines {
            machine.carry_out(self.now, &mut self.flying);
        }
        for _ in 0..limit {
            for (number, writer) in self.writers.iter_mut().enumerate() {
                let results = writer.take_results().into_iter();
                self.results.extend(results.map(|(ticket, result)| ((number, ticket), result)));
                for event in writer.take_events() {
                    self.told.push((self.writers_nodes[number], event.clone()));
                    self.events.push(event);
                }
                for (set, message) in writer.take_sends() {
                    let from = Address::Client(number as u64);
                    self.flying.extend(set.iter().map(|to| (from, Address::Replica(to), message.clone())));
                }
            }
            let Some((from, to, message)) = self.flying.pop_front() else { return };
            let is_cut =
                |address| matches!(address, Address::Replica(index) if !self.connected.contains(&index));
            match (from, to) {
                _ if (self.drops)(&message) || (from != to && (is_cut(from) || is_cut(to))) => {}
                (_, Address::Replica(to)) => {
                    self.machines[usize::from(to)].receive(self.now, from, message, &mut self.flying);
                }
                (_, Address::Client(u64::MAX)) => {}
                (Address::Replica(from), Address::Client(to)) => {
                    self.writers[to as usize].receive(self.now, from, message);
                }
                _ => unreachable!("writers do not talk to each other"),
            }
        }
    }

    pub fn mint(&mut self, outpoint: OutPoint, output: TxOut) {
        self.minted.insert(outpoint, output.clone());
        self.chain.fund([(outpoint, output)]);
    }
}
