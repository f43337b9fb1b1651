//! The nodes that a replica serves, and the epochs that it has promised to each.

use std::ops::Bound::{Excluded, Unbounded};

use channel::NodeId;

use super::core::Core;
use crate::{Answer, Change, Epoch, Meta, Promises, REPLICAS, Refusal, Request};

impl Core {
    pub fn promises(&self, node: NodeId) -> Promises {
        let Meta { promised, announced, .. } = self.image.meta;
        match node {
            NodeId::FIRST => Promises { promised, announced },
            _ => self.image.promises.get(&node).copied().unwrap_or_default(),
        }
    }

    /// Promising more is always safe, so any replica's word is enough.
    pub fn raise_promises(&mut self, node: NodeId, to: Promises) {
        let merged @ Promises { promised, announced } = self.promises(node).merged(to);
        match node {
            NodeId::FIRST if merged == self.promises(node) => {}
            NodeId::FIRST => self.commit(Change::Meta(Meta { promised, announced, ..self.image.meta })),
            _ if self.image.promises.get(&node) == Some(&merged) => {}
            _ => self.commit(Change::Promises(node, merged)),
        }
    }

    pub fn newest_writer(&self, node: NodeId) -> Epoch {
        let announced = self.promises(node).announced;
        if node == NodeId::FIRST { announced.max(self.announced_to_peers) } else { announced }
    }

    /// Whether another writer of that node has announced itself since this one did.
    pub fn is_fenced(&self, node: NodeId, writer: Option<Epoch>) -> bool {
        writer.is_some_and(|writer| writer.is_fenced_by(self.newest_writer(node)))
    }

    pub fn superseded(&self, node: NodeId) -> Answer {
        Answer::Superseded { promised: self.promises(node).promised, announced: self.newest_writer(node) }
    }

    /// Once true, a peer of a release before 0.4.0 gets no page, since it could not copy the other nodes' records.
    pub fn has_many_nodes(&self) -> bool {
        !self.image.promises.is_empty()
    }

    /// One node's promises for each pong to a peer, in turn. That is how a replica that was away learns of a removal.
    pub fn next_promises_to_tell(&mut self, peer: u8) -> Option<(NodeId, Promises)> {
        let told = &mut self.promises_told[usize::from(peer)];
        let all = &self.image.promises;
        let (node, promises) = all.range((Excluded(*told), Unbounded)).chain(all).next()?;
        *told = *node;
        Some((*node, *promises))
    }
}

/// A replica that has promised a second node anything has seen all its peers upgraded, or heard from one that has.
pub(super) fn may_have_many(core: &Core) -> bool {
    core.has_many_nodes() || core.upgraded_peers.len() == REPLICAS - 1
}

/// Why a node's request is not served at all.
pub(super) fn objection(core: &Core, node: NodeId, request: &Request) -> Option<Refusal> {
    // These change nothing, and a bundle's owner needs them to see what is wrong.
    let only_looks = matches!(request, Request::Ping | Request::Echo | Request::Status | Request::Lineage);
    if !request.is_own_business(node) {
        Some(Refusal::Forbidden)
    } else if core.promises(node).is_removed() {
        Some(Refusal::NodeRemoved).filter(|_| !matches!(request, Request::Ping | Request::Echo))
    } else if !only_looks && node != NodeId::FIRST && !may_have_many(core) {
        Some(Refusal::UpgradeUnfinished)
    } else {
        None
    }
}
