//! All that differs between a stock node and a guarded one.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bitcoin::{Transaction, secp256k1::PublicKey};
use lab::Cluster;
use lightning::{
    chain::{Watch, chainmonitor::Persist, channelmonitor::ChannelMonitor},
    ln::{
        channelmanager::{AChannelManager, PaymentId},
        msgs::ChannelMessageHandler,
        types::ChannelId,
    },
    sign::{KeysManager, SignerProvider},
    types::payment::{PaymentHash, PaymentPreimage},
    util::{
        errors::APIError,
        persist::{CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER, KVStoreSync, read_channel_monitors},
    },
};
use quorumwatch_ldk::{ClusterStore, Guard, Notice, StartError};

use crate::{
    chain,
    disk::{ChangedMonitors, Disk},
    services::{Fees, Services},
};

/// The guard has found the node to be behind the cluster.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OldBackup(pub String);

fn explain(error: StartError) -> anyhow::Error {
    match error {
        StartError::Behind(_) | StartError::Forked => OldBackup(error.to_string()).into(),
        _ => error.into(),
    }
}

/// Where a guarded node keeps its state. A stock one always has its own disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Store {
    Own,
    /// Its own disk, from which it recovers.
    Backup,
    Cluster,
    /// The cluster's, from which it recovers.
    ClusterBackup,
}

pub type Handler = Arc<dyn ChannelMessageHandler>;
pub type Persister<S> = Arc<dyn Persist<<S as SignerProvider>::EcdsaSigner> + Send + Sync>;

/// What a node has before it reads its state.
pub struct Parts<'a> {
    pub keys: &'a Arc<KeysManager>,
    pub host: &'a Services,
    pub disk: &'a Arc<Disk>,
    pub changed: &'a Arc<ChangedMonitors>,
}

pub struct Started<S: SignerProvider> {
    pub signing: Arc<S>,
    pub persister: Persister<S>,
    pub monitors: Vec<ChannelMonitor<S::EcdsaSigner>>,
    pub manager: Option<Vec<u8>>,
    pub store: Option<ClusterStore>,
}

impl Parts<'_> {
    fn read_disk<S: SignerProvider>(&self, signing: Arc<S>) -> Result<Started<S>> {
        let monitors = read_channel_monitors(&**self.disk, &**self.keys, &*signing)?;
        Ok(Started {
            signing,
            persister: self.changed.clone(),
            monitors: monitors.into_iter().map(|(_, monitor)| monitor).collect(),
            manager: self.disk.read("", "", MANAGER).ok(),
            store: None,
        })
    }
}

pub trait Signing: SignerProvider + Sized + 'static {
    fn start(parts: &Parts, cluster: &Cluster, store: Store) -> Result<Started<Self>>;

    fn process(&self, _: &impl AChannelManager) -> Vec<Notice> {
        Vec::new()
    }

    fn handler(&self, manager: Arc<impl AChannelManager + ChannelMessageHandler + 'static>) -> Handler {
        manager
    }

    fn fees(&self, estimator: Fees) -> Fees {
        estimator
    }

    fn force_close(
        &self,
        manager: &impl AChannelManager,
        id: &ChannelId,
        peer: &PublicKey,
    ) -> Result<(), APIError> {
        manager.get_cm().force_close_broadcasting_latest_txn(id, peer, "told to close".to_owned())
    }

    fn scan_chain(&self, _: &Cluster, _: &impl Watch<Self::EcdsaSigner>) -> Result<()> {
        Ok(())
    }

    fn save_preimage(&self, _: PaymentPreimage) {}

    fn may_have_been_paid(&self, _: PaymentId, _: Option<PaymentHash>) -> bool {
        false
    }

    fn may_broadcast(&self, _: &Transaction) -> bool {
        true
    }

    fn awaits_announcement_signature(&self) -> bool {
        false
    }

    /// Sleeps until there may be something to process.
    fn wait(&self, at_most: Duration) {
        std::thread::sleep(at_most);
    }
}

impl Signing for KeysManager {
    fn start(parts: &Parts, _: &Cluster, _: Store) -> Result<Started<Self>> {
        parts.read_disk(parts.keys.clone())
    }
}

/// The node keeps its `KeysManager` for its identity and its invoices, and for no new channel.
impl Signing for Guard {
    fn start(parts: &Parts, cluster: &Cluster, store: Store) -> Result<Started<Self>> {
        let connect = match store {
            Store::Own => Guard::connect,
            Store::Backup => Guard::recover,
            Store::Cluster | Store::ClusterBackup => {
                let open = if store == Store::Cluster { Guard::open } else { Guard::open_to_recover };
                let (guard, store) = open(&cluster.node()?, parts.keys.clone()).map_err(explain)?;
                let monitors =
                    store.read_monitors(&guard, &**parts.keys, parts.host, parts.host, parts.host)?;
                return Ok(Started {
                    signing: Arc::new(guard),
                    persister: Arc::new(store.persister()),
                    monitors: monitors.into_iter().map(|(_, monitor)| monitor).collect(),
                    manager: store.read("", "", MANAGER).ok(),
                    store: Some(store),
                });
            }
        };
        parts.read_disk(Arc::new(connect(&cluster.node()?, parts.disk.clone()).map_err(explain)?))
    }

    fn process(&self, manager: &impl AChannelManager) -> Vec<Notice> {
        Guard::process(self, manager)
    }

    fn handler(&self, manager: Arc<impl AChannelManager + ChannelMessageHandler + 'static>) -> Handler {
        Arc::new(self.channel_handler(manager))
    }

    fn fees(&self, estimator: Fees) -> Fees {
        Arc::new(self.fee_estimator(estimator))
    }

    fn force_close(
        &self,
        manager: &impl AChannelManager,
        id: &ChannelId,
        peer: &PublicKey,
    ) -> Result<(), APIError> {
        Guard::force_close(self, manager, id, peer, "told to close".to_owned())
    }

    fn scan_chain(&self, cluster: &Cluster, monitors: &impl Watch<Self::EcdsaSigner>) -> Result<()> {
        let source = chain::block_source(&cluster.layout().chain.url)?;
        cluster.chain().node(async |_| Guard::scan_chain(self, &source, monitors).await);
        Ok(())
    }

    fn save_preimage(&self, preimage: PaymentPreimage) {
        Guard::save_preimage(self, preimage);
    }

    fn may_have_been_paid(&self, id: PaymentId, hash: Option<PaymentHash>) -> bool {
        Guard::may_have_been_paid(self, id, hash)
    }

    fn may_broadcast(&self, tx: &Transaction) -> bool {
        Guard::may_broadcast(self, tx)
    }

    fn awaits_announcement_signature(&self) -> bool {
        Guard::awaits_announcement_signature(self)
    }

    fn wait(&self, at_most: Duration) {
        self.get_update_future().wait_timeout(at_most);
    }
}
