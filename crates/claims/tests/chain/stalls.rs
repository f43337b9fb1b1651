//! Revocations that arrive while the cluster waits for trust.

use quorum::Condition;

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
        world.revoke_previous(id);
        world.wait(1000);
        world.mine(if cheat_comes_first { 1 } else { 2 });
        assert!(world.is_punished(&cheat), "{rebooted} rebooted, cheat first: {cheat_comes_first}");
    }
}
