//! Tells the account when a forward reaches a peer, and when the router goes away. It changes no message.

#[macro_use]
#[path = "../../../../crates/ldk/src/handler/pass_on.rs"]
mod pass_on;

use std::sync::Arc;

use bitcoin::secp256k1::PublicKey;
use ldk_rig::tcp::node::Handler;
use lightning::{
    ln::msgs::{self, BaseMessageHandler, ChannelMessageHandler, MessageSendEvent},
    types::features::{InitFeatures, NodeFeatures},
};
use parking_lot::Mutex;

use crate::account::Account;

pub struct Lookout(pub Handler, pub Arc<Mutex<Account>>);

impl Lookout {
    fn ldk(&self) -> &Handler {
        &self.0
    }
}

impl ChannelMessageHandler for Lookout {
    /// LDK sends it together with the router's signature.
    fn handle_update_add_htlc(&self, peer: PublicKey, htlc: &msgs::UpdateAddHTLC) {
        self.1.lock().forwarded(htlc.payment_hash);
        self.ldk().handle_update_add_htlc(peer, htlc);
    }

    pass_on! { ldk:
        handle_splice_init(&msgs::SpliceInit),
        handle_splice_ack(&msgs::SpliceAck),
        handle_channel_reestablish(&msgs::ChannelReestablish),
        handle_commitment_signed(&msgs::CommitmentSigned),
        handle_revoke_and_ack(&msgs::RevokeAndACK),
        handle_update_fail_htlc(&msgs::UpdateFailHTLC),
        handle_update_fail_malformed_htlc(&msgs::UpdateFailMalformedHTLC),
        handle_update_fee(&msgs::UpdateFee),
        handle_update_fulfill_htlc(msgs::UpdateFulfillHTLC),
    }

    pass_on! { ldk: handle_open_channel(&msgs::OpenChannel), handle_accept_channel(&msgs::AcceptChannel) }
    pass_on! { ldk: handle_commitment_signed_batch }
    pass_on! { ldk: handle_shutdown(&msgs::Shutdown), handle_closing_signed(&msgs::ClosingSigned) }
    pass_on_all_but_updates!(ldk);
}

impl BaseMessageHandler for Lookout {
    fn peer_disconnected(&self, peer: PublicKey) {
        self.1.lock().router_has_gone();
        self.ldk().peer_disconnected(peer);
    }

    fn peer_connected(&self, peer: PublicKey, init: &msgs::Init, inbound: bool) -> Result<(), ()> {
        self.ldk().peer_connected(peer, init, inbound)
    }

    fn get_and_clear_pending_msg_events(&self) -> Vec<MessageSendEvent> {
        self.ldk().get_and_clear_pending_msg_events()
    }

    fn provided_node_features(&self) -> NodeFeatures {
        self.ldk().provided_node_features()
    }

    fn provided_init_features(&self, peer: PublicKey) -> InitFeatures {
        self.ldk().provided_init_features(peer)
    }
}
