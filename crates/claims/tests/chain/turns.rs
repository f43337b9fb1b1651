//! The work that claims take: who signs them, how often, and what else is written meanwhile.

use std::time::Duration;

use bitcoin::Transaction;
use channel::Direction::Offered;
use quorum::{REPLICAS, replicas};
use simchain::{NodeSettings, Place};

use crate::cheats::{in_turn, revoked};
use crate::expiries::fill_disk;
use crate::mempool::{Close, closed, is_saved_everywhere, upstream};
use crate::rival;
use crate::world::World;

const ANCHORS: usize = 2;

/// Whatever a replica signs it also sends, and each input takes one signature.
fn signatures(world: &World) -> [usize; REPLICAS] {
    let mut counts = [0; REPLICAS];
    for sent in &world.sent {
        counts[usize::from(sent.by)] += sent.package.iter().map(|signed| signed.input.len()).sum::<usize>();
    }
    counts
}

fn claimable(cheat: &Transaction) -> usize {
    cheat.output.len() - ANCHORS
}

#[test]
fn only_the_first_in_turn_signs_and_only_once_for_each_input() {
    let mut world = World::with_wallet(&[250_000; 100]);
    let (cheated, ordered) =
        (Vec::from_iter((0..20).map(|htlcs| revoked(&mut world, htlcs))), world.open_many(20));
    world.set_fees(10, 1);
    world.mine(1);
    let (mut expected, mut cheats) = ([0; REPLICAS], Vec::new());
    for id in cheated {
        let cheat = world.publish(id, 1).tx;
        expected[usize::from(in_turn(id)[0])] += claimable(&cheat);
        cheats.push(cheat);
    }
    world.mine(1);
    world.close(&ordered, 6);
    // The commitment, its anchor and a fee coin.
    ordered.iter().for_each(|id| expected[usize::from(in_turn(*id)[0])] += 3);
    world.wait(10_000);
    world.chain.mine();
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
    assert!(ordered.iter().all(|id| world.is_closed(*id)));
    assert_eq!(signatures(&world), expected);
}

#[test]
fn quick_blocks_make_nobody_else_sign_what_the_first_in_turn_has_just_sent() {
    let mut world = World::new();
    let node = NodeSettings { relay_ms: 1_000, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, node));
    let id = revoked(&mut world, 6);
    let (cheat, first) = (world.publish(id, 1).tx, in_turn(id)[0]);
    world.machine(first).broadcast_time = Duration::from_millis(600);
    world.chain.mine();
    while world.sent.is_empty() {
        world.step();
    }
    world.wait(620);
    world.chain.mine();
    world.wait(150);
    assert!(world.sent.iter().all(|sent| sent.by == first), "{:?}", signatures(&world));
    world.wait(1_100);
    world.chain.mine();
    assert!(world.is_punished(&cheat));
}

/// From a cheat's block until all of its penalties are out, if this has just befallen the first in turn.
fn time_to_punish(failure: fn(&mut World, u8)) -> Duration {
    let mut world = World::new();
    let id = revoked(&mut world, 6);
    failure(&mut world, in_turn(id)[0]);
    let (cheat, mined) = (world.publish(id, 1).tx, world.now);
    world.chain.mine();
    let signed = |world: &World| signatures(world).iter().sum::<usize>();
    while signed(&world) < claimable(&cheat) && world.now < mined + Duration::from_secs(10) {
        world.step();
    }
    let took = world.now - mined;
    world.wait(3_000);
    world.chain.mine();
    assert!(world.is_punished(&cheat));
    assert_eq!(signed(&world), claimable(&cheat));
    took
}

#[test]
fn a_dead_cut_off_or_full_first_replica_costs_a_penalty_one_turn_and_no_signature() {
    // Turns are looked at every 100 ms.
    let allowed = time_to_punish(|_, _| ()) + Duration::from_millis(200 + 100);
    let failures: [fn(&mut World, u8); 4] = [
        World::kill,
        |world, first| world.connected.retain(|replica| *replica != first),
        |world, first| world.machine(first).reaches_chain = false,
        fill_disk,
    ];
    let took = failures.map(time_to_punish);
    assert!(took.iter().all(|took| *took <= allowed), "{took:?} of {allowed:?}");
}

#[test]
fn the_preimages_that_one_block_shows_are_saved_together() {
    let writes_for = |htlcs: u64| {
        let (mut world, sats) = (rival::world(), Vec::from_iter(10_000..10_000 + htlcs));
        let incoming = upstream(&mut world, &sats, 500);
        let targets = closed(&mut world, Close::Theirs, Offered, &sats).targets;
        world.wait(2_000);
        let before = world.machine(0).writes;
        let claim = rival::claim(&mut world, &targets, 100_000, 1);
        world.chain.plant(Place::Miner, &[claim]).unwrap();
        world.chain.mine();
        world.wait(2_000);
        assert!(is_saved_everywhere(&world, incoming, sats.len()));
        world.machine(0).writes - before
    };
    assert_eq!(writes_for(100), writes_for(1));
}
