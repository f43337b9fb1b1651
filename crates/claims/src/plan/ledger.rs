//! Which part of the fee wallet is set aside for which HTLCs.
//!
//! [`Ledger::reserve`] is a pure function of the obligations, the wallet, the rates and the height. It goes by
//! confirmed data alone, and is never stored. A transaction may spend its own reservation, and then the surplus.

mod rations;

use std::collections::BTreeMap;

use channel::{ChannelName, NodeId};
use policy::{Prices, guaranteed_sat, in_proportion};

use self::rations::{Purses, in_full, ration};
use crate::plan::charges::Charges;
use crate::plan::exposure::{BARE_PERCENT, Exposure, RESERVED_PERCENT};
use crate::plan::obligations::Obligations;
use crate::plan::own_payments::OwnPayments;

/// The rate at which each HTLC output of a confirmed commitment is reserved for, if at any.
pub(crate) type RatesByOutput = BTreeMap<u32, Prices>;

#[derive(Debug, Default)]
pub(crate) struct Ledger {
    /// Those of the channels that may have claims. The others' are only missing from the surplus.
    pub reservations: BTreeMap<ChannelName, Reservation>,
    pub reserved_sat: u64,
    pub surplus_sat: u64,
    /// What is left of each node's guaranteed part, as far as its timeouts may need it against pins.
    pub against_pins_sat: BTreeMap<NodeId, u64>,
    /// What each node has of all that is reserved for HTLCs and their closes.
    pub parts_sat: BTreeMap<NodeId, u64>,
    /// What the HTLCs would need of the surplus after a rise in fees, which closes without HTLCs leave them.
    pub cushion_sat: u64,
    /// Some HTLC has less than its whole reservation.
    pub is_short: bool,
    pub loan: Loan,
}

/// What distant HTLCs can spare for the promised closes, and still be won at today's rates with no top-up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Loan {
    /// What ordered closes may spend beyond the surplus: those HTLCs' margin against a rise.
    pub fees_sat: u64,
    /// What they may hold beyond it. Their change is back long before those HTLCs need it.
    pub coins_sat: u64,
}

/// The part of the wallet that wins the admitted HTLCs at the insured rate.
#[derive(Clone, Copy)]
pub(crate) struct Insurance {
    pub sat: u64,
    /// What it is worth at that rate, where further inputs cost more.
    pub worth_sat: u64,
    /// What the whole wallet is worth at the rate by which [`OwnPayments`] counts the other HTLCs.
    pub of_worth_sat: u64,
    /// Some HTLCs are beyond it.
    pub is_partial: bool,
    /// No block says what it took, so that rate may be asked already.
    pub is_due: bool,
}

impl Insurance {
    /// The prices that just win at this rate, that leave a margin, and that also pay for the inputs of small coins.
    fn steps(self, insured: Prices) -> [Prices; 3] {
        let [bare, ample] = [BARE_PERCENT, RESERVED_PERCENT].map(|percent| insured.times_percent(percent));
        [bare, ample, ample.times_percent(in_proportion(100, self.sat, self.worth_sat).min(1_000))]
    }
}

/// What is set aside for one channel.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Reservation {
    pub close_sat: u64,
    pub claims_sat: u64,
    pub outputs: RatesByOutput,
}

impl Ledger {
    pub fn reserve(
        exposure: &Exposure,
        charges: &Charges,
        own: &OwnPayments,
        (held_sat, insurance): (u64, Insurance),
        height: u32,
    ) -> Self {
        let (rates, for_htlcs_sat, nodes) =
            (exposure.rates(), exposure.sums().reserved_sat, exposure.nodes());
        // A lone node's climbs have its surplus. One of several has as much, whatever the others have pending.
        let guaranteed_sat = if nodes.len() > 1 { guaranteed_sat(held_sat, nodes.len()) } else { 0 };
        let (mut wants, mut against_pins_sat, mut incoming_sat) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (id, node) in nodes {
            let wanted_sat = node.wanted_sat(rates);
            let spare_sat = guaranteed_sat.saturating_sub(wanted_sat + charges.of(*id));
            against_pins_sat.insert(*id, spare_sat.min(node.sums.against_pins_sat));
            wants.insert(*id, wanted_sat);
            incoming_sat += node.incoming_sat(rates);
        }
        let supply_sat = held_sat - against_pins_sat.values().sum::<u64>();
        let beside = |others_sat| {
            let kept_sat = in_proportion(held_sat, others_sat, insurance.of_worth_sat.max(1));
            // Not all of so many were admitted, and an offer may be a forward that was. So all go by their merit.
            let may_be_admitted = in_proportion(kept_sat, BARE_PERCENT, RESERVED_PERCENT) <= held_sat;
            supply_sat.saturating_sub(if may_be_admitted { kept_sat.min(insurance.sat) } else { 0 })
        };
        let purses =
            Purses { own_sat: beside(own.others_sat), with_distant_sat: beside(own.near_others_sat) };
        let left_sat = supply_sat
            .checked_sub(for_htlcs_sat + incoming_sat)
            .zip(purses.own_sat.checked_sub(own.reserved_sat));
        let parts_sat = if left_sat.is_some() { wants } else { charges.divide(supply_sat, wants) };
        let (mut accounts, unreserved_sat, for_anyone_sat) = match left_sat {
            Some((left_sat, own_sat)) => (in_full(exposure, height), left_sat, own_sat),
            None => {
                let rations = ration(exposure, own, (parts_sat.clone(), supply_sat, purses), height);
                let unplaced_sat = incoming_sat.saturating_sub(rations.incoming_sat);
                (rations.accounts, rations.left_sat.saturating_sub(unplaced_sat), rations.for_own_sat)
            }
        };
        // What no other claim may spend is no part of the surplus, so that no spender has to remember it.
        let mut surplus_sat = unreserved_sat.min(for_anyone_sat);
        let is_other = |node, htlc: &_| !own.contains(node, htlc);
        let too_little_sat =
            accounts.raise(insurance.steps(own.insured), unreserved_sat - surplus_sat, is_other);
        if insurance.is_due {
            // What cannot insure an HTLC may still win it at a lower rate.
            surplus_sat += too_little_sat;
            let kept_sat = surplus_sat.saturating_sub(held_sat.saturating_sub(insurance.sat));
            surplus_sat -= kept_sat - accounts.raise(insurance.steps(rates.insured), kept_sat, |_, _| true);
        }
        let at_stress_sat =
            for_htlcs_sat.saturating_mul(rates.stress().sat_per_kwu) / rates.reserved().sat_per_kwu.max(1);
        let stress_sat = at_stress_sat
            .min(exposure.sums().stress_sat)
            .saturating_sub(for_htlcs_sat + unreserved_sat - surplus_sat);
        Self {
            reservations: accounts.into_reservations(),
            reserved_sat: held_sat - surplus_sat,
            surplus_sat,
            against_pins_sat,
            parts_sat,
            cushion_sat: stress_sat.max(insurance.sat.saturating_sub(held_sat - surplus_sat)),
            is_short: left_sat.is_none(),
            loan: Loan::default(),
        }
    }

    /// For no more fees than are `promised`, and none of what is `insured`.
    pub fn lend(&mut self, exposure: &Exposure, promised_sat: u64, insured_sat: u64) {
        let rates = exposure.rates();
        let need_sat = |(_, channel): (_, &Obligations)| {
            let reserved_sat = channel.cost_sat(rates.reserved(), channel.worthwhile(rates.least));
            channel.defence_sat(rates.least, rates.reserved()).max(reserved_sat)
        };
        let coins_sat = self.reserved_sat.saturating_sub(exposure.near().map(need_sat).sum());
        let fees_sat = coins_sat.saturating_sub(exposure.distant().bare_sat()).min(promised_sat);
        self.loan = Loan { fees_sat: fees_sat.min(self.reserved_sat.saturating_sub(insured_sat)), coins_sat };
    }

    /// `None` unless some of the channel's HTLCs may have to be left out of its transactions.
    pub fn rationed(&self, id: ChannelName) -> Option<&RatesByOutput> {
        self.reservations.get(&id).filter(|_| self.is_short).map(|reservation| &reservation.outputs)
    }
}
