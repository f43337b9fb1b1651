//! HTLCs whose commitment is so full of smaller ones that confirming it could cost more than it saves.

use channel::{ChannelId, Commitment, Direction, Htlc, added, commitment_weight};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Cover, HashPrefix, outlook::prefix};

/// So many outputs weigh about as much as a close without them.
const HARMLESS: usize = 10;
/// A node lets its peer add this many, so declining fewer of our own would close no gap.
const UNAVOIDABLE: usize = 50;

/// The holder's commitments that have more HTLCs than that.
#[derive(Default)]
pub(in crate::writer) struct Padding {
    commitments: FxHashMap<ChannelId, Commitment>,
    /// A channel is listed once for each HTLC that it has received with the hash.
    received: FxHashMap<HashPrefix, SmallVec<[ChannelId; 1]>>,
}

impl Padding {
    pub fn note(&mut self, channel: ChannelId, ours: Option<&Commitment>) {
        let new = ours.filter(|ours| ours.htlcs.len() > HARMLESS);
        let old = match new {
            Some(new) => self.commitments.insert(channel, new.clone()),
            None => self.commitments.remove(&channel),
        };
        let [old, new] = [old.as_ref(), new].map(|one| one.map_or(&[][..], |one| &one.htlcs));
        for hash in received_hashes(added(new, old)) {
            let channels = self.received.entry(hash).or_default();
            channels.iter().position(|id| *id == channel).map(|place| channels.swap_remove(place));
            if channels.is_empty() {
                self.received.remove(&hash);
            }
        }
        received_hashes(added(old, new))
            .for_each(|hash| self.received.entry(hash).or_default().push(channel));
    }

    /// What the padding of their incoming channels adds to the cost of these forwards. `None` if it prices one out.
    pub fn cost_sat(&self, forwards: &[Htlc], cover: &Cover) -> Option<u64> {
        let mut costs: FxHashMap<ChannelId, u64> = FxHashMap::default();
        // A smaller one is lost to a silent peer on any commitment.
        for forward in forwards.iter().filter(|forward| forward.amount_sat() > later_fees_sat(cover)) {
            for channel in self.received.get(&prefix(&forward.payment_hash)).into_iter().flatten() {
                let cost_sat = cost_for(forward.amount_sat(), &self.commitments[channel], cover)?;
                costs.entry(*channel).and_modify(|most| *most = cost_sat.max(*most)).or_insert(cost_sat);
            }
        }
        Some(costs.values().sum())
    }
}

/// HTLCs of about its own size or more are no padding. In a burst they are forwarded too, and pay for their outputs.
fn cost_for(forward_sat: u64, ours: &Commitment, cover: &Cover) -> Option<u64> {
    let padding = ours.htlcs.iter().filter(|htlc| htlc.amount_sat() < forward_sat / 2).count();
    if padding <= HARMLESS {
        return Some(0);
    }
    if is_priced_out_in_a_spike(forward_sat, ours, cover) {
        return None;
    }
    let padding_sat = padding as u64 * cover.output_sat_in_a_spike();
    is_affordable(forward_sat, padding, ours, cover)
        .then_some(padding_sat.saturating_sub(prepaid_sat(padding, ours)))
}

/// Whether an HTLC of the `onward` commitment has too little to confirm it in a spike.
/// The node's `max_accepted_htlcs` does not bound what it offers, and a payer can hold those for days.
pub(super) fn prices_out(onward: &Commitment, cover: &Cover) -> bool {
    let spike = cover.in_a_spike();
    let amounts = onward.htlcs.iter().map(Htlc::amount_sat);
    let small = amounts.clone().filter(|sat| !pays_for_its_output(*sat, &spike)).count();
    small > UNAVOIDABLE && amounts.into_iter().any(|sat| is_priced_out_in_a_spike(sat, onward, cover))
}

fn is_priced_out_in_a_spike(htlc_sat: u64, commitment: &Commitment, cover: &Cover) -> bool {
    let spike = cover.in_a_spike();
    if commitment.htlcs.len() <= UNAVOIDABLE || !pays_for_its_output(htlc_sat, &spike) {
        return false;
    }
    let padding = commitment.htlcs.iter().filter(|htlc| pads(htlc.amount_sat(), htlc_sat, &spike)).count();
    padding > UNAVOIDABLE && !is_affordable(htlc_sat, padding, commitment, &spike)
}

fn pads(sat: u64, other_sat: u64, cover: &Cover) -> bool {
    sat < other_sat / 2 && !pays_for_its_output(sat, cover)
}

fn pays_for_its_output(sat: u64, cover: &Cover) -> bool {
    sat >= later_fees_sat(cover) + Cover::with_margin(cover.output_sat)
}

fn is_affordable(htlc_sat: u64, padding: usize, commitment: &Commitment, cover: &Cover) -> bool {
    let wanted_sat = Cover::with_margin(cover.close_sat + (padding as u64 + 1) * cover.output_sat);
    // The commitment's budget, as the replicas will work it out.
    let budget_sat = commitment.to_holder_sat / 2 + (htlc_sat / 10 * 9).min(htlc_sat - later_fees_sat(cover));
    wanted_sat <= budget_sat + prepaid_sat(padding, commitment)
}

/// The part of the commitment's own fee that stays if only the padding does.
fn prepaid_sat(padding: usize, commitment: &Commitment) -> u64 {
    let weight = |htlcs| u128::from(commitment_weight(htlcs).to_wu());
    (u128::from(commitment.fee_sat) * weight(padding) / weight(commitment.htlcs.len())) as u64
}

/// An HTLC's own transaction and the sweep of its output.
fn later_fees_sat(cover: &Cover) -> u64 {
    2 * cover.claim_sat
}

fn received_hashes(htlcs: Vec<Htlc>) -> impl Iterator<Item = HashPrefix> {
    htlcs
        .into_iter()
        .filter(|htlc| htlc.direction == Direction::Received)
        .map(|htlc| prefix(&htlc.payment_hash))
}
