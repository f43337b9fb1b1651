//! Floors and blocks that misstate the going rate.

use bitcoin::{OutPoint, Transaction};
use channel::Direction::{Offered, Received};
use quorum::{Fact, replicas};
use simchain::NodeSettings;

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::{cheat_with, revoked};
use crate::rival::{self, Target};
use crate::world::World;

pub fn world_of(nodes: NodeSettings) -> World {
    let mut world = rival::world();
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world
}

pub fn stale_estimates() -> NodeSettings {
    NodeSettings { estimate_lag: 144, ..NodeSettings::default() }
}

fn no_estimates() -> NodeSettings {
    NodeSettings { estimate_percent: 0, ..NodeSettings::default() }
}

fn raise_floors(world: &mut World, small: &[u8], nodes: NodeSettings) {
    raise_floors_to(world, small, nodes, 400);
}

/// A burst at this rate overflows these nodes' small mempools, and has confirmed.
fn raise_floors_to(world: &mut World, small: &[u8], nodes: NodeSettings, sat_vb: u64) {
    for replica in small {
        world.chain.set_node(*replica, NodeSettings { mempool_vb: Some(20_000), ..nodes });
    }
    for _ in 0..4 {
        let payment = rival::claim(world, &[], sat_vb * 10_000, 230);
        world.chain.broadcast(&[payment]).unwrap();
        world.step();
    }
    world.mine(3);
    assert!(world.chain.node(small[0]).mempool_info().floor.to_sat_per_vb_floor() > sat_vb / 2);
}

/// Leaves time for the turn of each of the five.
fn assert_closes_cheaply(world: &mut World) {
    let ids = world.open_many(10);
    world.close(&ids, 6);
    world.wait(12_000);
    world.mine(1);
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    assert!(world.fees_and_anchors().0 < 20_000, "{:?}", world.fees_and_anchors());
}

#[test]
fn a_high_floor_sets_no_fee_where_its_node_has_the_only_estimate() {
    let mut world = world_of(no_estimates());
    raise_floors(&mut world, &[0], NodeSettings::default());
    assert_closes_cheaply(&mut world);
}

#[test]
fn a_high_floor_sets_no_fee_where_no_node_has_an_estimate() {
    let mut world = world_of(no_estimates());
    raise_floors(&mut world, &[0], no_estimates());
    assert_closes_cheaply(&mut world);
}

#[test]
fn two_high_floors_among_three_set_no_fee() {
    let mut world = world_of(NodeSettings::default());
    raise_floors(&mut world, &[0, 1], NodeSettings::default());
    (3..5).for_each(|replica| world.kill(replica));
    assert_closes_cheaply(&mut world);
}

#[test]
fn a_floor_that_all_nodes_have_is_paid_with_no_estimate_and_before_any_block_shows_it() {
    let mut world = world_of(no_estimates());
    let id = world.open();
    world.mine(3);
    world.set_fees(60, 60);
    world.close(&[id], 6);
    world.wait(2000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn the_only_node_that_takes_transactions_gets_its_floor_for_a_claim_that_cannot_wait() {
    let mut world = world_of(NodeSettings::default());
    let (cheated, closed) = (revoked(&mut world, 0), world.open());
    raise_floors(&mut world, &[0], NodeSettings::default());
    (1..5).for_each(|replica| world.machine(replica).is_read_only = true);
    world.close(&[closed], 144);
    let cheat = world.publish(cheated, 1).tx;
    world.mine(1);
    world.wait(20_000);
    world.mine(1);
    assert!(world.is_punished(&cheat) && !world.is_closed(closed));
}

/// Other people's parents of 10,000 vB at 1 sat/vB, with children that bring each pair to 60.
fn relay_cheap_parents(world: &mut World, pairs: usize) {
    relay_parents(world, pairs, 11_000);
}

fn relay_parents(world: &mut World, pairs: usize, fee_sat: u64) {
    for _ in 0..pairs {
        let parent = rival::claim(world, &[], fee_sat, 230);
        let (outpoint, sat) = (OutPoint::new(parent.compute_txid(), 0), parent.output[0].value.to_sat());
        let child = rival::claim(world, &[Target { outpoint, sat, preimage: None }], 610_000, 1);
        world.chain.broadcast(&[parent, child]).unwrap();
    }
}

fn mine_with_cheap_parents(world: &mut World, blocks: u32, pairs: usize) {
    for _ in 0..blocks {
        relay_cheap_parents(world, pairs);
        world.mine(1);
    }
}

#[test]
fn cheap_parents_hide_no_rise_from_a_penalty() {
    for pairs in [12, 30, 60, 92] {
        let mut world = world_of(stale_estimates());
        let cheat = cheat_with(&mut world, &[200_000, 300_000]);
        world.set_fees(40, 1);
        mine_with_cheap_parents(&mut world, 4, pairs);
        assert!(world.is_punished(&cheat), "{pairs} pairs");
        assert!(pairs > 90 || world.fees_and_anchors().0 < 150_000, "{:?}", world.fees_and_anchors());
    }
}

#[test]
fn cheap_parents_hide_no_rise_from_a_close_in_its_last_block() {
    for blocks in [2, 6] {
        let mut world = world_of(stale_estimates());
        let id = world.open();
        world.set_fees(40, 1);
        mine_with_cheap_parents(&mut world, 1, 30);
        world.close(&[id], blocks);
        world.wait(1000);
        mine_with_cheap_parents(&mut world, blocks, 30);
        assert!(world.is_closed(id), "within {blocks}");
    }
}

/// The parents pay 15 sat/vB, which seems to explain each miss.
#[test]
fn parents_that_pay_more_than_a_stale_bid_make_no_close_late() {
    for blocks in [3, 6] {
        let mut world = world_of(stale_estimates());
        let id = world.open();
        world.set_fees(55, 1);
        world.close(&[id], blocks);
        world.wait(1000);
        for _ in 0..blocks {
            relay_parents(&mut world, 12, 150_000);
            world.mine(1);
        }
        assert!(world.is_closed(id), "within {blocks}");
    }
}

/// Some people pay 60 sat/vB, and 2 gets in.
#[test]
fn a_block_with_parents_raises_no_bid_that_it_has_not_passed_over() {
    let mut world = world_of(NodeSettings::default());
    let (closed, cheat) = (world.open(), cheat_with(&mut world, &[200_000]));
    for _ in 0..80 {
        let dear = rival::claim(&mut world, &[], 600_000, 230);
        world.chain.broadcast(&[dear]).unwrap();
    }
    mine_with_cheap_parents(&mut world, 1, 12);
    world.close(&[closed], 1);
    world.wait(1000);
    mine_with_cheap_parents(&mut world, 1, 12);
    assert!(world.is_closed(closed));
    assert!(
        world.is_punished(&cheat) && world.fees_and_anchors().0 < 5_000,
        "{:?}",
        world.fees_and_anchors()
    );
}

fn is_any_spent_in_mempool(world: &World, close: &Transaction) -> bool {
    (0..close.output.len() as u32)
        .any(|vout| world.chain.mempool_spender(OutPoint::new(close.compute_txid(), vout)).is_some())
}

#[test]
fn replicas_that_start_do_not_take_a_block_of_our_penalties_for_the_market() {
    for changes_address in [false, true] {
        let mut world = rival::world();
        world.set_fees(10, 1);
        let cheats: Vec<_> = (0..25).map(|_| cheat_with(&mut world, &[100_000; 400])).collect();
        world.mine(1);
        world.wait(3000);
        assert!(cheats.iter().all(|cheat| is_any_spent_in_mempool(&world, cheat)));
        replicas().for_each(|replica| world.kill(replica));
        world.chain.mine();
        if changes_address {
            world.change_sweep_address()
        } else {
            world.restart_all()
        }
        world.wait(3000);
        assert!((10..15).contains(&world.status(0).feerate_sat_vb));
    }
}

#[test]
fn a_block_of_our_claims_to_an_earlier_sweep_address_is_not_the_market() {
    let mut world = rival::world();
    let (ids, expiry) = (world.open_many(26), world.height() + 30);
    let htlcs = Vec::from_iter((0..400).map(|n| htlc(Offered, n, 10_000, expiry)));
    for id in ids {
        let commitment = world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
        world.publish_edited(id, &commitment);
    }
    world.mine(3);
    world.set_fees(20, 1);
    world.leap(expiry - world.height());
    world.wait(8000);
    world.change_sweep_address();
    world.wait(3000);
    world.set_fees(5, 1);
    world.mine(1);
    assert!((5..10).contains(&world.status(0).feerate_sat_vb), "{:?}", world.status(0));
}

/// Most of each block pays 300 sat/vB, which the penalty cannot afford and does not need.
#[test]
fn cheap_parents_below_dear_payments_neither_delay_a_small_penalty_nor_make_a_large_one_pay_as_much() {
    for (sat, most_fees) in [(30_000, 50_000), (9_000_000, 60_000)] {
        let mut world = world_of(stale_estimates());
        let cheat = cheat_with(&mut world, &[sat]);
        world.set_fees(40, 1);
        for _ in 0..4 {
            for _ in 0..78 {
                let dear = rival::claim(&mut world, &[], 3_000_000, 230);
                world.chain.broadcast(&[dear]).unwrap();
            }
            mine_with_cheap_parents(&mut world, 1, 12);
        }
        let fees = world.fees_and_anchors().0;
        assert!(world.is_punished(&cheat) && fees < most_fees, "{fees} sat for {sat}");
    }
}

#[test]
fn two_high_floors_do_not_leave_the_rate_to_a_wild_estimate() {
    let mut world = world_of(NodeSettings::default());
    let id = world.open();
    (3..5).for_each(|replica| world.kill(replica));
    world.chain.set_node(2, NodeSettings { estimate_percent: 2_500, ..NodeSettings::default() });
    raise_floors_to(&mut world, &[0, 1], NodeSettings::default(), 10);
    world.close(&[id], 6);
    world.wait(5000);
    world.mine(1);
    assert!(world.is_closed(id) && world.fees_and_anchors().0 < 6_000, "{:?}", world.fees_and_anchors());
}

#[test]
fn a_close_with_one_block_believes_two_floors_among_three() {
    let mut world = world_of(stale_estimates());
    let id = world.open();
    (3..5).for_each(|replica| world.kill(replica));
    raise_floors_to(&mut world, &[0, 1], stale_estimates(), 100);
    world.set_fees(100, 1);
    world.close(&[id], 1);
    world.wait(5000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn one_block_whose_rates_are_not_told_makes_no_bid_blind() {
    let mut world = world_of(no_estimates());
    let (id, expiry) = (world.open(), world.height() + 30);
    let commitment = world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 1_000_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    world.mine(3);
    world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some("block_rates"));
    world.publish_edited(id, &commitment);
    world.leap(20);
    world.wait(5000);
    world.mine(1);
    assert!((1..2_000).contains(&world.fees_and_anchors().0), "{:?}", world.fees_and_anchors());
}

#[test]
fn a_refusal_long_past_does_not_make_a_wild_floor_the_last_resort() {
    let mut world = world_of(NodeSettings::default());
    let (closed, cheated) = (world.open_many(10), revoked(&mut world, 0));
    (3..5).for_each(|replica| world.kill(replica));
    (1..3).for_each(|replica| world.machine(replica).is_read_only = true);
    world.close(&closed, 6);
    world.wait(8000);
    world.mine(1);
    (1..3).for_each(|replica| world.machine(replica).is_read_only = false);
    raise_floors(&mut world, &[0], NodeSettings::default());
    world.wait(30_000);
    let (before, cheat) = (world.fees_and_anchors().0, world.publish(cheated, 1).tx);
    world.mine(1);
    world.wait(3000);
    world.mine(1);
    let fees = world.fees_and_anchors().0 - before;
    assert!(world.is_punished(&cheat) && fees < 3_000, "{fees}");
}
