//! What one Bitcoin node says. All nodes share the blocks, and each may have its own mempool and estimate.

use std::sync::Arc;

use bitcoin::{BlockHash, FeeRate, OutPoint, Transaction, Txid};
use bitcoind::{MempoolEntry, MempoolInfo, Spender};

use crate::candidate::Candidate;
use crate::mempool::Mempool;
use crate::replacement::RELAY_RATE;
use crate::{BlockRates, Chain};

/// Whose node a call goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// Blocks are made from this node's mempool.
    Miner,
    /// The same as the miner's, until [`Chain::set_node`] gives the replica its own.
    Replica(u8),
}

impl From<u8> for Place {
    fn from(replica: u8) -> Self {
        Self::Replica(replica)
    }
}

/// These answer as the [`bitcoind::Client`] calls of the same name do.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub(crate) chain: &'a Chain,
    pub(crate) mempool: &'a Mempool,
}

impl<'a> Node<'a> {
    /// Just above other people's traffic, for any target, then delayed and scaled as the node's settings
    /// say. Like a real estimate, it does not foresee a backlog of the caller's own making.
    pub fn estimate_fee(&self) -> Option<FeeRate> {
        let (chain, settings) = (self.chain, self.mempool.settings.unwrap_or_default());
        let seen = match settings.estimate_lag {
            0 => chain.background,
            lag => chain.ledger.background_at((chain.tip().height + 1).saturating_sub(lag)),
        };
        let above = seen.to_sat_per_kwu().saturating_add(RELAY_RATE.to_sat_per_kwu());
        let scaled = above.saturating_mul(settings.estimate_percent.into()) / 100;
        (settings.estimate_percent > 0).then(|| FeeRate::from_sat_per_kwu(scaled).max(self.floor()))
    }

    /// `None` for an unknown block, and from a node that is set not to say.
    pub fn block_rates(&self, hash: BlockHash) -> Option<BlockRates> {
        self.chain.block_rates(hash).filter(|_| self.mempool.settings.unwrap_or_default().block_stats)
    }

    fn floor(&self) -> FeeRate {
        self.chain.floor.max(self.mempool.risen_floor).max(RELAY_RATE)
    }

    pub fn mempool_info(&self) -> MempoolInfo {
        MempoolInfo {
            transactions: self.mempool.entries().len() as u64,
            floor: self.floor(),
            replacement_increment: RELAY_RATE,
        }
    }

    pub fn mempool_entry(&self, txid: Txid) -> Option<MempoolEntry> {
        self.mempool.describe(txid)
    }

    pub fn mempool_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.mempool.spender(outpoint)
    }

    /// In order of arrival.
    pub fn mempool_txids(&self) -> Vec<Txid> {
        self.mempool.by_arrival().iter().map(|entry| entry.candidate.txid).collect()
    }

    pub fn mempool_transaction(&self, txid: Txid) -> Option<&'a Transaction> {
        Some(&self.mempool.get(txid)?.candidate.tx)
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Spender> {
        let (candidate, block) = self.spending(outpoint)?;
        Some(Spender { transaction: Arc::new(candidate.tx.clone()), block })
    }

    pub(crate) fn spending(&self, outpoint: OutPoint) -> Option<(&'a Candidate, Option<BlockHash>)> {
        match self.chain.ledger.spenders.get(&outpoint) {
            Some((candidate, height)) => Some((candidate, self.chain.block_hash(*height))),
            None => Some((&self.mempool.get(self.mempool.spender(outpoint)?)?.candidate, None)),
        }
    }
}
