//! The going rate, behind blocks that our own claims fill.

use bitcoin::FeeRate;
use channel::Direction::Offered;
use quorum::replicas;
use quorumwatch_claims::close_cost;
use simchain::NodeSettings;

use crate::backlogs::{OVER_A_BLOCK, world_with};
use crate::budgets::{holding, htlc};
use crate::cheats::revoked;
use crate::rival;
use crate::world::World;

/// Blocks ask these rates, and the next takes so many of our closes, just after a `change`. Returns the rate of a due
/// close after that, which has to be in time.
fn sat_vb_after_our_block(lag: u32, rates: &[u32], closes: usize, change: impl Fn(&mut World)) -> u64 {
    let mut world = world_with(closes + 100, lag);
    let (crowd, due) = (world.open_many(closes), world.open());
    for rate in rates {
        world.set_fees(*rate, 1);
        world.mine(1);
    }
    world.close(&crowd, 2);
    world.wait(3000);
    change(&mut world);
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
fn the_estimates_show_a_fall_behind_a_block_that_is_all_ours() {
    let sat_vb = sat_vb_after_our_block(0, &[120; 3], 2_150, |world| world.set_fees(50, 1));
    assert!((51..=70).contains(&sat_vb), "{sat_vb}");
}

/// The estimates stay at 2 sat/vB. The closes pay about 150.
fn going_rate_after_a_block_mostly_ours(change: impl Fn(&mut World)) -> u64 {
    let mut world = world_with(1_400, 144);
    let crowd = world.open_many(1_300);
    world.set_fees(120, 1);
    world.mine(3);
    world.close(&crowd, 2);
    world.wait(3000);
    change(&mut world);
    world.mine(1);
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
    world.status(0).feerate_sat_vb
}

#[test]
fn the_rest_of_a_block_shows_a_rise_or_a_fall_that_no_estimate_does() {
    let rates = [50, 135].map(|rate| going_rate_after_a_block_mostly_ours(|world| world.set_fees(rate, 1)));
    assert_eq!(rates, [51, 136]);
}

#[test]
fn those_who_only_got_in_by_outbidding_our_closes_do_not_lift_the_rate() {
    let rate = going_rate_after_a_block_mostly_ours(|world| {
        for _ in 0..9 {
            let others = rival::claim(world, &[], 15_000_000, 1_000);
            world.give_to_miner([others]);
        }
    });
    assert_eq!(rate, 121);
}

/// Blocks that are ours hide the market, and the last closes get their coins only when it seems to have fallen.
#[test]
fn the_tail_of_a_backlog_is_in_time_although_every_estimate_falls_wrongly() {
    let mut world = world_with(2_200, 0);
    let crowd = world.open_many(OVER_A_BLOCK);
    world.set_fees(120, 1);
    world.mine(3);
    world.close(&crowd, 3);
    world.chain.reorg(0).unwrap();
    world.wait(8000);
    let low = NodeSettings { estimate_percent: 20, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, low));
    world.mine(1);
    assert!(!crowd.iter().all(|id| world.is_closed(*id)));
    world.wait(3000);
    world.chain.mine();
    assert!(crowd.iter().all(|id| world.is_closed(*id)));
}

#[test]
fn two_low_estimates_of_four_are_no_fall_in_fees() {
    sat_vb_after_our_block(0, &[120; 3], 1_300, |world| {
        world.kill(4);
        let low = NodeSettings { estimate_percent: 10, ..NodeSettings::default() };
        (0..2).for_each(|replica| world.chain.set_node(replica, low));
        world.wait(10_000);
    });
}

#[test]
fn an_estimate_that_lags_a_rise_or_a_dip_is_no_fall_in_fees() {
    sat_vb_after_our_block(144, &[120; 3], 1_300, |_| ());
    sat_vb_after_our_block(3, &[120, 120, 120, 120, 20, 120], 1_300, |_| ());
}

#[test]
fn a_backlog_that_needs_every_block_is_in_time_although_three_estimates_fall_wrongly() {
    let mut world = world_with(2_200, 0);
    let crowd = world.open_many(2 * OVER_A_BLOCK);
    world.set_fees(120, 1);
    world.mine(3);
    world.close(&crowd, 3);
    world.wait(9000);
    let low = NodeSettings { estimate_percent: 20, ..NodeSettings::default() };
    (0..3).for_each(|replica| world.chain.set_node(replica, low));
    for _ in 0..2 {
        world.mine(1);
        world.wait(9000);
    }
    world.chain.mine();
    assert_eq!(crowd.iter().filter(|id| !world.is_closed(**id)).count(), 0);
}

/// Nothing tells that from a true fall until a block has room.
#[test]
fn estimates_that_all_fall_wrongly_behind_our_block_cost_a_close_or_a_penalty_one_block() {
    let mut world = world_with(1_400, 0);
    let (cheated, crowd, due) = (revoked(&mut world, 2), world.open_many(1_300), world.open());
    world.set_fees(120, 1);
    world.mine(3);
    world.close(&crowd, 2);
    world.wait(3000);
    let low = NodeSettings { estimate_percent: 10, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, low));
    let cheat = world.publish(cheated, 1);
    world.mine(1);
    world.close(&[due], 1);
    for _ in 0..2 {
        world.wait(1000);
        world.mine(1);
    }
    assert!(world.is_punished(&cheat.tx) && world.is_closed(due));
}

#[test]
fn a_block_of_our_claims_to_an_earlier_sweep_address_is_not_the_market() {
    let mut world = rival::world();
    let (ids, expiry) = (world.open_many(26), world.height() + 30);
    let htlcs = Vec::from_iter((0..400).map(|n| htlc(Offered, n, 10_000, expiry)));
    for id in ids {
        let commitment = world.update_with(id, 0, 0, holding(1_000_000, &htlcs));
        world.publish_edited(id, &commitment);
    }
    world.mine(3);
    world.set_fees(20, 1);
    world.leap(expiry - world.height());
    world.wait(8000);
    world.change_sweep_address();
    world.wait(3000);
    world.set_fees(5, 1);
    world.mine(1);
    assert!((5..10).contains(&world.status(0).feerate_sat_vb), "{:?}", world.status(0));
}
