//! A few bytes that tell whether a peer's record is worth copying.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, Digest};

use crate::{Ballot, Channel, Fact, Intent, Stamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub id: ChannelName,
    saved_count: u64,
    tail: Option<Stamp>,
    /// The counterparty's commitments below this number are revoked, by updates or by facts.
    revoked: u64,
    /// Tells apart two histories that have come equally far, or is 0.
    saved_digest: u32,
    /// The low bits of the highest commitment of ours ever accepted. A tail with a lower stamp may have it.
    accepted: u16,
    /// A hash of the facts that `revoked` does not cover, of what is proven or displaced, the veto, kept shares, the first bids and the story, or 0.
    other_facts: u32,
    seal: Option<Box<SealSummary>>,
    pruned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SealSummary {
    ballot: Ballot,
    intent: Intent,
    choice: Option<(bool, Ballot)>,
}

impl Summary {
    pub fn of(record: &Channel) -> Self {
        let mut revoked = record.saved.as_ref().map_or(0, |state| state.revocations.count());
        // The ended offers go with the saved state.
        let mut others = &record.facts[..record.facts.partition_point(|fact| *fact < Fact::EndedOffer(0))];
        while let [Fact::Revocation(revocation), rest @ ..] = others
            && revocation.number <= revoked
        {
            revoked = revoked.max(revocation.number.saturating_add(1));
            others = rest;
        }
        let marks = (
            record.proven,
            record.displaced,
            record.veto,
            record.shares.kept(),
            Some(&record.story).filter(|it| !it.is_empty()),
        );
        let has_more = !others.is_empty() || marks != Default::default() || !record.first_bids.is_empty();
        let digest = has_more.then(|| Digest::of(&(others, marks, &record.first_bids)));
        let hash = |Digest([a, b, c, d, ..])| u32::from_be_bytes([a, b, c, d]);
        // Once that is known, the two histories need meet no more.
        let saved = record.saved.as_ref().filter(|_| !record.is_forked());
        Self {
            id: record.id,
            saved_count: record.saved_count(),
            tail: record.tail.as_ref().map(|tail| tail.stamp),
            revoked,
            saved_digest: saved.map_or(0, |state| hash(state.digest)),
            accepted: record.accepted().revoked_count as u16,
            other_facts: digest.map_or(0, hash),
            seal: record.seal.as_ref().map(|seal| {
                let choice = seal.choice.as_ref().map(|choice| choice.rank());
                Box::new(SealSummary { ballot: seal.ballot, intent: seal.intent, choice })
            }),
            pruned: record.pruned,
        }
    }

    /// Stands for any record with this many saved updates.
    pub fn reaching(id: ChannelName, saved_count: u64) -> Self {
        Self { id, saved_count, ..Self::default() }
    }

    pub fn is_sealed(&self) -> bool {
        self.seal.is_some()
    }

    /// Saved or not.
    pub fn update_count(&self) -> u64 {
        self.saved_count.saturating_add(self.tail.is_some().into())
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_count
    }

    /// As if the record had no facts but revocations.
    pub fn without_other_facts(&self) -> Self {
        Self { other_facts: 0, ..self.clone() }
    }

    /// Whether the record summarised may hold something that `mine` lacks. It errs only towards yes.
    pub fn adds_to(&self, mine: &Self) -> bool {
        let seal_adds = match (&self.seal, &mine.seal) {
            (Some(theirs), Some(mine)) => {
                theirs.ballot > mine.ballot
                    || theirs.choice > mine.choice
                    || !mine.intent.covers(theirs.intent)
                    || theirs.intent.cause < mine.intent.cause
            }
            (theirs, _) => theirs.is_some(),
        };
        let facts_add = self.other_facts != 0 && self.other_facts != mine.other_facts;
        if mine.pruned {
            return self.pruned && facts_add;
        }
        let is_of_another_history = self.saved_count == mine.saved_count
            && self.saved_digest != mine.saved_digest
            && self.saved_digest.min(mine.saved_digest) != 0;
        self.pruned
            || is_of_another_history
            || (self.saved_count, self.tail) > (mine.saved_count, mine.tail)
            || self.revoked > mine.revoked
            || self.accepted.wrapping_sub(mine.accepted).cast_signed() > 0
            || facts_add
            || seal_adds
    }
}
