//! The proof of a loss may come between a trusted look and the broadcast that it allowed.

use consensus::Notice;

use crate::world::World;

#[test]
fn a_frozen_commitment_stays_in_while_the_watcher_knows_of_a_loss() {
    for is_behind in [true, false] {
        let mut world = World::new();
        let frozen = world.open();
        world.machines.iter_mut().for_each(|machine| machine.is_read_only = true);
        world.close(&[frozen], 6);
        world.wait(500);
        for machine in &mut world.machines {
            if is_behind {
                machine.running.as_mut().unwrap().1.notice(world.now, Notice::ClusterBehind);
            }
            machine.is_read_only = false;
        }
        world.wait(20_000);
        world.mine(6);
        assert_eq!(world.is_closed(frozen), !is_behind);
    }
}
