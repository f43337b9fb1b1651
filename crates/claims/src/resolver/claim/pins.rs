//! What penalties pay to outbid a cheater's pins.
//!
//! A pin on a revoked HTLC costs us only time, and costs the cheater nothing once it is replaced. So the promise of
//! three blocks gets a small part of the channel. It is shared by the commitment alone, so no restart or order of pins
//! has it spent twice.

use bitcoin::Amount;
use channel::ChannelParams;
use signer::onchain::Lock;

use super::{Claim, Recipe};
use crate::tracker::identify::{Closure, Role};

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
    pub fn share_against_pins(claims: &mut [Self], closure: &Closure, params: &ChannelParams) {
        if !claims.iter().any(Self::takes_revoked_htlcs) {
            return;
        }
        let htlcs = closure.outputs.iter().filter(|output| matches!(output.role, Role::Htlc(_)));
        let whole = Amount::from_sat(params.funding.value_sat / 1000 * THOUSANDTHS);
        let largest = largest_share(whole, htlcs.map(|htlc| most_of(htlc.value)).collect());
        for claim in claims {
            let Recipe::Sweep { inputs, .. } = &claim.recipe else { continue };
            let htlcs = inputs.iter().filter(|input| matches!(input.lock, Lock::Htlc(..)));
            claim.against_pins = htlcs.map(|htlc| most_of(htlc.value).min(largest)).sum();
        }
    }
}
