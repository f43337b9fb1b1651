//! How much the fee wallet should hold.

use bitcoin::{Amount, FeeRate};
use quorum::{ChainStatus, Prices};
use signer::onchain::FeeCoin;

use crate::plan::market::{HIGHEST_BELIEVED, fee_at};
use crate::resolver::wallet::worth;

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

    /// A coin pays for both stages of so many HTLCs at 100 sat/vB.
    const HTLCS_PER_COIN: u64 = 12;

    /// With no HTLC pending.
    pub fn recommended(channels: usize) -> Self {
        Self {
            coins: channels.saturating_add(Self::SPARE_COINS).min(Self::MAX_COINS),
            coin_sat: Self::COIN_SAT,
        }
    }

    /// With coins for the pending HTLCs, and at least twice what they and the pending claims need at today's rate.
    pub fn recommended_now(channels: usize, chain: &ChainStatus) -> Self {
        Self::covering(channels, chain.pending_htlcs, chain.fee_reserve_needed_sat)
    }

    pub(crate) fn covering(channels: usize, htlcs: u64, needed_sat: u64) -> Self {
        let coins = Self::recommended(channels).coins as u64 + htlcs / Self::HTLCS_PER_COIN;
        let coins = coins.max(needed_sat.saturating_mul(2).div_ceil(Self::COIN_SAT));
        Self { coins: coins as usize, coin_sat: Self::COIN_SAT }
    }

    /// Whether a rise in fees by half would leave pending HTLCs or claims unpaid.
    pub fn is_nearly_short(chain: &ChainStatus) -> bool {
        chain.fee_reserve_sat < chain.fee_reserve_needed_sat.saturating_mul(3) / 2
    }

    pub fn total_sat(&self) -> u64 {
        self.coins as u64 * self.coin_sat
    }
}

pub(crate) fn prices_at(rate: FeeRate) -> Prices {
    Prices { sat_per_kwu: rate.to_sat_per_kwu() }
}

/// What one forced close without HTLCs costs at `rate`, the commitment's own fee included.
pub fn close_cost(rate: FeeRate) -> Amount {
    Amount::from_sat(prices_at(rate).close_sat(0))
}

/// How many such closes evenly split coins can have in the mempool at once. An ordered close may spend that much.
pub fn closes_payable(coins: u64, total_sat: u64, rate: FeeRate) -> u64 {
    let each = worth(Amount::from_sat(total_sat / coins.max(1)), rate).to_sat();
    if each == 0 || rate >= HIGHEST_BELIEVED {
        return 0;
    }
    let without_coins = close_cost(rate) - fee_at(rate, FeeCoin::INPUT_WEIGHT);
    coins / without_coins.to_sat().div_ceil(each).max(1)
}

/// The same for a replica's wallet, in which a large coin does not make up for many worn ones.
pub fn closes_payable_by(chain: &ChainStatus, rate: FeeRate) -> u64 {
    chain.fee_coin_sizes.iter().map(|(coins, sat)| closes_payable(*coins, *sat, rate)).sum()
}
