//! Learning what the last blocks asked, after they went by unread.

use std::sync::Arc;

use bitcoin::{Block, Transaction};

use crate::broadcaster::survey::is_by_revocation;
use crate::engine::Engine;
use crate::node::Node;
use crate::plan::block_rates::Paid;
use crate::task::Work;
use crate::tracker::parts::Offers;
use crate::tracker::siblings::Siblings;

#[derive(Default)]
pub(super) struct PastRates {
    /// The newest first.
    pub to_read: Vec<Arc<Block>>,
    is_reading: bool,
}

/// As far back as the node says, each with the transactions that are our siblings'.
pub(crate) fn read_past_rates(
    node: &dyn Node,
    blocks: Vec<Arc<Block>>,
    siblings: &Siblings,
) -> Vec<(Arc<Block>, Paid, Vec<bool>)> {
    let read = |block: Arc<Block>| {
        let paid = Paid::new(&block, node.block_rates(block.block_hash()).ok()?);
        let of_siblings = siblings.find_in(&block, node).unwrap_or_default();
        Some((block, paid, of_siblings))
    };
    blocks.into_iter().map_while(read).collect()
}

impl Engine {
    pub(crate) fn is_reading_past_rates(&self) -> bool {
        let past = &self.tracker.past_rates;
        self.tracker.recent.is_pending() || past.is_reading || !past.to_read.is_empty()
    }

    pub(super) fn start_reading_past_rates(&mut self) {
        let past = &mut self.tracker.past_rates;
        if !past.is_reading && !past.to_read.is_empty() {
            past.is_reading = true;
            let blocks = std::mem::take(&mut past.to_read);
            self.start(Work::ReadPastRates(blocks, self.tracker.siblings.clone()));
        }
    }

    pub(crate) fn past_rates_read(&mut self, blocks: Vec<(Arc<Block>, Paid, Vec<bool>)>) {
        self.tracker.past_rates.is_reading = false;
        if self.tracker.follower.tip.map(|tip| tip.hash)
            != blocks.first().map(|(block, ..)| block.block_hash())
        {
            return;
        }
        for (block, paid, of_siblings) in blocks.iter().rev() {
            let ours: Vec<_> = block.txdata.iter().map(|transaction| self.may_be_ours(transaction)).collect();
            let parts = self.parts_of(block, &ours, of_siblings, &Offers::default());
            self.gauge.read_block(Some(paid.reading(block, &parts, None)));
        }
    }

    /// Needs no look-up of the closes. A penalty may pay a sweep address that has changed since.
    fn may_be_ours(&self, transaction: &Transaction) -> bool {
        let scripts = [&self.sweep_script, &self.fee_script];
        transaction.output.iter().any(|output| scripts.contains(&&output.script_pubkey))
            || transaction.input.iter().any(|input| is_by_revocation(&input.witness))
    }
}
