//! Picking up the node's channels after a restart.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use channel::{ChannelId, ChannelState, Direction, PaymentHash};
use client::{Channel, Fact};

use crate::{
    Notice, StartError,
    convert::{self, KeysId, LdkChannelId},
    desk::Desk,
    losses::{
        behind::{self, Age},
        comparison::Findings,
        earned,
        unknown_payments::UnknownPayments,
    },
    payments::{claims::Records, htlcs},
    signing::{
        fundings,
        ledger::{CloseWish, Ledger, Stage},
        outbox::{Asked, Fate, Outbox},
    },
    startup::{
        home::{self, Place},
        standing::Standing,
        survey::Survey,
    },
};

/// Fails unless the store is level with the cluster on every channel but those that are `given_up`.
pub(crate) fn resume(desk: &Arc<Desk>, given_up: &HashSet<KeysId>, place: Place) -> Result<(), StartError> {
    // Only one that has just moved in can be a backup.
    let is_current = desk.commits.has_run();
    let Records { claims, owed } = Records::read(&desk.store)?;
    *desk.unknown_payments.lock() = UnknownPayments::read(&desk.store).map_err(StartError::Store)?;
    let mut survey = Survey::take(&desk.cluster, &desk.store, is_current)?;
    for (record, ledger) in &mut survey.channels {
        if given_up.contains(&convert::keys_id(record.id.id)) {
            ledger.outbox.fate = Fate::GivenUp;
        }
    }
    survey.channels.retain(|(record, ledger)| !is_abandoned_opening(record, &ledger.outbox, is_current));
    let has_proof = matches!(Standing::read(&desk.store)?, Standing::Hearing(_));
    let behind =
        survey.channels.iter().filter(|(record, ledger)| is_behind(record, &ledger.outbox, has_proof));
    let name = |state: &Arc<ChannelState>| convert::ldk_name(&state.params).0;
    let behind: Vec<_> =
        behind.map(|(record, _)| record.current().map_or(LdkChannelId::new_zero(), name)).collect();
    if !behind.is_empty() && !is_current && desk.saved_height().is_none() {
        return Err(StartError::NotMovedIn(behind.len()));
    }
    if !behind.is_empty() {
        return Err(StartError::Behind(behind));
    }

    let is_at_home = is_current || home::read(&desk.store.0)? == Some(home::name(place));
    let missed_prunes = allow_for_a_backup(desk, &survey, is_current)?;
    desk.resume_collecting(survey.channels.iter().map(|(record, _)| &**record), &owed)
        .map_err(StartError::Store)?;
    let claims = desk.judge_saved_claims(claims, &survey);
    let (mut ledgers, mut lost_openings) = (Vec::new(), Vec::new());
    for (record, mut ledger) in survey.channels {
        let id = record.id.id;
        match record.current() {
            Some(state) => {
                take_up(&mut ledger, &record, state, is_current);
                ledgers.push((id, ledger));
            }
            None if missed_prunes.contains(&id) => {}
            None if record.pruned => Outbox::retire(&desk.store, id),
            // The node crashed while accepting it, and the peer never got our signature. Or the cluster has lost it.
            None => {
                let keys = desk
                    .cluster
                    .block_on(async move |cluster| cluster.insist(|writer| writer.keys(id)).await)?;
                lost_openings.push(keys.basepoints.funding);
                if is_at_home && !record.is_outdated() {
                    Outbox::remove(&desk.store, id);
                }
            }
        }
    }
    // Another cluster would know none of the channels either.
    if !is_at_home && (lost_openings.is_empty() || !ledgers.is_empty()) {
        home::write(&desk.store, place);
    }
    let held_fundings = fundings::held(&desk.store).map_err(StartError::Store)?;
    *desk.findings.lock() =
        Findings { lost_openings, missed_prunes: missed_prunes.into_iter().collect(), held_fundings };

    let (mut preimages, mut by_ldk_id) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for (id, ledger) in &ledgers {
        ledger.params.iter().for_each(|params| desk.note_funding(*id, params));
        if let Some(name) = ledger.ldk_name() {
            by_ldk_id.entry(name.0).or_default().push(name.1.clone());
            let cause = || "it has lost updates of the channel, so only the peer can close it".to_owned();
            match ledger.stage {
                Stage::Frozen => desk.news.tell_ended(name, |channel| Notice::Frozen { channel }),
                Stage::Refused => {
                    desk.news.tell_ended(name, |channel| Notice::Refused { channel, cause: cause() })
                }
                _ if ledger.outbox.fate == Fate::Ordered => desk.news.close_quietly(name),
                Stage::New | Stage::Open | Stage::Cooperating => {}
            }
        }
        if let Some(revocation) = ledger.outbox.revocation {
            desk.send_facts(*id, vec![Fact::Revocation(revocation)]);
        }
        desk.inbound.lock().follow(*id, ledger.outbox.holder.as_ref().map(|holder| &holder.commitment));
        preimages.extend(&ledger.outbox.preimages);
        if ledger.outbox.is_written_off() {
            let incoming = htlcs::hashes(ledger.outbox.htlcs(), Direction::Received);
            incoming.into_iter().for_each(|hash| desk.chain_scan.await_preimage(hash, None));
        }
    }
    // Every fact is on its way before the first step, which must wait for them all.
    desk.send_preimages(preimages);

    desk.from_before_start.get_or_init(|| by_ldk_id);
    ledgers.into_iter().for_each(|(id, ledger)| desk.insert(id, ledger));
    desk.resume_claims(claims, owed)
}

/// With both first commitments the channel may be funded, and only an old backup would lack it.
fn is_abandoned_opening(record: &Channel, outbox: &Outbox, is_current: bool) -> bool {
    record.current().is_some_and(|state| {
        let may_be_funded = state.holder.is_some() && !record.is_closing() && !is_current;
        outbox.holder.is_none() && behind::is_unused(state) && !may_be_funded
    })
}

fn is_behind(record: &Channel, outbox: &Outbox, has_proof: bool) -> bool {
    let has_lost_proof = record.is_in_doubt() && !has_proof;
    let is_proven = record.is_outdated() && outbox.holder_number() < Some(record.proven.revoked_count);
    let is_older = record.current().is_some_and(|state| behind::age_of(outbox, state) == Age::Behind);
    !outbox.is_written_off() && (is_proven || is_older || has_lost_proof)
}

/// Guards against what a backup can lack and still be level. Returns the prunes that such a backup has missed.
fn allow_for_a_backup(
    desk: &Desk,
    survey: &Survey,
    is_current: bool,
) -> Result<HashSet<ChannelId>, StartError> {
    let kept = || survey.channels.iter().filter(|(_, ledger)| !ledger.outbox.is_written_off());
    let pruned = || kept().filter(|(record, _)| record.pruned);
    let mut missed: HashSet<_> = pruned().map(|(record, _)| record.id.id).collect();
    missed.extend(&survey.unknown_tombstones);

    // An incoming HTLC leaves our commitment last. The peer's older ones also list payments that are over.
    let ours = kept().filter_map(|(record, _)| record.current()?.holder.as_ref());
    let incoming = htlcs::hashes(ours.flat_map(|ours| ours.commitment.htlcs.iter()), Direction::Received);
    // What becomes of one that is still offered, LDK hears from that peer. But another part may have been pruned.
    let open = kept().filter(|(record, _)| !record.is_closing() && missed.is_empty());
    let live = open.filter_map(|(record, _)| record.current()).flat_map(|state| state.live_htlcs());
    let offered = htlcs::hashes(live, Direction::Offered);
    let is_new = |hash: &PaymentHash| !is_current && incoming.contains(hash) && !offered.contains(hash);
    let paid = kept().flat_map(|(record, _)| record.preimages()).map(|preimage| preimage.hash());
    let earned = earned::carry_over(&desk.store, paid.filter(is_new).collect(), &incoming)
        .map_err(StartError::Store)?;
    if is_current && earned.is_empty() {
        return Ok(HashSet::new());
    }

    for state in kept().filter_map(|(record, _)| record.current()) {
        desk.earned.lock().insert(state.id.id, state.live_htlcs().copied(), &earned);
    }
    if !missed.is_empty() {
        desk.earned.lock().forbid_forwards(earned);
        desk.unknown_payments.lock().doubt_all_in_manager(&desk.store);
    }
    for hash in htlcs::hashes(pruned().flat_map(|(_, ledger)| ledger.outbox.htlcs()), Direction::Offered) {
        desk.unknown_payments.lock().insert(&desk.store, hash.0);
    }
    Ok(missed)
}

fn take_up(ledger: &mut Ledger, record: &Channel, state: &Arc<ChannelState>, is_current: bool) {
    ledger.past_htlcs = record.past_htlcs;
    ledger.is_closable = state.holder.is_some();
    ledger.params = Some(state.params.clone());
    ledger.stage = match &record.seal {
        _ if record.is_outdated() => Stage::Refused,
        None if ledger.outbox.is_written_off() => Stage::Refused,
        None => Stage::Open,
        Some(seal) if seal.intent.is_cooperative() => Stage::Cooperating,
        Some(_) => Stage::Frozen,
    };
    if ledger.outbox.fate == Fate::Ordered {
        ledger.close_wish = CloseWish::Applications;
    }
    if ledger.outbox.is_written_off() {
        // The node may yet learn a preimage for it.
        (ledger.outbox.holder, ledger.holder_is_unsaved) = (state.holder.clone(), false);
    } else if is_current {
        ledger.signed = behind::last_signed(&ledger.outbox, state);
    } else {
        (ledger.found, ledger.signed) = (Some(state.clone()), state.counterparty.last().cloned());
        ledger.age = behind::age_of(&ledger.outbox, state);
    }
    ledger.outbox.asked = ledger.outbox.asked.or(ledger.signed.as_deref().map(Asked::of));
}
