//! What the operator may decide.

use channel::NodeId;
use quorum::{Answer, Decision, Promises};

use super::Replica;
use crate::job::ReplyTo;

impl Replica {
    /// A decision that does not apply changes nothing, which the status in the answer shows.
    pub(super) fn decide(&mut self, reply: ReplyTo, decision: Decision) {
        let core = &mut self.core;
        match decision {
            Decision::Replace { run } if run == core.run && core.is_lost() => core.recovery.replace(),
            Decision::Attest { run } if run == core.run => core.recovery.attest(),
            Decision::Replace { .. } | Decision::Attest { .. } => {}
            Decision::Drain { generation } => self.moves.drain(generation),
            Decision::Exclude(absent) => self.exclusion.order(absent, core.now),
            Decision::RemoveNode(node) if node == NodeId::FIRST || core.recovery.is_unborn() => {}
            Decision::RemoveNode(node) => core.raise_promises(node, Promises::REMOVED),
        }
        let status = Box::new(self.status(self.core.now));
        self.core.answer(reply, Answer::Status(status));
    }
}
