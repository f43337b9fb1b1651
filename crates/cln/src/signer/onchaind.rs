//! Relays what `lightningd` says to one `onchaind`, so that preimages reach whoever makes the channel's claims.

use std::{collections::HashSet, future::pending, sync::Arc};

use super::{channel::Channel, daemons::Tapped, node::Node};
use crate::protocol::daemon::{self, Order};

pub async fn relay(
    node: &'static Node,
    guarded: Option<Arc<Channel>>,
    Tapped { mut outer, mut daemon }: Tapped,
) {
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
        while let Some(frame) = daemon.frame().await {
            lightningd.send(frame).await;
            // It may have put a coin into the node's wallet.
            node.chores.notify_one();
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}
