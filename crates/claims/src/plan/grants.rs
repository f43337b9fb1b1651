//! What each pending transaction may take from the fee wallet: its reservation, and then the surplus.

use std::collections::BTreeMap;

use bitcoin::Amount;
use channel::{ChannelName, NodeId};
use policy::Prices;

use crate::plan::holdings::Holding;
use crate::plan::ledger::Ledger;
use crate::resolver::budget::less;
use crate::resolver::claim::{Claim, Slot};

/// One claim's part of the wallet, as a fee with one coin. Any further coin pays for its own input.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Grant {
    pub reserved: Amount,
    /// What is reserved for the claims that follow a close.
    pub for_later: Amount,
    /// The most that it may pay: its reservation, and its part of the surplus.
    pub most: Amount,
    pub holding: Holding,
}

/// What a ledger has left, as the claims are gone through.
#[derive(Clone)]
pub(crate) struct Grants<'a> {
    pub ledger: &'a Ledger,
    for_split: Amount,
    /// What each channel's earlier batches have been given. A divided batch has more overheads than were reserved for.
    given_sat: BTreeMap<ChannelName, u64>,
    against_pins_sat: BTreeMap<NodeId, u64>,
    pub surplus: Amount,
    loan: Amount,
}

/// A split makes the coins that the reservations are paid with, so it comes before all of them.
pub(crate) fn reserved_for_split(split: &Claim, prices: Prices) -> Amount {
    Amount::from_sat(prices.fee_sat(split.weight.to_wu())).min(split.own_means)
}

impl<'a> Grants<'a> {
    pub fn new(ledger: &'a Ledger, for_split: Amount) -> Self {
        // With nothing to protect, the coins are the only limit.
        let surplus =
            if ledger.reserved_sat == 0 { Amount::MAX_MONEY } else { Amount::from_sat(ledger.surplus_sat) };
        Self {
            ledger,
            for_split,
            given_sat: BTreeMap::new(),
            against_pins_sat: ledger.against_pins_sat.clone(),
            surplus,
            loan: Amount::from_sat(ledger.loan.fees_sat),
        }
    }

    /// Gives a claim its reservation. What it has `out` in a mempool may confirm whatever is planned now, so every
    /// claim is opened before any asks for more.
    pub fn open(&mut self, claim: &Claim, out: Amount, may_be_pinned: bool) -> Grant {
        let mut reserved = self.take_reservation(claim);
        let spare_sat = claim.key.channel.and_then(|id| self.against_pins_sat.get_mut(&id.node));
        if let Some(spare_sat) = spare_sat.filter(|_| may_be_pinned && reserved > Amount::ZERO) {
            let part_sat = claim.stake.contested_value().to_sat().min(*spare_sat);
            *spare_sat -= part_sat;
            reserved += Amount::from_sat(part_sat);
        }
        self.draw(claim, less(out, reserved));
        let closed = claim.key.channel.filter(|_| claim.is_commitment());
        let later = closed.and_then(|id| self.ledger.reservations.get(&id));
        let for_later = Amount::from_sat(later.map_or(0, |reservation| reservation.claims_sat));
        Grant { reserved, for_later, most: reserved.max(out), holding: Holding::ANY }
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
    pub fn within(&self, claim: &Claim, grant: Grant, wanted: Amount, least: Amount) -> Option<Amount> {
        // A close with no HTLC loses nothing by waiting for a top-up.
        let left_sat = if claim.stake.contested.is_empty() { self.ledger.cushion_sat } else { 0 };
        let most = grant.most + less(self.surplus + self.loan_for(claim), Amount::from_sat(left_sat));
        Some(wanted.min(most)).filter(|fee| *fee >= least.min(wanted))
    }

    /// What is left for closes without HTLCs, if they have to leave any of it.
    pub fn beside_cushion(&self) -> Amount {
        match self.ledger.cushion_sat {
            0 => Amount::MAX_MONEY,
            sat => less(self.surplus + self.loan, Amount::from_sat(sat)),
        }
    }

    pub fn extend(&mut self, claim: &Claim, grant: &mut Grant, fee: Amount) {
        self.draw(claim, less(fee, grant.most));
        grant.most = grant.most.max(fee);
    }

    /// A peer can bring any other close about.
    fn loan_for(&self, claim: &Claim) -> Amount {
        if claim.stake.is_ordered { self.loan } else { Amount::ZERO }
    }

    fn draw(&mut self, claim: &Claim, amount: Amount) {
        let borrowed = self.loan_for(claim).min(amount);
        (self.loan, self.surplus) = (self.loan - borrowed, less(self.surplus, amount - borrowed));
    }
}

impl Grant {
    pub fn most_with(&self, surplus: Amount) -> Amount {
        (self.most + surplus).min(self.holding.most_fee.unwrap_or(Amount::MAX))
    }

    /// Takes what it lacks of this fee from the surplus.
    pub fn extend(&mut self, fee: Amount, surplus: &mut Amount) {
        *surplus = less(*surplus, less(fee, self.most));
        self.most = self.most.max(fee);
    }
}
