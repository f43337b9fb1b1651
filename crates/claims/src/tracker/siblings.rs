//! Finding the transactions of the operator's other clusters in a block. Taken for the market, they would be outbid,
//! and would outbid ours in turn.

use std::sync::Arc;

use bitcoin::{Block, Script, ScriptBuf, Transaction, TxIn, Weight};
use bitcoind::Error;
use rustc_hash::FxHashSet;

use crate::engine::Engine;
use crate::node::Node;
use crate::plan::block_rates::weight_of;
use crate::witness::script_by_witness;

/// Less than this, with its parents, moves none of a block's rates.
const WORTH_ASKING: Weight = Weight::from_wu(100_000);

/// The scripts of their fee wallets.
#[derive(Clone, Default)]
pub(crate) struct Siblings(Arc<FxHashSet<ScriptBuf>>);

impl Siblings {
    /// This one included.
    pub fn clusters(&self) -> u64 {
        1 + self.0.len() as u64
    }

    /// Its first input that looks like a sibling's coin, or one of our `own`. Anyone can forge that.
    pub fn seeming_coin<'a>(&self, transaction: &'a Transaction, own: &Script) -> Option<&'a TxIn> {
        let is_theirs = |script: ScriptBuf| *script == *own || self.0.contains(&script);
        transaction.input.iter().find(|input| script_by_witness(input).is_some_and(is_theirs))
    }

    /// Whether it really spends such a coin.
    pub fn pay_for(&self, transaction: &Transaction, own: &Script, node: &dyn Node) -> bool {
        self.seeming_coin(transaction, own).is_some_and(|input| {
            let mut found = node.unspent_outputs(&[input.previous_output]).into_iter().flatten().flatten();
            found.next().map(|coin| coin.output.script_pubkey) == script_by_witness(input)
        })
    }

    /// For each transaction, whether it spends a sibling's coin or is the parent of one that does. Empty if few do.
    pub fn find_in(&self, block: &Block, node: &dyn Node) -> Result<Vec<bool>, Error> {
        let seems_to = |one: &Transaction| {
            !self.0.is_empty()
                && one.input.iter().filter_map(script_by_witness).any(|script| self.0.contains(&script))
        };
        if weight_of(block, &Vec::from_iter(block.txdata.iter().map(seems_to))) < WORTH_ASKING {
            return Ok(Vec::new());
        }
        // Anyone can put a sibling's key in a witness, and would so hide a rise in fees.
        let spent = node.spent_outputs(block.block_hash())?;
        let pays = Vec::from_iter(
            spent.iter().map(|coins| coins.iter().any(|coin| self.0.contains(&coin.script_pubkey))),
        );
        let flagged = || block.txdata.iter().zip(&pays);
        // A child spends its anchor first. Whoever made its other inputs need be no sibling.
        let anchors = flagged().filter(|(one, pays)| **pays && one.input.len() > 1);
        let parents: FxHashSet<_> = anchors.map(|(child, _)| child.input[0].previous_output.txid).collect();
        Ok(flagged().map(|(one, pays)| *pays || parents.contains(&one.compute_txid())).collect())
    }
}

impl Engine {
    /// Names the fee wallets of the other clusters on this chain. Its own may be among them.
    pub fn set_siblings(&mut self, fee_scripts: impl IntoIterator<Item = ScriptBuf>) {
        let others = fee_scripts.into_iter().filter(|script| *script != self.fee_script);
        self.tracker.siblings = Siblings(Arc::new(others.collect()));
    }
}
