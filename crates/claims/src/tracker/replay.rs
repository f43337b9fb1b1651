//! Telling new blocks from old ones that a node is catching up on. Those were mined before our last bid, and say
//! nothing about it.

use std::time::Duration;

use quorum::Time;

use crate::tracker::follow::Step;

/// A node that is catching up connects its next block within this. Nine in ten new blocks take longer.
const SLOWEST_REPLAY: Duration = Duration::from_secs(60);
/// No more new blocks come between two looks at the node.
const MOST_AT_ONCE: usize = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Replay {
    is_on: bool,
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
        let shows = self.header_ahead == Some(step.header_height) || step.age + SLOWEST_REPLAY < self.age;
        let is_on = now < self.read + SLOWEST_REPLAY && (self.is_on || shows);
        let header_ahead = Some(step.header_height).filter(|height| *height > step.tip.height);
        *self = Self { is_on, read: now, age: step.age, header_ahead };
        is_on || step.blocks.len() > MOST_AT_ONCE
    }
}
