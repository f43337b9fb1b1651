//! What a replica has promised to each node's writers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;

use crate::{Change, Epoch, Image, Meta};

/// One node's epochs. They only rise, and they cover that node's channels and values alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promises {
    pub promised: Epoch,
    pub announced: Epoch,
}

pub type PromisesByNode = BTreeMap<NodeId, Promises>;

impl Promises {
    /// A majority that holds these has shut the node out for good.
    pub const REMOVED: Self = Self { promised: Epoch::LAST, announced: Epoch::LAST };

    pub fn merged(self, other: Self) -> Self {
        Self { promised: self.promised.max(other.promised), announced: self.announced.max(other.announced) }
    }
}

impl Image {
    pub fn promises(&self, node: NodeId) -> Promises {
        match node {
            NodeId::FIRST => Promises { promised: self.meta.promised, announced: self.meta.announced },
            _ => self.added_nodes.get(&node).copied().unwrap_or_default(),
        }
    }

    /// In order, the first node and each other that has ever had a writer or been removed.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, Promises)> {
        let added = self.added_nodes.iter().map(|(node, promises)| (*node, *promises));
        [(NodeId::FIRST, self.promises(NodeId::FIRST))].into_iter().chain(added)
    }

    /// Those of them that are not removed.
    pub fn live_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|(_, promises)| *promises != Promises::REMOVED).map(|(node, _)| node)
    }

    /// The change that takes a node's epochs at least that far, unless they are there.
    pub fn raising(&self, node: NodeId, to: Promises) -> Option<Change> {
        let held = self.promises(node);
        let merged @ Promises { promised, announced } = held.merged(to);
        (merged != held).then_some(node).map(|node| match node {
            NodeId::FIRST => Change::Meta(Meta { promised, announced, ..self.meta }.into()),
            _ => Change::Promises(node, merged),
        })
    }
}
