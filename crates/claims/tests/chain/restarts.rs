//! The engine keeps nothing on disk, so these show that the chain and the records are enough.

use bitcoind::{Error, RpcError};
use channel::Step;
use quorum::{Condition, Event, Spender, replicas};

use crate::cheats::{in_turn, revoked};
use crate::world::{Disk, World, without_anchors};

/// LDK 2647 and CLN 8014.
#[test]
fn a_block_writes_nothing_and_a_restart_resends_nothing() {
    let mut world = World::with_wallet(&[quorumwatch_claims::Reserve::COIN_SAT; 300]);
    let ids = world.open_many(300);
    world.set_fees(50, 10);
    world.close(&ids[..200], 500);
    world.wait(2000);
    let writes = |world: &World| world.machines.iter().map(|machine| machine.writes).sum::<usize>();
    let before = writes(&world);
    world.chain.reorg(0).unwrap();
    world.wait(2000);
    assert_eq!(writes(&world), before);

    world.restart_all();
    world.wait(500);
    assert!(replicas().all(|replica| world.status(replica).claims_pending == 200));
    world.wait(2000);
    assert_eq!(world.sent.len(), 200);
    world.assert_coins_add_up(world.balances(&ids[..200]));
}

/// teos PR 235.
#[test]
fn a_rejection_while_the_replica_lags_the_chain_is_not_final() {
    // A reorg lands at each stage of sending the penalty, so that the node refuses what looks valid.
    let mut rejections = 0;
    for steps in 0..60 {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        let cheat = world.publish(id, 1).tx;
        world.chain.mine();
        (0..steps).for_each(|_| world.step());
        world.chain.reorg(1).unwrap();
        world.wait(500);
        rejections += world.sent.iter().filter(|sent| sent.outcome.is_err()).count();
        world.mine(2);
        assert!(world.is_punished(&cheat), "after {steps} steps");
        world.assert_coins_add_up(without_anchors(&cheat));
    }
    assert!(rejections > 0);
}

#[test]
fn a_wiped_replica_finds_closes_from_before_it_knew_their_channels() {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 6, 80);
    world.close(&[id], 6);
    world.mine(3);
    let order = in_turn(id);
    world.machine(order[0]).disk = Disk::default();
    world.start(order[0], Condition::Blank);
    world.mine(2);
    // From here on it is the only one that can send.
    order[1..].iter().for_each(|replica| world.machine(*replica).reaches_chain = false);
    world.assert_coins_add_up(world.ours(id, &[channel::Direction::Offered]));
}

#[test]
fn empty_stores_make_up_the_majority_for_a_penalty() {
    // The places in the channel's turn that are empty, and those that are away.
    for (empty, away) in [(0..1, 1..3), (0..3, 0..0), (0..4, 0..0)] {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        let order = in_turn(id);
        world.wait(200);
        order[away].iter().for_each(|replica| world.kill(*replica));
        for replica in &order[empty.clone()] {
            world.machine(*replica).disk = Disk::default();
            world.start(*replica, Condition::Blank);
        }
        let cheat = world.publish(id, 1).tx;
        world.mine(4);
        assert!(world.is_punished(&cheat), "{empty:?}");
        assert_eq!(world.full_status(order[0]).birth, None);
    }
}

#[test]
fn stores_that_are_all_old_or_damaged_punish_a_cheat() {
    for up in [3, 5] {
        let mut world = World::new();
        let id = revoked(&mut world, 2);
        world.wait(200);
        replicas().for_each(|replica| world.kill(replica));
        (0..up).for_each(|replica| world.start(replica, Condition::Blank));
        world.wait(1000);
        let cheat = world.publish(id, 1).tx;
        world.mine(4);
        assert!(world.is_punished(&cheat), "with {up} up");
        world.assert_coins_add_up(without_anchors(&cheat));
    }
}

#[test]
fn a_doubted_replica_does_not_send_our_commitment() {
    let mut world = World::new();
    let id = world.open();
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.close(&[id], 6);
    world.wait(500);
    // All hold the certificate, but none of the three that return can prove its disk.
    replicas().for_each(|replica| world.kill(replica));
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    (0..3).for_each(|replica| world.start(replica, Condition::Unproven));
    world.mine(3);
    assert!(world.sent.is_empty());
    (3..5).for_each(|replica| world.start(replica, Condition::Unproven));
    world.mine(3);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn a_transaction_that_the_mempool_lost_is_sent_again() {
    let mut world = World::new();
    let id = world.open();
    world.set_fees(50, 10);
    let without_it = world.chain.clone();
    world.close(&[id], 500);
    world.wait(10_000);
    world.chain = without_it;
    world.mine(2);
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.ours(id, &[]));
}

#[test]
fn the_same_inputs_give_the_same_transactions() {
    let play = || {
        let mut world = World::new();
        let (ids, cheated) = (world.open_many(10), revoked(&mut world, 4));
        world.set_fees(50, 10);
        world.close(&ids, 6);
        world.publish(cheated, 1);
        world.kill(1);
        world.mine(3);
        world.sent.into_iter().map(|sent| (sent.by, sent.package)).collect::<Vec<_>>()
    };
    assert_eq!(play(), play());
}

/// Replica 0 comes back to the chain alone, and only then to its peers. Returns whom the node is told spent it.
fn spenders_told_after_replica_0_was_away(world: &mut World) -> Vec<Spender> {
    world.start(0, Condition::Witnessed);
    world.connected = vec![0];
    world.wait(2000);
    world.heal();
    world.wait(2000);
    let spender = |event: &Event| match event {
        Event::FundingSpent { by, .. } => Some(*by),
        _ => None,
    };
    world.events.iter().filter_map(spender).collect()
}

#[test]
fn a_stale_replica_does_not_report_a_cheat_as_an_honest_close() {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 2, 80);
    world.kill(0);
    world.update(id, 2, 80);
    world.publish(id, 1);
    world.mine(1);
    assert_eq!(spenders_told_after_replica_0_was_away(&mut world), [Spender::Revoked]);
}

#[test]
fn a_stale_replica_does_not_report_our_own_close_as_a_cheat() {
    let mut world = World::new();
    let id = world.open();
    // Their numbers run ahead, so their commitment 1 is revoked before ours exists.
    let mut first = world.next_step(id, 0, 80);
    let ours = Step { holder: first.holder.take(), ..Step::default() };
    world.save(id, first).unwrap();
    let second = Step { holder: None, ..world.next_step(id, 0, 80) };
    world.save(id, second).unwrap();
    world.revoke_previous(id);
    world.kill(0);
    world.save(id, ours).unwrap();
    world.close(&[id], 6);
    world.mine(2);
    assert_eq!(spenders_told_after_replica_0_was_away(&mut world), [Spender::Holder]);
}

#[test]
fn a_channel_is_not_pruned_on_the_word_of_an_old_disk() {
    let mut world = World::new();
    let id = world.open();
    world.wait(500);
    let backup = world.machine(2).disk.clone();
    (3..5).for_each(|replica| world.kill(replica));
    world.update(id, 0, 0);
    // None of the three that are now up knows that the first commitment has been replaced.
    (0..3).for_each(|replica| world.kill(replica));
    world.machine(2).disk = backup;
    let cheat = world.publish(id, 0).tx;
    (2..5).for_each(|replica| world.start(replica, Condition::Unproven));
    world.mine(3);
    world.leap(110);
    world.mine(3);
    (0..2).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.mine(3);
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_buried_close_is_pruned_only_once_three_replicas_are_trusted() {
    let mut world = World::new();
    let id = world.open();
    world.close(&[id], 1);
    world.mine(3);
    world.leap(150);
    world.mine(3);
    (1..5).for_each(|replica| world.kill(replica));
    (1..3).for_each(|replica| world.start(replica, Condition::Unproven));
    world.wait(2000);
    world.leap(160);
    world.mine(5);
    let is_pruned =
        |world: &World| world.machines.iter().any(|machine| machine.disk.image.channels[&id].pruned);
    assert!(!is_pruned(&world));
    (3..5).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.mine(15);
    assert!(is_pruned(&world));
}

#[test]
fn a_channel_is_not_pruned_on_the_word_of_a_lost_disk() {
    let mut world = World::new();
    let id = world.open();
    let step = world.next_step(id, 0, 80);
    world.save(id, step).unwrap();
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.close(&[id], 6);
    world.wait(500);
    // Of the three that take the revocation, two go away and one loses its disk.
    (3..5).for_each(|replica| world.kill(replica));
    world.revoke_previous(id);
    (0..2).for_each(|replica| world.kill(replica));
    world.machine(2).disk = Disk::default();
    world.start(2, Condition::Blank);
    (3..5).for_each(|replica| world.start(replica, Condition::Witnessed));

    let cheat = world.publish(id, 0).tx;
    world.mine(1);
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
    world.mine(3);
    // The close looks honest and is buried, but the cheater's delay has not run out.
    world.leap(110);
    world.mine(3);
    (0..2).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.mine(3);
    assert!(world.is_punished(&cheat));
}

#[test]
fn two_scans_that_time_out_raise_no_alarm_and_more_do() {
    let mut world = World::new();
    world.machine(0).node.scans_time_out = true;
    world.start(0, Condition::Witnessed);
    world.wait(1500);
    assert!(!world.has_alarm("cannot scan") && world.status(0).alarms.is_empty());
    world.wait(2000);
    assert!(world.status(0).alarms.iter().any(|alarm| alarm.starts_with("cannot scan")));
}

#[test]
fn a_scan_that_has_to_wait_is_not_blamed_on_the_index() {
    let mut world = World::new();
    world.open();
    world.machines.iter_mut().for_each(|machine| machine.is_scanning = true);
    world.restart_all();
    world.wait(2000);
    let [alarm] = &world.status(0).alarms[..] else { panic!("{:?}", world.status(0)) };
    assert!(alarm.starts_with("cannot scan for the fee wallet's coins"), "{alarm}");
    world.machine(0).is_scanning = false;
    world.wait(1000);
    assert_eq!((world.status(0).alarms, world.status(0).fee_coins), (Vec::new(), 60));
}

#[test]
fn only_a_refused_look_up_is_blamed_on_the_index_and_a_passing_failure_on_nothing() {
    let mut world = World::new();
    world.open();
    world.machine(0).look_up_error = Some(|| Error::Timeout);
    world.machine(1).look_up_error = Some(|| RpcError::new(RpcError::MISC_ERROR, "no index").into());
    [0, 1].into_iter().for_each(|index| world.start(index, Condition::Witnessed));
    world.wait(300);
    assert_eq!(world.status(0).alarms, [""; 0]);
    assert!(world.status(1).alarms.concat().contains("-txospenderindex"), "{:?}", world.status(1));
    world.wait(5000);
    assert_eq!(
        world.status(0).alarms,
        ["cannot look up spent outputs: the Bitcoin node did not answer in time"]
    );
    world.machine(0).look_up_error = None;
    world.wait(1000);
    assert_eq!(world.status(0).alarms, [""; 0]);
}

#[test]
fn a_chain_that_keeps_moving_under_look_ups_is_blamed_on_nothing() {
    let mut world = World::new();
    world.open();
    world.machine(0).look_up_error = Some(|| Error::Changed);
    world.start(0, Condition::Witnessed);
    world.wait(6000);
    assert!(!world.has_alarm("cannot look up"));
}
