//! Claims that blocks have passed over, in the narrow spots that bulk runs of the simulator found.

use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid, hashes::Hash};
use channel::Direction::Received;
use quorum::{Fact, replicas};
use simchain::{NodeSettings, Place};

use crate::budgets::preimage;
use crate::mempool::{Close, Closed, closed, is_taken};
use crate::resending::{OWN_NODE, ignore_us, knock_out, our_nodes, waiting, with_coins, world_of};
use crate::rival::Target;
use crate::world::World;

const LUMP_SAT: u64 = 100_000_000;

fn set_estimates(world: &mut World, estimate_percent: u32) {
    replicas()
        .for_each(|replica| world.chain.set_node(replica, NodeSettings { estimate_percent, ..OWN_NODE }));
}

fn reveal(world: &mut World, closed: &Closed) {
    world.save_facts(closed.id, (0..closed.targets.len()).map(|n| Fact::Preimage(preimage(n))).collect());
    world.wait(1000);
}

fn fee_waiting(world: &World, outpoint: OutPoint) -> u64 {
    let entry = waiting(world, outpoint).and_then(|txid| world.chain.node(0).mempool_entry(txid));
    entry.map_or(0, |entry| entry.fees.base.to_sat())
}

/// Our commitment has confirmed with this HTLC. The wallet's only coin is in a split, which goes by a low estimate.
fn behind_a_split(htlc_sat: u64, estimate_percent: u32) -> (World, Closed, Target) {
    let mut world = world_of(OWN_NODE, &[]);
    world.set_fees(1, 1);
    let closed = closed(&mut world, Close::Ours, Received, &[htlc_sat]);
    world.set_fees(20, 1);
    set_estimates(&mut world, estimate_percent);
    let lump = Target { outpoint: OutPoint::new(Txid::hash(b"lump"), 0), sat: LUMP_SAT, preimage: None };
    let script_pubkey = world.signer().fee_script().into();
    world.mint(lump.outpoint, TxOut { value: Amount::from_sat(LUMP_SAT), script_pubkey });
    world.restart_all();
    world.wait(3000);
    assert!(waiting(&world, lump.outpoint).is_some());
    (world, closed, lump)
}

fn blocks_until_taken(world: &mut World, closed: &Closed) -> usize {
    let is_open = |_: &u32| {
        world.mine(1);
        world.wait(2000);
        !is_taken(world, closed.targets[0].outpoint)
    };
    (0..10).take_while(is_open).count() + 1
}

/// The same transaction, as if it had been signed with this much more fee.
fn dearer(world: &World, outpoint: OutPoint, more_sat: u64) -> [Transaction; 1] {
    let mut copy = world.chain.spender(outpoint).unwrap().transaction.as_ref().clone();
    copy.output.iter_mut().max_by_key(|output| output.value).unwrap().value -= Amount::from_sat(more_sat);
    [copy]
}

#[test]
fn the_split_of_a_lone_coin_follows_the_blocks_while_an_htlc_waits_for_it() {
    let (mut world, closed, _) = behind_a_split(25_000, 70);
    reveal(&mut world, &closed);
    assert!(blocks_until_taken(&mut world, &closed) <= 4);
}

/// A large HTLC outbids the split. One that cannot afford to gives the coin back, and waits for the split's coins.
#[test]
fn an_htlc_gets_past_a_split_of_its_coin_that_only_miners_hold() {
    for (sat, blocks) in [(900_000, 3), (200_000, 10)] {
        let (mut world, closed, lump) = behind_a_split(sat, 10);
        let split = dearer(&world, lump.outpoint, 230_000);
        world.mine(1);
        reveal(&mut world, &closed);
        world.wait(2000);
        assert_eq!(waiting(&world, lump.outpoint), waiting(&world, closed.targets[0].outpoint));
        world.set_fees(60, 1);
        knock_out(&mut world, closed.targets[0], 200_000, &[Place::Miner]);
        world.chain.plant(Place::Miner, &split).unwrap();
        assert!(blocks_until_taken(&mut world, &closed) <= blocks, "{sat} sat");
    }
}

#[test]
fn a_replica_that_loses_a_race_to_another_adds_nothing_to_its_next_bid() {
    let is_refused = |world: &World| world.sent.iter().any(|sent| sent.outcome.is_err());
    let mut races = 0;
    // The other's transaction lands at each stage of raising the bid. At 134 sat/vB the next bid barely replaces it.
    for (steps, sat_vb) in (0..30).flat_map(|steps| [(steps, 134), (steps, 145)]) {
        let mut world = with_coins(NodeSettings { relay_ms: 0, ..OWN_NODE });
        world.set_fees(100, 1);
        let closed = closed(&mut world, Close::Theirs, Received, &[900_000]);
        let outpoint = closed.targets[0].outpoint;
        reveal(&mut world, &closed);
        let first_fee = fee_waiting(&world, outpoint);
        let others = dearer(&world, outpoint, first_fee / 3);
        world.set_fees(130, 1);
        (0..steps).for_each(|_| world.step());
        our_nodes().into_iter().for_each(|node| drop(world.chain.plant(node, &others)));
        world.step();
        if is_refused(&world) {
            races += 1;
            world.set_fees(sat_vb, 1);
            world.wait(3000);
            let (fee, bid) = (fee_waiting(&world, outpoint), first_fee * u64::from(sat_vb) / 100);
            assert!(fee.abs_diff(bid) <= bid / 1000, "{fee} for {bid} after {steps} steps");
        }
    }
    assert!(races > 0);
}

#[test]
fn a_late_claim_that_is_out_of_the_mempool_for_a_moment_lends_nobody_its_budget() {
    let sats = [900_000, 250_000, 120_000];
    let mut world = with_coins(OWN_NODE);
    let closed = closed(&mut world, Close::Theirs, Received, &sats);
    reveal(&mut world, &closed);
    while world.height() + 4 < closed.expiry {
        ignore_us(&mut world);
    }
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
    knock_out(&mut world, closed.targets[0], 2_000_000, &our_nodes());
    ignore_us(&mut world);
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = false);
    world.wait(3000);
    let most_offered = |target: &Target| {
        let claims = world.sent.iter().map(|sent| &sent.package[0]);
        let claims = claims.filter(|claim| claim.input[0].previous_output == target.outpoint);
        claims.map(|claim| target.sat - claim.output[0].value.to_sat()).max().unwrap()
    };
    let fees = Vec::from_iter(closed.targets.iter().map(most_offered));
    assert!(fees.iter().sum::<u64>() <= sats.iter().sum::<u64>() * 9 / 10, "{fees:?}");
}

#[test]
fn a_small_htlc_keeps_room_to_be_announced_while_a_stale_estimate_overstates_its_sweep() {
    for sat in (8_000..9_000).step_by(100) {
        let mut world = with_coins(OWN_NODE);
        let closed = closed(&mut world, Close::Ours, Received, &[sat]);
        set_estimates(&mut world, 1000);
        world.wait(1000);
        reveal(&mut world, &closed);
        for _ in 0..4 {
            knock_out(&mut world, closed.targets[0], 50_000, &[Place::Miner]);
            world.mine(1);
        }
        assert_eq!(blocks_until_taken(&mut world, &closed), 1, "{sat} sat");
    }
}
