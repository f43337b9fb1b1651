//! Has LDK fail one incoming HTLC, by marking it as one that its payer wants held.

use std::ops::Deref;

use bitcoin::secp256k1::Secp256k1;
use lightning::{
    ln::{
        channelmanager::{AChannelManager, PendingHTLCRouting},
        msgs::{MessageSendEvent, UpdateAddHTLC},
        onion_payment::peel_payment_onion,
    },
    sign::NodeSigner,
    util::config::UserConfig,
};

use crate::{Notice, desk::Desk, startup::silent::Silent};

/// False also for an onion that does not open.
pub(super) fn pays_node(htlc: &UpdateAddHTLC, keys: &impl Deref<Target: NodeSigner>, height: u32) -> bool {
    let peeled = peel_payment_onion(htlc, &**keys, &Silent, &Secp256k1::verification_only(), height, true);
    peeled.is_ok_and(|it| {
        matches!(it.routing, PendingHTLCRouting::Receive { .. } | PendingHTLCRouting::ReceiveKeysend { .. })
    })
}

pub(super) fn marked(htlc: &UpdateAddHTLC) -> UpdateAddHTLC {
    UpdateAddHTLC { hold_htlc: Some(()), ..htlc.clone() }
}

/// LDK gives the payer a path for each marked HTLC, and a few hundred do not fit into one message.
pub(super) fn drop_release_paths(messages: &mut [MessageSendEvent]) {
    for message in messages {
        if let MessageSendEvent::SendRevokeAndACK { msg, .. } = message {
            msg.release_htlc_message_paths.clear();
        }
    }
}

impl Desk {
    /// With that setting LDK would park a declined HTLC until its expiry.
    pub fn refuse_htlc_hold(&self, manager: &impl AChannelManager) -> Result<(), ()> {
        let UserConfig { enable_htlc_hold: true, .. } = manager.get_cm().get_current_config() else {
            return Ok(());
        };
        let text = "the guard could decline no forward, so the node takes no peer: turn enable_htlc_hold off";
        self.news.tell(Notice::Alarm { text: text.to_owned() });
        Err(())
    }
}
