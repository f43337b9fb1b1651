//! Relays between `lightningd` and one `onchaind`, so that the node and the cluster agree on each HTLC's end.

use std::{collections::HashSet, future::pending, sync::Arc};

use tokio::task::JoinSet;

use super::{channel::Channel, daemons::Tapped, node::Node, payments::LOOK_AGAIN_AFTER};
use crate::{
    protocol::daemon::{self, Finding, Order, Stub},
    rules::refunds::Debt,
    socket::{Frame, Sender},
};

pub async fn relay(node: &'static Node, guarded: Option<Arc<Channel>>, master: Tapped) {
    let Tapped { mut outer, mut daemon } = master;
    let (lightningd, onchaind) = (outer.sender.clone(), daemon.sender.clone());
    let down = async {
        let mut told = HashSet::new();
        while let Some(frame) = outer.frame().await {
            // No other message has the preimage of an HTLC that was settled while its payer was away.
            let overheard = Order::parse(frame.bytes()).and_then(Order::preimage);
            onchaind.send(frame).await;
            match (guarded.clone(), overheard) {
                (Some(channel), Some(preimage)) => {
                    // Not awaited, since onchaind must find the peer's preimages while the cluster is away too.
                    tokio::spawn(async move { node.save_preimages(vec![preimage], Some(&channel)).await });
                }
                (Some(_), None) => {}
                // It makes an unguarded channel's claims itself.
                (None, _) => {
                    told.extend(overheard);
                    for preimage in node.paid().into_values().filter(|preimage| told.insert(*preimage)) {
                        onchaind.send(daemon::known_preimage(preimage)).await;
                    }
                }
            }
        }
        onchaind.finish();
        pending().await
    };
    let up = async {
        let mut held = JoinSet::new();
        while let Some(frame) = daemon.frame().await {
            match (Finding::parse(frame.bytes()), &guarded) {
                (Some(Finding::Missing(stub)), Some(channel)) => {
                    held.spawn(tell_outcome(node, channel.clone(), stub, frame, lightningd.clone()));
                    continue;
                }
                (Some(Finding::AllResolved), _) => while held.join_next().await.is_some() {},
                _ => {}
            }
            lightningd.send(frame).await;
            // It may have put a coin into the node's wallet.
            node.chores.notify_one();
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}

/// `onchaind` misses every HTLC in a close that it does not recognise. The node would take that for a failure, and
/// refund its payer or make its own payment again.
async fn tell_outcome(
    node: &'static Node,
    channel: Arc<Channel>,
    stub: Stub,
    failure: Frame,
    lightningd: Sender,
) {
    node.level.wait().await;
    let Some(htlc) = channel.with(|rules| rules.offered_at_close().copied().find(|htlc| stub.is_of(htlc)))
    else {
        return lightningd.send(failure).await;
    };
    while channel.with(|rules| rules.outcomes.debt(&htlc)) == Some(Debt::Pending) {
        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
    }
    let paid = channel.with(|rules| rules.outcomes.preimages().get(&htlc.payment_hash).copied());
    lightningd.send(paid.map_or(failure, |preimage| daemon::found_preimage(preimage).into())).await;
}
