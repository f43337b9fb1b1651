//! Claims that a reorg puts back, and the blocks that it takes from them.

use quorum::{Condition, replicas};
use simchain::NodeSettings;

use crate::backlogs::{OVER_A_BLOCK, world_with};
use crate::cheats::revoked;
use crate::crowds::small_cheat;
use crate::rival;

/// Two blocks come with the reorg, so no bid is in time for them. The third asks three times the estimate.
#[test]
fn a_penalty_that_a_reorg_put_back_insures_its_third_block() {
    for restarts in [false, true] {
        let mut world = world_with(2_500, 0);
        let (cheated, crowd) = (revoked(&mut world, 0), world.open_many(OVER_A_BLOCK));
        world.set_fees(2, 1);
        let cheat = world.publish(cheated, 1);
        world.mine(2);
        assert!(world.is_punished(&cheat.tx));
        world.set_fees(40, 1);
        world.close(&crowd, 6);
        world.wait(4000);
        world.mine(2);
        world.chain.reorg(3).unwrap();
        world.leap(2);
        assert!(!world.is_punished(&cheat.tx));
        if restarts {
            world.restart_all();
        }
        world.wait(3000);
        world.set_fees(120, 1);
        world.chain.mine();
        assert!(world.is_punished(&cheat.tx), "{restarts}");
    }
}

/// Fees have fallen since, so only the mempool shows what the closes pay, and reading all of it takes seconds.
#[test]
fn a_penalty_at_once_outbids_dear_closes_that_a_reorg_put_back() {
    let mut world = world_with(4_800, 0);
    let (cheated, crowd) = (revoked(&mut world, 12), world.open_many(2 * OVER_A_BLOCK));
    world.set_fees(2, 1);
    let cheat = world.publish(cheated, 1);
    world.mine(2);
    assert!(world.is_punished(&cheat.tx));
    world.set_fees(50, 1);
    world.close(&crowd, 6);
    world.wait(9000);
    world.mine(3);
    world.set_fees(2, 1);
    world.mine(2);
    world.chain.reorg(6).unwrap();
    world.wait(250);
    world.chain.mine();
    assert!(world.is_punished(&cheat.tx));
}

/// The reorg leaves the crowd all of its blocks with room, and it needs just over two.
fn urgent_closes_pass_a_backlog(within: u32, restarted: u8) {
    let mut world = world_with(4_800, 0);
    let (urgent, crowd) = (world.open_many(10), world.open_many(2 * OVER_A_BLOCK));
    world.set_fees(50, 1);
    world.mine(3);
    world.close(&crowd, within);
    world.wait(9000);
    world.mine(within - 1);
    (0..restarted).for_each(|replica| world.kill(replica));
    world.chain.reorg(within - 1).unwrap();
    (0..restarted).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.wait(9000);
    world.close(&urgent, 1);
    world.wait(9000);
    world.mine(1);
    assert!(urgent.iter().all(|id| world.is_closed(*id)));
    world.mine(2);
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn an_urgent_close_goes_ahead_of_a_backlog_that_a_reorg_put_back() {
    urgent_closes_pass_a_backlog(3, 0);
}

#[test]
fn replicas_that_were_down_for_the_reorg_put_the_urgent_close_first_too() {
    urgent_closes_pass_a_backlog(6, 5);
}

/// The second order ends at the same height as the first, which the reorg's empty blocks have given four more.
#[test]
fn a_second_order_after_a_reorg_hastens_a_close() {
    let mut world = world_with(4_800, 0);
    let crowd = world.open_many(2 * OVER_A_BLOCK);
    let urgent = Vec::from_iter(crowd.iter().copied().step_by(crowd.len() / 20).take(20));
    world.set_fees(50, 1);
    world.mine(3);
    world.close(&crowd, 2);
    world.wait(9000);
    world.chain.reorg(3).unwrap();
    world.wait(9000);
    world.close(&urgent, 1);
    world.wait(9000);
    world.chain.mine();
    let late = urgent.iter().filter(|id| !world.is_closed(**id)).count();
    assert_eq!(late, 0);
}

/// The backlog alone would leave it room.
#[test]
fn an_urgent_close_passes_a_backlog_that_other_peoples_transactions_make_too_long() {
    let mut world = world_with(2_100, 0);
    let (urgent, crowd) = (world.open(), world.open_many(2_000));
    world.set_fees(50, 1);
    world.close(&crowd, 6);
    world.wait(4000);
    world.mine(1);
    world.set_fees(2, 1);
    world.chain.reorg(1).unwrap();
    for _ in 0..4 {
        let others = rival::claim(&mut world, &[], 4_000_000, 1_000);
        world.chain.broadcast(&[others]).unwrap();
    }
    world.wait(4000);
    world.close(&[urgent], 1);
    world.wait(2000);
    world.chain.mine();
    assert!(world.is_closed(urgent));
}

/// Five blocks have left the closes out, and no node says what blocks paid, so they have climbed steeply.
#[test]
fn a_penalty_outbids_closes_that_climb_after_a_reorg() {
    let mut world = world_with(2_600, 0);
    let node = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, node));
    let crowd = world.open_many(2_400);
    world.set_fees(10, 1);
    world.close(&crowd, 6);
    for _ in 0..4 {
        world.wait(8000);
        world.chain.reorg(0).unwrap();
    }
    world.wait(8000);
    // One alone would fit in what the closes leave of a block.
    let cheats = Vec::from_iter((0..10).map(|_| small_cheat(&mut world)));
    world.set_fees(1_000, 1);
    world.chain.mine();
    world.set_fees(10, 1);
    world.wait(8000);
    world.chain.mine();
    assert!(cheats.iter().all(|cheat| world.is_punished(cheat)));
}
