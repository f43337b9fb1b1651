//! Telling new blocks from old ones that a node is catching up on. Those were mined before our last bid, and say
//! nothing about it.

use std::time::Duration;

use quorum::Time;

use crate::tracker::follow::Step;

/// A node that is catching up connects its next block within this. Nine in ten new blocks take longer.
const SLOWEST_REPLAY: Duration = Duration::from_secs(60);
/// No more new blocks come between two looks at the node.
const MOST_AT_ONCE: usize = 2;
/// Old blocks that were mined under a minute apart do not show by their ages. Seldom do more follow each other.
const MOST_UNSEEN: u8 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Replay {
    /// How many more blocks are taken for old with nothing to show it.
    unseen_left: u8,
    came_at_once: bool,
    /// When the last block was read, and how old it was then.
    read: Time,
    age: Duration,
    /// The node's best header at that time, if it was further on.
    header_ahead: Option<u32>,
}

impl Replay {
    /// Returns whether the step's last block is an old one.
    pub fn note(&mut self, now: Time, step: &Step) -> bool {
        // Ages are only compared with each other, so a wrong clock does no harm. Nor does a header that stays ahead
        // while new blocks come, as on the shorter side of a fork.
        let is_soon = now < self.read + SLOWEST_REPLAY;
        let is_younger = is_soon && step.age + SLOWEST_REPLAY < self.age;
        let goes_on = is_soon && (self.unseen_left > 0 || self.header_ahead == Some(step.header_height));
        let came_at_once = step.blocks.len() > MOST_AT_ONCE;
        // A node that always gets its blocks so must still test our bids.
        let is_old = is_younger || goes_on || came_at_once && !self.came_at_once;
        let unseen_left = match (is_younger, is_soon) {
            (true, _) => MOST_UNSEEN,
            (false, true) => self.unseen_left.saturating_sub(1),
            (false, false) => 0,
        };
        let header_ahead = Some(step.header_height).filter(|height| *height > step.tip.height);
        *self = Self { unseen_left, came_at_once, read: now, age: step.age, header_ahead };
        is_old
    }
}
