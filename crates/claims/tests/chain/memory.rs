//! What a channel leaves in a running replica's memory once it is pruned.

use crate::world::World;

const AT_ONCE: usize = 32;

fn bytes_held_after(waves: usize) -> i64 {
    let mut world = World::new();
    for _ in 0..waves {
        let ids = world.open_many(AT_ONCE);
        ids.iter().for_each(|id| world.update(*id, 0, 0));
        let (ours, theirs) = ids.split_at(AT_ONCE / 2);
        world.close(ours, 6);
        theirs.iter().for_each(|id| drop(world.publish(*id, 1)));
        for blocks in [144, 100] {
            world.mine(3);
            world.leap(blocks);
        }
        world.mine(3);
        assert!(ids.iter().all(|id| world.machines[0].disk.image.channels[id].pruned));
    }
    -allocation_counter::measure(|| world.kill(0)).bytes_current
}

/// About half is its tombstone. The rest is in the logs of recent changes and events, which have a fixed length.
#[test]
fn a_pruned_channel_keeps_under_800_bytes() {
    let each = (bytes_held_after(16) - bytes_held_after(4)) / (12 * AT_ONCE) as i64;
    assert!((1..800).contains(&each), "{each} bytes");
}
