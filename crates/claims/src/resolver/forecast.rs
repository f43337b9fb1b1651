//! What the pending HTLCs would take of the fee wallet and of blocks, if every peer fell silent now.

use std::time::Duration;

use bitcoin::{Amount, FeeRate};
use channel::{ChannelId, Commitment, commitment_weight};
use quorum::Time;

use crate::engine::Engine;
use crate::resolver::budget::{Stake, second_stage_cost};
use crate::resolver::market::{Market, fee_at};
use crate::resolver::reserve::{CHILD_WEIGHT, Reserve};
use crate::resolver::rush::{Crowd, Rush};

/// The channels are walked in the background, since a running total would cost every update.
const WALK_EVERY: Duration = Duration::from_millis(500);
const CHANNELS_PER_STEP: usize = 500;
const STEP_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub(crate) struct Exposure {
    pub htlcs: u64,
    /// Of closing the channels that have HTLCs, and of claiming each HTLC that is worth it.
    pub cost: Amount,
}

#[derive(Default)]
pub(crate) struct Forecast {
    /// As of the last whole walk.
    pub exposure: Exposure,
    pub rush: Option<Rush>,
    walk: Walk,
    next_step: Time,
}

#[derive(Default)]
struct Walk {
    next: ChannelId,
    exposure: Exposure,
    crowd: Crowd,
    /// The open channels that have both HTLCs and preimages.
    in_crowd: Vec<ChannelId>,
}

impl Exposure {
    /// Every HTLC counts, since a preimage may yet make it ours.
    fn add(&mut self, commitment: &Commitment, rate: FeeRate) {
        let close = fee_at(rate, commitment_weight(commitment.htlcs.len()) + CHILD_WEIGHT);
        let claims =
            commitment.htlcs.iter().map(|htlc| second_stage_cost(Amount::from_sat(htlc.amount_sat()), rate));
        self.htlcs += commitment.htlcs.len() as u64;
        self.cost +=
            close.checked_sub(Amount::from_sat(commitment.fee_sat)).unwrap_or(Amount::ZERO) + claims.sum();
    }
}

impl Engine {
    pub(crate) fn advance_forecast(&mut self, market: &Market) {
        if self.now < self.forecast.next_step {
            return;
        }
        let mut walk = std::mem::take(&mut self.forecast.walk);
        let mut records = self.channels.index.records_from(walk.next);
        for record in records.by_ref().take(CHANNELS_PER_STEP) {
            let Some(holder) = record.current().and_then(|state| state.holder.as_ref()) else { continue };
            if holder.commitment.htlcs.is_empty() || self.channels.cases.contains_key(&record.id) {
                continue;
            }
            let (is_open, has_preimages) = (record.frozen().is_none(), record.preimages().next().is_some());
            // The plan counts the cost of a channel that has claims.
            if is_open {
                walk.exposure.add(&holder.commitment, market.planning_rate());
            }
            if has_preimages {
                walk.crowd.add(record, &holder.commitment);
                walk.in_crowd.extend(is_open.then_some(record.id));
            }
        }
        let next = records.next().map(|record| record.id);
        drop(records);
        if let Some(next) = next {
            (self.forecast.walk, self.forecast.next_step) = (Walk { next, ..walk }, self.now + STEP_EVERY);
            return;
        }
        let rush = walk.crowd.rush(self.tracker.height());
        if std::mem::replace(&mut self.forecast.rush, rush) != rush {
            self.channels.stale.extend(walk.in_crowd);
        }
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
        self.attempts.plan.cost + self.forecast.exposure.cost
    }

    pub(crate) fn coins_wanted(&self) -> usize {
        let (channels, htlcs) = (self.channels.index.len(), self.forecast.exposure.htlcs);
        Reserve::covering(channels, htlcs, self.reserve_needed().to_sat()).coins
    }
}
