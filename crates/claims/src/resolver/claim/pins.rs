//! What penalties pay to outbid a cheater's pins.
//!
//! A pin on a revoked HTLC costs us only time, and costs the cheater nothing once it is replaced. So the promise of
//! three blocks gets a small part of the channel. It is shared by what blocks show, so no restart or order of pins
//! has it spent twice.

use bitcoin::{Amount, OutPoint};
use channel::ChannelParams;
use signer::onchain::Lock;

use super::{Claim, Recipe};
use crate::resolver::case::{Case, Fate};
use crate::tracker::identify::Role;

/// Of the channel. With the ordinary fees that stays under 1%.
const THOUSANDTHS: u64 = 8;

fn most_of(htlc: Amount) -> Amount {
    htlc / 3
}

/// The most that any one HTLC gets, where the small ones have all that they may and the rest share evenly.
fn largest_share(mut left: Amount, mut wanted: Vec<Amount>) -> Amount {
    wanted.sort_unstable();
    for (served, amount) in wanted.iter().enumerate() {
        let even = left / (wanted.len() - served) as u64;
        if *amount > even {
            return even;
        }
        left -= *amount;
    }
    Amount::MAX_MONEY
}

impl Claim {
    pub fn share_against_pins(claims: &mut [Self], case: &Case, params: &ChannelParams) {
        let Some(closure) = case.closure.as_ref().filter(|_| claims.iter().any(Self::takes_revoked_htlcs))
        else {
            return;
        };
        // Nothing is outbid before the first block, so what that took has spent none of it.
        let went_at_once = |vout| {
            let fate = case.fates.get(&OutPoint::new(case.spend.txid, vout));
            matches!(fate, Some(Fate::Spent(spend)) if spend.height <= case.spend.height + 1)
        };
        let htlcs = closure.outputs.iter().filter(|output| matches!(output.role, Role::Htlc(_)));
        let htlcs = Vec::from_iter(htlcs.filter(|htlc| !went_at_once(htlc.vout)).map(|htlc| htlc.value));
        let whole = Amount::from_sat(params.funding.value_sat / 1000 * THOUSANDTHS);
        // Half goes by value, or a crowd of small HTLCs would leave a large one next to nothing.
        let all = htlcs.iter().map(|htlc| u128::from(htlc.to_sat())).sum::<u128>().max(1);
        let by_value = |htlc: Amount| {
            let part = u128::from(whole.to_sat() / 2) * u128::from(htlc.to_sat()) / all;
            Amount::from_sat(part as u64).min(most_of(htlc))
        };
        let left = whole - htlcs.iter().copied().map(by_value).sum();
        let even = largest_share(left, htlcs.iter().map(|htlc| most_of(*htlc) - by_value(*htlc)).collect());
        for claim in claims {
            let Recipe::Sweep { inputs, .. } = &claim.recipe else { continue };
            let htlcs = inputs.iter().filter(|input| matches!(input.lock, Lock::Htlc(..)));
            claim.against_pins = htlcs.map(|htlc| most_of(htlc.value).min(by_value(htlc.value) + even)).sum();
        }
    }
}
