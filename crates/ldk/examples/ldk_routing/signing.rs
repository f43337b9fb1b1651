//! All that differs between a stock node and a guarded one.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bitcoin::Transaction;
use lab::Cluster;
use lightning::{
    ln::channelmanager::AChannelManager,
    sign::{KeysManager, SignerProvider},
    types::payment::PaymentPreimage,
};
use quorumwatch_ldk::{Guard, Notice, StartError};

use crate::disk::Disk;

/// The guard has found the node to be behind the cluster.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OldBackup(pub String);

pub trait Signing: SignerProvider + Sized {
    fn start(
        keys: &Arc<KeysManager>,
        disk: &Arc<Disk>,
        cluster: &Cluster,
        recovers: bool,
    ) -> Result<Arc<Self>>;

    fn process(&self, _: &impl AChannelManager) -> Vec<Notice> {
        Vec::new()
    }

    fn save_preimage(&self, _: PaymentPreimage) {}

    fn may_broadcast(&self, _: &Transaction) -> bool {
        true
    }

    /// Sleeps until there may be something to process.
    fn wait(&self, at_most: Duration) {
        std::thread::sleep(at_most);
    }
}

impl Signing for KeysManager {
    fn start(keys: &Arc<KeysManager>, _: &Arc<Disk>, _: &Cluster, _: bool) -> Result<Arc<Self>> {
        Ok(keys.clone())
    }
}

/// The node keeps its `KeysManager` for its identity and its invoices, and for no channel.
impl Signing for Guard {
    fn start(_: &Arc<KeysManager>, disk: &Arc<Disk>, cluster: &Cluster, recovers: bool) -> Result<Arc<Self>> {
        let start = if recovers { Guard::recover } else { Guard::connect };
        match start(&cluster.node()?, disk.clone()) {
            Err(behind @ StartError::Behind(_)) => Err(OldBackup(behind.to_string()).into()),
            started => Ok(Arc::new(started?)),
        }
    }

    fn process(&self, manager: &impl AChannelManager) -> Vec<Notice> {
        Guard::process(self, manager)
    }

    fn save_preimage(&self, preimage: PaymentPreimage) {
        Guard::save_preimage(self, preimage);
    }

    fn may_broadcast(&self, tx: &Transaction) -> bool {
        Guard::may_broadcast(self, tx)
    }

    fn wait(&self, at_most: Duration) {
        self.get_update_future().wait_timeout(at_most);
    }
}
