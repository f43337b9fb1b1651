//! Claims that compete with a backlog of our own closes, or have little room for a rise in fees.

use bitcoin::{FeeRate, OutPoint};
use channel::Direction::Offered;
use quorum::{Condition, replicas};
use quorumwatch_claims::{Reserve, close_cost};
use simchain::{Chain, NodeSettings, Place};

use crate::cheats::revoked;
use crate::mempool::{Close, closed, is_taken};
use crate::rival;
use crate::world::World;

/// A block holds 2,184.
pub const OVER_A_BLOCK: usize = 2_300;

pub fn world_with(coins: usize, estimate_lag: u32) -> World {
    let mut world = World::on(Chain::without_script_checks(), &vec![Reserve::COIN_SAT; coins]);
    let node = NodeSettings { estimate_lag, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, node));
    world
}

/// The HTLCs hold 20,000 sat or more. Alone, the smaller ones could not outbid the closes.
#[test]
fn small_revoked_outputs_get_past_a_mass_close_after_the_cheater_voids_their_batch() {
    let mut world = world_with(2_500, 0);
    let (cheated, crowd) =
        (Vec::from_iter((0..20).map(|_| revoked(&mut world, 4))), world.open_many(OVER_A_BLOCK));
    world.set_fees(120, 1);
    let cheats = Vec::from_iter(cheated.iter().map(|id| world.publish(*id, 1)));
    world.mine(1);
    cheats.iter().for_each(|cheat| world.give_to_miner(cheat.second_stage(world.height(), false)));
    world.mine(1);
    world.close(&crowd, 2);
    world.wait(2000);
    world.chain.mine();
    assert!(!crowd.iter().all(|id| world.is_closed(*id)));
    let late = cheats.iter().filter(|cheat| !world.is_punished(&cheat.tx)).count();
    assert_eq!(late, 0);
}

#[test]
fn an_urgent_close_outbids_a_backlog_that_was_priced_before_fees_fell() {
    for (ms_to_bid, is_block_empty) in [(2_000, false), (10_000, false), (10_000, true)] {
        let mut world = world_with(2_500, 0);
        let (urgent, crowd) = (world.open_many(10), world.open_many(OVER_A_BLOCK));
        world.set_fees(120, 1);
        world.close(&crowd, 6);
        world.wait(ms_to_bid);
        world.set_fees(5, 1);
        if is_block_empty {
            world.chain.reorg(0).unwrap();
        }
        world.wait(1000);
        world.close(&urgent, 1);
        world.wait(8000);
        world.chain.mine();
        assert!(urgent.iter().all(|id| world.is_closed(*id)), "{ms_to_bid} {is_block_empty}");
    }
}

/// The HTLC is worth its input at 100 sat/vB, and not a transaction of its own.
#[test]
fn a_revoked_htlc_that_cannot_pay_for_a_transaction_is_taken_after_its_batch_is_divided() {
    let mut world = world_with(60, 0);
    world.set_fees(100, 1);
    let targets = closed(&mut world, Close::Revoked, Offered, &[13_000, 900_000]).targets;
    world.wait(1000);
    let rival = rival::claim(&mut world, &targets[1..], 500_000, 1);
    world.give_to_miner([rival]);
    world.mine(2);
    assert!(is_taken(&world, targets[0].outpoint));
}

/// With a third of its budget held back it would bid 61 sat/vB.
#[test]
fn a_small_penalty_holds_little_back_in_its_last_block() {
    let mut world = world_with(60, 144);
    world.set_fees(50, 1);
    let sats = Vec::from_iter((0..12).map(|n| 11_000 + n));
    let targets = closed(&mut world, Close::Revoked, Offered, &sats).targets;
    world.set_fees(51, 1);
    replicas().for_each(|replica| world.machine(replica).is_read_only = true);
    world.mine(2);
    replicas().for_each(|replica| world.machine(replica).is_read_only = false);
    world.wait(1000);
    world.set_fees(80, 1);
    world.chain.mine();
    assert!(targets.iter().all(|target| is_taken(&world, target.outpoint)));
}

/// Fees jump at each moment from before the blackout until the close's first block.
#[test]
fn a_close_that_is_ordered_after_a_blackout_takes_two_blocks_whenever_fees_jump() {
    for (estimate_lag, floor) in [(1, 1), (3, 1), (3, 60)] {
        for jump in 0..5 {
            let mut world = world_with(60, estimate_lag);
            let id = world.open();
            for moment in 0..5 {
                if moment == jump {
                    world.set_fees(120, floor);
                }
                match moment {
                    0 => replicas().for_each(|replica| world.kill(replica)),
                    1 => drop(world.chain.mine()),
                    2 => replicas().for_each(|replica| world.start(replica, Condition::Unproven)),
                    3 => {
                        while world.try_close(id, 2).is_err() {
                            world.wait(20);
                        }
                    }
                    _ => {}
                }
                world.wait(if moment == 2 { 5 } else { 300 });
            }
            world.mine(2);
            assert!(world.is_closed(id), "lag {estimate_lag}, floor {floor}, jump {jump}");
        }
    }
}

/// The closes pay 184 sat/vB in a market of 80, which would take 95% of the HTLC. A pin keeps it from going with our balance.
#[test]
fn a_penalty_does_not_pass_its_budget_to_outbid_our_own_backlog() {
    let mut world = world_with(2_500, 0);
    let crowd = world.open_many(OVER_A_BLOCK);
    world.set_fees(80, 1);
    let cheat = closed(&mut world, Close::Revoked, Offered, &[28_500]).targets[0];
    let pin = rival::claim(&mut world, &[cheat], 6_000_000, 2_200);
    world.chain.broadcast(std::slice::from_ref(&pin)).unwrap();
    world.wait(1000);
    world.mine(1);
    world.set_fees(120, 1);
    world.wait(1000);
    world.close(&crowd, 2);
    world.wait(8000);
    world.set_fees(80, 1);
    world.wait(1000);
    world.chain.broadcast(&[rival::withdrawal(&pin, 6_100_000)]).unwrap();
    world.wait(2000);
    let penalty = world.chain.mempool_entry(world.chain.mempool_spender(cheat.outpoint).unwrap()).unwrap();
    assert!(penalty.fees.base.to_sat() <= 28_500 * 9 / 10, "{penalty:?}");
}

/// Whether 230 revoked HTLCs of about this size are taken in a block that our own closes could fill.
fn passes_our_closes(sat: u64, closes_come_first: bool) -> bool {
    let mut world = world_with(2_500, 0);
    let crowd = world.open_many(OVER_A_BLOCK);
    world.set_fees(120, 1);
    let targets = closed(&mut world, Close::Revoked, Offered, &Vec::from_iter(sat..sat + 230)).targets;
    replicas().for_each(|replica| world.machine(replica).reaches_chain = !closes_come_first);
    world.wait(1000);
    world.close(&crowd, 6);
    replicas().for_each(|replica| world.machine(replica).reaches_chain = true);
    world.wait(4000);
    world.chain.mine();
    assert!(!crowd.iter().all(|id| world.is_closed(*id)));
    let are_taken = |world: &World| targets.iter().all(|target| is_taken(world, target.outpoint));
    let went_first = are_taken(&world);
    world.chain.mine();
    assert!(are_taken(&world), "the first block with room takes them");
    went_first
}

/// With a third of its budget held back, the penalty would bid less than the closes.
#[test]
fn a_penalty_on_small_htlcs_goes_ahead_of_our_closes_whichever_came_first() {
    for closes_come_first in [true, false] {
        assert!(passes_our_closes(22_000, closes_come_first), "{closes_come_first}");
    }
}

/// An input costs 12,500 sat at the going rate, and 14,500 at the rate of the closes.
#[test]
fn a_penalty_that_is_only_just_worth_its_fee_goes_ahead_of_our_closes() {
    assert!(passes_our_closes(15_000, true));
    for sat in [14_000, 13_500] {
        assert_eq!(
            [true, false].map(|closes_come_first| passes_our_closes(sat, closes_come_first)),
            [true; 2]
        );
    }
}

fn with_closes_out(closes: usize) -> (World, Vec<channel::ChannelName>) {
    let mut world = world_with(closes + 200, 0);
    let crowd = world.open_many(closes);
    world.set_fees(120, 1);
    world.close(&crowd, 6);
    world.wait(9000);
    (world, crowd)
}

/// So many closes are ordered before a cheat with 230 HTLCs of about this size. Returns the blocks that those take.
fn blocks_behind_closes(closes: usize, sat: u64) -> usize {
    let (mut world, crowd) = with_closes_out(closes);
    let targets = closed(&mut world, Close::Revoked, Offered, &Vec::from_iter(sat..sat + 230)).targets;
    let taken = [(); 5].map(|()| {
        world.wait(4000);
        world.chain.mine();
        targets.iter().all(|target| is_taken(&world, target.outpoint))
    });
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
    1 + taken.iter().take_while(|are_taken| !**are_taken).count()
}

/// No fee that these outputs can pay gets them ahead of the closes that are out.
#[test]
fn such_a_penalty_is_in_time_behind_closes_that_were_out_before_the_cheat() {
    assert!(blocks_behind_closes(2 * OVER_A_BLOCK, 14_000) <= 2);
}

/// The closes have no block to spare, and the smallest output brings 1% more than its input costs.
#[test]
fn the_largest_mass_close_leaves_such_a_penalty_the_first_block_with_room() {
    let blocks = blocks_behind_closes(11_500, 12_710);
    assert!(blocks <= 5, "{blocks}");
}

/// The same past with another future, in which only those closes get in that the penalty could not have passed.
#[test]
fn the_largest_mass_close_is_in_time_if_fees_rise_by_a_twentieth_before_a_burst_of_four_blocks() {
    let (mut world, crowd) = with_closes_out(11_500);
    world.set_fees(126, 1);
    world.leap(4);
    for _ in 0..2 {
        world.wait(4000);
        world.chain.mine();
    }
    assert_eq!(crowd.iter().filter(|id| !world.is_closed(**id)).count(), 0);
}

#[test]
fn a_pin_on_a_small_htlc_does_not_hold_up_the_balance_that_it_rides_with() {
    let mut world = world_with(60, 0);
    world.set_fees(100, 1);
    let target = closed(&mut world, Close::Revoked, Offered, &[13_000]).targets[0];
    let pin = rival::claim(&mut world, &[target], 5_000_000, 2_200);
    world.chain.plant(Place::Miner, &[pin]).unwrap();
    world.wait(1000);
    world.mine(3);
    let mut outputs = (0..5).map(|vout| OutPoint::new(target.outpoint.txid, vout));
    let is_balance = |at: &OutPoint| {
        world.chain.unspent_output(*at).is_some_and(|(out, _)| out.value.to_sat() >= 1_000_000)
    };
    assert_eq!(outputs.find(is_balance), None);
}

/// Our balance went out at a rate at which the HTLC was not worth its input.
#[test]
fn a_small_htlc_does_not_join_a_balance_that_pays_far_over_the_going_rate() {
    let mut world = world_with(60, 0);
    world.set_fees(1_000, 1);
    let target = closed(&mut world, Close::Revoked, Offered, &[20_000]).targets[0];
    world.wait(1000);
    world.set_fees(80, 1);
    world.chain.reorg(0).unwrap();
    world.wait(1000);
    world.mine(1);
    assert_eq!(world.chain.spender(target.outpoint).unwrap().transaction.input.len(), 1);
}

/// The block that showed the jump may be the first of the two, for whoever gave the order.
#[test]
fn a_close_that_is_ordered_within_two_blocks_goes_by_the_last_block_at_once() {
    for (within_blocks, follows) in [(2, true), (3, false)] {
        let mut world = world_with(60, 144);
        let id = world.open();
        world.set_fees(120, 1);
        world.mine(1);
        world.close(&[id], within_blocks);
        world.wait(1000);
        world.chain.mine();
        assert_eq!(world.is_closed(id), follows);
    }
}

/// A third of a block went out at 120 sat/vB. With the urgent closes that makes more than one block, and less than two.
#[test]
fn dear_closes_that_leave_the_urgent_ones_room_do_not_set_their_rate() {
    let mut world = world_with(2_600, 0);
    let (urgent, dear) = (world.open_many(1_700), world.open_many(700));
    world.set_fees(120, 1);
    world.close(&dear, 144);
    world.wait(10_000);
    world.set_fees(5, 1);
    world.wait(1000);
    world.close(&urgent, 2);
    world.wait(8000);
    world.mine(2);
    assert!(urgent.iter().all(|id| world.is_closed(*id)));
    let most = |sat_vb| close_cost(FeeRate::from_sat_per_vb_u32(sat_vb)).to_sat();
    assert!(
        world.fees_and_anchors().0 < 700 * most(130) + 1_700 * most(10),
        "{:?}",
        world.fees_and_anchors()
    );
}

/// Fees fall from 120 to 50 sat/vB just before a block takes so many of our closes. Returns the rate of a due one after it.
fn sat_vb_after_a_fall(closes_before: usize) -> u64 {
    let mut world = world_with(closes_before + 100, 0);
    let (crowd, due) = (world.open_many(closes_before), world.open());
    world.set_fees(120, 1);
    world.mine(3);
    world.close(&crowd, 6);
    world.wait(3000);
    world.set_fees(50, 1);
    world.mine(1);
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
    let (before_sat, _) = world.fees_and_anchors();
    world.close(&[due], 1);
    world.wait(1000);
    world.chain.mine();
    assert!(world.is_closed(due));
    let paid_sat = world.fees_and_anchors().0 - before_sat + world.state(due).commitment().fee_sat;
    paid_sat / close_cost(FeeRate::from_sat_per_vb_u32(1)).to_sat()
}

#[test]
fn a_fall_in_fees_counts_although_our_closes_fill_the_block() {
    let rates = [10, 1_300].map(sat_vb_after_a_fall);
    assert!(matches!(rates, [51..=70, 51..=70]), "{rates:?}");
}
