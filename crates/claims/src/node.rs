//! What the engine's tasks ask of a Bitcoin node.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid, block};

use crate::plan::market::{Market, TARGETS};
use bitcoind::{
    BlockRates, Coin, Error, Header, MempoolEntry, MempoolInfo, Rejection, Spender, Tip, Unspent,
};

/// A Bitcoin node with an index of spent outputs. Calls may block. Answers keep the order of the questions.
pub trait Node {
    fn tip(&self) -> Result<Tip, Error>;
    /// The height of its best header, which is above the tip while it catches up.
    fn header_height(&self) -> Result<u32, Error>;
    /// How long ago it is dated, by this machine's clock.
    fn age_of(&self, header: &block::Header) -> Duration;
    /// Fails if the node is too old, stuck or behind, or cannot look up spent outputs.
    fn check_fitness(&self) -> Result<(), Error>;
    /// `None` for an output that a block has spent, or that is in no block.
    fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error>;
    /// Also knows blocks that a reorg left behind.
    fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error>;
    /// The best chain's headers at these heights, as they were mined.
    fn mined_headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error>;
    /// The best chain's block at this height, or `None` above the tip.
    fn block_at(&self, height: u32) -> Result<Option<Arc<Block>>, Error>;
    /// For each target, the rate likely to confirm within that many blocks.
    fn estimates(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error>;
    fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error>;
    /// What a transaction of the best chain's block at this height paid, if it is there and the node can tell.
    fn mined_fee(&self, txid: Txid, height: u32) -> Result<Option<Amount>, Error>;
    /// For each transaction of a block, the outputs that it spends.
    fn spent_outputs(&self, hash: BlockHash) -> Result<Vec<Vec<TxOut>>, Error>;
    fn mempool_info(&self) -> Result<MempoolInfo, Error>;
    /// What spends each output, in the mempool or on the best chain. `None` must mean that nothing does:
    /// a node that answers from an unfinished index would hide a cheat.
    fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error>;
    fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error>;
    /// The same, in full.
    fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error>;
    /// `None` for a transaction that has left the mempool.
    fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error>;
    /// The confirmed, unspent outputs that pay any of `scripts`, even those too young to spend. May take minutes.
    fn scan(&self, scripts: &[ScriptBuf]) -> Result<Vec<Coin>, Error>;
    /// Sends each package: one transaction, or a parent and its child.
    fn broadcast(&self, packages: &[Vec<Transaction>]) -> Result<Vec<Result<(), Rejection>>, Error>;
}

impl Market {
    /// As one node sees it.
    pub fn read(node: &dyn Node) -> Result<Self, Error> {
        Ok(Self::of(&node.mempool_info()?, &node.estimates(&TARGETS)?))
    }

    /// The same without what the node fails to say, which the blocks and the other replicas make up for.
    pub fn read_what_there_is(node: &dyn Node) -> (Self, Option<Error>) {
        let (mempool, answers) = (node.mempool_info(), node.estimates(&TARGETS));
        let least = FeeRate::BROADCAST_MIN;
        let usual = MempoolInfo { transactions: 0, floor: least, replacement_increment: least };
        let market = Self::of(mempool.as_ref().unwrap_or(&usual), answers.as_deref().unwrap_or_default());
        (market, mempool.err().or(answers.err()))
    }
}
