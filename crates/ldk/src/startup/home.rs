//! Keeps a node to one cluster, and to one name in it.
//!
//! A cluster carries a preimage from a forward's outgoing channel to its incoming one only if it guards both. With the
//! two in different clusters and the node off, the next peer claims on chain and the one before takes its refund.
//! With the two under different names, the cluster does not see a forward, and so admits what it cannot defend.

use bitcoin::secp256k1::PublicKey;
use client::ClientConfig;
use lightning::{io::ErrorKind, ln::channelmanager::AChannelManager, util::persist::KVStoreSync};
use parking_lot::Mutex;
use wire::{ClusterId, Member};

use crate::{StartError, node_store::Store};

pub(crate) const NAMESPACE: &str = "quorumwatch_home";
const KEY: &str = "home";

/// A manager's id and address. The id alone would confuse the nodes of tests that run side by side.
type Node = (PublicKey, usize);

/// What a bundle makes its node.
pub(crate) type Place = (ClusterId, Member);

/// One for each guard in this process that serves a node.
static HOMES: Mutex<Vec<(Node, Place)>> = Mutex::new(Vec::new());

/// A guard's hold on a node, until it is dropped.
pub(crate) struct Home(Node, Place);

impl Home {
    pub fn claim(manager: &impl AChannelManager, place @ (cluster, name): Place) -> Result<Self, String> {
        let (manager, mut homes) = (manager.get_cm(), HOMES.lock());
        let node = (manager.get_our_node_id(), std::ptr::from_ref(manager).addr());
        if let Some((_, (first, first_name))) = homes.iter().find(|home| home.0 == node && home.1 != place) {
            return Err(format!(
                "this node has guards of two clusters or names, and a forward between them could lose its money: {first_name} \
                 of cluster {first} goes on, and the guard for {name} of cluster {cluster} signs nothing. Give that one a \
                 node of its own"
            ));
        }
        homes.push((node, place));
        Ok(Self(node, place))
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        let mut homes = HOMES.lock();
        if let Some(place) = homes.iter().position(|home| *home == (self.0, self.1)) {
            homes.swap_remove(place);
        }
    }
}

pub(crate) fn place_of(config: &ClientConfig) -> Place {
    (config.identity.cluster, config.identity.member)
}

pub(crate) fn name((cluster, member): Place) -> String {
    format!("{member} of cluster {cluster}")
}

/// Whose channels the store has records of.
pub(crate) fn read(store: &(impl KVStoreSync + ?Sized)) -> Result<Option<String>, StartError> {
    match store.read(NAMESPACE, "", KEY) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(StartError::Store(format!("{NAMESPACE}/{KEY}: {cause}"))),
    }
}

pub(crate) fn write(store: &Store, place: Place) {
    store.write(NAMESPACE, KEY, name(place).into_bytes());
}

/// For before the takeover, which would fence the bundle's own node.
pub(crate) fn check(store: &(impl KVStoreSync + ?Sized), place: Place) -> Result<(), StartError> {
    let channels = || store.list(crate::NAMESPACE, "").map_err(|cause| StartError::Store(cause.to_string()));
    match read(store)?.filter(|home| *home != name(place)) {
        Some(home) if !channels()?.is_empty() => {
            Err(StartError::OtherBundle { store: home, bundle: name(place) })
        }
        _ => Ok(()),
    }
}
