//! A replica's side of another's freeze: seal, accept a choice, keep the certificate.

use std::sync::Arc;

use channel::{ChannelName, ChannelState, Digest};
use quorum::{Address, Answer, Ballot, Change, Choice, Chosen, Have, Intent, Seal, Vector, replicas};
use signer::{Certificate, Motion};

use crate::{
    core::Core,
    job::ReplyTo,
    repair::source,
    trust::{proof_wait, suspicions},
};

/// Whether a full replica leaves a freeze to three others that can vote. Its reserve fits only the states that it held
/// when it filled. Once it has a seal, it must see the freeze through. A proposer can use only those that it hears.
pub(crate) fn stands_aside(core: &Core, id: ChannelName, asker: Address) -> bool {
    let proposers = replicas().filter(|one| match asker {
        Address::Replica(proposer) => *one == proposer,
        Address::Client(_) => *one != core.index,
    });
    core.is_spare(proposers, |peer| core.liveness.is_serving(peer, core.now))
        && core.record(id).seal.is_none()
}

pub(crate) fn seal(core: &mut Core, reply: ReplyTo, have: Have, ballot: Ballot, intent: Intent) {
    let id = have.summary.id;
    if stands_aside(core, id, reply.to) && have.summary.update_count() > core.summary(id).update_count() {
        return core.answer_now(reply, Answer::Behind);
    }
    if promise(core, reply, id, Seal { ballot, intent, choice: None }) {
        source::record(core, reply, have);
    }
}

pub(crate) fn choose(
    core: &mut Core,
    reply: ReplyTo,
    id: ChannelName,
    state: Option<Arc<ChannelState>>,
    is_saved: bool,
    ballot: Ballot,
    intent: Intent,
) {
    if stands_aside(core, id, reply.to) {
        return core.answer_now(reply, Answer::Behind);
    }
    let motion = motion(state.as_deref(), ballot, &reply.vector);
    let has_no_room_for = |state: &_| core.disk.is_full && core.record(id).states().all(|held| held != state);
    let state = match state {
        Some(state) if is_saved && has_no_room_for(&state) => Chosen::Named(state.digest),
        state => state.into(),
    };
    let choice = Some(Choice { ballot, state, certificate: None });
    if promise(core, reply, id, Seal { ballot, intent, choice }) {
        core.answer(reply, Answer::Vote(core.signer.vote(&motion)));
    }
}

pub(crate) fn choose_held(
    core: &mut Core,
    reply: ReplyTo,
    id: ChannelName,
    digest: Digest,
    ballot: Ballot,
    intent: Intent,
) {
    let record = core.record(id);
    match record.states().find(|state| Digest::of(state.as_ref()) == digest) {
        Some(state) => choose(core, reply, id, Some(state.clone()), false, ballot, intent),
        None => core.answer_now(reply, Answer::Behind),
    }
}

/// A replica that lacks the certified state gets both by catching up.
pub(crate) fn certify(core: &mut Core, channel: ChannelName, certificate: Certificate) {
    let record = core.record(channel);
    let uncertified =
        record.choice().filter(|choice| choice.certificate.is_none()).and_then(|choice| choice.state.whole());
    if uncertified.is_some_and(|state| core.signer.verify_certificate(&certificate, state).is_ok()) {
        core.commit(Change::Certify { channel, certificate });
    }
}

/// Votes under different ballots or vectors never add up to a certificate.
pub(crate) fn motion(state: Option<&ChannelState>, ballot: Ballot, vector: &Vector) -> Motion {
    Motion { state: state.map_or(Digest::NONE, Digest::of), context: Digest::of(&(ballot, vector)) }
}

/// Takes the seal unless a higher ballot is promised, and otherwise tells the asker why not.
fn promise(core: &mut Core, reply: ReplyTo, channel: ChannelName, seal: Seal) -> bool {
    if !core.vouches_for(reply, channel) {
        return false;
    }
    // A freeze is for ever, so none may happen at a state that returning stores would show to be old.
    if suspicions::holds_closes(core, channel.node) {
        core.answer_now(reply, Answer::Behind);
        return false;
    }
    let record = core.record(channel);
    let promised = record.seal.as_ref().map(|seal| seal.ballot).unwrap_or_default();
    // A tombstone has forgotten what it accepted, so it must never vote again.
    if record.pruned || promised > seal.ballot {
        core.answer(reply, Answer::Outbid(promised));
        return false;
    }
    // A client that asks again must not cost a slow disk another flush. The answer still waits for the first.
    let is_repeat = record.frozen().is_some()
        && record
            .seal
            .as_ref()
            .is_some_and(|held| held.ballot == seal.ballot && held.intent.covers(seal.intent));
    if !is_repeat {
        // So no store has the certificate of a spent channel without knowing that our commitment must wait.
        proof_wait::hold(core, &record, seal.intent);
        core.commit(Change::Seal { channel, seal });
    }
    true
}
