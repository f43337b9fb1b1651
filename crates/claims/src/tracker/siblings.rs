//! Finding the transactions of the operator's other clusters in a block. Taken for the market, they would be outbid,
//! and would outbid ours in turn.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Block, FeeRate, Script, ScriptBuf, Transaction, TxIn, WPubkeyHash, Weight};
use bitcoind::Error;
use rustc_hash::FxHashSet;

use crate::engine::Engine;
use crate::node::Node;
use crate::plan::block_rates::weight_of;
use crate::plan::market::fee_at;

/// Less than this, with its parents, moves none of a block's rates.
const WORTH_ASKING: Weight = Weight::from_wu(100_000);

/// What a sweep must bring for its size. To pass for half a block of them, a stranger would give away 5,000,000 sat.
const LEAST_SWEPT: FeeRate = FeeRate::from_sat_per_vb_u32(10);

#[derive(Clone, Default)]
pub(crate) struct Siblings {
    fee_scripts: Arc<FxHashSet<ScriptBuf>>,
    sweep_scripts: Arc<FxHashSet<ScriptBuf>>,
}

/// The script that an input spends, if it is as plain as it looks.
pub fn script_by_witness(input: &TxIn) -> Option<ScriptBuf> {
    let key = input.witness.nth(1).filter(|_| input.witness.len() == 2)?;
    Some(ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(key)))
}

impl Siblings {
    /// This one included.
    pub fn clusters(&self) -> u64 {
        1 + self.fee_scripts.len() as u64
    }

    /// Its first input that looks like a sibling's coin, or one of our `own`. Anyone can forge that.
    pub fn seeming_coin<'a>(&self, transaction: &'a Transaction, own: &Script) -> Option<&'a TxIn> {
        let is_theirs = |script: ScriptBuf| *script == *own || self.fee_scripts.contains(&script);
        transaction.input.iter().find(|input| script_by_witness(input).is_some_and(is_theirs))
    }

    /// Whether it really spends such a coin.
    pub fn pay_for(&self, transaction: &Transaction, own: &Script, node: &dyn Node) -> bool {
        self.seeming_coin(transaction, own).is_some_and(|input| {
            let mut found = node.unspent_outputs(&[input.previous_output]).into_iter().flatten().flatten();
            found.next().map(|coin| coin.output.script_pubkey) == script_by_witness(input)
        })
    }

    /// For each transaction, whether it is a sibling's.
    pub fn find_in(&self, block: &Block, node: &dyn Node) -> Result<Vec<bool>, Error> {
        let paid_for = self.paid_for_in(block, node)?.into_iter().chain(std::iter::repeat(false));
        Ok(block
            .txdata
            .iter()
            .zip(paid_for)
            .map(|(one, is_paid_for)| is_paid_for || self.is_sweep(one))
            .collect())
    }

    /// Penalties and sweeps spend no coin.
    fn is_sweep(&self, transaction: &Transaction) -> bool {
        matches!(&transaction.output[..], [only] if self.sweep_scripts.contains(&only.script_pubkey)
            && only.value >= fee_at(LEAST_SWEPT, transaction.weight()))
    }

    /// For each transaction, whether it spends a sibling's coin or is the parent of one that does. Empty if few do.
    fn paid_for_in(&self, block: &Block, node: &dyn Node) -> Result<Vec<bool>, Error> {
        let seems_to = |one: &Transaction| {
            !self.fee_scripts.is_empty()
                && one
                    .input
                    .iter()
                    .filter_map(script_by_witness)
                    .any(|script| self.fee_scripts.contains(&script))
        };
        if weight_of(block, &Vec::from_iter(block.txdata.iter().map(seems_to))) < WORTH_ASKING {
            return Ok(Vec::new());
        }
        // Anyone can put a sibling's key in a witness, and would so hide a rise in fees.
        let spent = node.spent_scripts(block.block_hash())?;
        let pays = Vec::from_iter(
            spent.iter().map(|scripts| scripts.iter().any(|script| self.fee_scripts.contains(script))),
        );
        let flagged = || block.txdata.iter().zip(&pays);
        // A child spends its anchor first. Whoever made its other inputs need be no sibling.
        let anchors = flagged().filter(|(one, pays)| **pays && one.input.len() > 1);
        let parents: FxHashSet<_> = anchors.map(|(child, _)| child.input[0].previous_output.txid).collect();
        Ok(flagged().map(|(one, pays)| *pays || parents.contains(&one.compute_txid())).collect())
    }
}

impl Engine {
    /// Names the other clusters on this chain, each by its fee script and its sweep script, which is ours unless given.
    /// Its own may be among them.
    pub fn set_siblings(&mut self, scripts: impl IntoIterator<Item = (ScriptBuf, Option<ScriptBuf>)>) {
        let others = scripts.into_iter().filter(|(fee, _)| *fee != self.fee_script);
        let (fees, sweeps) =
            others.map(|(fee, sweep)| (fee, sweep.unwrap_or(self.sweep_script.clone()))).unzip();
        self.tracker.siblings = Siblings { fee_scripts: Arc::new(fees), sweep_scripts: Arc::new(sweeps) };
    }
}
