//! Relays what `lightningd` and the peer say to one `openingd`.
//!
//! It fixes where the channel closes to. A hook cannot: `lightningd` frees one plugin's `close_to` before it asks the
//! next. Nor does any hook show the peer's answer to a channel that the node funds.

use std::{future::pending, sync::Arc};

use anyhow::Result;
use channel::{Point, Side};
use parking_lot::Mutex;

use super::{daemons::Tapped, node::Node};
use crate::{
    protocol::{
        opening::{self, Consent, FunderStart},
        peer::{self, Acceptance},
    },
    rules::settings::Terms,
};

/// Each `openingd` negotiates one channel.
enum Role {
    Unknown,
    Funder(FunderStart),
    Fundee { funders_script: Vec<u8> },
}

pub async fn relay(node: &'static Node, peer_id: Point, master: Tapped, peer: Tapped) {
    let role = Arc::new(Mutex::new(Role::Unknown));
    // This outlives the daemon, which hands the peer's socket on to the channel's first `channeld`.
    tokio::spawn(relay_peer(node, peer_id, role.clone(), peer));
    relay_master(node, peer_id, &role, master).await;
    node.close_to.release(peer_id);
}

async fn relay_master(
    node: &Node,
    peer_id: Point,
    role: &Mutex<Role>,
    Tapped { mut outer, mut daemon }: Tapped,
) {
    let (lightningd, openingd) = (outer.sender.clone(), daemon.sender.clone());
    let down = async {
        while let Some(mut frame) = outer.frame().await {
            if let Some(start) = FunderStart::parse(frame.bytes()) {
                *role.lock() = Role::Funder(start);
            }
            if let Some(consent) = Consent::parse(frame.bytes()) {
                frame = match fundees_script(node, peer_id, &role.lock(), &consent) {
                    Ok(script) => consent.closing_to(&script).into(),
                    Err(cause) => consent.withdrawn(&declined(peer_id, &cause)).into(),
                };
            }
            openingd.send(frame).await;
        }
        openingd.finish();
        pending().await
    };
    let up = async {
        while let Some(frame) = daemon.frame().await {
            if let Some(script) = opening::offered_script(frame.bytes()) {
                *role.lock() = Role::Fundee { funders_script: script.to_vec() };
            }
            lightningd.send(opening::keeping_close_to(frame.bytes()).map_or(frame, Into::into)).await;
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}

fn fundees_script(node: &Node, peer_id: Point, role: &Role, consent: &Consent) -> Result<Vec<u8>> {
    let terms = node.terms()?;
    if !consent.close_script.is_empty() {
        match terms.admit_close_script(consent.close_script) {
            Ok(()) => return Ok(consent.close_script.to_vec()),
            Err(cause) => tracing::warn!("a plugin's close_to is passed over, since {cause}"),
        }
    }
    let taken = if let Role::Fundee { funders_script } = role { &funders_script[..] } else { &[] };
    Ok(node.next_close_address(&terms, peer_id, taken)?.script_pubkey().into_bytes())
}

async fn relay_peer(
    node: &Node,
    peer_id: Point,
    role: Arc<Mutex<Role>>,
    Tapped { mut outer, mut daemon }: Tapped,
) {
    let (peer, openingd) = (outer.sender.clone(), daemon.sender.clone());
    let down = async {
        while let Some(mut frame) = outer.frame().await {
            let refusal = Acceptance::parse(frame.bytes()).and_then(|accepted| {
                let cause = admit(node, peer_id, &role.lock(), &accepted).err()?;
                Some(peer::error(accepted.channel, &declined(peer_id, &cause)))
            });
            if let Some(error) = refusal {
                peer.send(error.clone()).await;
                frame = error.into();
            }
            openingd.send(frame).await;
        }
        openingd.finish();
        pending().await
    };
    let up = async {
        while let Some(frame) = daemon.frame().await {
            peer.send(frame).await;
        }
    };
    tokio::select! { () = down => {}, () = up => {} }
}

fn admit(node: &Node, peer_id: Point, role: &Role, accepted: &Acceptance) -> Result<()> {
    Terms::admit_dust_limit(accepted.dust_limit_sat)?;
    if let Role::Funder(start) = role {
        node.terms()?.admit_size(start.funding_sat, Side::Holder)?;
        // `lightningd` takes the first output with its script for its own, and may then find the fee too high.
        if start.close_script == accepted.close_script {
            let peer = hex::encode(peer_id.0);
            tracing::warn!(
                "both ends of the channel with {peer} close to one address, so the node may force that close. If \
                 the peer is yours, run `lightning-cli -k setchannel id={peer} ignorefeelimits=true` first"
            );
        }
    }
    Ok(())
}

/// Logs it, and gives the words for the peer.
fn declined(peer_id: Point, cause: &anyhow::Error) -> String {
    tracing::info!("declined a channel with {}: {cause}", hex::encode(peer_id.0));
    format!("quorumwatch declines this channel: {cause}")
}
