//! Each channel that the store or the cluster has, as both have it.

use std::{collections::HashSet, sync::Arc};

use channel::ChannelId;
use client::{Channel, Error, Invalid, Refusal, Verdict};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{StartError, cluster::Cluster, keys, ledger::Ledger, node_store::Store, outbox::Outbox};

/// Channels read at once. Well under what one writer admits.
pub(crate) const AT_ONCE: usize = 256;

pub(crate) struct Survey {
    pub channels: Vec<(Arc<Channel>, Ledger)>,
    /// The pruned channels of which the store has never heard.
    pub unknown_tombstones: Vec<ChannelId>,
}

impl Survey {
    /// `is_current` if the store is the cluster's own, and so cannot be another cluster's.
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
            let looks = stream::iter(outboxes).map(|(id, outbox)| look_up(&cluster, id, outbox));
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

async fn look_up(cluster: &Cluster, id: ChannelId, outbox: Outbox) -> Result<(Arc<Channel>, Ledger), Error> {
    let points = keys::points_at_start(cluster, id, outbox.holder_number().unwrap_or(0));
    let (record, points) = tokio::join!(cluster.insist(|writer| writer.read(id)), points);
    let mut record = match record {
        Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => {
            Arc::new(Channel::empty(cluster.writer.node().channel(id)))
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
    // A tail may be on one replica alone, and the node is about to rely on it.
    if let Some(tail) = record.tail.as_ref().filter(|_| !record.is_closing()) {
        match cluster.insist(|writer| writer.update(id, tail.update.step.clone())).await {
            Ok(_) => {}
            Err(Error::Closing | Error::Refused(_)) => {
                record = cluster.insist(|writer| writer.read(id)).await?
            }
            Err(error) => return Err(error),
        }
    }
    // The broadcaster may be holding the funding transaction.
    let is_awaited = outbox.holder_number() == Some(0);
    Ok((record, Ledger { is_awaited, outbox, points: points?, holder_is_unsaved: true, ..Ledger::default() }))
}
