//! A transaction on its way into the mempool, and the check of its scripts.

use std::sync::OnceLock;

use bitcoin::consensus::{serialize, verify_script};
use bitcoin::{OutPoint, Transaction, TxOut, Txid, Wtxid};
use bitcoind::Rejection;
use rayon::prelude::*;

/// Below this, handing inputs to other threads costs more than it saves.
const PARALLEL_INPUTS: usize = 16;

/// A submitted transaction, with what is costly to work out twice.
#[derive(Debug)]
pub(crate) struct Candidate {
    pub tx: Transaction,
    pub txid: Txid,
    pub wtxid: Wtxid,
    pub weight: u64,
    /// An outpoint always names the same output, so one verdict holds for every state of the chain.
    scripts: OnceLock<Result<(), String>>,
}

impl Candidate {
    pub fn new(tx: Transaction) -> Self {
        let (txid, wtxid, weight) = (tx.compute_txid(), tx.compute_wtxid(), tx.weight().to_wu());
        Self { tx, txid, wtxid, weight, scripts: OnceLock::new() }
    }

    pub fn vsize(&self) -> u64 {
        self.weight.div_ceil(4)
    }

    pub fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.tx.input.iter().map(|input| input.previous_output)
    }

    pub fn outputs(&self) -> impl Iterator<Item = (OutPoint, &TxOut)> {
        (0..).map(|vout| OutPoint::new(self.txid, vout)).zip(&self.tx.output)
    }

    pub fn output(&self, outpoint: OutPoint) -> Option<&TxOut> {
        self.tx.output.get(outpoint.vout as usize).filter(|_| outpoint.txid == self.txid)
    }

    pub fn reject(&self, reason: impl Into<String>) -> Rejection {
        Rejection::new(self.txid, reason)
    }

    /// Runs the scripts against the outputs they spend. With `parallel`, the caller must hold no
    /// lock, because a waiting rayon thread picks up other work.
    pub fn check_scripts(&self, spent: &[TxOut], parallel: bool) -> Result<(), Rejection> {
        if self.scripts.get().is_none() {
            let bytes = serialize(&self.tx);
            let fails = |&index: &usize| {
                verify_script(&spent[index].script_pubkey, index, spent[index].value, &bytes).is_err()
            };
            let failed = if parallel && spent.len() >= PARALLEL_INPUTS {
                (0..spent.len()).into_par_iter().find_first(fails)
            } else {
                (0..spent.len()).find(fails)
            };
            let reason = |index| format!("mempool-script-verify-flag-failed (input {index})");
            self.scripts.get_or_init(|| failed.map(reason).map_or(Ok(()), Err));
        }
        self.scripts.wait().clone().map_err(|reason| self.reject(reason))
    }
}
