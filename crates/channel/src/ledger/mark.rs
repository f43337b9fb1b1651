//! What a new writer needs to know of a channel's fees, and no state says.

use borsh::{BorshDeserialize, BorshSerialize};

/// Release 0.3.0 wrote a plain sum, which it kept true only for fees over the limit. It takes one with this bit to say
/// that the whole fee may be the holder's.
const DATED: u64 = 1 << 63;
const SUM_BITS: u32 = 32;
const MOST_SAT: u64 = (1 << SUM_BITS) - 1;
const LAST_SEQ: u64 = (DATED - 1) >> SUM_BITS;

/// Marks are joined by the higher of each figure.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct FeeMark {
    /// The most by which a commitment that the counterparty holds, revoked or not, is over the limit. That much
    /// of the channel must stay the counterparty's, or mining the commitment would burn the holder's money.
    pub(super) excess_sat: u64,
    /// [`DATED`], a `seq`, and a bound on the holder's money in the fee from just before that update on.
    /// So the newest bound wins, even if it is lower.
    holders_part: u64,
}

impl FeeMark {
    pub fn joined(self, other: Self) -> Self {
        Self {
            excess_sat: self.excess_sat.max(other.excess_sat),
            holders_part: self.holders_part.max(other.holders_part),
        }
    }

    pub(super) fn is_dated(self) -> bool {
        self.holders_part >= DATED
    }

    pub(super) fn holder_sat(self) -> u64 {
        match self.holders_part & MOST_SAT {
            _ if !self.is_dated() => self.holders_part,
            MOST_SAT => u64::MAX,
            sat => sat,
        }
    }

    /// The same with another bound, which is dated no earlier.
    pub(super) fn with_holder_sat(self, sat: u64, seq: u64) -> Self {
        let date = (DATED | seq.min(LAST_SEQ) << SUM_BITS).max(self.holders_part & !MOST_SAT);
        Self { holders_part: date | sat.min(MOST_SAT), ..self }
    }
}
