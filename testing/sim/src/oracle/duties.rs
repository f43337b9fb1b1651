//! What the truth about a channel calls for on the chain.

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};
use counterparty::State;
use quorum::{Channel, Fact, Time};
use rustc_hash::FxHashSet;

use super::Oracle;

/// BOLT 2: close 2 blocks after an HTLC that we offered expires, and 18 before one that we can claim does.
fn due(htlc: &Htlc, has_preimage: impl Fn(PaymentHash) -> bool) -> Option<u32> {
    match htlc.direction {
        Direction::Offered => Some(htlc.cltv_expiry + 2),
        Direction::Received => has_preimage(htlc.payment_hash).then(|| htlc.cltv_expiry - 18),
    }
}

impl Oracle {
    pub fn preimage_shown(&mut self, node: NodeId, preimage: Preimage) {
        let hash = preimage.hash();
        if self.shown_preimages.insert((node, hash)) {
            for (_, truth) in self.channels.iter_mut().filter(|(id, _)| id.node == node) {
                let htlcs = truth.saved.iter().flat_map(|state| state.live_htlcs());
                truth.before_preimage.extend(htlcs.filter(|htlc| htlc.payment_hash == hash));
            }
        }
    }

    /// For the channel's newest saved state.
    pub(super) fn note_forwards(&mut self, id: ChannelName) {
        let [before, now] = [1, 0].map(|age| {
            let htlcs =
                self.channels[&id].saved.iter().rev().nth(age).into_iter().flat_map(|it| it.live_htlcs());
            Vec::from_iter(htlcs.filter(|htlc| htlc.direction == Direction::Offered).copied())
        });
        let new =
            FxHashSet::from_iter(now.iter().filter(|it| !before.contains(it)).map(|it| it.payment_hash));
        for (_, truth) in self.channels.iter_mut().filter(|(other, _)| other.node == id.node) {
            let htlcs = truth.saved.last().into_iter().flat_map(|state| state.live_htlcs());
            let received = htlcs.filter(|htlc| htlc.direction == Direction::Received);
            truth.forwarded.extend(received.filter(|htlc| new.contains(&htlc.payment_hash)));
        }
    }

    pub fn was_shown(&self, preimage: Preimage) -> bool {
        self.shown_preimages.iter().any(|(_, hash)| *hash == preimage.hash())
    }

    /// The channel may now be pruned.
    pub fn finished(&mut self, id: ChannelName) {
        self.truth(id).finished = true;
    }

    pub fn is_pruned(&self, id: ChannelName) -> bool {
        self.channels.get(&id).is_some_and(|truth| truth.pruned)
    }

    pub fn frozen_planned(&self, id: ChannelName) -> Option<&State> {
        Some(&self.step(self.frozen(id)?)?.state)
    }

    /// When the last look of this replica's that a majority answered began, and when it ended.
    pub fn last_majority(&self, index: u8) -> Option<(Time, Time)> {
        self.last_majority[usize::from(index)]
    }

    pub fn holds_revocation(&self, id: ChannelName, number: u64) -> bool {
        let truth = &self.channels[&id];
        truth.saved.iter().chain(&truth.frozen).any(|state| number < state.revocations.count())
            || truth
                .facts
                .iter()
                .any(|fact| matches!(fact, Fact::Revocation(known) if known.number == number))
    }

    /// Whether a later commitment of theirs is saved, so that they may have revoked this one.
    pub fn is_superseded(&self, id: ChannelName, number: u64) -> bool {
        self.channels[&id].saved.iter().any(|state| state.counterparty_number() > Some(number))
    }

    pub fn holds_preimage(&self, id: ChannelName, hash: PaymentHash) -> bool {
        self.channels[&id]
            .facts
            .iter()
            .any(|fact| matches!(fact, Fact::Preimage(known) if known.hash() == hash))
    }

    /// The hashes that frozen channels have offered, and whose preimage is acknowledged on any channel of their node.
    pub fn paid_on_frozen_channels(&self) -> Vec<(ChannelName, PaymentHash)> {
        let live = self.channels.iter().filter(|(_, truth)| !truth.pruned);
        let held: FxHashSet<_> = live
            .flat_map(|(id, truth)| {
                truth.facts.iter().filter_map(Fact::preimage).map(|preimage| (id.node, preimage.hash()))
            })
            .collect();
        let frozen =
            self.channels.values().filter(|truth| !truth.pruned).filter_map(|truth| truth.frozen.as_ref());
        let htlcs = frozen.flat_map(|state| state.live_htlcs().map(|htlc| (state.id, htlc)));
        htlcs
            .filter(|(id, htlc)| {
                htlc.direction == Direction::Offered && held.contains(&(id.node, htlc.payment_hash))
            })
            .map(|(id, htlc)| (id, htlc.payment_hash))
            .collect()
    }

    /// The height from which the channel *must* close. It counts only what is certain to be known.
    pub fn close_due(&self, id: ChannelName) -> Option<u32> {
        let truth = self.channels.get(&id)?;
        let state = truth.frozen.as_ref().or(truth.saved.last())?;
        let theirs = state.counterparty.iter().map(|theirs| &theirs.commitment);
        let unrevoked = theirs.filter(|theirs| !self.shown_revocations.contains(&(id, theirs.number)));
        let htlcs = unrevoked.chain([&state.holder.as_ref()?.commitment]).flat_map(|any| any.htlcs.iter());
        let has_preimage = |hash| self.holds_preimage(id, hash);
        // A node that has forgotten a step signs its payments again with other expiries. Such an HTLC sets no deadline
        // if it came after its preimage, or any payer could close the channel, unless the node has forwarded it all the same.
        let came_late = |htlc: &Htlc| {
            let mut earlier = truth.saved.iter().flat_map(|state| state.live_htlcs());
            htlc.direction == Direction::Received
                && !truth.before_preimage.contains(htlc)
                && !truth.forwarded.contains(htlc)
                && earlier
                    .find(|first| first.payment_hash == htlc.payment_hash)
                    .is_some_and(|first| first != htlc)
        };
        htlcs.filter(|htlc| !came_late(htlc)).filter_map(|htlc| due(htlc, has_preimage)).min()
    }

    /// Whether the record keeps an HTLC's deadline only for want of a saved update's receipt.
    pub fn lacks_receipt(&self, record: &Channel) -> bool {
        let has_htlcs = record.saved.as_ref().is_some_and(|saved| saved.live_htlcs().next().is_some());
        let saved = self.channels.get(&record.id).map_or(0, |truth| truth.saved.len() as u64);
        has_htlcs && !record.is_closing() && record.saved_count() < saved
    }

    /// Whether this replica *may* close the channel unasked: some state that its last trusted look could
    /// have shown has an HTLC that is due.
    pub fn was_due(&self, index: u8, id: ChannelName, height: u32) -> bool {
        let (Some(truth), Some(&from)) = (self.channels.get(&id), self.looked_from.get(&(index, id))) else {
            return false;
        };
        let updates = self.updates.iter().map(|(digest, answers)| (&answers.update, *digest));
        let later = updates.filter(|(update, digest)| {
            update.channel == id && update.seq >= from && self.steps[&self.step_of[digest]].valid
        });
        let commitments = later.flat_map(|(update, _)| {
            let ours = update.step.holder.iter().map(|ours| &ours.commitment);
            ours.chain(update.step.counterparty.iter().map(|theirs| &theirs.commitment))
        });
        let saved = truth.saved.iter().skip(from as usize).flat_map(|state| state.live_htlcs());
        let mut htlcs = saved.chain(commitments.flat_map(|commitment| commitment.htlcs.iter()));
        let has_preimage = |hash| self.shown_preimages.contains(&(id.node, hash));
        truth.sealed || htlcs.any(|htlc| due(htlc, has_preimage).is_some_and(|due| due <= height))
    }
}
