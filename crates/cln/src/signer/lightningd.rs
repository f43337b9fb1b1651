//! Answers `lightningd` itself, whose main loop waits meanwhile.

use std::{sync::Arc, time::Duration};

use anyhow::anyhow;
use bitcoin::{Transaction, hashes::Hash};
use channel::Signature;

use super::{bumps::Close, channel::Channel, daemons, log, node::Node};
use crate::{
    protocol::{
        Reader,
        hsm::{self, FALSE_SIGNATURE, NodeRequest, Request, reply},
    },
    rules::guarded::Stage,
    secret,
    socket::{Frame, Socket},
};

/// For a cooperative close that the peer has signed, and that we have not offered.
const PATIENCE: Duration = Duration::from_secs(2);

/// Until either end is gone.
pub async fn serve(node: &'static Node, mut lightningd: Socket) -> Option<()> {
    loop {
        let bytes = lightningd.message().await?;
        let Some(request) = NodeRequest::parse(&bytes) else {
            log::stop(anyhow!("cannot read lightningd's request {:?}", bytes.get(..2))).await
        };
        let mut stock = node.stock.lock().await;
        for frame in lightningd.unless_closed(answer(node, request, bytes, &mut stock)).await?? {
            lightningd.sender.send(frame).await;
        }
    }
}

async fn answer(
    node: &'static Node,
    request: NodeRequest,
    bytes: Vec<u8>,
    stock: &mut Socket,
) -> Option<Vec<Frame>> {
    let is_guarded = |dbid: &u64| node.slot(*dbid).is_some() || !node.started.initialized();
    let reply = match request {
        NodeRequest::Preinit => {
            stock.sender.send(bytes).await;
            return Some(Vec::new());
        }
        NodeRequest::Init => {
            // First, so that a host with a wrong passphrase takes nothing over.
            let reply = stock.ask(bytes).await?;
            secret::take_back();
            if !reply::is_failed_init(&reply)
                && let Err(cause) = node.await_turn().await
            {
                log::stop(cause).await
            }
            reply
        }
        NodeRequest::Socket(client) => {
            let (reply, mut passed) = (stock.ask(bytes).await?, stock.descriptor().await?);
            if client.dbid != 0 {
                // This comes before anything that onchaind could have the node refund.
                let is_onchaind =
                    client.may_ask(&Request::TapOnchaind) && !client.may_ask(&Request::TapChanneld);
                if let Some(channel) = node.in_row(client.dbid).filter(|_| is_onchaind) {
                    node.note_spent(channel);
                }
                let (daemon, daemons_end) = Socket::pair().ok()?;
                let stock = Socket::new(std::mem::replace(&mut passed, daemons_end)).ok()?;
                tokio::spawn(daemons::serve(node, client, daemon, stock));
            }
            return Some(vec![reply.into(), Frame::Descriptor(passed)]);
        }
        NodeRequest::NewChannel { dbid } => {
            node.begin_opening(dbid);
            stock.ask(bytes).await?
        }
        NodeRequest::Basepoints { dbid } if let Some(keys) = node.basepoints(dbid) => {
            reply::basepoints(&keys)
        }
        NodeRequest::Forget { dbid } if let Some(channel) = node.in_row(dbid) => {
            channel.with(|rules| rules.edit().is_abandoned = true);
            node.write_later(&channel);
            node.payments.lock().forget(channel.bolt_id);
            if channel.stage() == Stage::Open {
                node.force_close(channel, None);
            }
            stock.ask(bytes).await?
        }
        // No cluster is left to wait for. A guarded channel's signature is false then, and it is to close anyway.
        NodeRequest::SignAnnouncement { .. } if node.is_stranded() => stock.ask(bytes).await?,
        NodeRequest::SignAnnouncement { peer, dbid, announcement: Some(text) } if node.is_early() => {
            let keys = stock.ask(hsm::request::basepoints(peer, dbid)).await?;
            let (key, reply) = (hsm::basepoints(&mut Reader(&keys[2..]))?.funding, stock.ask(bytes).await?);
            match node.sign_early_announcement(*text, peer, key).await {
                Ok(Some(signature)) => reply::announcement(&reply, signature)?,
                Ok(None) => reply,
                Err(cause) => log::stop(cause.context("cannot sign a channel's announcement")).await,
            }
        }
        NodeRequest::SignAnnouncement { dbid, announcement, .. } if let Some(channel) = node.in_row(dbid) => {
            reply::announcement(
                &stock.ask(bytes).await?,
                node.sign_announcement(channel, *announcement?).await?,
            )?
        }
        // The database has not been judged yet. The node asks again once its plugins have started.
        NodeRequest::SignClose { .. } if !node.started.initialized() => {
            reply::close_signature(FALSE_SIGNATURE)
        }
        NodeRequest::SignClose { dbid, tx, .. } if let Some(channel) = node.in_row(dbid) => {
            reply::close_signature(sign_close(node, channel, &tx).await)
        }
        NodeRequest::SignClose { peer, dbid, number, .. } if !node.admits_close(peer, dbid, number).await => {
            let peer = hex::encode(peer.0);
            tracing::error!(
                "the database may have a revoked commitment of a channel with {peer}, who must close it"
            );
            reply::close_signature(FALSE_SIGNATURE)
        }
        NodeRequest::SignClose { peer, dbid, tx, .. } => {
            node.published
                .lock()
                .insert(tx.compute_txid().to_byte_array(), Close { peer, dbid, tx, bumped_at: 0 });
            node.chores.notify_one();
            stock.ask(bytes).await?
        }
        NodeRequest::SignClaim { dbid } if is_guarded(&dbid) => reply::signature(FALSE_SIGNATURE),
        // The stock signer dies of a coin whose key it lacks.
        NodeRequest::SignWithCoins { kind, dbid, coins, psbt }
            if coins.iter().chain([&dbid]).any(is_guarded) =>
        {
            reply::false_witnesses(kind, &psbt)?
        }
        _ => stock.ask(bytes).await?,
    };
    Some(vec![reply.into()])
}

/// The node never holds a signed commitment. The cluster publishes the same transaction, and the node follows that.
async fn sign_close(node: &'static Node, channel: Arc<Channel>, tx: &Transaction) -> Signature {
    let known = || channel.with(|rules| rules.close_signature(tx));
    if let (None, Ok(closing), Some(())) =
        (known(), channel.with(|rules| rules.closing(tx)), node.level.get())
    {
        _ = tokio::time::timeout(PATIENCE, node.close_cooperatively(&channel, closing)).await;
    }
    known().unwrap_or_else(|| {
        node.force_close(channel.clone(), Some(tx.compute_txid().to_byte_array()));
        FALSE_SIGNATURE
    })
}
