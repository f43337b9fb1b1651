//! What `channel`, `claims` and `ledger` all call the parts of a story.

use std::collections::BTreeMap;

use client::{NodeId, Operator};
use futures_util::future::join_all;
use quorum::{Cause, Origin, Spender};
use serde::Serialize;

use crate::text::inert;

#[derive(Clone, Serialize)]
pub struct Order {
    pub by: String,
    pub reason: &'static str,
    pub was_cooperative: bool,
}

impl From<Origin> for Order {
    fn from(Origin { was_cooperative, forced }: Origin) -> Self {
        let (by, reason) = match forced {
            Some(Cause::Operator(name)) => (format!("operator:{}", inert(name.as_str())), "ordered"),
            Some(Cause::Node) => ("node".into(), "ordered"),
            Some(Cause::NodeForPeer) => ("node".into(), "peer_caused"),
            None if was_cooperative => ("node".into(), "cooperative"),
            Some(Cause::HtlcDeadline) => ("cluster".into(), "htlc_deadline"),
            Some(Cause::Overdue) => ("cluster".into(), "cooperative_overdue"),
            Some(Cause::Unfunded) => ("cluster".into(), "unfunded"),
            Some(Cause::FundingSpent) => ("cluster".into(), "funding_spent"),
            Some(Cause::Unknown) | None => ("unknown".into(), "unknown"),
        };
        Self { by, reason, was_cooperative }
    }
}

pub fn spender(by: Spender) -> &'static str {
    match by {
        Spender::Holder => "holder",
        Spender::Counterparty => "counterparty",
        Spender::Revoked => "revoked",
        Spender::Cooperative => "cooperative",
        Spender::Unknown => "unexplained",
    }
}

/// Each node's name, and how many replicas answered. A node goes by its id until it has connected to one of them.
pub async fn node_names(operator: &Operator) -> (BTreeMap<NodeId, String>, usize) {
    let answers = join_all(quorum::replicas().map(|replica| operator.nodes_of(replica))).await;
    let mut reports = Vec::from_iter(answers.iter().flatten().flatten());
    reports.sort_by_key(|report| report.name.is_some());
    let mut names = BTreeMap::new();
    names.extend(reports.into_iter().map(|report| (report.node, inert(&report.shown_name()))));
    (names, answers.iter().flatten().count())
}
