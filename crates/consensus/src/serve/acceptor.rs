//! Answering a writer: epochs, reads and updates.

use std::{cmp::Ordering, sync::Arc};

use channel::{ChannelName, ChannelState, Digest, Invalid, NodeId, Step, Update};
use quorum::{
    Answer, AttemptId, Change, Channel, Duties, Epoch, Fact, Position, Promises, Proposal, Refusal, Request,
    Stamp, next_state,
};
use signer::{Attempt, Receipt};

use crate::{
    core::Core,
    job::{self, ReplyTo, Unchecked, Verdict, Work},
    repair::fetcher::Want,
    tails::{displaced_tails, late_tails},
    trust::{proof_wait, suspicions},
};

/// False if the request names an epoch that is too far ahead for now.
pub(crate) fn may_raise_promise(core: &mut Core, node: NodeId, request: &Request) -> bool {
    let epoch = match request {
        Request::Promise(epoch) | Request::Announce(epoch) | Request::Read { epoch, .. } => *epoch,
        Request::PutValues { epoch, .. } | Request::ListValues { epoch, .. } => *epoch,
        Request::Veto { epoch, .. } | Request::Inquire(quorum::Inquiry::Received { epoch, .. }) => *epoch,
        Request::Update(proposal, _) => proposal.stamp.epoch,
        _ => return true,
    };
    let free = core.image.promises(node).promised.counter;
    core.epochs.entry(node).or_default().take(free, epoch, core.now)
}

pub(crate) fn promise(core: &mut Core, reply: ReplyTo, epoch: Epoch, announce: bool) {
    if !vouches_for_promise(core, reply) {
        return;
    }
    if raise_promise(core, reply.node, epoch) && announce {
        core.raise_promises(reply.node, Promises { promised: epoch, announced: epoch });
    }
    let Promises { promised, announced } = core.promises(reply.node);
    core.answer(reply, Answer::Epochs { promised, announced });
}

pub(crate) fn read(core: &mut Core, reply: ReplyTo, id: ChannelName, epoch: Epoch) {
    // The writer then shows the channel as undecided. A node that awaited the freeze would meet no peer with a proof.
    if core.trusted.channel(id) && proof_wait::holds_seal(core, &core.record(id)) {
        return core.answer_now(reply, Answer::Refused(Refusal::NoMajority));
    }
    match admit(core, reply, id, epoch) {
        // The writer would judge the node's next step by a state that is known to be old.
        Some(_) if suspicions::is_behind_on(core, id) => {
            core.answer_now(reply, Answer::Refused(Refusal::ClusterBehind))
        }
        Some(record) if record.unchecked_tail().is_some() => core.work(reply, Work::Tip(record)),
        Some(record) => core.answer(reply, job::tip(&core.signer, &record)),
        None => {}
    }
}

/// It is taken as an update after `tip` would be, and for the same reasons.
pub(crate) fn veto(core: &mut Core, reply: ReplyTo, id: ChannelName, epoch: Epoch, tip: Option<&Position>) {
    tip.into_iter().for_each(|tip| settle(core, id, &tip.receipt));
    let Some(record) = admit(core, reply, id, epoch) else { return };
    let saved_count = tip.map_or(0, |tip| tip.seq.saturating_add(1));
    let declined = if suspicions::is_behind_on(core, id) {
        Answer::Refused(Refusal::ClusterBehind)
    } else if core.disk.is_full {
        Answer::Refused(Refusal::Overloaded)
    } else if record.saved_count() < saved_count {
        core.lacking.push((None, Want::reaching(id, saved_count)));
        Answer::Behind
    } else if record.saved.as_ref().map(|saved| saved.digest) != tip.map(|tip| tip.digest) {
        Answer::Refused(Invalid::OutOfOrder.into())
    } else {
        if record.veto < Some(epoch) {
            core.commit(Change::Veto { channel: id, epoch });
        }
        return core.answer(reply, Answer::Vetoed);
    };
    core.answer_now(reply, declined);
}

pub(crate) fn accept(core: &mut Core, reply: ReplyTo, proposal: Proposal, duties: Duties) {
    let id = proposal.update.channel;
    if let Some(receipt) = &proposal.receipt {
        settle(core, id, receipt);
    }
    let Some(record) = admit(core, reply, id, proposal.stamp.epoch) else { return };
    let digest = proposal.update.digest();
    let (state, checked) = match hold(core, &record, &proposal, digest) {
        Ok(held) => held,
        Err(answer) => return core.answer_now(reply, *answer),
    };
    let attempt =
        Attempt { channel: id, update: digest, context: Digest::of(&(proposal.stamp, reply.vector)) };
    // Both answers are locked until a majority has flushed, so they need not wait for this flush.
    if duties.check {
        let unchecked = (!checked).then(|| left_to_check(&record, proposal.update));
        core.work_now(reply, Work::Check { attempt, state: state.clone(), unchecked });
    }
    if duties.sign {
        core.work_now(reply, Work::Sign(state));
    }
    if !proposal.is_trial {
        core.answer(reply, Answer::Accepted(core.signer.share(&attempt)));
    }
}

/// A certificate is true whoever holds it, so this needs no trust.
pub(crate) fn recall(core: &mut Core, reply: ReplyTo, id: ChannelName, step: Box<Step>) {
    let record = core.record(id);
    match record.frozen() {
        Some((state, _)) if state.includes(&step) => core.work(reply, Work::Recall { record, step }),
        None if !record.pruned => core.answer_now(reply, Answer::Behind),
        _ => core.answer(reply, Answer::Sealed),
    }
}

/// A receipt exists only for an update that three replicas flushed and one checked.
pub(crate) fn settle(core: &mut Core, id: ChannelName, receipt: &Receipt) {
    let tail = core.image.channels.get(&id).and_then(|record| record.tail.as_ref());
    if tail.is_some_and(|tail| core.signer.receipt(&tail.state) == *receipt) {
        core.commit(Change::Settle(id));
    }
}

/// The stamp of a tail that it has accepted, or would if it came again. A tail that was copied under a
/// higher promise, or after a seal, is no acceptance: a rival may have been told that it was not there.
pub(crate) fn accept_tail_again(core: &mut Core, id: ChannelName) -> Option<Stamp> {
    if suspicions::holds_updates(core, id) {
        return None;
    }
    let record =
        core.image.channels.get(&id).filter(|record| core.trusted.channel(id) && !record.is_closing());
    Some(record?.tail.as_ref()?.stamp)
        .filter(|stamp| raise_promise(core, id.node, stamp.epoch) || !core.late_tails.contains(id))
}

/// The writer's word is only a hint: the tail is dropped if it fails its check here too.
pub(crate) fn withdraw(core: &mut Core, reply: ReplyTo, id: ChannelName) {
    let record = core.record(id);
    if record.unchecked_tail().is_some() {
        core.work_now(reply, Work::Judge(record));
    }
}

pub(crate) fn judge(core: &mut Core, verdict: &Verdict) {
    if core.record(verdict.channel).unchecked_tail().is_some_and(|tail| tail.state.digest == verdict.tail) {
        core.commit(Change::Judge { channel: verdict.channel, valid: verdict.valid });
    }
}

/// A revocation that is already a fact has been checked against its point.
fn left_to_check(record: &Channel, mut update: Arc<Update>) -> Unchecked {
    if update.step.revocation.is_some_and(|revocation| record.facts.contains(&Fact::Revocation(revocation))) {
        Arc::make_mut(&mut update).step.revocation = None;
    }
    Unchecked { previous: record.saved.clone(), update }
}

/// Whether the epoch is now the one promised.
fn raise_promise(core: &mut Core, node: NodeId, epoch: Epoch) -> bool {
    let held = core.promises(node);
    if epoch > held.promised {
        late_tails::accept_those_still_promised(core, node);
        core.raise_promises(node, Promises { promised: epoch, ..held });
    }
    epoch >= held.promised
}

/// Answers `Doubted` if this replica may have forgotten a promise.
pub(crate) fn vouches_for_promise(core: &mut Core, reply: ReplyTo) -> bool {
    if !core.trusted.anything() {
        core.answer_now(reply, Answer::Doubted);
        return false;
    }
    true
}

/// Promises the epoch, or tells the writer that a higher one is promised.
pub(crate) fn follows_writer(core: &mut Core, reply: ReplyTo, epoch: Epoch) -> bool {
    if !raise_promise(core, reply.node, epoch) {
        core.answer(reply, core.superseded(reply.node));
        return false;
    }
    true
}

/// The channel's record, if this writer may touch it. Otherwise the writer is told why not.
fn admit(core: &mut Core, reply: ReplyTo, id: ChannelName, epoch: Epoch) -> Option<Arc<Channel>> {
    if !core.vouches_for(reply, id) || !follows_writer(core, reply, epoch) {
        return None;
    }
    let record = core.record(id);
    if record.is_closing() {
        // Until the freeze is over, its only seal may be on a disk that is about to be lost.
        let is_final = record.pruned || record.frozen().is_some();
        core.answer(reply, if is_final { Answer::Sealed } else { Answer::Behind });
        return None;
    }
    Some(record)
}

/// Makes sure that the replica holds the update. Returns its state, and whether that is known valid.
fn hold(
    core: &mut Core,
    record: &Channel,
    Proposal { update, expiry_delta, stamp, is_trial, .. }: &Proposal,
    digest: Digest,
) -> Result<(Arc<ChannelState>, bool), Box<Answer>> {
    match update.seq.cmp(&record.saved_count()) {
        // Copies would use up the room that is kept for freezes.
        Ordering::Greater if core.disk.is_full => Err(Answer::Behind.into()),
        Ordering::Greater => {
            core.lacking.push((None, Want::reaching(record.id, update.seq)));
            Err(Answer::Behind.into())
        }
        Ordering::Less => match &record.saved {
            Some(saved) if saved.digest == digest => {
                // No record counts this share, so the disk must show the update as saved.
                core.flush_receipts();
                Ok((saved.clone(), true))
            }
            _ => Err(core.superseded(record.id.node).into()),
        },
        // Not a refusal, which would let the writer offer a rival to a tail that other replicas hold.
        Ordering::Equal if suspicions::holds_updates(core, record.id) => Err(Answer::Behind.into()),
        Ordering::Equal if Some(stamp.epoch) < record.veto => Err(core.superseded(record.id.node).into()),
        Ordering::Equal => match &record.tail {
            Some(tail) if tail.stamp == *stamp && tail.state.digest == digest => {
                if !is_trial && !record.shares.is_last(AttemptId::of(*stamp, &core.vector())) {
                    core.commit(Change::AcceptAgain(record.id));
                }
                Ok((tail.state.clone(), tail.checked))
            }
            Some(tail) if tail.stamp >= *stamp => Err(core.superseded(record.id.node).into()),
            // Not a refusal that ends the update: replicas with room may hold it. A tail that is here
            // already may have been saved, and a later writer must be able to save it again.
            tail if (core.disk.is_full || core.disk.is_far_behind)
                && tail.as_ref().is_none_or(|tail| tail.state.digest != digest) =>
            {
                Err(Answer::Refused(Refusal::Overloaded).into())
            }
            // The same holds for this one.
            tail if proof_wait::holds_updates(core, record.id)
                && tail.as_ref().is_none_or(|tail| tail.state.digest != digest) =>
            {
                Err(Answer::Behind.into())
            }
            _ => {
                let state =
                    next_state(record, update, digest).map_err(|why| Answer::Refused(Refusal::from(why)))?;
                if *is_trial {
                    return Ok((state, false));
                }
                if record.tail_digest().is_some_and(|rival| rival != digest) {
                    displaced_tails::keep_shares(core, record.id);
                }
                if record.expiry_deltas.current != *expiry_delta {
                    core.commit(Change::ExpiryDelta { channel: record.id, blocks: *expiry_delta });
                }
                core.commit_with(
                    Change::Accept { update: update.clone(), stamp: *stamp },
                    Some(state.clone()),
                );
                Ok((state, false))
            }
        },
    }
}
