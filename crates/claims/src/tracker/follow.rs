//! Reading the chain: new blocks and reorgs.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Block, Transaction, Txid};
use bitcoind::{Error, Tip};

use crate::node::Node;
use crate::plan::block_rates::Paid;
use crate::plan::market::Market;
use crate::tracker::siblings::Siblings;

/// Bounds what one step holds in memory, unless a single block is larger.
const MAX_STEP_TRANSACTIONS: usize = 20_000;
/// Past this, looking up what is watched finds a cheat sooner than reading every block would.
pub(super) const MAX_BLOCKS_READ: u32 = 200;

/// A confirmed transaction.
#[derive(Clone, Debug)]
pub(crate) struct Spend {
    pub transaction: Arc<Transaction>,
    pub txid: Txid,
    pub height: u32,
}

/// Where a step starts, and what it may leave out.
#[derive(Clone)]
pub(crate) struct Ask {
    pub from: Option<Tip>,
    /// The recent blocks that lead there, oldest first.
    pub recent: Vec<Tip>,
    /// Recent enough to be used again, unless there is a new block.
    pub market: Option<Market>,
    /// Blocks that the node will not give may be left unread.
    pub may_skip: bool,
}

/// One step from the engine's tip towards the node's.
#[derive(Debug)]
pub(crate) struct Step {
    /// The last block that both chains share. `None` if the node knows nothing of ours, so that all has
    /// to be looked up afresh.
    pub fork_height: Option<u32>,
    /// There were too many blocks after the fork, or the node would not give them, so none was read.
    pub has_skipped: bool,
    /// The blocks after the fork, in order.
    pub blocks: Vec<Arc<Block>>,
    /// For each of them, which transactions are our siblings'.
    pub of_siblings: Vec<Vec<bool>>,
    pub tip: Tip,
    /// Of the node's best header. It is asked only with a new tip.
    pub header_height: u32,
    /// Of the last of `blocks`, by its miner's word.
    pub age: Duration,
    /// Absent while the node has more blocks.
    pub market: Option<Market>,
    /// What the new tip paid, if it was read and the node says. An unread one may be full of our own bids.
    pub paid: Option<Paid>,
    /// Why the blocks could not be read, and why the market is incomplete.
    pub block_failure: Option<Error>,
    pub market_failure: Option<Error>,
    /// Why our siblings' transactions are not known.
    pub sibling_failure: Option<Error>,
}

/// Why there is no step.
pub(crate) struct Failure {
    pub error: Error,
    /// The node has answered for its tip, and then not given a block.
    pub is_of_block: bool,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, is_of_block: false }
    }
}

pub(crate) fn step(node: &dyn Node, ask: Ask, siblings: &Siblings) -> Result<Step, Failure> {
    let from = ask.from;
    let best = node.tip()?;
    if from != Some(best) && node.header(best.hash)?.is_none_or(|header| header.height != best.height) {
        let cause = format!("its newest block is not at height {}, as it says", best.height);
        return Err(Error::Malformed(cause).into());
    }
    let fork = match from {
        Some(from) if from != best => match last_shared_block(node, from)? {
            None => newest_known_block(node, &ask.recent, best)?,
            shared => shared,
        },
        same_or_none => same_or_none,
    };
    let mut has_skipped = fork.is_some_and(|fork| best.height.saturating_sub(fork.height) > MAX_BLOCKS_READ);
    let mut tip = fork.filter(|_| !has_skipped).unwrap_or(best);
    let (mut blocks, mut transactions, mut block_failure) = (Vec::new(), 0, None);
    while tip.height < best.height && transactions < MAX_STEP_TRANSACTIONS {
        let next = match node.block_at(tip.height + 1) {
            Ok(next) => next,
            // What has been read is kept, and the next step meets the failure again if it lasts.
            Err(_) if !blocks.is_empty() => break,
            Err(error) if ask.may_skip => {
                (tip, has_skipped, block_failure) = (best, true, Some(error));
                break;
            }
            Err(error) => return Err(Failure { error, is_of_block: true }),
        };
        // A reorg under our feet ends the step, and the next one finds the fork.
        let Some(block) = next.filter(|block| block.header.prev_blockhash == tip.hash) else { break };
        tip = Tip { height: tip.height + 1, hash: block.block_hash() };
        transactions += block.txdata.len();
        blocks.push(block);
    }
    // Bids do without these, so a node that refuses the calls is still followed.
    let mut sibling_failure = None;
    let found = blocks
        .iter()
        .map(|block| siblings.find_in(block, node).map_err(|error| sibling_failure = Some(error)));
    let of_siblings = found.map(Result::unwrap_or_default).collect();
    let newest = blocks.last().filter(|_| tip == best);
    let paid = newest.and_then(|block| Some(Paid::new(block, node.block_rates(tip.hash).ok()?)));
    let asked = (from != Some(tip)).then(|| node.header_height().ok());
    let header_height = asked.flatten().unwrap_or(best.height);
    let age = blocks.last().map_or(Duration::ZERO, |block| node.age_of(&block.header));
    let known = ask.market.filter(|_| from == Some(best)).map(|market| (market, None));
    let (market, market_failure) =
        (tip == best).then(|| known.unwrap_or_else(|| Market::read_what_there_is(node))).unzip();
    let (fork_height, market_failure) = (fork.map(|fork| fork.height), market_failure.flatten());
    Ok(Step {
        fork_height,
        has_skipped,
        blocks,
        of_siblings,
        tip,
        header_height,
        age,
        market,
        paid,
        block_failure,
        market_failure,
        sibling_failure,
    })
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

/// A node that has taken another's place may not have heard of our last blocks.
fn newest_known_block(node: &dyn Node, recent: &[Tip], best: Tip) -> Result<Option<Tip>, Error> {
    for block in recent.iter().rev().filter(|block| block.height <= best.height) {
        if let Some(shared) = last_shared_block(node, *block)? {
            return Ok(Some(shared));
        }
    }
    Ok(None)
}
