//! Claims that a reorg puts back, and the blocks that it takes from them.

use std::time::Duration;

use bitcoin::Transaction;
use open_bug::expect_failure;
use quorum::{Body, Condition, Request};
use simchain::NodeSettings;

use crate::backlogs::{OVER_A_BLOCK, world_with};
use crate::cheats::{in_turn, revoked};
use crate::rival;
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

/// Returns in the step in which that replica has read it.
fn reorg_until_read(world: &mut World, replica: u8) {
    world.chain.reorg(3).unwrap();
    while world.status(replica).height != Some(world.height()) {
        world.step();
    }
}

/// One step reads the mempool, and the next sends.
fn assert_punished_in_two_steps(world: &mut World, cheat: &Transaction) {
    world.step();
    world.step();
    world.chain.mine();
    assert!(world.is_punished(cheat));
}

#[test]
fn after_a_reorg_a_penalty_waits_for_no_dead_sender() {
    let (mut world, cheat, turns) = cheaply_punished();
    turns[..2].iter().for_each(|replica| world.kill(*replica));
    reorg_until_read(&mut world, turns[2]);
    assert_punished_in_two_steps(&mut world, &cheat);
}

#[test]
fn after_a_reorg_a_penalty_waits_for_no_rate_to_settle() {
    let fees = [None, Some(false), Some(true)].map(|goes_wild_in_survey| {
        let (mut world, cheat, turns) = cheaply_punished();
        turns[1..]
            .iter()
            .for_each(|replica| world.machine(*replica).node.block_delay = Duration::from_secs(1));
        let wild = NodeSettings { estimate_percent: 5000, ..NodeSettings::default() };
        if goes_wild_in_survey == Some(false) {
            world.chain.set_node(turns[0], wild);
        }
        reorg_until_read(&mut world, turns[0]);
        if goes_wild_in_survey == Some(true) {
            world.chain.set_node(turns[0], wild);
        }
        assert_punished_in_two_steps(&mut world, &cheat);
        world.fees_and_anchors()
    });
    assert_eq!(fees, [fees[0]; 3], "a wild node sets no fee");
}

#[test]
fn a_penalty_has_its_majority_round_while_the_mempool_is_read() {
    let (mut world, cheat, turns) = cheaply_punished();
    reorg_until_read(&mut world, turns[0]);
    world.drops = |message| matches!(message.body, Body::Request(Request::Look { .. }));
    assert_punished_in_two_steps(&mut world, &cheat);
}

#[test]
fn a_minority_raises_no_penalty_after_a_reorg() {
    let (mut world, cheat, turns) = cheaply_punished();
    let sent = world.sent.len();
    world.connected = turns[..2].to_vec();
    reorg_until_read(&mut world, turns[0]);
    world.wait(8000);
    assert_eq!(world.sent.len(), sent);
    world.heal();
    world.wait(1000);
    world.chain.mine();
    assert!(world.is_punished(&cheat));
}

/// Their nodes hear of each other's transactions only later.
#[test]
fn five_replicas_that_raise_a_penalty_together_pay_what_one_would() {
    let fees = [1, 5].map(|senders| {
        let (mut world, cheat, turns) = cheaply_punished();
        for (place, replica) in (0..).zip(turns) {
            world.chain.set_node(replica, NodeSettings { relay_ms: 300, ..NodeSettings::default() });
            world.machine(replica).node.delay = Duration::from_millis(place);
            world.machine(replica).is_read_only = place >= senders;
        }
        world.chain.reorg(3).unwrap();
        world.wait(5000);
        world.chain.mine();
        assert!(world.is_punished(&cheat));
        world.fees_and_anchors()
    });
    assert_eq!(fees[0], fees[1]);
}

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
    expect_failure!("urgent-close-bids-under-a-backlog", late, right: 0, today: 1..=20);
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

/// Its sender has just started, and its node has yet to hear of the backlog.
#[test]
fn another_replica_lifts_an_urgent_close_that_its_sender_left_under_the_backlog() {
    let mut world = world_with(3_500, 0);
    let (urgent, crowd) = (world.open_many(20), world.open_many(OVER_A_BLOCK));
    world.chain.set_node(4, NodeSettings { relay_ms: 60_000, ..NodeSettings::default() });
    world.set_fees(120, 1);
    world.kill(4);
    world.close(&crowd, 100);
    world.wait(10_000);
    world.set_fees(5, 1);
    world.start(4, Condition::Witnessed);
    world.wait(3000);
    world.close(&urgent, 1);
    world.wait(1200);
    world.chain.mine();
    assert_eq!(urgent.iter().filter(|id| !world.is_closed(**id)).count(), 0);
}
