//! Offers that may have outlived the HTLCs which were to pay for them. It does no I/O.
//!
//! The writer cannot withhold them all: the node signs for an adopted channel itself, and LDK may send a signature
//! long after it got it. They wait here, with whatever follows on their channels, until a height clears them or LDK
//! catches up and closes the channel.

use std::{collections::HashSet, mem};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::{MessageSendEvent, UpdateAddHTLC};

use crate::payments::bursts::Link;

#[derive(Default)]
pub(super) struct StaleOffers(Vec<MessageSendEvent>);

/// For the messages that must keep their order with an offer.
fn link_of(message: &MessageSendEvent) -> Option<Link> {
    match message {
        MessageSendEvent::UpdateHTLCs { node_id, channel_id, .. } => Some((*node_id, *channel_id)),
        MessageSendEvent::SendRevokeAndACK { node_id, msg } => Some((*node_id, msg.channel_id)),
        MessageSendEvent::SendShutdown { node_id, msg } => Some((*node_id, msg.channel_id)),
        _ => None,
    }
}

impl StaleOffers {
    /// Takes out what has to wait, and adds what no longer does.
    pub fn sift(
        &mut self,
        messages: &mut Vec<MessageSendEvent>,
        mut is_stale: impl FnMut(&UpdateAddHTLC) -> bool,
    ) {
        messages.splice(..0, mem::take(&mut self.0));
        let mut held = HashSet::new();
        let waits = |message: &mut MessageSendEvent| {
            if let MessageSendEvent::UpdateHTLCs { updates, .. } = message
                && updates.update_add_htlcs.iter().any(&mut is_stale)
            {
                held.extend(link_of(message));
            }
            link_of(message).is_some_and(|link| held.contains(&link))
        };
        self.0.extend(messages.extract_if(.., waits));
    }

    /// LDK sends it all again on the next connection.
    pub fn forget(&mut self, peer: PublicKey) {
        self.0.retain(|message| link_of(message).is_some_and(|(other, _)| other != peer));
    }
}
