//! What the operator may decide, and what a replica shows the operator to decide by.

use channel::NodeId;
use quorum::{Answer, Decision, Promises, RecoveryStatus, Time};

use super::{Replica, rejoin_quorum::Lack};
use crate::job::ReplyTo;

const FORKS_NAMED: usize = 10;

impl Replica {
    /// A decision that does not apply changes nothing, which the status in the answer shows.
    pub(super) fn decide(&mut self, reply: ReplyTo, decision: Decision) {
        let core = &mut self.core;
        match decision {
            Decision::Replace { run } => core.is_replaced |= run == core.run && core.is_lost(),
            Decision::Attest { run } => core.is_unwitnessed &= run != core.run,
            Decision::Exclude(absent) => self.exclusion.order(absent, core.now),
            Decision::RemoveNode(node) if node == NodeId::FIRST || self.unborn.is_some() => {}
            Decision::RemoveNode(node) => core.raise_promises(node, Promises::REMOVED),
        }
        let status = Box::new(self.status(self.core.now));
        self.core.answer(reply, Answer::Status(status));
    }

    pub(super) fn recovery_status(&self, now: Time) -> RecoveryStatus {
        let core = &self.core;
        RecoveryStatus {
            run: Some(core.run),
            awaits_replace: core.lack == Some(Lack::Replacement) && core.is_lost() && !core.is_replaced,
            is_replaced: core.is_replaced,
            is_unwitnessed: core.is_unwitnessed && !core.image.meta.blank,
            twins: self.twins.known(core, now),
            strangers: self.strangers.iter().collect(),
            behind: core.image.meta.tripwire.tripped().map(|loss| loss.channel.id.0),
            outdated_channels: core.census.outdated,
            forked_channels: core.census.forked.len() as u64,
            first_forked: core.census.forked.iter().take(FORKS_NAMED).map(|id| id.id.0).collect(),
            proof_wait_ms: self.proof_wait.left().map(|left| left.as_millis() as u64),
        }
    }
}
