//! What a block says about the claims that it left out.
//!
//! Only the last block is judged, and nothing is counted. All that outlasts it are two heights: of a claim's first bid
//! that was left out, and of the first for which nothing explains that.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{FeeRate, OutPoint};
use quorum::Channel;

use crate::Command;
use crate::broadcaster::peers::fingerprint;
use crate::broadcaster::pending::{Entry, Pending};
use crate::engine::Engine;
use crate::plan::market::{rounded_up, scaled};
use crate::plan::price::{Cause, Miss};

/// A transaction reaches nearly every miner within this. A block that came sooner says nothing of it, unless the
/// transaction had most of the time that there was since the block before.
const LONGEST_RELAY: Duration = Duration::from_secs(15);

/// Bitcoin Core tells a peer of only so many transactions, the dearest first.
const RELAYED_PER_SECOND: u32 = 14;

/// The rate of each transaction of ours that is out, in order.
struct RelayQueue(Vec<FeeRate>);

impl RelayQueue {
    fn of(pending: &Pending) -> Self {
        let rates =
            |entry: &Entry| [entry.best_rate(), entry.best_rate().filter(|_| entry.claim.is_commitment())];
        let mut rates = Vec::from_iter(pending.entries.values().flat_map(rates).flatten());
        rates.sort_unstable();
        Self(rates)
    }

    /// Whether those that pay about as much or more may still be keeping one from the miners.
    fn holds(&self, rate: FeeRate, out_for: Duration) -> bool {
        let ahead = self.0.len() - self.0.partition_point(|other| *other < scaled(rate, 980));
        Duration::from_secs(ahead as u64) / RELAYED_PER_SECOND > out_for.max(LONGEST_RELAY)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Block {
    /// It could have taken any claim that paid enough.
    HadRoom,
    /// Our own claims filled it, or the way to its miner. No higher bid mends that.
    FullOfOurs,
    /// It was mined before the last bid was made, or before its miner had filled it.
    Old,
}

/// Under which an output's two heights are stored.
fn keys(outpoint: OutPoint) -> [u64; 2] {
    [fingerprint(outpoint), !fingerprint(outpoint)]
}

impl Entry {
    /// One block that leaves it out for no reason may be an old one that was slow to arrive. A second shows a pin.
    pub fn was_skipped_before(&self, height: u32) -> bool {
        self.skipped_since.is_some_and(|since| since + 1 < height)
    }

    /// The blocks since its first bid, once one of them has left it out.
    pub fn waited(&self, height: u32) -> u32 {
        self.since.map_or(0, |since| height.saturating_sub(since))
    }

    pub(super) fn best_rate(&self) -> Option<FeeRate> {
        self.rate_paid().max(self.rate_offered)
    }

    /// `asked` is the rate that surely got into the block, if that is known.
    fn miss_in(&self, block: Block, asked: Option<FeeRate>, was_just_sent: bool) -> Option<Miss> {
        // Keeping it out of the mempool for a block must not end its climb.
        let Some(rate) = self.best_rate() else { return self.miss };
        let was = self.miss.map(|miss| miss.cause);
        let is_dearer = asked.is_some_and(|asked| rate >= asked);
        let cause = match block {
            // It has yet to make its bid.
            _ if self.awaits_its_coin() || self.is_starved() && !is_dearer => return None,
            Block::FullOfOurs if was != Some(Cause::Unexplained) || self.claim.is_penalty => return None,
            Block::FullOfOurs | Block::Old => Cause::Untested,
            Block::HadRoom if asked.is_some() && !is_dearer => Cause::TooCheap,
            Block::HadRoom if was_just_sent && was.is_some() && !self.claim.is_penalty => Cause::Untested,
            Block::HadRoom => Cause::Unexplained,
        };
        Some(Miss { cause, rate })
    }
}

impl Pending {
    /// Takes what any replica has stored.
    pub fn recall_first_bids(&mut self, record: &Channel) {
        for entry in self.of_channel(record.id).filter(|_| !record.first_bids.is_empty()) {
            for (kind, known) in [&mut entry.since, &mut entry.skipped_since].into_iter().enumerate() {
                let stored =
                    entry.claim.outpoints.iter().filter_map(|at| record.first_bids.of(keys(*at)[kind]));
                *known = stored.chain(*known).min();
            }
        }
    }
}

impl Engine {
    pub(super) fn judge_block(&mut self, block: Block) {
        let (height, asked) = (self.tracker.height(), self.gauge.last_block().map(rounded_up));
        let relay_time = LONGEST_RELAY.min((self.now - self.peers.block_read) / 2);
        let queue = RelayQueue::of(&self.pending);
        for entry in self.pending.entries.values_mut() {
            let latest = self.attempts.shared.latest(&entry.claim, &self.wallet).map(|latest| &*latest);
            // Its sender's node may have had the block before ours.
            let block = if latest.is_some_and(|latest| latest.bid_at == height) { Block::Old } else { block };
            let out_for = latest.map(|latest| self.now - latest.sent_at);
            let is_queued =
                entry.best_rate().zip(out_for).is_some_and(|(rate, out_for)| queue.holds(rate, out_for));
            let block = if is_queued && asked.is_some_and(|asked| entry.best_rate() >= Some(asked)) {
                Block::FullOfOurs
            } else {
                block
            };
            // A rival does not make it new, or a peer could keep it so for ever.
            let was_just_sent = out_for.is_some_and(|out_for| out_for < relay_time)
                && !entry.was_evicted
                && entry.miss.is_none_or(|miss| miss.cause != Cause::Unexplained);
            let miss = entry.miss_in(block, asked, was_just_sent);
            if miss.is_some_and(|miss| miss.cause != Cause::Untested) {
                entry.since = Some(height.saturating_sub(1).min(entry.since.unwrap_or(height)));
            }
            if miss.is_some_and(|miss| miss.cause == Cause::Unexplained) {
                entry.skipped_since =
                    Some(height.saturating_sub(1).min(entry.skipped_since.unwrap_or(height)));
            }
            entry.block_passed(miss, was_just_sent);
        }
        self.store_first_bids();
    }

    /// Only a contested claim has a long climb, and something to lose by starting it again.
    fn store_first_bids(&mut self) {
        if !self.tracker.has_say_on_fees(self.now) {
            return;
        }
        let mut news: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for entry in self.pending.of_channels().filter(|entry| !entry.claim.stake.contested.is_empty()) {
            let record = entry.claim.key.channel.and_then(|id| self.channels.index.get(id));
            let Some(record) = record.filter(|_| entry.since.is_some()) else { continue };
            let heights = |at: &OutPoint| keys(*at).into_iter().zip([entry.since, entry.skipped_since]);
            let known =
                entry.claim.outpoints.iter().flat_map(heights).filter_map(|(key, since)| Some((key, since?)));
            for (output, since) in known {
                if record.first_bids.of(output).is_none_or(|stored| since < stored) {
                    news.entry(record.id).or_default().push((output, since));
                }
            }
        }
        for (id, heights) in news {
            self.command(Command::KeepFirstBids(id, heights.into_iter().collect()));
        }
    }
}
