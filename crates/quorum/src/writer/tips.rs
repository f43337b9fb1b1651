//! What the writer remembers of each channel it has touched under its epoch.

use std::{mem, sync::Arc, time::Duration};

use channel::{ChannelId, ChannelState, Digest, Step, Update};
use rustc_hash::FxHashMap;
use signer::Receipt;

use super::link::Link;
use crate::{Position, Request, Time};

/// A receipt mostly travels with the channel's next fact or update. This is how long it waits for one.
const SETTLE_AFTER: Duration = Duration::from_millis(5);

/// Whether replicas that this writer has not heard may hold an earlier writer's update after the tip.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Certainty {
    /// Only the first three answers were waited for.
    #[default]
    Unasked,
    /// Some replica did not answer in time.
    Doubtful,
    /// All five had none, or this writer has saved an update in its place.
    Decided,
}

#[derive(Default)]
struct Tip {
    /// The newest saved update. `None` for a channel that is not open.
    position: Option<Position>,
    certainty: Certainty,
    /// The replicas have not been sent its receipt yet.
    untold: bool,
    /// Its commitment of ours, where this writer saved it. A step with another cannot be a repeat.
    holder_number: Option<u64>,
    /// Until this writer saves a new step of a caller's.
    inherited: Option<Box<Inherited>>,
}

/// The channel as this writer found it. The tip is either `position`, or this writer's filler after it.
struct Inherited {
    position: Position,
    /// Fetched only for a filler or a refusal.
    state: Option<Arc<ChannelState>>,
    /// A read has shown the filler. Until then, a caller that names its `seq` means some other update.
    is_filler_shown: bool,
}

/// Where a step belongs.
pub(super) enum Placed {
    New(Update),
    /// It is saved already, as `seq`. Saving `update` again gives its answer.
    Repeat {
        update: Update,
        seq: u64,
    },
    OutOfOrder,
}

#[derive(Default)]
pub(super) struct Tips {
    tips: FxHashMap<ChannelId, Box<Tip>>,
    untold: Vec<ChannelId>,
    settle_at: Time,
}

impl Tips {
    pub fn knows(&self, channel: ChannelId) -> bool {
        self.tips.contains_key(&channel)
    }

    pub fn set(&mut self, channel: ChannelId, position: Option<Position>, certainty: Certainty) {
        let inherited = position
            .clone()
            .map(|position| Inherited { position, state: None, is_filler_shown: false }.into());
        self.tips.insert(channel, Box::new(Tip { position, certainty, inherited, ..Tip::default() }));
    }

    pub fn position(&self, channel: ChannelId) -> Option<&Position> {
        self.tips.get(&channel)?.position.as_ref()
    }

    /// No filler can take the place of an opening, so a majority's word must do for a channel that is not open.
    pub fn certainty(&self, channel: ChannelId) -> Certainty {
        match self.tips.get(&channel) {
            Some(tip) if tip.position.is_none() => Certainty::Decided,
            tip => tip.map(|tip| tip.certainty).unwrap_or_default(),
        }
    }

    /// Whether an earlier writer's filler could hide that a step is saved.
    pub fn lacks_state(&self, channel: ChannelId) -> bool {
        let inherited = self.tips.get(&channel).and_then(|tip| tip.inherited.as_ref());
        inherited.is_some_and(|inherited| inherited.state.is_none())
    }

    pub fn keep_state(&mut self, state: Arc<ChannelState>) {
        if let Some(inherited) = self.inherited(state.id) {
            inherited.state = Some(state);
        }
    }

    pub fn note_shown(&mut self, channel: ChannelId) {
        let seq = self.position(channel).map(|tip| tip.seq);
        if let Some(inherited) = self.inherited(channel) {
            inherited.is_filler_shown = seq > Some(inherited.position.seq);
        }
    }

    /// The update that changes nothing, and takes the place after the tip.
    pub fn filler(&self, channel: ChannelId) -> Option<Update> {
        let state = self.tips.get(&channel)?.inherited.as_ref()?.state.as_deref()?;
        Some(Update::after(channel, Some(state), state.idle_step()))
    }

    fn inherited(&mut self, channel: ChannelId) -> Option<&mut Inherited> {
        self.tips.get_mut(&channel)?.inherited.as_deref_mut()
    }

    pub fn forget_if_unopened(&mut self, channel: ChannelId) {
        if self.tips.get(&channel).is_some_and(|tip| tip.position.is_none()) {
            self.forget(channel);
        }
    }

    pub fn forget(&mut self, channel: ChannelId) {
        self.tips.remove(&channel);
    }

    /// Numbers a step that was built on update `follows`, if the caller says.
    pub fn place(&self, channel: ChannelId, follows: Option<u64>, step: Step) -> Placed {
        let Some(Tip { position: Some(tip), holder_number, inherited, .. }) =
            self.tips.get(&channel).map(Box::as_ref)
        else {
            let opening = Update { channel, seq: 0, previous: Digest::NONE, step };
            return if follows.is_none() { Placed::New(opening) } else { Placed::OutOfOrder };
        };
        let at = |position: &Position, step| Update {
            channel,
            seq: position.seq,
            previous: position.previous,
            step,
        };
        let base = inherited.as_ref().map_or(tip, |inherited| &inherited.position);
        let state = inherited.as_ref().and_then(|inherited| inherited.state.as_deref());
        let is_filler_shown = inherited.as_ref().is_some_and(|inherited| inherited.is_filler_shown);
        let is_current = follows.is_none_or(|seq| seq == base.seq || seq == tip.seq && is_filler_shown);
        let claimed = if step.open.is_some() { Some(0) } else { follows.and_then(|seq| seq.checked_add(1)) };

        let may_repeat = holder_number.is_none() || *holder_number == holder_number_of(&step);
        let again = at(base, step);
        // A filler may have come between a step and the update that it followed.
        let is_in_place =
            is_current || claimed.is_some_and(|seq| matches!(base.seq.checked_sub(seq), Some(0 | 1)));
        if may_repeat && is_in_place && again.digest() == base.digest {
            let filler = state.filter(|_| tip.seq > base.seq).map(|state| at(tip, state.idle_step()));
            return Placed::Repeat {
                update: filler.unwrap_or(again),
                seq: base.seq.max(follows.unwrap_or(0)),
            };
        }
        // Earlier writers' fillers hide the digest of the node's newest step, but not its contents. An update that
        // looks like a filler is known to be one only if this step had brought that commitment already.
        if let Some((state, seq)) = state.zip(claimed.filter(|seq| *seq < base.seq))
            && state.is_unchanged_by(&again.step)
            && again.step.holder == state.holder
            && at(base, state.idle_step()).digest() == base.digest
        {
            return Placed::Repeat { update: at(tip, state.idle_step()), seq };
        }
        match is_current {
            true => Placed::New(Update { seq: tip.seq + 1, previous: tip.digest, ..again }),
            false => Placed::OutOfOrder,
        }
    }

    pub fn take_receipt(&mut self, channel: ChannelId) -> Option<Receipt> {
        let tip = self.tips.get_mut(&channel)?;
        tip.untold = false;
        Some(tip.position.as_ref()?.receipt)
    }

    /// Records an update that this writer has proposed and saved.
    pub fn advance(&mut self, update: &Update, position: Position, is_filler: bool) {
        let tip = self.tips.entry(update.channel).or_default();
        (tip.position, tip.certainty) = (Some(position), Certainty::Decided);
        if !is_filler {
            (tip.holder_number, tip.inherited) = (holder_number_of(&update.step), None);
        }
    }

    /// Sees to it that the replicas get the channel's receipt.
    pub fn tell_again(&mut self, channel: ChannelId) {
        if let Some(tip) = self.tips.get_mut(&channel).filter(|tip| !tip.untold) {
            tip.untold = true;
            self.untold.push(channel);
        }
    }

    pub fn next_due(&self) -> Time {
        if self.untold.is_empty() { Time::MAX } else { self.settle_at }
    }

    /// Tells the replicas which tails are saved, so that they need never check those.
    pub fn settle(&mut self, link: &mut Link) {
        if link.now < self.settle_at {
            return;
        }
        self.settle_at = link.now + SETTLE_AFTER;
        let mut receipts = Vec::new();
        for channel in mem::take(&mut self.untold) {
            if self.tips.get(&channel).is_some_and(|tip| tip.untold) {
                receipts.extend(self.take_receipt(channel).map(|receipt| (channel, receipt)));
            }
        }
        if !receipts.is_empty() {
            link.tell_the_live(Request::Settle(receipts));
        }
    }
}

pub(super) fn holder_number_of(step: &Step) -> Option<u64> {
    step.holder.as_ref().map(|holder| holder.commitment.number)
}
