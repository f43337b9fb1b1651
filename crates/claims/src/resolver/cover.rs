//! What the HTLCs that hold our money would take of the fee wallet. The writer admits forwards by this.
//!
//! An incoming HTLC counts only once we can claim it. Until then it is the payer's money, and the offered HTLC
//! that pays it onward stands for it. Its weight counts only in a commitment that we may have to confirm.

use std::time::Duration;

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::{Commitment, Direction, Htlc, HtlcTransactions, commitment_weight};
use quorum::{Channel, Cover, Time};
use rustc_hash::FxHashSet;
use signer::onchain::HtlcClaim;

use crate::Command;
use crate::engine::Engine;
use crate::plan::market::fee_at;
use crate::resolver::budget::{OVERHEAD_WEIGHT, WHOLE, second_stage_cost};
use crate::resolver::case::{Case, Fate};
use crate::resolver::reserve::close_cost;
use crate::resolver::wallet::{backing, worth};
use crate::tracker::deadlines::ABANDONED;
use crate::tracker::identify::{Kind, Role};

const _: () = assert!(OVERHEAD_WEIGHT.to_wu() == Cover::OVERHEAD_WU);

/// A replica drops a report that is a few seconds old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

/// An HTLC that nothing can resolve counts for this long after its expiry, by when its payer has had its refund.
const BLOCKS_TO_LAPSE: u32 = 144;

fn has_lapsed(expiry: u32, height: u32) -> bool {
    height.saturating_sub(expiry) > BLOCKS_TO_LAPSE
}

/// Of a closed channel. The peer chooses when its HTLCs expire, but nodes forward none that lasts over two weeks.
fn has_a_live_htlc(record: &Channel, height: u32) -> bool {
    let latest = record.seal.as_ref().map_or(u32::MAX, |seal| seal.intent.height().saturating_add(ABANDONED));
    let commitments = record.states().flat_map(|state| record.unrevoked_commitments(state));
    commitments.flat_map(|commitment| commitment.htlcs.iter()).any(|htlc| match htlc.direction {
        Direction::Offered => !has_lapsed(htlc.cltv_expiry, height),
        Direction::Received => !has_lapsed(htlc.cltv_expiry.min(latest), height),
    })
}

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
    /// The overhead of HTLC transactions, which the plan counts only once they can be sent.
    overhead_sat: u64,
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

    /// At the highest rate, up to this one, at which an HTLC is worth claiming. That is where a small one costs most.
    fn while_worth_claiming(&self, sat: u64) -> Self {
        if self.is_worth_claiming(sat) {
            return *self;
        }
        Self::at(FeeRate::from_sat_per_kwu(sat * WHOLE * 10 / HtlcClaim::MAX_WEIGHT.to_wu()))
    }

    /// What these cost beside the HTLCs' own inputs and outputs.
    fn overhead_sat(&self, transactions: HtlcTransactions) -> u64 {
        let overhead = |sat| fee_at(self.while_worth_claiming(sat).rate, OVERHEAD_WEIGHT).to_sat();
        transactions.largest_sats().map(overhead).sum()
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
    /// Of a channel whose funding is unspent. Once it is frozen, the plan counts its close at the going rate.
    pub fn of(record: &Channel, late: &[Htlc], prices: &Prices) -> Self {
        let mut whole = Self::up_to(&prices.in_a_spike(), record, late);
        if record.frozen().is_some() {
            whole.cost_sat = whole.cost_sat.saturating_sub(Self::up_to(prices, record, late).cost_sat);
        }
        whole
    }

    /// Of a frozen channel that lacks its funding. The plan counts none of it, and no block may ever end it.
    pub fn of_unfunded(record: &Channel, late: &[Htlc], height: u32, prices: &Prices) -> Self {
        if !has_a_live_htlc(record, height) {
            return Self::default();
        }
        Self::up_to(&prices.in_a_spike(), record, late)
    }

    /// Of a close that has confirmed. The plan counts an HTLC only once it can be claimed, and at the going rate.
    pub fn of_case(record: &Channel, case: &Case, height: u32, prices: &Prices) -> Self {
        let mut sum = Self::default();
        let Some(closure) = case.closure.as_ref().filter(|_| !case.resolved) else { return sum };
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let spike = prices.in_a_spike();
        let (mut all, mut planned) = (HtlcTransactions::default(), HtlcTransactions::default());
        for output in &closure.outputs {
            let (Role::Htlc(htlc), sat) = (output.role, output.value.to_sat()) else { continue };
            let fate = case.fates.get(&OutPoint::new(case.spend.txid, output.vout));
            let is_offered = htlc.direction == Direction::Offered;
            let is_ours = is_offered || known.contains(&htlc.payment_hash);
            let is_given_up = !prices.is_worth_claiming(sat) && has_lapsed(htlc.cltv_expiry, height);
            if !is_ours || is_given_up || matches!(fate, Some(Fate::Spent(_))) {
                continue;
            }
            sum.offered += u64::from(is_offered);
            // On their commitment an HTLC pays for its own claim.
            if matches!(closure.kind, Kind::Holder(_)) {
                let is_planned = prices.is_worth_claiming(sat) && !(is_offered && height < htlc.cltv_expiry);
                let planned_sat = if is_planned { prices.claim_sat } else { 0 };
                sum.cost_sat += spike.while_worth_claiming(sat).claim_sat.saturating_sub(planned_sat);
                all.add(htlc.direction, htlc.cltv_expiry, sat);
                if is_planned {
                    planned.add(htlc.direction, htlc.cltv_expiry, sat);
                }
            }
        }
        sum.overhead_sat = spike.overhead_sat(all).saturating_sub(prices.overhead_sat(planned));
        sum
    }

    /// The dearest of its commitments. We may have signed an HTLC that ours does not have yet.
    fn up_to(spike: &Prices, record: &Channel, late: &[Htlc]) -> Self {
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let of_commitment = |commitment: &Commitment| {
            let (mut offered, mut claims_sat, mut ours_sat, mut upstream_sat) = (0, 0, None, None);
            let mut transactions = HtlcTransactions::default();
            for htlc in commitment.htlcs.iter() {
                let (sat, is_offered) = (htlc.amount_sat(), htlc.direction == Direction::Offered);
                if is_offered || (known.contains(&htlc.payment_hash) && !late.contains(htlc)) {
                    let Prices { claim_sat, output_sat, .. } = spike.while_worth_claiming(sat);
                    offered += u64::from(is_offered);
                    claims_sat += claim_sat + if is_offered { output_sat } else { 0 };
                    ours_sat = ours_sat.max(Some(sat));
                    transactions.add(htlc.direction, htlc.cltv_expiry, sat);
                } else {
                    upstream_sat = upstream_sat.max(Some(sat));
                }
            }
            let whole = |prices: &Prices| {
                let whole_sat = prices.close_sat + commitment.htlcs.len() as u64 * prices.output_sat;
                (prices.close_sat, whole_sat.saturating_sub(commitment.fee_sat))
            };
            // An HTLC of any size forces the close, and half our balance pays for that with all of its outputs.
            let close_for = |sat: u64| {
                let ((bare, unpaid), budget) = (whole(spike), commitment.to_holder_sat / 2);
                let (least_bare, least_unpaid) = whole(&spike.while_worth_claiming(sat));
                (bare.min(budget).max(least_bare), unpaid.min(budget).max(least_unpaid))
            };
            if ours_sat.is_none() {
                let upstream_sat = upstream_sat.map(close_for).map_or(0, |(bare, unpaid)| bare.max(unpaid));
                return Self { upstream_sat, dearest_upstream_sat: upstream_sat, ..Self::default() };
            }
            let close_sat = ours_sat.max(upstream_sat).map(close_for).map_or(0, |(_, unpaid)| unpaid);
            let overhead_sat = spike.overhead_sat(transactions.further());
            Self { cost_sat: close_sat + claims_sat, overhead_sat, offered, ..Self::default() }
        };
        let commitments = record.states().flat_map(|state| record.unrevoked_commitments(state));
        commitments
            .map(of_commitment)
            .max_by_key(|one| one.cost_sat + one.overhead_sat + one.upstream_sat)
            .unwrap_or_default()
    }

    pub fn add(&mut self, other: Self) {
        self.cost_sat += other.cost_sat;
        self.overhead_sat += other.overhead_sat;
        self.offered += other.offered;
        self.upstream_sat += other.upstream_sat;
        self.dearest_upstream_sat = self.dearest_upstream_sat.max(other.dearest_upstream_sat);
    }

    /// It is not known which channel an offered HTLC came in on, so it may be the dearest.
    fn total_sat(self) -> u64 {
        self.cost_sat
            + self.overhead_sat
            + self.upstream_sat.min(self.offered.saturating_mul(self.dearest_upstream_sat))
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
                held_sat: self.wallet.staying().map(|coin| worth(backing(coin.value), rate).to_sat()).sum(),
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
