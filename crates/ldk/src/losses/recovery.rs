//! Ending all that a lost state had open, so that the node can start with no channel.
//!
//! An old manager would refund or forward HTLCs whose later fate it does not know, so it is never loaded. The cluster
//! has each channel's newest state and the preimages, and settles both ends of every forward on chain.

use std::{collections::HashMap, sync::Arc};

use channel::{Direction, PaymentHash, Preimage};
use client::{Channel, Doubt, Error, Fact};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{
    StartError,
    cluster::Cluster,
    losses::{doubts, unknown_payments},
    node_store::Store,
    payments::{claims::Records, htlcs},
    signing::{
        outbox::{Fate, Outbox},
        worker::FORCE_CLOSE_BLOCKS,
    },
    startup::{
        migration, old_manager,
        standing::Standing,
        survey::{AT_ONCE, Survey},
    },
    store::Commits,
};

/// It can be run again after an interruption at any point.
pub(crate) fn recover(cluster: &Cluster, store: &Store, commits: &Arc<Commits>) -> Result<(), StartError> {
    let Survey { channels, .. } = Survey::take(cluster, store, commits.has_run())?;
    let channels: Vec<_> = channels.into_iter().map(|(record, ledger)| (record, ledger.outbox)).collect();
    let preimages = Records::read(store)?.preimages(channels.iter().map(|(_, outbox)| outbox));
    let open = channels.iter().map(|(record, _)| record).filter(|record| needs_close(record));
    let open: Vec<_> = open.map(|record| record.id.id).collect();
    let was_told = channels.iter().any(|(record, _)| record.is_in_doubt());
    let mut is_in_doubt = Standing::doubts_cluster(store, was_told)?;
    if is_in_doubt {
        let commits = commits.clone();
        is_in_doubt = cluster.block_on(async move |_| commits.may_be_rolled_back().await)?;
    }
    if is_in_doubt || was_told {
        let doubt = if is_in_doubt { Doubt::Raised } else { Doubt::Lifted };
        cluster.block_on(|cluster| doubts::tell(cluster, doubt))?;
    }
    if is_in_doubt && !open.is_empty() {
        return Err(StartError::ClusterInDoubt(open));
    }
    Standing::Recovering.write(store);

    let to_close = channels.clone();
    cluster.block_on(async move |cluster| {
        let closes =
            stream::iter(to_close).map(|(record, outbox)| close(&cluster, record, outbox, &preimages));
        closes.buffer_unordered(AT_ONCE).try_collect::<()>().await
    })?;

    for (record, outbox) in &channels {
        let live = record.current().into_iter().flat_map(|state| state.live_htlcs());
        let offered = htlcs::hashes(live.chain(outbox.htlcs()), Direction::Offered);
        offered.into_iter().for_each(|hash| unknown_payments::write(store, hash.0));
        if record.pruned {
            Outbox::retire(store, record.id.id);
        } else if is_closable(record) || record.is_outdated() {
            Outbox { fate: Fate::Recovered, ..Outbox::default() }.write(store, record.id.id);
        } else {
            Outbox::remove(store, record.id.id);
        }
    }
    migration::forget(cluster, store, commits)?;
    old_manager::put_aside(store).map_err(|cause| StartError::Store(cause.to_string()))?;
    Standing::remove_proof(store);
    Standing::Current.write(store);

    commits.save_staged()?;
    // Or the next start would still find a fork.
    let appender = commits.appender.clone();
    Ok(cluster.block_on(async move |_| appender.erase_obsolete().await)?)
}

/// Without a commitment of ours it was never funded.
fn is_closable(record: &Channel) -> bool {
    record.current().is_some_and(|state| state.holder.is_some())
}

/// Only its peer can close one whose commitment is known to be revoked.
fn needs_close(record: &Channel) -> bool {
    is_closable(record) && record.frozen().is_none() && !record.is_outdated()
}

/// Ends once the channel is frozen, and has the facts that only the store may have held.
async fn close(
    cluster: &Cluster,
    record: Arc<Channel>,
    outbox: Outbox,
    preimages: &HashMap<PaymentHash, Preimage>,
) -> Result<(), Error> {
    let Some(state) = record.current().filter(|_| is_closable(&record)) else { return Ok(()) };
    let (id, incoming) = (record.id.id, htlcs::hashes(state.live_htlcs(), Direction::Received));
    let mut facts: Vec<_> =
        incoming.iter().filter_map(|hash| Some(Fact::Preimage(*preimages.get(hash)?))).collect();
    facts.extend(outbox.revocation.map(Fact::Revocation));
    for fact in facts {
        match cluster.insist_unless_lost(id, |writer| writer.save_facts(id, vec![fact])).await {
            Ok(()) | Err(Error::Refused(_)) => {}
            Err(error) => return Err(error),
        }
    }
    if needs_close(&record) {
        cluster.insist_unless_lost(id, |writer| writer.close(id, FORCE_CLOSE_BLOCKS.into())).await?;
    }
    Ok(())
}
