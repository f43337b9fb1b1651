//! Replacing a transaction of ours that is smaller than the new one, and pays a higher rate.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use quorum::replicas;
use signer::onchain::{FeeCoin, Payment};
use simchain::{NodeSettings, Place};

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
    let won = [(8, 14), (10, 14), (14, 14), (10, 30)].map(|(blocks_left, sat_vb)| {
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
    assert_eq!(won, [1; 4]);
}
