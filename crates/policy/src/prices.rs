//! What defending HTLCs on chain takes from the fee wallet. Reservations, admission and advice all go by this.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{Direction, commitment_weight};
use signer::onchain::HtlcClaim;

/// What the HTLCs of our commitment have in common if one transaction claims them. Timeouts are signed for their
/// expiry, so the payers decide how many transactions there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HtlcBatch {
    lock_time: Option<u32>,
    size_class: u32,
}

impl HtlcBatch {
    pub fn of(direction: Direction, expiry: u32, sat: u64) -> Self {
        Self {
            lock_time: (direction == Direction::Offered).then_some(expiry),
            // No peer can pin a claim by preimage before the expiry, so no small HTLC climbs at a large one's cost.
            size_class: if direction == Direction::Received { 0 } else { Self::size_class(sat) },
        }
    }

    /// Outputs share a transaction only with those of their own power of two, so that small ones do not spend a large
    /// one's budget. The largest come first.
    pub fn size_class(sat: u64) -> u32 {
        /// From here on, each pays for its weight at 1,400 sat/vB or more.
        const LARGE: u64 = 1 << 18;
        sat.clamp(1, LARGE).leading_zeros()
    }
}

/// The costs at one fee rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Prices {
    pub sat_per_kwu: u64,
}

impl Prices {
    /// A commitment's child: the anchor, one coin and change.
    pub const CHILD_WU: u64 = 720;
    /// An HTLC transaction before it claims anything, with one coin and change.
    pub const OVERHEAD_WU: u64 = 446;
    /// An HTLC is claimed while that takes no more of it.
    pub const WORTHWHILE_PERCENT: u64 = 90;

    /// Winning at a rate takes more than paying it: a premium over other bids, and the splits that make the coins.
    /// Admission and reservations both go by this.
    pub const TO_WIN_PERCENT: u64 = 125;

    pub const fn at_sat_vb(rate: u64) -> Self {
        Self { sat_per_kwu: rate.saturating_mul(250) }
    }

    pub fn times_percent(self, percent: u64) -> Self {
        Self { sat_per_kwu: self.sat_per_kwu.saturating_mul(percent).div_ceil(100) }
    }

    /// Nodes round sizes up to whole virtual bytes.
    pub fn fee_sat(self, wu: u64) -> u64 {
        self.sat_per_kwu.saturating_mul(wu.next_multiple_of(4)).div_ceil(1000)
    }

    /// A commitment with so many HTLC outputs and its child, the commitment's own fee included.
    pub fn close_sat(self, htlcs: usize) -> u64 {
        self.fee_sat(commitment_weight(htlcs).to_wu() + Self::CHILD_WU)
    }

    /// What one HTLC adds to a close.
    pub fn output_sat(self) -> u64 {
        self.fee_sat((commitment_weight(1) - commitment_weight(0)).to_wu())
    }

    /// A cost once peers have filled so many free slots. No fee passes the `value_sat` of the HTLCs that it wins.
    pub fn padded_sat(self, cost_sat: u64, slots: usize, value_sat: u64) -> u64 {
        (cost_sat + slots as u64 * self.output_sat()).min(value_sat).max(cost_sat)
    }

    pub fn is_worth_claiming(self, htlc_sat: u64) -> bool {
        self <= Self::highest_for(htlc_sat)
    }

    fn highest_for(htlc_sat: u64) -> Self {
        Self {
            sat_per_kwu: htlc_sat.saturating_mul(10 * Self::WORTHWHILE_PERCENT)
                / HtlcClaim::MAX_WEIGHT.to_wu(),
        }
    }

    /// The most that one HTLC's claim takes at any rate up to this one. For a small HTLC, that is at the highest rate
    /// at which it is still claimed.
    pub fn claim_sat(self, htlc_sat: u64, opens_batch: bool) -> u64 {
        let overhead = if opens_batch { Self::OVERHEAD_WU } else { 0 };
        self.min(Self::highest_for(htlc_sat)).fee_sat(HtlcClaim::MAX_WEIGHT.to_wu() + overhead)
    }

    /// The same for the HTLCs of one commitment, given batch by batch with the largest of each first.
    pub fn claims_sat(self, htlcs: impl Iterator<Item = (HtlcBatch, u64)>) -> u64 {
        let mut last = None;
        htlcs.map(|(batch, sat)| self.claim_sat(sat, last.replace(batch) != Some(batch))).sum()
    }
}
