//! A client's order to close, and what the client may be told at each stage.

use std::sync::Arc;

use channel::{ChannelState, Closing};

use super::core::Core;
use crate::{
    Answer, Channel, Epoch, Intent, Operation, Refusal,
    job::{ReplyTo, Work},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// A look that began before it came may show a state from before the client's last update.
    New,
    LookedFor,
    /// A seal has gone out on its account, so "nothing changed" would be untrue.
    ActedOn,
    /// Three replicas have flushed its intent. The certificate does not say so: it may be a rival's.
    Sealed,
}

pub(super) struct Order {
    pub reply: ReplyTo,
    pub stage: Stage,
    /// `None` for an operator's.
    writer: Option<Epoch>,
    within_blocks: u32,
    closing: Option<Arc<Closing>>,
}

impl Order {
    pub fn new(
        reply: ReplyTo,
        writer: Option<Epoch>,
        within_blocks: u32,
        closing: Option<Arc<Closing>>,
    ) -> Self {
        Self { reply, stage: Stage::New, writer, within_blocks, closing }
    }

    pub fn reach(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
    }

    /// What to seal for, given the state that would be frozen. With `None` the client has been answered.
    pub fn intent(&self, core: &mut Core, state: Option<&ChannelState>) -> Option<Intent> {
        if self.closing.is_some() && !core.signer.is_sweep_agreed() {
            self.refuse(core, Refusal::NoMajority);
            return None;
        }
        // One of the majority that was just read has heard of any node that had taken over by then.
        if core.is_fenced(self.writer) {
            core.answer_now(self.reply, core.superseded());
            return None;
        }
        let terms = state.zip(self.closing.as_ref());
        if let Some(why) = terms.and_then(|(state, closing)| core.signer.check_closing(state, closing).err())
        {
            self.refuse(core, Refusal::BadClosing(why));
            return None;
        }
        let cooperative = self.closing.is_some();
        let Some(height) = core.height.for_deadline(core.now, cooperative) else {
            core.answer_now(self.reply, Answer::Behind);
            return None;
        };
        let marked = self.within_blocks.checked_sub(Operation::UNORDERED);
        let unordered =
            marked.filter(|blocks| *blocks <= u32::from(u16::MAX) && self.writer.is_some() && !cooperative);
        Some(match (height, unordered) {
            // An intent cannot be both undated and unasked.
            (0, _) => Intent::undated(unordered.unwrap_or(self.within_blocks)),
            (_, Some(blocks)) => Intent::unasked(height.saturating_add(blocks)),
            (_, None) => Intent::ordered(cooperative, height.saturating_add(self.within_blocks)),
        })
    }

    pub fn refuse(&self, core: &mut Core, refusal: Refusal) {
        let answer = if self.stage >= Stage::ActedOn { Answer::Behind } else { Answer::Refused(refusal) };
        core.answer_now(self.reply, answer);
    }

    pub fn is_met_by(&self, record: &Channel) -> bool {
        record.pruned || (self.stage == Stage::Sealed && record.frozen().is_some())
    }

    pub fn confirm(self, core: &mut Core, record: &Arc<Channel>) {
        let holder_number = record.frozen().and_then(|(state, _)| state.holder_number());
        match self.closing {
            Some(closing) => core.work(self.reply, Work::SignClosing { record: record.clone(), closing }),
            None => core.answer(self.reply, Answer::Frozen { holder_number, signature: None }),
        }
    }
}
