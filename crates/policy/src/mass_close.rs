//! The mass close that a cluster's fee wallet is sized for, and the fee rate that it insures.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Prices;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MassClose {
    /// The most channels that are closed at once.
    pub channels: u32,
    /// Also the least at which HTLCs are [insured](Self::insured).
    pub feerate_sat_vb: u32,
}

impl Default for MassClose {
    fn default() -> Self {
        Self { channels: 10_000, feerate_sat_vb: 200 }
    }
}

impl MassClose {
    /// No close without HTLCs pays more.
    pub const HIGHEST_SAT_VB: u32 = 2_000;

    /// From a calm of a few sat/vB, fees can rise many times over while an HTLC is pending. No setting insures less.
    pub const LEAST_INSURED_SAT_VB: u32 = 75;

    /// The rate up to which the wallet must be able to win an HTLC that is admitted now.
    pub fn insured(self, going: Prices) -> Prices {
        let least = Prices::at_sat_vb(self.feerate_sat_vb.max(Self::LEAST_INSURED_SAT_VB).into());
        least.max(going.times_percent(150))
    }

    /// How many closes are promised, with so many channels open.
    pub fn closes(self, open: u64) -> u64 {
        open.min(self.channels.into())
    }
}
