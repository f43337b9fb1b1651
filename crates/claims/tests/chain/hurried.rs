//! Blocks that come before a slow replica has got through its work.

use std::time::Duration;

use bitcoin::{OutPoint, Transaction};
use quorum::{Condition, replicas};
use simchain::NodeSettings;

use crate::backlogs::world_with;
use crate::cheats::{in_turn, revoked};
use crate::world::World;

/// Its penalty is 3 blocks deep, and fees have since risen from 2 to 40 sat/vB. The replicas come in their turns.
fn cheaply_punished() -> (World, Transaction, Vec<u8>) {
    let mut world = World::new();
    let id = revoked(&mut world, 3);
    world.set_fees(2, 1);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
    world.set_fees(40, 1);
    world.mine(2);
    (world, cheat, in_turn(id))
}

/// The block comes 50 ms after that replica has read the reorg.
fn is_punished_just_after_a_reorg(mut world: World, cheat: &Transaction, replica: u8) -> bool {
    world.chain.reorg(3).unwrap();
    while world.status(replica).height != Some(world.height()) {
        world.step();
    }
    world.wait(50);
    world.chain.mine();
    world.is_punished(cheat)
}

#[test]
fn after_a_reorg_a_penalty_waits_for_no_dead_sender() {
    let (mut world, cheat, turns) = cheaply_punished();
    turns[..2].iter().for_each(|replica| world.kill(*replica));
    assert!(is_punished_just_after_a_reorg(world, &cheat, turns[2]));
}

#[test]
fn after_a_reorg_a_penalty_waits_for_no_rate_to_settle() {
    let (mut world, cheat, turns) = cheaply_punished();
    turns[1..].iter().for_each(|replica| world.machine(*replica).node.block_delay = Duration::from_secs(1));
    world.chain.set_node(turns[0], NodeSettings { estimate_percent: 5000, ..NodeSettings::default() });
    assert!(is_punished_just_after_a_reorg(world, &cheat, turns[0]));
}

/// The cheat's channel is the last of 3,000 to be looked up.
#[test]
fn slow_replicas_that_start_punish_an_older_cheat_as_soon_as_a_new_one() {
    let blocks = [1, 5, 9].map(|depth| {
        let mut world = world_with(60, 0);
        world.open_many(3_000);
        let id = revoked(&mut world, 0);
        replicas().for_each(|replica| world.kill(replica));
        let cheat = world.publish(id, 1).tx;
        world.leap(depth);
        for replica in replicas() {
            world.machine(replica).node.delay = Duration::from_millis(100);
            world.start(replica, Condition::Witnessed);
        }
        (1..40).find(|_| {
            world.wait(1000);
            world.mine(1);
            world.is_punished(&cheat)
        })
    });
    assert!(blocks.iter().all(|blocks| matches!(blocks, Some(..=3))), "{blocks:?}");
}

/// Three batches of 32 at once, on each of five replicas, make 600 closes a second. The blocks take 437.
#[test]
fn replicas_that_can_send_a_third_more_than_blocks_take_have_every_close_in_time() {
    let mut world = world_with(10_100, 0);
    let crowd = world.open_many(10_000);
    world.machines.iter_mut().for_each(|machine| machine.broadcast_time = Duration::from_millis(800));
    world.set_fees(50, 10);
    world.close(&crowd, 6);
    for _ in 0..6 {
        world.wait(5000);
        world.chain.mine();
    }
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
    // Time is simulated, so the processor's work is counted: each commitment and child need be read back only once.
    let read: usize = world.machines.iter().map(|machine| machine.node.copies_read.get()).sum();
    println!("{} packages sent, and {read} transactions read back", world.sent.len());
    assert!(read <= 20_000, "{read}");
}

/// It needs 10 s to get through its fifth, and the second of the two blocks is their last.
#[test]
fn a_sender_that_is_getting_on_has_one_helper_in_the_last_block() {
    let mut world = world_with(4_400, 0);
    let crowd = world.open_many(2_000);
    world.machine(0).broadcast_time = Duration::from_secs(2);
    world.set_fees(50, 10);
    world.close(&crowd, 2);
    world.wait(500);
    world.chain.reorg(0).unwrap();
    let before = world.sent.len();
    world.wait(5_000);
    world.chain.mine();
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
    let sent = world.sent.len() - before;
    assert!(sent <= 2_400, "{sent}");
}

/// Our close is due, two blocks have left it out, and the peer's revoked commitment then takes its place.
#[test]
fn a_child_that_pays_for_a_cheat_bids_at_most_twice_the_market() {
    let mut world = world_with(60, 0);
    let id = revoked(&mut world, 0);
    world.set_fees(50, 1);
    world.mine(3);
    let cheat = world.theirs(id, 1).tx;
    world.chain.broadcast(std::slice::from_ref(&cheat)).unwrap();
    world.close(&[id], 1);
    for _ in 0..2 {
        world.wait(20_000);
        world.chain.reorg(0).unwrap();
    }
    world.wait(2000);
    let child =
        (0..4).find_map(|vout| world.chain.mempool_spender(OutPoint::new(cheat.compute_txid(), vout)));
    let child = world.chain.mempool_entry(child.unwrap()).unwrap();
    let sat_vb = child.fees.base.to_sat() * 4 / (child.weight + cheat.weight().to_wu());
    assert!((80..=100).contains(&sat_vb), "{sat_vb}");
}

/// A block leaves 1,316 closes out, which lack only a higher premium, and 1,500 more are then ordered. There is time to
/// send 1,400 packages before the next.
#[test]
fn slow_replicas_fill_the_next_block_before_they_raise_closes_that_have_time() {
    let mut world = world_with(5_100, 0);
    let (early, late) = (world.open_many(3_500), world.open_many(1_500));
    world.set_fees(200, 10);
    world.close(&early, 6);
    world.wait(4_000);
    world.machines.iter_mut().for_each(|machine| machine.broadcast_time = Duration::from_secs(2));
    world.chain.mine();
    world.wait(300);
    world.close(&late, 6);
    world.wait(1_000);
    let are_behind = |world: &mut World| {
        replicas().any(|replica| world.machine(replica).running.as_ref().unwrap().1.is_behind_with_closes())
    };
    assert!(are_behind(&mut world), "updates are to give way");
    world.wait(4_000);
    world.chain.mine();
    let closed = early.iter().chain(&late).filter(|id| world.is_closed(**id)).count();
    assert!(closed >= 2 * 2_180, "{closed}");
    world.wait(3_000);
    assert!(!are_behind(&mut world));
}
