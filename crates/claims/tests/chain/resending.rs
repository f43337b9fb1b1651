//! Claims that have to go out again, because miners or our own nodes have lost them.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use channel::Direction::{Offered, Received};
use quorum::{Fact, replicas};
use quorumwatch_claims::Reserve;
use simchain::{Chain, NodeSettings, Place};

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::in_turn;
use crate::mempool::{Close, closed, is_taken};
use crate::rival::{self, Target};
use crate::world::World;

const OWN_NODE: NodeSettings = NodeSettings {
    relay_ms: 100,
    estimate_lag: 0,
    estimate_percent: 100,
    block_stats: true,
    mempool_vb: None,
    expiry: 2016,
};

fn world_of(nodes: NodeSettings, coins: &[u64]) -> World {
    let mut world = World::on(Chain::without_script_checks(), coins);
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world
}

fn with_coins(nodes: NodeSettings) -> World {
    world_of(nodes, &[Reserve::COIN_SAT; 60])
}

/// A rival replaces whatever spends the target in these mempools, and is withdrawn.
fn knock_out(world: &mut World, target: Target, fee_sat: u64, places: &[Place]) {
    let rival = rival::claim(world, &[target], fee_sat, 1);
    for sent in [rival.clone(), rival::withdrawal(&rival, fee_sat + 1_000)] {
        places.iter().for_each(|place| world.chain.plant(*place, std::slice::from_ref(&sent)).unwrap());
    }
}

fn our_nodes() -> Vec<Place> {
    replicas().map(Place::from).collect()
}

/// A block that takes nothing from the mempool.
fn ignore_us(world: &mut World) {
    world.chain.reorg(0).unwrap();
    world.wait(1500);
}

fn waiting(world: &World, outpoint: OutPoint) -> Option<Txid> {
    world.chain.node(0).mempool_spender(outpoint)
}

#[test]
fn a_claim_that_expires_from_the_mempool_never_returns_as_an_earlier_transaction() {
    let mut world = with_coins(NodeSettings { expiry: 2, ..OWN_NODE });
    let target = closed(&mut world, Close::Revoked, Offered, &[300_000]).targets[0];
    world.wait(1000);
    let mut txids = BTreeSet::new();
    for block in 0..12 {
        assert!(
            txids.insert(waiting(&world, target.outpoint).unwrap()),
            "no peer is told after {block} blocks"
        );
        ignore_us(&mut world);
        if block % 3 == 2 {
            knock_out(&mut world, target, 50_000, &our_nodes());
            world.wait(1000);
        }
    }
}

#[test]
fn a_late_penalty_that_the_cheater_evicts_at_the_miner_is_announced_again_where_nodes_know_no_rate() {
    let mut world = with_coins(NodeSettings { estimate_percent: 0, block_stats: false, ..OWN_NODE });
    let target = closed(&mut world, Close::Revoked, Offered, &[300_000]).targets[0];
    world.wait(1000);
    (0..8).for_each(|_| ignore_us(&mut world));
    knock_out(&mut world, target, 250_000, &[Place::Miner]);
    world.mine(3);
    assert!(is_taken(&world, target.outpoint));
}

#[test]
fn a_batch_that_a_block_passed_over_is_divided_though_our_nodes_have_just_lost_it() {
    let mut world = with_coins(OWN_NODE);
    let targets = closed(&mut world, Close::Revoked, Offered, &[100_000, 100_001, 100_002]).targets;
    world.set_fees(20, 1);
    let pin = rival::claim(&mut world, &targets[1..2], 1_500_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.chain.mine();
    knock_out(&mut world, targets[0], 50_000, &our_nodes());
    world.wait(1000);
    world.mine(1);
    assert!(is_taken(&world, targets[0].outpoint) && is_taken(&world, targets[2].outpoint));
}

#[test]
fn an_htlc_does_not_wait_for_an_estimate_that_lags_three_blocks() {
    let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Received, &[30_000]);
    world.set_fees(20, 1);
    world.save_facts(closed.id, vec![Fact::Preimage(preimage(0))]);
    world.wait(1000);
    world.mine(4);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}

#[test]
fn a_dear_block_sets_no_fee_once_a_replica_has_read_the_next() {
    let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
    let closed = closed(&mut world, Close::Theirs, Offered, &[3_000_000]);
    world.leap(closed.expiry - world.height());
    (0..3).for_each(|_| ignore_us(&mut world));
    world.set_fees(1_000, 1);
    world.mine(1);
    // The sender is the first to see that the dear block was a fluke, and now has no block to spare.
    let sender = in_turn(closed.id)[0];
    replicas().filter(|other| *other != sender).for_each(|other| {
        world.machine(other).node.delay = std::time::Duration::from_millis(300);
    });
    world.set_fees(2, 1);
    ignore_us(&mut world);
    world.mine(2);
    assert!(is_taken(&world, closed.targets[0].outpoint) && world.fees_and_anchors().0 < 20_000);
}

/// At some of these rates the fee comes to nearly all that its coins hold, and one more coin would pass the budget.
#[test]
fn a_claim_that_nearly_uses_up_its_coins_can_still_be_announced_again() {
    for sat_vb in (810..900).step_by(15) {
        let mut world = with_coins(NodeSettings { estimate_lag: 144, ..OWN_NODE });
        let closed = closed(&mut world, Close::Ours, Offered, &[900_000]);
        let target = closed.targets[0];
        world.leap(closed.expiry - world.height());
        (0..5).for_each(|_| ignore_us(&mut world));
        world.set_fees(sat_vb, 1);
        world.mine(1);
        world.set_fees(2, 1);
        knock_out(&mut world, target, 2_000_000, &[Place::Miner]);
        world.mine(3);
        assert!(is_taken(&world, target.outpoint), "{sat_vb}");
    }
}

/// The peer may evict it at the miners for as long as it likes, and stop once we can no longer replace it.
#[test]
fn a_commitment_at_its_limit_is_announced_again_until_its_forward_is_lost() {
    let mut world = with_coins(OWN_NODE);
    let (id, expiry) = (world.open(), world.height() + 5);
    world.update_with(id, 0, 0, holding(1_000_000, &[htlc(Offered, 0, 5_000_000, expiry)]));
    world.mine(7);
    let mut children = BTreeSet::new();
    while world.height() < expiry + 24 {
        let child = world.sent.iter().rfind(|sent| sent.outcome.is_ok()).unwrap().package.last().unwrap();
        assert!(children.insert(child.compute_txid()), "{} blocks after its expiry", world.height() - expiry);
        ignore_us(&mut world);
    }
}
