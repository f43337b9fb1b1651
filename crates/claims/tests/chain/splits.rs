//! Splits that blocks leave out: what replaces them, and how fast they climb while claims wait.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use channel::ChannelName;
use quorum::replicas;
use signer::onchain::{FeeCoin, Payment};
use simchain::{Chain, NodeSettings, Place};

use crate::coin_hints::start_unscanned;
use crate::rates::stale_estimates;
use crate::shortages::{owing, won};
use crate::world::World;

fn with_one_coin(sat: u64) -> (World, FeeCoin) {
    let outpoint = OutPoint::new(Txid::hash(b"reserve"), 0);
    (World::with_wallet(&[sat]), FeeCoin { outpoint, value: Amount::from_sat(sat) })
}

fn split(world: &World, coin: FeeCoin, pieces: usize, fee_sat: u64) -> Transaction {
    let payment = Payment { fee: Amount::from_sat(fee_sat), coins: vec![coin] };
    world.signer().sign_split(&payment, &vec![coin.value / 2 / pieces as u64; pieces]).unwrap()
}

/// At 50 sat/vB.
fn small_split(world: &World, coin: FeeCoin) -> Transaction {
    split(world, coin, 1, 7_050)
}

/// The miner holds a large one that pays more in all, at too low a rate to confirm.
#[test]
fn a_split_outbids_a_smaller_one_that_the_miner_has_refused() {
    let (mut world, coin) = with_one_coin(5_000_000);
    let (large, small) = ([split(&world, coin, 130, 14_000)], [small_split(&world, coin)]);
    for replica in replicas() {
        world.chain.set_node(replica, NodeSettings { relay_ms: 100, ..NodeSettings::default() });
        world.chain.plant(replica, &small).unwrap();
    }
    world.chain.plant(Place::Miner, &large).unwrap();
    world.set_fees(20, 1);
    for _ in 0..2 {
        assert!(world.chain.confirmed_spender(coin.outpoint).is_none());
        world.wait(8_000);
        world.mine(1);
    }
    assert!(world.chain.confirmed_spender(coin.outpoint).is_some());
}

#[test]
fn a_smaller_split_that_no_block_has_passed_over_is_not_outbid_at_once() {
    let (mut world, coin) = with_one_coin(5_000_000);
    world.chain.broadcast(&[small_split(&world, coin)]).unwrap();
    world.set_fees(20, 1);
    world.wait(20_000);
    world.mine(1);
    assert_eq!(world.chain.spender(coin.outpoint).unwrap().transaction.output.len(), 2);
}

#[test]
fn a_commitment_that_is_out_alone_outbids_the_split_whose_coin_it_takes() {
    let (mut world, coin) = with_one_coin(250_000);
    let id = world.open();
    world.close(&[id], 6);
    world.wait(1_000);
    assert!(world.chain.mempool_spender(world.funding(id)).is_some());
    assert!(world.chain.mempool_spender(coin.outpoint).is_none());
    world.chain.broadcast(&[small_split(&world, coin)]).unwrap();
    world.set_fees(20, 1);
    world.wait(20_000);
    world.mine(1);
    assert!(world.is_closed(id));
    assert!(world.sent.iter().all(|sent| sent.outcome.is_ok()));
}

/// Blocks ask more than the estimate, and do not say so.
#[test]
fn a_split_that_a_claim_waits_for_doubles_its_bid() {
    let won = [(8, 14), (8, 19), (10, 14), (14, 14), (10, 30)].map(|(blocks_left, sat_vb)| {
        let mut world = World::with_wallet(&[2_500]);
        let nodes = NodeSettings { block_stats: false, ..stale_estimates() };
        replicas().for_each(|replica| world.chain.set_node(replica, nodes));
        world.set_fees(10, 1);
        world.leap(150);
        let expiry = world.height() + 22;
        let id = owing(&mut world, 1, 5_000_000, expiry);
        world.mine_slowly_to(expiry - blocks_left);
        world.top_up(5_000_000);
        world.set_fees(sat_vb, 1);
        // Before its last chance, in which it would take the coin from the split.
        won(&mut world, id, 5_000_000, expiry - 1)
    });
    assert_eq!(won, [1; 5]);
}

const LUMP_SAT: u64 = 25_000_000;

fn no_rates() -> NodeSettings {
    NodeSettings { estimate_percent: 0, block_stats: false, ..NodeSettings::default() }
}

/// The wallet's only coin is in a split of 90 pieces when fees rise. Each channel then gets an HTLC that is due soon.
fn behind_a_cheap_split(
    nodes: NodeSettings,
    sat_vb: u32,
    channels: usize,
    sat: u64,
) -> (World, Vec<ChannelName>) {
    let mut chain = Chain::without_script_checks();
    replicas().for_each(|replica| chain.set_node(replica, nodes));
    let mut world = World::on(chain, &[LUMP_SAT]);
    world.wait(2_000);
    assert!(world.chain.has_unconfirmed());
    let expiry = world.height() + 22;
    let ids = Vec::from_iter((0..channels).map(|_| owing(&mut world, 1, sat, expiry)));
    world.set_fees(sat_vb, 1);
    (world, ids)
}

fn won_in_all(world: &mut World, ids: &[ChannelName], sat: u64) -> usize {
    let expiry = world.height() + 22;
    ids.iter().map(|id| won(world, *id, sat, expiry)).sum()
}

fn pieces_made(world: &World) -> usize {
    let spender = world.chain.spender(OutPoint::new(Txid::hash(b"reserve"), 0)).unwrap();
    spender.transaction.output.len() - 1
}

#[test]
fn where_blocks_tell_nothing_a_split_climbs_as_high_as_the_claims_that_wait_for_it() {
    let stale = NodeSettings { block_stats: false, ..stale_estimates() };
    for (nodes, sat_vb, channels, sat) in [
        (no_rates(), 20, 3, 100_000),
        (no_rates(), 70, 12, 100_000),
        (stale, 70, 3, 100_000),
        (stale, 200, 12, 2_000_000),
    ] {
        let (mut world, ids) = behind_a_cheap_split(nodes, sat_vb, channels, sat);
        assert_eq!(won_in_all(&mut world, &ids, sat), channels, "at {sat_vb} sat/vB");
        assert_eq!(pieces_made(&world), channels, "only the pieces that are needed pay for the climb");
    }
}

/// No replica plans a split ahead of need before its scan has ended, so none takes up the one in the mempool.
fn forget_the_split(world: &mut World) {
    let hint = world.machines[0].running.as_ref().unwrap().1.coin_hint().unwrap();
    replicas().for_each(|replica| start_unscanned(world, replica, &hint));
}

#[test]
fn a_split_that_claims_wait_for_replaces_a_larger_one_that_no_replica_remembers() {
    for nodes in [NodeSettings::default(), no_rates()] {
        let (mut world, ids) = behind_a_cheap_split(nodes, 4, 6, 100_000);
        forget_the_split(&mut world);
        assert_eq!(won_in_all(&mut world, &ids, 100_000), 6);
        assert_eq!(pieces_made(&world), 6);
    }
}

#[test]
fn a_lone_claim_gets_the_coin_of_a_stuck_split_that_was_made_for_it() {
    for sat_vb in [4, 20, 70] {
        let stale = NodeSettings { block_stats: false, ..stale_estimates() };
        let (mut world, ids) = behind_a_cheap_split(stale, sat_vb, 1, 100_000);
        forget_the_split(&mut world);
        assert_eq!(won_in_all(&mut world, &ids, 100_000), 1, "at {sat_vb} sat/vB");
    }
}

#[test]
fn it_does_not_wait_for_another_split_until_its_last_chance() {
    for nodes in [NodeSettings { block_stats: false, ..stale_estimates() }, no_rates()] {
        let (mut world, ids) = behind_a_cheap_split(nodes, 70, 1, 100_000);
        forget_the_split(&mut world);
        let expiry = world.height() + 22;
        assert_eq!(won(&mut world, ids[0], 100_000, expiry - 1), 1);
    }
}

/// The closes are overdue at once, and blocks then come slowly enough for every replica to see the split left out.
#[test]
fn a_split_that_is_still_climbing_for_several_claims_is_not_stuck() {
    let stale = NodeSettings { block_stats: false, ..stale_estimates() };
    for nodes in [no_rates(), stale] {
        let (mut world, ids) = behind_a_cheap_split(nodes, 200, 6, 2_000_000);
        let (coin, expiry) = (OutPoint::new(Txid::hash(b"reserve"), 0), world.height() + 22);
        world.leap(10);
        while world.chain.confirmed_spender(coin).is_none() {
            assert!(world.height() < expiry);
            world.wait(10_000);
            world.mine(1);
        }
        let mut sent = world.sent.iter().flat_map(|sent| &sent.package);
        assert!(
            !sent.any(|tx| tx.input.len() > 1 && tx.input.iter().any(|input| input.previous_output == coin))
        );
        assert_eq!(pieces_made(&world), 6);
        assert_eq!(ids.iter().map(|id| won(&mut world, *id, 2_000_000, expiry)).sum::<usize>(), 6);
    }
}

/// With hundreds of pieces, the premium alone is more than one of them.
#[test]
fn a_split_into_many_even_pieces_can_pay_its_premium() {
    let mut world = crate::large_coins::world_at(30, &vec![250_000; 400]);
    world.open_many(400).into_iter().for_each(|id| world.update(id, 3, 1_000));
    world.wait(3_000);
    world.mine(2);
    assert!(!world.has_alarm("cannot be sent"));
    assert!(world.status(0).fee_coins > 600, "{}", world.status(0).fee_coins);
}
