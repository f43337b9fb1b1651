//! An open stream carries every event, or ends.

use std::time::Duration;

use channel::ChannelName;
use quorum::{Event, ValueId, replicas};
use writer::Operation;

use crate::world::World;

fn resolved(id: u64) -> Event {
    Event::Resolved { channel: ChannelName::of_first_node(id) }
}

fn publish(world: &mut World, ids: impl Iterator<Item = u64> + Clone) {
    for (replica, ..) in world.machines.iter_mut().flat_map(|machine| &mut machine.running) {
        ids.clone().for_each(|id| replica.publish(resolved(id)));
    }
}

/// Every answer about events then waits for a flush.
fn keep_disks_busy(world: &mut World, flush_ms: u64, for_ms: u64) {
    world.machines.iter_mut().for_each(|machine| machine.flush_time = Duration::from_millis(flush_ms));
    for _ in 0..for_ms / 10 {
        let id = ValueId(world.now.as_millis() as u32);
        world.submit(Operation::PutValue { id, bytes: vec![1].into() });
        world.wait(10);
    }
}

#[test]
fn events_come_while_every_flush_takes_over_a_second() {
    let mut world = World::new();
    keep_disks_busy(&mut world, 1200, 2000);
    publish(&mut world, 0..1);
    keep_disks_busy(&mut world, 1200, 5000);
    assert!(world.events.contains(&resolved(0)));
}

#[test]
fn an_alarm_that_begins_again_is_told_again() {
    let mut world = World::new();
    for _ in 0..3 {
        world.events.clear();
        world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
        world.wait(8000);
        assert!(world.has_alarm("not watching the chain"));
        world.machines.iter_mut().for_each(|machine| machine.reaches_chain = true);
        world.wait(8000);
        assert_eq!(world.status(0).alarms, [""; 0]);
    }
}

#[test]
fn frequent_subscribers_hold_up_no_new_event_and_get_the_old_ones() {
    let mut world = World::new();
    publish(&mut world, 0..20_000);
    world.wait(200);
    world.events.clear();
    for round in 0..8 {
        world.writers[0].subscribe();
        publish(&mut world, 20_000 + round..20_001 + round);
        keep_disks_busy(&mut world, 100, 500);
        assert!(world.events.contains(&resolved(20_000 + round)), "round {round}");
    }
    assert!(world.events.contains(&resolved(19_999)));
}

#[test]
fn a_preimage_that_only_the_disks_still_have_is_told_after_a_restart() {
    let mut world = crate::rival::world();
    let id = world.open();
    world.carry(id, &[world.htlc(channel::Direction::Offered, 0, 1_000_000, 400)]).unwrap();
    world.close(&[id], 1);
    world.mine(2);
    world.drops = |message| matches!(message.body, quorum::Body::Request(quorum::Request::Events { .. }));
    let claim = crate::outcomes::peers_claim(&mut world, id, 1_000_000);
    world.chain.broadcast(&[claim]).unwrap();
    world.wait(2000);
    replicas().for_each(|replica| world.machine(replica).reaches_chain = false);
    world.restart_all();
    world.drops = |_| false;
    world.wait(3000);
    let preimage = crate::world::payments::preimage(0);
    assert!(world.events.contains(&Event::Preimage { channel: id, preimage }));
}

/// A peer closes the channel, and all of it is buried.
fn bury(world: &mut World, id: ChannelName) {
    world.publish(id, 0);
    world.mine(3);
    world.leap(110);
    world.mine(2);
    assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&id].pruned));
}

fn restart_one_by_one(world: &mut World) {
    for replica in replicas() {
        world.start(replica, quorum::Condition::Witnessed);
        world.wait(1000);
    }
}

#[test]
fn a_stream_ends_only_if_a_restart_has_lost_the_events_of_a_pruned_channel() {
    let mut world = World::new();
    let [heard, missed] = [world.open(), world.open()];
    bury(&mut world, heard);
    restart_one_by_one(&mut world);
    world.restart_all();
    world.wait(1000);
    assert!(!world.writers[0].take_event_gap());

    world.drops = |message| matches!(message.body, quorum::Body::Request(quorum::Request::Events { .. }));
    bury(&mut world, missed);
    restart_one_by_one(&mut world);
    world.drops = |_| false;
    world.wait(3000);
    assert!(!world.events.contains(&Event::Resolved { channel: missed }));
    assert!(world.writers[0].take_event_gap());
    restart_one_by_one(&mut world);
    assert!(!world.writers[0].take_event_gap());
}

#[test]
fn a_stream_ends_if_the_replicas_have_dropped_events_that_it_had_yet_to_read() {
    let mut world = World::new();
    publish(&mut world, 0..300_000);
    world.wait(200);
    assert!(world.writers[0].take_event_gap());
    world.writers[0].subscribe();
    world.wait(200);
    assert!(!world.writers[0].take_event_gap());
    assert!(world.events.contains(&resolved(40_000)) && world.events.contains(&resolved(299_999)));
}

#[test]
fn a_stream_ends_only_if_a_rebuild_has_lost_the_events_of_a_pruned_channel() {
    for is_missed in [false, true] {
        let mut world = World::new();
        let id = world.open();
        if is_missed {
            world.drops =
                |message| matches!(message.body, quorum::Body::Request(quorum::Request::Events { .. }));
        }
        bury(&mut world, id);
        for replica in replicas() {
            world.kill(replica);
            world.machine(replica).disk = Default::default();
            world.start(replica, quorum::Condition::Blank);
            world.wait(3000);
            assert!(world.machine(replica).disk.image.channels[&id].pruned);
        }
        world.drops = |_| false;
        world.wait(3000);
        assert_eq!(world.writers[0].take_event_gap(), is_missed);
    }
}
