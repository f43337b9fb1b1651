//! Which of a channel's outputs share a transaction, once a rival has come between them.
//!
//! The outputs that one transaction holds are pooled, so that their budgets can outbid it together. The rest
//! are scattered, or the rival could void their transaction again in each block, at the price of one output.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Txid, Weight};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelId;

use crate::broadcaster::roster::fingerprint;
use crate::broadcaster::shared::News;
use crate::broadcaster::survey::{Holder, Sighting, is_ours};
use crate::broadcaster::tender::Tender;
use crate::engine::Engine;
use crate::resolver::bidding::Bid;
use crate::resolver::case::Fate;
use crate::resolver::claim::{Claim, Slot};
use crate::resolver::market::{Market, fee_at};

/// Two rounds leave each output of the largest group alone, in time for a penalty's third block.
const MAX_PARTS: u64 = 16;
/// What one more transaction adds, with a fee coin and its change.
const PART_WEIGHT: Weight = Weight::from_wu(570);
/// Scattering may cost a quarter of what the bid leaves of the budget.
const SPARE_PER_OVERHEAD: u64 = 4;
const BLIND_MISSES: u32 = 3;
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
fn regrouped(claim: &Claim, bid: Bid, holders: &[Holder]) -> Vec<(OutPoint, Pool)> {
    let mut moves = Vec::new();
    for Holder { txid, outpoints, .. } in holders {
        moves.extend(outpoints.iter().map(|outpoint| (*outpoint, Pool::held_by(claim, *txid, *outpoint))));
    }
    if holders.iter().any(|holder| !holder.is_ours) {
        let held: BTreeSet<_> = moves.iter().map(|(outpoint, _)| *outpoint).collect();
        moves.extend(scattered(claim, bid, Amount::ZERO, |outpoint| !held.contains(outpoint)));
    }
    moves
}

/// Whether what waits has outbid a rival. Adding outputs to it would pay that rate for them too.
fn is_dear(tender: &Tender) -> bool {
    tender.standing.top_rate > tender.bid.rate.checked_mul(2)
}

/// One part must be able to pay a third more than `to_replace`, the fee of our own transaction on the whole.
fn scattered(
    claim: &Claim,
    bid: Bid,
    to_replace: Amount,
    is_left: impl Fn(&OutPoint) -> bool,
) -> Vec<(OutPoint, Pool)> {
    let left: Vec<_> = claim.outpoints.iter().copied().filter(is_left).collect();
    let overhead = fee_at(bid.rate, PART_WEIGHT).to_sat().max(1);
    let spare = claim.budget.checked_sub(bid.fee(claim, 0)).unwrap_or(Amount::ZERO);
    let able_to_replace = bid.limit.to_sat().checked_div(to_replace.to_sat() * 4 / 3).unwrap_or(MAX_PARTS);
    let parts = (spare.to_sat() / SPARE_PER_OVERHEAD / overhead).min(able_to_replace).min(MAX_PARTS);
    if parts < 2 || left.len() < 2 {
        return Vec::new();
    }
    let parts = left.chunks(left.len().div_ceil(parts as usize));
    parts.flat_map(|part| part.iter().map(|outpoint| (*outpoint, Pool::within(claim, part[0])))).collect()
}

impl Engine {
    /// What cannot be replaced must not hold up the rest. Returns whether any output has moved.
    pub(crate) fn regroup(
        &mut self,
        claim: &Arc<Claim>,
        sighting: &Sighting,
        tender: &Tender,
        market: &Market,
    ) -> bool {
        let Some(id) = claim.key.channel.filter(|_| !claim.is_commitment()) else { return false };
        let Some(entry) = self.docket.current(claim) else { return false };
        match (sighting.holders.as_slice(), tender.standing.paid) {
            ([], _) => false,
            ([_], Some(paid)) => {
                // Where blocks do not say what they took, a low estimate is the likelier cause at first.
                // A penalty has too few blocks to find out.
                let is_pinned = tender.was_skipped
                    && (market.last_block.is_some() || claim.is_penalty || entry.missed >= BLIND_MISSES);
                is_pinned
                    && !claim.stake.contested.is_empty()
                    && self.scatter_pinned(id, claim, tender.bid, paid)
            }
            ([only], None) if only.is_ours && !is_dear(tender) && tender.would_pay(entry, market) => false,
            // Several of our own were grouped so by a replica that saw a rival, or before a restart.
            (holders, _) => self.set_apart(id, regrouped(claim, tender.bid, holders)),
        }
    }

    fn scatter_pinned(&mut self, id: ChannelId, claim: &Claim, bid: Bid, paid: Amount) -> bool {
        let moves = scattered(claim, bid, paid, |_| true);
        let news =
            News::Scattered(id, moves.iter().map(|(outpoint, pool)| (outpoint.into(), *pool)).collect());
        let has_moved = self.set_apart(id, moves);
        if has_moved {
            self.tell(&news);
        }
        has_moved
    }

    /// Whether this claim is to replace a transaction of ours that blocks have passed over, and whose outputs are now
    /// several claims. The richest does, and the others follow once it is gone, so that its fee is paid only once.
    pub(crate) fn breaks_up(&mut self, claim: &Claim, sighting: &Sighting) -> bool {
        let (Some(id), [Holder { is_ours: true, .. }]) = (claim.key.channel, sighting.holders.as_slice())
        else {
            return false;
        };
        let spent: BTreeSet<_> = sighting.inputs.iter().collect();
        let parts: Vec<_> =
            self.docket.of_channel(id).filter(|part| spent.contains(&part.claim.outpoints[0])).collect();
        let richest = parts.iter().max_by_key(|part| part.claim.budget);
        parts.len() > 1 && richest.is_some_and(|part| part.claim.key == claim.key && part.missed > 0)
    }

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
                let moves = scattered(claim, bid, Amount::ZERO, is_left);
                case.apart.extend(moves);
            }
        }
    }
}
