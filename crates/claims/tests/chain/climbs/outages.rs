//! Blocks that pass while the cluster cannot bid.

use bitcoin::FeeRate;
use channel::Direction::Offered;
use quorum::{Condition, replicas};
use simchain::NodeSettings;

use super::pinned;
use crate::mempool::{Close, closed, is_taken};
use crate::rates::{stale_estimates, world_of};
use crate::rival::{self, Target};
use crate::world::World;

/// Three replicas are down for so many blocks, which ask `sat_kwu`.
fn outage(world: &mut World, blocks: u32, sat_kwu: u64) {
    world.wait(2_000);
    (2..5).for_each(|replica| world.kill(replica));
    world.wait(5_000);
    world.chain.set_feerate(FeeRate::from_sat_per_kwu(sat_kwu), FeeRate::from_sat_per_vb_u32(1));
    world.mine(blocks);
    (2..5).for_each(|replica| world.start(replica, Condition::Witnessed));
    world.wait(15_000);
}

/// What a timeout that was sent at `sat_vb` pays after that.
fn fee_after_an_outage(mut world: World, sat_vb: u32, blocks: u32, sat_kwu: u64) -> u64 {
    world.set_fees(sat_vb, 1);
    let closed = closed(&mut world, Close::Theirs, Offered, &[5_000_000]);
    world.leap(closed.expiry - world.height());
    outage(&mut world, blocks, sat_kwu);
    fee_in_the_next_block(&mut world, closed.targets[0])
}

fn fee_in_the_next_block(world: &mut World, target: Target) -> u64 {
    world.mine(1);
    assert!(is_taken(world, target.outpoint));
    target.sat - world.chain.spender(target.outpoint).unwrap().transaction.output[0].value.to_sat()
}

#[test]
fn dearer_blocks_that_pass_without_a_majority_are_no_pin() {
    let fee = fee_after_an_outage(rival::world(), 10, 17, 5_000);
    assert!(fee < 10_000, "{fee}");
}

#[test]
fn no_outage_makes_a_timeout_pay_three_times_what_blocks_ask() {
    for nodes in [NodeSettings::default(), stale_estimates()] {
        for (blocks, sat_kwu) in
            [5, 12, 16, 18, 30].into_iter().flat_map(|blocks| [(blocks, 3_100), (blocks, 25_000)])
        {
            let fee = fee_after_an_outage(world_of(nodes), 10, blocks, sat_kwu);
            // It weighs about 550 units.
            assert!(fee < 3 * sat_kwu * 550 / 1000, "{fee} after {blocks} blocks at {sat_kwu}, {nodes:?}");
        }
    }
}

/// Nodes round a block's rates down, so 2.9 sat/vB reads as 2. A claim sent at 2 pays a little over 3.
const FRACTIONS: [u64; 3] = [725, 975, 1_225];

#[test]
fn blocks_that_are_dearer_by_a_fraction_without_a_majority_are_no_pin() {
    for sat_kwu in FRACTIONS {
        let fee = fee_after_an_outage(rival::world(), 2, 17, sat_kwu);
        assert!(fee < 10_000, "{fee}");
    }
}

#[test]
fn a_rise_by_a_fraction_that_the_estimates_miss_without_a_majority_is_no_pin() {
    for sat_kwu in FRACTIONS {
        let fee = fee_after_an_outage(world_of(stale_estimates()), 2, 16, sat_kwu);
        assert!(fee < 10_000, "{fee}");
    }
}

#[test]
fn blocks_of_unknown_rate_that_pass_without_a_majority_are_no_pin() {
    let world = world_of(NodeSettings { block_stats: false, ..NodeSettings::default() });
    let fee = fee_after_an_outage(world, 10, 17, 5_000);
    assert!(fee < 50_000, "{fee}");
}

#[test]
fn a_block_that_openly_asks_more_after_an_outage_is_no_pin() {
    for sat_kwu in FRACTIONS {
        let mut world = rival::world();
        world.set_fees(2, 1);
        let closed = closed(&mut world, Close::Theirs, Offered, &[5_000_000]);
        world.leap(closed.expiry - world.height());
        outage(&mut world, 16, sat_kwu);
        world.set_fees(20, 1);
        world.mine(1);
        let fee = fee_in_the_next_block(&mut world, closed.targets[0]);
        assert!(fee < 50_000, "{fee}");
    }
}

#[test]
fn blocks_that_are_dearer_by_a_fraction_until_a_claim_is_overdue_are_no_pin() {
    for sat_kwu in FRACTIONS {
        let fee = fee_after_an_outage(rival::world(), 2, 19, sat_kwu);
        assert!(fee < 10_000, "{fee}");
    }
}

#[test]
fn a_pin_that_outlasts_an_outage_is_outbid_at_once() {
    let (mut world, targets) = pinned();
    outage(&mut world, 17, 1_000);
    world.mine(1);
    assert!(is_taken(&world, targets[0].outpoint));
}

#[test]
fn a_pin_is_outbid_between_two_outages_although_no_block_comes() {
    let (mut world, targets) = pinned();
    outage(&mut world, 14, 1_000);
    (2..5).for_each(|replica| world.kill(replica));
    world.mine(22);
    let is_won = is_taken(&world, targets[0].outpoint);
    assert!(is_won);
}

/// Our nodes get a pin that is too dear to outbid, for six blocks. The miner's own stays.
#[test]
fn being_kept_out_of_our_mempools_does_not_end_the_climb_past_a_pin() {
    let (mut world, targets) = pinned();
    world.mine(6);
    let dear = rival::claim(&mut world, &targets[..1], 49_000_000, 1);
    let plant = |world: &mut World, transaction: &bitcoin::Transaction| {
        replicas().for_each(|at| world.chain.plant(at, std::slice::from_ref(transaction)).unwrap());
        world.wait(1_000);
    };
    plant(&mut world, &dear);
    world.mine(6);
    assert!(!is_taken(&world, targets[0].outpoint));
    plant(&mut world, &rival::withdrawal(&dear, 49_100_000));
    world.mine(1);
    assert!(is_taken(&world, targets[0].outpoint));
}

/// Only the replicas that were up for its first miss have stored it, and they no longer reach the chain.
#[test]
fn a_climb_outlasts_a_blackout_and_passes_to_replicas_that_never_saw_it() {
    let (mut world, targets) = pinned();
    (0..2).for_each(|replica| world.kill(replica));
    world.wait(5_000);
    world.mine(1);
    replicas().for_each(|replica| world.kill(replica));
    world.mine(13);
    (2..5).for_each(|replica| world.machine(replica).reaches_chain = false);
    world.restart_all();
    for _ in 0..2 {
        world.wait(10_000);
        world.mine(1);
    }
    assert!(is_taken(&world, targets[0].outpoint));
}

/// The timeout is due in block 18. Blocks go on asking 4 sat/vB, or rise to 4.9.
#[test]
fn an_outage_costs_the_climb_past_a_pin_one_block_at_most() {
    for (blocks, sat_kwu, then) in [(14, 1_000, 2), (16, 1_000, 2), (18, 1_225, 2), (19, 1_225, 1)] {
        let (mut world, targets) = pinned();
        outage(&mut world, blocks, sat_kwu);
        for _ in 0..then {
            world.mine(1);
            world.wait(5_000);
        }
        assert!(is_taken(&world, targets[0].outpoint), "after {blocks} blocks");
    }
}
