//! Which claims wait unsent for room in the blocks. What is in a mempool cannot be taken back, and a short wallet has no
//! premium to order it by.

use std::collections::BTreeSet;

use bitcoin::Weight;

use crate::broadcaster::pending::Entry;
use crate::plan::market::Market;
use crate::plan::price::Cause;
use crate::resolver::claim::Key;
use crate::tracker::deadlines::{LEISURELY, PROMPT};

/// With this much of closes that are due, the claims that have days left get only what is left of [`SHARED`].
const MASS_CLOSE: Weight = Weight::from_wu(1_000_000);
const SHARED: Weight = Weight::from_wu(3_000_000);

impl Entry {
    /// Whether a block with room would take it.
    pub(super) fn takes_room(&self) -> bool {
        let is_stuck = self.is_outbid
            || self.spends_nothing
            || self.trouble.is_some()
            || self.bid.is_some_and(|bid| bid.is_priced_out)
            || self.miss.is_some_and(|miss| miss.cause == Cause::Unexplained);
        !is_stuck && !self.progress.is_rejected()
    }

    fn is_unsent(&self) -> bool {
        !self.was_offered() && self.coins.is_empty() && !self.progress.is_busy()
    }
}

/// The claims have their bids, and are in order of urgency.
pub(super) fn held_back(ranked: &[&mut Entry], market: &Market, height: u32) -> BTreeSet<Key> {
    let is_due_close = |entry: &Entry| {
        entry.claim.is_commitment() && entry.last_in_time(height).abs_diff(height + PROMPT) <= 2 * PROMPT
    };
    let due = ranked.iter().filter(|entry| is_due_close(entry) && entry.takes_room());
    let due = due.map(|entry| entry.claim.usual_weight()).sum::<Weight>() * market.clusters;
    let mut shared = if market.siblings_fill_blocks { SHARED } else { due };
    if shared < MASS_CLOSE {
        return BTreeSet::new();
    }
    let can_wait = ranked.iter().filter(|entry| {
        entry.claim.key.channel.is_some() && entry.last_in_time(height) > height + LEISURELY / 2
    });
    let held = can_wait.filter(|entry| {
        shared += entry.claim.usual_weight() * market.clusters * u64::from(entry.takes_room());
        shared > SHARED && entry.is_unsent()
    });
    held.map(|entry| entry.claim.key).collect()
}
