//! A run in which the cluster is mostly well, and the channel peer is out for our money.
//!
//! [`plots`] sets the channels up, [`peer`] attacks between blocks, [`stakes`] judges what we keep and when,
//! [`fees`] judges what each transaction pays, and [`outcome`] what they come to.
//! The judges know the stated budget, and nothing of the claims engine.

mod fees;
mod outcome;
mod peer;
mod plots;
mod short_wallet;
mod stakes;

use std::{collections::BTreeSet, mem, time::Duration};

use bitcoin::{FeeRate, Transaction, Txid};
use channel::ChannelName;
use claims::CallFault;
use quorum::{ReplicaSet, Time, replicas};
use simchain::{Chain, Node};

use self::{
    fees::Spending,
    peer::Attacker,
    plots::Front,
    short_wallet::Quiet,
    stakes::{Claim, Stake},
};
use super::{ChainPlan, Nodes, OnChain, nodes::Estimates};
use crate::{
    dice::ms,
    network::{Weather, parties},
    world::World,
};

const SAT_PER_VB: [u32; 6] = [2, 3, 8, 20, 50, 150];
/// What a miner that is in with the peer makes one block ask.
const DEAR_SAT_PER_VB: u64 = 1_000;
/// Small enough for the peer to flood.
const SMALL_MEMPOOL_VB: u64 = 30_000;
const STEP: Duration = ms(100);
/// Between blocks, once the peer is done: time for a sender to see what happened and answer.
const USUAL_PATIENCE: Duration = ms(1_200);
/// The same while a claim that we can afford is due and losing: time for every stand-in too.
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// Until a replica that has restarted is surely at work again, or passed over.
const RESTART: Duration = Duration::from_secs(3);
/// Past every expiry of a plot.
const MOST_BLOCKS: u32 = 40;

#[derive(Clone, Copy, PartialEq)]
pub enum Wallet {
    Ample,
    Short,
}

struct Siege<'w> {
    world: &'w mut World,
    wallet: Wallet,
    quiet: Option<Quiet>,
    nodes: Nodes,
    away: ReplicaSet,
    fronts: Vec<Front>,
    stakes: Vec<Stake>,
    /// The channels that the peer has tried to make us close, and that have to stay open.
    bystanders: Vec<ChannelName>,
    mined: BTreeSet<Txid>,
    attacker: Attacker,
    spending: Spending,
    sat_per_vb: u32,
    floor: u32,
    last_block_sat_per_vb: u32,
    /// The last block, move of the peer's or restart.
    disturbed_at: Time,
}

impl World {
    /// Takes the place of [`World::run`]. Of the seed's plan it keeps only the speed of the machines.
    pub fn besiege(&mut self, wallet: Wallet, fault: Option<CallFault>) {
        let mut nodes = Nodes::draw(&mut self.dice);
        let mut mempool_vb = self.dice.percent(40).then_some(SMALL_MEMPOOL_VB);
        if wallet == Wallet::Short {
            (nodes, mempool_vb) = (nodes.with_exact_estimates(), None);
        }
        nodes.settings.iter_mut().for_each(|node| node.mempool_vb = mempool_vb);
        note!(self.record, "SIEGE {nodes:?}");
        let plan = ChainPlan { nodes: Some(nodes), lump_sum: false, ..ChainPlan::draw(&mut self.dice) };
        self.chain = Some(OnChain::new(plan, self.signer.fee_script()));
        (self.plan.weather, self.plan.clocks_drift, self.plan.tick) = (Weather::CALM, false, ms(20));
        self.start_all();
        self.form_cluster();
        self.wait_for("every request ends", |world| world.all_answered());
        self.plan.storm = Duration::ZERO;
        if let Some(fault) = fault {
            let index = self.dice.replica();
            note!(self.record, "FAULT {fault:?} at the node of r{index}");
            self.on_chain().failing = Some((index, fault));
        }
        let mut siege = Siege {
            wallet,
            quiet: None,
            nodes,
            away: ReplicaSet::default(),
            fronts: Vec::new(),
            stakes: Vec::new(),
            bystanders: Vec::new(),
            mined: BTreeSet::new(),
            attacker: Attacker::draw(&mut self.dice),
            spending: Spending::default(),
            sat_per_vb: 0,
            floor: 0,
            last_block_sat_per_vb: 0,
            disturbed_at: self.now,
            world: self,
        };
        siege.run();
    }
}

impl Siege<'_> {
    fn run(&mut self) {
        self.world.record.hit("siege", self.nodes.estimates.name());
        self.change_fees();
        self.mine();
        self.lay_plots();
        if self.wallet == Wallet::Short {
            self.quiet = self.shorten_wallet();
        }
        if self.world.dice.percent(30) {
            self.away = self.world.dice.replicas(1..3);
            self.world.separate(parties(self.away), Time::MAX);
            self.world.record.hit("siege", "replicas away");
            self.world.run_for(USUAL_PATIENCE);
        }
        // Our transactions stay in our nodes' mempools, and no miner takes them.
        let mut deaf_blocks = if self.world.dice.percent(8) { self.world.dice.within(3..13) } else { 0 };
        for round in 0..MOST_BLOCKS {
            self.skip_to_first_claim();
            if self.world.record.has_failed() || self.is_over() {
                break;
            }
            let is_deaf = deaf_blocks > 0 && round > 0;
            deaf_blocks -= u32::from(is_deaf);
            self.block(round, is_deaf);
        }
        self.count_stakes();
        self.compare_with_waiting();
        self.claim_quiet_htlcs();
    }

    fn block(&mut self, round: u32, is_deaf: bool) {
        self.disturbed_at = self.disturbed_at.max(self.world.now);
        let fees_move = self.wallet == Wallet::Ample;
        let has_risen = fees_move && self.world.dice.percent(12) && self.change_fees();
        if self.world.dice.percent(5) {
            self.restart_a_replica();
        }
        self.attacker.plan_block(&mut self.world.dice, round, self.world.now);
        let claims = self.wait_for_block(is_deaf);
        self.check_one_budget();
        let is_dear = fees_move && !is_deaf && self.takes_dear_block();
        let is_fair = !is_deaf && !is_dear && (!has_risen || self.nodes.foresee_a_rise());
        if is_deaf {
            self.world.record.hit("siege", "a block ignores us");
            note!(self.world.record, "BLOCK that ignores us");
            self.chain_mut().reorg(0).expect("no block is replaced");
        } else if is_dear {
            self.world.set_fees(DEAR_SAT_PER_VB as u32, self.floor);
            self.mine();
            self.world.set_fees(self.sat_per_vb, self.floor);
            self.spending.dear_block = Some(self.height());
        } else {
            self.mine();
        }
        self.spending.block_mined();
        self.judge_block(&claims, is_fair);
        self.check_reservation();
    }

    fn mine(&mut self) {
        self.count_fees();
        self.last_block_sat_per_vb = self.sat_per_vb;
        self.mined.extend(self.chain().next_block());
        self.world.mine();
    }

    /// Once in a siege at most. It takes estimates that stay as they were: a lagging one would repeat it later.
    fn takes_dear_block(&mut self) -> bool {
        let has_estimates =
            !matches!(self.nodes.estimates, Estimates::Missing | Estimates::Blind | Estimates::Lagging);
        let is_dear = has_estimates && self.spending.dear_block.is_none() && self.world.dice.percent(4);
        if is_dear {
            self.world.record.hit("siege", "one block is dear");
        }
        is_dear
    }

    /// Lets the peer make its moves, and the replicas answer the last. Returns what is then left to claim.
    fn wait_for_block(&mut self, is_deaf: bool) -> Vec<Claim> {
        loop {
            self.peer_acts();
            self.world.run_for(STEP);
            let sent = mem::take(&mut self.world.on_chain().sent);
            self.note_market();
            sent.iter().for_each(|sent| self.judge_fee(sent));
            let claims = self.claims();
            self.check_evictions(&claims);
            let losing = || claims.iter().filter(|claim| claim.is_worth_it && !claim.is_winning);
            let patience = match losing().next() {
                None if is_deaf => STEP * 2 + self.nodes.round_trip(),
                None => STEP * 2,
                Some(_) if !is_deaf && losing().any(Claim::is_owed) => {
                    LONGEST_PATIENCE + self.nodes.round_trip()
                }
                Some(_) => USUAL_PATIENCE + self.nodes.round_trip(),
            };
            let has_rested = self.attacker.is_done() && self.world.now >= self.disturbed_at + patience;
            if has_rested || self.world.record.has_failed() {
                return claims;
            }
        }
    }

    /// Returns whether they rose.
    fn change_fees(&mut self) -> bool {
        let rate =
            self.world.dice.pick(if self.wallet == Wallet::Short { &SAT_PER_VB[3..] } else { &SAT_PER_VB });
        self.floor = self.world.dice.pick(&[1, 1, rate / 2]);
        self.world.set_fees(rate, self.floor);
        let has_risen = rate > mem::replace(&mut self.sat_per_vb, rate);
        self.note_market();
        has_risen
    }

    fn restart_a_replica(&mut self) {
        let (index, until) = (self.world.dice.replica(), self.world.now + self.world.dice.up_to(ms(500)));
        note!(self.world.record, "FAULT Crash r{index}");
        self.world.record.hit("siege", "a replica restarts");
        self.world.stop(index, until);
        self.disturbed_at = until + RESTART;
    }

    fn chain(&self) -> &Chain {
        &self.world.chain.as_ref().expect("a siege has a chain").chain
    }

    fn chain_mut(&mut self) -> &mut Chain {
        &mut self.world.on_chain().chain
    }

    fn height(&self) -> u32 {
        self.chain().tip().height
    }

    /// The nodes of the replicas that can act.
    fn our_nodes(&self) -> impl Iterator<Item = Node<'_>> {
        replicas().filter(|index| !self.away.contains(*index)).map(|index| self.chain().node(index))
    }

    /// What gets through every node of ours and into a block, in sat/vB.
    fn clearing_rate(&self) -> u64 {
        let floors = self.our_nodes().map(|node| node.mempool_info().floor).map(FeeRate::to_sat_per_vb_ceil);
        floors.fold(self.sat_per_vb.into(), u64::max) + 1
    }
}

fn vsize(transaction: &Transaction) -> u64 {
    transaction.weight().to_vbytes_ceil()
}
