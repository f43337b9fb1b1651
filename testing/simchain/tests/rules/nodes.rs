//! Nodes with mempools and estimates of their own.

use std::slice::from_ref;
use std::time::Duration;

use bitcoin::{FeeRate, Transaction};
use quorumwatch_simchain::{Chain, NodeSettings, Place};

use crate::common::*;
use crate::{funded, holds};

fn with_nodes(settings: NodeSettings) -> Chain {
    let mut chain = funded();
    (0..5).for_each(|replica| chain.set_node(replica, settings));
    chain
}

fn delayed(relay_ms: u32) -> Chain {
    with_nodes(NodeSettings { relay_ms, ..NodeSettings::default() })
}

fn holders(chain: &Chain, tx: &Transaction) -> Vec<u8> {
    (0..5).filter(|replica| chain.node(*replica).mempool_entry(tx.compute_txid()).is_some()).collect()
}

#[test]
fn a_replica_with_no_node_of_its_own_uses_the_miners() {
    let (mut chain, tx) = (funded(), spend(coin(0), 1000));
    chain.broadcast_at(3, from_ref(&tx)).unwrap();
    assert_eq!(holders(&chain, &tx), [0, 1, 2, 3, 4]);
    assert_eq!(mined(&chain.mine()), txids([&tx]));
}

#[test]
fn a_package_is_seen_and_mined_only_after_the_relay_delay() {
    let (mut chain, parent) = (delayed(2000), spend(coin(0), 0));
    let bump = child(&parent, 5000);
    chain.broadcast_at(3, &[parent.clone(), bump.clone()]).unwrap();
    chain.pass_time(Duration::from_millis(1999));
    assert_eq!(holders(&chain, &bump), [3]);
    assert_eq!(mined(&chain.mine()), []);
    chain.pass_time(Duration::from_millis(2000));
    assert_eq!(holders(&chain, &bump), [0, 1, 2, 3, 4]);
    assert_eq!(mined(&chain.mine()), txids([&parent, &bump]));
    assert!(!chain.has_unconfirmed());
}

#[test]
fn nodes_disagree_about_equal_rivals_until_a_block_decides() {
    let (mut chain, first, second) = (delayed(100), spend(coin(0), 1000), spend(coin(0), 1001));
    chain.broadcast_at(0, from_ref(&first)).unwrap();
    chain.broadcast_at(1, from_ref(&second)).unwrap();
    chain.plant(Place::Miner, from_ref(&second)).unwrap();
    chain.pass_time(Duration::from_secs(1));
    assert_eq!((holders(&chain, &first), holders(&chain, &second)), (vec![0, 2, 3, 4], vec![1]));
    assert_eq!(mined(&chain.mine()), txids([&second]));
    assert_eq!(holders(&chain, &first), [0u8; 0]);
}

#[test]
fn what_is_handed_to_the_miner_is_unseen_until_its_block_and_a_reorg_shows_it_to_all() {
    let (mut chain, tx) = (delayed(0), spend(coin(0), 0));
    chain.submit_to_miner(tx.clone()).unwrap();
    assert_eq!(holders(&chain, &tx), [0u8; 0]);
    chain.mine();
    chain.reorg(1).unwrap();
    assert_eq!(holders(&chain, &tx), [0, 1, 2, 3, 4]);
    chain.broadcast_at(2, &[spend(coin(0), 1000)]).unwrap();
    assert_eq!(mined(&chain.mine()), txids([&tx]));
}

#[test]
fn a_full_mempool_evicts_the_cheapest_and_its_floor_rises_and_then_decays() {
    let mut chain = with_nodes(NodeSettings { mempool_vb: Some(200), ..NodeSettings::default() });
    let [cheap, middle, dear] = [(0, 960), (1, 1920), (2, 2880)].map(|(n, fee)| spend(coin(n), fee));
    for tx in [&cheap, &middle, &dear] {
        chain.broadcast_at(0, from_ref(tx)).unwrap();
    }
    assert_eq!(chain.node(4).mempool_txids(), txids([&middle, &dear]));
    assert!(holds(&chain, &cheap));
    let risen = chain.node(4).mempool_info().floor;
    assert_eq!(risen, FeeRate::from_sat_per_kwu(960_000 / 381 + 25));
    let refusal = |chain: &mut Chain, fee| chain.broadcast_at(4, &[spend(coin(3), fee)]).unwrap_err().reason;
    assert!(refusal(&mut chain, 960).starts_with("mempool min fee not met"));
    assert_eq!(refusal(&mut chain, 1500), "mempool full");

    let risen = chain.node(4).mempool_info().floor.to_sat_per_kwu();
    (0..18).for_each(|_| drop(chain.mine()));
    assert_eq!(chain.node(4).mempool_info().floor.to_sat_per_kwu() * 100 / risen, 49);
}

#[test]
fn a_raised_floor_evicts_what_pays_less_unless_a_child_pays_for_it() {
    let (mut chain, lone, parent) = (delayed(0), spend(coin(0), 200), spend(coin(1), 200));
    let bump = child(&parent, 5000);
    for tx in [&lone, &parent, &bump] {
        chain.broadcast_at(0, from_ref(tx)).unwrap();
    }
    chain.set_feerate(sat_vb(50), sat_vb(10));
    assert_eq!(chain.node(1).mempool_txids(), txids([&parent, &bump]));
}

#[test]
fn a_transaction_expires_with_its_descendants() {
    let mut chain = with_nodes(NodeSettings { expiry: 2, ..NodeSettings::default() });
    let parent = spend(coin(0), 100);
    chain.broadcast_at(0, from_ref(&parent)).unwrap();
    chain.mine();
    chain.broadcast_at(0, &[child(&parent, 100)]).unwrap();
    assert_eq!(chain.node(1).mempool_txids().len(), 2);
    chain.mine();
    assert_eq!(chain.node(1).mempool_txids(), []);
}

#[test]
fn an_estimate_lags_or_is_scaled_or_missing() {
    let mut chain = funded();
    for (replica, (estimate_lag, estimate_percent)) in (0..).zip([(0, 100), (2, 100), (0, 50), (0, 0)]) {
        chain.set_node(replica, NodeSettings { estimate_lag, estimate_percent, ..NodeSettings::default() });
    }
    let estimates =
        |chain: &Chain| [0, 1, 2, 3].map(|n| chain.node(n).estimate_fee().map(FeeRate::to_sat_per_kwu));
    chain.set_feerate(sat_vb(40), sat_vb(1));
    chain.mine();
    assert_eq!(estimates(&chain), [Some(10_025), Some(525), Some(5012), None]);
    chain.mine();
    assert_eq!(estimates(&chain)[1], Some(10_025));
    assert_eq!(chain.block_rates(chain.tip().hash).unwrap().percentiles, [sat_vb(40); 5]);
}

#[test]
fn a_limit_on_relay_holds_back_the_cheapest() {
    let mut chain = with_nodes(NodeSettings { relay_per_s: 2.try_into().ok(), ..NodeSettings::default() });
    let [first, cheap, dear] = [(0, 1000), (1, 1000), (2, 5000)].map(|(n, fee)| spend(coin(n), fee));
    for tx in [&first, &cheap, &dear] {
        chain.broadcast_at(3, from_ref(tx)).unwrap();
    }
    for (ms, arrived) in [(499, [true, false, false]), (500, [true, false, true]), (1000, [true; 3])] {
        chain.pass_time(Duration::from_millis(ms));
        assert_eq!([&first, &cheap, &dear].map(|tx| holds(&chain, tx)), arrived);
    }
}
