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
    input_fails: Vec<OnceLock<bool>>,
}

impl Candidate {
    pub fn new(tx: Transaction) -> Self {
        let (txid, wtxid, weight) = (tx.compute_txid(), tx.compute_wtxid(), tx.weight().to_wu());
        Self { input_fails: vec![OnceLock::new(); tx.input.len()], tx, txid, wtxid, weight }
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
        // A thread that wants the verdict on an input which another is checking waits for it.
        let fails = |&index: &usize| {
            let TxOut { script_pubkey, value } = &spent[index];
            let verify =
                || verify_script(script_pubkey, index, *value, &self.with_one_witness(index)).is_err();
            *self.input_fails[index].get_or_init(verify)
        };
        let failed = if parallel && spent.len() >= PARALLEL_INPUTS {
            (0..spent.len()).into_par_iter().find_first(fails)
        } else {
            (0..spent.len()).find(fails)
        };
        failed.map_or(Ok(()), |index| {
            Err(self.reject(format!("mempool-script-verify-flag-failed (input {index})")))
        })
    }

    /// Core's library parses and hashes all that it is given for each input, and no script can see another's witness.
    fn with_one_witness(&self, index: usize) -> Vec<u8> {
        let inputs = self.tx.input.iter().enumerate().map(|(place, input)| TxIn {
            witness: if place == index { input.witness.clone() } else { Witness::new() },
            script_sig: input.script_sig.clone(),
            ..*input
        });
        serialize(&Transaction { input: inputs.collect(), output: self.tx.output.clone(), ..self.tx })
    }
}
