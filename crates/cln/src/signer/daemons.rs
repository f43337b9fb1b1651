//! Answers one daemon of one channel. Only that channel waits meanwhile.

use std::sync::{Arc, OnceLock, atomic::Ordering};

use anyhow::{Context, Result, bail, ensure};
use client::{Fact, Verdict};
use serde_json::json;

use super::{
    channel::Channel,
    channeld,
    node::{Node, Slot},
    onchaind, openingd,
};
use crate::{
    protocol::hsm::{Client, Request, reply},
    rules::guarded::Next,
    socket::Socket,
};

const POINTS_AT_ONCE: u32 = 32;
/// Each refusal hangs up on the peer's other channels too.
const NEW_NEGOTIATIONS: u32 = 2;

/// A socket that a tap has cut.
pub struct Tapped {
    pub outer: Socket,
    pub daemon: Socket,
}

pub async fn serve(node: &'static Node, client: Client, mut daemon: Socket, mut stock: Socket) {
    let is_opening = matches!(node.slot(client.dbid), Some(Slot::Opening(_)));
    let outcome = answer_all(node, client, &mut daemon, &mut stock).await;
    // The only way to refuse a daemon. It dies, and its channel would hang for as long as the peer stays connected.
    drop((daemon, stock));
    if is_opening {
        node.end_opening(client.dbid);
    }
    if let Err(cause) = outcome {
        let peer = hex::encode(client.peer.0);
        tracing::warn!("refused a request for a channel with {peer}: {cause:#}");
        _ = node.rpc().await.call("disconnect", json!({ "id": peer, "force": true })).await;
    }
}

async fn answer_all(
    node: &'static Node,
    client: Client,
    daemon: &mut Socket,
    stock: &mut Socket,
) -> Result<()> {
    node.await_start().await;
    let named = Arc::new(OnceLock::new());
    while let Some(bytes) = daemon.message().await {
        let request = Request::parse(&bytes).context("it cannot be read")?;
        ensure!(client.may_ask(&request), "its daemon has no permission for it");
        let reply = match (&request, node.slot(client.dbid)) {
            (Request::TapChanneld, _) => {
                let Some((master, peer)) = tapped(daemon).await.zip(tapped(daemon).await) else { break };
                tokio::spawn(channeld::relay(node, client, named.clone(), master, peer));
                continue;
            }
            (Request::TapOnchaind, _) => {
                let Some(master) = tapped(daemon).await else { break };
                tokio::spawn(onchaind::relay(node, node.in_row(client.dbid), master));
                continue;
            }
            (Request::TapOpeningd, _) => {
                let Some((master, peer)) = tapped(daemon).await.zip(tapped(daemon).await) else { break };
                tokio::spawn(openingd::relay(node, client.peer, master, peer));
                continue;
            }
            (Request::Revoke(number), None) => {
                node.admit_revocation(client, named.get().copied(), *number).await?;
                stock.ask(bytes).await
            }
            (Request::Stock, _) | (_, None) => stock.ask(bytes).await,
            (Request::Point(0), Some(Slot::Opening(Some(keys)))) => Some(reply::point(keys.points[0])),
            (Request::Setup(setup), Some(Slot::Opening(Some(keys)))) => {
                node.set_up(client, &keys, setup)?;
                Some(reply::setup())
            }
            (_, Some(Slot::Opening(None))) => bail!("the cluster has not given the keys for a new channel"),
            (_, Some(Slot::Opening(_))) => bail!("the channel has no funding yet"),
            // `onchaind` must follow a close with no majority too.
            (Request::Point(number), Some(Slot::Guarded(channel)))
                if let Some(point) = channel.with(|rules| rules.entry().points.get(number).copied()) =>
            {
                Some(reply::point(point))
            }
            (_, Some(Slot::Guarded(channel))) => {
                let turn = async {
                    node.level.wait().await;
                    channel.turn.lock().await
                };
                let Some(_turn) = daemon.unless_closed(turn).await else { break };
                let reply = answer(node, client, &channel, &request).await;
                // The node would ask the same at each reconnect. Only a close can be negotiated anew.
                let may_change = || {
                    matches!(request, Request::SignClose(_))
                        && channel.refused_closes.fetch_add(1, Ordering::Relaxed) < NEW_NEGOTIATIONS
                };
                if reply.is_err() && !may_change() {
                    node.force_close(channel.clone(), None);
                }
                Some(reply?)
            }
        };
        let Some(reply) = reply else { break };
        daemon.sender.send(reply).await;
    }
    Ok(())
}

async fn tapped(daemon: &mut Socket) -> Option<Tapped> {
    Some(Tapped { outer: daemon.socket().await?, daemon: daemon.socket().await? })
}

async fn answer(
    node: &'static Node,
    client: Client,
    channel: &Arc<Channel>,
    request: &Request,
) -> Result<Vec<u8>> {
    let (id, limits) = (channel.id, node.limits());
    loop {
        match channel.with(|rules| rules.next(request, &limits))? {
            Next::Reply(reply) => return Ok(reply),
            Next::Write => node.write(channel).await,
            Next::Points(first) => {
                let points = node.insist(|writer| writer.points(id, first, POINTS_AT_ONCE)).await?;
                channel.with(|rules| rules.learn_points(first, points));
            }
            Next::Save(step) => {
                let is_opening = step.open.is_some();
                node.save(channel, step).await?;
                if is_opening {
                    _ = node.writer.wait().await.name_peer(id, &hex::encode(client.peer.0));
                    node.label(channel, client.peer, None);
                }
            }
            Next::SaveFact(theirs) => {
                node.insist(|writer| writer.save_facts(id, vec![Fact::Revocation(theirs)])).await?;
                channel.with(|rules| rules.revoked_by_fact(theirs));
            }
            Next::SignClose(closing) => node.close_cooperatively(channel, closing).await?,
            Next::CheckSecret(ours) => {
                let verdict = node.check_secret(channel, ours).await;
                // The node is the one that is behind, and will wait for the peer to close.
                if verdict == Verdict::Current {
                    node.force_close(channel.clone(), None);
                }
                return Ok(reply::future_secret(verdict != Verdict::NotOurs));
            }
        }
    }
}
