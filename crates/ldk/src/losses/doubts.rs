//! Telling the replicas that they may have been rolled back, when the proof is one that only the node can check.

use client::{ChannelId, Doubt, Error, Fact};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{cluster::Cluster, startup::survey::AT_ONCE};

/// Ends once a majority has it for each of the node's channels.
pub(crate) async fn tell(cluster: Cluster, doubt: Doubt) -> Result<(), Error> {
    let channels = cluster.insist(|_| cluster.writer.list_all()).await?;
    let ids = Vec::from_iter(channels.iter().filter(|brief| !brief.pruned).map(|brief| brief.id));
    stream::iter(ids).map(Ok).try_for_each_concurrent(AT_ONCE, |id| tell_of(&cluster, id, doubt)).await
}

async fn tell_of(cluster: &Cluster, id: ChannelId, doubt: Doubt) -> Result<(), Error> {
    match cluster.insist_unless_lost(id, |writer| writer.save_facts(id, vec![Fact::Doubt(doubt)])).await {
        // The cluster has no state of it to close at.
        Err(Error::Refused(_)) => Ok(()),
        outcome => outcome,
    }
}
