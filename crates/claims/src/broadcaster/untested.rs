//! Misses that no higher bid could answer: there was no majority, or the blocks were mined before our nodes had them.
//!
//! They look like a hidden pin, but a slightly higher bid may do. So they raise no fee until one has been passed over.

use crate::resolver::claim::Claim;
use crate::tracker::deadlines::PREIMAGE_MARGIN;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Untested {
    misses: u32,
    /// The last of them needs no pin to explain it.
    is_explained: bool,
}

impl Untested {
    pub fn is_empty(self) -> bool {
        self.misses == 0
    }

    pub fn add(&mut self, is_explained: bool) {
        *self = Self { misses: self.misses + 1, is_explained };
    }

    /// How many misses the claim's bid leaves out. None, once the full bid has no block to spare.
    pub fn set_aside(self, claim: &Claim, height: u32) -> u32 {
        // Every HTLC is due at least that margin before it can be lost, so the full bid keeps two blocks.
        let overtime = if self.is_explained { PREIMAGE_MARGIN - 1 } else { 0 };
        let htlcs = &claim.stake.contested;
        let can_wait = htlcs.iter().all(|htlc| height + 1 < htlc.due.saturating_add(overtime));
        // Where following the market would not raise the bid, one of them does.
        let misses = self.misses.saturating_sub(u32::from(!self.is_explained));
        if can_wait && !htlcs.is_empty() && !claim.is_penalty { misses } else { 0 }
    }
}
