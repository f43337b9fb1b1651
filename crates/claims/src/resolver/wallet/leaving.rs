//! The fee coins that a withdrawal spends in the mempool. No claim and no forward may count on them.
//!
//! Asking about every coin is a large call. So a few are watched, and all are asked about once one of those leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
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

/// A withdrawal that is or was in our mempool.
#[derive(Default)]
struct Seen {
    coins: BTreeSet<OutPoint>,
    last_height: u32,
    /// The first block that spent one of its coins, after which it can take no other.
    ended_at: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Leaving {
    coins: BTreeSet<OutPoint>,
    seen: BTreeMap<Txid, Seen>,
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
        self.seen.values().any(|seen| seen.ended_at.is_none() && seen.coins.contains(&coin))
    }

    pub fn note_spent(&mut self, coin: OutPoint, height: u32) {
        for seen in self.seen.values_mut().filter(|seen| seen.coins.contains(&coin)) {
            seen.ended_at.get_or_insert(height);
        }
    }

    pub fn undo_above(&mut self, fork: u32) {
        self.seen.values_mut().for_each(|seen| _ = seen.ended_at.take_if(|height| *height > fork));
    }

    pub fn forget_expired(&mut self, tip: u32) {
        self.seen.retain(|_, seen| tip < seen.last_height + MEMPOOL_EXPIRY);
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
    pub fn answered(&mut self, now: Time, height: u32, found: Option<Vec<(Txid, OutPoint)>>) -> bool {
        for (txid, coin) in found.iter().flatten() {
            let seen = self.seen.entry(*txid).or_default();
            seen.coins.insert(*coin);
            seen.last_height = height;
        }
        let found = found.map(|found| BTreeSet::from_iter(found.into_iter().map(|(_, coin)| coin)));
        match (self.asked.take(), found) {
            (Some(Question::All), Some(found)) => std::mem::replace(&mut self.coins, found) != self.coins,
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
