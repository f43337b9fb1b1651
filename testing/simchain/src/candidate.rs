//! A transaction on its way into the mempool, and the check of its scripts.

use std::sync::OnceLock;

use bitcoin::consensus::{serialize, verify_script};
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid, Witness, Wtxid};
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
            let fails = |&index: &usize| {
                let bytes = serialize(&with_only_witness(&self.tx, index));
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

/// The library parses and hashes all that it is given for each input, which a node does once. No script or signature
/// can read another input's witness, and those are most of a large penalty.
fn with_only_witness(tx: &Transaction, index: usize) -> Transaction {
    let bare =
        |input: &TxIn| TxIn { script_sig: input.script_sig.clone(), witness: Witness::new(), ..*input };
    let mut input = Vec::from_iter(tx.input.iter().map(bare));
    input[index].witness.clone_from(&tx.input[index].witness);
    Transaction { input, output: tx.output.clone(), ..*tx }
}
