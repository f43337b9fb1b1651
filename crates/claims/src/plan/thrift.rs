//! What a claim may spend on its premium when coins are few, and no block is left to split one.

use bitcoin::{Amount, FeeRate};
use signer::onchain::FeeCoin;

use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::grants::Grant;
use crate::plan::ledger::Ledger;
use crate::plan::market::fee_at;
use crate::resolver::budget::less;
use crate::resolver::wallet::worth;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Thrift {
    /// A second coin is there for its channel, so it may take that now.
    has_spare_coin: bool,
    /// So many closes' change is there for each channel that has none.
    changes_per_claim: u64,
}

impl Thrift {
    /// One for each claim in turn, from the worth of all `coins`. None if every channel has two of them.
    pub fn deal(coins: &[Amount], ledger: &Ledger, rate: FeeRate) -> impl Iterator<Item = Self> + use<> {
        let channels = ledger.reservations.len() as u64;
        let claims_sat: u64 = ledger.reservations.values().map(|reservation| reservation.claims_sat).sum();
        let for_claims = worth(Amount::from_sat(claims_sat / channels.max(1) * 100 / RESERVED_PERCENT), rate);
        let spare =
            (coins.iter().filter(|coin| **coin >= for_claims).count() as u64).saturating_sub(channels);
        let are_few = (coins.len() as u64) < 2 * channels;
        (0..).take_while(move |_| are_few).map(move |place| Self {
            has_spare_coin: place < spare,
            changes_per_claim: channels / (channels - spare),
        })
    }

    /// What a claim with so many coins may pay, whatever that leaves of them.
    pub fn assured(self, grant: Grant, coins: usize) -> Amount {
        if self.has_spare_coin && coins < 2 { grant.reserved } else { Amount::ZERO }
    }

    /// A close divides its `means` so that it and its claims outlast the same rise in fees.
    pub fn most_of(self, means: Amount, grant: Grant, coins: usize, rate: FeeRate) -> Amount {
        let input = grant.for_later.min(fee_at(rate, FeeCoin::INPUT_WEIGHT) * RESERVED_PERCENT / 100);
        let kept = input + (grant.for_later - input) / if coins > 1 { 1 } else { self.changes_per_claim };
        let part =
            policy::in_proportion(means.to_sat(), kept.to_sat(), (grant.reserved + kept).to_sat().max(1));
        less(means, Amount::from_sat(part)).max(self.assured(grant, coins))
    }
}
