//! Finding the empty blocks among those that went by unread, as far back as a pending promise reaches.

use std::ops::RangeInclusive;

use bitcoin::{Block, Transaction};

use crate::engine::Engine;
use crate::node::Node;
use crate::task::Work;

pub(super) fn is_empty(block: &Block) -> bool {
    block.txdata.iter().all(Transaction::is_coinbase)
}

/// A block that the node will not give counts against every deadline.
pub(crate) fn find_empty_blocks(node: &dyn Node, heights: RangeInclusive<u32>) -> Vec<u32> {
    let blocks = heights.rev().map_while(|height| Some((height, node.block_at(height).ok()??)));
    blocks.filter(|(_, block)| is_empty(block)).map(|(height, _)| height).collect()
}

impl Engine {
    pub(super) fn start_finding_empty_blocks(&mut self) {
        if !self.is_answering_cheats()
            && let Some(heights) = self.tracker.empty_blocks.take_unread()
        {
            self.start(Work::FindEmptyBlocks { era: self.tracker.follower.era, heights });
        }
    }

    pub(crate) fn found_empty_blocks(&mut self, era: u64, heights: Vec<u32>) {
        self.tracker.empty_blocks.end_reading((era == self.tracker.follower.era).then_some(heights));
    }
}
