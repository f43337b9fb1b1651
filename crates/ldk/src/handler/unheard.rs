//! Keeps LDK from going on with a guarded channel whose last step full disks have yet to decide.
//!
//! The channel hears no more on that connection, as if it had broken. Once there is room the node hangs up, and the peer
//! sends it all again.

use std::collections::HashSet;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::{ErrorAction, MessageSendEvent};
use parking_lot::Mutex;

use crate::{desk::Desk, payments::bursts::Link};

#[derive(Default)]
pub(super) struct Unheard(Mutex<HashSet<Link>>);

impl Unheard {
    /// For a commitment or a revocation.
    pub fn drops(&self, link: Link, desk: &Desk) -> bool {
        if is_undecided(link, desk) {
            self.0.lock().insert(link);
        }
        self.contains(link)
    }

    pub fn insert(&self, link: Link) {
        self.0.lock().insert(link);
    }

    pub fn contains(&self, link: Link) -> bool {
        self.0.lock().contains(&link)
    }

    pub fn hang_ups(&self, desk: &Desk) -> Vec<MessageSendEvent> {
        let links = self.0.lock().clone().into_iter();
        let peers: HashSet<_> =
            links.filter(|link| !is_undecided(*link, desk)).map(|(peer, _)| peer).collect();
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

fn is_undecided((peer, id): Link, desk: &Desk) -> bool {
    desk.named(peer, id).is_some_and(|channel| channel.ledger.lock().is_undecided)
}
