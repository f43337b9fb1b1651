//! Bids when the nodes' fee estimates are missing, stale, too low or wild.

use std::time::Duration;

use bitcoin::{FeeRate, OutPoint, Transaction};
use channel::Direction::Received;
use quorum::{Fact, replicas};
use quorumwatch_claims::close_cost;
use simchain::{Chain, NodeSettings};

use crate::budgets::{holding, htlc, preimage};
use crate::cheats::{cheat_with, in_turn, revoked};
use crate::mempool::{Close, closed, is_taken};
use crate::rival;
use crate::world::{World, without_anchors};

fn node(estimate_percent: u32, estimate_lag: u32, block_stats: bool) -> NodeSettings {
    NodeSettings { estimate_percent, estimate_lag, block_stats, ..NodeSettings::default() }
}

fn world_of(nodes: NodeSettings) -> World {
    let mut world = World::new();
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world
}

/// No estimate, half the truth, and one that is a day old: each with and without the blocks' rates.
fn bad_nodes() -> impl Iterator<Item = NodeSettings> {
    [true, false].into_iter().flat_map(|stats| [node(0, 0, stats), node(50, 0, stats), node(100, 144, stats)])
}

fn cost_of_closes(count: u64, sat_vb: u32) -> u64 {
    count * close_cost(FeeRate::from_sat_per_vb_u32(sat_vb)).to_sat()
}

#[test]
fn a_penalty_is_in_three_blocks_whatever_the_estimate() {
    for (nodes, sat_vb) in bad_nodes().flat_map(|nodes| [(nodes, 50), (nodes, 400)]) {
        let mut world = world_of(nodes);
        let cheat = cheat_with(&mut world, &[200_000, 300_000]);
        world.mine(1);
        world.set_fees(sat_vb, 1);
        world.mine(3);
        assert!(world.is_punished(&cheat), "{sat_vb} sat/vB, {nodes:?}");
        assert!(world.fees_and_anchors().0 < without_anchors(&cheat) / 100);
    }
}

#[test]
fn an_htlc_is_claimed_before_it_expires_whatever_the_estimate() {
    for (nodes, sat_vb) in bad_nodes().flat_map(|nodes| [(nodes, 50), (nodes, 400)]) {
        let mut world = world_of(nodes);
        let (id, expiry) = (world.open(), world.height() + 21);
        world.update_with(id, 0, 0, holding(4_000_000, &[htlc(Received, 0, 1_000_000, expiry)]));
        world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
        world.set_fees(sat_vb, 1);
        world.mine(20);
        assert!(world.is_closed(id), "{sat_vb} sat/vB, {nodes:?}");
        let close = world.chain.spender(world.funding(id)).unwrap().transaction;
        let vout = close.output.iter().position(|output| output.value.to_sat() == 1_000_000).unwrap();
        let claim = world.chain.confirmed_spender(OutPoint::new(close.compute_txid(), vout as u32));
        assert!(claim.is_some(), "{sat_vb} sat/vB, {nodes:?}");
    }
}

#[test]
fn the_last_block_corrects_a_low_estimate_in_time() {
    for nodes in bad_nodes().filter(|nodes| nodes.block_stats) {
        let mut world = world_of(nodes);
        let ids = world.open_many(10);
        world.set_fees(50, 1);
        world.close(&ids, 6);
        world.wait(500);
        world.mine(6);
        assert!(ids.iter().all(|id| world.is_closed(*id)), "{nodes:?}");
        assert!(world.fees_and_anchors().0 < cost_of_closes(10, 50) * 2, "{nodes:?}");
    }
}

#[test]
fn dear_blocks_set_no_fee_for_a_claim_that_can_wait() {
    for (nodes, dear_blocks) in [(node(100, 144, true), 1), (node(100, 144, true), 3), (node(0, 0, true), 1)]
    {
        let mut world = world_of(nodes);
        let ids = world.open_many(10);
        world.mine(3);
        world.close(&ids, 6);
        world.wait(500);
        world.set_fees(1_000, 1);
        world.mine(dear_blocks);
        world.set_fees(2, 1);
        world.mine(6 - dear_blocks);
        assert!(ids.iter().all(|id| world.is_closed(*id)), "{nodes:?}");
        assert!(world.fees_and_anchors().0 < cost_of_closes(10, 8), "{nodes:?}");
    }
}

/// The close has one block left, and so follows the dear one.
#[test]
fn a_penalty_that_cannot_follow_a_dear_block_does_not_chase_a_close_that_does() {
    let mut world = world_of(node(100, 144, true));
    let id = world.open();
    let cheat = cheat_with(&mut world, &[20_000; 5]);
    world.set_fees(1_000, 1);
    world.chain.mine();
    world.close(&[id], 1);
    world.wait(1000);
    let vout = cheat.output.iter().position(|output| output.value.to_sat() == 20_000).unwrap() as u32;
    let penalty = world.chain.mempool_spender(OutPoint::new(cheat.compute_txid(), vout)).unwrap();
    assert!(world.chain.mempool_entry(penalty).unwrap().fees.base.to_sat() < 5_000);
}

/// Those whose estimate is right when a block comes must still say what the block paid.
#[test]
fn a_block_corrects_the_median_though_some_nodes_estimated_it_well() {
    let mut world = World::new();
    let nodes =
        [node(100, 0, true), node(100, 0, true), node(10, 0, true), node(10, 0, false), node(10, 0, false)];
    replicas().zip(nodes).for_each(|(replica, node)| world.chain.set_node(replica, node));
    let id = revoked(&mut world, 0);
    world.set_fees(100, 1);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat));
}

#[test]
fn after_a_wrong_estimate_the_last_block_allows_for_a_further_rise() {
    let mut world = world_of(node(100, 144, true));
    let id = world.open();
    world.set_fees(50, 1);
    world.mine(1);
    world.close(&[id], 1);
    world.wait(500);
    world.set_fees(80, 1);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn a_sender_whose_node_is_wrong_bids_what_the_others_estimate() {
    for wrong_percent in [0, 10, 10_000] {
        let mut world = World::new();
        let id = world.open();
        in_turn(id)[..2]
            .iter()
            .for_each(|replica| world.chain.set_node(*replica, node(wrong_percent, 0, true)));
        world.set_fees(50, 1);
        world.close(&[id], 6);
        world.wait(500);
        world.mine(1);
        assert!(world.is_closed(id), "{wrong_percent}%");
        assert!(world.fees_and_anchors().0 < cost_of_closes(1, 50) * 112 / 100, "{wrong_percent}%");
    }
}

#[test]
fn a_wild_estimate_on_every_node_takes_under_a_hundredth_of_a_penalty() {
    let mut world = world_of(node(10_000_000, 0, true));
    let id = revoked(&mut world, 0);
    let cheat = world.publish(id, 1).tx;
    world.mine(2);
    assert!(world.is_punished(&cheat) && world.fees_and_anchors().0 < without_anchors(&cheat) / 100);
}

/// No miner takes our transactions for so many blocks, while the estimate stays at 2 sat/vB.
fn fees_after_going_unmined(
    blocks: u32,
    block_stats: bool,
    order: impl Fn(&mut World) -> Option<Transaction>,
) -> u64 {
    let mut world = world_of(node(100, 1000, block_stats));
    let cheat = order(&mut world);
    world.set_fees(5_000_000, 1);
    world.mine(blocks);
    world.set_fees(2, 1);
    world.mine(1);
    assert!(cheat.is_none_or(|cheat| world.is_punished(&cheat)));
    world.fees_and_anchors().0
}

fn cheat(world: &mut World) -> Option<Transaction> {
    let id = revoked(world, 0);
    Some(world.publish(id, 1).tx)
}

#[test]
fn nothing_is_burnt_while_nothing_is_at_risk() {
    let close = |world: &mut World| {
        let id = world.open();
        world.close(&[id], 6);
        None
    };
    for (block_stats, most_for_penalty, most_for_close) in [(true, 3_000, 4_000), (false, 250_000, 35_000)] {
        let fees = [
            fees_after_going_unmined(31, block_stats, cheat),
            fees_after_going_unmined(31, block_stats, close),
        ];
        assert!(
            (1..most_for_penalty).contains(&fees[0]) && (1..most_for_close).contains(&fees[1]),
            "{fees:?}"
        );
    }
}

#[test]
fn a_penalty_pays_nearly_all_before_the_cheaters_delay_ends() {
    let fees = fees_after_going_unmined(u32::from(counterparty::TO_SELF_DELAY) - 10, true, cheat);
    assert!((40_000_000..46_000_000).contains(&fees), "{fees}");
}

#[test]
fn a_penalty_that_an_outage_leaves_one_block_allows_for_a_jump_in_fees() {
    let mut world = world_of(node(100, 144, true));
    let cheat = cheat_with(&mut world, &[200_000, 300_000]);
    replicas().for_each(|replica| world.kill(replica));
    world.leap(3);
    world.restart_all();
    world.wait(1000);
    world.set_fees(400, 1);
    world.mine(1);
    assert!(world.is_punished(&cheat) && world.fees_and_anchors().0 < without_anchors(&cheat) / 100);
}

#[test]
fn a_replica_that_is_cut_off_with_a_wild_estimate_raises_no_alarm_about_fees() {
    let mut world = World::with_wallet(&[250_000]);
    let (id, expiry) = (world.open(), world.height() + 500);
    world.update_with(id, 0, 0, holding(4_000_000, &[htlc(Received, 0, 1_000_000, expiry)]));
    world.chain.set_node(0, node(100_000, 0, true));
    world.connected = vec![1, 2, 3, 4];
    world.wait(5000);
    assert_eq!(world.status(0).alarms, [""; 0]);
    assert!(world.status(0).fee_reserve_needed_sat < 100_000);
    world.heal();
    world.wait(3000);
    assert!(!world.has_alarm(""));
}

/// An idle replica reads the market afresh when it gets a claim, and a slow node takes a while to answer.
#[test]
fn a_wild_node_is_outvoted_while_the_others_read_the_market_afresh() {
    let mut world = world_of(node(100, 0, false));
    let id = world.open();
    let order = in_turn(id);
    world.chain.set_node(order[0], node(5_000, 0, false));
    order[1..].iter().for_each(|other| world.machine(*other).node.delay = Duration::from_millis(150));
    world.set_fees(20, 1);
    world.wait(10_000);
    world.close(&[id], 6);
    world.wait(3000);
    world.mine(1);
    assert!(world.is_closed(id) && world.fees_and_anchors().0 < cost_of_closes(1, 40));
}

#[test]
fn a_leap_in_the_estimate_that_no_block_has_shown_takes_three_nodes() {
    for percents in [[75_000, 75_000, 100], [75_000, 0, 0]] {
        let mut world = World::new();
        let id = world.open();
        (3..5).for_each(|replica| world.kill(replica));
        (0..)
            .zip(percents)
            .for_each(|(replica, percent)| world.chain.set_node(replica, node(percent, 0, true)));
        world.mine(2);
        world.close(&[id], 6);
        world.wait(1000);
        world.mine(1);
        assert!(world.is_closed(id) && world.fees_and_anchors().0 < cost_of_closes(1, 15), "{percents:?}");
    }
}

#[test]
fn a_close_with_one_block_believes_the_only_estimate() {
    let mut world = world_of(node(0, 0, true));
    let id = world.open();
    world.chain.set_node(0, node(100, 0, true));
    world.mine(2);
    world.set_fees(120, 1);
    world.wait(1000);
    world.close(&[id], 1);
    world.wait(1000);
    world.mine(1);
    assert!(world.is_closed(id));
}

#[test]
fn replicas_that_start_go_by_the_block_that_came_meanwhile() {
    let mut world = world_of(node(100, 144, true));
    let id = world.open();
    world.close(&[id], 2);
    replicas().for_each(|replica| world.kill(replica));
    world.set_fees(120, 1);
    world.mine(1);
    world.restart_all();
    world.wait(2000);
    world.chain.mine();
    assert!(world.is_closed(id));
}

/// The first of its two blocks asks 40 sat/vB, and the estimates show nothing.
fn is_in_time_after_a_jump_to(last_sat_vb: u32) -> bool {
    let mut world = world_of(node(100, 144, true));
    let id = world.open();
    world.close(&[id], 2);
    world.wait(1000);
    for sat_vb in [40, last_sat_vb] {
        world.set_fees(sat_vb, 1);
        world.mine(1);
    }
    let was_in_time = world.is_closed(id);
    world.mine(1);
    assert!(world.is_closed(id));
    was_in_time
}

#[test]
fn only_a_jump_by_nine_tenths_in_its_last_block_makes_a_close_a_block_late() {
    assert!(matches!([76, 120].map(is_in_time_after_a_jump_to), [true, _]));
}

#[test]
fn closes_that_overflow_small_mempools_do_not_outbid_each_other() {
    let mut world = World::on(Chain::without_script_checks(), &[250_000; 400]);
    let small = NodeSettings { mempool_vb: Some(50_000), ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, small));
    let ids = world.open_many(300);
    world.set_fees(20, 1);
    world.mine(1);
    world.close(&ids, 6);
    for _ in 0..6 {
        world.wait(10_000);
        world.chain.mine();
    }
    assert!(ids.iter().all(|id| world.is_closed(*id)));
    assert!(world.fees_and_anchors().0 < cost_of_closes(300, 40), "{:?}", world.fees_and_anchors());
}

#[test]
fn a_blind_penalty_that_a_pin_kept_out_of_its_first_block_is_in_its_third() {
    let mut world = rival::world();
    let blind = NodeSettings { block_stats: false, estimate_percent: 0, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, blind));
    world.set_fees(200, 1);
    let target = closed(&mut world, Close::Revoked, channel::Direction::Offered, &[1_000_000]).targets[0];
    let pin = rival::claim(&mut world, &[target], 20_000, 200);
    world.chain.broadcast(std::slice::from_ref(&pin)).unwrap();
    world.wait(8_000);
    assert_eq!(world.chain.mempool_spender(target.outpoint), Some(pin.compute_txid()));
    world.mine(1);
    let bluff = rival::claim(&mut world, &[target], 1_000_000, 1);
    for transaction in [bluff.clone(), rival::withdrawal(&bluff, 1_001_000)] {
        world.chain.broadcast(&[transaction]).unwrap();
    }
    for _ in 0..2 {
        world.wait(8_000);
        world.mine(1);
    }
    assert!(is_taken(&world, target.outpoint));
}

/// The other penalties climb to 500 sat/vB, which is over 0.8% of the channel in all.
#[test]
fn a_blind_climb_leaves_the_budget_for_outbidding_a_pin() {
    let mut world = rival::world();
    let blind = NodeSettings { block_stats: false, estimate_percent: 0, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, blind));
    world.set_fees(200, 1);
    let sats = Vec::from_iter((0..16).map(|n| 1_000_000 + n));
    let target = closed(&mut world, Close::Revoked, channel::Direction::Offered, &sats).targets[0];
    for _ in 0..2 {
        world.wait(8_000);
        world.mine(1);
    }
    let evictor = rival::claim(&mut world, &[target], 400_000, 1);
    let pin = rival::claim(&mut world, &[target], 200_000, 200);
    for transaction in [evictor.clone(), rival::withdrawal(&evictor, 401_000), pin] {
        world.chain.broadcast(&[transaction]).unwrap();
    }
    world.wait(8_000);
    world.mine(1);
    assert!(is_taken(&world, target.outpoint));
}

/// They are large enough to climb to 1,000 sat/vB, and the pin takes nearly all of the channel's 0.8%.
#[test]
fn the_top_of_a_blind_climb_leaves_that_budget_too() {
    let mut world = rival::world();
    replicas().for_each(|replica| world.chain.set_node(replica, node(0, 0, false)));
    world.set_fees(200, 1);
    let target = closed(&mut world, Close::Revoked, channel::Direction::Offered, &[5_000_000]).targets[0];
    for _ in 0..2 {
        world.wait(8_000);
        world.mine(1);
    }
    let evictor = rival::claim(&mut world, &[target], 400_000, 1);
    let pin = rival::claim(&mut world, &[target], 780_000, 2_200);
    for transaction in [evictor.clone(), rival::withdrawal(&evictor, 401_000), pin] {
        world.chain.broadcast(&[transaction]).unwrap();
    }
    world.wait(8_000);
    world.mine(1);
    assert!(is_taken(&world, target.outpoint));
}
