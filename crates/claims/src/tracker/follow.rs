//! Reading the chain: new blocks, reorgs, and the past of outputs that we learn of late.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bitcoin::{Block, OutPoint, Transaction, Txid};
use bitcoind::{BlockRates, Error, Tip};

use crate::node::Node;
use crate::resolver::market::Market;

/// Bounds what one step holds in memory, unless a single block is larger.
const MAX_STEP_TRANSACTIONS: usize = 20_000;
const MAX_STEP_BLOCKS: usize = 200;

/// A confirmed transaction.
#[derive(Clone, Debug)]
pub(crate) struct Spend {
    pub transaction: Arc<Transaction>,
    pub txid: Txid,
    pub height: u32,
}

/// One step from the engine's tip towards the node's.
#[derive(Debug)]
pub(crate) struct Step {
    /// The last block that both chains share. `None` if the node knows nothing of ours, so that all has
    /// to be looked up afresh.
    pub fork_height: Option<u32>,
    /// The blocks after the fork, in order.
    pub blocks: Vec<Arc<Block>>,
    pub tip: Tip,
    /// Absent while the node has more blocks.
    pub market: Option<Market>,
    /// What the last of `blocks` paid, if it is the node's tip and the node says.
    pub rates: Option<BlockRates>,
}

pub(crate) fn step(node: &dyn Node, from: Option<Tip>) -> Result<Step, Error> {
    let best = node.tip()?;
    let fork = match from {
        Some(from) if from != best => last_shared_block(node, from)?,
        same_or_none => same_or_none,
    };
    let mut tip = fork.unwrap_or(best);
    let (mut blocks, mut transactions) = (Vec::new(), 0);
    while tip.height < best.height && blocks.len() < MAX_STEP_BLOCKS && transactions < MAX_STEP_TRANSACTIONS {
        // A reorg under our feet ends the step, and the next one finds the fork.
        let next = node.block_at(tip.height + 1)?.filter(|block| block.header.prev_blockhash == tip.hash);
        let Some(block) = next else { break };
        tip = Tip { height: tip.height + 1, hash: block.block_hash() };
        transactions += block.txdata.len();
        blocks.push(block);
    }
    // Bids do without these, so a node that refuses the call is still followed.
    let rates = (tip == best && !blocks.is_empty()).then(|| node.block_rates(tip.hash).ok()).flatten();
    let market = (tip == best).then(|| Market::read(node)).transpose()?;
    Ok(Step { fork_height: fork.map(|fork| fork.height), blocks, tip, market, rates })
}

fn last_shared_block(node: &dyn Node, from: Tip) -> Result<Option<Tip>, Error> {
    let mut next = Some(from.hash);
    while let Some(hash) = next {
        let Some(header) = node.header(hash)? else { break };
        if header.is_on_best_chain() {
            return Ok(Some(Tip { height: header.height, hash }));
        }
        next = header.previous;
    }
    Ok(None)
}

/// The confirmed spend of each output as of `tip`. Later spends are left to the blocks that bring them.
pub(crate) fn spends(node: &dyn Node, tip: Tip, outpoints: &[OutPoint]) -> Result<Vec<Option<Spend>>, Error> {
    let height_of = |hash| -> Result<u32, Error> {
        let header = node.header(hash)?.filter(|header| header.is_on_best_chain());
        Ok(header.ok_or(Error::Changed)?.height)
    };
    let mut heights = BTreeMap::new();
    // Hundreds of outputs often share one large spender.
    let mut last: Option<Spend> = None;
    let mut found = Vec::with_capacity(outpoints.len());
    for spender in node.spenders(outpoints)? {
        let Some((transaction, block)) = spender.and_then(|s| Some((s.transaction, s.block?))) else {
            found.push(None);
            continue;
        };
        let height = match heights.entry(block) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => *unknown.insert(height_of(block)?),
        };
        let same = last.take().filter(|last| last.transaction == transaction);
        let spend = same.unwrap_or_else(|| Spend { txid: transaction.compute_txid(), transaction, height });
        last = Some(spend.clone());
        found.push((height <= tip.height).then_some(spend));
    }
    height_of(tip.hash)?;
    Ok(found)
}
