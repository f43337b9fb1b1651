//! Keeps LDK from taking an adopted channel's next commitment while the store is full.
//!
//! LDK would ask to sign only that one, and none is signed before it is saved. So the channel hears no more on that
//! connection, as if it had broken. Once there is room the node hangs up, and the peer sends it all again.

use std::collections::HashSet;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::{ErrorAction, MessageSendEvent};
use parking_lot::Mutex;

use crate::{bursts::Link, desk::Desk};

#[derive(Default)]
pub(super) struct Unheard(Mutex<HashSet<Link>>);

impl Unheard {
    pub fn drops_commitment(&self, link: Link, desk: &Desk) -> bool {
        let is_adopted = desk.adopted.lock().contains(link.1);
        if is_adopted && desk.is_store_full() {
            self.0.lock().insert(link);
        }
        self.contains(link)
    }

    pub fn contains(&self, link: Link) -> bool {
        self.0.lock().contains(&link)
    }

    pub fn hang_ups(&self, desk: &Desk) -> Vec<MessageSendEvent> {
        let peers: HashSet<_> = self.0.lock().iter().map(|(peer, _)| *peer).collect();
        let hang_up = |node_id| MessageSendEvent::HandleError {
            node_id,
            action: ErrorAction::DisconnectPeer { msg: None },
        };
        peers.into_iter().filter(|_| !desk.is_store_full()).map(hang_up).collect()
    }

    pub fn forget(&self, peer: PublicKey) {
        self.0.lock().retain(|(other, _)| *other != peer);
    }
}
