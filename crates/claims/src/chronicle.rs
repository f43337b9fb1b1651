//! The story of each closing channel, for the replica's log. No decision rests on it, and it holds no secret.

use std::collections::BTreeMap;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use channel::ChannelName;
use quorum::{Cause, Channel, Confirmed, ConfirmedClose, Origin, Spender};

use crate::engine::Engine;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// Told again if a cooperative close turns into a forced one.
    Frozen {
        cause: Origin,
        holder_number: Option<u64>,
        deadline: u32,
    },
    FundingSpent {
        by: Spender,
        txid: Txid,
        height: u32,
        /// The number of the commitment, if it is one.
        number: Option<u64>,
    },
    Confirmed(Confirmed),
    /// A reorg took this transaction out of the chain.
    Undone(Txid),
    /// The channel is pruned. All of this is from its tombstone, and `None` if that does not say.
    Resolved {
        by: Option<Spender>,
        swept_sat: Option<u64>,
        fees_sat: Option<u64>,
    },
}

#[derive(Default)]
pub(crate) struct Chronicle {
    stories: BTreeMap<ChannelName, Logged>,
}

#[derive(Default)]
struct Logged {
    /// Whether the freeze that was told is for a cooperative close.
    told_cooperative: Option<bool>,
    told_spend: Option<(Txid, u32, Spender)>,
    /// Our transactions, with their heights.
    told: BTreeMap<Txid, u32>,
}

impl Engine {
    /// The cause, if this is the first word of a forced close.
    pub fn forced_by(&self, id: ChannelName, milestone: &Milestone) -> Option<Cause> {
        match milestone {
            Milestone::Frozen { cause, .. } => cause.forced,
            // A channel that is frozen for a cooperative close needs no further freeze.
            Milestone::FundingSpent { by: Spender::Counterparty | Spender::Revoked, .. } => {
                let Origin { was_cooperative, forced } = self.channels.index.get(id)?.origin();
                (was_cooperative && forced.is_none()).then_some(Cause::FundingSpent)
            }
            _ => None,
        }
    }

    pub(crate) fn tell_of_record(&mut self, record: &Channel, is_from_disk: bool) {
        if record.pruned {
            return self.tell_outcome(record);
        }
        let (Some((state, _)), Some(seal)) = (record.frozen(), &record.seal) else { return };
        let story = self.chronicle.stories.entry(record.id).or_default();
        let is_cooperative = seal.intent.is_cooperative();
        if story.told_cooperative.is_some_and(|was_cooperative| is_cooperative || !was_cooperative) {
            return;
        }
        story.told_cooperative = Some(is_cooperative);
        if is_from_disk {
            return;
        }
        let cause = record.origin();
        let (holder_number, deadline) = (state.holder_number(), seal.intent.height());
        self.effects.milestones.push((record.id, Milestone::Frozen { cause, holder_number, deadline }));
    }

    fn tell_outcome(&mut self, tombstone: &Channel) {
        self.chronicle.stories.remove(&tombstone.id);
        if self.channels.index.get(tombstone.id).is_some() {
            let close = tombstone.story.unpack().map(|story| story.close);
            let outcome = Milestone::Resolved {
                by: close.map(|close| close.by),
                swept_sat: close.map(|close| close.swept_sat),
                fees_sat: close.and_then(|close| close.fees_sat),
            };
            self.effects.milestones.push((tombstone.id, outcome));
        }
    }

    pub(crate) fn tell_of_reorg(&mut self, fork: u32) {
        for (id, story) in &mut self.chronicle.stories {
            let close = story.told_spend.take_if(|(_, height, _)| *height > fork).map(|(txid, ..)| txid);
            let claims = story.told.extract_if(.., |_, height| *height > fork).map(|(txid, _)| txid);
            let undone = close.into_iter().chain(claims.filter(|txid| Some(*txid) != close));
            self.effects.milestones.extend(undone.map(|txid| (*id, Milestone::Undone(txid))));
        }
    }

    /// Tells whatever is new of a close, once it is known whose it is.
    pub(crate) fn tell_of_case(&mut self, id: ChannelName) {
        let Some(story) = self.channels.cases.get(&id).and_then(|case| case.story.as_ref()) else { return };
        let logged = self.chronicle.stories.entry(id).or_default();
        let ConfirmedClose { by, txid, height, number, .. } = story.close;
        let txid = Txid::from_byte_array(txid);
        if logged.told_spend.replace((txid, height, by)) != logged.told_spend {
            self.effects.milestones.push((id, Milestone::FundingSpent { by, txid, height, number }));
        }
        for confirmed in &story.transactions {
            if logged.told.insert(Txid::from_byte_array(confirmed.txid), confirmed.height).is_none() {
                self.effects.milestones.push((id, Milestone::Confirmed(*confirmed)));
            }
        }
    }
}
