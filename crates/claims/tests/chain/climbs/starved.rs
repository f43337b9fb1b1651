//! Blocks that pass while a close lacks fee coins.

use bitcoin::OutPoint;
use channel::ChannelName;
use channel::Direction::Received;
use quorum::{Fact, replicas};
use quorumwatch_claims::Reserve;
use simchain::NodeSettings;

use crate::budgets::{holding, htlc, preimage};
use crate::mempool::is_taken;
use crate::world::World;

/// What an HTLC of 5,000,000 sat costs, if its close has only a worn coin for ten blocks.
fn fees_after_a_top_up(block_stats: bool) -> u64 {
    let mut world = World::with_wallet(&[2_500]);
    let nodes = NodeSettings { block_stats, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world.set_fees(10, 1);
    let (id, expiry) = (world.open(), world.height() + 22);
    world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 5_000_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    for block in 0..21 {
        if block == 14 {
            assert!(!world.is_closed(id));
            world.top_up(5_000_000);
        }
        world.wait(2_000);
        world.mine(1);
    }
    assert!(has_taken_the_large_htlc(&world, id));
    world.fees_and_anchors().0
}

fn has_taken_the_large_htlc(world: &World, id: ChannelName) -> bool {
    let close = world.chain.spender(world.funding(id)).unwrap().transaction;
    let vout = close.output.iter().position(|output| output.value.to_sat() == 5_000_000).unwrap();
    is_taken(world, OutPoint::new(close.compute_txid(), vout as u32))
}

#[test]
fn a_blind_close_that_is_topped_up_with_no_block_to_spare_climbs_at_once() {
    let mut world = World::with_wallet(&[2_500]);
    let nodes = NodeSettings { block_stats: false, estimate_percent: 10, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world.set_fees(100, 1);
    let (id, expiry) = (world.open(), world.height() + 22);
    world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 5_000_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    while world.height() < expiry {
        if world.height() == expiry - 4 {
            assert!(!world.is_closed(id));
            world.top_up_with(20, Reserve::COIN_SAT);
        }
        world.wait(8_000);
        world.mine(1);
    }
    let is_won = has_taken_the_large_htlc(&world, id);
    assert!(is_won);
}

#[test]
fn a_small_overdue_htlc_does_not_make_a_starved_close_climb_blind() {
    let mut world = World::with_wallet(&[2_500]);
    let nodes = NodeSettings { block_stats: false, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world.set_fees(10, 1);
    let (id, expiry) = (world.open(), world.height() + 42);
    let htlcs = [htlc(Received, 0, 5_000_000, expiry), htlc(Received, 1, 1_000, expiry - 20)];
    world.update_with(id, 0, 0, holding(4_000_000, &htlcs));
    world.save_facts(id, vec![Fact::Preimage(preimage(0)), Fact::Preimage(preimage(1))]);
    while world.height() < expiry {
        if world.height() == expiry - 12 {
            assert!(!world.is_closed(id));
            world.top_up_with(20, Reserve::COIN_SAT);
        }
        world.wait(2_000);
        world.mine(1);
    }
    assert!(has_taken_the_large_htlc(&world, id));
    let fees = world.fees_and_anchors().0;
    assert!(fees < 50_000, "{fees}");
}

#[test]
fn a_close_whose_coin_is_too_small_for_the_going_rate_does_not_climb() {
    let fees = fees_after_a_top_up(true);
    assert!(fees < 50_000, "{fees}");
}

#[test]
fn a_close_whose_coin_is_too_small_for_the_estimate_does_not_climb_blind() {
    let fees = fees_after_a_top_up(false);
    assert!(fees < 50_000, "{fees}");
}

#[test]
fn closes_that_wait_for_a_fee_coin_do_not_climb() {
    let mut world = World::with_wallet(&[Reserve::COIN_SAT; 4]);
    world.set_fees(10, 1);
    let (ids, expiry) = (world.open_many(28), world.height() + 25);
    for (n, id) in ids.iter().enumerate() {
        world.update_with(*id, 0, 0, holding(0, &[htlc(Received, n, 1_000_000, expiry)]));
        world.save_facts(*id, vec![Fact::Preimage(preimage(n))]);
    }
    while world.height() < expiry {
        world.wait(2_000);
        world.mine(1);
    }
    let is_claimed = |id: &&ChannelName| {
        let Some(close) = world.chain.spender(world.funding(**id)) else { return false };
        let vout = close.transaction.output.iter().position(|output| output.value.to_sat() == 1_000_000);
        is_taken(&world, OutPoint::new(close.transaction.compute_txid(), vout.unwrap() as u32))
    };
    assert_eq!(ids.iter().filter(is_claimed).count(), ids.len());
    assert!(world.fees_and_anchors().0 < 400_000, "{:?}", world.fees_and_anchors());
}

#[test]
fn a_close_that_has_waited_for_its_first_coin_only_doubles_after_one_miss() {
    let mut world = World::with_wallet(&[]);
    let nodes = NodeSettings { relay_ms: 30_000, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world.set_fees(10, 1);
    let (id, expiry) = (world.open(), world.height() + 22);
    world.update_with(id, 0, 0, holding(0, &[htlc(Received, 0, 5_000_000, expiry)]));
    world.save_facts(id, vec![Fact::Preimage(preimage(0))]);
    world.mine(14);
    world.top_up(Reserve::COIN_SAT);
    for milliseconds in [0, 20_000, 40_000] {
        world.wait(milliseconds);
        world.mine(1);
    }
    assert!(world.is_closed(id));
    assert!((10_000..25_000).contains(&world.fees_and_anchors().0), "{:?}", world.fees_and_anchors());
}

/// Its deadline is still ahead. An overdue close climbs all the way after one miss, however long it has waited.
#[test]
fn a_blind_climb_leaves_out_the_blocks_in_which_the_coin_was_too_small() {
    let mut world = World::with_wallet(&[2_500]);
    let nodes = NodeSettings { block_stats: false, estimate_percent: 50, ..NodeSettings::default() };
    replicas().for_each(|replica| world.chain.set_node(replica, nodes));
    world.set_fees(20, 1);
    let id = world.open();
    world.close(&[id], 40);
    for block in 0..32 {
        if block == 30 {
            world.top_up(Reserve::COIN_SAT);
        }
        world.wait(8_000);
        world.mine(1);
    }
    world.wait(8_000);
    assert!(!world.is_closed(id));
    world.set_fees(10, 1);
    world.mine(1);
    assert!(world.is_closed(id));
    // Two coins and the commitment take 531 vB, so this is one and a half times the estimate.
    assert!(world.fees_and_anchors().0 < 8_000, "{:?}", world.fees_and_anchors());
}
