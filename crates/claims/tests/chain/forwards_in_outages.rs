//! A question about forwards tells an outage from a chain that is unknown.

use std::time::Duration;

use quorum::Refusal;
use writer::Operation;

use crate::world::World;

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
