//! A connection to B whose messages a check carries itself, so that it can change them and choose their order.

use anyhow::{Context, Result};
use lightning::{
    ln::msgs::{
        BaseMessageHandler, ChannelMessageHandler, ChannelReestablish, CommitmentUpdate, Init,
        MessageSendEvent, RevokeAndACK,
    },
    sign::KeysManager,
};
use quorumwatch_ldk::Guard;

use crate::{node::Node, signing::Signing};

/// What a node wants to send.
#[derive(Default)]
pub struct Mail {
    pub greeting: Option<ChannelReestablish>,
    pub revocation: Option<RevokeAndACK>,
    pub updates: Vec<CommitmentUpdate>,
}

/// Lets the node finish its writes, if it has a disk, and takes what it would send.
pub fn collect(node: &Node<impl Signing>) -> Result<Mail> {
    let mut mail = Mail::default();
    for _ in 0..4 {
        for event in node.handler.get_and_clear_pending_msg_events() {
            match event {
                MessageSendEvent::SendChannelReestablish { msg, .. } => mail.greeting = Some(msg),
                MessageSendEvent::SendRevokeAndACK { msg, .. } => mail.revocation = Some(msg),
                MessageSendEvent::UpdateHTLCs { updates, .. } => mail.updates.push(updates),
                _ => {}
            }
        }
        node.commit()?;
    }
    Ok(mail)
}

pub fn init_of(node: &Node<impl Signing>) -> Init {
    Init { features: node.manager.init_features(), networks: None, remote_network_address: None }
}

pub fn greet(node: &Node<impl Signing>, peer: &Node<impl Signing>) -> Result<ChannelReestablish> {
    node.handler.peer_connected(peer.id(), &init_of(peer), false).ok().context("the peer was turned away")?;
    collect(node)?.greeting.context("the node sent no channel_reestablish")
}

/// Connects a peer that has one channel with B, and returns its greeting, which B has yet to get.
pub fn connect(peer: &Node<KeysManager>, b: &Node<Guard>) -> Result<ChannelReestablish> {
    let (greeting, answer) = (greet(peer, b)?, greet(b, peer)?);
    b.signing
        .peer_gate()
        .peer_connected(peer.id(), &init_of(peer), false)
        .ok()
        .context("B has shut its gate")?;
    peer.manager.handle_channel_reestablish(b.id(), &answer);
    Ok(greeting)
}

/// The greeting that the peer would send now.
pub fn rehearse(peer: &Node<KeysManager>, b: &Node<Guard>) -> Result<ChannelReestablish> {
    let greeting = greet(peer, b);
    peer.manager.peer_disconnected(b.id());
    greeting
}

pub fn hang_up(peer: &Node<KeysManager>, b: &Node<Guard>) {
    peer.manager.peer_disconnected(b.id());
    b.handler.peer_disconnected(peer.id());
    b.signing.peer_gate().peer_disconnected(peer.id());
}
