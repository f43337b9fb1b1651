//! The preimages of payments that the node itself has claimed, kept in its store until the cluster has them.
//!
//! LDK shows one to its signer only when the payer is connected, and reports the payment as claimed either way.

use std::{collections::HashMap, sync::Arc};

use bitcoin::hex::DisplayHex;
use channel::{PaymentHash, Preimage};

use super::Desk;
use crate::{StartError, node_store::Store, outbox::Outbox};

/// The primary namespace of the node's store for preimages that are on their way to the cluster.
pub const PREIMAGE_NAMESPACE: &str = "quorumwatch_preimages";

fn key(preimage: Preimage) -> String {
    preimage.hash().0.to_lower_hex_string()
}

pub(crate) fn write(store: &Store, preimage: Preimage) {
    store.write(PREIMAGE_NAMESPACE, &key(preimage), preimage.0.to_vec());
}

pub(crate) fn read_all(store: &Store) -> Result<Vec<Preimage>, String> {
    store.read_all(PREIMAGE_NAMESPACE, |_, bytes| {
        bytes.try_into().map(Preimage).map_err(|_| "it is not 32 bytes long".to_owned())
    })
}

/// Those, and the ones in the channels' records.
pub(crate) fn known<'a>(
    store: &Store,
    outboxes: impl Iterator<Item = &'a Outbox>,
) -> Result<HashMap<PaymentHash, Preimage>, StartError> {
    let all = outboxes
        .flat_map(|outbox| outbox.preimages.clone())
        .chain(read_all(store).map_err(StartError::Store)?);
    Ok(all.map(|preimage| (preimage.hash(), preimage)).collect())
}

impl Desk {
    pub fn save_claimed(self: &Arc<Self>, preimage: Preimage) {
        write(&self.store, preimage);
        self.send_claimed(preimage);
    }

    /// Sends a preimage that is in the store, and removes it from there once it is saved.
    pub fn send_claimed(self: &Arc<Self>, preimage: Preimage) {
        self.send_preimages_of_claims([preimage]);
        let (saved, store) = (self.barrier.earlier_facts(), self.store.clone());
        self.cluster.runtime.spawn(async move {
            saved.await;
            tokio::task::spawn_blocking(move || store.remove(PREIMAGE_NAMESPACE, &key(preimage)));
        });
    }
}
