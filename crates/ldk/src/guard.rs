//! The node's handle: LDK's signer provider, and the way back from the cluster to LDK.

use std::{
    ops::Deref,
    sync::{Arc, Once, OnceLock},
    time::Duration,
};

use bitcoin::{ScriptBuf, Transaction, hashes::Hash, secp256k1::PublicKey};
use channel::Preimage;
use client::{ClientConfig, Writer};
use lightning::{
    ln::{
        channelmanager::{AChannelManager, PaymentId},
        msgs::{BaseMessageHandler, ChannelMessageHandler, TxRemoveInput},
        script::ShutdownScript,
    },
    sign::{SignerProvider, SpendableOutputDescriptor},
    types::payment::{PaymentHash, PaymentPreimage},
    util::{
        persist::{KVStoreSync, MigratableKVStore},
        wakers::Future,
    },
};
use wire::ClusterId;

use crate::{
    ChannelHandler, ClusterStore, EarlierSigner, GuardedSigner, Notice, PeerGate, StartError,
    adopted::{Adoption, Keeper},
    claimed,
    cluster::Connection,
    convert::{self, LdkChannelId},
    desk::Desk,
    directory::Directory,
    doubts, durability, early_facts,
    home::Home,
    keys::KeyPool,
    ledger::Ledger,
    news::{News, Unread},
    node_store::Store,
    provoked::Provoking,
    recovery::IfBehind,
    resume,
    signer::ClusterSigner,
    store::{self, Move, Staging},
};

/// `process` has to notice new blocks, of which LDK does not tell the guard.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The node's other events wait meanwhile.
const FAILURE_PATIENCE: Duration = Duration::from_secs(5);

type OwnStore = Arc<dyn KVStoreSync + Send + Sync>;

/// The `SignerProvider` of a node whose channels a cluster guards. Dropping it disconnects its signers and its store.
pub struct Guard {
    desk: Arc<Desk>,
    keys: KeyPool,
    sweep: ShutdownScript,
    cluster: ClusterId,
    /// `None` if the node has another cluster's guard.
    home: OnceLock<Option<Home>>,
    compared: Once,
    /// `None` if the node has a store of its own.
    adoption: Option<Arc<Adoption>>,
    _connection: Connection,
}

impl Guard {
    /// Connects with the node's bundle, fences any earlier node, and blocks until the node's store and channels
    /// are read from the cluster. Call [`process`](Self::process) once before any peer connects.
    ///
    /// `earlier` goes on signing for any channel that it opened. Every new one is guarded.
    pub fn open(config: &ClientConfig, earlier: EarlierSigner) -> Result<(Self, ClusterStore), StartError> {
        Self::with_cluster_store(config, earlier, IfBehind::Stop)
    }

    /// [`recover`](Self::recover), for an old backup that has been [moved in](Self::move_in).
    pub fn open_to_recover(
        config: &ClientConfig,
        earlier: EarlierSigner,
    ) -> Result<(Self, ClusterStore), StartError> {
        Self::with_cluster_store(config, earlier, IfBehind::Recover)
    }

    /// Copies a stopped node's whole store into the cluster, and returns the number of keys. It takes a few seconds,
    /// and fails with [`StartError::StillRunning`] if `source` changes meanwhile. If it is interrupted, call it again.
    /// Once a node has run with a channel on the cluster's store, it fails with [`StartError::Moved`].
    ///
    /// The manager in `source` is put aside under another key, so that no node can start from there by mistake. In a
    /// `FilesystemStore` so are the monitors, and a node that was left running stops at its next update.
    pub fn move_in(
        config: &ClientConfig,
        source: &(impl MigratableKVStore + 'static),
    ) -> Result<usize, StartError> {
        let stopped = Move::of(source)?;
        let connection = Connection::open(config)?;
        stopped.carry_out(&*store::load(&connection.cluster, &Arc::new(News::new()))?)
    }

    /// Like [`open`](Self::open), for a node that keeps its own store. One that is behind the cluster gets
    /// [`StartError::Behind`] here, or [`Notice::Behind`] from its first [`process`](Self::process).
    ///
    /// `store` is the one that holds the monitors. A write to it must be durable no later than any monitor
    /// or manager written after it, or a crash can leave a channel that has to be force-closed. As LDK requires,
    /// a monitor update must not be reported complete before it is durable, or a crash can lose an HTLC.
    pub fn connect(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        Self::with_own_store(config, store, IfBehind::Stop)
    }

    /// Like [`connect`](Self::connect), for a node whose newest state is lost. The cluster force-closes each
    /// channel that the node is behind on, and the others go on. One of those is closed too if the node tries to
    /// refund on it a payment that can still be claimed, or to forward one a second time.
    ///
    /// Later starts can use `connect`.
    pub fn recover(config: &ClientConfig, store: OwnStore) -> Result<Self, StartError> {
        Self::with_own_store(config, store, IfBehind::Recover)
    }

    fn with_cluster_store(
        config: &ClientConfig,
        earlier: EarlierSigner,
        if_behind: IfBehind,
    ) -> Result<(Self, ClusterStore), StartError> {
        let (connection, news) = (Connection::open(config)?, Arc::new(News::new()));
        let commits = store::load(&connection.cluster, &news)?;
        if commits.is_moving() {
            return Err(StartError::MoveUnfinished);
        }
        commits.appender.gate.hold();
        let staging = Store(Arc::new(Staging(commits.clone())));
        let desk = Desk::new(connection.cluster.clone(), news, staging, Some(commits.clone()), if_behind);
        let guard = Self::start(config, connection, desk.clone())?;
        if if_behind == IfBehind::Recover {
            desk.save_recovery(&commits)?;
        }
        let store = ClusterStore { desk, commits };
        Ok((Self { adoption: Some(Adoption::new(earlier, store.clone())?), ..guard }, store))
    }

    fn with_own_store(
        config: &ClientConfig,
        store: OwnStore,
        if_behind: IfBehind,
    ) -> Result<Self, StartError> {
        let (store, news) = (Store(store), Arc::new(News::new()));
        let connection = Connection::open_saving(config, early_facts::read(&store)?)?;
        if store::load(&connection.cluster, &news)?.is_in_use() {
            return Err(StartError::Moved);
        }
        let desk = Desk::new(connection.cluster.clone(), news, store, None, if_behind);
        Self::start(config, connection, desk)
    }

    fn start(config: &ClientConfig, connection: Connection, desk: Arc<Desk>) -> Result<Self, StartError> {
        let sweep = config.cluster.sweep_script().try_into().map_err(|_| StartError::SweepAddress)?;
        desk.cluster.block_on(async |cluster| cluster.insist(Writer::ask_before_forwarding).await)?;
        resume::resume(&desk, desk.commits.as_ref().is_some_and(|commits| commits.has_run()))?;
        // So the first `process` declines forwards, if it must, before a peer can ask for one.
        let asker = desk.clone();
        desk.cluster.block_on(async move |cluster| cluster.insist(|_| asker.ask_admission()).await)?;
        desk.cluster.runtime.spawn(desk.clone().follow_admission());
        let news = desk.news.clone();
        desk.cluster.runtime.spawn(async move {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                news.notifier.notify();
            }
        });
        desk.cluster.runtime.spawn(desk.clone().watch_for_restores());
        desk.cluster.runtime.spawn(desk.clone().release_store());
        desk.cluster.runtime.spawn(desk.clone().follow_events());
        desk.cluster.runtime.spawn(desk.clone().await_successor());
        let keys = KeyPool::start(desk.cluster.clone());
        Ok(Self {
            desk,
            keys,
            sweep,
            cluster: config.identity.cluster,
            home: OnceLock::new(),
            compared: Once::new(),
            adoption: None,
            _connection: connection,
        })
    }

    pub(crate) fn adoption(&self) -> Option<&Adoption> {
        self.adoption.as_deref()
    }

    /// For the node's `PeerManager`.
    pub fn peer_gate(&self) -> PeerGate {
        PeerGate(self.desk.clone())
    }

    /// For the node's `PeerManager`, in place of the manager itself. Without it the guard signs nothing.
    pub fn channel_handler<M: Deref<Target: AChannelManager>>(&self, manager: M) -> ChannelHandler<M> {
        ChannelHandler::new(manager, self.desk.clone(), self.adoption.clone())
    }

    /// Completes when [`process`](Self::process) has something to do. Await it, or wait on it.
    pub fn get_update_future(&self) -> Future {
        self.desk.news.notifier.get_future()
    }

    /// Resumes the channels that the cluster has answered for, closes in LDK those that it has frozen or refused,
    /// and sends it what has changed in the monitors and the manager. It never waits for the network. Let the `PeerManager` process its events afterwards.
    ///
    /// A node lives in one cluster. A guard that is given a manager which another cluster's guard has raises an
    /// [`Alarm`](Notice::Alarm), and never signs.
    pub fn process(&self, manager: &impl AChannelManager) -> Vec<Notice> {
        let cm = manager.get_cm();
        let alarm = |text| self.desk.news.tell(Notice::Alarm { text });
        if self.home.get_or_init(|| Home::claim(manager, self.cluster).map_err(alarm).ok()).is_none() {
            let notices = self.desk.news.take().notices.into_iter().map(|(notice, _)| notice);
            return notices.filter(|notice| matches!(notice, Notice::Alarm { .. })).collect();
        }
        self.compared.call_once(|| {
            let channels = cm.list_channels();
            self.desk.compare_with(&channels, &doubts::own_hashes(manager), self.adoption());
            *self.desk.directory.lock() = Directory::of(&channels);
            // No peer has connected, so no secret or signature is owed, but an opening may lack a point.
            cm.signer_unblocked(None);
            if let Some(commits) = &self.desk.commits {
                // So a manager that an older release saved with a repeated claim is mended.
                commits.staged.lock().is_urgent = true;
                // LDK collects what `read_monitors` has reported as saved. No peer is there to get a message yet.
                drop(cm.get_and_clear_pending_msg_events());
            }
        });
        self.desk.list_doubts(manager);
        self.desk.report_closes_without_store(manager);
        let notices = self.pass_on(self.desk.news.take(), manager);
        self.desk.follow_forwarding(manager);
        self.desk.keep_within_limits(manager);
        self.desk.prepare_announcements(manager);
        if let Some(commits) = self.desk.commits.as_ref().filter(|_| *self.desk.may_sign.borrow()) {
            if cm.get_and_clear_needs_persistence() {
                commits.commit_soon();
            }
            commits.commit_if_due(&self.desk, cm);
        }
        notices
    }

    fn pass_on(&self, unread: Unread, manager: &impl AChannelManager) -> Vec<Notice> {
        let manager = manager.get_cm();
        let to_close = unread.notices.iter().filter_map(|(_, name)| name.as_ref());
        let peer_of = |name| self.desk.directory.lock().peer_of(name);
        let mut named = unread.answered.iter().chain(&unread.stalled).chain(&unread.closed).chain(to_close);
        if named.any(|name| peer_of(name).is_none()) {
            let directory = Directory::of(&manager.list_channels());
            *self.desk.directory.lock() = directory;
            self.desk.forwarding.lock().note_new_channels();
            self.desk.limiting.state.lock().note_new_channels();
        }
        for name in &unread.answered {
            if let Some(peer) = peer_of(name) {
                durability::retrying(peer, || manager.signer_unblocked(Some((peer, name.0))));
            }
        }
        for name in &unread.stalled {
            peer_of(name).into_iter().for_each(|peer| hang_up(manager, peer, name.0));
        }
        // It fails only if LDK has closed the channel already.
        let close = |id, peer| {
            let manager = Provoking::new(manager);
            drop(manager.force_close_broadcasting_latest_txn(&id, &peer, "closed by signer".into()))
        };
        for name in &unread.closed {
            peer_of(name).into_iter().for_each(|peer| close(name.0, peer));
        }
        let mut notices = Vec::with_capacity(unread.notices.len());
        for (notice, to_close) in &unread.notices {
            if let Some(name @ (id, _)) = to_close {
                if let Some(peer) = peer_of(name) {
                    close(*id, peer);
                } else if self.desk.directory.lock().with_id(*id).next().is_some() {
                    // The node would take it for news of the channel that has this id in LDK.
                    continue;
                }
            }
            notices.push(notice.clone());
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

    /// Whether a payment for which LDK gives `PaymentFailed` may have been paid all the same, because the node has
    /// lost state since it began. Only its payee can tell. Ask before you report the failure, or pay again.
    ///
    /// With the cluster's store it blocks until the failure is saved, for at most 5 s. It is true for as long as that
    /// fails, because a standby may still send the payment.
    pub fn may_have_been_paid(&self, id: PaymentId, hash: Option<PaymentHash>) -> bool {
        let doubts = self.desk.doubts.lock();
        let is_doubted = doubts.contains(&id.0) || hash.is_some_and(|hash| doubts.contains(&hash.0));
        drop(doubts);
        is_doubted || self.desk.commits.iter().any(|commits| !commits.is_current_within(FAILURE_PATIENCE))
    }

    /// Whether the channel's keys are in the node, which must then handle its `BumpTransaction` and
    /// `SpendableOutputs` events as it did before it had the guard.
    pub fn is_adopted(&self, channel: LdkChannelId) -> bool {
        self.desk.adopted.lock().contains(channel)
    }

    /// The operator's word that a channel in doubt has not moved since the backup, for a peer that will never connect
    /// again. Unless it is proven to be lost, no payment then waits for it, and an adopted one's commitment is signed.
    /// **If it has moved, a payment can be lost, and an adopted channel's peer can take every coin.**
    pub fn vouch_for(&self, channel: LdkChannelId) {
        let adopted = self.desk.adopted.lock().keys_of(channel);
        let scripts = self.desk.from_before_start.get().and_then(|all| all.get(&channel));
        let guarded =
            scripts.into_iter().flatten().filter_map(|script| self.desk.funded_by(&script.to_p2wsh()));
        // The cluster may have finished with one that an alarm names.
        let named = self.desk.losses.lock().with_id(channel);
        let all = guarded.map(|it| convert::keys_id(it.id)).chain(adopted).chain(named);
        all.for_each(|id| self.desk.vouch_for(id));
    }

    /// Whether that output of an adopted channel is the node's to sweep. One with no upfront shutdown script closes
    /// cooperatively to the cluster's sweep address. LDK reports that too, and its sweeper would then sweep nothing.
    pub fn is_nodes_to_sweep(&self, output: &SpendableOutputDescriptor) -> bool {
        let sweep = self.sweep.clone().into_inner();
        !matches!(output, SpendableOutputDescriptor::StaticOutput { output, .. } if output.script_pubkey == sweep)
    }

    /// False while `tx` funds a channel whose first commitment the cluster has not saved. LDK does not wait
    /// for that, so the broadcaster must hold `tx` and ask again after [`process`](Self::process).
    pub fn may_broadcast(&self, tx: &Transaction) -> bool {
        let txid = tx.compute_txid().to_byte_array();
        !tx.output.iter().filter_map(|output| self.desk.funded_by(&output.script_pubkey)).any(|channel| {
            let ledger = channel.ledger.lock();
            let is_funded_by_it = ledger.params.as_ref().is_some_and(|params| params.funding.txid == txid);
            is_funded_by_it && !ledger.is_closable
        })
    }
}

/// The manager has no call for this. It hangs up, and does nothing else, on a message out of place.
fn hang_up(manager: &impl ChannelMessageHandler, peer: PublicKey, channel_id: LdkChannelId) {
    manager.handle_tx_remove_input(peer, &TxRemoveInput { channel_id, serial_id: 0 });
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
    /// If another signer made the channel, and the node has a store of its own.
    fn derive_channel_signer(&self, keys_id: [u8; 32]) -> GuardedSigner {
        GuardedSigner(match (convert::channel_of(&keys_id), &self.adoption) {
            (Some(id), _) => Keeper::Cluster(ClusterSigner::new(self.desk.lease(id))),
            (None, Some(adoption)) => {
                self.desk.losses.lock().note_offers(keys_id, []);
                Keeper::Node(Arc::new(adoption.provider.derive_channel_signer(keys_id)), adoption.clone())
            }
            (None, None) => {
                panic!("another signer opened this channel: use Guard::move_in, and then Guard::open")
            }
        })
    }

    fn get_destination_script(&self, keys_id: [u8; 32]) -> Result<ScriptBuf, ()> {
        match (convert::channel_of(&keys_id), &self.adoption) {
            (None, Some(adoption)) => adoption.provider.get_destination_script(keys_id),
            _ => Ok(self.sweep.clone().into_inner()),
        }
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        Ok(self.sweep.clone())
    }
}
