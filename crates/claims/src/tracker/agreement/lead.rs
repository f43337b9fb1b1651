//! Proving that a node which is far ahead of the others is right, and that they are stuck. A node can claim any
//! height, but it cannot make up blocks that extend the others' tip with as much work as that tip has.

use bitcoin::block::Header;
use bitcoin::constants::DIFFCHANGE_INTERVAL;
use bitcoind::Tip;

use crate::node::Node;

/// Headers fetched in one check: 160 kB, and a week of blocks.
const HEADERS_AT_ONCE: u32 = 1000;
/// Consensus lets a block's work fall to a quarter at each adjustment. The rest allows for rounding the target.
const LARGEST_FALL: f64 = 4.01;

/// How far our node's headers are known to extend a peer's tip.
#[derive(Clone, Copy)]
pub(crate) struct Lead {
    base_height: u32,
    pub(super) proved: Tip,
    goal: u32,
}

impl Lead {
    pub(super) fn over(peer: Tip) -> Self {
        Self { base_height: peer.height, proved: peer, goal: peer.height }
    }

    pub(super) fn up_to(self, goal: u32) -> Self {
        Self { goal, ..self }
    }

    pub(super) fn covers(&self, peer: Tip) -> bool {
        (self.base_height..=self.proved.height).contains(&peer.height)
    }

    /// Goes on until the goal, or the first header that fails.
    pub fn proved_further(mut self, node: &dyn Node) -> Self {
        let last = self.goal.min(self.proved.height.saturating_add(HEADERS_AT_ONCE));
        let headers = node.mined_headers(self.proved.height..=last).unwrap_or_default();
        if headers.first().is_some_and(|first| first.block_hash() == self.proved.hash) {
            for pair in headers.windows(2) {
                let height = self.proved.height + 1;
                if !extends(&pair[0], &pair[1], height) {
                    break;
                }
                self.proved = Tip { height, hash: pair[1].block_hash() };
            }
        }
        self
    }
}

fn extends(parent: &Header, child: &Header, height: u32) -> bool {
    let is_hard_enough = child.bits == parent.bits
        || child.target() < parent.target()
        || height.is_multiple_of(DIFFCHANGE_INTERVAL)
            && child.difficulty_float() * LARGEST_FALL >= parent.difficulty_float();
    child.prev_blockhash == parent.block_hash()
        && is_hard_enough
        && child.validate_pow(child.target()).is_ok()
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::genesis_block;
    use bitcoin::{CompactTarget, Network};

    use super::*;

    fn mined(parent: &Header, bits: u32, is_valid: bool) -> Header {
        let bits = CompactTarget::from_consensus(bits);
        let tries = (0..).map(|nonce| Header { prev_blockhash: parent.block_hash(), bits, nonce, ..*parent });
        tries.into_iter().find(|header| header.validate_pow(header.target()).is_ok() == is_valid).unwrap()
    }

    #[test]
    fn a_header_must_link_and_carry_work_that_falls_no_faster_than_consensus_allows() {
        let (usual, quarter, eighth) = (0x2001_0000, 0x2004_0000, 0x2008_0000);
        let parent = mined(&genesis_block(Network::Regtest).header, usual, true);
        let child = mined(&parent, usual, true);
        assert!(extends(&parent, &child, 7));
        assert!(!extends(&parent, &mined(&child, usual, true), 7));
        assert!(!extends(&parent, &mined(&parent, usual, false), 7));
        assert!(!extends(&parent, &mined(&parent, quarter, true), 7));
        assert!(extends(&parent, &mined(&parent, quarter, true), DIFFCHANGE_INTERVAL));
        assert!(!extends(&parent, &mined(&parent, eighth, true), DIFFCHANGE_INTERVAL));
    }
}
