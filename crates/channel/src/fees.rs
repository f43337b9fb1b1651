//! Whose money a commitment's fee is, and how much of the holder's it may be.
//!
//! A miner can confirm a revoked commitment and keep its fee, and no penalty brings that back. A commitment shows
//! only the sum, so the node declares its part. It is believed, as it is when it signs a whole balance away.

use crate::{Commitment, Side, Step, commitment_weight};

/// What a node holds one channel to, for as long as it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChannelLimits {
    /// The highest rate of the commitments' own fee. A close pays the rest by CPFP.
    pub feerate_sat_vb: u32,
    pub htlcs_each_way: u16,
    pub dust_sat: u64,
}

/// The holder's money in the fee of each side's commitment. `None` counts the whole fee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OwnFees {
    pub holder: Option<u64>,
    pub counterparty: Option<u64>,
}

/// What a state keeps of the declarations. Steps that declare nothing leave it empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fees {
    /// Of each side's newest commitment.
    pub own: OwnFees,
    /// The highest fee with the counterparty's money in it that the counterparty can mine, revoked or not.
    pub dearest_sat: u64,
    /// The HTLCs of that commitment.
    pub dearest_htlcs: u16,
}

impl ChannelLimits {
    /// LDK's slots, and a fee limit of 164,525 sat.
    pub const USUAL: Self = Self { feerate_sat_vb: 25, htlcs_each_way: 50, dust_sat: 50_000 };

    /// For rounding, and a balance that is trimmed with its anchor.
    const LEAST_DUST_SAT: u64 = 2_000;

    /// The fee limit: that of a full commitment at the highest rate, with all the dust.
    pub fn fee_sat(&self) -> u64 {
        let full = commitment_weight(2 * usize::from(self.htlcs_each_way)).to_vbytes_ceil();
        (full * u64::from(self.feerate_sat_vb)).saturating_add(self.dust_sat)
    }

    /// The usual limits, lowered to a fee of at most `most_sat`: first the dust, then the slots.
    /// The rate goes last, since a node has one for all its channels.
    pub fn within(most_sat: u64) -> Option<Self> {
        let mut limits = Self { dust_sat: Self::LEAST_DUST_SAT, ..Self::USUAL };
        while limits.fee_sat() > most_sat && limits.htlcs_each_way > 1 {
            limits.htlcs_each_way -= 1;
        }
        while limits.fee_sat() > most_sat && limits.feerate_sat_vb > 1 {
            limits.feerate_sat_vb -= 1;
        }
        let dust_sat = limits.dust_sat + most_sat.checked_sub(limits.fee_sat())?;
        Some(Self { dust_sat: dust_sat.min(Self::USUAL.dust_sat), ..limits })
    }
}

impl OwnFees {
    /// The holder's money in the fee of `commitment`, which is `owner`'s.
    pub fn sat_in(&self, owner: Side, commitment: &Commitment) -> u64 {
        let declared = match owner {
            Side::Holder => self.holder,
            Side::Counterparty => self.counterparty,
        };
        declared.unwrap_or(u64::MAX).min(commitment.fee_sat)
    }
}

impl Fees {
    /// Stored updates are replayed through this, so it must never change.
    pub fn after(mut self, step: &Step) -> Self {
        if step.holder.is_some() {
            self.own.holder = step.own_fees.holder;
        }
        if let Some(theirs) = step.commitment(Side::Counterparty) {
            self.own.counterparty = step.own_fees.counterparty;
            if theirs.fee_sat > self.dearest_sat.max(self.own.sat_in(Side::Counterparty, theirs)) {
                (self.dearest_sat, self.dearest_htlcs) = (theirs.fee_sat, theirs.htlcs.len() as u16);
            }
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_fit_any_channel_that_can_pay_for_one_htlc_each_way() {
        assert_eq!(ChannelLimits::USUAL.fee_sat(), 164_525);
        assert_eq!(ChannelLimits::within(u64::MAX), Some(ChannelLimits::USUAL));
        let small = ChannelLimits { feerate_sat_vb: 25, htlcs_each_way: 11, dust_sat: 2_658 };
        assert_eq!(ChannelLimits::within(33_333), Some(small));
        assert_eq!(ChannelLimits::within(2_366), None);
        for most_sat in (2_367..164_525).step_by(97) {
            assert_eq!(ChannelLimits::within(most_sat).unwrap().fee_sat(), most_sat);
        }
    }
}
