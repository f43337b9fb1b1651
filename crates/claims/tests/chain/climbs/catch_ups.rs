//! Blocks that the Bitcoin nodes bring late, or not at all.

use channel::Direction::{Offered, Received};
use quorum::{Condition, replicas};
use simchain::NodeSettings;

use super::pinned;
use crate::budgets::{holding, htlc};
use crate::cheats::cheat_with;
use crate::mempool::{Close, closed, is_taken};
use crate::rates::{stale_estimates, world_of};
use crate::rival::{self};
use crate::world::World;

#[test]
fn a_penalty_climbs_while_no_node_gives_its_blocks() {
    let mut world = world_of(stale_estimates());
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.machines.iter_mut().for_each(|machine| machine.node.refuses = Some("block_at"));
    world.set_fees(40, 1);
    for _ in 0..4 {
        world.mine(1);
        world.wait(20_000);
    }
    assert!(world.is_punished(&cheat));
}

#[test]
fn a_penalty_climbs_while_a_header_stays_ahead() {
    let mut world = world_of(NodeSettings { block_stats: false, ..stale_estimates() });
    let header_height = world.height() + 30;
    world.machines.iter_mut().for_each(|machine| machine.node.header_height = header_height);
    world.mine(1);
    let cheat = cheat_with(&mut world, &[9_000_000]);
    world.mine(1);
    world.set_fees(100, 1);
    for _ in 0..3 {
        world.wait(70_000);
        world.mine(1);
    }
    assert!(world.is_punished(&cheat));
}

#[test]
fn restarts_with_slow_scans_raise_no_fee() {
    let fees = [false, true].map(|restarts| {
        let mut world = World::new();
        let (id, expiry) = (world.open(), world.height() + 100);
        let htlcs = [htlc(Offered, 0, 1_000_000, expiry), htlc(Received, 1, 1_000_000, expiry)];
        world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
        world.set_fees(50, 1);
        world.mine(3);
        world.close(&[id], 6);
        world.wait(2_000);
        for replica in replicas().filter(|_| restarts) {
            world.machine(replica).is_scanning = true;
            world.start(replica, Condition::Witnessed);
            world.wait(10_000);
            world.machine(replica).is_scanning = false;
            world.wait(20_000);
        }
        world.chain.mine();
        assert!(world.is_closed(id));
        world.fees_and_anchors().0
    });
    assert_eq!(fees[1], fees[0]);
}

/// The nodes catch up on so many blocks at one a second. Those are dated ten minutes apart, and the last is new.
fn catch_up(world: &mut World, blocks: u32, has_headers: bool) {
    catch_up_with_stall(world, blocks, has_headers, None);
}

/// The same, but the block after this one takes 65 s to come.
fn catch_up_with_stall(world: &mut World, blocks: u32, has_headers: bool, stall: Option<u32>) {
    let outage = Vec::from_iter((0..blocks).map(|_| {
        world.chain.mine();
        world.chain.clone()
    }));
    let header_height = if has_headers { world.height() } else { 0 };
    let date = world.chain.block_at(world.height()).unwrap().header.time;
    for (block, chain) in (1..).zip(outage) {
        for node in world.machines.iter_mut().map(|machine| &mut machine.node) {
            (node.own_chain, node.header_height, node.date) = (Some(chain.clone()), header_height, date);
        }
        world.wait(if stall == Some(block) { 65_000 } else { 1_000 });
    }
}

/// The most that a timeout offers after that, if the first of those blocks is its HTLC's last.
fn fee_after_catching_up(blocks: u32, has_headers: bool) -> u64 {
    fee_after(|world| catch_up(world, blocks, has_headers))
}

fn fee_after(catch_up: impl FnOnce(&mut World)) -> u64 {
    fee_at_delta_after(36, catch_up)
}

fn fee_at_delta_after(delta: u16, catch_up: impl FnOnce(&mut World)) -> u64 {
    let mut world = rival::world();
    world.state_delta(delta);
    world.set_fees(10, 1);
    let closed = closed(&mut world, Close::Theirs, Offered, &[5_000_000]);
    world.leap(closed.expiry - 1 - world.height());
    catch_up(&mut world);
    let nodes = world.machines.iter().filter_map(|machine| machine.node.own_chain.as_ref());
    let claims =
        nodes.filter_map(|node| node.mempool_entry(node.mempool_spender(closed.targets[0].outpoint)?));
    claims.map(|claim| claim.fees.base.to_sat()).max().unwrap()
}

#[test]
fn old_blocks_that_nodes_catch_up_on_raise_no_fee() {
    let fee = fee_after_catching_up(18, true);
    assert!(fee < 4_000, "{fee}");
}

#[test]
fn old_blocks_that_come_without_headers_ahead_raise_no_fee() {
    let fee = fee_after_catching_up(18, false);
    assert!(fee < 20_000, "{fee}");
}

#[test]
fn old_blocks_that_come_without_headers_until_a_claim_is_overdue_raise_no_fee() {
    let fee = fee_after_catching_up(20, false);
    assert!(fee < 20_000, "{fee}");
}

#[test]
fn old_blocks_of_which_one_is_slow_to_come_raise_no_fee() {
    let fee = fee_after(|world| catch_up_with_stall(world, 18, false, Some(16)));
    assert!(fee < 20_000, "{fee}");
}

/// The claim misses a block, and is raised during the catch-up. The slow block then looks just like a pin.
#[test]
fn a_slow_block_in_a_catch_up_costs_at_most_the_money_at_risk() {
    for (delta, blocks) in [(36, 6), (36, 9), (36, 12), (36, 15), (36, 16), (72, 16), (72, 45), (72, 52)] {
        let fee = fee_at_delta_after(delta, |world| {
            world.mine(1);
            world.set_fees(20, 1);
            world.chain.mine();
            world.wait(70_000);
            world.set_fees(40, 1);
            catch_up_with_stall(world, blocks, false, Some(blocks - 1));
        });
        let to_spare = u32::from(delta) - 20 - blocks;
        // Four times the going rate, for about 550 units.
        let most = u64::max(4_275_000 >> to_spare, 4 * 40 * 550 / 4);
        assert!(fee <= most * 11 / 10, "{fee} with {to_spare} blocks to spare");
    }
}

/// What it costs to beat a pin of 150,000 sat, if blocks come 2 s apart and seem so many seconds old.
fn fee_past_a_pin(age: u32) -> u64 {
    let (mut world, targets) = pinned();
    for _ in 0..36 {
        world.wait(2_000);
        let node = world.chain.node(0);
        let claim = node.mempool_spender(targets[0].outpoint).unwrap();
        let fee = node.mempool_entry(claim).unwrap().fees.base.to_sat();
        world.chain.mine();
        if is_taken(&world, targets[0].outpoint) {
            return fee;
        }
        let date = world.chain.block_at(world.height()).unwrap().header.time + age;
        world.machines.iter_mut().for_each(|machine| machine.node.date = date);
    }
    panic!("the pin was never beaten");
}

#[test]
fn a_clock_that_is_fast_does_not_make_a_pin_dearer_to_beat() {
    let [right, fast] = [0, 180].map(fee_past_a_pin);
    assert!(right < 1_000_000, "{right}");
    assert!(fast < 1_000_000, "{fast}");
}

#[test]
fn a_pin_that_outlasts_old_blocks_is_outbid_after_one_new_block() {
    let (mut world, targets) = pinned();
    world.wait(2_000);
    catch_up(&mut world, 14, false);
    world.machines.iter_mut().for_each(|machine| machine.node.own_chain = None);
    for _ in 0..2 {
        world.wait(70_000);
        world.mine(1);
    }
    assert!(is_taken(&world, targets[0].outpoint));
}

#[test]
fn a_short_catch_up_does_not_make_the_quick_blocks_after_it_old() {
    for has_headers in [true, false] {
        let (mut world, targets) = pinned();
        catch_up(&mut world, 3, has_headers);
        world.machines.iter_mut().for_each(|machine| machine.node.own_chain = None);
        world.mine(15);
        assert!(is_taken(&world, targets[0].outpoint));
    }
}

#[test]
fn a_claim_climbs_although_blocks_always_come_three_at_once() {
    let (mut world, targets) = pinned();
    (0..6).for_each(|_| world.leap(3));
    assert!(is_taken(&world, targets[0].outpoint));
}

/// Its raised bid is in the node's mempool while the old blocks come, and the last of them would have taken it.
#[test]
fn old_blocks_do_not_test_a_bid_that_followed_them() {
    for has_headers in [true, false] {
        let fee = fee_after(|world| {
            world.mine(1);
            world.set_fees(20, 1);
            catch_up(world, 17, has_headers);
        });
        assert!(fee < 10_000, "{fee}");
    }
}
