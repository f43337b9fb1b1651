//! The open suspicions, and whose closes each holds.

use std::collections::BTreeMap;

use channel::{ChannelName, NodeId};
use quorum::{Proven, Time};

/// Past this only a node's first proof is kept. The sender of any other asks again.
const MAX_SUSPICIONS: usize = 1024;

/// The proofs that this replica's records do not reach, and that no look has settled yet.
#[derive(Default)]
pub(crate) struct Suspicions {
    pub(super) open: BTreeMap<ChannelName, Suspicion>,
    /// The nodes of which one has come to nothing.
    pub(super) discredited_until: BTreeMap<NodeId, Time>,
    /// Until then no discredit counts. A store that has just rejoined may be an old image, which honest proofs find lagging.
    pub(super) wary_until: Time,
}

pub(super) struct Suspicion {
    pub(super) proven: Proven,
    pub(super) stage: Stage,
    pub(super) holds: Holds,
}

/// Whose closes wait for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holds {
    EveryNode,
    OwnNode,
}

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Due(Time),
    /// A look says nothing about a proof that came after it began.
    LookingFor(Proven),
}

impl Suspicions {
    pub(super) fn raise(&mut self, id: ChannelName, proven: Proven, now: Time) {
        let is_first = self.open.range(id.node.channels()).next().is_none();
        if self.open.len() < MAX_SUSPICIONS || is_first || self.open.contains_key(&id) {
            let is_discredited = self.discredited_until.get(&id.node).is_some_and(|until| now < *until);
            let holds = if is_discredited { Holds::OwnNode } else { Holds::EveryNode };
            let held = self.open.entry(id).or_insert(Suspicion { proven, stage: Stage::Due(now), holds });
            held.proven = held.proven.merged(proven);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }
}
