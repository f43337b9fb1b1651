//! What block space costs now.

use bitcoin::FeeRate;
use bitcoind::Error;

use crate::node::Node;

/// The targets that the node is asked about. A deadline between two uses the nearer-term one.
const TARGETS: [u32; 5] = [1, 3, 6, 24, 144];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Market {
    /// For each of [`TARGETS`]: never below the floor, and never below that of a later target.
    pub estimates: [FeeRate; TARGETS.len()],
    /// The least that gets into the mempool.
    pub floor: FeeRate,
    /// What a replacement pays on its own size, on top of the fees that it replaces.
    pub increment: FeeRate,
}

impl Market {
    pub fn read(node: &dyn Node) -> Result<Self, Error> {
        let mempool = node.mempool_info()?;
        // A young node has no estimates. Bids then start at the floor and climb as they miss blocks.
        let mut least = mempool.floor.max(FeeRate::BROADCAST_MIN);
        let mut estimates = [least; TARGETS.len()];
        for (slot, estimate) in estimates.iter_mut().zip(node.estimates(&TARGETS)?).rev() {
            least = least.max(estimate.unwrap_or(least));
            *slot = least;
        }
        Ok(Self { estimates, floor: mempool.floor, increment: mempool.replacement_increment })
    }

    pub fn estimate(&self, blocks: u32) -> FeeRate {
        self.estimates[TARGETS.iter().rposition(|target| *target <= blocks).unwrap_or(0)]
    }
}
