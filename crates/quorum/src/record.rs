//! What one replica holds for one channel, and how two such records merge.

use std::{cmp::Ordering, mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{
    ChannelName, ChannelState, Commitment, Digest, Direction, Htlc, PaymentHash, Point, Preimage, Revocation,
    Secret, Update,
};
use policy::EndedOffers;
use rustc_hash::FxHashSet;
use signer::Certificate;

use crate::{
    Ballot, Epoch, ExpiryDeltas, FailedHtlc, FirstBids, Intent, Origin, PackedStory, Proven, Shares, Stamp,
    migration::fee_mark::FeeMark,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Channel {
    pub id: ChannelName,
    /// The newest state known to be on a majority.
    pub saved: Option<Arc<ChannelState>>,
    pub tail: Option<Arc<Tail>>,
    /// This epoch's writer found that nothing was saved after `saved`, so earlier epochs' tails are void there.
    pub veto: Option<Epoch>,
    /// Sorted. A fact is dropped only once a saved state makes it useless.
    pub facts: Vec<Fact>,
    pub seal: Option<Arc<Seal>>,
    /// The channel is closed and buried, and this record is its tombstone. Its facts say how it ended.
    pub pruned: bool,
    /// The HTLCs in its history up to the saved state, but for those saved by a release that kept no count.
    pub past_htlcs: u64,
    /// The rows of that history, unless the channel is older than this count.
    pub past_rows: Option<u32>,
    /// What the channel was proven to have reached, at a time when three trusted replicas lacked it.
    pub proven: Proven,
    pub expiry_deltas: ExpiryDeltas,
    pub first_bids: FirstBids,
    /// How far any tail had come that was dropped, where that is beyond the saved state.
    pub displaced: Proven,
    pub shares: Shares,
    /// Only a tombstone has one.
    pub story: PackedStory,
}

/// The update after the saved state, whose fate this replica may not know.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tail {
    pub update: Arc<Update>,
    pub state: Arc<ChannelState>,
    pub stamp: Stamp,
    /// Until a signer has checked it, the tail may be junk and must be shown to nobody.
    pub checked: bool,
}

/// Something that can be checked alone and needs no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    Revocation(Revocation),
    Preimage(Preimage),
    /// Only stores of disk formats 3 and 4 bring one.
    Fee(FeeMark),
    /// No preimage is dropped until this many updates are saved. A full disk stores it in place of those updates.
    KeepUntil(u64),
    /// A close that nobody ordered, asked for during the wait for a proof. It seals nothing, and holds our commitment.
    HeldClose(Intent),
    /// The node's word on whether the stores may have been rolled back, for which it has a proof that they cannot check.
    Doubt(Doubt),
    /// The node may have been told so.
    Failed(FailedHtlc),
    /// The channel's own close has shown this preimage. It voids a failure, which takes a reorg of over six blocks.
    Claimed(PaymentHash),
    /// One of several HTLCs with this hash was paid, and the failure of one with another expiry stands.
    PartlyPaid(PaymentHash),
    /// For a tombstone: how many commitments we had when it froze, and the one basepoint that depends on which release
    /// opened the channel.
    Ending {
        holder_count: u64,
        payment: Point,
    },
    /// One of the saved state's [`EndedOffers`]. It and those below are in no summary.
    EndedOffer(u16),
    /// The channel was frozen when this store's wait for a proof was over, so no later wait holds our commitment.
    OutlastedWait,
    /// A [`Label`](crate::Label), whose fields pack tighter here. It goes when the channel is pruned.
    Label {
        revision: u32,
        short_id: Option<crate::ShortChannelId>,
        peer: Point,
    },
}

/// Of two, the later one here wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Doubt {
    Raised,
    /// For good, so only for a channel that is about to be closed.
    Lifted,
}

/// A sealed channel takes no update, ever again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Seal {
    /// The highest ballot promised.
    pub ballot: Ballot,
    pub intent: Intent,
    pub choice: Option<Choice>,
}

/// The state that a ballot proposed to freeze at.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Choice {
    pub ballot: Ballot,
    pub state: Chosen,
    pub certificate: Option<Certificate>,
}

/// It is stored, so the order of the variants is fixed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Chosen {
    /// Three seals held no state. Three votes for that make a tombstone, and no certificate.
    NoState,
    Whole(Arc<ChannelState>),
    /// A saved state that a full disk had no room for, by the digest of its update. Any three trusted replicas hold it.
    Named(Digest),
}

impl Chosen {
    pub fn whole(&self) -> Option<&Arc<ChannelState>> {
        if let Self::Whole(state) = self { Some(state) } else { None }
    }
}

impl From<Option<Arc<ChannelState>>> for Chosen {
    fn from(state: Option<Arc<ChannelState>>) -> Self {
        state.map_or(Self::NoState, Self::Whole)
    }
}

impl Fact {
    /// No client may send it.
    pub fn is_replicas_own(&self) -> bool {
        *self >= Self::KeepUntil(0) && !matches!(self, Self::Doubt(_) | Self::Label { .. })
    }

    pub fn fee(&self) -> Option<FeeMark> {
        if let Self::Fee(mark) = self { Some(*mark) } else { None }
    }

    pub fn held_close(&self) -> Option<Intent> {
        if let Self::HeldClose(intent) = self { Some(*intent) } else { None }
    }

    pub fn preimage(&self) -> Option<Preimage> {
        if let Self::Preimage(preimage) = self { Some(*preimage) } else { None }
    }
}

impl Choice {
    pub(crate) fn rank(&self) -> (bool, Ballot) {
        (self.certificate.is_some(), self.ballot)
    }
}

impl Seal {
    fn merged(&self, other: &Self) -> Self {
        Self {
            ballot: self.ballot.max(other.ballot),
            intent: self.intent.merged(other.intent),
            choice: other
                .choice
                .iter()
                .chain(&self.choice)
                .max_by_key(|choice| (choice.rank(), choice.state.whole().is_some()))
                .cloned(),
        }
    }
}

impl Channel {
    pub fn empty(id: ChannelName) -> Self {
        let (saved, tail, veto, facts, proven, displaced, expiry_deltas, first_bids) = Default::default();
        Self {
            id,
            saved,
            tail,
            veto,
            facts,
            seal: None,
            pruned: false,
            past_htlcs: 0,
            past_rows: None,
            story: PackedStory::default(),
            proven,
            displaced,
            expiry_deltas,
            first_bids,
            shares: Shares::default(),
        }
    }

    pub fn tombstone(id: ChannelName) -> Self {
        Self { pruned: true, ..Self::empty(id) }
    }

    /// How many updates are known saved, which is also the `seq` of the tail.
    pub fn saved_count(&self) -> u64 {
        self.saved.as_ref().map_or(0, |state| state.seq.saturating_add(1))
    }

    /// Whether the tail is numbered as anything but the next update, which only a garbled record's is.
    pub fn has_stray_tail(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.state.seq != self.saved_count())
    }

    /// The newest state known to be valid.
    pub fn newest(&self) -> Option<&Arc<ChannelState>> {
        self.tail.as_ref().filter(|tail| tail.checked).map(|tail| &tail.state).or(self.saved.as_ref())
    }

    /// Every state held: the saved one, the tail's (which may be unchecked) and a freeze's choice.
    pub fn states(&self) -> impl Iterator<Item = &Arc<ChannelState>> {
        let tail = self.tail.as_ref().map(|tail| &tail.state);
        self.saved.iter().chain(tail).chain(self.chosen())
    }

    /// The same without an unchecked tail, whose signatures may be junk.
    pub fn valid_states(&self) -> impl Iterator<Item = &Arc<ChannelState>> {
        let tail = self.tail.as_ref().filter(|tail| tail.checked).map(|tail| &tail.state);
        self.saved.iter().chain(tail).chain(self.chosen())
    }

    pub fn choice(&self) -> Option<&Choice> {
        self.seal.as_ref()?.choice.as_ref()
    }

    fn chosen(&self) -> Option<&Arc<ChannelState>> {
        self.choice()?.state.whole()
    }

    /// The only state that may ever be broadcast, with the proof.
    pub fn frozen(&self) -> Option<(&Arc<ChannelState>, &Certificate)> {
        let choice = self.choice()?;
        Some((choice.state.whole()?, choice.certificate.as_ref()?))
    }

    /// The frozen state, or until there is one, the newest.
    pub fn current(&self) -> Option<&Arc<ChannelState>> {
        self.frozen().map(|(state, _)| state).or(self.newest())
    }

    /// The state whose HTLCs get an outcome. Whole images may have frozen an earlier one than the real disks hold.
    pub fn furthest(&self) -> Option<&Arc<ChannelState>> {
        let current = self.current()?;
        self.newest().filter(|newest| newest.seq > current.seq && self.is_outdated()).or(Some(current))
    }

    pub fn reaches(&self, proven: Proven) -> bool {
        self.pruned || proven.is_reached_by(self.current().map(Arc::as_ref))
    }

    /// Whether the state at which it would close may be revoked, so that only the peer can close it.
    pub fn is_outdated(&self) -> bool {
        self.is_below_proof()
            || self.falls_short_of(Proven { saved_count: 0, revoked_count: self.shares.doubted_count() })
    }

    /// Whether that is known, which takes the loss of three stores. A mere doubt stops no update, and the next one ends it.
    pub fn is_below_proof(&self) -> bool {
        self.falls_short_of(self.proven.merged(Proven { saved_count: self.saved_count(), revoked_count: 0 }))
    }

    fn falls_short_of(&self, least: Proven) -> bool {
        // A tail that a writer saves again is unchecked for a moment. It is checked before any freeze.
        let tail = self.unchecked_tail().filter(|_| self.frozen().is_none());
        !self.reaches(least) && !tail.is_some_and(|tail| least.is_reached_by(Some(&tail.state)))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.facts.binary_search(&Fact::Doubt(Doubt::Raised)).is_ok()
    }

    /// Whether no close of ours is signed.
    pub fn is_left_to_peer(&self) -> bool {
        self.is_outdated() || self.is_in_doubt()
    }

    pub fn origin(&self) -> Origin {
        self.seal.as_ref().map_or_else(|| self.story.origin(), |seal| seal.intent.origin())
    }

    pub fn is_closing(&self) -> bool {
        self.seal.is_some() || self.pruned
    }

    pub fn close_ever_held(&self) -> Option<Intent> {
        self.facts[self.facts.partition_point(|fact| *fact <= Fact::KeepUntil(u64::MAX))..]
            .first()?
            .held_close()
    }

    /// Whether our commitment may go out only once a wait for a proof is over, even if the channel is frozen.
    pub fn has_held_seal(&self) -> bool {
        self.close_ever_held().is_some()
            && self.seal.as_ref().is_some_and(|seal| seal.intent.is_unasked())
            && self.facts.binary_search(&Fact::OutlastedWait).is_err()
    }

    /// A close that was held, and has yet to be sealed. It goes on waiting while its commitment would be revoked.
    pub fn held_close(&self) -> Option<Intent> {
        let held = self.close_ever_held()?;
        let is_sealed = self.seal.as_ref().is_some_and(|seal| seal.intent.covers(held));
        (!is_sealed && !self.is_left_to_peer()).then_some(held)
    }

    /// Whether the channel is proven to have been opened, and not even its opening is left.
    pub fn is_wholly_lost(&self) -> bool {
        self.states().next().is_none() && self.is_outdated()
    }

    /// Whether there is anything to show, if the tail passes its check.
    pub fn exists(&self) -> bool {
        self.saved.is_some() || self.tail.is_some() || self.is_closing() || self.is_wholly_lost()
    }

    pub fn preimages(&self) -> impl Iterator<Item = Preimage> {
        self.facts.iter().filter_map(Fact::preimage)
    }

    /// The secret that revokes the counterparty's commitment `number`.
    pub fn revocation(&self, number: u64) -> Option<Secret> {
        let mut valid = self.newest().into_iter().chain(self.chosen());
        self.revocation_fact(number).or_else(|| valid.find_map(|state| state.revocations.get(number)))
    }

    /// The same, if it came as a fact. Unlike one in a tail, no rival update can take that away.
    pub fn revocation_fact(&self, number: u64) -> Option<Secret> {
        self.facts.iter().find_map(|fact| match fact {
            Fact::Revocation(revocation) if revocation.number == number => Some(revocation.secret),
            _ => None,
        })
    }

    /// A state goes on listing a commitment whose revocation came as a fact.
    pub fn unrevoked_commitments<'a>(
        &'a self,
        state: &'a ChannelState,
    ) -> impl Iterator<Item = &'a Commitment> {
        let ours = state.holder.iter().map(|holder| &holder.commitment);
        let theirs = state.counterparty.iter().map(|version| &version.commitment);
        ours.chain(theirs.filter(|commitment| self.revocation_fact(commitment.number).is_none()))
    }

    /// The HTLCs that we offered and that an unrevoked commitment lists. One may come many times.
    pub fn pending_offers(&self) -> impl Iterator<Item = &Htlc> {
        let commitments = self.states().flat_map(|state| self.unrevoked_commitments(state));
        let htlcs = commitments.flat_map(|commitment| commitment.htlcs.iter());
        htlcs.filter(|htlc| htlc.direction == Direction::Offered)
    }

    pub fn has_htlc_for(&self, preimage: &Preimage) -> bool {
        let hash = preimage.hash();
        self.states().flat_map(|state| state.live_htlcs()).any(|htlc| htlc.payment_hash == hash)
    }

    pub fn live_hashes(&self) -> FxHashSet<PaymentHash> {
        self.states().flat_map(|state| state.live_htlcs()).map(|htlc| htlc.payment_hash).collect()
    }

    /// Where the history rows of updates not yet saved here begin.
    pub fn history_end(&self) -> (u64, u64) {
        let number = self.saved.as_ref().and_then(|state| state.counterparty_number());
        (number.unwrap_or(0), self.saved_count())
    }

    pub fn tail_digest(&self) -> Option<Digest> {
        self.tail.as_ref().map(|tail| tail.state.digest)
    }

    pub fn unchecked_tail(&self) -> Option<&Tail> {
        self.tail.as_deref().filter(|tail| !tail.checked)
    }

    pub fn without_unchecked_tail(&self) -> Self {
        Self { tail: self.tail.clone().filter(|tail| tail.checked), ..self.clone() }
    }

    /// Validity depends on the update and the state before it alone, so an invalid tail equals no tail.
    pub fn judge_tail(&mut self, valid: bool) {
        self.tail = self.tail.take().filter(|_| valid);
        if let Some(tail) = &mut self.tail {
            Arc::make_mut(tail).checked = true;
        }
    }

    /// Drops a tail that the veto outranks. Only a tail can reach a state that is proven and not saved, so there the
    /// veto gives way: it may be the work of stores that had lost that update.
    pub(crate) fn apply_veto(&mut self) {
        self.veto = self.veto.filter(|_| self.proven.is_reached_by(self.saved.as_deref()));
        self.tail.take_if(|tail| Some(tail.stamp.epoch) < self.veto);
    }

    pub fn add_facts(&mut self, facts: &[Fact]) {
        self.facts.reserve_exact(facts.len());
        self.facts.extend(facts);
        // This sort merges the two runs in one pass.
        self.facts.sort();
        self.facts.dedup_by(|later, kept| match (*later, *kept) {
            // The highest mark of a kind covers them all.
            (Fact::Fee(_), Fact::Fee(_))
            | (Fact::KeepUntil(_), Fact::KeepUntil(_))
            | (Fact::Label { .. }, Fact::Label { .. })
            | (Fact::Doubt(_), Fact::Doubt(_)) => {
                *kept = *later;
                true
            }
            (Fact::HeldClose(one), Fact::HeldClose(other)) => {
                *kept = Fact::HeldClose(one.merged(other));
                true
            }
            (later, kept) => later == kept,
        });
    }

    pub(crate) fn drop_spent_facts(&mut self) {
        let revoked = self.saved.as_ref().map_or(0, |state| state.revocations.count());
        let mut live =
            if self.preimages().next().is_some() { self.live_hashes() } else { FxHashSet::default() };
        // The close has shown these, so their HTLCs may be in a state that this record has yet to reach.
        live.extend(self.facts.iter().filter_map(|fact| match fact {
            Fact::Claimed(hash) | Fact::PartlyPaid(hash) => Some(*hash),
            _ => None,
        }));
        let is_behind = self
            .facts
            .iter()
            .any(|fact| matches!(fact, Fact::KeepUntil(count) if self.saved_count() < *count));
        self.facts.retain(|fact| match fact {
            Fact::Revocation(revocation) => revocation.number >= revoked,
            Fact::Preimage(preimage) => is_behind || live.contains(&preimage.hash()),
            Fact::KeepUntil(_) => is_behind,
            Fact::EndedOffer(_) => false,
            _ => true,
        });
    }

    pub fn ended_offers(&self) -> EndedOffers {
        let place = |fact: &Fact| if let Fact::EndedOffer(place) = fact { Some(*place) } else { None };
        let last = self.facts.iter().rev().take_while(|fact| **fact >= Fact::EndedOffer(0));
        EndedOffers(last.filter_map(place).collect())
    }

    /// Keeps the highest of everything and the union of facts. It never lifts a seal.
    pub fn merge(&mut self, other: &Self) {
        if self.pruned || other.pruned {
            let lasting = self.lasting_facts_with(other);
            let story = self.story.fuller(&other.story, self.origin().merged(other.origin()));
            *self = Self { story, ..Self::tombstone(self.id) };
            self.add_facts(&lasting);
            self.facts.shrink_to_fit();
            return;
        }
        self.proven = self.proven.merged(other.proven);
        self.proven = self.proven.merged(self.shares.merge(&other.shares));
        self.first_bids.merge(&other.first_bids);
        // The deltas go with the newest state. Where that is the same, either's are right for it.
        let progress = |record: &Self| (record.saved_count(), record.tail.as_ref().map(|tail| tail.stamp));
        if (progress(other), &self.expiry_deltas) > (progress(self), &other.expiry_deltas) {
            self.expiry_deltas.clone_from(&other.expiry_deltas);
        }
        self.displaced = self.displaced.merged(other.displaced);
        let held = Vec::from_iter(self.states().cloned());
        let order = other.saved_count().cmp(&self.saved_count());
        match order {
            Ordering::Greater => {
                (self.saved, self.tail, self.veto, self.past_htlcs) =
                    (other.saved.clone(), other.tail.clone(), other.veto, other.past_htlcs);
                self.past_rows = other.past_rows;
            }
            Ordering::Equal => {
                let tails = other.tail.iter().chain(&self.tail);
                self.tail = tails.max_by_key(|tail| (tail.stamp, tail.checked)).cloned();
                self.veto = self.veto.max(other.veto);
            }
            Ordering::Less => {}
        }
        self.apply_veto();
        if let Some(theirs) = &other.seal {
            self.merge_seal(theirs);
        }
        self.keep_accepted(held.iter().chain(other.states()));
        self.shares.drop_reached(self.saved.as_deref());
        // Only a later saved state can make a fact useless, so those of the record that is ahead all stay.
        let mut ahead = other.facts.clone();
        if order != Ordering::Greater {
            mem::swap(&mut ahead, &mut self.facts);
        }
        if order != Ordering::Equal {
            self.drop_spent_facts();
        }
        self.add_facts(&ahead);
    }

    pub fn is_changed_by(&self, other: &Self) -> bool {
        other.saved_count() > self.saved_count() || {
            let mut merged = self.clone();
            merged.merge(other);
            merged != *self
        }
    }

    pub fn merge_seal(&mut self, theirs: &Seal) {
        self.seal =
            Some(Arc::new(self.seal.as_ref().map_or_else(|| theirs.clone(), |mine| mine.merged(theirs))));
    }
}
