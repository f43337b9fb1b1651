//! Cutting a batch of our HTLC transactions to what the fee wallet can pay for. Sent whole, it would take every coin
//! and never confirm.

use std::cmp::Reverse;

use bitcoin::{Amount, FeeRate, Transaction, Weight};
use signer::onchain::FeeCoin;

use super::{Claimable, Grouping, Path};
use crate::plan::market::{Market, fee_at};
use crate::resolver::budget::{DELAYED_INPUT_WEIGHT, OVERHEAD_WEIGHT};
use crate::resolver::wallet::{Wallet, worth};

/// What the whole wallet brings, at a rate that both the estimate and the last block ask.
#[derive(Clone, Copy)]
pub(crate) struct Means {
    sum: Amount,
    rate: FeeRate,
}

impl Means {
    /// `None` if that is not known, or is enough for any transaction.
    pub fn of(wallet: &Wallet, market: &Market) -> Option<Self> {
        let rate = market.block_took.filter(|_| wallet.is_ready())?.min(market.grouping_rate(false));
        let ample = fee_at(rate, Transaction::MAX_STANDARD_WEIGHT);
        let add = |sum, coin: FeeCoin| Some(sum + worth(coin.value, rate)).filter(|sum| *sum < ample);
        Some(Self { sum: wallet.staying().try_fold(Amount::ZERO, add)?, rate })
    }

    pub fn pay_for(self, weight: Weight) -> bool {
        fee_at(self.rate, weight) <= self.sum
    }
}

impl Grouping<'_> {
    /// The first part has the dearest HTLCs. What has been sent stays whole, since no part could replace it.
    pub(super) fn cut_to_wallet(&self, mut members: Vec<Claimable>) -> Vec<Vec<Claimable>> {
        let takes_coins = matches!(members[0].path, Path::HtlcTransaction { .. });
        let Some(means) = self.means.filter(|_| takes_coins) else { return vec![members] };
        let weight = |members: &[Claimable]| {
            OVERHEAD_WEIGHT + members.iter().map(|output| output.weight - DELAYED_INPUT_WEIGHT).sum()
        };
        if means.pay_for(weight(&members)) {
            return vec![members];
        }
        let is_sent = |output: &Claimable| {
            let outpoint = &output.swept.outpoint;
            self.spends.ours.contains_key(outpoint) || self.spends.rivals.contains_key(outpoint)
        };
        members.sort_by_key(|output| (!is_sent(output), Reverse(output.swept.value), output.position));
        // A fifth is left for a rise in fees.
        let fits = |count: &usize| means.pay_for(weight(&members[..*count]) * 5 / 4);
        let count = match members.iter().filter(|output| is_sent(output)).count() {
            0 => (1..members.len()).take_while(fits).count(),
            sent => sent,
        };
        let rest = members.split_off(count);
        [members, rest].into_iter().filter(|part| !part.is_empty()).collect()
    }
}
