//! Keeping what has been seen of the mempool in step for [`batches`](crate::resolver::batches::batches), which groups
//! a channel's outputs by it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::ChannelName;

use crate::broadcaster::draft::Draft;
use crate::broadcaster::survey::{MempoolSpend, Sighting};
use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::plan::market::{Market, fee_at};
use crate::resolver::claim::Claim;

/// Where blocks do not say what they took, a low estimate is a likelier cause of a miss than a pin. By the third, a
/// blind climb has passed any usual rate.
const BLIND_MISSES: u32 = 3;

impl Engine {
    /// Records who spends a claim's outputs, and has them grouped again if that is news.
    pub(super) fn record_spends(
        &mut self,
        claim: &Arc<Claim>,
        sighting: &Sighting,
        draft: &Draft,
        market: &Market,
    ) {
        let Some(id) = claim.key.channel.filter(|_| !claim.is_commitment()) else { return };
        let (Some(case), Some(entry)) = (self.channels.cases.get_mut(&id), self.pending.current(claim))
        else {
            return;
        };
        let mut is_news = false;
        let mut unopposed: BTreeSet<_> = claim.outpoints.iter().collect();
        // Another replica's transaction may be about to replace what our node holds, if it pays a higher rate.
        let to_match = fee_at(sighting.standing.top_rate.unwrap_or(FeeRate::ZERO), claim.weight);
        let latest = self.attempts.shared.latest(claim, &self.wallet);
        let is_outdated = latest.is_some_and(|sent| !sent.has_arrived && sent.payment.fee >= to_match);
        for spend in &sighting.spends {
            if spend.is_ours {
                let batch: BTreeSet<_> = spend
                    .inputs
                    .iter()
                    .copied()
                    .filter(|input| !claim.takes_coins() || input.txid == case.spend.txid)
                    .collect();
                if !is_outdated && !case.spends.is_superseded(&batch) {
                    is_news |= case.spends.record_ours(batch.into_iter().collect(), spend.fee);
                }
                continue;
            }
            for outpoint in &spend.outpoints {
                unopposed.remove(outpoint);
                is_news |= case.spends.record_rival(*outpoint, Some(spend.txid));
            }
        }
        for outpoint in unopposed {
            is_news |= case.spends.record_rival(*outpoint, None);
        }

        // A penalty has too few blocks to wait for better evidence.
        let is_whole =
            matches!(sighting.spends.as_slice(), [only] if only.inputs.starts_with(&claim.outpoints));
        // One half has to replace the whole, which it cannot once that pays over a fifth of the outputs.
        let is_last_call = entry.waited(self.tracker.height()) >= BLIND_MISSES
            || draft.bid.fee(claim, 1) > claim.stake.value() / 5;
        let may_be_pinned = (draft.was_skipped && is_whole || draft.was_skipped_and_dropped)
            && claim.outpoints.len() > 1
            && !claim.is_unpinnable(self.tracker.height())
            && draft.bid.ceiling.allows_division()
            && (claim.is_penalty || claim.is_for_htlcs() && (market.last_block.is_some() || is_last_call));
        let was_passed_over = may_be_pinned && case.spends.record_passed_over(claim.outpoints[0]);
        if is_news || was_passed_over {
            self.refresh(id);
        }
        if was_passed_over && self.pending.current(claim).is_none() {
            let outpoints: BTreeSet<_> = claim.outpoints.iter().collect();
            let parts =
                self.pending.of_channel(id).filter(|part| outpoints.contains(&part.claim.outpoints[0]));
            let news =
                Gossip::Divided(id, parts.flat_map(|part| &part.claim.outpoints).map(Into::into).collect());
            self.tell(&news);
        }
    }

    /// Records a transaction of ours that some replica's node has accepted.
    pub(super) fn record_sent(&mut self, id: ChannelName, outpoints: Vec<OutPoint>, fee: Amount) {
        let Some(case) = self.channels.cases.get_mut(&id) else { return };
        let is_grouped_so = self.pending.of_channel(id).any(|entry| entry.claim.outpoints == outpoints);
        if case.spends.record_ours(outpoints, fee) && !is_grouped_so {
            self.refresh(id);
        }
    }

    /// Divides the batches that the plan names, each at most once a block. Returns whether there were any.
    pub(super) fn send_last_htlcs_alone(&mut self) -> bool {
        let (height, mut ids) = (self.tracker.height(), std::mem::take(&mut self.attempts.plan.to_divide));
        ids.retain(|id| {
            let case = self.channels.cases.get_mut(id);
            case.is_some_and(|case| case.spends.last_go_alone_at.replace(height) != Some(height))
        });
        ids.iter().for_each(|id| self.refresh(*id));
        !ids.is_empty()
    }

    /// Records another replica's word that blocks pass over the batch with these outputs.
    pub(crate) fn record_passed_over(&mut self, id: ChannelName, outpoints: Vec<OutPoint>) {
        let Some(case) = self.channels.cases.get_mut(&id) else { return };
        if outpoints.first().is_some_and(|first| case.spends.record_passed_over(*first)) {
            self.refresh(id);
        }
    }

    /// Whether this claim is to replace a transaction of ours that is not getting mined, and whose outputs are now
    /// several claims. The richest does, and the others follow once it is gone, so that its fee is paid only once.
    pub(super) fn replaces_batch(&mut self, claim: &Claim, sighting: &Sighting, draft: &Draft) -> bool {
        let (Some(id), [MempoolSpend { is_ours: true, inputs, fee, weight, .. }]) =
            (claim.key.channel, sighting.spends.as_slice())
        else {
            return false;
        };
        let spent: BTreeSet<_> = inputs.iter().collect();
        let parts: Vec<_> =
            self.pending.of_channel(id).filter(|part| spent.contains(&part.claim.outpoints[0])).collect();
        let richest = parts.iter().max_by_key(|part| (part.funded, part.claim.stake.value()));
        let is_outpriced = *fee <= fee_at(draft.bid.to_beat, *weight);
        parts.len() > 1
            && richest
                .is_some_and(|part| part.claim.key == claim.key && (part.since.is_some() || is_outpriced))
    }
}
