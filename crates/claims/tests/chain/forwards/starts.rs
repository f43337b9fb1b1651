//! How soon a new replica or writer can forward.

use std::{sync::Arc, time::Duration};

use channel::{ChannelName, ChannelState};
use policy::Undefended;
use quorum::{Channel, Refusal};
use writer::Operation;

use crate::world::World;

#[test]
fn forwards_wait_for_the_look_ups_of_a_start_but_one_current_replica_is_enough() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    world.machines.iter_mut().for_each(|machine| machine.look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.wait(5000);
    assert_eq!(world.offer(onward, 0..1), Some(Undefended::ChainUnknown));
    world.machine(3).look_up_error = None;
    world.wait(3000);
    assert_eq!(world.offer(onward, 0..1), None);
}

#[test]
fn a_question_that_waits_for_the_chain_ends_with_the_majority() {
    let mut world = World::new();
    world.open();
    world.machines.iter_mut().for_each(|machine| machine.look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.wait(1000);
    let question = world.submit(Operation::MayForward(Vec::new()));
    (0..3).for_each(|replica| world.kill(replica));
    assert_eq!(world.result(question).err(), Some(Refusal::NoMajority.into()));
}

#[test]
fn a_blackout_uses_up_none_of_the_wait_for_the_chain() {
    let mut world = World::new();
    world.open();
    (0..5).for_each(|replica| world.kill(replica));
    world.wait(10_000);
    world.machines.iter_mut().for_each(|machine| machine.node.delay = Duration::from_millis(200));
    world.restart_all();
    let no_majority = Some(Refusal::NoMajority.into());
    let mut refusals = (0..100).map(|_| {
        world.wait(10);
        world.run(Operation::MayForward(Vec::new())).err()
    });
    assert_eq!(refusals.find(|refusal| *refusal != no_majority), Some(None));
}

/// Gives one replica's engine so many more channels like this one. Only that replica knows the chain.
fn with_copies(world: &mut World, of: ChannelName, count: u64) -> Vec<Arc<Channel>> {
    world.wait(100);
    let model = world.machines[0].disk.image.channels[&of].newest().unwrap().clone();
    let copies =
        Vec::from_iter((100..100 + count).map(|id| of.node.channel(channel::ChannelId(id))).map(|id| {
            Arc::new(Channel {
                saved: Some(Arc::new(ChannelState { id, ..ChannelState::clone(&model) })),
                ..Channel::empty(id)
            })
        }));
    (1..5).for_each(|replica| world.machine(replica).look_up_error = Some(|| bitcoind::Error::Timeout));
    world.restart_all();
    world.machine(0).running.as_mut().unwrap().1.changed_all(&copies);
    world.wait(4000);
    while world.ask(0..0).is_some() {
        world.wait(500);
    }
    copies
}

#[test]
fn a_new_writer_waits_for_no_walk_over_the_idle_channels() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    with_copies(&mut world, onward, 110_000);
    world.receive(incoming, 0..1);
    world.new_writer();
    let began = world.now;
    assert_eq!(world.offer(onward, 0..1), None);
    assert!(world.now < began + Duration::from_secs(2));
}

/// Whenever in a round of the measure it takes over.
#[test]
fn a_new_writer_forwards_within_two_seconds_however_many_channels_are_changing() {
    let mut world = World::new();
    world.act_as(crate::sharing::PARIS);
    let [incoming, onward] = [world.open(), world.open()];
    let busy = with_copies(&mut world, onward, 30_000);
    world.receive(incoming, 0..1);
    for pause_ms in [0, 100, 200, 300, 400, 500, 600] {
        let pass = |world: &mut World| {
            world.machine(0).running.as_mut().unwrap().1.changed_all(&busy);
            world.wait(100);
        };
        (0..pause_ms / 100).for_each(|_| pass(&mut world));
        let began = world.now;
        world.new_writer();
        let ticket = world.submit(Operation::MayForward(world.onward(0..1)));
        while !world.has_succeeded(ticket) {
            assert!(world.now < began + Duration::from_secs(2), "after a pause of {pause_ms} ms");
            pass(&mut world);
        }
        println!("{:?}", world.now - began);
    }
}
