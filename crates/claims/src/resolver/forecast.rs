//! What the pending HTLCs would take of the fee wallet and of blocks, if every peer fell silent now.

use std::time::Duration;

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::{ChannelId, Commitment, Direction, HtlcTransactions, commitment_weight};
use quorum::{Channel, Time};
use rustc_hash::FxHashSet;

use crate::engine::Engine;
use crate::plan::market::{Market, fee_at};
use crate::resolver::budget::{OVERHEAD_WEIGHT, Stake, second_stage_cost};
use crate::resolver::case::{Case, Fate};
use crate::resolver::cover::{CoverReport, Liability, Prices};
use crate::resolver::reserve::{CHILD_WEIGHT, Reserve};
use crate::resolver::rush::{Crowd, Rush};
use crate::tracker::identify::{Kind, Role};

/// The channels are walked in the background, since a running total would cost every update.
const WALK_EVERY: Duration = Duration::from_millis(500);
const CHANNELS_PER_STEP: usize = 500;
const STEP_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub(crate) struct Exposure {
    pub htlcs: u64,
    /// Of closing the channels that have HTLCs, and of claiming each HTLC that is worth it.
    pub cost: Amount,
    liability: Liability,
}

#[derive(Default)]
pub(crate) struct Forecast {
    /// As of the last whole walk.
    pub exposure: Exposure,
    pub rush: Option<Rush>,
    pub cover: CoverReport,
    walk: Walk,
    next_step: Time,
}

#[derive(Default)]
struct Walk {
    began: Option<Time>,
    next: ChannelId,
    exposure: Exposure,
    crowd: Crowd,
    /// The open channels that have both HTLCs and preimages.
    in_crowd: Vec<ChannelId>,
}

/// What these cost beside the HTLCs' own inputs and outputs.
fn overhead(transactions: HtlcTransactions, rate: FeeRate) -> Amount {
    let is_claimed = |sat: &u64| second_stage_cost(Amount::from_sat(*sat), rate) > Amount::ZERO;
    fee_at(rate, OVERHEAD_WEIGHT) * transactions.largest_sats().filter(is_claimed).count() as u64
}

impl Exposure {
    /// Every HTLC counts, since a preimage may yet make it ours.
    fn of(commitment: &Commitment, rate: FeeRate) -> Self {
        let close = fee_at(rate, commitment_weight(commitment.htlcs.len()) + CHILD_WEIGHT);
        let claims =
            commitment.htlcs.iter().map(|htlc| second_stage_cost(Amount::from_sat(htlc.amount_sat()), rate));
        let unpaid = close.checked_sub(Amount::from_sat(commitment.fee_sat)).unwrap_or(Amount::ZERO);
        let cost = unpaid + claims.sum() + overhead(HtlcTransactions::of(&commitment.htlcs), rate);
        Self { htlcs: commitment.htlcs.len() as u64, cost, ..Self::default() }
    }

    /// The plan counts the close and the HTLCs of a channel that has claims.
    fn of_frozen(commitment: &Commitment, rate: FeeRate) -> Self {
        Self { cost: overhead(HtlcTransactions::of(&commitment.htlcs), rate), ..Self::default() }
    }

    /// The HTLCs of our confirmed commitment that are no claims yet. On theirs an HTLC pays for its own claim.
    fn of_case(record: &Channel, case: &Case, height: u32, rate: FeeRate) -> Self {
        let mut sum = Self::default();
        let unresolved = case.closure.as_ref().filter(|_| !case.resolved);
        let Some(closure) = unresolved.filter(|it| matches!(it.kind, Kind::Holder(_))) else { return sum };
        let known: FxHashSet<_> = record.preimages().map(|preimage| preimage.hash()).collect();
        let mut waiting = HtlcTransactions::default();
        for output in &closure.outputs {
            let Role::Htlc(htlc) = output.role else { continue };
            let is_claim = htlc.direction == Direction::Received && known.contains(&htlc.payment_hash);
            let fate = case.fates.get(&OutPoint::new(case.spend.txid, output.vout));
            if height < htlc.cltv_expiry && !is_claim && !matches!(fate, Some(Fate::Spent(_))) {
                sum.add(Self { htlcs: 1, cost: second_stage_cost(output.value, rate), ..Self::default() });
                waiting.add(htlc.direction, htlc.cltv_expiry, output.value.to_sat());
            }
        }
        sum.cost += overhead(waiting, rate);
        sum
    }

    fn add(&mut self, other: Self) {
        (self.htlcs, self.cost) = (self.htlcs + other.htlcs, self.cost + other.cost);
        self.liability.add(other.liability);
    }
}

impl Engine {
    pub(crate) fn advance_forecast(&mut self, market: &Market) {
        if self.now < self.forecast.next_step {
            return;
        }
        let mut walk = std::mem::take(&mut self.forecast.walk);
        let ids: Vec<_> = self.channels.index.ids_from(walk.next).take(CHANNELS_PER_STEP + 1).collect();
        let (rate, mut ids) = (market.planning_rate(), ids.into_iter());
        let (prices, began) = (Prices::at(rate), *walk.began.get_or_insert(self.now));
        for id in ids.by_ref().take(CHANNELS_PER_STEP) {
            let is_unfunded = self.lacks_funding_output(id);
            let Some((record, known)) = self.channels.index.exposure(id) else { continue };
            if let Some(case) = self.channels.cases.get(&id) {
                let height = self.tracker.height();
                let liability = Liability::of_case(record, case, height, &prices);
                walk.exposure.add(Exposure { liability, ..Exposure::of_case(record, case, height, rate) });
                continue;
            }
            if is_unfunded && record.frozen().is_some() {
                let (late, height) = (self.tracker.late_htlcs(id), self.tracker.height());
                walk.exposure.liability.add(Liability::of_unfunded(record, late, height, &prices));
                continue;
            }
            // Most channels are as they were, and reading a record takes several cache misses.
            if let Some((_, exposure)) = known.filter(|(at, _)| *at == rate) {
                walk.exposure.add(exposure);
                continue;
            }
            let holder = record.current().and_then(|state| state.holder.as_ref());
            let commitment = holder.map(|holder| &holder.commitment).filter(|ours| !ours.htlcs.is_empty());
            let is_open = record.frozen().is_none();
            let of = if is_open { Exposure::of } else { Exposure::of_frozen };
            let mut exposure = commitment.map(|ours| of(ours, rate)).unwrap_or_default();
            let late = self.tracker.late_htlcs(id);
            exposure.liability = Liability::of(record, late, &prices);
            walk.exposure.add(exposure);
            match commitment.filter(|_| record.preimages().next().is_some()) {
                Some(commitment) => {
                    walk.crowd.add(record, commitment, late);
                    walk.in_crowd.extend(is_open.then_some(id));
                }
                // Which of its HTLCs are late can change while the record does not.
                None if !late.is_empty() => *known = None,
                None => *known = Some((rate, exposure)),
            }
        }
        let next = ids.next();
        if let Some(next) = next {
            (self.forecast.walk, self.forecast.next_step) = (Walk { next, ..walk }, self.now + STEP_EVERY);
            return;
        }
        let rush = walk.crowd.rush(self.tracker.height());
        if std::mem::replace(&mut self.forecast.rush, rush) != rush {
            self.channels.stale.extend(walk.in_crowd);
        }
        self.forecast.cover.measured(walk.exposure.liability, prices, began);
        (self.forecast.exposure, self.forecast.next_step) = (walk.exposure, self.now + WALK_EVERY);
    }

    /// For the HTLCs of closes that have just confirmed. They have no claims until their outputs are looked up.
    pub(crate) fn cost_of_unread_closes(&self, rate: FeeRate) -> Amount {
        let unread = self.channels.cases.iter().filter(|(_, case)| case.is_unread);
        let records = unread.filter_map(|(id, _)| self.channels.index.get(*id));
        records
            .filter_map(|record| Some(Stake::of_channel(record, record.frozen()?.0).later_cost(rate)))
            .sum()
    }

    /// What the pending claims and HTLCs cost at the going rate.
    pub(crate) fn reserve_needed(&self) -> Amount {
        self.attempts.plan().cost + self.forecast.exposure.cost
    }

    pub(crate) fn coins_wanted(&self) -> usize {
        let (channels, htlcs) = (self.funded_channels(), self.forecast.exposure.htlcs);
        Reserve::covering(channels, htlcs, self.reserve_needed().to_sat()).coins
    }
}
