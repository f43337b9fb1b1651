//! What the node's signers and the background tasks share.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use bitcoin::{ScriptBuf, Txid, secp256k1::PublicKey};
use channel::{ChannelId, ChannelParams, tx};
use client::{Error, Event, Tidings};
use lightning::types::payment::{PaymentHash, PaymentPreimage};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, watch},
    task::AbortHandle,
};

use crate::{
    Notice,
    cluster::Cluster,
    connections::Connections,
    convert::LdkChannelId,
    losses::{
        backup::BackupAlarm, comparison::Findings, earned::Earned, proofs, unknown_payments::UnknownPayments,
    },
    news::News,
    node_store::Store,
    payments::{
        bursts::Bursts, claims::Claims, collecting::Collecting, forwarding::Forwarding, inbound::Inbound,
        limits::Limiting, peers_claims::PeersClaims,
    },
    signing::{
        adopted::Adopted,
        announcing::Announcing,
        directory::Directory,
        facts::Barrier,
        fundings::Funding,
        ledger::{Ledger, Stage},
        outbox::Outbox,
        stalls::Stalls,
        worker,
    },
    startup::chain_scan::ChainScan,
    store::Commits,
    subscription,
};

pub(crate) struct Desk {
    pub cluster: Cluster,
    pub store: Store,
    pub commits: Arc<Commits>,
    pub stalls: Stalls,
    pub tidings: Mutex<Tidings>,
    pub claims: Claims,
    pub collecting: Collecting,
    pub peers_claims: PeersClaims,
    pub findings: Mutex<Findings>,
    pub fundings: Mutex<HashMap<Txid, Funding>>,
    pub inbound: Mutex<Inbound>,
    pub barrier: Barrier,
    pub news: Arc<News>,
    /// False until LDK's channels have been compared with the cluster's, and for good if they are behind.
    pub may_sign: watch::Sender<bool>,
    pub has_stopped: AtomicBool,
    /// See [`crate::losses::hearing`].
    pub is_hearing: AtomicBool,
    /// The node started during the cluster's wait for a proof.
    pub follows_a_blackout: AtomicBool,
    pub proof_turns: Semaphore,
    pub earned: Mutex<Earned>,
    pub unknown_payments: Mutex<UnknownPayments>,
    pub adopted: Mutex<Adopted>,
    pub chain_scan: ChainScan,
    pub connections: Connections,
    /// A peer has connected through the guard's channel handler.
    pub has_handler: AtomicBool,
    /// The manager has called the guard's `Watch`.
    pub has_watch: AtomicBool,
    pub announcing: Announcing,
    pub forwarding: Mutex<Forwarding>,
    /// Held across calls to LDK, so the guard's own thread must not take it.
    pub bursts: Mutex<Bursts>,
    pub limiting: Limiting,
    pub directory: Mutex<Directory>,
    pub backup_alarm: BackupAlarm,
    channels: Mutex<HashMap<ChannelId, Slot>>,
    /// By the scripts of their funding outputs, which is how a monitor names its channel.
    by_funding: Mutex<HashMap<ScriptBuf, ChannelId>>,
    /// Those that the cluster had at the start, which LDK may have closed since. Only they can have lost state.
    pub from_before_start: OnceLock<HashMap<LdkChannelId, Vec<ScriptBuf>>>,
}

pub(crate) struct Guarded {
    pub id: ChannelId,
    pub ledger: Mutex<Ledger>,
    /// Wakes the channel's worker.
    pub changed: Notify,
}

struct Slot {
    channel: Arc<Guarded>,
    worker: AbortHandle,
    lease: Weak<Lease>,
}

/// Held by a channel's signers. A channel that LDK drops before it is funded leaves nothing behind.
pub(crate) struct Lease {
    pub desk: Arc<Desk>,
    pub channel: Arc<Guarded>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (is_unfunded, has_no_monitor) = {
            let ledger = self.channel.ledger.lock();
            (ledger.is_unfunded(), ledger.awaits_first_monitor && ledger.stage == Stage::New)
        };
        if is_unfunded || has_no_monitor {
            self.desk.remove(self.channel.id);
        }
        if has_no_monitor {
            self.desk.inbound.lock().follow(self.channel.id, None);
            Outbox::remove(&self.desk.store, self.channel.id);
        }
    }
}

impl Desk {
    pub fn new(cluster: Cluster, news: Arc<News>, store: Store, commits: Arc<Commits>) -> Arc<Self> {
        let (inbound, barrier, may_sign, adopted, channels, by_funding) = Default::default();
        let (connections, announcing, forwarding, directory) = Default::default();
        Arc::new(Self {
            backup_alarm: BackupAlarm::default(),
            cluster,
            store,

            has_stopped: AtomicBool::new(false),
            is_hearing: AtomicBool::new(false),
            follows_a_blackout: AtomicBool::new(false),
            proof_turns: Semaphore::new(proofs::AT_ONCE),
            commits,
            stalls: Stalls::default(),
            tidings: Mutex::default(),
            claims: Claims::default(),
            collecting: Collecting::default(),
            peers_claims: PeersClaims::default(),
            findings: Mutex::default(),
            fundings: Mutex::default(),
            inbound,
            barrier,
            news,
            may_sign,
            earned: Mutex::default(),
            unknown_payments: Mutex::default(),
            adopted,
            chain_scan: ChainScan::default(),
            connections,
            has_handler: AtomicBool::new(false),
            has_watch: AtomicBool::new(false),
            announcing,
            forwarding,
            bursts: Mutex::default(),
            limiting: Limiting::default(),
            directory,
            channels,
            by_funding,
            from_before_start: OnceLock::new(),
        })
    }

    pub fn insert(self: &Arc<Self>, id: ChannelId, ledger: Ledger) {
        self.channels.lock().insert(id, self.start(id, ledger));
    }

    fn start(self: &Arc<Self>, id: ChannelId, ledger: Ledger) -> Slot {
        let channel = Arc::new(Guarded { id, ledger: Mutex::new(ledger), changed: Notify::new() });
        let worker = self.cluster.runtime.spawn(worker::run(self.clone(), channel.clone())).abort_handle();
        Slot { channel, worker, lease: Weak::new() }
    }

    pub fn lease(self: &Arc<Self>, id: ChannelId) -> Arc<Lease> {
        let mut channels = self.channels.lock();
        // LDK keeps a monitor long after the cluster has finished with its channel. It can still ask to close.
        let finished = || self.start(id, Ledger { stage: Stage::Refused, ..Ledger::default() });
        let slot = channels.entry(id).or_insert_with(finished);
        slot.lease.upgrade().unwrap_or_else(|| {
            let lease = Arc::new(Lease { desk: self.clone(), channel: slot.channel.clone() });
            slot.lease = Arc::downgrade(&lease);
            lease
        })
    }

    pub fn note_funding(&self, id: ChannelId, params: &ChannelParams) {
        self.by_funding.lock().insert(tx::funding_script(params).to_p2wsh(), id);
    }

    pub fn funded_by(&self, output_script: &ScriptBuf) -> Option<Arc<Guarded>> {
        let id = *self.by_funding.lock().get(output_script)?;
        self.channels.lock().get(&id).map(|slot| slot.channel.clone())
    }

    /// The guarded channel that LDK has with this peer under this id.
    pub fn named(&self, peer: PublicKey, id: LdkChannelId) -> Option<Arc<Guarded>> {
        let script = self.directory.lock().with_id(id).find(|(_, with)| *with == peer)?.0.to_p2wsh();
        self.funded_by(&script)
    }

    /// The guarded channels with this id that LDK has closed. It no longer says whom they were with.
    pub fn closed_with_id(&self, id: LdkChannelId) -> Vec<Arc<Guarded>> {
        let scripts = self.from_before_start.get().and_then(|all| all.get(&id)).into_iter().flatten();
        let closed =
            scripts.filter(|script| self.directory.lock().peer_of(&(id, (*script).clone())).is_none());
        closed.filter_map(|script| self.funded_by(&script.to_p2wsh())).collect()
    }

    /// Only the handler sees a peer's proof that the cluster is behind. A node that lacks it would find that out only
    /// when the proof is lost, so it gets no peer and no signature from the start. The same goes for the `Watch`.
    pub fn require_handler(&self) -> Result<(), ()> {
        let lacking = if !self.has_handler.load(Ordering::Relaxed) {
            "its PeerManager guard.channel_handler(manager, keys) as the chan_handler"
        } else if !self.has_watch.load(Ordering::Relaxed) {
            "its ChannelManager guard.watch(chain_monitor) as the Watch"
        } else {
            return Ok(());
        };
        let text = format!("the node is not guarded, so nothing is signed: give {lacking}");
        self.news.tell(Notice::Alarm { text });
        Err(())
    }

    pub fn has_channels(&self) -> bool {
        !self.by_funding.lock().is_empty()
    }

    /// Each channel, and whether LDK holds a signer for it.
    pub fn all(&self) -> Vec<(Arc<Guarded>, bool)> {
        self.channels
            .lock()
            .values()
            .map(|slot| (slot.channel.clone(), slot.lease.strong_count() > 0))
            .collect()
    }

    fn remove(&self, id: ChannelId) {
        self.announcing.forget(id);
        if let Some(slot) = self.channels.lock().remove(&id) {
            slot.worker.abort();
            let params = slot.channel.ledger.lock().params.clone();
            if let Some(params) = params {
                self.by_funding.lock().remove(&tx::funding_script(&params).to_p2wsh());
            }
        }
    }

    /// `None` unless the channel is one of the node's.
    pub fn with_ledger<T>(&self, id: ChannelId, change: impl FnOnce(&mut Ledger) -> Option<T>) -> Option<T> {
        let channel = self.channels.lock().get(&id).map(|slot| slot.channel.clone())?;
        change(&mut channel.ledger.lock())
    }

    /// Deals with a failure that sending again will not mend.
    pub fn report(&self, id: ChannelId, error: Error) {
        match error {
            // `await_successor` tells the node.
            Error::Fenced | Error::Stopped => {}
            Error::Closing => self.end(id, Stage::Frozen, |channel| Notice::Frozen { channel }),
            error => self.refuse(id, error.to_string()),
        }
    }

    pub fn refuse(&self, id: ChannelId, cause: String) {
        self.end(id, Stage::Refused, |channel| Notice::Refused { channel, cause });
    }

    fn end(&self, id: ChannelId, stage: Stage, notice: impl FnOnce(LdkChannelId) -> Notice) {
        let ended = self.with_ledger(id, |ledger| {
            let is_news = ledger.stage < stage;
            ledger.reach(stage);
            ledger.ldk_name().filter(|_| is_news)
        });
        if let Some(name) = ended {
            self.news.tell_ended(name, notice);
        }
    }

    pub async fn await_successor(self: Arc<Self>) {
        if self.cluster.writer.finished().await == Error::Fenced {
            self.news.tell(Notice::Fenced);
        }
    }

    pub async fn follow_events(self: Arc<Self>) {
        let subscribe = || self.cluster.writer.events();
        tokio::select! {
            never = subscription::follow(subscribe, |event| self.hear(event)) => match never {},
            _ = self.cluster.writer.finished() => {}
        }
    }

    /// The event does not say what the freeze is for. It may be a cooperative close that the last node began.
    async fn follow_freeze(self: Arc<Self>, id: ChannelId) {
        let record = self.cluster.insist(|writer| writer.read(id)).await;
        let is_cooperative =
            record.is_ok_and(|it| it.seal.as_ref().is_some_and(|seal| seal.intent.is_cooperative()));
        let ended = self.with_ledger(id, |ledger| {
            let name = ledger.ldk_name().filter(|_| ledger.stage == Stage::Open)?;
            ledger.reach(if is_cooperative { Stage::Cooperating } else { Stage::Frozen });
            (!is_cooperative).then_some(name)
        });
        if let Some(name) = ended {
            self.news.tell_ended(name, |channel| Notice::Frozen { channel });
        }
    }

    fn hear(self: &Arc<Self>, event: Event) {
        match event {
            Event::Frozen { channel, .. } => {
                if self.with_ledger(channel, |ledger| Some(ledger.stage)) == Some(Stage::Open) {
                    self.cluster.runtime.spawn(self.clone().follow_freeze(channel));
                }
            }
            Event::Preimage { channel, preimage } => {
                if let Some((channel, _)) = self.with_ledger(channel, |ledger| ledger.ldk_name()) {
                    self.news.tell(Notice::Preimage { channel, preimage: PaymentPreimage(preimage.0) });
                }
                self.cluster.runtime.spawn(self.clone().follow_peers_claim(channel, preimage));
            }
            Event::Resolved { channel } => {
                // Its funding must stay unsent.
                if self.with_ledger(channel, |ledger| Some(ledger.is_closable)) == Some(false) {
                    return;
                }
                self.remove(channel);
                self.earned.lock().forget(channel);
                self.inbound.lock().follow(channel, None);
                Outbox::retire(&self.store, channel);
            }
            Event::Alarm { text, .. } => self.news.tell(Notice::Alarm { text }),
            Event::HtlcUnclaimed { htlc, .. } => {
                let text = format!(
                    "the HTLC with the hash {} has expired, and its {} sat are not worth claiming. LDK keeps its \
                     payment pending. Unless it has been paid, take it for failed, at the risk of this amount",
                    PaymentHash(htlc.payment_hash.0),
                    htlc.claimable_sat
                );
                self.news.tell(Notice::Alarm { text });
            }
            // LDK follows the chain itself.
            Event::FundingSpent { .. } | Event::HtlcFailed { .. } => {}
        }
    }
}
