//! Each rule of the chain, at its boundary.

mod blocks;
#[path = "../common/mod.rs"]
mod common;
mod nodes;
mod packages;
mod random;
mod validity;

use std::slice;

use bitcoin::Transaction;
use quorumwatch_simchain::Chain;

/// A chain with coins 0 to 199.
fn funded() -> Chain {
    let mut chain = Chain::new();
    chain.fund((0..200).map(common::coin));
    chain
}

#[track_caller]
fn accept(chain: &mut Chain, tx: &Transaction) {
    assert_eq!(chain.broadcast(slice::from_ref(tx)), Ok(()));
    assert!(holds(chain, tx));
}

#[track_caller]
fn refuse(chain: &mut Chain, package: &[&Transaction], reason: &str) {
    let owned: Vec<_> = package.iter().copied().cloned().collect();
    let rejection = chain.broadcast(&owned).expect_err("it got in");
    assert!(rejection.reason.starts_with(reason), "{rejection}");
    assert!(!holds(chain, package[package.len() - 1]));
}

fn holds(chain: &Chain, tx: &Transaction) -> bool {
    chain.mempool_entry(tx.compute_txid()).is_some()
}
