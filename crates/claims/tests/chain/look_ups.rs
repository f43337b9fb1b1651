//! Look-ups that are slow, fail or mislead, and blocks that are too many to read.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use channel::ChannelName;
use counterparty::Peer;
use quorum::replicas;

use crate::cheats::revoked;
use crate::world::World;

/// The peer of a channel that was never funded chooses the output that is looked up.
fn open_with_unanswerable_funding(world: &mut World) {
    let id = ChannelName::of_first_node(world.remotes.len() as u64 + 1);
    let named = OutPoint::new(Txid::hash(&id.id.0.to_le_bytes()), u16::MAX.into());
    world.open_unfunded(Peer::named(id.id.0, id, world.signer().basepoints(id), false).funded_at(named));
}

#[test]
fn a_look_up_that_keeps_timing_out_holds_up_no_other_channels_close() {
    let mut world = World::new();
    open_with_unanswerable_funding(&mut world);
    world.mine(1);
    let id = world.open();
    world.update(id, 4, 10);
    world.mine(13);
    assert!(world.is_closed(id));
}

#[test]
fn a_cheat_that_is_looked_up_together_with_ones_that_time_out_is_punished() {
    let mut world = World::new();
    (0..8).for_each(|_| open_with_unanswerable_funding(&mut world));
    let id = revoked(&mut world, 2);
    (0..8).for_each(|_| open_with_unanswerable_funding(&mut world));
    let cheat = world.publish(id, 1).tx;
    world.chain.mine();
    world.restart_all();
    world.wait(1000);
    world.mine(2);
    assert!(world.is_punished(&cheat));
}

#[test]
fn look_ups_shrink_to_what_the_node_can_answer() {
    let mut world = World::with_wallet(&[250_000; 100]);
    world.open_many(100);
    let id = revoked(&mut world, 0);
    world.machines.iter_mut().for_each(|machine| machine.node.largest_look_up = Some(5));
    let cheat = world.publish(id, 1).tx;
    world.chain.mine();
    world.restart_all();
    world.wait(1000);
    world.mine(2);
    assert!(world.is_punished(&cheat));
    assert_eq!((world.status(0).fee_coins, world.has_alarm("")), (100, false));
}

#[test]
fn a_cheat_that_a_lagging_index_hid_is_punished_once_the_index_has_it() {
    let mut world = World::new();
    let id = revoked(&mut world, 2);
    let cheat = world.publish(id, 1).tx;
    world.chain.mine();
    world.machines.iter_mut().for_each(|machine| machine.node.has_empty_index = true);
    world.restart_all();
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node.has_empty_index = false);
    world.mine(2);
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_second_stage_that_a_lagging_index_hid_is_taken_once_the_index_has_it() {
    let mut world = World::new();
    let id = revoked(&mut world, 4);
    world.machines.iter_mut().for_each(|machine| machine.node.has_empty_index = true);
    let cheat = world.publish(id, 1);
    world.chain.mine();
    world.give_to_miner(cheat.second_stage(world.height(), true));
    world.leap(1);
    world.wait(3000);
    assert!(world.has_alarm("lacks a spend"));
    world.machines.iter_mut().for_each(|machine| machine.node.has_empty_index = false);
    world.wait(1000);
    world.mine(1);
    assert!(world.is_punished(&cheat.tx));
}

#[test]
fn replicas_that_are_thousands_of_blocks_behind_punish_without_reading_them() {
    let mut world = World::new();
    let (closed, cheated) = (world.open(), revoked(&mut world, 2));
    let honest = world.publish(closed, 0).tx;
    world.chain.mine();
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    (0..3000).for_each(|_| drop(world.chain.mine()));
    let cheat = world.publish(cheated, 1).tx;
    world.chain.mine();
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.wait(1000);
    assert!(world.machines.iter().all(|machine| machine.node.blocks_read.get() < 10));
    world.mine(1);
    assert!(world.is_punished(&cheat));

    // What the unread blocks did to a close that was already known is found too.
    world.assert_coins_add_up(crate::world::without_anchors(&cheat) + world.ours(closed, &[]));
    assert_eq!(world.chain.confirmed_spender(world.funding(closed)), Some(honest.compute_txid()));
    assert!(replicas().all(|replica| world.full_status(replica).pruned >= 1));
}

fn forbid_gettxout(world: &mut World, is_forbidden: bool) {
    world.machines.iter_mut().for_each(|machine| machine.node.forbids_gettxout = is_forbidden);
}

#[test]
fn an_upgrade_that_leaves_gettxout_forbidden_still_punishes_and_closes() {
    let mut world = World::new();
    let (cheated, due) = (revoked(&mut world, 2), world.open());
    world.update(due, 4, 10);
    world.set_fees(50, 10);
    forbid_gettxout(&mut world, true);
    world.restart_all();
    world.wait(5000);
    assert!(world.has_alarm("rpcwhitelist"));
    let cheat = world.publish(cheated, 1).tx;
    world.mine(4);
    assert!(world.is_punished(&cheat));
    world.wait(quorum::PROOF_WAIT.as_millis() as u64 - 9000);
    world.mine(10);
    assert!(world.is_closed(due));
}

#[test]
fn what_the_index_alone_called_unspent_is_asked_about_again_once_the_node_is_mended() {
    let mut world = World::new();
    let id = revoked(&mut world, 2);
    let cheat = world.publish(id, 1).tx;
    world.chain.mine();
    forbid_gettxout(&mut world, true);
    world.machines.iter_mut().for_each(|machine| machine.node.has_empty_index = true);
    world.restart_all();
    world.wait(1000);
    world.machines.iter_mut().for_each(|machine| machine.node = Default::default());
    world.wait(2000);
    world.mine(2);
    assert!(world.is_punished(&cheat));
}
