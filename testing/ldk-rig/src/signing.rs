//! All that differs between a stock node and a guarded one.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bitcoin::{BlockHash, Network, Transaction, secp256k1::PublicKey};
use lab::Cluster;
use lightning::{
    chain::{Listen, Watch, chainmonitor::Persist, channelmonitor::ChannelMonitor},
    ln::{
        channelmanager::{AChannelManager, PaymentId},
        msgs::ChannelMessageHandler,
        types::ChannelId,
    },
    sign::{InMemorySigner, KeysManager, SignerProvider},
    types::payment::{PaymentHash, PaymentPreimage},
    util::{
        errors::APIError,
        persist::{CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER, KVStoreSync, read_channel_monitors},
    },
};
use lightning_block_sync::{
    UnboundedCache, init::synchronize_listeners, poll::ValidatedBlockHeader, rpc::RpcClient,
};
use quorumwatch_ldk::{ClusterStore, Guard, Notice, SavedMonitors, StartError};

use crate::{
    backups, chain,
    disk::{ChangedMonitors, Disk, Image},
    node::{Host, Keys, Manager, Monitors},
    services::Fees,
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

pub type Handler = Arc<dyn ChannelMessageHandler + Send + Sync>;
pub type Persister<S> = Arc<dyn Persist<<S as SignerProvider>::EcdsaSigner> + Send + Sync>;
pub type Watcher<S> = Arc<dyn Watch<<S as SignerProvider>::EcdsaSigner> + Send + Sync>;

/// What a node has before it reads its state.
pub struct Parts<'a> {
    pub keys: &'a Keys,
    pub host: &'a Host,
    pub changed: &'a Arc<ChangedMonitors>,
    pub recovers: bool,
}

pub struct Started<S: Signing> {
    pub signing: Arc<S>,
    pub persister: Persister<S>,
    pub monitors: S::Saved,
    pub manager: Option<Vec<u8>>,
    /// A guarded node's stays empty.
    pub disk: Disk,
    pub store: Option<ClusterStore>,
}

pub trait Signing: SignerProvider<EcdsaSigner: Send + Sync> + Send + Sync + Sized + 'static {
    /// The monitors, as they were read.
    type Saved;

    fn start(parts: &Parts, image: Image, cluster: &Cluster) -> Result<Started<Self>>;

    fn all(saved: &Self::Saved) -> Vec<&ChannelMonitor<Self::EcdsaSigner>>;

    fn load(&self, saved: Self::Saved, manager: &Manager<Self>, monitors: &Monitors<Self>) -> Result<()>;

    /// Brings the manager and each monitor from its own last block to the tip, and loads the monitors.
    fn catch_up(
        &self,
        saved: Self::Saved,
        node: (&Manager<Self>, &Monitors<Self>, &Host),
        source: &RpcClient,
        headers: &mut UnboundedCache,
    ) -> impl Future<Output = Result<ValidatedBlockHeader>>;

    fn watch(&self, monitors: Arc<Monitors<Self>>) -> Watcher<Self> {
        monitors
    }

    fn process(&self, _: &impl AChannelManager) -> Vec<Notice> {
        Vec::new()
    }

    fn handler(&self, manager: Arc<Manager<Self>>, _: Keys) -> Handler {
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

    fn claim(&self, manager: &Manager<Self>, preimage: PaymentPreimage) {
        manager.claim_funds(preimage);
    }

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
    type Saved = Vec<(BlockHash, ChannelMonitor<InMemorySigner>)>;

    fn start(parts: &Parts, image: Image, _: &Cluster) -> Result<Started<Self>> {
        let disk = Disk::holding(image);
        Ok(Started {
            signing: parts.keys.clone(),
            persister: parts.changed.clone(),
            monitors: read_channel_monitors(&disk, &**parts.keys, &**parts.keys)?,
            manager: disk.read("", "", MANAGER).ok(),
            disk,
            store: None,
        })
    }

    fn all(saved: &Self::Saved) -> Vec<&ChannelMonitor<InMemorySigner>> {
        saved.iter().map(|(_, monitor)| monitor).collect()
    }

    fn load(&self, saved: Self::Saved, _: &Manager<Self>, monitors: &Monitors<Self>) -> Result<()> {
        for (_, monitor) in saved {
            monitors
                .load_existing_monitor(monitor.channel_id(), monitor)
                .ok()
                .context("a monitor came twice")?;
        }
        Ok(())
    }

    async fn catch_up(
        &self,
        saved: Self::Saved,
        (manager, monitors, host): (&Manager<Self>, &Monitors<Self>, &Host),
        source: &RpcClient,
        headers: &mut UnboundedCache,
    ) -> Result<ValidatedBlockHeader> {
        let saved = Vec::from_iter(saved.into_iter().map(|(at, it)| (at, (it, &**host, &**host, &**host))));
        let mut listeners = vec![(manager.current_best_block().block_hash, manager as &dyn Listen)];
        listeners.extend(saved.iter().map(|(at, listener)| (*at, listener as &dyn Listen)));
        let tip = synchronize_listeners(source, Network::Regtest, headers, listeners).await;
        self.load(saved.into_iter().map(|(at, (monitor, ..))| (at, monitor)).collect(), manager, monitors)?;
        tip.map_err(chain::failed)
    }
}

/// The node keeps its `KeysManager` for its identity and its invoices, and for no new channel.
impl Signing for Guard {
    type Saved = SavedMonitors<Host, Host, Host>;

    /// An image that is not empty is moved in first, in place of the store that the cluster has.
    fn start(parts: &Parts, image: Image, cluster: &Cluster) -> Result<Started<Self>> {
        if !image.is_empty() {
            backups::empty_the_store(cluster)?;
            Guard::move_in(&cluster.node()?, &Disk::holding(image))?;
        }
        let (open, host) =
            (if parts.recovers { Guard::open_to_recover } else { Guard::open }, || parts.host.clone());
        let (guard, store) = open(&cluster.node()?, parts.keys.clone()).map_err(explain)?;
        Ok(Started {
            monitors: store.read_monitors(&guard, &**parts.keys, host(), host(), host())?,
            signing: Arc::new(guard),
            persister: Arc::new(store.persister()),
            manager: store.read("", "", MANAGER).ok(),
            disk: Disk::holding(Image::new()),
            store: Some(store),
        })
    }

    fn all(saved: &Self::Saved) -> Vec<&ChannelMonitor<Self::EcdsaSigner>> {
        saved.all()
    }

    fn load(&self, saved: Self::Saved, manager: &Manager<Self>, monitors: &Monitors<Self>) -> Result<()> {
        self.load_monitors(saved, manager, monitors);
        Ok(())
    }

    async fn catch_up(
        &self,
        saved: Self::Saved,
        (manager, monitors, _): (&Manager<Self>, &Monitors<Self>, &Host),
        source: &RpcClient,
        headers: &mut UnboundedCache,
    ) -> Result<ValidatedBlockHeader> {
        Guard::catch_up(self, saved, manager, monitors, source, headers).await.map_err(chain::failed)
    }

    fn watch(&self, monitors: Arc<Monitors<Self>>) -> Watcher<Self> {
        Arc::new(Guard::watch(self, monitors))
    }

    fn process(&self, manager: &impl AChannelManager) -> Vec<Notice> {
        Guard::process(self, manager)
    }

    fn handler(&self, manager: Arc<Manager<Self>>, keys: Keys) -> Handler {
        Arc::new(self.channel_handler(manager, keys))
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

    fn claim(&self, _: &Manager<Self>, preimage: PaymentPreimage) {
        Guard::claim(self, preimage);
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
