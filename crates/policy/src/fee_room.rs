//! How high a funder may set its commitments' rate, if it cannot take a step back.
//!
//! Peers refuse a rate under their mempools' floor. So it follows the estimate, for as long as a commitment with
//! every slot taken stays within the channel's fee limit. No payer can then pass that limit.

use channel::{ChannelLimits, commitment_weight};

/// What a fee limit leaves for the fee proper.
#[derive(Clone, Copy, Debug)]
pub struct FeeRoom {
    pub sat: u64,
}

impl FeeRoom {
    /// A new channel has so few slots that it can follow a spike this far.
    pub const SPIKE_SAT_VB: u32 = 100;
    /// lnd takes no channel with fewer.
    pub const LEAST_SLOTS: u16 = 5;
    /// For rounding, and a balance that is trimmed with its anchor.
    pub const SPARE_DUST_SAT: u64 = 2_000;
    /// Up to this, a trimmed HTLC costs no more than an output does at the highest rate, so the slots bound the dust.
    pub const MOST_DUST_LIMIT_SAT: u64 = 43 * ChannelLimits::USUAL.feerate_sat_vb as u64;

    pub fn of(limits: ChannelLimits, dust_limit_sat: u64) -> Self {
        let is_bounded = dust_limit_sat <= Self::MOST_DUST_LIMIT_SAT;
        let dust_sat = if is_bounded { limits.dust_sat.min(Self::SPARE_DUST_SAT) } else { limits.dust_sat };
        Self { sat: limits.fee_sat() - dust_sat }
    }

    /// For 1,000 weight units. `htlcs` counts the slots of both ways.
    pub fn most_per_kw(self, htlcs: u16) -> u32 {
        (self.sat.saturating_mul(250) / vbytes(htlcs)).try_into().unwrap_or(u32::MAX)
    }
}

/// The same fee limit, with slots given up for a higher rate.
pub fn for_a_spike(usual: ChannelLimits) -> ChannelLimits {
    let sat_vb = |slots: u16| FeeRoom::of(usual, 0).most_per_kw(2 * slots) / 250;
    let is_enough = |slots: &u16| sat_vb(*slots) >= FeeRoom::SPIKE_SAT_VB || *slots == FeeRoom::LEAST_SLOTS;
    let Some(htlcs_each_way) = (FeeRoom::LEAST_SLOTS..usual.htlcs_each_way).rfind(is_enough) else {
        return usual;
    };
    let feerate_sat_vb = sat_vb(htlcs_each_way).min(FeeRoom::SPIKE_SAT_VB);
    let dust_sat = usual.fee_sat() - vbytes(2 * htlcs_each_way) * u64::from(feerate_sat_vb);
    ChannelLimits { feerate_sat_vb, htlcs_each_way, dust_sat }
}

fn vbytes(htlcs: u16) -> u64 {
    commitment_weight(htlcs.into()).to_vbytes_ceil()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_mix_of_outputs_and_dust_passes_a_limit_that_is_never_raised() {
        let mut last_sat_vb = 0;
        for usual in (11_175..170_000).step_by(97).filter_map(ChannelLimits::within) {
            let new = for_a_spike(usual);
            assert_eq!(new.fee_sat(), usual.fee_sat());
            assert!(new.htlcs_each_way >= usual.htlcs_each_way.min(FeeRoom::LEAST_SLOTS));
            assert!(std::mem::replace(&mut last_sat_vb, new.feerate_sat_vb) <= new.feerate_sat_vb);
            for limits in [usual, new] {
                let (all, dust_sat) = (2 * limits.htlcs_each_way, FeeRoom::MOST_DUST_LIMIT_SAT);
                let per_kw = u64::from(FeeRoom::of(limits, dust_sat).most_per_kw(all));
                for trimmed in 0..=all {
                    let proper_sat = commitment_weight((all - trimmed).into()).to_wu() * per_kw / 1000;
                    let rest_sat = dust_sat + channel::ANCHOR_SAT + u64::from(all);
                    assert!(proper_sat + u64::from(trimmed) * dust_sat + rest_sat <= limits.fee_sat());
                }
            }
        }
        assert_eq!(last_sat_vb, FeeRoom::SPIKE_SAT_VB);
    }
}
