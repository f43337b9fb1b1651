//! Taking up a claim's climb after a restart. Nothing counts its misses on disk, but its fee in the mempool shows them.

use bitcoin::FeeRate;

use crate::plan::bidding::{Bid, Competition, Urgency, scaled};
use crate::plan::market::Market;
use crate::resolver::claim::Claim;

/// So many doublings take any bid to its ceiling.
const MOST_MISSES: u32 = 40;
/// In thousandths of the opening bid. Less may be rounding, or a small move of the market.
const LEAST_CLIMB: u64 = 1_030;

/// The most misses that raise the claim no further than from `opening` to `paid`, so that this raises no fee by itself.
/// Zero if no climb goes that far, as after a fall in fees.
pub(crate) fn misses_behind(
    claim: &Claim,
    opening: FeeRate,
    paid: FeeRate,
    market: &Market,
    height: u32,
) -> u32 {
    let climbed = paid.to_sat_per_kwu().saturating_mul(1000) / opening.to_sat_per_kwu().max(1);
    if climbed < LEAST_CLIMB {
        return 0;
    }
    let bid = |missed| {
        let urgency = Urgency {
            height,
            blocks_left: i64::from(claim.deadline) - i64::from(height),
            slack: None,
            missed,
            sat_out: 0,
            headroom: 1000,
            has_one_chance: false,
            holds_others_up: false,
        };
        Bid::new(claim, market, urgency, None, Competition { highest: FeeRate::ZERO, backlog: FeeRate::ZERO })
    };
    let reached = scaled(bid(0).rate, climbed);
    let is_above = |missed| bid(missed).rate > reached;
    if is_above(MOST_MISSES) {
        (1..MOST_MISSES).take_while(|missed| !is_above(*missed)).count() as u32
    } else {
        0
    }
}
