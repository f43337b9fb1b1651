//! The hook `htlc_accepted`, through which a start puts every undecided HTLC again.

use channel::PaymentHash;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{node::Node, payments::Incoming};
use crate::{
    protocol::listing::Hex,
    rules::refunds::{Arrival, Debt},
};

pub const TEMPORARY_NODE_FAILURE: &str = "2002";

/// `None` leaves the HTLC to the node.
pub async fn judge(node: &'static Node, params: &Value) -> Option<Value> {
    let (htlc, onion) = (&params["htlc"], &params["onion"]);
    let hash = PaymentHash(Hex::deserialize(&htlc["payment_hash"]).ok()?.0);
    // The hook names the channel only by a short id, so each verdict must hold for all that it could mean.
    let mut meant = node.payments.lock().with_hash(hash);
    meant.retain(|incoming| htlc["id"] == incoming.id);
    if meant.is_empty() || meant.iter().any(|incoming| node.arrival(incoming) != Arrival::Earlier) {
        return None;
    }
    let is_for_us = !onion["total_msat"].is_null()
        && onion["short_channel_id"].is_null()
        && onion["next_node_id"].is_null();
    let recovered = |incoming: &Incoming| {
        node.guarded(incoming.channel).filter(|channel| channel.with(|rules| rules.entry().is_abandoned))
    };
    let recovered: Vec<_> = meant.iter().filter_map(recovered).collect();
    if is_for_us && recovered.is_empty() {
        // A plugin may have paid it onward all the same.
        if let [incoming] = &meant[..]
            && !node.all().iter().any(|channel| channel.with(|rules| rules.has_offered(hash)))
        {
            node.payments.lock().note(incoming, Arrival::EarlierForUs);
        }
        return None;
    }
    // Until then it could be neither forwarded nor refunded.
    if meant.iter().any(|incoming| node.debt(incoming).is_some()) {
        node.level.wait().await;
    }
    if recovered.iter().any(|channel| !channel.with(|rules| rules.has_received(hash))) {
        return Some(json!({ "result": "fail", "failure_message": TEMPORARY_NODE_FAILURE }));
    }
    // The node pays for an unguarded channel's close only if it has the preimage itself.
    let is_due = |incoming: &Incoming| {
        node.guarded(incoming.channel).is_none() && node.known_debt(incoming) == Some(Debt::Paid)
    };
    let preimage = node.paid().remove(&hash).filter(|_| meant.iter().all(is_due))?;
    for incoming in &meant {
        node.await_claimable(incoming).await;
    }
    Some(json!({ "result": "resolve", "payment_key": hex::encode(preimage.0) }))
}
