//! Cheats while the cluster waits for trust, or a replica for its disk.

use std::time::Duration;

use quorum::{Condition, DiskStatus, Gaps};

use crate::world::World;

#[test]
fn a_revocation_that_doubted_replicas_take_is_used_in_the_next_block() {
    for (rebooted, cheat_comes_first) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut world = World::new();
        let id = world.open();
        world.update(id, 4, 500);
        let step = world.next_step(id, 0, 500);
        world.save(id, step).unwrap();
        world.wait(500);
        (3..5).for_each(|replica| world.kill(replica));
        (0..rebooted).for_each(|replica| world.start(replica, Condition::Unproven));
        world.wait(1000);

        let cheat = world.publish(id, 1).tx;
        if cheat_comes_first {
            // Long enough for every retry to have backed off.
            world.mine(1);
            world.wait(60_000);
        }
        // It is not called saved while fewer than three are trusted, so the answer is not waited for.
        let facts = vec![quorum::Fact::Revocation(world.state(id).revocation_of(1))];
        world.submit(writer::Operation::Facts { channel: id, facts });
        world.wait(1000);
        world.mine(if cheat_comes_first { 1 } else { 2 });
        assert!(world.is_punished(&cheat), "{rebooted} rebooted, cheat first: {cheat_comes_first}");
    }
}

#[test]
fn a_cheat_is_not_unknown_to_a_replica_whose_hung_disk_holds_back_its_history() {
    let mut world = World::new();
    let id = world.open();
    world.kill(0);
    [4, 0, 0, 0].into_iter().for_each(|htlcs| world.update(id, htlcs, 500));
    world.machine(0).flush_time = Duration::from_secs(20);
    world.start(0, Condition::Witnessed);
    world.wait(2000);
    let (replica, ..) = world.machine(0).running.as_mut().unwrap();
    replica.set_disk(DiskStatus { is_hung: true, ..DiskStatus::default() }, &Gaps::default());
    let cheat = world.publish(id, 1).tx;
    world.mine(3);
    assert!(world.is_punished(&cheat));
    assert!(!world.status(0).alarms.concat().contains("no known state"));
}
