//! Picking up the node's channels after a restart.

use std::sync::Arc;

use channel::ChannelId;
use client::{Channel, ConnectError, Error, Fact, Invalid, Refusal};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{
    Notice, claimed,
    cluster::Cluster,
    convert,
    desk::Desk,
    keys,
    ledger::{Ledger, Stage},
    outbox::Outbox,
};

/// Channels read at once. Well under what one writer admits.
const AT_ONCE: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("cannot start the signer's thread: {0}")]
    Thread(#[from] std::io::Error),
    #[error("cannot read the node's store: {0}")]
    Store(String),
    #[error("cannot read the node's channels from the cluster: {0}")]
    Cluster(#[from] Error),
    #[error("the node has channel {0} and the cluster does not: is this another cluster's bundle?")]
    UnknownChannel(ChannelId),
    #[error("the cluster's sweep address is not segwit, so LDK cannot close channels to it")]
    SweepAddress,
}

pub(crate) fn resume(desk: &Arc<Desk>) -> Result<(), StartError> {
    let outboxes = Outbox::read_all(&desk.store).map_err(StartError::Store)?;
    let claimed = claimed::read_all(&desk.store).map_err(StartError::Store)?;
    let found: Vec<_> = desk.cluster.block_on(async |cluster| {
        let looks = stream::iter(outboxes).map(|(id, outbox)| look_up(&cluster, id, outbox));
        looks.buffer_unordered(AT_ONCE).try_collect().await
    })?;

    let (mut ledgers, mut preimages) = (Vec::new(), Vec::new());
    for (record, mut ledger) in found {
        let id = record.id;
        let Some(state) = record.current() else {
            // Unless it is buried, the node crashed while accepting it, and the peer never got our signature.
            if !record.pruned && ledger.outbox.holder_number() > Some(0) {
                return Err(StartError::UnknownChannel(id));
            }
            Outbox::remove(&desk.store, id);
            continue;
        };
        let name = convert::ldk_name(&state.params);
        ledger.params = Some(state.params.clone());
        ledger.stage = match &record.seal {
            None => Stage::Open,
            Some(seal) if seal.intent.cooperative => Stage::Cooperating,
            Some(_) => Stage::Frozen,
        };
        // The cluster gets only what the node has persisted, so no crash leaves it ahead.
        if state.holder_number() > ledger.outbox.holder_number() {
            desk.news.tell(Notice::Behind { channel: name.0 });
        }
        if ledger.stage == Stage::Frozen {
            desk.news.tell_ended(name, |channel| Notice::Frozen { channel });
        }
        if let Some(revocation) = ledger.outbox.revocation {
            desk.send_facts(id, vec![Fact::Revocation(revocation)]);
        }
        desk.inbound.lock().follow(id, ledger.outbox.holder.as_ref().map(|holder| &holder.commitment));
        preimages.extend(&ledger.outbox.preimages);
        ledgers.push((id, ledger));
    }
    // Every fact is on its way before the first step, which must wait for them all.
    desk.send_preimages(preimages);
    claimed.into_iter().for_each(|preimage| desk.send_claimed(preimage));
    ledgers.into_iter().for_each(|(id, ledger)| desk.insert(id, ledger));
    Ok(())
}

async fn look_up(cluster: &Cluster, id: ChannelId, outbox: Outbox) -> Result<(Arc<Channel>, Ledger), Error> {
    let record = match cluster.insist(|writer| writer.read(id)).await {
        Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => Arc::new(Channel::empty(id)),
        record => record?,
    };
    let newest = outbox.holder_number().unwrap_or(0);
    let mut ledger = Ledger { outbox, holder_is_unsaved: true, ..Ledger::default() };
    if let Some(first) = ledger.points.slide_to(newest) {
        ledger.points.insert(first, keys::fetch_points(cluster, id, first).await?);
    }
    Ok((record, ledger))
}
