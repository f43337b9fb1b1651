//! Keeps a node to one cluster.
//!
//! A cluster carries a preimage from a forward's outgoing channel to its incoming one only if it guards both. With the
//! two in different clusters and the node off, the next peer claims on chain and the one before takes its refund.

use bitcoin::secp256k1::PublicKey;
use lightning::ln::channelmanager::AChannelManager;
use parking_lot::Mutex;
use wire::ClusterId;

/// A manager's id and address. The id alone would confuse the nodes of tests that run side by side.
type Node = (PublicKey, usize);

/// One for each guard in this process that serves a node.
static HOMES: Mutex<Vec<(Node, ClusterId)>> = Mutex::new(Vec::new());

/// A guard's hold on a node, until it is dropped.
pub(crate) struct Home(Node, ClusterId);

impl Home {
    pub fn claim(manager: &impl AChannelManager, cluster: ClusterId) -> Result<Self, String> {
        let (manager, mut homes) = (manager.get_cm(), HOMES.lock());
        let node = (manager.get_our_node_id(), std::ptr::from_ref(manager).addr());
        if let Some((_, first)) = homes.iter().find(|home| home.0 == node && home.1 != cluster) {
            return Err(format!(
                "this node has guards of two clusters, and a forward between them could lose its money: cluster \
                 {first} goes on, and the guard of cluster {cluster} signs nothing. Give that one a node of its own"
            ));
        }
        homes.push((node, cluster));
        Ok(Self(node, cluster))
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
