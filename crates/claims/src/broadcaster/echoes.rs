//! Announcing a claim again between blocks.
//!
//! A peer can evict a claim at the miners alone, or pin it there and lift the pin, and our nodes show nothing. If we
//! announced it only after each block, one eviction a block would keep it out. So a claim that the last block skipped
//! is announced at doubling intervals, and the peer has to evict it, and pay its fee, every time.

use std::time::Duration;

use quorum::Time;

use crate::engine::Engine;
use crate::plan::market::Market;

/// By then the announcement that followed the block has been relayed. Doubling makes nine in a block of ten minutes.
const FIRST_ECHO: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Echoes {
    next: Time,
}

impl Echoes {
    pub fn after_block(now: Time) -> Self {
        Self { next: now + FIRST_ECHO }
    }
}

impl Engine {
    pub(super) fn echo_skipped_claims(&mut self, market: &Market) {
        let echoes = &mut self.attempts.echoes;
        if self.now < echoes.next {
            return;
        }
        echoes.next = self.now + (self.now - self.peers.block_read).max(FIRST_ECHO);
        let (height, took) = (self.tracker.height(), self.gauge.block_took(market));
        for entry in
            self.pending.entries.values_mut().filter(|entry| entry.miss.is_some_and(|miss| miss.rate > took))
        {
            let (claim, Some((bid, paid))) = (&entry.claim, entry.bid.zip(entry.paid)) else { continue };
            let is_pressing_close =
                claim.is_commitment() && (!claim.stake.contested.is_empty() || claim.deadline <= height + 1);
            let can_be_evicted = claim.takes_revoked_htlcs() || claim.is_for_htlcs() || is_pressing_close;
            if can_be_evicted && bid.has_room_to_echo(claim, market, paid) {
                entry.to_echo = Some(paid);
                entry.progress.wake();
            }
        }
        self.attempts.replan();
    }
}
