//! Telling a new offer from the twin whose place it takes. Commitments give an HTLC no id.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelState, Commitment, Direction, Htlc, Side, Step, added};

/// The places, in the counterparty's newest commitment, of the offered HTLCs that the holder's has dropped since.
/// The counterparty's next one drops them too, so an equal HTLC there is a new offer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndedOffers(pub BTreeSet<u16>);

impl EndedOffers {
    /// Once `step` has followed `state`.
    pub fn after_in(&self, state: Option<&ChannelState>, step: &Step) -> Self {
        let ours = state.and_then(|state| Some(&state.holder.as_ref()?.commitment));
        self.after(ours, state.and_then(|state| Some(&state.counterparty.last()?.commitment)), step)
    }

    pub(crate) fn after(&self, ours: Option<&Commitment>, theirs: Option<&Commitment>, step: &Step) -> Self {
        let stays =
            |theirs: &&Commitment| step.commitment(Side::Counterparty).is_none_or(|new| new == *theirs);
        theirs.filter(stays).map(|theirs| self.with_those_of(step, ours, theirs)).unwrap_or_default()
    }

    /// The HTLCs of `theirs` that the counterparty's commitment in `step` can carry on.
    pub(crate) fn carried_on(
        &self,
        ours: Option<&Commitment>,
        theirs: &Commitment,
        step: &Step,
    ) -> Vec<Htlc> {
        match step.commitment(Side::Counterparty) {
            Some(new) if new.number > theirs.number => {
                self.with_those_of(step, ours, theirs).others_in(theirs)
            }
            _ => theirs.htlcs.to_vec(),
        }
    }

    fn others_in(&self, theirs: &Commitment) -> Vec<Htlc> {
        (0..)
            .zip(theirs.htlcs.iter())
            .filter(|(place, _)| !self.0.contains(place))
            .map(|(_, htlc)| *htlc)
            .collect()
    }

    fn with_those_of(&self, step: &Step, ours: Option<&Commitment>, theirs: &Commitment) -> Self {
        let mut ended = self.clone();
        let Some((old, new)) = ours.zip(step.commitment(Side::Holder)) else { return ended };
        let mut dropped = added(&new.htlcs, &old.htlcs);
        dropped.retain(|htlc| htlc.direction == Direction::Offered);
        if dropped.is_empty() {
            return ended;
        }
        // One that has left the counterparty's already must not stand for its twin there.
        let mut spare = added(&new.htlcs, &self.others_in(theirs));
        spare = added(&added(&dropped, &spare), &spare);
        let mut counts = rustc_hash::FxHashMap::<Htlc, usize>::default();
        spare.into_iter().for_each(|htlc| *counts.entry(htlc).or_default() += 1);
        for (place, htlc) in (0..).zip(theirs.htlcs.iter()) {
            if let Some(count @ 1..) = counts.get_mut(htlc) {
                *count -= usize::from(ended.0.insert(place));
            }
        }
        ended
    }
}
