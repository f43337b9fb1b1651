//! Weighing a proof of a state that this replica lacks. It may merely lag, so the proof first raises a *suspicion*,
//! which a look at three trusted replicas settles. They hold everything saved, unless the cluster has lost data.

use std::{collections::BTreeMap, time::Duration};

use channel::{ChannelName, NodeId};
use quorum::{
    Answer, Channel, Doubt, Event, Fact, MAX_PROOFS, PROOF_WAIT, Proof, Proven, Refusal, Time, Verdict,
};

use crate::{
    Replica,
    close::rounds::{Phase, Purpose, Rounds},
    core::Core,
    job::ReplyTo,
    serve::facts,
    trust::{forks, tripwire},
};

/// Past this only a node's first proof is kept. The sender of any other asks again.
const MAX_SUSPICIONS: usize = 1024;
/// Few enough that closes and penalties do not queue behind them.
const MAX_LOOKS: usize = 16;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A node can make any replica lag, and then prove that to it. So it may hold others' closes in vain only this often.
const DISCREDIT: Duration = Duration::from_secs(10);

/// The proofs that this replica's records do not reach, and that no look has settled yet.
#[derive(Default)]
pub(crate) struct Suspicions {
    open: BTreeMap<ChannelName, Suspicion>,
    /// The nodes of which one has come to nothing.
    discredited_until: BTreeMap<NodeId, Time>,
    /// Until then no discredit counts. A store that has just rejoined may be an old image, which honest proofs find lagging.
    wary_until: Time,
}

struct Suspicion {
    proven: Proven,
    /// The number of a commitment that the chain shows with our signature.
    signed: Option<u64>,
    stage: Stage,
    holds: Holds,
    /// The last check that asked. A full disk copies no state, so only the look can answer it.
    asker: Option<(ReplyTo, Proven)>,
}

/// Whose closes wait for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holds {
    EveryNode,
    OwnNode,
}

#[derive(Clone, Copy)]
enum Stage {
    Due(Time),
    /// A look says nothing about a proof that came after it began.
    LookingFor(Proven, Option<u64>),
}

impl Suspicions {
    fn raise(&mut self, id: ChannelName, proven: Proven, now: Time) {
        let is_first = self.open.range(id.node.channels()).next().is_none();
        if self.open.len() < MAX_SUSPICIONS || is_first || self.open.contains_key(&id) {
            let is_discredited = self.discredited_until.get(&id.node).is_some_and(|until| now < *until);
            let holds = if is_discredited { Holds::OwnNode } else { Holds::EveryNode };
            let new = Suspicion { proven, signed: None, stage: Stage::Due(now), holds, asker: None };
            let held = self.open.entry(id).or_insert(new);
            held.proven = held.proven.merged(proven);
        }
    }
}

/// Whether this replica gives no vote on any freeze of that node's for now.
pub(crate) fn holds_closes(core: &Core, node: NodeId) -> bool {
    let is_wary = core.now < core.suspicions.wary_until;
    core.suspicions.open.iter().any(|(id, one)| is_wary || one.holds == Holds::EveryNode || id.node == node)
        || !core.census.unexplained.is_empty()
}

/// Whether the channel is proven to have come further than this store shows.
pub(crate) fn is_behind_on(core: &Core, id: ChannelName) -> bool {
    core.image.channels.get(&id).is_some_and(|record| record.is_below_proof())
}

/// Whether this replica gives no share for a new update of the channel. Counts order only one history, so an update
/// on top of an old state would start a second.
pub(crate) fn holds_updates(core: &Core, id: ChannelName) -> bool {
    is_behind_on(core, id) || core.suspicions.open.contains_key(&id)
}

/// Answers with the gravest verdict, or has the node ask again until each proof is settled.
pub(crate) fn prove(core: &mut Core, reply: ReplyTo, proofs: &[Proof]) {
    if proofs.len() > MAX_PROOFS {
        let why = format!("{} proofs in one request, and the limit is {MAX_PROOFS}", proofs.len());
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    let verdicts: Vec<_> = proofs.iter().map(|proof| weigh(core, proof)).collect();
    match verdicts.into_iter().try_fold(Verdict::Current, |gravest, verdict| Some(gravest.max(verdict?))) {
        Some(verdict) => core.answer(reply, Answer::Verdict(verdict)),
        None => {
            if let [proof] = proofs
                && let (id, proven) = proof.claim()
                && let Some(suspicion) = core.suspicions.open.get_mut(&id)
            {
                suspicion.asker = Some((reply, proven));
            }
            core.answer_now(reply, Answer::Behind)
        }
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
    // No look can be made any more.
    if tripwire::has_tripped(core) {
        forks::keep_proven(core, id, proven);
    }
    if core.record(id).proven.covers(proven) {
        return Some(Verdict::Behind);
    }
    core.suspicions.raise(id, proven, core.now);
    None
}

/// Drops the suspicions that catching up has answered, and looks into those that are due.
pub(crate) fn start_looks(core: &mut Core, rounds: &mut Rounds) {
    let is_new = core.census.all.channels() == 0 && core.suspicions.open.is_empty();
    if !core.trusted.every_channel() && !is_new {
        core.suspicions.wary_until = core.now + PROOF_WAIT;
    }
    // A proof that came in a peer's record counts like any other.
    if let Some(&id) = core.census.unexplained.first() {
        core.suspicions.raise(id, core.record(id).proven, core.now);
    }
    let Core { suspicions: Suspicions { open: all, discredited_until, .. }, image, now, .. } = core;
    let is_answered = |id: &ChannelName, suspicion: &mut Suspicion| {
        matches!(suspicion.stage, Stage::Due(_))
            && image
                .channels
                .get(id)
                .is_some_and(|record| record.reaches(suspicion.proven) && !lacks(record, suspicion.signed))
    };
    discredited_until.extend(all.extract_if(.., is_answered).map(|(id, _)| (id.node, *now + DISCREDIT)));
    let may_look = core.trusted.anything();
    let looking = all.values().filter(|suspicion| matches!(suspicion.stage, Stage::LookingFor(..))).count();
    let mut due = Vec::from_iter(all.iter_mut().filter_map(|(id, one)| match one.stage {
        Stage::Due(at) if may_look && at <= core.now => Some((at, id, one)),
        _ => None,
    }));
    due.sort_by_key(|(at, _, one)| (one.holds, *at));
    for (_, id, suspicion) in due.into_iter().take(MAX_LOOKS - looking) {
        suspicion.stage = Stage::LookingFor(suspicion.proven, suspicion.signed);
        rounds.queue(*id, Purpose::Suspicion, Phase::Look { trusted_only: true });
    }
}

/// A doubt that has been raised or lifted has settled it, and so has a loss that release 0.4.0 accepted.
fn lacks(record: &Channel, signed: Option<u64>) -> bool {
    signed.is_some_and(|number| record.lacks_commitment(number))
        && !record.is_from_before_an_accepted_loss()
        && !record.facts.iter().any(|fact| matches!(fact, Fact::Doubt(_)))
}

/// No store trips. A node can get such a signature and have its tail dropped, and must not stop the others with it.
fn doubt_node(core: &mut Core, node: NodeId) {
    let open = core.image.channels.values().filter(|record| record.id.node == node && !record.pruned);
    for id in Vec::from_iter(open.map(|record| record.id)) {
        facts::keep(core, id, vec![Fact::Doubt(Doubt::Raised)]);
    }
}

impl Replica {
    /// For a commitment on the chain whose signature of ours the watcher has verified. No peer greets on that channel.
    pub fn weigh_commitment(&mut self, id: ChannelName, number: u64) {
        let core = &mut self.core;
        if lacks(&core.record(id), Some(number)) && !tripwire::has_tripped(core) {
            core.suspicions.raise(id, Proven::default(), core.now);
            core.suspicions.open.entry(id).and_modify(|suspicion| suspicion.signed = Some(number));
        }
    }

    /// `view` is that of three trusted replicas, or `None` if they did not answer.
    pub(crate) fn settle_suspicion(&mut self, id: ChannelName, view: Option<Channel>) {
        let core = &mut self.core;
        let Some(suspicion) = core.suspicions.open.get_mut(&id) else { return };
        let Stage::LookingFor(proven, signed) = suspicion.stage else { return };
        suspicion.stage = Stage::Due(core.now + LOOK_AGAIN_AFTER);
        let Some(view) = view else { return };
        let asker = suspicion.asker.take();
        let is_explained = view.explains(proven) || core.image.meta.setback.may_have_lost(&view);
        if is_explained {
            suspicion.holds = Holds::OwnNode;
            core.suspicions.discredited_until.insert(id.node, core.now + DISCREDIT);
        }
        if (suspicion.proven, suspicion.signed) == (proven, signed) {
            core.suspicions.open.remove(&id);
        }
        if lacks(&view, signed) {
            doubt_node(core, id.node);
            let text = format!(
                "Channel {id} has closed at a commitment that we have signed and the cluster lacks. The machines may \
                 have been rolled back, so every channel of its node is in doubt. Stop that node."
            );
            self.events.push(Event::Alarm { channel: Some(id), text });
        }
        // A full disk copies no state, and must not hold its votes for ever over a proof that it has kept.
        if is_explained && (!view.reaches(proven) || core.census.unexplained.contains(&id)) {
            forks::keep_explained(core, id, proven);
        }
        if let Some((reply, _)) = asker.filter(|(_, shown)| core.disk.is_full && view.reaches(*shown)) {
            core.answer(reply, Answer::Verdict(Verdict::Current));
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
