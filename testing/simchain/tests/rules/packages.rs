use bitcoin::Amount;
use bitcoind::RejectionKind;

use crate::common::*;
use crate::{accept, funded, holds, refuse};

#[test]
fn the_floor_applies_to_a_transaction_or_to_its_package() {
    let mut chain = funded();
    chain.set_feerate(sat_vb(50), sat_vb(10));
    refuse(&mut chain, &[&spend(coin(0), 959)], "mempool min fee not met, 959 < 960");
    accept(&mut chain, &spend(coin(0), 960));

    let parent = spend(coin(1), 0);
    refuse(&mut chain, &[&parent, &child(&parent, 1919)], "mempool min fee not met, 1919 < 1920");
    assert!(!holds(&chain, &parent));
    chain.broadcast(&[parent.clone(), child(&parent, 1920)]).unwrap();
    let entry = chain.mempool_entry(parent.compute_txid()).unwrap();
    assert_eq!((entry.fees.descendant, entry.descendant_vsize), (Amount::from_sat(1920), 192));

    chain.set_feerate(sat_vb(0), sat_vb(0));
    refuse(&mut chain, &[&spend(coin(2), 9)], "min relay fee not met, 9 < 10");
}

#[test]
fn a_parent_does_not_pay_for_its_child_and_gets_in_without_it() {
    let (mut chain, parent) = (funded(), spend(coin(0), 100_000));
    refuse(&mut chain, &[&parent, &child(&parent, 95)], "mempool min fee not met");
    assert!(holds(&chain, &parent));
}

#[test]
fn a_package_is_blamed_on_the_member_that_a_fee_would_not_mend() {
    let (mut chain, parent) = (funded(), spend(coin(0), 0));
    let lost_coin = split(&[output(&parent, 0), coin(999)], 1, 5000);
    let rejection = chain.broadcast(&[parent.clone(), lost_coin.clone()]).unwrap_err();
    assert_eq!((rejection.txid, rejection.kind()), (lost_coin.compute_txid(), RejectionKind::MissingInputs));

    let mut forged = parent.clone();
    forged.input[0].witness = vec![vec![0x52]].into();
    let rejection = chain.broadcast(&[forged, child(&parent, 5000)]).unwrap_err();
    assert_eq!((rejection.txid, rejection.kind()), (parent.compute_txid(), RejectionKind::Invalid));
    assert_eq!(chain.mempool_info().transactions, 0);
}

#[test]
fn a_package_must_be_a_child_after_its_parents() {
    let (mut chain, parent) = (funded(), spend(coin(0), 1000));
    let middle = child(&parent, 1000);
    refuse(&mut chain, &[&middle, &parent], "package topology disallowed");
    refuse(&mut chain, &[&parent, &spend(coin(1), 1000)], "package topology disallowed");
    refuse(&mut chain, &[&parent, &middle, &child(&middle, 1000)], "package topology disallowed");
    refuse(&mut chain, &[&parent, &split(&[output(&parent, 0), coin(0)], 1, 1000)], "conflict-in-package");
    let wide = split(&[coin(0)], 2000, 500_000);
    refuse(&mut chain, &[&wide, &split(&[output(&wide, 0)], 400, 1000)], "package-too-large");
}

#[test]
fn a_replacement_pays_for_all_it_evicts_and_for_its_own_relay() {
    let (mut chain, old) = (funded(), spend(coin(0), 1000));
    let descendant = child(&old, 500);
    chain.broadcast(&[old.clone(), descendant.clone()]).unwrap();
    refuse(&mut chain, &[&spend(coin(0), 1509)], "insufficient fee");
    accept(&mut chain, &spend(coin(0), 1510));
    assert!(!holds(&chain, &old) && !holds(&chain, &descendant));
}

#[test]
fn a_replacement_with_more_fee_at_a_lower_rate_is_refused() {
    let mut chain = funded();
    accept(&mut chain, &spend(coin(0), 10_000));
    refuse(&mut chain, &[&split(&[coin(0)], 10, 20_000)], "replacement-failed");
    accept(&mut chain, &split(&[coin(0)], 10, 60_000));
}

#[test]
fn a_replacement_cannot_spend_what_it_evicts() {
    let (mut chain, old) = (funded(), spend(coin(0), 1000));
    accept(&mut chain, &old);
    refuse(&mut chain, &[&split(&[coin(0), output(&old, 0)], 1, 9000)], "bad-txns-spends-conflicting-tx");
}

#[test]
fn a_replacement_conflicts_with_at_most_100_clusters() {
    let (mut chain, coins) = (funded(), Vec::from_iter((0..101).map(coin)));
    for coin in &coins {
        accept(&mut chain, &spend(coin.clone(), 100));
    }
    refuse(&mut chain, &[&split(&coins, 1, 1_000_000)], "too many potential replacements");
    accept(&mut chain, &split(&coins[..100], 1, 1_000_000));
}

#[test]
fn resending_a_package_with_a_better_child_replaces_the_child() {
    let (mut chain, parent) = (funded(), spend(coin(0), 0));
    chain.broadcast(&[parent.clone(), child(&parent, 1000)]).unwrap();
    refuse(&mut chain, &[&parent, &child(&parent, 1009)], "insufficient fee");
    chain.broadcast(&[parent.clone(), child(&parent, 1010)]).unwrap();
    assert_eq!(mined(&chain.mine()), txids([&parent, &child(&parent, 1010)]));
}

#[test]
fn a_package_replaces_a_rival_only_under_the_package_rules() {
    let (mut chain, theirs, ours) = (funded(), spend(coin(0), 1000), spend(coin(0), 200));
    let unrelated = spend(coin(1), 1000);
    accept(&mut chain, &theirs);
    accept(&mut chain, &unrelated);

    refuse(&mut chain, &[&ours, &child(&ours, 819)], "package RBF failed: insufficient anti-DoS fees");
    let padded = split(&[output(&ours, 0)], 5, 900);
    refuse(&mut chain, &[&ours, &padded], "package RBF failed: insufficient feerate");
    let rich = spend(coin(0), 1001);
    refuse(&mut chain, &[&rich, &child(&rich, 100)], "package RBF failed: package feerate is less");
    let on_unconfirmed = split(&[output(&ours, 0), output(&unrelated, 0)], 1, 9000);
    refuse(&mut chain, &[&ours, &on_unconfirmed], "package RBF failed: new transaction cannot have mempool");
    let second = spend(coin(2), 0);
    let of_two = split(&[output(&ours, 0), output(&second, 0)], 1, 9000);
    refuse(&mut chain, &[&ours, &second, &of_two], "package RBF failed: package must be 1-parent-1-child");
    assert!(holds(&chain, &theirs));

    chain.broadcast(&[ours.clone(), child(&ours, 2000)]).unwrap();
    assert!(holds(&chain, &ours) && !holds(&chain, &theirs));
}

#[test]
fn a_cluster_holds_64_transactions() {
    let (mut chain, root) = (funded(), split(&[coin(0)], 70, 10_000));
    accept(&mut chain, &root);
    for vout in 0..63 {
        accept(&mut chain, &spend(output(&root, vout), 1000));
    }
    refuse(&mut chain, &[&spend(output(&root, 63), 1000)], "too-large-cluster");
    // A replacement frees the place that it takes.
    accept(&mut chain, &spend(output(&root, 0), 2000));
}

#[test]
fn a_cluster_holds_101_kvb() {
    let mut chain = funded();
    let (left, right) = (split(&[coin(0)], 1200, 100_000), split(&[coin(1)], 1200, 100_000));
    accept(&mut chain, &left);
    accept(&mut chain, &right);
    refuse(&mut chain, &[&split(&[output(&left, 0), output(&right, 0)], 1, 1000)], "too-large-cluster");
    accept(&mut chain, &child(&left, 1000));
}
