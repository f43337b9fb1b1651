//! What the operator may decide, and what a replica shows the operator to decide by.

use channel::NodeId;

use super::{Replica, nodes, rejoin_quorum::Lack, setback};
use crate::{Answer, Decision, Promises, RecoveryStatus, Setback, SetbackStatus, Time, job::ReplyTo};

impl Replica {
    /// A decision that does not apply changes nothing, which the status in the answer shows.
    pub(super) fn decide(&mut self, reply: ReplyTo, decision: Decision) {
        let core = &mut self.core;
        match decision {
            Decision::Replace { run } => core.is_replaced |= run == core.run && core.image.meta.blank,
            Decision::Exclude(absent) => self.exclusion.order(absent, core.now),
            Decision::RemoveNode(node)
                if node != NodeId::FIRST && self.unborn.is_none() && nodes::may_have_many(core) =>
            {
                core.raise_promises(node, Promises::REMOVED)
            }
            Decision::RemoveNode(_) => {}
            Decision::AcceptLoss { setback } => setback::accept(core, setback),
        }
        let status = Box::new(self.status(self.core.now));
        self.core.answer(reply, Answer::Status(status));
    }

    pub(super) fn recovery_status(&self, now: Time) -> RecoveryStatus {
        let core = &self.core;
        let shown = |Setback { number, channel, returned, .. }| SetbackStatus {
            number,
            channel: channel.id.0,
            node: channel.node.0,
            returned: returned.iter().collect(),
        };
        RecoveryStatus {
            run: Some(core.run),
            awaits_replace: core.lack == Some(Lack::Replacement)
                && core.image.meta.blank
                && !core.is_replaced,
            is_replaced: core.is_replaced,
            twins: self.twins.known(core, now),
            strangers: self.strangers.iter().collect(),
            setback: core.image.meta.setback.filter(Setback::is_open).map(shown),
            outdated_channels: core.census.all.outdated,
        }
    }
}
