//! Forwards beside channels that are closing or closed.

use bitcoind::Unfit;
use channel::Direction::{Offered, Received};
use channel::{ChannelName, Direction};
use counterparty::Peer;
use policy::Undefended;
use quorum::{Condition, replicas};
use writer::Operation;

use super::{SAT, is_short};
use crate::world::World;

#[test]
fn nothing_is_paid_onward_from_a_channel_that_closed_while_the_cluster_was_down() {
    for blocks in [5, 250] {
        let mut world = World::new();
        let [closed, healthy, onward] = [world.open(), world.open(), world.open()];
        replicas().for_each(|replica| world.kill(replica));
        let mut stale = Vec::from_iter(replicas().map(|_| world.chain.clone()));
        world.publish(closed, 0);
        world.leap(blocks);
        for replica in replicas() {
            let node = &mut world.machine(replica).node;
            (node.own_chain, node.unfit) = (stale.pop(), Some(Unfit::Behind { blocks }));
            world.start(replica, Condition::Witnessed);
        }
        world.wait(5000);
        world.receive(closed, 0..1);
        world.receive(healthy, 1..2);
        assert_eq!(world.offer(onward, 0..1), Some(Undefended::ChainUnknown));

        // The node keeps trying, at every moment of the catching up.
        world.machines.iter_mut().for_each(|machine| machine.node = Default::default());
        while world.ask(0..0).is_some() {
            assert!(world.ask(0..1).is_some());
            world.step();
        }
        assert_eq!(world.offer(onward, 0..1), Some(Undefended::IncomingClosed));
        assert_eq!(world.offer(onward, 1..2), None);
    }
}

#[test]
fn nothing_is_paid_onward_from_a_channel_that_is_closing_even_by_a_new_writer() {
    let mut world = World::new();
    let [ordered, spent, onward] = [world.open(), world.open(), world.open()];
    world.receive(ordered, 0..1);
    world.receive(spent, 1..2);
    world.close(&[ordered], 6);
    assert_eq!(world.offer(onward, 0..1), Some(Undefended::IncomingClosed));
    world.publish(spent, 0);
    world.mine(1);
    world.restart_all();
    world.new_writer();
    assert!(world.offer(onward, 1..2).is_some());
    world.wait(2000);
    for payment in 0..2 {
        assert_eq!(world.offer(onward, payment..payment + 1), Some(Undefended::IncomingClosed));
    }
}

#[test]
fn a_close_that_is_refused_stops_no_forward() {
    let mut world = World::new();
    let [incoming, closed] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    world.receive(closed, 1..2);
    world.close(&[closed], 6);
    for channel in [incoming, closed] {
        let closing = Some(world.state(channel).closing(world.signer().sweep_script()).into());
        assert!(world.run(Operation::Close { channel, within_blocks: 6, closing }).is_err());
    }
    assert_eq!((world.ask(0..1), world.ask(1..2)), (None, Some(Undefended::IncomingClosed)));
}

#[test]
fn a_pruned_channel_stops_no_forward_even_if_a_replica_has_died_meanwhile() {
    let mut world = World::new();
    let [closed, incoming] = [world.open(), world.open()];
    world.receive(closed, 0..1);
    world.save_preimages(closed, [0]);
    world.close(&[closed], 6);
    world.wait(1000);
    world.kill(4);
    assert_eq!(world.ask(0..1), Some(Undefended::IncomingClosed));
    while !world.machine(0).disk.image.channels.get(&closed).unwrap().pruned {
        assert!(world.height() < 2000);
        world.leap(20);
        world.wait(2000);
    }
    world.wait(2000);
    world.receive(incoming, 0..1);
    assert_eq!(world.ask(0..1), None);
}

#[test]
fn the_htlcs_of_a_channel_that_we_have_closed_go_on_counting() {
    for (sat_vb, blocks) in [(50, 1), (2, 1), (2, 0)] {
        let mut world = World::with_small_wallet();
        world.set_fees(sat_vb, 1);
        world.mine(4);
        let mut made = 0;
        for first in (0..200).step_by(25) {
            let [incoming, onward] = [world.open(), world.open()];
            world.receive(incoming, first..first + 25);
            if world.offer(onward, first..first + 25).is_none() {
                made += 25;
                world.close(&[onward], 6);
                world.mine(blocks);
            }
            world.wait(2000);
        }
        // Each claim takes over 10,000 sat at 50 sat/vB, and the wallet has 1,000,000 before its margin.
        assert!((25..100).contains(&made), "{made} at {sat_vb} sat/vB, after {blocks} blocks");
    }
}

#[test]
fn closed_channels_that_were_never_funded_stop_no_forward() {
    let mut world = World::with_small_wallet();
    world.set_fees(2, 1);
    world.mine(4);
    let (incoming, id) = (world.open(), ChannelName::of_first_node(2));
    let dead = world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false));
    // The wallet does not limit a node's own payments, so these stand for forwards that took all its room.
    assert_eq!(world.offer(dead, 100..200), None);
    world.close(&[dead], 6);
    world.mine(8);
    world.leap(300);
    world.wait(3000);
    world.receive(incoming, 0..1);
    let cause = world.ask(0..1);
    assert_eq!(cause, None);
}

/// A channel that has no funding is closed with 200 HTLCs. We hold the preimages of received ones.
fn closed_unfunded(sat_vb: u32, direction: Direction, blocks: u32) -> (World, ChannelName) {
    let mut world = World::with_small_wallet();
    world.set_fees(sat_vb, 1);
    world.mine(4);
    let (incoming, id) = (world.open(), ChannelName::of_first_node(2));
    let late = world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false));
    let htlcs = Vec::from_iter((100..300).map(|payment| world.htlc(direction, payment, SAT / 2, blocks)));
    world.carry(late, &htlcs).unwrap();
    if direction == Received {
        world.save_preimages(late, 100..300);
    }
    world.close(&[late], 6);
    world.mine(8);
    (world, incoming)
}

fn next_forward(world: &mut World, incoming: ChannelName) -> Option<Undefended> {
    world.wait(3000);
    world.receive(incoming, 0..1);
    world.ask(0..1)
}

#[test]
fn a_closed_channel_counts_while_its_funding_can_still_bring_live_htlcs() {
    let (mut world, incoming) = closed_unfunded(2, Offered, 30);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_closed_channel_without_its_funding_counts_the_htlcs_that_we_have_paid_onward() {
    let (mut world, incoming) = closed_unfunded(2, Received, 40);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_closed_channel_without_its_funding_counts_in_a_spike_too() {
    let (mut world, incoming) = closed_unfunded(50, Offered, 30);
    assert!(is_short(next_forward(&mut world, incoming)));
}

#[test]
fn a_peers_far_expiries_on_a_channel_without_its_funding_stop_no_forward_for_good() {
    let (mut world, incoming) = closed_unfunded(2, Received, 1_000_000);
    world.leap(2_200);
    assert_eq!(next_forward(&mut world, incoming), None);
}
