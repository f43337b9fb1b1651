//! A cluster that is proven to have lost updates publishes no commitment, and claims all else.

use channel::{ChannelName, Revocation};
use quorum::{Answer, Body, Condition, PROOF_WAIT, Verdict, replicas};
use writer::{Operation, Reply};

use crate::cheats::revoked;
use crate::world::{Disk, World};

pub fn backups(world: &World) -> Vec<Disk> {
    world.machines.iter().map(|machine| machine.disk.clone()).collect()
}

/// Moves the channel on, and puts every store back. The node's receipts then show the loss.
fn lose_an_update(world: &mut World, id: ChannelName, old: Vec<Disk>) {
    world.update(id, 0, 500);
    start_on(world, old);
    assert!(world.full_status(0).recovery.behind.is_some());
}

pub fn start_on(world: &mut World, disks: Vec<Disk>) {
    for (index, disk) in replicas().zip(disks) {
        world.machine(index).disk = disk;
        world.start(index, Condition::Unproven);
    }
    world.wait(1000);
}

#[test]
fn a_cheat_is_punished_while_due_and_frozen_channels_stay_open() {
    let mut world = World::new();
    let cheated = revoked(&mut world, 2);
    let [outdated, due, frozen] = [(); 3].map(|()| world.open());
    [outdated, due].into_iter().for_each(|id| world.update(id, 6, 40));
    // It is frozen, and its commitment has yet to go out.
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
    world.close(&[frozen], 6);
    world.wait(500);
    let backups = backups(&world);
    lose_an_update(&mut world, outdated, backups);
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = false);
    world.restart_all();

    let cheat = world.publish(cheated, 1).tx;
    world.mine(3);
    assert!(world.is_punished(&cheat));
    world.mine(60);
    assert_eq!([outdated, due, frozen].map(|id| world.is_closed(id)), [false; 3]);
}

#[test]
fn a_replica_that_has_yet_to_copy_a_fork_publishes_nothing_once_the_real_disks_are_back() {
    let mut world = World::new();
    let [forked, prover] = [world.open(), world.open()];
    world.wait(100);
    let old = backups(&world);
    [forked, prover].into_iter().for_each(|id| world.update(id, 0, 500));
    world.wait(100);
    world.writers.clear();
    let newer = backups(&world);
    let put_in = |world: &mut World, index: u8, disks: &[Disk]| {
        world.machine(index).disk = disks[usize::from(index)].clone();
        world.machine(index).is_read_only = true;
        world.start(index, Condition::Unproven);
    };
    replicas().for_each(|index| put_in(&mut world, index, &old));
    world.wait(1000);
    world.new_writer();
    world.close(&[forked], 6);
    world.wait(500);
    let mut lagging = world.machine(4).disk.clone();
    let record = &lagging.image.channels[&forked];
    assert!(record.frozen().is_some() && !record.is_outdated());
    for index in replicas() {
        put_in(&mut world, index, &newer);
        world.overrule(index);
        world.wait(1800);
    }
    assert!(world.full_status(4).recovery.behind.is_none());
    world.wait(PROOF_WAIT_MS);

    // It is trusted, and its record is that of the images.
    lagging.image.meta = world.machine(4).disk.image.meta;
    lagging.image.resumptions = world.machine(4).disk.image.resumptions.clone();
    world.machine(4).disk = lagging;
    world.drops = |message| matches!(message.body, Body::Answer(Answer::Changes(_) | Answer::Copies { .. }));
    (0..4).for_each(|index| world.machine(index).reaches_chain = false);
    world.machine(4).is_read_only = false;
    world.start(4, Condition::Witnessed);
    world.close(&[prover], 6);
    world.mine(20);
    assert!(world.is_closed(prover) && !world.is_closed(forked));
}

pub const PROOF_WAIT_MS: u64 = PROOF_WAIT.as_millis() as u64;

/// The backups hold an HTLC that has since been settled, and whose expiry is long past when they start. The node
/// starts with them, and knows nothing.
fn restore_with_an_overdue_htlc(condition: Condition) -> (World, ChannelName, Revocation) {
    let mut world = World::new();
    let id = world.open();
    world.update(id, 6, 10);
    world.wait(100);
    let backups = backups(&world);
    let step = world.next_step(id, 0, 500);
    let (number, secret) = world.save(id, step).unwrap().secret.unwrap();
    world.wait(100);
    world.new_writer();
    world.wait(500);
    replicas().for_each(|index| world.kill(index));
    world.leap(30);
    for (index, disk) in replicas().zip(backups) {
        world.machine(index).disk = disk;
        world.start(index, condition);
    }
    (world, id, Revocation { number, secret })
}

#[test]
fn restored_stores_close_nothing_before_a_peer_has_had_a_minute_to_show_its_proof() {
    let (mut world, channel, revocation) = restore_with_an_overdue_htlc(Condition::Unproven);
    world.mine(3);
    world.wait(PROOF_WAIT_MS - 6000);
    assert!(!world.is_sealed_anywhere(channel));
    assert!(!world.has_alarm(""), "{:?}", world.events);
    let verdict = world.run(Operation::CheckSecret { channel, revocation });
    assert!(matches!(verdict, Ok(Reply::Verdict(Verdict::Behind))));
    world.wait(10_000);
    world.mine(3);
    assert!(!world.is_sealed_anywhere(channel));
}

#[test]
fn current_stores_close_for_an_overdue_htlc_at_once_or_a_minute_after_a_blackout() {
    for condition in [Condition::Unproven, Condition::Witnessed] {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 6, 10);
        replicas().for_each(|index| world.kill(index));
        world.leap(30);
        replicas().for_each(|index| world.start(index, condition));
        if condition == Condition::Unproven {
            world.wait(PROOF_WAIT_MS - 2000);
            assert!(!world.is_sealed_anywhere(id));
        }
        world.wait(4000);
        world.mine(1);
        assert!(world.is_closed(id));
    }
}

#[test]
fn restored_stores_publish_nothing_revoked_though_no_proof_ever_comes() {
    // As a durable witness finds them, and as they are on new machines.
    for condition in [Condition::Blank, Condition::Unwitnessed] {
        let (mut world, id, _) = restore_with_an_overdue_htlc(condition);
        world.wait(PROOF_WAIT_MS + 2000);
        world.mine(1);
        assert!(!world.is_closed(id));
    }
}

/// The limit of the window: these images are vouched for, and hold what a sound cluster would.
#[test]
fn images_that_pass_close_for_an_overdue_htlc_if_no_proof_ever_comes() {
    let (mut world, id, _) = restore_with_an_overdue_htlc(Condition::Unproven);
    world.wait(PROOF_WAIT_MS + 2000);
    world.mine(1);
    assert!(world.is_closed(id));
}
