//! What a replica has promised to each node's writers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;

use crate::Epoch;

/// One node's epochs. They only rise, and they cover that node's channels and values alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promises {
    pub promised: Epoch,
    pub announced: Epoch,
}

/// Every node but the first, whose epochs are in [`Meta`](crate::Meta). No entry ever leaves.
pub type PromisesByNode = BTreeMap<NodeId, Promises>;

impl Promises {
    /// No writer can follow this epoch, so a majority that holds it has shut the node out for good.
    pub const REMOVED: Self = Self { promised: LAST_EPOCH, announced: LAST_EPOCH };

    pub fn merged(self, other: Self) -> Self {
        Self { promised: self.promised.max(other.promised), announced: self.announced.max(other.announced) }
    }

    pub fn is_removed(self) -> bool {
        self == Self::REMOVED
    }
}

const LAST_EPOCH: Epoch = Epoch { counter: u32::MAX, random: u64::MAX };
