//! What the writer remembers of each channel it has touched under its epoch.

use std::{mem, time::Duration};

use channel::{ChannelName, Digest, Step, Update};
use quorum::{Position, ReplicaSet, Request, Time};
use rustc_hash::FxHashMap;
use signer::Receipt;

use super::link::Link;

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
    /// All five had none, or this writer has saved a veto or an update in its place.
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
}

/// Where a step belongs.
pub(super) enum Placed {
    New(Update),
    /// It is the newest saved update, and saving it again gives its answer.
    Repeat(Update),
    OutOfOrder,
}

#[derive(Default)]
pub(super) struct Tips {
    tips: FxHashMap<ChannelName, Box<Tip>>,
    untold: Vec<ChannelName>,
    settle_at: Time,
}

impl Tips {
    pub fn knows(&self, channel: ChannelName) -> bool {
        self.tips.contains_key(&channel)
    }

    pub fn set(&mut self, channel: ChannelName, position: Option<Position>, certainty: Certainty) {
        self.tips.insert(channel, Box::new(Tip { position, certainty, ..Tip::default() }));
    }

    pub fn position(&self, channel: ChannelName) -> Option<&Position> {
        self.tips.get(&channel)?.position.as_ref()
    }

    pub fn certainty(&self, channel: ChannelName) -> Certainty {
        self.tips.get(&channel).map(|tip| tip.certainty).unwrap_or_default()
    }

    pub fn note_vetoed(&mut self, channel: ChannelName) {
        self.tips.entry(channel).and_modify(|tip| tip.certainty = Certainty::Decided);
    }

    pub fn forget_if_unopened(&mut self, channel: ChannelName) {
        if self.tips.get(&channel).is_some_and(|tip| tip.position.is_none()) {
            self.forget(channel);
        }
    }

    pub fn forget(&mut self, channel: ChannelName) {
        self.tips.remove(&channel);
    }

    /// Numbers a step that was built on update `follows`, if the caller says.
    pub fn place(&self, channel: ChannelName, follows: Option<u64>, step: Step) -> Placed {
        let Some(Tip { position: Some(tip), holder_number, .. }) = self.tips.get(&channel).map(Box::as_ref)
        else {
            let opening = Update { channel, seq: 0, previous: Digest::NONE, step };
            return if follows.is_none() { Placed::New(opening) } else { Placed::OutOfOrder };
        };
        let is_current = follows.is_none_or(|seq| seq == tip.seq);
        let is_in_place = is_current || follows == tip.seq.checked_sub(1);
        let may_repeat = holder_number.is_none() || *holder_number == holder_number_of(&step);
        let again = Update { channel, seq: tip.seq, previous: tip.previous, step };
        if may_repeat && is_in_place && again.digest() == tip.digest {
            return Placed::Repeat(again);
        }
        match is_current {
            true => Placed::New(Update { seq: tip.seq + 1, previous: tip.digest, ..again }),
            false => Placed::OutOfOrder,
        }
    }

    pub fn take_receipt(&mut self, channel: ChannelName) -> Option<Receipt> {
        let tip = self.tips.get_mut(&channel)?;
        tip.untold = false;
        Some(tip.position.as_ref()?.receipt)
    }

    /// Records an update that this writer has proposed and saved.
    pub fn advance(&mut self, update: &Update, position: Position) {
        let tip = self.tips.entry(update.channel).or_default();
        (tip.position, tip.certainty) = (Some(position), Certainty::Decided);
        tip.holder_number = holder_number_of(&update.step);
    }

    /// Sees to it that the replicas get the channel's receipt.
    pub fn tell_again(&mut self, channel: ChannelName) {
        if let Some(tip) = self.tips.get_mut(&channel).filter(|tip| !tip.untold) {
            tip.untold = true;
            self.untold.push(channel);
        }
    }

    /// For a new receipt, which after a lull would else leave at once, just ahead of the fact that could carry it.
    pub fn await_company(&mut self, now: Time) {
        if self.untold.is_empty() {
            self.settle_at = now + SETTLE_AFTER;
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
        for some in receipts.chunks(quorum::MAX_RECEIPTS) {
            match link.is_thrifty() {
                true => link.tell_later(ReplicaSet::ALL, link.now, &Request::Settle(some.to_vec())),
                false => link.tell_the_live(Request::Settle(some.to_vec())),
            }
        }
    }
}

pub(super) fn holder_number_of(step: &Step) -> Option<u64> {
    step.holder.as_ref().map(|holder| holder.commitment.number)
}
