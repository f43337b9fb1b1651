//! The node's handle: LDK's signer provider, and the way back from the cluster to LDK.

use std::{
    mem,
    ops::Deref,
    sync::{Arc, Once, OnceLock, atomic::Ordering},
    time::Duration,
};

use bitcoin::{ScriptBuf, Transaction, secp256k1::PublicKey};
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
    util::{errors::APIError, wakers::Future},
};

use crate::{
    CappedFees, ChannelHandler, ClusterStore, EarlierSigner, GuardedSigner, Notice, PeerGate, StartError,
    adopted::{Adoption, Keeper},
    claimed,
    cluster::Connection,
    convert::{self, LdkChannelId},
    desk::Desk,
    directory::Directory,
    durability, hearing,
    home::{self, Home, Place},
    keys::{KEYLESS, KeyPool},
    ledger::{CloseWish, Ledger},
    migration,
    news::Unread,
    outbox::Fate,
    resume,
    signer::ClusterSigner,
    standing::Standing,
    start::Loaded,
    unsaved_claims::UnsavedClaim,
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
    /// `None` if the node has a store of its own.
    adoption: Option<Arc<Adoption>>,
    _connection: Connection,
}

impl Guard {
    /// `earlier` is for a store in the cluster.
    pub(crate) fn start(
        config: &ClientConfig,
        Loaded { connection, news, store, commits }: Loaded,
        earlier: Option<EarlierSigner>,
    ) -> Result<Self, StartError> {
        let sweep = config.cluster.sweep_script().try_into().map_err(|_| StartError::SweepAddress)?;
        let standing = Standing::read(&store)?;
        standing.allow_start(commits.is_some())?;
        if commits.as_ref().is_some_and(|commits| commits.is_forked()) {
            return Err(StartError::Forked);
        }
        let given_up = migration::given_up(&store, commits.as_deref())?;
        let desk = Desk::new(connection.cluster.clone(), news, store, commits.clone());
        desk.cluster.block_on(async |cluster| cluster.insist(Writer::ask_before_forwarding).await)?;
        resume::resume(&desk, &given_up, home::place_of(config))?;
        let adopt = |(earlier, commits)| {
            Adoption::new(earlier, ClusterStore { desk: desk.clone(), commits }, standing, given_up)
        };
        let adoption = earlier.zip(commits).map(adopt).transpose()?;
        if let (Standing::Hearing(channel), Some(adoption)) = (standing, &adoption) {
            desk.stop_signing();
            hearing::begin(&adoption.store, LdkChannelId::from_bytes(channel));
        }
        // So the first `process` declines forwards, if it must, before a peer can ask for one.
        let asker = desk.clone();
        desk.cluster.block_on(async move |cluster| {
            cluster.insist(|_| asker.ask_admission()).await?;
            asker.hear_tidings().await
        })?;
        if desk.commits.is_none() {
            desk.amend_manager_in_own_store()?;
        }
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
        desk.cluster.runtime.spawn(desk.clone().follow_events());
        desk.cluster.runtime.spawn(desk.clone().await_successor());
        let keys = KeyPool::start(desk.cluster.clone());
        Ok(Self {
            desk,
            keys,
            sweep,
            place: home::place_of(config),
            home: OnceLock::new(),
            compared: Once::new(),
            adoption,
            _connection: connection,
        })
    }

    /// For the node's `PeerManager`.
    pub fn peer_gate(&self) -> PeerGate {
        PeerGate(self.desk.clone())
    }

    /// For the node's `PeerManager`, in place of the manager itself. Without it the guard signs nothing.
    pub fn channel_handler<M: Deref<Target: AChannelManager>>(&self, manager: M) -> ChannelHandler<M> {
        ChannelHandler::new(manager, self.desk.clone(), self.adoption.clone())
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
            self.adoption.iter().for_each(|adoption| adoption.expect_peers(&channels));
            self.desk.set_directory(Directory::of(&channels));
            // No peer has connected, so no secret or signature is owed, but an opening may lack a point.
            cm.signer_unblocked(None);
            if let Some(commits) = &self.desk.commits {
                // The first commit marks the store as one that a node has run on.
                commits.staged.lock().is_urgent = true;
                // LDK collects what `read_monitors` has reported as saved. No peer is there to get a message yet.
                drop(cm.get_and_clear_pending_msg_events());
            }
        });
        for ldk in self.desk.stalled_closes(manager) {
            hang_up(cm, ldk.counterparty.node_id, ldk.channel_id);
        }
        if !*self.desk.may_sign.borrow() {
            // An old manager must close nothing.
            return self.desk.news.take().notices.into_iter().map(|(notice, _)| notice).collect();
        }
        let unsaved = mem::take(&mut *self.desk.unsaved_claims.lock());
        for UnsavedClaim { preimage, .. } in unsaved {
            self.save_preimage(PaymentPreimage(preimage.0));
            cm.claim_funds_with_known_custom_tlvs(PaymentPreimage(preimage.0));
        }
        let notices = self.pass_on(self.desk.news.take(), manager);
        self.desk.follow_claims(manager);
        self.desk.follow_forwarding(manager);
        self.desk.keep_within_limits(manager);
        self.desk.prepare_announcements(manager);
        self.desk.backup_alarm.follow(&self.desk);
        if let Some(commits) = &self.desk.commits {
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
        let mut named = unread.answered.iter().chain(&unread.closed).chain(to_close);
        if named.any(|name| peer_of(name).is_none()) {
            self.desk.set_directory(Directory::of(&manager.list_channels()));
            self.desk.forwarding.lock().note_new_channels();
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

    /// Gives the cluster a preimage, so that it can collect the HTLC on chain even if the node is off.
    /// Call it just before `claim_funds`. The preimages of forwarded payments need no call.
    ///
    /// It does not wait. The preimage is in the node's store until LDK has taken the claim and the cluster has saved
    /// it, or LDK has failed the payment.
    pub fn save_preimage(&self, preimage: PaymentPreimage) {
        claimed::write(&self.desk.store, Preimage(preimage.0));
        self.desk.expect_claim(Preimage(preimage.0));
    }

    /// Whether a payment for which LDK gives `PaymentFailed` may have been paid all the same, because the node has
    /// lost state since it began. Only its payee can tell. Ask before you report the failure, or pay again.
    ///
    /// With the cluster's store it blocks until the failure is saved, for at most 5 s. It is true for as long as that
    /// fails, because a standby may still send the payment.
    pub fn may_have_been_paid(&self, id: PaymentId, hash: Option<PaymentHash>) -> bool {
        let is_unknown = self.desk.unknown_payments.lock().contains(id.0, hash.map(|hash| hash.0));
        is_unknown
            || self.desk.has_stopped.load(Ordering::SeqCst)
            || self.desk.commits.iter().any(|commits| !commits.is_current_within(FAILURE_PATIENCE))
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

    /// For tests.
    #[doc(hidden)]
    pub fn cluster_height(&self) -> u32 {
        self.desk.tidings.lock().height
    }

    /// False while `tx` funds a channel whose first commitment the cluster has not saved. LDK does not wait
    /// for that, so the broadcaster must hold `tx` and ask again after [`process`](Self::process).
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

    /// # Panics
    /// If another signer made the channel, and the node has a store of its own.
    fn derive_channel_signer(&self, keys_id: [u8; 32]) -> GuardedSigner {
        GuardedSigner(match (convert::channel_of(&keys_id), &self.adoption) {
            (Some(id), _) => Keeper::Cluster(ClusterSigner::new(self.desk.lease(id))),
            (None, Some(adoption)) => {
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
