//! What `channel`, `claims` and `ledger` all call the parts of a story.

use std::collections::BTreeMap;

use client::{NodeId, Operator};
use futures_util::{StreamExt, stream::FuturesUnordered};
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
        let by = match forced {
            Some(Cause::Operator(name)) => format!("operator:{}", inert(name.as_str())),
            Some(Cause::Node | Cause::NodeForPeer) => "node".into(),
            None if was_cooperative => "node".into(),
            Some(Cause::Unknown) | None => "unknown".into(),
            Some(_) => "cluster".into(),
        };
        let reason = forced.map_or(if was_cooperative { "cooperative" } else { "unknown" }, Cause::name);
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

/// A node goes by its id until it has connected to a replica. The first three to answer decide.
pub async fn node_names(operator: &Operator) -> BTreeMap<NodeId, String> {
    let answers = FuturesUnordered::from_iter(quorum::replicas().map(|replica| operator.nodes_of(replica)));
    let mut reports = answers.filter_map(async |answer| answer.ok()).take(quorum::MAJORITY).concat().await;
    reports.sort_by_key(|report| report.name.is_some());
    let mut names = BTreeMap::new();
    names.extend(reports.into_iter().map(|report| (report.node, inert(&report.shown_name()))));
    names
}
