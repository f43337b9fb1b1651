//! Relays between `lightningd` and one `onchaind`, so that the node and the cluster agree on each HTLC's end.

use std::{
    collections::HashSet,
    future::pending,
    sync::{Arc, OnceLock},
};

use bitcoin::Txid;
use channel::Preimage;
use tokio::{
    sync::{SetOnce, watch},
    task::JoinSet,
};

use super::{channel::Channel, daemons::Tapped, node::Node, payments::LOOK_AGAIN_AFTER, search::Found};
use crate::{
    protocol::daemon::{self, Finding, Order, Stub},
    rules::{guarded::Stage, refunds::Debt},
    socket::{Frame, Sender},
};

/// How long after its expiry an HTLC that the node cannot time out is taken for failed.
const GRACE_BLOCKS: u32 = 6;

/// What the chain shows of a guarded channel's close.
#[derive(Default)]
struct Close {
    txid: SetOnce<Txid>,
    /// Begun only if no cluster can tell.
    search: OnceLock<watch::Receiver<Found>>,
    is_buried: SetOnce<()>,
}

pub async fn relay(node: &'static Node, channel: Option<Arc<Channel>>, master: Tapped) {
    // Without the cluster, the node must find each HTLC's end by itself. Only the replicas can claim one even then.
    let guarded = channel.clone().filter(|_| !node.is_stranded());
    let Tapped { mut outer, mut daemon } = master;
    let (lightningd, onchaind) = (outer.sender.clone(), daemon.sender.clone());
    let down = async {
        let mut told = HashSet::new();
        while let Some(frame) = outer.frame().await {
            // No other message has the preimage of an HTLC that was settled while its payer was away.
            let overheard = Order::parse(frame.bytes()).and_then(Order::preimage);
            onchaind.send(frame).await;
            if let Some((channel, preimage)) = channel.clone().zip(overheard) {
                // Not awaited, since onchaind must find the peer's preimages while the cluster is away too.
                tokio::spawn(async move { node.save_preimages(vec![preimage], Some(&channel)).await });
            }
            // It makes an unguarded channel's claims itself.
            if guarded.is_none() {
                told.extend(overheard);
                for preimage in node.paid().into_values().filter(|preimage| told.insert(*preimage)) {
                    onchaind.send(daemon::known_preimage(preimage)).await;
                }
            }
        }
        onchaind.finish();
        pending().await
    };
    let up = async {
        let (mut held, mut telling, mut search) = (JoinSet::new(), JoinSet::new(), None);
        let close = Arc::new(Close::default());
        while let Some(frame) = daemon.frame().await {
            match (Finding::parse(frame.bytes()), &guarded) {
                (Some(Finding::Missing(stub)), Some(channel)) => {
                    held.spawn(tell_outcome(
                        node,
                        channel.clone(),
                        close.clone(),
                        stub,
                        frame,
                        lightningd.clone(),
                    ));
                    continue;
                }
                (Some(Finding::Spend(txid)), Some(channel)) if telling.is_empty() => {
                    _ = close.txid.set(txid);
                    telling.spawn(tell_paid(node, channel.clone(), lightningd.clone()));
                }
                (Some(Finding::Spend(txid)), None) if search.is_none() => {
                    search = Some(node.begin_search(txid));
                }
                (Some(Finding::Missing(stub)), None) if let Some(found) = &search => {
                    held.spawn(tell_found(node, found.clone(), stub, frame, lightningd.clone()));
                    continue;
                }
                (Some(Finding::Preimage(preimage)), _) => {
                    if guarded.is_none() {
                        // The cluster does not watch this channel, and a payer that is away is sent nothing.
                        node.keep_preimages(vec![preimage]).await;
                    }
                    if predates_a_recovery(node, guarded.as_deref(), preimage) {
                        held.spawn(tell(node, Some(preimage), frame, lightningd.clone()));
                        continue;
                    }
                }
                (Some(Finding::AllResolved), _) => {
                    _ = close.is_buried.set(());
                    if let Some(found) = &mut search {
                        node.await_end_of_search(found).await;
                    }
                    while held.join_next().await.is_some() {}
                }
                _ => {}
            }
            lightningd.send(frame).await;
            // It may have put a coin into the node's wallet.
            node.chores.notify_one();
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}

/// Whether the preimage's forward may have come from a commitment that is revoked by now.
fn predates_a_recovery(node: &Node, guarded: Option<&Channel>, preimage: Preimage) -> bool {
    let sources = node.payments.lock().with_hash(preimage.hash());
    let is_recovered = sources.iter().any(|one| {
        let is_stored = node.payments.lock().stored_at_start.contains(&(one.channel, one.id));
        is_stored && node.guarded(one.channel).is_none() && node.notes.lock().doubts(one.channel)
    });
    guarded.map_or(is_recovered, |channel| channel.with(|rules| rules.entry().is_abandoned))
}

/// `onchaind` misses every HTLC in a close that it does not recognise. The node would take that for a failure, and
/// refund its payer or make its own payment again.
async fn tell_outcome(
    node: &'static Node,
    channel: Arc<Channel>,
    close: Arc<Close>,
    stub: Stub,
    failure: Frame,
    lightningd: Sender,
) {
    let paid = loop {
        // A cluster that lacks the channel knows nothing of its HTLCs either.
        let is_lacking = channel.with(|rules| rules.stage() == Stage::Lost && !rules.is_in_cluster());
        let outcome = match node.level.initialized() && !is_lacking {
            true => outcome_by_cluster(node, &channel, &stub),
            false => outcome_by_chain(node, &close, &stub),
        };
        match outcome {
            Some(paid) => break paid,
            None => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
        }
    };
    tell(node, paid, failure, lightningd).await
}

/// `None` until the HTLC has ended, and then its preimage if it is paid.
fn outcome_by_cluster(node: &Node, channel: &Channel, stub: &Stub) -> Option<Option<Preimage>> {
    let is_pending = channel.with(|rules| {
        let htlc = rules.offered_at_close().find(|htlc| stub.is_of(htlc));
        htlc.is_some_and(|htlc| rules.outcomes.debt(htlc) == Some(Debt::Pending))
    });
    (!is_pending).then(|| node.paid().into_values().find(|one| stub.has_hash(one.hash())))
}

/// Likewise. The cluster may only be away, so nothing fails before the node would forget the channel.
fn outcome_by_chain(node: &'static Node, close: &Close, stub: &Stub) -> Option<Option<Preimage>> {
    let txid = *close.txid.get()?;
    let found = close.search.get_or_init(|| node.begin_search(txid)).borrow();
    let paid = found.preimages.iter().copied().find(|one| stub.has_hash(one.hash()));
    let has_failed = close.is_buried.initialized() && found.height >= stub.cltv_expiry + GRACE_BLOCKS;
    (paid.is_some() || has_failed).then_some(paid)
}

/// The same for an unguarded channel.
async fn tell_found(
    node: &'static Node,
    mut found: watch::Receiver<Found>,
    stub: Stub,
    failure: Frame,
    lightningd: Sender,
) {
    let its = |found: &Found| found.preimages.iter().copied().find(|one| stub.has_hash(one.hash()));
    let has_ended = |found: &Found| its(found).is_some() || found.height >= stub.cltv_expiry + GRACE_BLOCKS;
    let paid = found.wait_for(has_ended).await.ok().and_then(|found| its(&found));
    tell(node, paid, failure, lightningd).await
}

async fn tell(node: &'static Node, paid: Option<Preimage>, failure: Frame, lightningd: Sender) {
    let Some(preimage) = paid else { return lightningd.send(failure).await };
    tell_preimage(node, preimage, lightningd).await
}

/// The payee need not claim what it has shown the preimage of, and the node must settle with its payer all the same.
async fn tell_paid(node: &'static Node, channel: Arc<Channel>, lightningd: Sender) {
    let (mut told, mut telling) = (HashSet::new(), JoinSet::new());
    node.level.wait().await;
    let offered: HashSet<_> =
        channel.with(|rules| rules.offered_at_close().map(|htlc| htlc.payment_hash).collect());
    while told != offered {
        for (hash, preimage) in channel.with(|rules| rules.outcomes.preimages().clone()) {
            if offered.contains(&hash) && told.insert(hash) {
                telling.spawn(tell_preimage(node, preimage, lightningd.clone()));
            }
        }
        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
    }
    telling.join_all().await;
}

async fn tell_preimage(node: &'static Node, preimage: Preimage, lightningd: Sender) {
    // A node that has the preimage closes the incoming channel at its deadline.
    let sources = node.payments.lock().with_hash(preimage.hash());
    for source in &sources {
        node.await_claimable(source).await;
    }
    lightningd.send(daemon::found_preimage(preimage)).await;
}
