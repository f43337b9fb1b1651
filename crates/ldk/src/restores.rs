//! What the node does for a cluster that may have been restored from backups.
//!
//! After all five replicas were down they wait a while for a proof of that, which is any secret of ours that they
//! have not released. So the node shows them each that it has or is shown.
//!
//! A node that starts on the cluster's store meanwhile is as old as they are. LDK orders a close as soon as it finds an
//! HTLC overdue, and the replicas spare an ordered close, so such a node sits the wait out too. It also holds its
//! writes back, which would outrank those on the newer stores if these return.

use std::{
    collections::HashSet,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use bitcoin::secp256k1::PublicKey;
use channel::{ChannelId, Revocation};
use client::{Error, Invalid, Refusal, Verdict, Writer};
use futures_util::{StreamExt, stream};
use lightning::ln::channel_state::ChannelDetails;
use tokio::sync::{Semaphore, watch};

use crate::{
    Notice,
    convert::{self, LdkChannelId},
    desk::{Desk, Guarded},
    ledger::Stage,
    recovery::IfBehind,
    runs::{self, Continuity, Runs, Standing},
    store::Commits,
};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Few enough that the channels' steps do not queue behind them.
const PROOFS_AT_ONCE: usize = 16;
/// How long a write that something is waiting for leaves the other peers to greet the node.
const TIME_TO_GREET: Duration = Duration::from_secs(5);
/// As long as the replicas wait.
const RECOVERY_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct Restores {
    /// The replicas have been waiting for a proof ever since the start.
    awaits_proof: watch::Sender<bool>,
    /// Sent with each answer of the replicas'.
    standing: watch::Sender<Standing>,
    /// The channels whose peers have yet to show a secret, once LDK has listed them.
    ungreeted: watch::Sender<Option<HashSet<LdkChannelId>>>,
    /// A kept proof can stop the node while LDK is being read, before it could first sign.
    has_stopped: AtomicBool,
    turns: Semaphore,
    started: Instant,
}

impl Default for Restores {
    fn default() -> Self {
        Self {
            awaits_proof: watch::Sender::new(true),
            standing: watch::Sender::new(Standing::Unproven),
            ungreeted: watch::Sender::default(),
            has_stopped: AtomicBool::new(false),
            started: Instant::now(),
            turns: Semaphore::new(PROOFS_AT_ONCE),
        }
    }
}

impl Desk {
    pub async fn watch_for_restores(self: Arc<Self>) -> Result<(), Error> {
        let mut runs = Runs::default();
        loop {
            let majority = self.cluster.insist(|_| self.cluster.statuses()).await?;
            let (is_waiting, standing) = (runs::is_waiting(&majority), Standing::of(&majority));
            self.restores.awaits_proof.send_if_modified(|awaits| !is_waiting && mem::take(awaits));
            self.commits.iter().for_each(|commits| commits.appender.origin.note_standing(standing));
            self.restores.standing.send_replace(standing);
            if runs.follow(&majority) == Continuity::Broken
                && *self.restores.standing.borrow() != Standing::Settled
            {
                let desk = self.clone();
                self.cluster.runtime.spawn(async move {
                    let show =
                        async |(channel, _): (Arc<Guarded>, _)| desk.show_secrets_in_turn(&channel).await;
                    stream::iter(desk.all()).for_each_concurrent(PROOFS_AT_ONCE, show).await;
                });
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// Whether a peer, or the newer stores, may be about to show that the node's store is a backup.
    pub fn awaits_proof(&self) -> bool {
        let is_recovering =
            self.if_behind == IfBehind::Recover && self.restores.started.elapsed() < RECOVERY_WAIT;
        is_recovering || self.is_store_in_doubt() || *self.restores.awaits_proof.borrow()
    }

    fn is_store_in_doubt(&self) -> bool {
        self.commits.iter().any(|commits| !commits.appender.origin.is_confirmed())
    }

    pub async fn until_cluster_is_behind(&self) {
        drop(self.restores.standing.subscribe().wait_for(|standing| *standing == Standing::Behind).await);
    }

    /// A store of the node's own vouches for the cluster's commitment, unless it has a later one.
    pub async fn await_proof_before_closing(&self, channel: &Guarded) {
        if self.commits.is_some() || channel.ledger.lock().holder_is_ahead() {
            drop(self.restores.awaits_proof.subscribe().wait_for(|awaits| !awaits).await);
        }
        // The order may come of a backup, and would land on the newer stores as they return.
        while self.is_store_in_doubt() {
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// LDK's are adopted ones too, and it may have closed some that the cluster has open.
    pub fn expect_greetings(&self, in_ldk: &[ChannelDetails]) {
        let guarded = self.all().into_iter().filter_map(|(channel, _)| {
            let ledger = channel.ledger.lock();
            Some(ledger.ldk_name().filter(|_| ledger.stage == Stage::Open)?.0)
        });
        let ids = guarded.chain(in_ldk.iter().map(|channel| channel.channel_id)).collect();
        self.restores.ungreeted.send_replace(Some(ids));
    }

    pub fn note_greeting(&self, peer: PublicKey, id: LdkChannelId) {
        if self.directory.lock().with_id(id).all(|(_, with)| with == peer) {
            let is_last = |ids: &mut HashSet<_>| ids.remove(&id) && ids.is_empty();
            self.restores.ungreeted.send_if_modified(|ids| ids.as_mut().is_some_and(is_last));
        }
    }

    /// Lets the node write once its store is unlikely to be a backup's, and stops it if the newer stores return.
    pub async fn release_store(self: Arc<Self>) -> Result<(), Error> {
        let Some(commits) = &self.commits else { return Ok(()) };
        let (gate, origin) = (&commits.appender.gate, &commits.appender.origin);
        let (mut standing, mut ungreeted) =
            (self.restores.standing.subscribe(), self.restores.ungreeted.subscribe());
        let has_waited = async {
            gate.needed().await;
            tokio::time::sleep(TIME_TO_GREET).await;
        };
        let is_early = tokio::select! {
            biased;
            _ = standing.wait_for(|standing| *standing != Standing::Unproven) => false,
            _ = ungreeted.wait_for(|ids| ids.as_ref().is_some_and(HashSet::is_empty)) => true,
            () = has_waited => true,
        };
        if is_early && origin.worst_standing() != Standing::Behind {
            self.stop_if_outdated(commits).await?;
            gate.release();
        }
        drop(standing.wait_for(|standing| *standing != Standing::Unproven).await);
        if origin.worst_standing() == Standing::Behind {
            // A write that is refused now would land on the newer stores as they return.
            gate.hold();
        }
        drop(standing.wait_for(|standing| *standing == Standing::Settled).await);
        self.stop_if_outdated(commits).await?;
        origin.confirm();
        gate.release();
        Ok(())
    }

    async fn stop_if_outdated(&self, commits: &Commits) -> Result<(), Error> {
        let (gate, origin) = (&commits.appender.gate, &commits.appender.origin);
        if origin.worst_standing() == Standing::Settled
            || !origin.is_outdated_by(self.cluster.insist(Writer::read_values).await?.values)
        {
            return Ok(());
        }
        gate.hold();
        self.stop_as_behind(LdkChannelId::new_zero());
        Err(Error::Stopped)
    }

    pub fn stop_as_behind(&self, channel: LdkChannelId) {
        self.stop_signing();
        self.news.tell(Notice::Behind { channel });
    }

    pub fn has_stopped(&self) -> bool {
        self.restores.has_stopped.load(Ordering::SeqCst)
    }

    pub fn stop_signing(&self) {
        self.restores.has_stopped.store(true, Ordering::SeqCst);
        self.may_sign.send_replace(false);
        self.commits.iter().for_each(|commits| commits.appender.gate.never_release());
    }

    /// In the background. Even one that the node has released itself may be news to the cluster.
    pub fn show_greeting(self: &Arc<Self>, channel: &Arc<Guarded>, secret: Revocation) {
        let mut ledger = channel.ledger.lock();
        if ledger.greeting.replace(secret) == Some(secret) || mem::replace(&mut ledger.is_proof_queued, true)
        {
            return;
        }
        let (desk, channel) = (self.clone(), channel.clone());
        self.cluster.runtime.spawn(async move { desk.show_secrets_in_turn(&channel).await });
    }

    async fn show_secrets_in_turn(&self, channel: &Guarded) {
        let _turn = self.restores.turns.acquire().await;
        let unreleased = {
            let mut ledger = channel.ledger.lock();
            ledger.is_proof_queued = false;
            ledger.greeting.filter(|secret| Some(secret.number) >= ledger.outbox.holder_number())
        };
        // The handler has stopped waiting for this verdict, and the peer may never greet again.
        if let Some(secret) = unreleased
            && self.cluster.insist(|writer| writer.check_secret(channel.id, secret)).await
                == Ok(Verdict::Behind)
        {
            self.record_loss(convert::keys_id(channel.id));
        }
        drop(self.cluster.insist(|writer| show_secrets(writer.clone(), channel)).await);
    }

    /// Like [`insist`](crate::cluster::Cluster::insist), but [`Refusal::ClusterBehind`] is final once the operator has
    /// accepted the loss of this channel.
    pub async fn insist_unless_lost<T, F>(
        &self,
        id: ChannelId,
        request: impl Fn(&Writer) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        const BEHIND: Error = Error::Refused(Refusal::ClusterBehind);
        loop {
            let before = *self.restores.standing.borrow();
            match self.cluster.insist_but_for(|error| *error == BEHIND, &request).await {
                Err(BEHIND) if !self.is_lost(id, before).await? => {}
                outcome => return outcome,
            }
        }
    }

    /// `before` is from before the refusal.
    async fn is_lost(&self, id: ChannelId, before: Standing) -> Result<bool, Error> {
        let mut standing = self.restores.standing.subscribe();
        // The first answer may be to a question from before the refusal.
        for _ in 0..2 {
            tokio::select! {
                _ = standing.changed() => {}
                error = self.cluster.writer.finished() => return Err(error),
            }
        }
        if *standing.borrow() == Standing::Behind {
            return Ok(false);
        }
        Ok(match self.cluster.insist(|writer| writer.read(id)).await {
            // It was opened since the backup, unless it is an opening that has only waited for the operator.
            Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => before != Standing::Behind,
            record => record.is_ok_and(|record| record.is_outdated()),
        })
    }
}

/// Shows the newest that the node has of that channel.
pub(crate) async fn show_secrets(writer: Writer, channel: &Guarded) -> Result<(), Error> {
    let secrets = channel.ledger.lock().newest_secrets();
    for secret in secrets.into_iter().flatten() {
        writer.check_secret(channel.id, secret).await?;
    }
    Ok(())
}
