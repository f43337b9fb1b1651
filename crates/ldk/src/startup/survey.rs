//! Each channel that the store or the cluster has, as both have it.

use std::{collections::HashSet, sync::Arc};

use channel::ChannelId;
use client::{Channel, Error, Invalid, Refusal, Verdict};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{
    StartError,
    cluster::Cluster,
    node_store::Store,
    signing::{keys, ledger::Ledger, outbox::Outbox},
};

/// Channels read at once. Well under what one writer admits.
pub(crate) const AT_ONCE: usize = 256;
const DISKS_FULL: Error = Error::Refused(Refusal::DisksFull);

pub(crate) struct Survey {
    pub channels: Vec<(Arc<Channel>, Ledger)>,
    /// The pruned channels of which the store has never heard.
    pub unknown_tombstones: Vec<ChannelId>,
}

impl Survey {
    /// `is_current` if a node has run on the store since it was moved in, so that it cannot be another cluster's.
    pub fn take(cluster: &Cluster, store: &Store, is_current: bool) -> Result<Self, StartError> {
        let mut outboxes = Outbox::read_all(store).map_err(StartError::Store)?;
        let mut in_store: HashSet<_> = Outbox::list_retired(store).map_err(StartError::Store)?;
        in_store.extend(outboxes.iter().map(|(id, _)| *id));
        let survey = cluster.block_on(async move |cluster| {
            let mut unknown_tombstones = Vec::new();
            for brief in cluster.insist(|_| cluster.writer.list_all()).await? {
                match brief.pruned {
                    _ if in_store.contains(&brief.id) => {}
                    true => unknown_tombstones.push(brief.id),
                    false => outboxes.push((brief.id, Outbox::default())),
                }
            }
            let looks = stream::iter(outboxes).map(|(id, outbox)| look_up(&cluster, id, outbox, is_current));
            Ok(Self { channels: looks.buffer_unordered(AT_ONCE).try_collect().await?, unknown_tombstones })
        })?;
        let is_foreign = |(record, ledger): &&(Arc<Channel>, Ledger)| {
            let is_unknown = record.current().is_none() && !record.pruned && !record.is_outdated();
            is_unknown && ledger.outbox.holder_number() > Some(0) && !is_current
        };
        match survey.channels.iter().find(is_foreign) {
            Some((record, _)) => Err(StartError::UnknownChannel(record.id.id)),
            None => Ok(survey),
        }
    }
}

/// A store that `is_current` has every step that ever set out, so it need not wait for full disks to decide on one.
async fn look_up(
    cluster: &Cluster,
    id: ChannelId,
    outbox: Outbox,
    is_current: bool,
) -> Result<(Arc<Channel>, Ledger), Error> {
    let points = keys::points_at_start(cluster, id, outbox.holder_number().unwrap_or(0));
    let gives_up = |error: &Error| is_current && *error == DISKS_FULL;
    let read = async || match is_current {
        true => cluster.writer.view(id).await.map(|view| (view.record, view.awaits_replica)),
        false => cluster.writer.read(id).await.map(|record| (record, false)),
    };
    let (record, points) = tokio::join!(client::insist_but_for(gives_up, read), points);
    // Such a view leaves out a step that may have been confirmed.
    let (record, awaits_replica) = match record {
        Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel)) | DISKS_FULL) => {
            (Arc::new(Channel::empty(cluster.writer.node().channel(id))), false)
        }
        record => record?,
    };
    // Also one that proves nothing now, since the writer keeps it for replicas that restart.
    if let Some(released) = outbox.released
        && !(record.pruned || record.is_outdated())
        && cluster.insist(|writer| writer.check_secret(id, released)).await? == Verdict::Behind
    {
        // The cluster keeps the proof, and from then on publishes no commitment.
        return Err(Error::Refused(Refusal::ClusterBehind));
    }
    let (record, is_undecided) = match save_tail(cluster, record.clone(), gives_up).await {
        Err(DISKS_FULL) => (record, true),
        record => (record?, awaits_replica),
    };
    // The broadcaster may be holding the funding transaction.
    let is_awaited = outbox.holder_number() == Some(0);
    Ok((
        record,
        Ledger {
            is_awaited,
            is_undecided,
            outbox,
            points: points?,
            holder_is_unsaved: true,
            ..Ledger::default()
        },
    ))
}

/// A tail may be on one replica alone, and the node is about to rely on it.
pub(crate) async fn save_tail(
    cluster: &Cluster,
    record: Arc<Channel>,
    gives_up: impl Fn(&Error) -> bool,
) -> Result<Arc<Channel>, Error> {
    let Some(tail) = record.tail.as_ref().filter(|_| !record.is_closing()) else { return Ok(record) };
    let id = record.id.id;
    match client::insist_but_for(gives_up, || cluster.writer.update(id, tail.update.step.clone())).await {
        Ok(_) => Ok(record),
        Err(DISKS_FULL) => Err(DISKS_FULL),
        Err(Error::Closing | Error::Refused(_)) => cluster.insist(|writer| writer.read(id)).await,
        Err(error) => Err(error),
    }
}
