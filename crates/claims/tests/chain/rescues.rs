//! One engine on what is left of a cluster's records.

use std::cell::Cell;

use bitcoin::{OutPoint, Transaction};
use channel::Direction::{self, Offered, Received};
use channel::{ChannelName, HistoryRow};
use counterparty::Routed;
use quorum::{Channel, Fact, History, Place, Time};
use quorumwatch_claims::{Records, Report, Rescue, SimulatedNode};
use signer::{Seed, Signer};

use crate::world::World;

const SAT: u64 = 50_000;

struct Recovery {
    rescue: Rescue,
    reports: Vec<Report>,
    now: Time,
    history_reads: Cell<u32>,
}

struct Counted<'a>(&'a dyn History, &'a Cell<u32>);

impl History for Counted<'_> {
    fn rows_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.1.update(|reads| reads + 1);
        self.0.rows_from(channel, from, max_htlcs)
    }

    fn rows_back(&self, channel: ChannelName, through: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.0.rows_back(channel, through, max_htlcs)
    }
}

impl Recovery {
    fn new(world: &mut World, stored: &[Channel]) -> Self {
        (0..5).for_each(|index| world.kill(index));
        let signer = Signer::new(&Seed([7; 32]), 0, world.signer().sweep_script().into());
        let mut records = Records::default();
        stored.iter().for_each(|record| records.add_stored(&signer, record));
        Self {
            rescue: Rescue::new(signer, records, &[]),
            reports: Vec::new(),
            now: Time::ZERO,
            history_reads: Cell::new(0),
        }
    }

    /// It runs for a while before each block.
    fn mine(&mut self, world: &mut World, blocks: u32) {
        for _ in 0..blocks {
            for _ in 0..300 {
                self.now += Time::from_millis(10);
                let tasks = self.rescue.tick(self.now, self.reports.drain(..)).tasks;
                let (node, disk) = (
                    SimulatedNode::new(Some(&mut world.chain)),
                    &Counted(&world.machines[0].disk, &self.history_reads),
                );
                self.reports
                    .extend(tasks.into_iter().map(|task| task.run(self.rescue.signer(), disk, &node)));
            }
            world.mine(1);
        }
    }
}

fn record(world: &mut World, id: ChannelName) -> Channel {
    world.wait(100);
    Channel::clone(&world.machines[0].disk.image.channels[&id])
}

fn is_htlc_ours(world: &World, close: &Transaction) -> bool {
    let vout = close.output.iter().position(|output| output.value.to_sat() == SAT).unwrap();
    let spender = world.chain.spender(OutPoint::new(close.compute_txid(), vout as u32));
    spender.is_some_and(|it| {
        it.block.is_some() && *it.transaction.output[0].script_pubkey == *world.signer().sweep_script()
    })
}

fn payment(world: &World, direction: Direction, blocks: u32) -> Routed {
    Routed { payment: 1, direction, amount_sat: SAT as u32, expiry: world.height() + blocks }
}

/// Saves a channel's first update, and returns the peer's commitment.
fn add(world: &mut World, id: ChannelName, htlc: Routed) -> counterparty::Published {
    let state = world.state(id).next_with(&[htlc]);
    state.publish(&world.save(id, world.step_to(&state)).unwrap().signatures.unwrap()).unwrap()
}

/// A replica copies a preimage to the other channels with its hash only after it has saved it.
#[test]
fn a_preimage_that_one_record_holds_claims_the_htlc_of_another() {
    let mut world = World::new();
    let (incoming, onward) = (world.open(), world.open());
    world.mine(2);
    let commitment = world.carry(incoming, &[world.htlc(Received, 1, SAT, 200)]).unwrap();
    world.carry(onward, &[world.htlc(Offered, 1, SAT, 150)]).unwrap();
    let without_preimage = record(&mut world, incoming);
    world.save_preimages(onward, [1]);
    let stored = [without_preimage, record(&mut world, onward)];
    let mut recovery = Recovery::new(&mut world, &stored);
    let close = world.publish_edited(incoming, &commitment);
    world.mine(1);
    recovery.mine(&mut world, 1);
    assert!(is_htlc_ours(&world, &close));
}

#[test]
fn a_preimage_is_found_on_a_channel_that_no_record_has() {
    for is_running in [false, true] {
        let mut world = World::new();
        let (incoming, onward) = (world.open(), world.open());
        world.mine(2);
        let [received, offered] = [payment(&world, Received, 200), payment(&world, Offered, 150)];
        let (payers, payees) = (add(&mut world, incoming, received), add(&mut world, onward, offered));
        let stored = [record(&mut world, incoming)];
        let mut recovery = Recovery::new(&mut world, &stored);
        world.give_to_miner([payers.tx.clone(), payees.tx.clone()]);
        world.mine(1);
        recovery.mine(&mut world, if is_running { 10 } else { 0 });
        world.give_to_miner(payees.second_stage(0, true));
        world.leap(50);
        recovery.mine(&mut world, 1);
        assert!(is_htlc_ours(&world, &payers.tx));
    }
}

#[test]
fn a_waiting_close_is_paid_for_if_a_channel_that_no_record_has_shows_the_preimage() {
    // The blocks that are left when the payee claims, and whether the recovery has run until then.
    let won = [(60, false), (60, true), (10, false), (10, true)].map(|(left, is_running)| {
        let mut world = World::new();
        let (incoming, onward) = (world.open(), world.open());
        world.mine(2);
        let [received, offered] = [payment(&world, Received, 70), payment(&world, Offered, 65)];
        let (payers, payees) = (add(&mut world, incoming, received), add(&mut world, onward, offered));
        let stored = [record(&mut world, incoming)];
        let mut recovery = Recovery::new(&mut world, &stored);
        world.set_fees(10, 1);
        world.chain.broadcast(std::slice::from_ref(&payers.tx)).unwrap();
        world.give_to_miner([payees.tx.clone()]);
        world.leap(68 - left);
        recovery.mine(&mut world, if is_running { 2 } else { 0 });
        assert!(!world.is_closed(incoming));
        world.give_to_miner(payees.second_stage(0, true));
        world.leap(left - 8);
        recovery.mine(&mut world, 8);
        is_htlc_ours(&world, &payers.tx)
    });
    assert_eq!(won, [true; 4]);
}

#[test]
fn a_preimage_is_read_from_the_mempool_on_a_close_that_is_newer_than_its_record() {
    let mut world = World::on(simchain::Chain::without_script_checks(), &[250_000; 60]);
    let (incoming, onward) = (world.open(), world.open());
    world.mine(2);
    let old = record(&mut world, onward);
    let [received, offered] = [payment(&world, Received, 200), payment(&world, Offered, 150)];
    let (payers, payees) = (add(&mut world, incoming, received), add(&mut world, onward, offered));
    let stored = [record(&mut world, incoming), old];
    let mut recovery = Recovery::new(&mut world, &stored);
    world.give_to_miner([payers.tx.clone(), payees.tx.clone()]);
    world.mine(1);
    // Enough for a mempool, and too little for a block.
    let mut claim = payees.second_stage(0, true);
    claim[0].output[0].value -= bitcoin::Amount::from_sat(250);
    world.chain.broadcast(&claim).unwrap();
    recovery.mine(&mut world, 1);
    assert!(is_htlc_ours(&world, &payers.tx) && world.chain.mempool_entry(claim[0].compute_txid()).is_some());
}

#[test]
fn a_waiting_close_is_paid_for_if_either_history_has_an_htlc_on_it() {
    let [mut world, mut images] = [World::new(), World::new()];
    let id = world.open();
    assert_eq!(images.open(), id);
    let htlc = payment(&world, Received, 25);
    let close = add(&mut world, id, htlc).tx;
    world.save_facts(id, vec![Fact::Preimage(htlc.preimage())]);
    // They get further, and have no revocation of that commitment.
    for _ in 0..2 {
        let step = images.next_step(id, 0, 0);
        images.save(id, step).unwrap();
    }
    images.wait(1000);
    let stored = [record(&mut images, id), record(&mut world, id)];
    let mut recovery = Recovery::new(&mut world, &stored);
    world.set_fees(10, 1);
    world.chain.broadcast(std::slice::from_ref(&close)).unwrap();
    recovery.mine(&mut world, 20);
    assert!(is_htlc_ours(&world, &close));
}

#[test]
fn a_close_is_read_against_the_history_that_has_its_commitment() {
    let [mut world, mut images] = [World::new(), World::new()];
    let id = world.open();
    assert_eq!(images.open(), id);
    let htlc = payment(&world, Received, 200);
    let close = add(&mut world, id, htlc).tx;
    world.save_facts(id, vec![Fact::Preimage(htlc.preimage())]);
    for _ in 0..4 {
        let holder = images.next_step(id, 0, 0).holder;
        images.save(id, channel::Step { holder, ..Default::default() }).unwrap();
    }
    let stored = [record(&mut images, id), record(&mut world, id)];
    let mut recovery = Recovery::new(&mut world, &stored);
    world.give_to_miner([close.clone()]);
    recovery.mine(&mut world, 2);
    assert!(is_htlc_ours(&world, &close));
}

/// Or a peer that never closes could keep the fee wallet locked for years.
#[test]
fn a_received_htlc_that_no_node_would_forward_keeps_no_wallet() {
    let mut world = World::new();
    let stored = [2_000, 1_000_000].map(|blocks| {
        let (id, htlc) = (world.open(), payment(&world, Received, blocks));
        add(&mut world, id, htlc);
        record(&mut world, id)
    });
    let mut recovery = Recovery::new(&mut world, &stored);
    recovery.mine(&mut world, 1);
    assert_eq!(recovery.rescue.progress().unwrap().undecided, 1);
}

#[test]
fn a_serving_cluster_pays_for_the_waiting_close_of_a_channel_in_doubt() {
    let mut world = World::new();
    let (id, htlc) = (world.open(), payment(&world, Received, 25));
    let close = add(&mut world, id, htlc).tx;
    world.save_facts(id, vec![Fact::Preimage(htlc.preimage()), Fact::Doubt(quorum::Doubt::Raised)]);
    world.set_fees(10, 1);
    world.chain.broadcast(std::slice::from_ref(&close)).unwrap();
    world.mine_slowly_to(htlc.expiry - 5);
    assert!(is_htlc_ours(&world, &close));
}

#[test]
fn a_recovery_is_not_finished_while_a_preimage_could_still_give_it_an_htlc() {
    let mut world = World::new();
    let (id, htlc) = (world.open(), payment(&world, Received, 200));
    let close = add(&mut world, id, htlc).tx;
    let stored = [record(&mut world, id)];
    let mut recovery = Recovery::new(&mut world, &stored);
    world.give_to_miner([close]);
    let [before, after] = [htlc.expiry - 20, htlc.expiry + 200].map(|height| {
        recovery.mine(&mut world, 4);
        world.leap(height - world.height());
        recovery.mine(&mut world, 2);
        let progress = recovery.rescue.progress().unwrap();
        (progress.is_idle(), progress.is_finished())
    });
    assert_eq!((before, after), ((true, false), (true, true)));
}

/// Each reading holds the sweeps up, and a static backup explains no close.
#[test]
fn a_close_that_no_record_explains_is_not_read_again_with_each_block() {
    let mut world = World::new();
    let id = world.open();
    world.mine(2);
    let stored = [record(&mut world, id)];
    let received = payment(&world, Received, 200);
    let theirs = add(&mut world, id, received);
    let mut recovery = Recovery::new(&mut world, &stored);
    world.give_to_miner([theirs.tx]);
    world.mine(1);
    recovery.mine(&mut world, 3);
    assert!(recovery.history_reads.take() > 0);
    recovery.mine(&mut world, 3);
    assert_eq!(recovery.history_reads.get(), 0);
}
