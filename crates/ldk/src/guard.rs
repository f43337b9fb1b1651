//! The node's handle: LDK's signer provider, and the way back from the cluster to LDK.

use std::{
    collections::BTreeMap,
    sync::{Arc, Once},
};

use bitcoin::{ScriptBuf, Transaction, hashes::Hash, secp256k1::PublicKey};
use channel::Preimage;
use client::{ClientConfig, Writer};
use lightning::{
    ln::{
        channelmanager::AChannelManager,
        msgs::{ChannelMessageHandler, TxRemoveInput},
        script::ShutdownScript,
    },
    sign::SignerProvider,
    types::payment::PaymentPreimage,
    util::{persist::KVStoreSync, wakers::Future},
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::{
    GuardedSigner, Notice, StartError, claimed, cluster::Cluster, convert, desk::Desk, keys::KeyPool,
    ledger::Ledger, node_store::Store, recovery::IfBehind, resume,
};

/// The `SignerProvider` of a node whose channels a cluster guards. Dropping it disconnects its signers.
pub struct Guard {
    desk: Arc<Desk>,
    keys: KeyPool,
    sweep: ShutdownScript,
    /// Each channel's peer, which LDK wants to be told and never tells its signer.
    peers: Mutex<BTreeMap<convert::LdkName, PublicKey>>,
    compared: Once,
    runtime: Option<Runtime>,
}

impl Guard {
    /// Connects with the node's bundle, fences any earlier node, and blocks until the node's channels are
    /// read. Call [`process`](Self::process) once before any peer connects. A node that is behind the
    /// cluster gets [`StartError::Behind`] here, or [`Notice::Behind`] there.
    ///
    /// `store` is the one that holds the monitors. A write to it must be durable no later than any monitor
    /// or manager written after it, or a crash can leave a channel that has to be force-closed. As LDK requires,
    /// a monitor update must not be reported complete before it is durable, or a crash can lose an HTLC.
    pub fn connect(
        config: &ClientConfig,
        store: Arc<dyn KVStoreSync + Send + Sync>,
    ) -> Result<Self, StartError> {
        Self::start(config, store, IfBehind::Stop)
    }

    /// Like [`connect`](Self::connect), for a node whose newest state is lost. The cluster force-closes each
    /// channel that the node is behind on, and the others go on. One of those is closed too if the node tries to
    /// refund on it a payment that can still be claimed, or to forward one a second time.
    ///
    /// Later starts can use `connect`.
    pub fn recover(
        config: &ClientConfig,
        store: Arc<dyn KVStoreSync + Send + Sync>,
    ) -> Result<Self, StartError> {
        Self::start(config, store, IfBehind::Recover)
    }

    fn start(
        config: &ClientConfig,
        store: Arc<dyn KVStoreSync + Send + Sync>,
        if_behind: IfBehind,
    ) -> Result<Self, StartError> {
        let sweep = config.cluster.sweep_script().try_into().map_err(|_| StartError::SweepAddress)?;
        let writer = Writer::connect_blocking(config)?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("quorum-ldk").enable_time().build()?;
        let cluster = Cluster { writer, runtime: runtime.handle().clone() };
        let guard = Self {
            keys: KeyPool::start(cluster.clone()),
            desk: Desk::new(cluster, Store(store), if_behind),
            sweep,
            peers: Mutex::default(),
            compared: Once::new(),
            runtime: Some(runtime),
        };
        resume::resume(&guard.desk)?;
        guard.desk.cluster.runtime.spawn(guard.desk.clone().follow_events());
        Ok(guard)
    }

    /// Completes when [`process`](Self::process) has something to do. Await it, or wait on it.
    pub fn get_update_future(&self) -> Future {
        self.desk.news.notifier.get_future()
    }

    /// Resumes the channels that the cluster has answered for, and closes in LDK those that it has frozen or
    /// refused. It never waits for the network. Let the `PeerManager` process its events afterwards.
    pub fn process(&self, manager: &impl AChannelManager) -> Vec<Notice> {
        let manager = manager.get_cm();
        self.compared.call_once(|| {
            self.desk.compare_with(&manager.list_channels());
            manager.signer_unblocked(None);
        });
        let unread = self.desk.news.take();
        let to_close = unread.notices.iter().filter_map(|(_, name)| name.as_ref());
        let mut peers = self.peers.lock();
        if !unread.answered.iter().chain(&unread.stalled).chain(to_close).all(|name| peers.contains_key(name))
        {
            let named = manager
                .list_channels()
                .into_iter()
                .filter_map(|channel| Some((convert::name_of(&channel)?, channel.counterparty.node_id)));
            *peers = named.collect();
        }
        for name in &unread.answered {
            if let Some(peer) = peers.get(name) {
                manager.signer_unblocked(Some((*peer, name.0)));
            }
        }
        for name in &unread.stalled {
            if let Some(peer) = peers.get(name) {
                // The manager has no call to hang up. It does so, and nothing else, on a message out of place.
                manager.handle_tx_remove_input(*peer, &TxRemoveInput { channel_id: name.0, serial_id: 0 });
            }
        }
        let mut notices = Vec::with_capacity(unread.notices.len());
        for (notice, to_close) in unread.notices {
            if let Some(name @ (id, _)) = &to_close {
                if let Some(peer) = peers.get(name) {
                    // It fails only if LDK has closed the channel already.
                    let _ = manager.force_close_broadcasting_latest_txn(id, peer, "closed by signer".into());
                } else if peers
                    .range((*id, ScriptBuf::new())..)
                    .next()
                    .is_some_and(|(other, _)| other.0 == *id)
                {
                    // The node would take it for news of the channel that has this id in LDK.
                    continue;
                }
            }
            notices.push(notice);
        }
        notices
    }

    /// Gives the cluster a preimage, so that it can collect the HTLC on chain even if the node is off.
    /// Call it just before `claim_funds`. The preimages of forwarded payments need no call.
    ///
    /// It does not wait for the cluster. The preimage is in the node's store until the cluster has saved it.
    pub fn save_preimage(&self, preimage: PaymentPreimage) {
        claimed::write(&self.desk.store, Preimage(preimage.0));
        self.desk.send_claimed(Preimage(preimage.0));
    }

    /// False while `tx` funds a channel whose first commitment the cluster has not saved. LDK does not wait
    /// for that, so the broadcaster must hold `tx` and ask again after [`process`](Self::process).
    pub fn may_broadcast(&self, tx: &Transaction) -> bool {
        let txid = tx.compute_txid().to_byte_array();
        !self.desk.any_channel(|ledger| {
            let is_funded_by_it = ledger.params.as_ref().is_some_and(|params| params.funding.txid == txid);
            let number = ledger.outbox.holder_number();
            is_funded_by_it && (number.is_none() || number == Some(0) && ledger.holder_is_unsaved)
        })
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.desk.cluster.writer.shutdown();
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl SignerProvider for Guard {
    type EcdsaSigner = GuardedSigner;

    /// # Panics
    /// If the pool is empty and the cluster will never answer, since LDK allows no error here.
    fn generate_channel_keys_id(&self, _inbound: bool, _user_channel_id: u128) -> [u8; 32] {
        let keys = self.keys.take(&self.desk.cluster).expect("the cluster gives no keys for a new channel");
        let mut ledger = Ledger { basepoints: Some(keys.basepoints), ..Ledger::default() };
        ledger.points.insert(0, keys.points);
        self.desk.insert(keys.id, ledger);
        convert::keys_id(keys.id)
    }

    /// # Panics
    /// If another signer made the channel.
    fn derive_channel_signer(&self, channel_keys_id: [u8; 32]) -> GuardedSigner {
        let id = convert::channel_of(&channel_keys_id)
            .expect("this channel was opened with another signer: close it with that one first");
        GuardedSigner::new(self.desk.lease(id))
    }

    fn get_destination_script(&self, _channel_keys_id: [u8; 32]) -> Result<ScriptBuf, ()> {
        Ok(self.sweep.clone().into_inner())
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        Ok(self.sweep.clone())
    }
}
