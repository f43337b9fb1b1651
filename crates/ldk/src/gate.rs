//! Keeps a node that has been replaced away from its peers.

use std::{sync::Arc, time::Duration};

use bitcoin::secp256k1::PublicKey;
use lightning::{
    ln::msgs::{BaseMessageHandler, Init, MessageSendEvent, SendOnlyMessageHandler},
    types::features::{InitFeatures, NodeFeatures},
};

use crate::desk::Desk;

/// The `PeerManager` is blocked meanwhile. A peer that is turned away can connect again.
const PATIENCE: Duration = Duration::from_secs(2);

/// The `PeerManager`'s `send_only_message_handler`, from [`Guard::peer_gate`](crate::Guard::peer_gate).
///
/// A node that slept through a takeover would greet its peers with an old state, and they may close channels on
/// that. So each connection waits for one round trip, in which a majority confirms that this node is still the
/// writer. A peer takes one connection from a node at a time, so no successor can move on while this one lasts.
pub struct PeerGate(pub(crate) Arc<Desk>);

impl BaseMessageHandler for PeerGate {
    fn peer_connected(&self, peer: PublicKey, _: &Init, _: bool) -> Result<(), ()> {
        if !*self.0.may_sign.borrow() && !self.0.only_listens() {
            return Err(());
        }
        self.0.require_handler()?;
        self.0.cluster.block_on_within(PATIENCE, self.0.cluster.writer.confirm()).map_err(drop)?;
        self.0.connections.connected(peer);
        Ok(())
    }

    fn peer_disconnected(&self, peer: PublicKey) {
        self.0.connections.disconnected(peer);
    }

    fn get_and_clear_pending_msg_events(&self) -> Vec<MessageSendEvent> {
        Vec::new()
    }

    fn provided_node_features(&self) -> NodeFeatures {
        NodeFeatures::empty()
    }

    fn provided_init_features(&self, _: PublicKey) -> InitFeatures {
        InitFeatures::empty()
    }
}

impl SendOnlyMessageHandler for PeerGate {}
