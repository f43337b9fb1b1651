//! Picking up the node's channels after a restart.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use channel::{ChannelId, Direction, Htlc, PaymentHash, Preimage};
use client::{Channel, ConnectError, Error, Fact, Invalid, Refusal, Verdict};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{
    Notice,
    behind::{self, Age},
    claimed,
    cluster::Cluster,
    contested, convert,
    desk::Desk,
    doubts::Doubts,
    dust::Dust,
    earned, keys,
    ledger::{Ledger, Stage},
    losses::Losses,
    outbox::{Asked, Outbox},
    recovery::IfBehind,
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
    #[error(
        "the node's store is older than the cluster's record of {} channels, such as {}: start from the newest \
         state, or if that is lost, ask the guard to recover", .0.len(), .0[0]
    )]
    Behind(Vec<convert::LdkChannelId>),
    #[error("the node's store is in the cluster: start with Guard::open")]
    Moved,
    #[error(
        "a move of the node's store into the cluster has not finished: stop the old node, and call move_in again"
    )]
    MoveUnfinished,
    #[error("the old store is still being written: stop its node, and call move_in again")]
    StillRunning,
    #[error("the cluster's sweep address is not segwit, so LDK cannot close channels to it")]
    SweepAddress,
}

/// `is_current` if the store is the cluster's own, and has been checked before.
pub(crate) fn resume(desk: &Arc<Desk>, is_current: bool) -> Result<(), StartError> {
    let outboxes = Outbox::read_all(&desk.store).map_err(StartError::Store)?;
    let claimed = claimed::read_all(&desk.store).map_err(StartError::Store)?;
    *desk.doubts.lock() = Doubts::read(&desk.store).map_err(StartError::Store)?;
    *desk.losses.lock() = Losses::read(&desk.store).map_err(StartError::Store)?;
    desk.limiting.state.lock().dust = Dust::read(&desk.store).map_err(StartError::Store)?;
    let store = desk.store.clone();
    let found: Vec<_> = desk.cluster.block_on(async move |cluster| {
        let in_store: HashSet<_> = outboxes.iter().map(|(id, _)| *id).collect();
        let listed = cluster.insist(|_| cluster.writer.list_all()).await?;
        let unknown = listed.into_iter().filter(|brief| !brief.pruned && !in_store.contains(&brief.id));
        let unknown = unknown.filter(|brief| !Outbox::is_retired(&store, brief.id));
        let all = outboxes.into_iter().chain(unknown.map(|brief| (brief.id, Outbox::default())));
        let looks = stream::iter(all.collect::<Vec<_>>()).map(|(id, outbox)| look_up(&cluster, id, outbox));
        looks.buffer_unordered(AT_ONCE).try_collect().await
    })?;

    // An incoming HTLC leaves our commitment last. The peer's older ones also list payments that are over.
    let ours = found.iter().filter_map(|(record, _)| record.current()?.holder.as_ref());
    let incoming = contested::hashes(ours.flat_map(|ours| ours.commitment.htlcs.iter()), Direction::Received);
    let preimages = found.iter().flat_map(|(record, _)| record.preimages());
    desk.contested.lock().paid = preimages.filter(|preimage| incoming.contains(&preimage.hash())).collect();
    let unexplained = if is_current { HashSet::new() } else { unexplained_preimages(desk, &found) };
    let earned = earned::carry_over(&desk.store, unexplained, &incoming).map_err(StartError::Store)?;

    let (mut ledgers, mut behind) = (Vec::new(), Vec::new());
    let (mut lost_htlcs, mut over) = (None::<Vec<Htlc>>, Vec::new());
    for (record, mut ledger) in found {
        let id = record.id;
        ledger.is_proven_lost =
            record.is_outdated() && ledger.outbox.holder_number() < Some(record.proven.revoked_count);
        ledger.is_cluster_behind = record.is_outdated() || ledger.stage == Stage::Refused;
        let Some(state) = record.current() else {
            // Unless it is buried, the node crashed while accepting it, and the peer never got our signature.
            if !record.pruned {
                // The cluster's own store cannot be another cluster's.
                let is_lost = ledger.is_cluster_behind;
                if ledger.outbox.holder_number() > Some(0) && !is_current && !is_lost {
                    return Err(StartError::UnknownChannel(id));
                }
                let keys = desk
                    .cluster
                    .block_on(async move |cluster| cluster.insist(|writer| writer.keys(id)).await)?;
                desk.lost_openings.lock().push(keys.basepoints.funding);
                if is_lost {
                    let text = format!(
                        "channel {id} is newer than the cluster's stores, so only its peer can close it, and nothing \
                         sweeps that close unless the newer stores return"
                    );
                    desk.news.tell(Notice::Alarm { text });
                    ledgers.push((id, Ledger { stage: Stage::Refused, ..ledger }));
                    continue;
                }
            }
            // A tombstone cannot show that the node is behind, so the channel may have paid for any that it offered.
            let htlcs = ledger.outbox.holder.iter().flat_map(|ours| ours.commitment.htlcs.iter());
            let may_be_behind = record.pruned && !is_current && !ledger.outbox.is_given_up;
            if may_be_behind {
                lost_htlcs.get_or_insert_default().extend(htlcs.clone());
            }
            let offered = contested::hashes(htlcs, Direction::Offered);
            let mut paid = desk.contested.lock().paid.clone();
            paid.retain(|preimage| offered.contains(&preimage.hash()));
            paid.extend(ledger.outbox.preimages.iter().copied().chain(record.preimages()));
            let uncollected =
                &paid.iter().map(|preimage| preimage.hash()).collect::<HashSet<_>>() & &incoming;
            if may_be_behind && !earned.is_empty() {
                // The backup may be from before their forwards.
                desk.contested.lock().forbid_refunds_and_repeats(id, uncollected, earned.clone());
            } else if !uncollected.is_empty() {
                desk.contested.lock().forbid_refunds(id, uncollected);
            } else {
                over.push((id, record.pruned));
            }
            continue;
        };
        // With both first commitments the channel may be funded, and only an old backup would lack it.
        let may_be_funded = state.holder.is_some() && !record.is_closing() && !is_current;
        if ledger.outbox.holder.is_none() && behind::is_unused(state) && !may_be_funded {
            continue;
        }
        desk.earned.lock().insert(id, state.live_htlcs().copied(), &earned);
        ledger.past_htlcs = record.past_htlcs;
        ledger.is_closable = state.holder.is_some();
        ledger.params = Some(state.params.clone());
        desk.note_funding(id, &state.params);
        if ledger.stage == Stage::Refused {
            let cause = "it has lost updates of the channel, so only the peer can close it".to_owned();
            desk.news
                .tell_ended(convert::ldk_name(&state.params), |channel| Notice::Refused { channel, cause });
            ledgers.push((id, ledger));
            continue;
        }
        ledger.stage = match &record.seal {
            None => Stage::Open,
            Some(seal) if seal.intent.is_cooperative() => Stage::Cooperating,
            Some(_) => Stage::Frozen,
        };
        let outbox = &ledger.outbox;
        if is_current && !outbox.is_given_up && behind::is_at_most_a_step_ahead(outbox, state) {
            ledger.signed = behind::last_signed(outbox, state);
            if let Some(lost) = state.holder.as_ref().filter(|saved| !outbox.covers_holder(saved)) {
                ledger.holder_is_unsaved = outbox.holder_number() == state.holder_number();
                // The cluster would close at the lost one. What that has dropped may have been paid.
                let htlcs = outbox.holder.iter().chain([lost]).flat_map(|ours| ours.commitment.htlcs.iter());
                lost_htlcs.get_or_insert_default().extend(htlcs.clone());
                desk.contested.lock().forbid_refunds(id, contested::hashes(htlcs, Direction::Offered));
            }
        } else {
            (ledger.found, ledger.signed) = (Some(state.clone()), state.counterparty.last().cloned());
            ledger.age = if outbox.is_given_up { Age::Behind } else { behind::age_of(outbox, state) };
        }
        ledger.outbox.asked = ledger.outbox.asked.or(ledger.signed.as_deref().map(Asked::of));
        if ledger.age == Age::Behind && !ledger.outbox.is_given_up {
            behind.push(convert::ldk_name(&state.params).0);
        }
        ledgers.push((id, ledger));
    }
    if !behind.is_empty() && desk.if_behind == IfBehind::Stop {
        return Err(StartError::Behind(behind));
    }
    lost_htlcs.iter().for_each(|htlcs| desk.doubt_payments(htlcs.iter()));
    for (id, is_pruned) in over {
        if is_pruned { Outbox::retire(&desk.store, id) } else { Outbox::remove(&desk.store, id) }
    }

    let mut preimages = Vec::new();
    for (id, ledger) in &ledgers {
        if let Some(name) = ledger.ldk_name().filter(|_| ledger.stage == Stage::Frozen) {
            desk.news.tell_ended(name, |channel| Notice::Frozen { channel });
        }
        if let Some(revocation) = ledger.outbox.revocation {
            desk.send_facts(*id, vec![Fact::Revocation(revocation)]);
        }
        desk.inbound.lock().follow(*id, ledger.newest_holder().map(|holder| &holder.commitment));
        preimages.extend(&ledger.outbox.preimages);
    }
    // Every fact is on its way before the first step, which must wait for them all.
    desk.send_preimages(preimages);
    claimed.into_iter().for_each(|preimage| desk.send_claimed(preimage));
    let mut by_ldk_id = HashMap::<_, Vec<_>>::new();
    for (id, script) in ledgers.iter().filter_map(|(_, ledger)| ledger.ldk_name()) {
        by_ldk_id.entry(id).or_default().push(script);
    }
    desk.from_before_start.get_or_init(|| by_ldk_id);
    ledgers.into_iter().for_each(|(id, ledger)| desk.insert(id, ledger));
    Ok(())
}

/// The hashes of the incoming HTLCs whose preimages the cluster has, and which no open channel still offers. What
/// becomes of an offered one, LDK hears from its peer, or else the node is behind on that channel.
fn unexplained_preimages(desk: &Desk, found: &[(Arc<Channel>, Ledger)]) -> HashSet<PaymentHash> {
    let open =
        found.iter().filter(|(record, _)| !record.is_closing()).filter_map(|(record, _)| record.current());
    let offered = contested::hashes(open.flat_map(|state| state.live_htlcs()), Direction::Offered);
    desk.contested.lock().paid.iter().map(Preimage::hash).filter(|hash| !offered.contains(hash)).collect()
}

async fn look_up(cluster: &Cluster, id: ChannelId, outbox: Outbox) -> Result<(Arc<Channel>, Ledger), Error> {
    let points = keys::points_at_start(cluster, id, outbox.holder_number().unwrap_or(0));
    let (record, points) = tokio::join!(cluster.insist(|writer| writer.read(id)), points);
    let mut record = match record {
        Err(Error::Refused(Refusal::Invalid(Invalid::UnknownChannel))) => Arc::new(Channel::empty(id)),
        record => record?,
    };
    let newest = record.newest().and_then(|state| state.holder_number());
    if let Some(released) =
        outbox.released.filter(|released| !record.pruned && newest <= Some(released.number))
        && cluster.insist(|writer| writer.check_secret(id, released)).await? == Verdict::Behind
    {
        // The cluster keeps the proof, and from then on publishes no commitment.
        return Ok((record, Ledger { stage: Stage::Refused, outbox, points: points?, ..Ledger::default() }));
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
