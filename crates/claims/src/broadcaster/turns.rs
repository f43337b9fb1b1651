//! When a replica that is not a claim's sender looks for the transaction itself.

use std::time::Duration;

use channel::ChannelName;
use quorum::{REPLICAS, Time};

use crate::broadcaster::peers::{Peers, Rotation};
use crate::broadcaster::pending::Entry;
use crate::broadcaster::state::Owed;
use crate::plan::bidding::Bid;

/// How long each replica waits for an idle sender, before it looks for the transaction itself.
const PENALTY_PATIENCE: Duration = Duration::from_millis(200);
/// The same for a claim that is no penalty, and has not been evicted.
pub(crate) const PATIENCE: Duration = Duration::from_millis(1500);

impl Entry {
    pub(super) fn have_all_had_a_turn(&self, now: Time) -> bool {
        let each = if self.claim.is_penalty { PENALTY_PATIENCE } else { PATIENCE };
        self.progress.owed.is_some_and(|owed| now >= owed.since + each * REPLICAS as u32)
    }
}

pub(crate) struct Turns<'a> {
    peers: &'a Peers,
    senders: Rotation,
    height: u32,
    now: Time,
}

impl<'a> Turns<'a> {
    pub fn new(peers: &'a Peers, height: u32, now: Time) -> Self {
        Self { peers, senders: peers.senders(now), height, now }
    }

    /// Whether to look at the mempool for this claim now. The replica whose coins are to pay goes first.
    pub fn is_due(&self, entry: &mut Entry, bid: Bid, payer: Option<u8>) -> bool {
        let subject = entry.claim.key.channel.unwrap_or(ChannelName::MIN);
        let others = self.senders.in_turn(subject).filter(|next| Some(*next) != payer);
        let mut order = payer.into_iter().chain(others).peekable();
        let first = order.peek().copied().unwrap_or(self.peers.me);
        let place = order.take_while(|next| *next != self.peers.me).count() as u32;
        entry.is_deputy = place > 0;

        if let Some(watch) = entry.progress.watch() {
            if watch.rate >= bid.capped_rate(&entry.claim) && watch.height == self.height {
                return false;
            }
            entry.progress.wake();
        }
        let Owed { since, height: since_height, .. } =
            *entry.progress.owed.get_or_insert(Owed { since: self.now, height: self.height, bid });
        let blocks_waited = self.height.saturating_sub(since_height);
        let is_last_chance = blocks_waited > 0 && entry.deadline(self.height) <= self.height + 1;
        // A reorg may leave a penalty no time to find out that its sender is gone.
        let is_undone =
            entry.claim.is_penalty && entry.rate_before_reorg.is_some_and(|rate| rate <= bid.to_beat);
        let is_our_turn = if place == 0 || is_undone {
            true
        } else if entry.claim.is_penalty {
            // A sender that is still at it gets one helper after a block, and all of them for the last. For what it has
            // only just sent they would sign the same again, when time is shortest.
            let is_just_sent =
                (entry.was_on_its_way || entry.rate_offered.is_some()) && !entry.progress.is_disturbed;
            self.now >= since.max(self.peers.last_punishing(first)) + PENALTY_PATIENCE * place
                || !is_just_sent && (blocks_waited >= place || is_last_chance)
        } else if entry.progress.is_disturbed {
            // The sender's node may not have seen the rival.
            self.now >= since + PENALTY_PATIENCE * place
        } else {
            // A slow sender is busy for a long time, and must not be left the last block too. It gets one helper at
            // once. More would race each other, so they come only if it stays busy.
            let is_at_work = self.now < self.peers.last_sending(first) + PATIENCE;
            let is_needed = place == 1 || !is_at_work || self.now >= self.peers.block_read + PATIENCE * place;
            self.now >= since.max(self.peers.last_sending(first)) + PATIENCE * place
                || blocks_waited > place && self.now >= since + PENALTY_PATIENCE * place
                || is_last_chance && is_needed
        };
        is_our_turn && entry.progress.is_ready(self.now)
    }
}
