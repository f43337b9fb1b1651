//! What follows an adopted peer's proof that the store is old.
//!
//! The store may be a backup that was moved in, or the whole cluster may have been rolled back. The replicas can check
//! only a guarded channel's secret, and those come in greetings. So unless their lives rule a rollback out, the node tells
//! them its doubt, which holds every close of its own, and stays up, mute, until it has had all greetings.

use std::{sync::atomic::Ordering, time::Duration};

use client::{Doubt, Error};

use crate::{
    ClusterStore, Notice,
    convert::LdkChannelId,
    desk::Desk,
    losses::{doubts, proofs::PATIENCE},
    signing::ledger::Stage,
    startup::standing::Standing,
    store::Ticket,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The node signs nothing any more. It is told to stop only at the end, since it may exit at once.
pub(crate) fn begin(store: &ClusterStore, channel: LdkChannelId) {
    let (store, proven) = (store.clone(), Standing::ProvenOld(channel.0));
    let is_needed = store.desk.awaits_greeting();
    store.desk.is_hearing.store(is_needed, Ordering::SeqCst);
    // A start that finds this goes on from here.
    let has_channels = store.desk.has_channels();
    let ticket = if has_channels { Standing::Hearing(channel.0) } else { proven }.save_proof(&store);
    let runtime = store.desk.cluster.runtime.clone();
    let telling = runtime.spawn(raise_doubt(store.clone()));
    runtime.spawn(async move {
        await_saving(&store, ticket, channel).await;
        // A guarded peer's proof may stop the cluster first.
        while !telling.is_finished() && !store.desk.tidings.lock().is_behind {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let is_sound = telling.is_finished() && matches!(telling.await, Ok(Ok(false)));
        if is_needed && !is_sound {
            let text = format!(
                "the peer of channel {channel} has proved the node's state old, and the cluster may be as old. The \
                 node now only listens, until the peer of each guarded channel has connected. The cluster \
                 closes none of its channels meanwhile"
            );
            store.desk.news.tell(Notice::Alarm { text });
            while store.desk.awaits_greeting() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
        if has_channels {
            await_saving(&store, proven.save_proof(&store), channel).await;
        }
        store.desk.news.tell(Notice::Behind { channel });
    });
}

/// Returns whether there is any.
async fn raise_doubt(store: ClusterStore) -> Result<bool, Error> {
    let is_due = store.commits.may_be_rolled_back().await?;
    if is_due {
        doubts::tell(store.desk.cluster.clone(), Doubt::Raised).await?;
    }
    Ok(is_due)
}

/// A peer that has closed shows its proof to no later start.
async fn await_saving(store: &ClusterStore, ticket: Ticket, channel: LdkChannelId) {
    let saved = || store.commits.appender.saved(ticket);
    if tokio::time::timeout(PATIENCE, saved()).await.is_err() {
        let text = format!(
            "the proof that our commitment of channel {channel} is revoked is not saved yet: if the node ends now, \
             start it again only to recover"
        );
        store.desk.news.tell(Notice::Alarm { text });
        drop(saved().await);
    }
}

impl Desk {
    /// Whether the cluster could still publish a commitment that only a peer can show to be revoked.
    pub fn awaits_greeting(&self) -> bool {
        let scripts = self.from_before_start.get().into_iter().flat_map(|all| all.values().flatten());
        scripts.filter_map(|script| self.funded_by(&script.to_p2wsh())).any(|channel| {
            let ledger = channel.ledger.lock();
            ledger.is_closable && ledger.stage == Stage::Open && !ledger.is_greeted
        })
    }

    pub fn only_listens(&self) -> bool {
        self.is_hearing.load(Ordering::SeqCst)
    }
}
