//! Keeps a node to one cluster, and to one name in it.
//!
//! A cluster carries a preimage from a forward's outgoing channel to its incoming one only if it guards both. With the
//! two in different clusters and the node off, the next peer claims on chain and the one before takes its refund.
//! With the two under different names, the cluster does not see a forward, and so admits what it cannot defend.

use bitcoin::secp256k1::PublicKey;
use lightning::ln::channelmanager::AChannelManager;
use parking_lot::Mutex;
use wire::{ClusterId, Member};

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
