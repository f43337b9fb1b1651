//! The node's handle: LDK's signer provider, and the way back from the cluster to LDK.

use std::{
    ops::Deref,
    sync::{Arc, Once, OnceLock, atomic::Ordering},
    time::Duration,
};

use bitcoin::{Network, ScriptBuf, Transaction, secp256k1::PublicKey};
use channel::Preimage;
use client::{ClientConfig, Writer};
use lightning::{
    ln::{
        channelmanager::{AChannelManager, PaymentId},
        msgs::{BaseMessageHandler, ChannelMessageHandler, TxRemoveInput},
        script::ShutdownScript,
    },
    sign::{NodeSigner, SignerProvider, SpendableOutputDescriptor},
    types::payment::{PaymentHash, PaymentPreimage},
    util::{errors::APIError, wakers::Future},
};

use crate::{
    AChainMonitor, CappedFees, ChannelHandler, ClusterStore, EarlierSigner, GuardedSigner, GuardedWatch,
    Notice, PeerGate, StartError,
    cluster::Connection,
    convert::{self, LdkChannelId},
    desk::Desk,
    losses::hearing,
    news::Unread,
    payments::claims::Turn,
    signing::{
        adopted::{Adoption, Keeper},
        directory::Directory,
        durability,
        keys::{KEYLESS, KeyPool},
        ledger::{CloseWish, Ledger},
        outbox::Fate,
        signer::ClusterSigner,
    },
    startup::{
        home::{self, Home, Place},
        migration, resume,
        standing::Standing,
        start::Loaded,
    },
};

/// `process` has to notice new blocks, of which LDK does not tell the guard.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The node's other events wait meanwhile.
const FAILURE_PATIENCE: Duration = Duration::from_secs(5);

/// The `SignerProvider` of a node whose channels a cluster guards. Dropping it disconnects its signers and its store.
pub struct Guard {
    pub(crate) desk: Arc<Desk>,
    keys: KeyPool,
    sweep: ShutdownScript,
    place: Place,
    /// `None` if the node has another cluster's guard.
    home: OnceLock<Option<Home>>,
    compared: Once,
    adoption: Arc<Adoption>,
    pub(crate) network: Network,
    _connection: Connection,
}

impl Guard {
    pub(crate) fn start(
        config: &ClientConfig,
        Loaded { connection, news, store, commits }: Loaded,
        earlier: EarlierSigner,
    ) -> Result<(Self, ClusterStore), StartError> {
        let sweep = config.cluster.sweep_script().try_into().map_err(|_| StartError::SweepAddress)?;
        let standing = Standing::read(&store)?;
        standing.allow_start()?;
        if commits.is_forked() {
            return Err(StartError::Forked);
        }
        let given_up = migration::given_up(&store, &commits)?;
        let desk = Desk::new(connection.cluster.clone(), news, store, commits.clone());
        desk.cluster.block_on(async |cluster| cluster.insist(Writer::ask_before_forwarding).await)?;
        resume::resume(&desk, &given_up, home::place_of(config))?;
        let store = ClusterStore { desk: desk.clone(), commits };
        let adoption = Adoption::new(earlier, store.clone(), standing, given_up)?;
        if let Standing::Hearing(channel) = standing {
            desk.stop_signing();
            hearing::begin(&adoption.store, LdkChannelId::from_bytes(channel));
        }
        // So the first HTLC is judged too.
        let asker = desk.clone();
        desk.cluster.block_on(async move |cluster| {
            cluster.insist(|_| asker.ask_admission()).await?;
            asker.hear_tidings().await
        })?;

        desk.hold_writes_after_a_blackout();
        desk.cluster.runtime.spawn(desk.clone().end_after_a_rollback());
        desk.cluster.runtime.spawn(desk.clone().follow_admission());
        let news = desk.news.clone();
        desk.cluster.runtime.spawn(async move {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                news.notifier.notify();
            }
        });
        desk.cluster.runtime.spawn(desk.commits.clone().put_collected_flags());
        desk.cluster.runtime.spawn(desk.clone().follow_events());
        desk.cluster.runtime.spawn(desk.clone().await_successor());
        let keys = KeyPool::start(desk.cluster.clone());
        let guard = Self {
            desk,
            keys,
            sweep,
            place: home::place_of(config),
            home: OnceLock::new(),
            compared: Once::new(),
            adoption,
            network: config.cluster.network,
            _connection: connection,
        };
        Ok((guard, store))
    }

    /// For the node's `PeerManager`.
    pub fn peer_gate(&self) -> PeerGate {
        PeerGate(self.desk.clone())
    }

    /// For the node's `PeerManager`, in place of the manager itself. Without it the guard signs nothing.
    /// With `keys` it tells a payment to the node from a forward that has to be declined.
    pub fn channel_handler<M, K>(&self, manager: M, keys: K) -> ChannelHandler<M, K>
    where
        M: Deref<Target: AChannelManager>,
        K: Deref<Target: NodeSigner>,
    {
        ChannelHandler::new(manager, keys, self.desk.clone(), self.adoption.clone())
    }

    /// For the node's `ChannelManager`, in place of its `ChainMonitor`. Without it the guard signs nothing.
    pub fn watch<M: Deref<Target: AChainMonitor>>(&self, monitors: M) -> GuardedWatch<M> {
        GuardedWatch { monitors, desk: self.desk.clone(), deferred: <_>::default() }
    }

    /// For the node's `ChannelManager`, in place of `estimator`. It holds the commitments of channels that the node
    /// funds to a rate at which no payer can take one over its fee limit. That is 100 sat/vB for new channels.
    /// There is no cap while the node funds an adopted channel.
    pub fn fee_estimator<F>(&self, estimator: F) -> CappedFees<F> {
        self.desk.limiting.terms.cap(estimator)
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
        if self.home.get_or_init(|| Home::claim(manager, self.place).map_err(alarm).ok()).is_none() {
            let notices = self.desk.news.take().notices.into_iter().map(|(notice, _)| notice);
            return notices.filter(|notice| matches!(notice, Notice::Alarm { .. })).collect();
        }
        self.compared.call_once(|| {
            let channels = cm.list_channels();
            self.desk.compare_with(manager, &channels);
            self.adoption.expect_peers(&channels);
            migration::lower_raised_deltas(manager, &channels);
            self.desk.set_directory(Directory::of(&channels));
            // No peer has connected, so no secret or signature is owed, but an opening may lack a point.
            cm.signer_unblocked(None);
            // The first commit marks the store as one that a node has run on.
            self.desk.commits.staged.lock().is_urgent = true;
            // LDK collects what `read_monitors` has reported as saved. No peer is there to get a message yet.
            drop(cm.get_and_clear_pending_msg_events());
        });
        for ldk in self.desk.stalled_closes(manager) {
            hang_up(cm, ldk.counterparty.node_id, ldk.channel_id);
        }
        if !*self.desk.may_sign.borrow() {
            // An old manager must close nothing.
            return self.desk.news.take().notices.into_iter().map(|(notice, _)| notice).collect();
        }
        self.desk.check_failed_attempts(manager);
        self.desk.make_claims(manager, Turn::Declined);
        self.desk.follow_collecting();
        let notices = self.pass_on(self.desk.news.take(), manager);

        self.desk.follow_forwarding(manager);
        self.desk.keep_within_limits(manager);
        self.desk.prepare_announcements(manager);
        self.desk.backup_alarm.follow(&self.desk);
        if cm.get_and_clear_needs_persistence() {
            self.desk.commits.commit_soon();
        }
        self.desk.commits.commit_if_due(&self.desk, cm);
        notices
    }

    fn pass_on(&self, unread: Unread, manager: &impl AChannelManager) -> Vec<Notice> {
        let manager = manager.get_cm();
        let to_close = unread.notices.iter().filter_map(|(_, name)| name.as_ref());
        let peer_of = |name| self.desk.directory.lock().peer_of(name);
        let mut named = unread.answered.iter().chain(&unread.closed).chain(to_close);
        if named.any(|name| peer_of(name).is_none()) {
            self.desk.set_directory(Directory::of(&manager.list_channels()));

            self.desk.limiting.state.lock().note_new_channels();
        }
        for name in &unread.answered {
            if let Some(peer) = peer_of(name) {
                durability::retrying(peer, || manager.signer_unblocked(Some((peer, name.0))));
            }
        }
        // It fails only if LDK has closed the channel already.
        let close = |id, peer| {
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

    /// In place of the manager's `force_close_broadcasting_latest_txn`. Only this close counts as ordered, so that the
    /// fee wallet pays for it even if the channel holds less than that. For any other the cluster pays no more than
    /// the channel is worth. It does not wait for the cluster, and the order is kept in the node's store.
    pub fn force_close(
        &self,
        manager: &impl AChannelManager,
        channel: &LdkChannelId,
        peer: &PublicKey,
        message: String,
    ) -> Result<(), APIError> {
        let with_peer = manager.get_cm().list_channels_with_counterparty(peer);
        let script = with_peer
            .into_iter()
            .find(|ldk| ldk.channel_id == *channel)
            .and_then(|ldk| ldk.funding_redeem_script);
        manager.get_cm().force_close_broadcasting_latest_txn(channel, peer, message)?;
        if let Some(guarded) = script.and_then(|script| self.desk.funded_by(&script.to_p2wsh())) {
            let mut ledger = guarded.ledger.lock();
            if ledger.is_closable && !ledger.outbox.is_written_off() {
                (ledger.outbox.fate, ledger.close_wish) = (Fate::Ordered, CloseWish::Applications);
                let outbox = ledger.outbox.clone();
                drop(ledger);
                guarded.changed.notify_one();
                outbox.write(&self.desk.store, guarded.id);
            }
        }
        Ok(())
    }

    /// In place of the manager's `claim_funds`. It does not wait: [`process`](Self::process) calls LDK once the store has
    /// the claim, and after a crash the next start does. `PaymentClaimed` comes only once the cluster has the preimage,
    /// and so can collect the payment on chain.
    ///
    /// If the cluster could not collect it, the guard fails the payment instead, and raises an [`Alarm`](Notice::Alarm).
    /// No claim is made while the store cannot be written, and LDK fails the payment at its `claim_deadline`.
    pub fn claim(&self, preimage: PaymentPreimage) {
        self.desk.ask_to_claim(Preimage(preimage.0), false);
    }

    /// [`claim`](Self::claim), in place of the manager's `claim_funds_with_known_custom_tlvs`.
    pub fn claim_with_known_custom_tlvs(&self, preimage: PaymentPreimage) {
        self.desk.ask_to_claim(Preimage(preimage.0), true);
    }

    /// Gives the cluster a preimage at once, also on full disks. It then collects each HTLC with that hash on chain,
    /// **even one that LDK reports as failed**: the guard closes the channel rather than refund one that is there now.
    /// Only an attempt that LDK had failed before the call is still refunded, if another has come in its place.
    /// Call it before [`claim`](Self::claim) and its deadline if the node has already paid for the preimage, as in a swap.
    pub fn collect(&self, preimage: PaymentPreimage) {
        self.desk.collect_payment(Preimage(preimage.0));
    }

    /// Whether a payment for which LDK gives `PaymentFailed` may have been paid all the same, because the node has
    /// lost state since it began. Only its payee can tell. Ask before you report the failure, or pay again.
    ///
    /// It blocks until the failure is saved, for at most 5 s. It is true for as long as that
    /// fails, because a standby may still send the payment. The thread that calls `process` cannot wait for that, so
    /// ask on another.
    pub fn may_have_been_paid(&self, id: PaymentId, hash: Option<PaymentHash>) -> bool {
        let is_unknown = self.desk.unknown_payments.lock().contains(id.0, hash.map(|hash| hash.0));
        is_unknown
            || self.desk.has_stopped.load(Ordering::SeqCst)
            || !self.desk.commits.is_current_within(FAILURE_PATIENCE)
    }

    /// Whether the channel's keys are in the node, which must then handle its `BumpTransaction` and
    /// `SpendableOutputs` events as it did before it had the guard.
    pub fn is_adopted(&self, channel: LdkChannelId) -> bool {
        self.desk.adopted.lock().contains(channel)
    }

    /// Whether that output of an adopted channel is the node's to sweep. One with no upfront shutdown script closes
    /// cooperatively to the cluster's sweep address. LDK reports that too, and its sweeper would then sweep nothing.
    pub fn is_nodes_to_sweep(&self, output: &SpendableOutputDescriptor) -> bool {
        let sweep = self.sweep.clone().into_inner();
        !matches!(output, SpendableOutputDescriptor::StaticOutput { output, .. } if output.script_pubkey == sweep)
    }

    /// True while the cluster owes the signature on a channel's announcement. LDK asks for one that was late at the
    /// first block or reconnect after it has come.
    pub fn awaits_announcement_signature(&self) -> bool {
        self.desk.announcing.is_fetching()
    }

    /// For tests. Whether the guard has heard that the cluster can close what `tx` funds.
    #[doc(hidden)]
    pub fn can_close(&self, tx: &bitcoin::Transaction) -> bool {
        self.desk.are_closable(tx).into_iter().min() == Some(true)
    }

    /// Why the node would decline every forward now, if it would. One channel's may also find no room in the fee wallet.
    pub fn objection_to_forwards(&self, manager: &impl AChannelManager) -> Option<String> {
        self.desk.objection_to_forwards(manager)
    }

    /// For tests.
    #[doc(hidden)]
    pub fn cluster_height(&self) -> u32 {
        self.desk.tidings.lock().height
    }

    /// False while `tx` funds a channel of which the cluster lacks the first commitment, or a manager that has sent
    /// `tx`. LDK does not wait for those, so the broadcaster must hold `tx` and ask again after [`process`](Self::process).
    pub fn may_broadcast(&self, tx: &Transaction) -> bool {
        self.desk.may_broadcast(tx)
    }
}

/// The manager has no call for this. It hangs up, and does nothing else, on a message out of place.
fn hang_up(manager: &impl ChannelMessageHandler, peer: PublicKey, channel_id: LdkChannelId) {
    manager.handle_tx_remove_input(peer, &TxRemoveInput { channel_id, serial_id: 0 });
}

impl SignerProvider for Guard {
    type EcdsaSigner = GuardedSigner;

    /// With the pool of keys empty and no replica answering, the channel is closed before its peer hears of it.
    fn generate_channel_keys_id(&self, _inbound: bool, _user_channel_id: u128) -> [u8; 32] {
        let Some(keys) = self.keys.take(&self.desk.cluster) else { return convert::keys_id(KEYLESS) };
        let mut ledger = Ledger { basepoints: Some(keys.basepoints), ..Ledger::default() };
        ledger.points.insert(0, keys.points);
        self.desk.insert(keys.id, ledger);
        convert::keys_id(keys.id)
    }

    fn derive_channel_signer(&self, keys_id: [u8; 32]) -> GuardedSigner {
        GuardedSigner(match convert::channel_of(&keys_id) {
            Some(id) => Keeper::Cluster(ClusterSigner::new(self.desk.lease(id))),
            None => Keeper::Node(
                Arc::new(self.adoption.provider.derive_channel_signer(keys_id)),
                self.adoption.clone(),
            ),
        })
    }

    fn get_destination_script(&self, keys_id: [u8; 32]) -> Result<ScriptBuf, ()> {
        match convert::channel_of(&keys_id) {
            None => self.adoption.provider.get_destination_script(keys_id),
            Some(_) => Ok(self.sweep.clone().into_inner()),
        }
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        Ok(self.sweep.clone())
    }
}
