//! How the room on a replica's disk is shared out. Each node gets an equal part, so none can use up another's.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{LEAST_VALUE_QUOTA, MAX_TOTAL_VALUE_BYTES};

/// A replica's disk, as far as admission goes by it. The first two are zero until the store has said.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DiskUse {
    pub available_bytes: u64,
    pub history_bytes: u64,
    /// Of all nodes.
    pub value_bytes: u64,
    /// The nodes that have connected and are not removed, besides the first.
    pub added_nodes: u32,
}

impl DiskUse {
    pub fn nodes(self) -> u64 {
        1 + u64::from(self.added_nodes)
    }

    pub fn stored_bytes(self) -> u64 {
        self.history_bytes.saturating_add(self.value_bytes)
    }

    /// Other programs' files do not count, since no ration would stop those.
    pub fn is_half_full(self) -> bool {
        self.history_bytes > 0 && self.stored_bytes() > self.available_bytes
    }

    /// Once a node's values add up to this, its writer lets none grow. The other half of the room is for history, and
    /// for the bytes of replaced values that have yet to be given back.
    pub fn value_quota(self) -> u64 {
        let half = self.value_bytes.saturating_add(self.available_bytes) / 2;
        half.clamp(LEAST_VALUE_QUOTA, MAX_TOTAL_VALUE_BYTES) / self.nodes()
    }
}
