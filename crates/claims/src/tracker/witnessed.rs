//! What the last few blocks did with the outputs of the closes in them.
//!
//! It takes a while to work out which outputs of a close matter. Whoever has read every block since then knows what
//! became of them, so a penalty need not wait for the node to be asked about each.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use rustc_hash::FxHashMap;

use crate::resolver::case::Fate;
use crate::tracker::deadlines::PROMPT;
use crate::tracker::follow::Spend;

/// Holds only while no block is undone or left unread.
#[derive(Default)]
pub(crate) struct Witnessed(FxHashMap<Txid, Outputs>);

struct Outputs {
    height: u32,
    /// If so, its spenders may be HTLC transactions, whose outputs matter too.
    are_of_close: bool,
    spends: BTreeMap<u32, Spend>,
}

impl Witnessed {
    /// For a transaction that spends a funding output, or an output that a case watches.
    pub fn add(&mut self, spend: &Spend, is_close: bool) {
        let new = Outputs { height: spend.height, are_of_close: false, spends: BTreeMap::new() };
        self.0.entry(spend.txid).or_insert(new).are_of_close |= is_close;
    }

    /// For every input of every block, in order.
    pub fn note_spent(&mut self, outpoint: OutPoint, spend: impl FnOnce() -> Spend) {
        let Some(outputs) = self.0.get_mut(&outpoint.txid) else { return };
        let spend = spend();
        outputs.spends.insert(outpoint.vout, spend.clone());
        if outputs.are_of_close {
            self.add(&spend, false);
        }
    }

    /// `None` if the node has to be asked.
    pub fn fate(&self, outpoint: OutPoint) -> Option<Fate> {
        let spend = self.0.get(&outpoint.txid)?.spends.get(&outpoint.vout);
        Some(spend.cloned().map_or(Fate::Unspent, Fate::Spent))
    }

    /// A close that is still unread after so many blocks has no deadline left to gain by it.
    pub fn forget_old(&mut self, height: u32) {
        self.0.retain(|_, outputs| height < outputs.height + PROMPT);
    }
}
