//! What one cheat's penalties may pay for being in time.
//!
//! A pin on a revoked HTLC costs us only time, and costs the cheater nothing once it is replaced. So the promise of
//! three blocks gets one small part of the channel. The chain shows what is left of it, also after a restart.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, Transaction};
use channel::ChannelParams;
use signer::onchain::Lock;

use super::{Claim, Recipe};
use crate::broadcaster::survey::needs_our_key_alone;
use crate::plan::market::fee_at;
use crate::plan::price::FOR_HASTE;
use crate::plan::promise::Promise;
use crate::resolver::budget::less;
use crate::resolver::case::{Case, Fate};
use crate::tracker::deadlines::PENALTY;

impl Claim {
    /// The part of a penalty's fee that its usual premium does not explain.
    pub fn paid_for_haste(fee: Amount, weight: bitcoin::Weight, going_rate: FeeRate) -> Amount {
        less(fee, fee_at(going_rate, weight) * 2)
    }

    /// A third of its revoked HTLCs.
    pub fn most_against_pins(&self) -> Amount {
        let Recipe::Sweep { inputs, .. } = &self.recipe else { return Amount::ZERO };
        inputs.iter().filter(|input| matches!(input.lock, Lock::Htlc(..))).map(|htlc| htlc.value / 3).sum()
    }

    pub fn budget_for_haste(claims: &mut [Self], case: &Case, params: &ChannelParams, going_rate: FeeRate) {
        if !claims.iter().any(|claim| claim.is_penalty) {
            return;
        }
        let cheat = &case.spend;
        let spends = case.fates.values().filter_map(|fate| match fate {
            Fate::Spent(spend) => Some(spend),
            _ => None,
        });
        let spends = BTreeMap::from_iter(spends.chain([cheat]).map(|spend| (spend.txid, spend)));
        let paid = |penalty: &Transaction| {
            let inputs = penalty.input.iter().map(|input| {
                let parent = &spends.get(&input.previous_output.txid)?.transaction;
                let spent = parent.output.get(input.previous_output.vout as usize)?;
                needs_our_key_alone(&input.witness, true).then_some(spent.value)
            });
            let fee =
                less(inputs.sum::<Option<_>>()?, penalty.output.iter().map(|output| output.value).sum());
            Some(Self::paid_for_haste(fee, penalty.weight(), going_rate))
        };
        // Nothing is outbid before the first block.
        let later = spends.values().filter(|spend| spend.height > cheat.height + 1);
        let paid = later.filter_map(|spend| paid(&spend.transaction)).sum();
        let left = less(Amount::from_sat(params.funding.value_sat / 1000 * FOR_HASTE), paid);
        let promise =
            Promise { since: cheat.height, until: cheat.height + PENALTY, earlier: None, latest: u32::MAX };
        for claim in claims {
            (claim.for_haste, claim.promise) = (left, claim.is_penalty.then_some(promise));
        }
    }
}
