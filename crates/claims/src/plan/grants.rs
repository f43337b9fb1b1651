//! What each pending transaction may take from the fee wallet: its reservation, and then the surplus.

use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate};
use channel::ChannelName;
use policy::Prices;

use crate::plan::budget::{less, repayable};
use crate::plan::claim::{Claim, Recipe, Slot};
use crate::plan::holdings::Holding;
use crate::plan::ledger::Ledger;
use crate::plan::market::fee_at;
use crate::plan::obligations::LONGEST_LOAN;

/// One claim's part of the wallet, as a fee with one coin. Any further coin pays for its own input.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Grant {
    pub reserved: Amount,
    /// What is reserved for the claims that follow a close.
    pub for_later: Amount,
    /// The most that it may pay: its reservation, and its part of the surplus.
    pub most: Amount,
    pub holding: Holding,
    /// What it has to leave of the surplus for a rise in fees.
    cushion: Amount,
    /// What it has to leave beyond that for small, distant HTLCs, unless its fee is within its `credit`.
    for_distant: Amount,
    credit: Amount,
}

/// What a ledger has left, as the claims are gone through.
#[derive(Clone)]
pub(crate) struct Grants<'a> {
    pub ledger: &'a Ledger,
    for_split: Amount,
    /// What each channel's earlier batches have been given. A divided batch has more overheads than were reserved for.
    given_sat: BTreeMap<ChannelName, u64>,
    pub surplus: Amount,
}

/// A split makes the coins that the reservations are paid with, so it comes before all of them.
pub(crate) fn reserved_for_split(split: &Claim, prices: Prices) -> Amount {
    Amount::from_sat(prices.fee_sat(split.weight.to_wu())).min(split.own_means)
}

/// The fee up to which a claim may borrow from small, distant HTLCs. A close that is dearer than its own HTLCs loses
/// nothing by waiting, so it borrows only what its balance repays in time.
fn credit(claim: &Claim, rate: FeeRate) -> Amount {
    let (Recipe::Commitment { state, .. }, stake) = (&claim.recipe, &claim.stake) else { return Amount::MAX };
    if stake.contested_value() > less(fee_at(rate, claim.usual_weight()), claim.parent.fee) {
        return Amount::MAX;
    }
    // A peer can bring about a close that has neither an order nor an HTLC.
    let is_called_for = stake.is_ordered || !stake.contested.is_empty();
    let is_back_in_time = u32::from(state.params.holder.to_self_delay) <= LONGEST_LOAN;
    if is_called_for && is_back_in_time { repayable(stake.balance) } else { Amount::ZERO }
}

impl<'a> Grants<'a> {
    pub fn new(ledger: &'a Ledger, for_split: Amount) -> Self {
        // With nothing to protect, the coins are the only limit.
        let surplus = if ledger.reserved_sat + ledger.cushion_sat + ledger.for_orders_sat == 0 {
            Amount::MAX_MONEY
        } else {
            Amount::from_sat(ledger.surplus_sat)
        };
        Self { ledger, for_split, given_sat: BTreeMap::new(), surplus }
    }

    /// Gives a claim its reservation. What it has `out` in a mempool may confirm whatever is planned now, so every
    /// claim is opened before any asks for more.
    pub fn open(&mut self, claim: &Claim, out: Amount, rate: FeeRate) -> Grant {
        let reserved = self.take_reservation(claim);
        self.surplus = less(self.surplus, less(out, reserved));
        let closed = claim.key.channel.filter(|_| claim.is_commitment());
        let later = closed.and_then(|id| self.ledger.reservations.get(&id));
        let for_later = Amount::from_sat(later.map_or(0, |reservation| reservation.claims_sat));
        let cushion_sat = if claim.stake.contested.is_empty() && claim.key.channel.is_some() {
            self.ledger.cushion_sat
        } else {
            0
        };
        Grant {
            reserved,
            for_later,
            most: reserved.max(out),
            holding: Holding::ANY,
            cushion: Amount::from_sat(cushion_sat),
            for_distant: Amount::from_sat(self.ledger.for_orders_sat),
            credit: credit(claim, rate),
        }
    }

    fn take_reservation(&mut self, claim: &Claim) -> Amount {
        let Some(id) = claim.key.channel else { return self.for_split };
        let reservation = self.ledger.reservations.get(&id).filter(|_| claim.takes_coins());
        let Some(reservation) = reservation else { return Amount::ZERO };
        if claim.key.slot == Slot::Commitment {
            return Amount::from_sat(reservation.close_sat);
        }
        let outputs = claim.outpoints.iter().zip(&claim.stake.contested);
        let reserved =
            outputs.filter_map(|(at, htlc)| Some((reservation.outputs.get(&at.vout)?, htlc.value.to_sat())));
        let (mut cost_sat, mut overhead_sat) = (0, 0);
        for (prices, sat) in reserved {
            cost_sat += prices.claim_sat(sat, false);
            overhead_sat = overhead_sat.max(prices.claim_sat(sat, true) - prices.claim_sat(sat, false));
        }
        let given_sat = self.given_sat.entry(id).or_default();
        let part_sat = (cost_sat + overhead_sat).min(reservation.claims_sat - *given_sat);
        *given_sat += part_sat;
        Amount::from_sat(part_sat)
    }

    /// As much of `wanted` as a claim can have. `None` if that is under the `least` that could get it mined.
    pub fn within(&self, grant: Grant, wanted: Amount, least: Amount) -> Option<Amount> {
        Some(wanted.min(grant.most_with(self.surplus))).filter(|fee| *fee >= least.min(wanted))
    }

    pub fn extend(&mut self, grant: &mut Grant, fee: Amount) {
        grant.extend(fee, &mut self.surplus);
    }
}

impl Grant {
    /// The most that it could pay with what it may take of this surplus.
    pub fn most_with(self, surplus: Amount) -> Amount {
        let leaving = |left| self.most + less(surplus, left);
        leaving(self.cushion).min(self.credit).max(leaving(self.cushion + self.for_distant))
    }

    /// Takes what it lacks of this fee from the surplus.
    pub fn extend(&mut self, fee: Amount, surplus: &mut Amount) {
        *surplus = less(*surplus, less(fee, self.most));
        self.most = self.most.max(fee);
    }
}
