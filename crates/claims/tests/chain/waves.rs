//! Penalties that fill blocks. Whatever has the earliest last block goes first.

use bitcoin::Transaction;
use channel::Direction::Offered;
use channel::{ChannelName, Commitment};

use crate::backlogs::world_with;
use crate::budgets::{holding, htlc};
use crate::shortages::{owing, won};
use crate::world::World;

/// Revoked commitments that are yet to be published. The penalties of 42 fill a block.
fn revoked(world: &mut World, count: usize) -> Vec<(ChannelName, Commitment)> {
    let expiry = world.height() + 500;
    let htlcs = Vec::from_iter((0..230).map(|n| htlc(Offered, n, 100_000, expiry)));
    let revoke = |_| {
        let id = world.open();
        let commitment = world.update_with(id, 0, 0, holding(5_000_000, &htlcs));
        world.update(id, 0, 0);
        (id, commitment)
    };
    (0..count).map(revoke).collect()
}

fn publish(world: &mut World, wave: &[(ChannelName, Commitment)]) -> Vec<Transaction> {
    wave.iter().map(|(id, commitment)| world.publish_edited(*id, commitment)).collect()
}

fn next_block(world: &mut World) {
    world.wait(8_000);
    world.chain.mine();
}

#[test]
fn newer_penalties_do_not_take_the_room_of_older_ones() {
    let mut world = world_with(60, 0);
    let waves = [85, 45].map(|count| revoked(&mut world, count));
    world.set_fees(10, 1);
    let waves = waves.map(|wave| {
        let cheats = publish(&mut world, &wave);
        world.chain.mine();
        world.wait(8_000);
        cheats
    });
    next_block(&mut world);
    let late = waves.map(|cheats| {
        next_block(&mut world);
        cheats.iter().filter(|cheat| !world.is_punished(cheat)).count()
    });
    assert_eq!(late, [0; 2]);
}

/// An outage leaves a block for the closes and one for the claims, which take a seventh of it.
#[test]
fn many_htlcs_in_their_last_blocks_pass_penalties_that_have_a_later_one() {
    let mut world = world_with(400, 0);
    let wave = revoked(&mut world, 88);
    let expiry = world.height() + 30;
    let debts = [(); 4].map(|()| owing(&mut world, 200, 100_000, expiry));
    world.set_fees(10, 1);
    world.wait(2_000);
    (0..27).for_each(|_| drop(world.chain.mine()));
    let cheats = publish(&mut world, &wave);
    world.chain.mine();
    world.wait(15_000);
    (0..2).for_each(|_| next_block(&mut world));
    assert_eq!(debts.map(|id| won(&mut world, id, 100_000, expiry)), [200; 4]);
    next_block(&mut world);
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
}
