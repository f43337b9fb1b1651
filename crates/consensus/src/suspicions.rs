//! Weighing a proof of a state that this replica lacks. It may merely lag, so the proof first raises a *suspicion*,
//! which a look at three trusted replicas settles. They hold everything saved, unless the cluster has lost data.

use std::{collections::BTreeMap, time::Duration};

use channel::ChannelName;
use quorum::{Answer, Channel, Event, MAX_PROOFS, Proof, Proven, Refusal, Time, Verdict};

use super::{
    core::Core,
    forks,
    rounds::{Phase, Purpose, Rounds},
    tripwire,
};
use crate::{Replica, job::ReplyTo};

/// Past this a proof is not kept, and its sender asks again.
const MAX_SUSPICIONS: usize = 1024;
/// Few enough that closes and penalties do not queue behind them.
const MAX_LOOKS: usize = 16;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// The proofs that this replica's records do not reach, and that no look has settled yet.
#[derive(Default)]
pub(super) struct Suspicions(BTreeMap<ChannelName, Suspicion>);

struct Suspicion {
    proven: Proven,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Due(Time),
    /// A look says nothing about a proof that came after it began.
    LookingFor(Proven),
}

impl Suspicions {
    fn raise(&mut self, id: ChannelName, proven: Proven, now: Time) {
        if self.0.len() < MAX_SUSPICIONS || self.0.contains_key(&id) {
            let held = self.0.entry(id).or_insert(Suspicion { proven, stage: Stage::Due(now) });
            held.proven = held.proven.merged(proven);
        }
    }
}

/// Whether this replica gives no vote on any freeze for now.
pub(super) fn holds_closes(core: &Core) -> bool {
    !core.suspicions.0.is_empty() || !core.census.unexplained.is_empty()
}

/// Whether the channel is proven to have come further than this store shows.
pub(super) fn is_behind_on(core: &Core, id: ChannelName) -> bool {
    core.image.channels.get(&id).is_some_and(|record| record.is_outdated())
}

/// Whether this replica gives no share for a new update of the channel. Counts order only one history, so an update
/// on top of an old state would start a second.
pub(super) fn holds_updates(core: &Core, id: ChannelName) -> bool {
    is_behind_on(core, id) || core.suspicions.0.contains_key(&id)
}

/// Answers with the gravest verdict, or has the node ask again until each proof is settled.
pub(super) fn prove(core: &mut Core, reply: ReplyTo, proofs: &[Proof]) {
    if proofs.len() > MAX_PROOFS {
        let why = format!("{} proofs in one request, and the limit is {MAX_PROOFS}", proofs.len());
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    let verdicts: Vec<_> = proofs.iter().map(|proof| weigh(core, proof)).collect();
    match verdicts.into_iter().try_fold(Verdict::Current, |gravest, verdict| Some(gravest.max(verdict?))) {
        Some(verdict) => core.answer(reply, Answer::Verdict(verdict)),
        None => core.answer_now(reply, Answer::Behind),
    }
}

fn weigh(core: &mut Core, proof: &Proof) -> Option<Verdict> {
    if !proof.is_genuine(&core.signer) {
        return Some(Verdict::NotOurs);
    }
    let (id, proven) = proof.claim();
    if core.record(id).reaches(proven) {
        return Some(Verdict::Current);
    }
    // No look can be made any more, and the stores that return must answer for this proof too.
    if tripwire::is_behind(core) {
        forks::keep_proven(core, id, proven);
    }
    if core.record(id).proven.covers(proven) {
        return Some(Verdict::Behind);
    }
    core.suspicions.raise(id, proven, core.now);
    None
}

/// Drops the suspicions that catching up has answered, and looks into those that are due.
pub(super) fn start_looks(core: &mut Core, rounds: &mut Rounds) {
    // A proof that came in a peer's record counts like any other.
    if let Some(&id) = core.census.unexplained.first() {
        core.suspicions.raise(id, core.record(id).proven, core.now);
    }
    let Core { suspicions: Suspicions(all), image, .. } = core;
    all.retain(|id, suspicion| {
        matches!(suspicion.stage, Stage::LookingFor(_))
            || !image.channels.get(id).is_some_and(|record| record.reaches(suspicion.proven))
    });
    let may_look = core.trusted.anything();
    let looking = all.values().filter(|suspicion| matches!(suspicion.stage, Stage::LookingFor(_))).count();
    let due =
        all.iter_mut().filter(|(_, one)| may_look && matches!(one.stage, Stage::Due(at) if at <= core.now));
    for (id, suspicion) in due.take(MAX_LOOKS - looking) {
        suspicion.stage = Stage::LookingFor(suspicion.proven);
        rounds.queue(*id, Purpose::Suspicion, Phase::Look { trusted_only: true });
    }
}

impl Replica {
    /// `view` is that of three trusted replicas, or `None` if they did not answer.
    pub(super) fn settle_suspicion(&mut self, id: ChannelName, view: Option<Channel>) {
        let core = &mut self.core;
        let Some(suspicion) = core.suspicions.0.get_mut(&id) else { return };
        let Stage::LookingFor(proven) = suspicion.stage else { return };
        suspicion.stage = Stage::Due(core.now + LOOK_AGAIN_AFTER);
        let Some(view) = view else { return };
        if suspicion.proven == proven {
            core.suspicions.0.remove(&id);
        }
        let is_explained = view.explains(proven) || core.image.meta.setback.may_have_lost(&view);
        // A full disk copies no state, and must not hold its votes for ever over a proof that it has kept.
        if is_explained && (!view.reaches(proven) || core.census.unexplained.contains(&id)) {
            forks::keep_explained(core, id, proven);
        }
        if view.reaches(proven) {
            return;
        }
        if !is_explained {
            self.confirm_loss(id, proven);
        }
        let text = format!(
            "Channel {id} is proven to have had a later state than the cluster holds, so our commitment is revoked. \
             Ask the peer to force-close."
        );
        self.events.push(Event::Alarm { channel: Some(id), text });
    }
}
