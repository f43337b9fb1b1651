//! The mass close that a cluster's fee wallet is sized for.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MassClose {
    /// The most channels that are closed at once.
    pub channels: u32,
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

    /// How many closes are promised, with so many channels open.
    pub fn closes(self, open: u64) -> u64 {
        open.min(self.channels.into())
    }
}
