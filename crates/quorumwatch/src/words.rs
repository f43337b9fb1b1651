//! What `channel`, `claims` and `ledger` all call the parts of a story.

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
