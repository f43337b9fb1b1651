//! How a replica's own Bitcoin node differs from the miner's.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::reader::within;

/// Core's `-mempoolexpiry` of two weeks.
const DEFAULT_EXPIRY_BLOCKS: u32 = 2016;
const MAX_RELAY_MS: u32 = 3_600_000;

/// A node with a mempool and a fee estimate of its own. The default is a node with no fault and no delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// How long a transaction takes to or from this node. Between two nodes the longer time counts.
    pub relay_ms: u32,
    /// How many transactions a second reach any one node to or from such nodes, the dearest first. Core relays 14 to 35.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relay_per_s: Option<NonZeroU32>,
    /// The estimate is the rate that the block this many back was mined at. At 0 it is the present rate.
    pub estimate_lag: u32,
    /// Scales the estimate. At 0 the node has none.
    pub estimate_percent: u32,
    /// Whether the node says what a block paid.
    pub block_stats: bool,
    /// Past this many virtual bytes the mempool evicts what pays least, and raises its floor.
    pub mempool_vb: Option<u64>,
    /// A transaction is dropped once it has waited this many blocks.
    pub expiry: u32,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            relay_ms: 0,
            relay_per_s: None,
            estimate_lag: 0,
            estimate_percent: 100,
            block_stats: true,
            mempool_vb: None,
            expiry: DEFAULT_EXPIRY_BLOCKS,
        }
    }
}

impl NodeSettings {
    pub fn validate(&self) -> Result<(), String> {
        within("relay_ms", self.relay_ms, 0, MAX_RELAY_MS)?;
        within("expiry", self.expiry, 1, u32::MAX)
    }
}

/// Gives a replica a Bitcoin node of its own, or changes the one that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeChange {
    /// All five unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica: Option<u8>,
    #[serde(default)]
    pub settings: NodeSettings,
}

impl NodeChange {
    pub fn validate(&self) -> Result<(), String> {
        within("replica", self.replica.unwrap_or(0).into(), 0, crate::REPLICAS - 1)?;
        self.settings.validate()
    }

    pub fn replicas(&self) -> impl Iterator<Item = u8> {
        (0..crate::REPLICAS as u8).filter(|replica| self.replica.is_none_or(|only| only == *replica))
    }
}
