use std::collections::BTreeSet;

use bitcoin::{BlockHash, Sequence};
use quorumwatch_simchain::{Chain, START_HEIGHT};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::*;

const COINS: u32 = 12;

/// Throws conflicting transactions, packages, blocks and reorgs at a chain.
fn churn(seed: u64) -> Chain {
    let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(seed), Chain::without_script_checks());
    let mut known = Vec::from_iter((0..COINS).map(coin));
    chain.fund(known.clone());
    for _ in 0..600 {
        let usable = |(outpoint, output): &&Coin| {
            let exists = chain.is_unspent(*outpoint) || chain.mempool_entry(outpoint.txid).is_some();
            exists && output.value.to_sat() > 50_000
        };
        let pool = Vec::from_iter(known.iter().filter(usable).cloned());
        let count = rng.random_range(1..=3);
        let inputs = Vec::from_iter(pool.choose_multiple(&mut rng, count).cloned());
        let mut tx = split(&inputs, rng.random_range(1..=3), rng.random_range(0..4000));
        if rng.random_bool(0.2) {
            tx.input[0].sequence = Sequence::from_height(1);
        }
        let bump = child(&tx, rng.random_range(0..8000));
        known.extend((0..tx.output.len() as u32).map(|vout| output(&tx, vout)).chain([output(&bump, 0)]));
        match rng.random_range(0..40) {
            0..2 => drop(chain.mine()),
            2 => drop(chain.reorg(rng.random_range(0..=3.min(chain.tip().height - START_HEIGHT)))),
            3..5 => drop(chain.submit_to_miner(tx)),
            5..15 => drop(chain.broadcast(&[tx, bump])),
            _ => drop(chain.broadcast(&[tx])),
        }
    }
    chain.mine();
    chain
}

#[test]
fn replaying_the_blocks_gives_the_same_coins_and_spends_none_twice() {
    for seed in 0..20 {
        let chain = churn(seed);
        let mut coins = BTreeSet::from_iter((0..COINS).map(|number| coin(number).0));
        for height in START_HEIGHT + 1..=chain.tip().height {
            for tx in &chain.block_at(height).unwrap().txdata[1..] {
                assert!(tx.input.iter().all(|input| coins.remove(&input.previous_output)), "seed {seed}");
                coins.extend((0..tx.output.len() as u32).map(|vout| output(tx, vout).0));
            }
        }
        assert!(!coins.contains(&coin(0).0), "seed {seed} did too little");
        assert_eq!(coins, chain.coins().map(|(outpoint, _)| outpoint).collect(), "seed {seed}");
    }
}

#[test]
fn the_same_calls_give_the_same_chain() {
    let tips: [BlockHash; 2] = [1, 1].map(|seed| churn(seed).tip().hash);
    assert_eq!(tips[0], tips[1]);
}
