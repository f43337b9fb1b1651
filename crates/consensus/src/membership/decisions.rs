//! What the operator may decide.

use channel::NodeId;
use quorum::{Answer, Decision, Doubt, Fact, Promises};

use crate::{Replica, job::ReplyTo, trust::marks};

impl Replica {
    /// A decision that does not apply changes nothing, which the status in the answer shows.
    pub(crate) fn decide(&mut self, reply: ReplyTo, decision: Decision) {
        let core = &mut self.core;
        match decision {
            Decision::Replace { run } | Decision::Attest { run } | Decision::Dismiss { run }
                if run != core.run => {}
            Decision::Replace { .. } if !core.is_lost() => {}
            Decision::Replace { .. } => core.trusted.change_doubt(|doubt| doubt.is_replaced = true),
            Decision::Attest { .. } => marks::attest(core),
            Decision::Dismiss { .. } => self.dismiss_contest(),
            Decision::Drain { generation } => self.moves.drain(generation),
            Decision::Exclude(absent) => self.exclusion.order(absent, core.now),
            Decision::RemoveNode(node) if node == NodeId::FIRST || self.unborn.is_some() => {}
            Decision::RemoveNode(node) => core.raise_promises(node, Promises::REMOVED),
            Decision::FreeValues(node) => crate::serve::values::free_if_removed(core, node),
            Decision::LiftDoubt(channel) if !core.record(channel).exists() => {}
            Decision::LiftDoubt(channel) => {
                crate::serve::facts::keep(core, channel, vec![Fact::Doubt(Doubt::Lifted)])
            }
        }
        let status = Box::new(self.status(self.core.now));
        self.core.answer(reply, Answer::Status(status));
    }
}
