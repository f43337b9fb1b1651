//! What a replica tells the operator of each node.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;

use crate::{MAJORITY, NodeContact, Vector};

/// What only a node's end can know. It tells the replicas while that lasts, so that the operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Trouble {
    /// To the replica that is told.
    SlowLink {
        round_trip_ms: u32,
    },
    GatewayFenced,
    /// Its gateway has turned a caller away, and has none connected.
    LockedOut,
    /// Its static backup cannot be written, or cannot be copied to its bucket.
    BackupFailing,
    /// Only a replica notes this one: it has refused a revoked certificate of the node.
    Revoked,
    /// Its connector runs, and the node behind it answers nothing.
    Hung,
    /// Its connector has just failed back a forward or a payment.
    Declining,
}

impl Trouble {
    /// For a metric's label.
    pub fn name(self) -> &'static str {
        match self {
            Self::SlowLink { .. } => "slow_link",
            Self::GatewayFenced => "gateway_fenced",
            Self::LockedOut => "locked_out",
            Self::BackupFailing => "backup_failing",
            Self::Revoked => "revoked",
            Self::Hung => "hung",
            Self::Declining => "declining",
        }
    }

    pub const REPEAT_EVERY: Duration = Duration::from_secs(3);
    pub const LASTS: Duration = Duration::from_secs(10);
    /// Longer than across a continent.
    pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(200);
}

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
    /// At most one of each kind.
    pub troubles: Vec<Trouble>,
}

impl NodeReport {
    /// Whether these reports of one node, each from another replica, show a removal that no lost disk can undo. Like
    /// any vote, that takes three trusted replicas with one vector.
    pub fn prove_removal<'a>(reports: impl Iterator<Item = &'a Self>) -> bool {
        let vectors = Vec::from_iter(reports.filter_map(|report| report.removed_under));
        vectors.iter().any(|one| vectors.iter().filter(|other| *other == one).count() >= MAJORITY)
    }

    pub fn slow_round_trip_ms(&self) -> Option<u32> {
        self.troubles.iter().find_map(|trouble| match trouble {
            Trouble::SlowLink { round_trip_ms } => Some(*round_trip_ms),
            _ => None,
        })
    }

    pub fn shown_name(&self) -> String {
        match (&self.name, self.node) {
            (Some(name), _) => name.clone(),
            (None, NodeId::FIRST) => NodeId::FIRST_NAME.to_owned(),
            (None, node) => node.to_string(),
        }
    }
}
