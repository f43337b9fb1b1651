//! Keeps a node to one cluster, and to one of that cluster's bundles.
//!
//! A cluster carries a preimage from a forward's outgoing channel to its incoming one only if it guards both. With the
//! two in different clusters and the node off, the next peer claims on chain and the one before takes its refund. Two
//! guards in one cluster would not wait for each other's preimages and revocations.

use bitcoin::secp256k1::PublicKey;
use lightning::ln::channelmanager::AChannelManager;
use parking_lot::Mutex;
use wire::Identity;

/// A manager's id and address. The id alone would confuse the nodes of tests that run side by side.
type Node = (PublicKey, usize);

/// One for each guard in this process that serves a node.
static HOMES: Mutex<Vec<(Node, Identity)>> = Mutex::new(Vec::new());

/// A guard's hold on a node, until it is dropped.
pub(crate) struct Home(Node, Identity);

impl Home {
    pub fn claim(manager: &impl AChannelManager, bundle: Identity) -> Result<Self, String> {
        let (manager, mut homes) = (manager.get_cm(), HOMES.lock());
        let node = (manager.get_our_node_id(), std::ptr::from_ref(manager).addr());
        if let Some((_, first)) = homes.iter().find(|home| home.0 == node && home.1 != bundle) {
            let [first, second] =
                [first, &bundle].map(|one| format!("{} in cluster {}", one.member, one.cluster));
            return Err(format!(
                "this node has guards of two clusters or two bundles, and a forward between them could lose its money: \
                 {first} goes on, and {second} signs nothing. Give that one a node of its own"
            ));
        }
        homes.push((node, bundle));
        Ok(Self(node, bundle))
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
