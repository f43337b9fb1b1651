//! With no Bitcoin node, an offer is judged by the age of the last height.

use std::time::Duration;

use channel::{ChannelName, Direction::Offered, Step};
use quorum::AgedHeight;
use writer::{Error, Operation};

use crate::world::World;

const MINUTE: Duration = Duration::from_secs(60);

impl World {
    /// The offer has 30 blocks, and the node's delta is 36. So it is stale after 48, or four hours without a height.
    fn offer_of(&self, id: ChannelName, payment: u32) -> Step {
        Step { holder: None, ..self.step_carrying(id, &[self.htlc(Offered, payment, 100_000, 30)]) }
    }

    fn go_blind(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
        self.wait(15_000);
    }

    fn skip(&mut self, time: Duration) {
        self.now += time;
        self.wait(5000);
    }

    fn signs(&mut self, channel: ChannelName, step: &Step) -> bool {
        match self.save(channel, step.clone()) {
            Ok(saved) => saved.signatures.is_some(),
            Err(Error::Unknown) => false,
            Err(other) => panic!("{other}"),
        }
    }

    fn with_a_saved_forward() -> (Self, ChannelName, Step) {
        let mut world = Self::new();
        let [incoming, onward] = [world.open(), world.open()];
        world.receive(incoming, 0..1);
        let step = world.offer_of(onward, 0);
        assert!(world.signs(onward, &step));
        (world, onward, step)
    }
}

#[test]
fn with_no_height_a_forward_that_is_in_time_holds_up_nothing() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    world.go_blind();
    world.new_writer();
    assert!(world.signs(onward, &step));
}

#[test]
fn with_no_height_a_payment_of_the_nodes_own_goes_on() {
    let mut world = World::new();
    let paying = world.open();
    world.go_blind();
    world.new_writer();
    let own = world.offer_of(paying, 1);
    assert!(world.signs(paying, &own) && world.signs(paying, &own));
}

#[test]
fn with_no_height_a_forward_whose_incoming_channel_is_pruned_gets_no_signature() {
    let mut world = World::new();
    let [incoming, onward] = [world.open(), world.open()];
    world.receive(incoming, 0..1);
    let step = world.offer_of(onward, 0);
    world.publish(incoming, 0);
    world.mine(300);
    assert!(world.machines.iter().all(|machine| machine.disk.image.channels[&incoming].pruned));
    world.go_blind();
    world.new_writer();
    assert!(!world.signs(onward, &step));
    world.restart_all();
    world.wait(2000);
    world.new_writer();
    assert!(!world.signs(onward, &step), "nobody has any tip");
}

#[test]
fn a_height_grows_old_in_the_replicas_and_in_the_writer() {
    let new_writer: fn(&mut World) = |world| _ = world.new_writer();
    for forget in [|_: &mut World| {}, new_writer, World::restart_all] {
        let (mut world, onward, step) = World::with_a_saved_forward();
        world.go_blind();
        for (minutes, is_in_time) in [(238, true), (2, false)] {
            world.skip(minutes * MINUTE);
            forget(&mut world);
            world.wait(5000);
            assert_eq!(world.signs(onward, &step), is_in_time);
        }
    }
}

#[test]
fn a_replica_counts_a_pause_towards_its_heights_age() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    world.machines.iter_mut().for_each(|machine| machine.reaches_chain = false);
    world.skip(241 * MINUTE);
    world.new_writer();
    assert!(!world.signs(onward, &step));
}

#[test]
fn the_hours_on_a_stuck_bitcoin_node_count_too() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    world.skip(180 * MINUTE);
    world.go_blind();
    world.skip(61 * MINUTE);
    assert!(!world.signs(onward, &step));
}

#[test]
fn the_nodes_higher_tip_outranks_replicas_that_are_stuck() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    for (blocks, is_in_time) in [(47, true), (48, false)] {
        world.run(Operation::SetTip(AgedHeight::new(world.height() + blocks, 600 * MINUTE))).unwrap();
        assert_eq!(world.signs(onward, &step), is_in_time);
    }
    assert!(world.run(Operation::SetTip(AgedHeight::new(0, MINUTE))).is_err());
}

#[test]
fn beside_replicas_that_have_restarted_blind_the_nodes_tip_decides() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    world.go_blind();
    world.restart_all();
    world.wait(2000);
    world.new_writer();
    assert!(!world.signs(onward, &step));
    for (blocks, minutes, is_in_time) in [(0, 239, true), (0, 240, false), (47, 0, true), (48, 0, false)] {
        world.run(Operation::SetTip(AgedHeight::new(world.height() + blocks, minutes * MINUTE))).unwrap();
        assert_eq!(world.signs(onward, &step), is_in_time, "{blocks} blocks, {minutes} minutes");
    }
}

/// No time passes for the writer, as on a machine that was suspended.
#[test]
fn after_an_outage_the_writer_hears_the_replicas_before_it_goes_by_an_old_height() {
    let (mut world, onward, step) = World::with_a_saved_forward();
    world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
    (0..5).for_each(|replica| world.kill(replica));
    world.wait(5000);
    world.leap(48);
    world.machines.iter_mut().for_each(|machine| machine.node.delay = Duration::from_millis(20));
    world.restart_all();
    for _ in 0..200 {
        assert!(world.save(onward, step.clone()).is_err());
        world.step();
    }
}
