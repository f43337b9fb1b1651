//! Our balances in channels that no store knows, and in those that have a payment key of their own.

use channel::ChannelName;
use counterparty::Peer;
use quorum::Condition;

use crate::world::World;

/// Every store forgets what `scene` does, and no node is left to tell them.
fn lost<T>(world: &mut World, scene: impl FnOnce(&mut World) -> T) -> T {
    let disks = world.machines.each_ref().map(|machine| machine.disk.clone());
    let result = scene(world);
    world.writers.clear();
    (0..5).for_each(|index| world.kill(index));
    world.wait(100);
    for (index, disk) in (0..).zip(disks) {
        world.machine(index).disk = disk;
        world.start(index, Condition::Witnessed);
    }
    world.wait(1000);
    result
}

#[test]
fn a_lost_channel_that_the_backups_lack_is_swept() {
    let mut world = World::new();
    let ids = lost(&mut world, |world| world.open_many(3));
    world.publish(ids[0], 0);
    world.mine(5);
    world.assert_coins_add_up(world.balances(&ids[..1]));

    // No replica reads this close's block, so a scan has to find it.
    (0..5).for_each(|index| world.kill(index));
    world.publish(ids[1], 0);
    world.leap(300);
    world.restart_all();
    world.mine(3);
    world.assert_coins_add_up(world.balances(&ids[..2]));

    let close = world.publish(ids[2], 0).tx;
    world.mine(5);
    world.chain.reorg(5).unwrap();
    world.mine(6);
    assert!(world.is_closed(ids[2]), "{} is back in a block", close.compute_txid());
    world.assert_coins_add_up(world.balances(&ids));
}

#[test]
fn a_commitment_of_ours_that_the_stores_have_lost_is_swept() {
    let mut world = World::new();
    let id = world.open();
    lost(&mut world, |world| {
        world.update(id, 0, 0);
        world.close(&[id], 6);
        world.mine(2);
    });
    assert!(world.is_closed(id));
    world.assert_coins_add_up(world.balances(&[id]));
    assert!(world.status(0).alarms.concat().contains("matches no known state"));
}

#[test]
fn a_channel_with_its_own_payment_key_keeps_it() {
    let (mut world, id) = (World::new(), ChannelName::of_first_node(1));
    let keys = world.signer().original_basepoints(id);
    world.open_with(Peer::named(1, id, keys, true));
    let told = world.run(writer::Operation::Keys { channel: id, first: 0, count: 0 });
    assert!(matches!(told, Ok(writer::Reply::Keys { basepoints, .. }) if *basepoints == keys));
    world.publish(id, 0);
    world.assert_coins_add_up(world.balances(&[id]));
}
