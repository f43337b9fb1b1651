//! What the writer asks the replicas, to decide whether a forward could be defended on chain.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, DUST_SAT, Htlc, HtlcTransactions, PaymentHash, commitment_weight};

/// The start of a payment hash. A payer who makes two collide gains no more than by using one hash twice.
pub type HashPrefix = u64;

pub(crate) fn prefix(hash: &PaymentHash) -> HashPrefix {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Inquiry {
    /// With how far the asker has read the list of closed channels of this run of the replica.
    Outlook { run: u64, read: u64 },
    /// Whether any channel has received an HTLC with one of these hashes.
    Incoming(Vec<HashPrefix>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Insight {
    Outlook(Box<Outlook>),
    /// For each hash.
    Incoming(Vec<bool>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outlook {
    pub run: u64,
    /// `None` unless the replica knows which channels are open and what the fee wallet holds.
    pub cover: Option<Cover>,
    /// The next of the channels that are closed or closing, with the hashes of the HTLCs that they received.
    pub closed: Vec<(ChannelId, Vec<HashPrefix>)>,
    /// The places in the list that those follow and reach.
    pub after: u64,
    pub read: u64,
    /// The place of the list's last channel, and how many it has.
    pub end: u64,
    pub closed_channels: u64,
}

/// How the fee wallet stands against the HTLCs that it would have to defend. Prices are at the going rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cover {
    pub held_sat: u64,
    /// At the going rate, or at [`Cover::LEAST_SAT_VB`] if that costs more.
    pub needed_sat: u64,
    /// A close without HTLCs.
    pub close_sat: u64,
    /// What one HTLC adds to a close.
    pub output_sat: u64,
    /// Claiming it.
    pub claim_sat: u64,
    /// A smaller HTLC is not worth claiming until fees fall.
    pub least_htlc_sat: u64,
    /// The need counts every update that the replica held this long ago.
    pub age_ms: u64,
}

impl Cover {
    /// From a calm of a few sat/vB, fees can rise many times over while an HTLC is pending. So the wallet must
    /// always cover this rate.
    pub const LEAST_SAT_VB: u32 = 50;

    /// What an HTLC transaction weighs before it claims anything, with a fee coin and its change.
    pub const OVERHEAD_WU: u64 = 446;

    /// Of forwards whose onward expiries are not known, so that each may take a transaction of its own.
    pub fn cost_of_forwards(&self, amounts_sat: impl Iterator<Item = u64> + Clone) -> u64 {
        self.cost_of(amounts_sat.clone(), amounts_sat)
    }

    pub(crate) fn cost_of_offers(&self, htlcs: &[Htlc]) -> u64 {
        self.cost_of(htlcs.iter().map(Htlc::amount_sat), HtlcTransactions::of(htlcs).further().largest_sats())
    }

    /// A forward may take both of its channels on chain, but only one of its two HTLCs is ours to claim.
    /// Our balances pay for those closes and their outputs, however small it is.
    fn cost_of(
        &self,
        amounts_sat: impl Iterator<Item = u64>,
        largest_of_each_transaction: impl Iterator<Item = u64>,
    ) -> u64 {
        let (spike, mut closes_sat, mut htlcs_sat) = (self.in_a_spike(), 0, 0);
        for sat in amounts_sat {
            closes_sat = 2 * spike.close_sat;
            htlcs_sat += self.while_worth_claiming(sat).claim_sat;
            htlcs_sat += if sat < DUST_SAT { 0 } else { 2 * spike.output_sat };
        }
        let output_wu = (commitment_weight(1) - commitment_weight(0)).to_wu();
        let overhead = |sat| self.while_worth_claiming(sat).output_sat * Self::OVERHEAD_WU / output_wu;
        closes_sat + htlcs_sat + largest_of_each_transaction.map(overhead).sum::<u64>()
    }

    /// A small HTLC's claim costs most at the highest rate at which it is still worth making.
    fn while_worth_claiming(&self, sat: u64) -> Self {
        let output_sat = sat.saturating_mul(self.output_sat).checked_div(self.least_htlc_sat);
        self.if_outputs_cost(output_sat.unwrap_or(u64::MAX).min(self.output_sat_in_a_spike()))
    }

    pub(crate) fn in_a_spike(&self) -> Self {
        self.if_outputs_cost(self.output_sat_in_a_spike())
    }

    /// With its prices at another rate.
    fn if_outputs_cost(&self, output_sat: u64) -> Self {
        let scaled = |sat: u64| sat.saturating_mul(output_sat).checked_div(self.output_sat).unwrap_or(sat);
        Self {
            close_sat: scaled(self.close_sat),
            output_sat: scaled(self.output_sat),
            claim_sat: scaled(self.claim_sat),
            least_htlc_sat: scaled(self.least_htlc_sat),
            ..*self
        }
    }

    pub(crate) fn output_sat_in_a_spike(&self) -> u64 {
        let weight = commitment_weight(1) - commitment_weight(0);
        self.output_sat.max(weight.to_vbytes_ceil() * u64::from(Self::LEAST_SAT_VB))
    }

    /// What the wallet must hold to take on this much more.
    pub fn wanted_sat(&self, more_sat: u64) -> u64 {
        Self::with_margin(self.needed_sat.saturating_add(more_sat))
    }

    /// Enough for fees to rise by half.
    pub(crate) fn with_margin(cost_sat: u64) -> u64 {
        cost_sat.saturating_mul(3) / 2
    }

    pub(crate) fn age(&self) -> Duration {
        Duration::from_millis(self.age_ms)
    }
}
