//! When each connected peer came, counted in connections.
//!
//! If a peer reconnects while a monitor is being written, LDK means to send it the commitment that it lacks once the
//! write is done. A retry that got the signature meanwhile would send it as well, and the channel would close. So after
//! a reconnect, a retry gets no signature until LDK has made a first call, which it does only with no write under way.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU64, Ordering},
};

use bitcoin::secp256k1::PublicKey;
use parking_lot::Mutex;

/// How many connections there had been at some moment.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Moment(u64);

#[derive(Default)]
pub(crate) struct Connections {
    count: AtomicU64,
    since: Mutex<HashMap<PublicKey, Moment>>,
}

impl Connections {
    pub fn now(&self) -> Moment {
        Moment(self.count.load(Ordering::Relaxed))
    }

    pub fn connected(&self, peer: PublicKey) {
        self.since.lock().insert(peer, Moment(self.count.fetch_add(1, Ordering::Relaxed) + 1));
    }

    pub fn disconnected(&self, peer: PublicKey) {
        self.since.lock().remove(&peer);
    }

    pub fn has(&self, peer: PublicKey) -> bool {
        self.since.lock().contains_key(&peer)
    }

    pub fn has_connected_since(&self, peer: PublicKey, then: Moment) -> bool {
        self.since.lock().get(&peer).is_some_and(|connected| *connected > then)
    }
}
