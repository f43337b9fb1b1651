//! Which of a channel's outputs share a transaction, once a rival has come between them.
//!
//! The outputs that one transaction holds are pooled, so that their budgets can outbid it together. The rest
//! are scattered, or the rival could void their transaction again in each block, at the price of one output.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid, Weight};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelId;

use crate::broadcaster::roster::fingerprint;
use crate::broadcaster::survey::{Holder, is_ours};
use crate::engine::Engine;
use crate::resolver::bidding::Bid;
use crate::resolver::case::Fate;
use crate::resolver::claim::{Claim, Slot};
use crate::resolver::market::fee_at;

/// Two rounds leave each output of the largest group alone, in time for a penalty's third block.
const MAX_PARTS: u64 = 16;
/// What one more transaction adds, with a fee coin and its change.
const PART_WEIGHT: Weight = Weight::from_wu(570);
/// Scattering may cost a quarter of what the bid leaves of the budget.
const SPARE_PER_OVERHEAD: u64 = 4;
/// A pool lies within so many outputs of a commitment, which keeps its transaction standard.
const POOL_SPAN: u32 = 485;

/// Names outputs that have left their usual group, and are claimed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pool {
    /// Our own HTLC-timeouts are signed for their lock times, so only equal ones merge.
    lock_time: u32,
    label: u64,
}

impl Pool {
    fn within(claim: &Claim, name: OutPoint) -> Self {
        let lock_time = match claim.key.slot {
            Slot::ByTimeout { expiry, .. } => expiry,
            Slot::Apart(pool) => pool.lock_time,
            _ => 0,
        };
        Self { lock_time, label: fingerprint(name) }
    }

    fn held_by(claim: &Claim, txid: Txid, outpoint: OutPoint) -> Self {
        // Counting down keeps clear of the real outputs that name scattered parts.
        Self::within(claim, OutPoint { txid, vout: u32::MAX - outpoint.vout / POOL_SPAN })
    }
}

/// Where a claim's outputs belong, given who holds them in the mempool.
pub(crate) fn regrouped(claim: &Claim, bid: Bid, holders: &[Holder]) -> Vec<(OutPoint, Pool)> {
    let mut moves = Vec::new();
    for Holder { txid, outpoints, .. } in holders {
        moves.extend(outpoints.iter().map(|outpoint| (*outpoint, Pool::held_by(claim, *txid, *outpoint))));
    }
    if holders.iter().any(|holder| !holder.is_ours) {
        let held: BTreeSet<_> = moves.iter().map(|(outpoint, _)| *outpoint).collect();
        moves.extend(scattered(claim, bid, |outpoint| !held.contains(outpoint)));
    }
    moves
}

fn scattered(claim: &Claim, bid: Bid, is_left: impl Fn(&OutPoint) -> bool) -> Vec<(OutPoint, Pool)> {
    let left: Vec<_> = claim.outpoints.iter().copied().filter(is_left).collect();
    let overhead = fee_at(bid.rate, PART_WEIGHT).to_sat().max(1);
    let spare = claim.budget - bid.fee(claim, 0);
    let parts = (spare.to_sat() / SPARE_PER_OVERHEAD / overhead).min(MAX_PARTS);
    if parts < 2 || left.len() < 2 {
        return Vec::new();
    }
    let parts = left.chunks(left.len().div_ceil(parts as usize));
    parts.flat_map(|part| part.iter().map(|outpoint| (*outpoint, Pool::within(claim, part[0])))).collect()
}

impl Engine {
    /// Returns whether any output has moved.
    pub(crate) fn set_apart(&mut self, id: ChannelId, moves: Vec<(OutPoint, Pool)>) -> bool {
        let Some(case) = self.channels.cases.get_mut(&id) else { return false };
        let mut has_moved = false;
        for (outpoint, pool) in moves {
            has_moved |= case.apart.insert(outpoint, pool) != Some(pool);
        }
        if has_moved {
            self.refresh(id);
        }
        has_moved
    }

    /// For rivals that went straight to a miner. To be called before the channel's claims are worked out again.
    pub(crate) fn scatter_voided(&mut self, id: ChannelId) {
        let Some(case) = self.channels.cases.get_mut(&id) else { return };
        let scripts = [&*self.sweep_script, &*self.fee_script];
        for entry in self.docket.of_channel(id) {
            let (claim, Some(bid)) = (&entry.claim, entry.bid) else { continue };
            let is_lost = |outpoint: &OutPoint| match case.fates.get(outpoint) {
                Some(Fate::Spent(spend)) => !is_ours(claim, &spend.transaction, *outpoint, scripts),
                _ => false,
            };
            if claim.outpoints.iter().any(is_lost) {
                let is_left = |outpoint: &OutPoint| !matches!(case.fates.get(outpoint), Some(Fate::Spent(_)));
                let moves = scattered(claim, bid, is_left);
                case.apart.extend(moves);
            }
        }
    }
}
