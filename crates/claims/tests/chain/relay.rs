//! Each replica has a Bitcoin node of its own, and transactions take seconds to pass between them.

use std::collections::BTreeSet;

use channel::Direction::Offered;
use quorum::replicas;
use quorumwatch_claims::Reserve;
use simchain::{Chain, NodeSettings, Place};

use crate::cheats::in_turn;
use crate::mempool::{Close, closed, is_saved_everywhere, is_taken, upstream};
use crate::rival;
use crate::world::World;

const RELAY_MS: u32 = 10_000;

fn delay_relay(world: &mut World, replica: u8, relay_ms: u32) {
    world.chain.set_node(replica, NodeSettings { relay_ms, ..NodeSettings::default() });
}

fn world_with(coins: usize) -> World {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    replicas().for_each(|replica| delay_relay(&mut world, replica, RELAY_MS));
    world
}

fn distinct_transactions(world: &World) -> usize {
    BTreeSet::from_iter(world.sent.iter().map(|sent| sent.package.last().unwrap().compute_wtxid())).len()
}

#[test]
fn stand_ins_send_the_senders_own_transaction_and_take_no_coin() {
    for dead in [0, 2] {
        let mut world = world_with(300);
        let ids = world.open_many(200);
        world.set_fees(50, 10);
        world.close(&ids[..100], 6);
        world.wait(500);
        (0..dead).for_each(|replica| world.kill(replica));
        world.close(&ids[100..], 6);
        world.wait(25_000);
        world.chain.mine();
        assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 200);
        assert_eq!(distinct_transactions(&world), 200, "with {dead} dead");
        assert!(world.sent.iter().all(|sent| sent.outcome.is_ok()) && !world.has_alarm("fee coins"));
    }
}

#[test]
fn a_rise_in_fees_during_the_delay_is_met_from_the_same_coins() {
    let mut world = world_with(300);
    let ids = world.open_many(200);
    world.set_fees(50, 10);
    world.close(&ids, 6);
    world.wait(3_000);
    world.set_fees(80, 10);
    world.wait(25_000);
    world.chain.mine();
    assert_eq!(ids.iter().filter(|id| world.is_closed(**id)).count(), 200);
    let coins = world.sent.iter().map(|sent| sent.package[1].input[1].previous_output);
    assert_eq!((distinct_transactions(&world), BTreeSet::from_iter(coins).len()), (400, 200));
}

#[test]
fn a_sender_whose_node_relays_nothing_is_covered_by_the_others() {
    let mut world = world_with(60);
    let id = world.open();
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    delay_relay(&mut world, in_turn(id)[0], u32::MAX);
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(3_000);
    world.chain.mine();
    assert!(world.is_closed(id) && distinct_transactions(&world) == 1);
}

#[test]
fn a_replica_that_was_told_of_a_transaction_sends_it_only_with_a_majority() {
    let mut world = world_with(60);
    let id = world.open();
    world.set_fees(50, 10);
    world.close(&[id], 6);
    world.wait(500);
    assert_eq!(world.sent.len(), 1);
    world.connected.clear();
    world.wait(8_000);
    assert_eq!(world.sent.len(), 1);
}

#[test]
fn a_preimage_that_reaches_one_node_is_saved_though_its_replica_then_dies() {
    for seer in replicas() {
        let mut world = world_with(60);
        let incoming = upstream(&mut world, &[3_000_000], 500);
        let targets = closed(&mut world, Close::Theirs, Offered, &[3_000_000]).targets;
        world.mine(1);
        let rival = rival::claim(&mut world, &targets, 1_000, 1);
        world.chain.plant(seer, &[rival]).unwrap();
        let knows = |world: &World| {
            world.machines[usize::from(seer)].disk.image.channels[&incoming].preimages().count() == 1
        };
        assert!((0..100).any(|_| (world.step(), knows(&world)).1));
        world.kill(seer);
        world.wait(100);
        assert!(is_saved_everywhere(&world, incoming, 1), "seen by {seer}");
    }
}

/// Our nodes hold our claim, and never hear of the rival that keeps it from the miner.
#[test]
fn a_pin_that_only_the_miner_has_is_outbid_before_the_refund() {
    let mut world = world_with(60);
    replicas().for_each(|replica| delay_relay(&mut world, replica, 100));
    let closed = closed(&mut world, Close::Theirs, Offered, &[3_000_000]);
    world.set_fees(10, 1);
    let pin = rival::claim(&mut world, &closed.targets, 200_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.leap(closed.expiry - world.height());
    world.mine(34);
    assert!(is_taken(&world, closed.targets[0].outpoint));
}
