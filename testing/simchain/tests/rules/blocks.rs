use bitcoin::{Sequence, Weight};
use quorumwatch_simchain::{Chain, START_HEIGHT};

use crate::common::*;
use crate::{accept, funded, holds, refuse};

#[test]
fn only_what_outbids_other_traffic_confirms() {
    let mut chain = funded();
    chain.set_feerate(sat_vb(40), sat_vb(1));
    let (equal, above) = (spend(coin(0), 3810), spend(coin(1), 3811));
    let estimated = spend(coin(2), (chain.estimate_fee() * equal.weight()).to_sat());
    for tx in [&equal, &above, &estimated] {
        accept(&mut chain, tx);
    }
    assert_eq!(mined(&chain.mine()), txids([&estimated, &above]));
    chain.set_feerate(sat_vb(39), sat_vb(1));
    assert_eq!(mined(&chain.mine()), txids([&equal]));
}

#[test]
fn a_child_lifts_its_parent_and_a_poor_child_stays_behind() {
    let mut chain = funded();
    let (poor, rich, middling) = (spend(coin(0), 100), spend(coin(1), 9000), spend(coin(2), 4000));
    let (lifter, dragger) = (child(&poor, 9900), child(&rich, 100));
    for tx in [&poor, &rich, &middling, &lifter, &dragger] {
        accept(&mut chain, tx);
    }
    assert_eq!(mined(&chain.mine()), txids([&rich, &poor, &lifter, &middling]));
    assert_eq!(chain.mempool_entry(dragger.compute_txid()).unwrap().parents, []);
}

#[test]
fn two_children_lift_a_parent_that_neither_could_alone() {
    let (mut chain, parent) = (funded(), split(&[coin(0)], 2, 140));
    chain.set_feerate(sat_vb(10), sat_vb(1));
    accept(&mut chain, &parent);
    accept(&mut chain, &spend(output(&parent, 0), 1700));
    assert_eq!(mined(&chain.mine()), []);
    accept(&mut chain, &spend(output(&parent, 1), 1700));
    assert_eq!(mined(&chain.mine()).len(), 3);
}

#[test]
fn a_full_block_is_valid_and_takes_the_best_payers() {
    let mut chain = Chain::without_script_checks();
    chain.fund((0..11_000).map(coin));
    let transactions = Vec::from_iter((0..11_000).map(|n| spend(coin(n), 1000 + u64::from(n))));
    for tx in &transactions {
        accept(&mut chain, tx);
    }
    let block = chain.mine();
    assert!((3_991_000..=Weight::MAX_BLOCK.to_wu()).contains(&block.weight().to_wu()));
    assert!(block.check_merkle_root() && block.check_witness_commitment());
    assert_eq!(block.header.validate_pow(block.header.target()), Ok(chain.tip().hash));
    let best_first = txids(transactions.iter().rev());
    assert_eq!([mined(&block), mined(&chain.mine())].concat(), best_first);
}

#[test]
fn what_goes_to_the_miner_wins_whatever_it_pays() {
    let (mut chain, ours, theirs) = (funded(), spend(coin(0), 50_000), spend(coin(0), 0));
    chain.set_feerate(sat_vb(50), sat_vb(20));
    chain.broadcast(&[ours.clone(), child(&ours, 50_000)]).unwrap();
    chain.submit_to_miner(theirs.clone()).unwrap();
    refuse(&mut chain, &[&spend(coin(0), 90_000_000)], "insufficient fee");
    // Its child gets no free ride.
    accept(&mut chain, &child(&theirs, 2000));
    assert_eq!(mined(&chain.mine()), txids([&theirs]));

    let relayed = spend(coin(1), 2000);
    accept(&mut chain, &relayed);
    chain.submit_to_miner(relayed.clone()).unwrap();
    assert_eq!(mined(&chain.mine()), txids([&relayed]));
}

#[test]
fn a_reorg_returns_transactions_but_not_those_that_are_locked_again() {
    let (mut chain, cheat) = (funded(), split(&[coin(0)], 2, 0));
    let (penalty, mut delayed) = (child(&cheat, 1000), spend(output(&cheat, 1), 1000));
    delayed.input[0].sequence = Sequence::from_height(1);
    let waiting = child(&delayed, 1000);
    chain.submit_to_miner(cheat.clone()).unwrap();
    let first = chain.mine();
    accept(&mut chain, &penalty);
    accept(&mut chain, &delayed);
    let second = chain.mine();
    accept(&mut chain, &waiting);
    assert_eq!(chain.spender(coin(0).0).unwrap().block, Some(first.block_hash()));

    chain.set_feerate(sat_vb(2), sat_vb(100));
    let reorg = chain.reorg(2).unwrap();
    assert_eq!(reorg.disconnected, [second, first.clone()]);
    assert_eq!(Vec::from_iter(reorg.connected.iter().map(|block| block.txdata.len())), [1, 1, 1]);
    assert_eq!(chain.tip().height, START_HEIGHT + 3);
    assert_eq!(chain.header(first.block_hash()).unwrap().confirmations, -1);
    assert_eq!(chain.spender(coin(0).0).unwrap().block, None);
    assert!(chain.is_unspent(coin(0).0) && !chain.is_unspent(output(&cheat, 0).0));
    assert!(!holds(&chain, &delayed) && !holds(&chain, &waiting));
    assert_eq!(mined(&chain.mine()), txids([&cheat, &penalty]));
}

#[test]
fn a_reorg_lets_a_rival_confirm_instead() {
    let (mut chain, first, rival) = (funded(), spend(coin(0), 0), spend(coin(0), 1));
    chain.submit_to_miner(first).unwrap();
    chain.mine();
    assert!(chain.submit_to_miner(rival.clone()).is_err());
    chain.reorg(1).unwrap();
    chain.submit_to_miner(rival.clone()).unwrap();
    assert_eq!(mined(&chain.mine()), txids([&rival]));
}

#[test]
fn replacing_an_empty_block_changes_its_hash_and_the_genesis_block_stays() {
    let mut chain = funded();
    let old = chain.tip();
    chain.reorg(1).unwrap();
    assert_ne!(chain.block_hash(old.height), Some(old.hash));
    assert!(chain.reorg(old.height + 2).is_err());
    chain.reorg(old.height + 1).unwrap();
    accept(&mut chain, &spend(coin(0), 1000));
}

#[test]
fn a_deposit_is_listed_in_the_next_block_and_again_after_a_reorg() {
    let (mut chain, deposit) = (Chain::new(), spend(coin(0), 0));
    let found = |chain: &Chain| chain.scan(&[open_output(0).script_pubkey]).coins.len();
    chain.deposit(deposit.clone());
    assert_eq!((mined(&chain.mine()), found(&chain)), (txids([&deposit]), 1));
    chain.reorg(1).unwrap();
    assert_eq!(found(&chain), 0);
    assert_eq!((mined(&chain.mine()), found(&chain)), (txids([&deposit]), 1));
}
