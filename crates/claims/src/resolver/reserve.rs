//! How much the fee wallet should hold.

use bitcoin::{Amount, FeeRate, Weight};
use channel::commitment_weight;

/// A commitment's child: the anchor, one coin and change.
const CHILD_WEIGHT: Weight = Weight::from_wu(720);

/// A fee wallet, split into coins ahead of need. A close takes one coin until it confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reserve {
    pub coins: usize,
    pub coin_sat: u64,
}

impl Reserve {
    /// Pays for one close at 540 sat/vB.
    pub const COIN_SAT: u64 = 250_000;
    /// About 2,200 closes fit a block, and a confirmed close's change is a coin again. So this many keep
    /// six blocks in the mempool, with a tenth to spare for uneven shares among the replicas.
    const MAX_COINS: usize = 15_000;
    /// For HTLC transactions, and for commitments with so many HTLCs that they take several coins.
    const SPARE_COINS: usize = 100;

    pub fn recommended(channels: usize) -> Self {
        Self {
            coins: channels.saturating_add(Self::SPARE_COINS).min(Self::MAX_COINS),
            coin_sat: Self::COIN_SAT,
        }
    }

    pub fn total_sat(&self) -> u64 {
        self.coins as u64 * self.coin_sat
    }
}

/// What one forced close without HTLCs costs at `rate`, the commitment's own fee included.
pub fn close_cost(rate: FeeRate) -> Amount {
    crate::resolver::market::fee_at(rate, commitment_weight(0) + CHILD_WEIGHT)
}

/// How many such closes a wallet of evenly split coins can have in the mempool at once.
pub fn closes_payable(coins: u64, total_sat: u64, rate: FeeRate) -> u64 {
    coins.min(total_sat / close_cost(rate).to_sat().max(1))
}
