//! Ends every splice in `tx_abort`, whichever side has begun it. The cluster guards one funding output for each channel.
//!
//! LDK has no call for that. But it answers a peer's `tx_abort` with its own, which the peer then acknowledges. Each
//! end leaves quiescence only if it has a splice to abort, so both must have had the `splice_init`.

use bitcoin::secp256k1::PublicKey;
use lightning::{
    ln::{
        channelmanager::AChannelManager,
        msgs::{ChannelMessageHandler, MessageSendEvent, SpliceInit, TxAbort},
    },
    util::config::UserConfig,
};

use crate::convert::LdkChannelId;

pub(super) fn abort(manager: &impl AChannelManager, peer: PublicKey, channel_id: LdkChannelId) {
    let data = b"this node's signer cannot splice".to_vec();
    manager.get_cm().handle_tx_abort(peer, &TxAbort { channel_id, data });
}

/// Only one may run at a time. With `reject_inbound_splices`, LDK would hang up on all of the peer's channels.
pub(super) fn take_and_abort(manager: &impl AChannelManager, peer: PublicKey, init: &SpliceInit) {
    let ldk = manager.get_cm();
    let set = |reject_inbound_splices| {
        ldk.set_current_config(UserConfig { reject_inbound_splices, ..ldk.get_current_config() });
    };
    let setting = ldk.get_current_config().reject_inbound_splices;
    set(false);
    ldk.handle_splice_init(peer, init);
    set(setting);
    abort(manager, peer, init.channel_id);
}

/// The peer would answer one with its inputs, and LDK would hang up on those.
pub(super) fn drop_acks(messages: &mut Vec<MessageSendEvent>) {
    messages.retain(|message| !matches!(message, MessageSendEvent::SendSpliceAck { .. }));
}
