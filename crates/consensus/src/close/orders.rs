//! A client's order to close, and what the client may be told at each stage.

use std::sync::Arc;

use channel::ChannelState;
use quorum::{Answer, Cause, Channel, CloseKind, Head, Intent, OperatorName, Refusal};

use crate::{
    core::Core,
    job::{ReplyTo, Work},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// A look that began before it came may show a state from before the client's last update.
    New,
    LookedFor,
    /// A seal has gone out on its account, so "nothing changed" would be untrue.
    ActedOn,
    /// Three replicas have flushed its intent. The certificate does not say so: it may be a rival's.
    Sealed,
}

pub(crate) struct Order {
    pub reply: ReplyTo,
    pub stage: Stage,
    asker: Head,
    within_blocks: u32,
    kind: CloseKind,
    cause: Cause,
}

impl Order {
    /// `operator` and the node in `asker` are from the certificate.
    pub fn new(
        reply: ReplyTo,
        asker: Head,
        within_blocks: u32,
        kind: CloseKind,
        operator: Option<OperatorName>,
    ) -> Self {
        let cause = match (asker.node, &kind) {
            (None, _) => operator.map_or(Cause::Unknown, Cause::Operator),
            (Some(_), CloseKind::Unasked) => Cause::NodeForPeer,
            (Some(_), _) => Cause::Node,
        };
        Self { reply, stage: Stage::New, asker, within_blocks, kind, cause }
    }

    pub fn reach(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
    }

    /// What to seal for, given the state that would be frozen. With `None` the client has been answered.
    pub fn intent(&self, core: &mut Core, state: Option<&ChannelState>) -> Option<Intent> {
        let cooperative = self.kind.closing().is_some();
        if cooperative && !core.signer.is_sweep_agreed() {
            self.refuse(core, Refusal::NoMajority);
            return None;
        }
        // One of the majority that was just read has heard of any removal or takeover that had ended by then.
        if let Some(refusal) = core.refusal_if_removed(self.asker.node) {
            self.refuse(core, refusal);
            return None;
        }
        if core.is_fenced(self.reply.node, self.asker.writer) {
            core.answer_now(self.reply, core.superseded(self.reply.node));
            return None;
        }
        let terms = state.zip(self.kind.closing());
        if let Some(why) = terms.and_then(|(state, closing)| core.signer.check_closing(state, closing).err())
        {
            self.refuse(core, Refusal::BadClosing(why));
            return None;
        }
        let Some(height) = core.height.for_deadline(core.now, cooperative) else {
            core.answer_now(self.reply, Answer::Behind);
            return None;
        };
        let intent = self.kind.within(self.within_blocks).because(self.cause);
        Some(if height == 0 { intent } else { intent.dated(height) })
    }

    pub fn refuse(&self, core: &mut Core, refusal: Refusal) {
        let answer = if self.stage >= Stage::ActedOn { Answer::Behind } else { Answer::Refused(refusal) };
        core.answer_now(self.reply, answer);
    }

    pub fn is_met_by(&self, record: &Channel) -> bool {
        record.pruned || (self.stage == Stage::Sealed && record.frozen().is_some())
    }

    pub fn confirm(self, core: &mut Core, record: &Arc<Channel>) {
        let holder_number = record.frozen_number();
        match self.kind.closing().cloned() {
            Some(closing) => core.work(self.reply, Work::SignClosing { record: record.clone(), closing }),
            None => core.answer(self.reply, Answer::Frozen { holder_number, signature: None }),
        }
    }
}
