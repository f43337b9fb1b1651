//! What the HTLCs that hold our money would take of the fee wallet. The writer admits forwards by this.
//!
//! An incoming HTLC counts only once we can claim it. Until then it is the payer's money, and the offered HTLC
//! that pays it onward stands for it. Its weight counts only in a commitment that we may have to confirm.

use std::time::Duration;

use bitcoin::{Amount, FeeRate};
use channel::{Commitment, Direction, Htlc, commitment_weight};
use quorum::{Channel, Cover, Time};
use rustc_hash::FxHashSet;
use signer::onchain::HtlcClaim;

use crate::Command;
use crate::engine::Engine;
use crate::resolver::budget::second_stage_cost;
use crate::resolver::market::fee_at;
use crate::resolver::reserve::close_cost;
use crate::resolver::wallet::worth;

/// A replica drops a report that is a few seconds old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

/// What defending HTLCs costs at one fee rate.
#[derive(Clone, Copy)]
pub(crate) struct Prices {
    rate: FeeRate,
    close_sat: u64,
    output_sat: u64,
    claim_sat: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Liability {
    cost_sat: u64,
    offered: u64,
    /// The closes of channels that cost nothing yet, but have a received HTLC that an offered one may be paying onward.
    upstream_sat: u64,
    dearest_upstream_sat: u64,
}

#[derive(Default)]
pub(crate) struct CoverReport {
    /// The last whole walk of the channels, and when it began.
    measure: Option<(Liability, Prices, Time)>,
    was_known: bool,
    next_report: Time,
}

impl Prices {
    pub fn at(rate: FeeRate) -> Self {
        Self {
            rate,
            close_sat: close_cost(rate).to_sat(),
            output_sat: fee_at(rate, commitment_weight(1) - commitment_weight(0)).to_sat(),
            claim_sat: fee_at(rate, HtlcClaim::MAX_WEIGHT).to_sat(),
        }
    }

    /// At the least rate that the wallet must cover.
    fn in_a_spike(&self) -> Self {
        Self::at(self.rate.max(FeeRate::from_sat_per_vb_u32(Cover::LEAST_SAT_VB)))
    }

    fn is_worth_claiming(&self, sat: u64) -> bool {
        second_stage_cost(Amount::from_sat(sat), self.rate) > Amount::ZERO
    }

    fn least_htlc_sat(&self) -> u64 {
        let (mut low, mut high) = (0, Amount::MAX_MONEY.to_sat());
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.is_worth_claiming(middle) { (low, middle) } else { (middle + 1, high) };
        }
        low
    }
}

impl Liability {
    /// The dearest of an open channel's commitments. We may have signed an HTLC that ours does not have yet.
    pub fn of(record: &Channel, late: &[Htlc], prices: &Prices) -> Self {
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let of_commitment = |commitment: &Commitment, prices: &Prices| {
            let (mut offered, mut claimable, mut is_upstream) = (0, 0, false);
            for htlc in commitment.htlcs.iter().filter(|htlc| prices.is_worth_claiming(htlc.amount_sat())) {
                match htlc.direction {
                    Direction::Offered => offered += 1,
                    _ if known.contains(&htlc.payment_hash) && !late.contains(htlc) => claimable += 1,
                    Direction::Received => is_upstream = true,
                }
            }
            let ours = offered + claimable;
            let outputs_sat = commitment.htlcs.len() as u64 * prices.output_sat;
            let close_sat = (prices.close_sat + outputs_sat).saturating_sub(commitment.fee_sat);
            if ours == 0 {
                let upstream_sat = if is_upstream { close_sat.max(prices.close_sat) } else { 0 };
                return Self { upstream_sat, dearest_upstream_sat: upstream_sat, ..Self::default() };
            }
            let cost_sat = close_sat + ours * prices.claim_sat + offered * prices.output_sat;
            Self { cost_sat, offered, ..Self::default() }
        };
        let commitments = record.states().flat_map(|state| record.unrevoked_commitments(state));
        // Small HTLCs cost more at the lower rate, since only there are they worth claiming.
        let both = [*prices, prices.in_a_spike()];
        commitments
            .flat_map(|one| both.map(|prices| of_commitment(one, &prices)))
            .max_by_key(|one| one.cost_sat + one.upstream_sat)
            .unwrap_or_default()
    }

    pub fn add(&mut self, other: Self) {
        self.cost_sat += other.cost_sat;
        self.offered += other.offered;
        self.upstream_sat += other.upstream_sat;
        self.dearest_upstream_sat = self.dearest_upstream_sat.max(other.dearest_upstream_sat);
    }

    /// It is not known which channel an offered HTLC came in on, so it may be the dearest.
    fn total_sat(self) -> u64 {
        self.cost_sat + self.upstream_sat.min(self.offered.saturating_mul(self.dearest_upstream_sat))
    }
}

impl CoverReport {
    pub fn wallet_changed(&mut self) {
        self.next_report = Time::ZERO;
    }

    pub fn measured(&mut self, liability: Liability, prices: Prices, began: Time) {
        (self.measure, self.next_report) = (Some((liability, prices, began)), Time::ZERO);
    }
}

impl Engine {
    pub(crate) fn report_cover(&mut self) {
        let is_known = self.knows_open_channels() && self.wallet.is_ready();
        let report = &mut self.forecast.cover;
        let measure = report.measure.filter(|_| is_known);
        let was_known = std::mem::replace(&mut report.was_known, measure.is_some());
        if was_known == measure.is_some() && (!was_known || self.now < report.next_report) {
            return;
        }
        report.next_report = self.now + REPORT_EVERY;
        let cover = measure.map(|(liability, prices, began)| {
            let Prices { rate, close_sat, output_sat, claim_sat } = prices;
            Cover {
                held_sat: self.wallet.staying().map(|coin| worth(coin.value, rate).to_sat()).sum(),
                needed_sat: self.attempts.plan().cost.to_sat() + liability.total_sat(),
                close_sat,
                output_sat,
                claim_sat,
                least_htlc_sat: prices.least_htlc_sat(),
                age_ms: self.now.saturating_sub(began).as_millis() as u64,
            }
        });
        self.command(Command::SetCover(cover));
    }
}
