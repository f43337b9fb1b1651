//! Deadlines that were promised as a number of blocks, which an empty block does not use up.
//!
//! A claim's deadline stays where it is, so nothing here lowers a bid. Only its place among our own claims moves, and
//! a penalty gets its last block again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use quorum::Intent;

use crate::resolver::claim::Claim;
use crate::tracker::deadlines::{BURIED, PROMPT};

/// Enough for a usual close, and a reorg that took all of its blocks.
const MOST_READ_BACK: u32 = 2 * PROMPT + 1;

/// That of a penalty or of an ordered close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Promise {
    /// The heights that its blocks count from and to.
    pub since: u32,
    pub until: u32,
    /// The same for an earlier order with more blocks, if that ends lower.
    pub earlier: Option<(u32, u32)>,
    /// The deadline that an HTLC sets, which every block brings nearer.
    pub latest: u32,
}

impl Promise {
    /// An order whose start is not known is taken to have allowed the usual time.
    pub fn of_close(intent: Intent, latest: u32) -> Self {
        let lowest = (intent.height().saturating_sub(PROMPT), intent.height());
        let shortest =
            intent.shortest_order().map(|order| (order.since, order.since.saturating_add(order.blocks)));
        let (since, until) = shortest.unwrap_or(lowest);
        Self { since, until, earlier: (lowest.1 < until).then_some(lowest), latest }
    }

    /// Whether it has fewer blocks than a mass close takes.
    pub fn is_hurried(self) -> bool {
        self.until - self.since < PROMPT
    }

    fn spans(self) -> impl Iterator<Item = (u32, u32)> {
        self.earlier.into_iter().chain([(self.since, self.until)])
    }
}

/// The heights of the best chain's recent blocks that hold only a coinbase.
#[derive(Default)]
pub(crate) struct EmptyBlocks {
    heights: BTreeSet<u32>,
    /// Every block above this height has been read, or asked for.
    read_above: u32,
    wanted_above: u32,
    /// The last of the blocks that are being read.
    reading_to: Option<u32>,
}

impl EmptyBlocks {
    pub fn skip_to(&mut self, height: u32) {
        (self.read_above, self.wanted_above) = (height, height);
    }

    pub fn want_for(&mut self, promise: Promise) {
        for (since, _) in promise.spans().filter(|(since, _)| since + MOST_READ_BACK >= self.read_above) {
            self.wanted_above = self.wanted_above.min(since);
        }
    }

    pub fn take_unread(&mut self) -> Option<RangeInclusive<u32>> {
        if self.reading_to.is_some() || self.wanted_above >= self.read_above {
            return None;
        }
        let last = std::mem::replace(&mut self.read_above, self.wanted_above);
        self.reading_to = Some(last);
        Some(self.wanted_above + 1..=last)
    }

    /// With `None` the chain has changed meanwhile, and the blocks are read again.
    pub fn end_reading(&mut self, found: Option<Vec<u32>>) {
        let last = self.reading_to.take().unwrap_or(0);
        match found {
            Some(heights) => heights.into_iter().for_each(|height| self.add(height)),
            None => self.read_above = self.read_above.max(last),
        }
    }

    pub fn add(&mut self, height: u32) {
        self.heights.retain(|other| other + BURIED > height);
        self.heights.insert(height);
    }

    pub fn undo_above(&mut self, fork: u32) {
        self.heights.retain(|height| *height <= fork);
    }

    /// The last height at which a claim is in time.
    pub fn last_in_time(&self, claim: &Claim) -> u32 {
        claim.promise.map_or(claim.deadline, |promise| {
            let last = |(since, until): (u32, u32)| {
                until.saturating_add(self.heights.range(since + 1..).count() as u32)
            };
            promise.spans().map(last).fold(promise.latest, u32::min).max(claim.deadline)
        })
    }
}
