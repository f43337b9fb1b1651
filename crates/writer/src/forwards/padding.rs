//! Channels with many HTLCs, which can take the others' room, or make a commitment too dear to confirm.

use channel::{ChannelLimits, ChannelName, Commitment, Direction, Htlc, added};
use quorum::{HashPrefix, prefix};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

const SLOTS: usize = ChannelLimits::USUAL.htlcs_each_way as usize;
/// At 50 sat/vB a smaller HTLC does not pay for its output, its claim and its sweep.
const SMALL_SAT: u64 = 20_000;

/// A quarter of fewer forwards is no room for another.
const MANY: usize = 4;

/// The holder's commitments that have over [`MANY`] HTLCs one way.
#[derive(Default)]
pub(crate) struct Padding {
    commitments: FxHashMap<ChannelName, Commitment>,
    /// A channel is listed once for each HTLC that it has received with the hash.
    received: FxHashMap<HashPrefix, SmallVec<[ChannelName; 1]>>,
}

impl Padding {
    pub fn note(&mut self, channel: ChannelName, ours: Option<&Commitment>) {
        let new = ours.filter(|ours| ours.htlcs_one_way() > MANY);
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

    /// Those of the commitments that these forwards came in on, each once.
    pub fn sources_of(&self, forwards: &[Htlc]) -> impl Iterator<Item = &Commitment> {
        let channels =
            forwards.iter().filter_map(|forward| self.received.get(&prefix(&forward.payment_hash)));
        FxHashSet::from_iter(channels.flatten()).into_iter().map(|channel| &self.commitments[channel])
    }

    /// On how many channels they came in, at most.
    pub fn count_sources(&self, forwards: &[Htlc]) -> usize {
        let is_unknown = |forward: &&Htlc| !self.received.contains_key(&prefix(&forward.payment_hash));
        self.sources_of(forwards).count() + forwards.iter().filter(is_unknown).count()
    }

    /// Whether the commitment that `forward` came in on would cost more than it and half our balance can pay.
    /// HTLCs of about its own size are no padding: in a burst they are forwarded too, and pay for their outputs.
    pub fn prices_out(&self, forward: &Htlc, output_sat: u64) -> bool {
        let sat = forward.amount_sat();
        let channels = self.received.get(&prefix(&forward.payment_hash)).filter(|_| sat >= SMALL_SAT);
        channels.into_iter().flatten().map(|channel| &self.commitments[channel]).any(|ours| {
            let padding = ours.htlcs.iter().filter(|htlc| htlc.amount_sat() < sat / 2).count();
            ours.htlcs_one_way() > SLOTS
                && is_too_dear(padding, output_sat, ours.to_holder_sat / 2 + sat / 10 * 9)
        })
    }
}

/// The peer's `max_accepted_htlcs` may let a payer pad the onward commitment through us, and hold that for days.
pub(super) fn offers_too_many_small(onward: &Commitment, output_sat: u64) -> bool {
    let is_small = |htlc: &&Htlc| htlc.direction == Direction::Offered && htlc.amount_sat() < SMALL_SAT;
    is_too_dear(onward.htlcs.iter().filter(is_small).count(), output_sat, onward.to_holder_sat / 2)
}

pub(super) fn crowds_a_larger_htlc(onward: &Commitment) -> bool {
    onward.htlcs.len() > SLOTS && onward.htlcs.iter().any(|htlc| htlc.amount_sat() >= SMALL_SAT)
}

/// With a margin for fees to rise by half.
fn is_too_dear(padding: usize, output_sat: u64, budget_sat: u64) -> bool {
    padding > SLOTS && padding as u64 * output_sat * 3 / 2 > budget_sat
}

fn received_hashes(htlcs: Vec<Htlc>) -> impl Iterator<Item = HashPrefix> {
    htlcs
        .into_iter()
        .filter(|htlc| htlc.direction == Direction::Received)
        .map(|htlc| prefix(&htlc.payment_hash))
}
