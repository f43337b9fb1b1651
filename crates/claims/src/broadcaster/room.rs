//! Which claims wait unsent for room in the blocks. What is in a mempool cannot be taken back, and a short wallet has no
//! premium to order it by.

use std::collections::BTreeSet;

use bitcoin::Weight;

use crate::broadcaster::pending::Entry;
use crate::plan::bids::Rank;
use crate::plan::market::Market;
use crate::plan::price::Cause;
use crate::resolver::claim::Key;
use crate::tracker::deadlines::{LEISURELY, PENALTY, PROMPT};

/// Of closes. They are gone before a penalty's last block, so it need outbid none of them. If the cheat's own block takes
/// its fill, a tenth of the next is free.
const MOST_OUT: Weight = Weight::from_wu(Weight::MAX_BLOCK.to_wu() * (PENALTY as u64 - 1) - 400_000);
/// With this much of closes that are due, the claims that have days left get only what is left of [`SHARED`].
const MASS_CLOSE: Weight = Weight::from_wu(1_000_000);
const SHARED: Weight = Weight::from_wu(3_000_000);

impl Entry {
    /// Whether a block with room would take it.
    fn takes_room(&self) -> bool {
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

/// The claims have their bids, and are in order of [`Rank`].
pub(super) fn held_back(ranked: &[&mut Entry], market: &Market, height: u32) -> BTreeSet<Key> {
    let is_due_close = |entry: &Entry| {
        entry.claim.is_commitment() && entry.last_in_time(height).abs_diff(height + PROMPT) <= 2 * PROMPT
    };
    let due = ranked.iter().filter(|entry| is_due_close(entry) && entry.takes_room());
    let due = due.map(|entry| entry.claim.usual_weight()).sum::<Weight>() * market.clusters;
    let (mut closes, mut shared) = (Weight::ZERO, if market.siblings_fill_blocks { SHARED } else { due });
    let is_crowded = shared >= MASS_CLOSE;
    let mut lacks_room = |entry: &Entry| {
        let (claim, mut lacks_room) = (&entry.claim, false);
        let weight = if entry.takes_room() { claim.usual_weight() } else { Weight::ZERO };
        if claim.is_commitment() {
            closes += weight;
            lacks_room = closes > MOST_OUT && matches!(entry.rank(height), Rank::Due(_));
        }
        if is_crowded && claim.key.channel.is_some() && entry.last_in_time(height) > height + LEISURELY / 2 {
            shared += weight * market.clusters;
            lacks_room |= shared > SHARED;
        }
        lacks_room
    };
    ranked
        .iter()
        .filter(|entry| lacks_room(entry) && entry.is_unsent())
        .map(|entry| entry.claim.key)
        .collect()
}
