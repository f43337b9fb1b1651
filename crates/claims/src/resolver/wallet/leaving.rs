//! The fee coins that a withdrawal spends in the mempool. No claim and no forward may count on them.
//!
//! Asking about every coin is a large call. So a few are watched, and all are asked about once one of those leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::OutPoint;
use quorum::Time;

const WATCH_EVERY: Duration = Duration::from_millis(250);
const COINS_PER_WATCH: usize = 100;
/// Bitcoin Core keeps a transaction for two weeks.
const MEMPOOL_EXPIRY: u32 = 2016;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Question {
    Some,
    All,
}

#[derive(Default)]
pub(crate) struct Leaving {
    coins: BTreeSet<OutPoint>,
    /// Those whose withdrawal has left our mempool, and the height at which it did.
    dropped: BTreeMap<OutPoint, u32>,
    asked: Option<Question>,
    /// The height at which all coins were last asked about, unless that has to be done again.
    searched_at: Option<u32>,
    next_watch: Time,
    watched: usize,
}

impl Leaving {
    pub fn contains(&self, coin: OutPoint) -> bool {
        self.coins.contains(&coin)
    }

    pub fn may_be_at_miners(&self, coin: OutPoint) -> bool {
        self.dropped.contains_key(&coin)
    }

    pub fn forget_expired(&mut self, tip: u32) {
        self.dropped.retain(|_, height| tip < *height + MEMPOOL_EXPIRY);
    }

    pub fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    /// Whether to ask about all coins now: at the start, once one is seen to leave, and once a block after that or
    /// after a shortage. A yes is taken as done.
    pub fn take_search(&mut self, now: Time, height: u32, ran_short: bool) -> bool {
        let is_due = match self.searched_at {
            None => now >= self.next_watch,
            Some(then) => then != height && (ran_short || !self.coins.is_empty()),
        };
        if is_due {
            (self.asked, self.searched_at) = (Some(Question::All), Some(height));
        }
        is_due
    }

    pub fn take_turn_to_watch(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_watch;
        if is_due {
            self.next_watch = now + WATCH_EVERY;
        }
        is_due
    }

    /// The likeliest coin, and the next few of all.
    pub fn watch(
        &mut self,
        likeliest: OutPoint,
        all: impl ExactSizeIterator<Item = OutPoint>,
    ) -> Vec<OutPoint> {
        let first = if self.watched < all.len() { self.watched } else { 0 };
        (self.asked, self.watched) = (Some(Question::Some), first + COINS_PER_WATCH);
        all.skip(first).take(COINS_PER_WATCH).filter(|coin| *coin != likeliest).chain([likeliest]).collect()
    }

    /// `None` if the node failed, which proves nothing gone from the mempool. Returns whether anything has changed.
    pub fn answered(&mut self, now: Time, height: u32, found: Option<Vec<OutPoint>>) -> bool {
        match (self.asked.take(), found) {
            (Some(Question::All), Some(found)) => {
                let found = BTreeSet::from_iter(found);
                self.dropped.extend(self.coins.difference(&found).map(|coin| (*coin, height)));
                std::mem::replace(&mut self.coins, found) != self.coins
            }
            (Some(Question::All), None) => {
                (self.searched_at, self.next_watch) = (None, now + WATCH_EVERY);
                false
            }
            (_, Some(found)) if !found.is_empty() => {
                self.coins.extend(found);
                (self.searched_at, self.next_watch) = (None, now);
                true
            }
            _ => false,
        }
    }
}
