//! Copies of a guarded B's store. A start from one moves it in, as a node does that has kept a store of its own.

use std::sync::Arc;

use anyhow::Result;
use lab::Cluster;
use lightning::{
    ln::channelmanager::PaymentId,
    util::persist::{KVStoreSync, MigratableKVStore},
};
use quorumwatch_ldk::{CLAIM_NAMESPACE, ClusterStore, PREIMAGE_NAMESPACE};

use crate::{
    disk::{Image, namespace_of},
    scene::{self, Guarded},
};

/// Leaves the cluster with B's channels and none of its store. It fences B.
pub fn empty_the_store(cluster: &Cluster) -> Result<()> {
    let (writer, values) = scene::read_values(cluster)?;
    Ok(values.into_keys().try_for_each(|id| scene::resent(|| writer.put_value(id, [].into())))?)
}

/// `None` if a key has gone meanwhile.
fn read(store: &ClusterStore) -> Option<Image> {
    let read = |(primary, secondary, key): (String, String, String)| {
        let value = store.read(&primary, &secondary, &key).ok()?;
        Some(((namespace_of(&primary, &secondary), key), Arc::new(value)))
    };
    store.list_all_keys().ok()?.into_iter().map(read).collect()
}

impl Guarded {
    pub fn store_of_b(&self) -> ClusterStore {
        self.b().store.clone().expect("B is guarded")
    }

    pub fn keys_of_b(&self, namespace: &str) -> Vec<String> {
        self.store_of_b().list(namespace, "").expect("it is a valid namespace")
    }

    /// With the commit in flight, which an outage may keep from the cluster.
    pub fn read_out_b(&self) -> Image {
        let store = self.store_of_b();
        loop {
            if let Some(image) = read(&store).filter(|first| read(&store).as_ref() == Some(first)) {
                return image;
            }
        }
    }

    /// Has B make one more commit, unless LDK has yet to take up the last, and waits until that is saved.
    pub fn commit_b(&self) -> Result<()> {
        let b = self.b();
        // This asks for the commit.
        b.signing.may_have_been_paid(PaymentId([0; 32]), None);
        b.signing.process(&*b.manager);
        self.await_writes_of_b()
    }

    pub fn await_writes_of_b(&self) -> Result<()> {
        Ok(self.store_of_b().write("rig", "", "last", Vec::new())?)
    }

    /// Until LDK has taken or refused each, and the cluster has the preimages.
    pub fn await_claims_of_b(&mut self) -> Result<()> {
        self.save_b()?;
        self.commit_b()?;
        self.run_until("B's claims", |world| {
            world
                .read_out_b()
                .keys()
                .all(|(namespace, _)| ![CLAIM_NAMESPACE, PREIMAGE_NAMESPACE].contains(&&**namespace))
        })
    }

    pub fn back_up_b(&self) -> Result<Image> {
        self.commit_b().map(|()| self.read_out_b())
    }

    pub fn back_up_and_crash_b(&mut self) -> Result<Image> {
        self.back_up_b().inspect(|_| drop(self.crash_b()))
    }
}
