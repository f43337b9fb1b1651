//! Which of the market's rates a claim goes by: the estimate, or what the last block took.

use bitcoin::{Amount, FeeRate};

use crate::plan::bidding::{Urgency, blind_reach, scaled};
use crate::plan::block_rates::RECENT_BLOCKS;
use crate::plan::market::{HIGHEST_BELIEVED, Market, fee_at};
use crate::resolver::claim::{Claim, Recipe, Slot};

/// The rate that one claim takes block space to cost.
#[derive(Clone, Copy)]
pub(super) struct Price {
    /// For the blocks that the claim can count on, and for the next.
    pub going_rate: FeeRate,
    pub next_block: FeeRate,
    pub heeds_block: bool,
    pub is_priced_out: bool,
    /// Nothing is lost by sending it only once fees have fallen.
    waits: bool,
}

/// As much of `rate` as a claim pays on the market's word alone.
pub(super) fn believed(
    rate: FeeRate,
    claim: &Claim,
    market: &Market,
    height: u32,
    going_rate: FeeRate,
) -> FeeRate {
    // A penalty is owed on every output that is worth it, so it believes what the estimates and a block both say.
    let shown = market.block_took.filter(|_| claim.is_penalty).map(|took| took.min(market.estimate(1)));
    let at_risk = claim.stake.at_risk(height, going_rate) / claim.usual_weight();
    rate.min(HIGHEST_BELIEVED.max(at_risk).max(scaled(shown.unwrap_or(FeeRate::ZERO), 1100)))
}

impl Price {
    pub fn of(claim: &Claim, market: &Market, urgency: &Urgency) -> Self {
        let (height, weight, target) = (urgency.height, claim.usual_weight(), urgency.target(claim));
        let affords = |rate| {
            believed(rate, claim, market, height, rate) == rate
                && claim.limit(height, rate, rate) + claim.parent.fee >= fee_at(rate, weight)
        };
        let (estimate, shown) = (market.estimate(target), market.going_rate(target));
        // In its last block, no later one can show that a lone estimate was right.
        let shown = if urgency.blocks_left == 1 { shown.max(market.unvouched) } else { shown };
        let cannot_wait_at = |rate| {
            claim.is_penalty
                || claim.is_rushed
                || urgency.holds_others_up
                || claim.key.slot != Slot::Split && urgency.has_no_block_to_spare()
                || claim.stake.at_risk(height, rate) / weight >= rate
        };
        // Most blocks hold parents that paid their own way, so this takes a miss that the block's rate does not explain.
        // With no block left to find that out, any miss will do.
        let explained = if urgency.blocks_left <= 1 { 0 } else { urgency.sat_out };
        let beyond_parents = market.beyond_parents.filter(|_| urgency.missed > explained);
        // A claim climbs towards one that is far off, for as long as it has a block to spare.
        let beyond_parents =
            beyond_parents.filter(|rate| urgency.blocks_left <= 1 || *rate <= blind_reach(shown));
        let shown =
            shown.max(beyond_parents.filter(|rate| cannot_wait_at(*rate) && affords(*rate)).unwrap_or(shown));
        let cannot_wait = cannot_wait_at(shown);
        let at = |going_rate, next_block, is_priced_out| Self {
            going_rate,
            next_block,
            heeds_block: false,
            is_priced_out,
            waits: false,
        };
        if cannot_wait && affords(shown) {
            return Self { heeds_block: true, ..at(shown, market.going_rate(1), false) };
        }
        // An HTLC is not left open for as long as an estimate lags a rise, nor does it wait as long for each further rise.
        let has_waited = urgency.sat_out as usize >= RECENT_BLOCKS;
        let lasting = if has_waited { market.twice_asked } else { market.lasting };
        if claim.is_for_htlcs() && lasting > estimate && affords(lasting) {
            return at(lasting, lasting.max(market.estimate(1)), cannot_wait);
        }
        // A bid that follows the blocks and still falls short gains nothing, and is paid when rates fall.
        let by_estimate = at(estimate, market.estimate(1), cannot_wait || !affords(estimate));
        let loses_nothing = claim.stake.contested.is_empty() && matches!(claim.recipe, Recipe::Sweep { .. });
        match market.block_took.filter(|_| loses_nothing && !affords(estimate)) {
            Some(took) if affords(took) => at(took, took, true),
            Some(_) => Self { waits: true, ..by_estimate },
            None => by_estimate,
        }
    }

    pub fn limit(&self, claim: &Claim, market: &Market, urgency: &Urgency, opening_rate: FeeRate) -> Amount {
        // An HTLC is not given up for what a stale estimate says that its later transactions will cost.
        let for_later = market
            .block_took
            .filter(|_| self.is_priced_out || claim.is_for_htlcs() && urgency.missed > 0)
            .map_or(self.going_rate, |took| took.min(self.going_rate));
        if self.waits { Amount::ZERO } else { claim.limit(urgency.height, opening_rate, for_later) }
    }
}
