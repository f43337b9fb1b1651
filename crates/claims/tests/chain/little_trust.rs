//! Penalties need three connected replicas, and no trusted one.

use channel::Direction::Offered;
use quorum::{Body, Condition, Request};

use crate::budgets::{holding, htlc};
use crate::cheats::revoked;
use crate::expiries::fill_disk;
use crate::rival;
use crate::world::World;

/// The channels that fall due have more than a window of states.
#[test]
fn looks_that_wait_for_trust_hold_up_no_penalty() {
    let mut world = rival::world();
    let (cheated, expiry) = (revoked(&mut world, 2), world.height() + 30);
    let htlcs = Vec::from_iter((0..480).map(|n| htlc(Offered, n, 10_000, expiry)));
    for id in world.open_many(24) {
        world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
    }
    world.mine(3);
    world.drops = |message| matches!(message.body, Body::Request(Request::Look { trusted_only: true, .. }));
    world.leap(30);
    let cheat = world.publish(cheated, 1).tx;
    world.mine(4);
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_lost_store_punishes_a_cheat_that_its_full_peers_have_never_heard_of() {
    let mut world = World::new();
    (0..2).for_each(|replica| fill_disk(&mut world, replica));
    world.connected = vec![2, 3, 4];
    let id = revoked(&mut world, 2);
    world.wait(200);
    (3..5).for_each(|replica| world.kill(replica));
    world.start(2, Condition::Blank);
    world.heal();
    world.wait(2000);
    let cheat = world.publish(id, 1).tx;
    world.mine(1);
    world.wait(3000);
    world.mine(1);
    assert!(world.is_punished(&cheat));
}
