//! What the writer remembers of each channel it has touched under its epoch.

use std::{mem, sync::Arc, time::Duration};

use channel::{ChannelName, Digest, Step, Update};
use rustc_hash::FxHashMap;
use signer::Receipt;

use super::link::Link;
use crate::{Position, Request, Time, read_ahead};

/// A receipt mostly travels with the channel's next fact or update. This is how long it waits for one.
const SETTLE_AFTER: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
struct Tip {
    /// The newest saved update. `None` for a channel that is not open.
    position: Option<Position>,
    /// The replicas have not been sent its receipt yet.
    untold: bool,
    /// Its commitment of ours, where this writer saved it. A step with another cannot be a repeat.
    holder_number: Option<u64>,
    /// The replica that checked it, and so has the next commitment's point at hand.
    checker: Option<u8>,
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

    pub fn read_ahead(&self, channels: &[ChannelName]) {
        let tips: Vec<&Tip> =
            channels.iter().filter_map(|channel| self.tips.get(channel).map(Box::as_ref)).collect();
        tips.into_iter().for_each(read_ahead::whole);
    }

    pub fn set(&mut self, channel: ChannelName, position: Option<Position>) {
        self.tips.entry(channel).or_default().position = position;
    }

    pub fn forget_if_unopened(&mut self, channel: ChannelName) {
        if self.tips.get(&channel).is_some_and(|tip| tip.position.is_none()) {
            self.forget(channel);
        }
    }

    pub fn forget(&mut self, channel: ChannelName) {
        self.tips.remove(&channel);
    }

    /// Numbers a step. The newest step sent again becomes the same update, and so gets the same answer.
    pub fn place(&mut self, channel: ChannelName, step: Step) -> (Arc<Update>, Option<Receipt>) {
        let Some(Tip { position: Some(tip), holder_number, .. }) = self.tips.get(&channel).map(Box::as_ref)
        else {
            return (Arc::new(Update { channel, seq: 0, previous: Digest::NONE, step }), None);
        };
        let may_repeat = holder_number.is_none() || *holder_number == holder_number_of(&step);
        let again = Update { channel, seq: tip.seq, previous: tip.previous, step };
        let update = if may_repeat && again.digest() == tip.digest {
            again
        } else {
            Update { seq: tip.seq + 1, previous: tip.digest, ..again }
        };
        (Arc::new(update), self.take_receipt(channel))
    }

    /// Whether the channel is known not to stand at update `follows`, nor at this very step after it.
    pub fn rules_out(&self, channel: ChannelName, follows: u64, step: &Step) -> bool {
        let Some(tip) = self.tips.get(&channel) else { return false };
        let Some(Position { seq, digest, previous, .. }) = tip.position else { return true };
        match i128::from(seq) - i128::from(follows) {
            // A read may have shown the caller a tail that too few replicas held for this writer to find.
            -1 | 0 => false,
            1 => Update { channel, seq, previous, step: step.clone() }.digest() != digest,
            _ => true,
        }
    }

    /// Whether [`Tips::place`] found it to be a repeat.
    pub fn is_saved(&self, update: &Update) -> bool {
        let position = self.tips.get(&update.channel).and_then(|tip| tip.position.as_ref());
        position.is_some_and(|saved| saved.seq == update.seq)
    }

    pub fn take_receipt(&mut self, channel: ChannelName) -> Option<Receipt> {
        let tip = self.tips.get_mut(&channel)?;
        tip.untold = false;
        Some(tip.position.as_ref()?.receipt)
    }

    pub fn checker(&self, channel: ChannelName) -> Option<u8> {
        self.tips.get(&channel)?.checker
    }

    /// Records a saved update.
    pub fn advance(
        &mut self,
        now: Time,
        update: &Update,
        digest: Digest,
        receipt: Receipt,
        checker: Option<u8>,
    ) {
        let tip = self.tips.entry(update.channel).or_default();
        let (seq, previous) = (update.seq, update.previous);
        tip.position = Some(Position { seq, digest, previous, receipt });
        (tip.untold, tip.holder_number) = (true, holder_number_of(&update.step));
        tip.checker = checker;
        if self.untold.is_empty() {
            self.settle_at = now + SETTLE_AFTER;
        }
        self.untold.push(update.channel);
    }

    /// For a replica that has missed the channel's receipt.
    pub fn tell_again(&mut self, channel: ChannelName) {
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
