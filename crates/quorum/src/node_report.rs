//! What a replica tells the operator of each node.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;

use crate::{MAJORITY, NodeContact, Vector};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    pub node: NodeId,
    /// From its certificate, so `None` until it has connected to this run of the replica.
    pub name: Option<String>,
    pub is_removed: bool,
    /// The replica's vector, if it is trusted and holds the removal.
    pub removed_under: Option<Vector>,
    pub epoch: u32,
    pub contact: NodeContact,
    /// For how long its writer has reached this replica without a break.
    pub connected_ms: Option<u64>,
    pub open: u64,
    /// Sealed or frozen.
    pub closing: u64,
    pub pruned: u64,
    pub updates_saved: u64,
    pub updates_a_second: u64,
}

impl NodeReport {
    /// Whether these reports of one node, each from another replica, show a removal that no lost disk can undo. Like
    /// any vote, that takes three trusted replicas with one vector.
    pub fn prove_removal<'a>(reports: impl Iterator<Item = &'a Self>) -> bool {
        let vectors = Vec::from_iter(reports.filter_map(|report| report.removed_under));
        vectors.iter().any(|one| vectors.iter().filter(|other| *other == one).count() >= MAJORITY)
    }

    pub fn shown_name(&self) -> String {
        match (&self.name, self.node) {
            (Some(name), _) => name.clone(),
            (None, NodeId::FIRST) => NodeId::FIRST_NAME.to_owned(),
            (None, node) => node.to_string(),
        }
    }
}
