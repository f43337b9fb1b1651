//! The hashes that closing channels have received, until the replicas' lists have brought them.

use std::time::Duration;

use channel::ChannelName;
use quorum::{HashPrefix, Time};
use rustc_hash::FxHashMap;

use super::OUTLOOK_LASTS;
use crate::GIVE_UP;

/// A close may wait in line, and then for its answer.
const ORDER_LASTS: Duration = GIVE_UP.saturating_mul(2);
const SWEEP_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Closing {
    hashes: Vec<HashPrefix>,
    /// The orders that have no answer yet, and when the last of them will have one.
    orders: u32,
    orders_end: Time,
    /// Until then it counts as closing, whatever becomes of those.
    until: Time,
}

#[derive(Default)]
pub(crate) struct Foreseen {
    channels: FxHashMap<ChannelName, Closing>,
    counts: FxHashMap<HashPrefix, u32>,
    next_sweep: Time,
}

impl Foreseen {
    pub fn has(&self, hash: HashPrefix) -> bool {
        self.counts.contains_key(&hash)
    }

    pub fn add(&mut self, channel: ChannelName, hashes: impl Iterator<Item = HashPrefix>) {
        let known = &mut self.channels.entry(channel).or_default().hashes;
        for hash in hashes {
            if let Err(place) = known.binary_search(&hash) {
                known.insert(place, hash);
                *self.counts.entry(hash).or_default() += 1;
            }
        }
    }

    pub fn ordered(&mut self, now: Time, channel: ChannelName) {
        let closing = self.channels.entry(channel).or_default();
        (closing.orders, closing.orders_end) = (closing.orders + 1, now + ORDER_LASTS);
    }

    pub fn may_be_closed(&mut self, now: Time, channel: ChannelName) {
        self.channels.entry(channel).or_default().until = now + OUTLOOK_LASTS;
    }

    pub fn order_ended(&mut self, now: Time, channel: ChannelName, is_refused: bool) {
        if !is_refused {
            self.may_be_closed(now, channel);
        }
        self.channels.entry(channel).and_modify(|closing| closing.orders = closing.orders.saturating_sub(1));
        self.drop_if_over(now, channel);
    }

    pub fn sweep(&mut self, now: Time) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            Vec::from_iter(self.channels.keys().copied())
                .into_iter()
                .for_each(|id| self.drop_if_over(now, id));
        }
    }

    fn drop_if_over(&mut self, now: Time, channel: ChannelName) {
        let is_over =
            |closing: &Closing| now >= closing.until && (closing.orders == 0 || now >= closing.orders_end);
        if !self.channels.get(&channel).is_some_and(is_over) {
            return;
        }
        for hash in self.channels.remove(&channel).into_iter().flat_map(|closing| closing.hashes) {
            if *self.counts.entry(hash).and_modify(|count| *count -= 1).or_default() == 0 {
                self.counts.remove(&hash);
            }
        }
    }
}
