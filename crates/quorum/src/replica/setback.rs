//! What a replica does when it is shown a state that it lacks. BOLT 2 and BOLT 5 forbid a node that is shown to be
//! behind to publish its commitment.
//!
//! It may merely lag, so a proof first raises a *suspicion*, which a look at three trusted replicas settles. They
//! hold everything saved, unless the cluster has lost data. That is a [`Setback`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use channel::{ChannelId, ChannelState};

use super::{
    core::Core,
    merge::Merge,
    rounds::{Phase, Purpose, Rounds},
};
use crate::{
    Action, Answer, Change, Channel, Event, MAJORITY, Meta, Notice, Proof, Proven, RecordId, Refusal,
    Request, Scope, Setback, Time, Verdict, job::ReplyTo, proof::MAX_PROOFS,
};

/// Past this a proof is not kept, and its sender asks again.
const MAX_SUSPICIONS: usize = 1024;
/// A replica that was paused meets a later receipt in every update. It checks a sample, which leaves room for the rest.
const MAX_FROM_UPDATES: usize = 64;
/// Few enough that closes and penalties do not queue behind them.
const MAX_LOOKS: usize = 16;
/// Many times what fetching one channel takes, so a replica that only missed an update makes no look.
const TIME_TO_CATCH_UP: Duration = Duration::from_millis(100);

/// The proofs that this replica's records do not reach, and that no look has settled yet.
#[derive(Default)]
pub(super) struct Suspicions(BTreeMap<ChannelId, Suspicion>);

struct Suspicion {
    proven: Proven,
    /// The node showed it on purpose, as it does after a blackout. That is rare enough to hold every close.
    is_shown: bool,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Due(Time),
    /// A look says nothing about a proof that came after it began.
    LookingFor(Proven),
}

impl Suspicions {
    fn raise(&mut self, id: ChannelId, proven: Proven, is_shown: bool, due: Time) {
        let most = if is_shown { MAX_SUSPICIONS } else { MAX_FROM_UPDATES };
        if self.0.len() < most || self.0.contains_key(&id) {
            let held = self.0.entry(id).or_insert(Suspicion { proven, is_shown, stage: Stage::Due(due) });
            (held.proven, held.is_shown) = (held.proven.merged(proven), held.is_shown || is_shown);
        }
    }
}

/// Whether this replica gives no vote on any freeze for now.
pub(super) fn holds_closes(core: &Core) -> bool {
    is_open(core) || core.suspicions.0.values().any(|suspicion| suspicion.is_shown)
}

pub(super) fn is_open(core: &Core) -> bool {
    core.image.meta.setback.is_some_and(|setback| setback.is_open())
}

pub(super) fn has_returned(core: &Core, replica: u8) -> bool {
    core.image.meta.setback.is_some_and(|setback| setback.is_open() && setback.returned.contains(replica))
}

/// Whether a proof that is not settled yet speaks against freezing the channel at this state.
pub(super) fn suspects(core: &Core, id: ChannelId, state: Option<&ChannelState>) -> bool {
    core.suspicions.0.get(&id).is_some_and(|suspicion| !suspicion.proven.is_reached_by(state))
}

/// Whether the channel may have come further than this store shows.
pub(super) fn is_behind_on(core: &Core, id: ChannelId) -> bool {
    is_open(core) || core.image.channels.get(&id).is_some_and(|record| record.is_outdated())
}

/// Whether this replica gives no share for a new update of the channel. Counts order only one history, so an update
/// on top of an old state would start a second.
pub(super) fn holds_updates(core: &Core, id: ChannelId) -> bool {
    is_behind_on(core, id) || core.suspicions.0.get(&id).is_some_and(|suspicion| suspicion.is_shown)
}

/// For the receipt in an update that is further ahead than this replica.
pub(super) fn note_receipt(core: &mut Core, proof: Proof) {
    let (id, proven) = proof.claim();
    let kept = core.record(id).proven;
    if kept.merged(proven) != kept && proof.is_genuine(&core.signer) {
        core.suspicions.raise(id, proven, false, core.now + TIME_TO_CATCH_UP);
    }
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
    let record = core.record(id);
    if record.reaches(proven) {
        return Some(Verdict::Current);
    }
    if record.proven.merged(proven) == record.proven {
        return Some(Verdict::Behind);
    }
    core.suspicions.raise(id, proven, true, core.now);
    None
}

/// Drops the suspicions that catching up has answered, and looks into those that are due.
pub(super) fn start_looks(core: &mut Core, rounds: &mut Rounds) {
    let Core { suspicions, image, .. } = core;
    suspicions.0.retain(|id, suspicion| {
        matches!(suspicion.stage, Stage::LookingFor(_))
            || !image.channels.get(id).is_some_and(|record| record.reaches(suspicion.proven))
    });
    let may_look = core.trusted.anything();
    let all = &mut core.suspicions.0;
    let looking = all.values().filter(|suspicion| matches!(suspicion.stage, Stage::LookingFor(_))).count();
    let due =
        all.iter_mut().filter(|(_, one)| may_look && matches!(one.stage, Stage::Due(at) if at <= core.now));
    for (id, suspicion) in due.take(MAX_LOOKS - looking) {
        suspicion.stage = Stage::LookingFor(suspicion.proven);
        rounds.queue(*id, Purpose::Suspicion, Phase::Look { trusted_only: true });
    }
}

/// `view` is that of three trusted replicas, or `None` if they did not answer. Returns an alarm if they lack the state.
pub(super) fn looked(core: &mut Core, id: ChannelId, view: Option<&Channel>) -> Option<Event> {
    let suspicion = core.suspicions.0.get_mut(&id)?;
    let Stage::LookingFor(proven) = suspicion.stage else { return None };
    suspicion.stage = Stage::Due(core.now + TIME_TO_CATCH_UP);
    let view = view?;
    if suspicion.proven == proven {
        core.suspicions.0.remove(&id);
    }
    if view.reaches(proven) {
        return None;
    }
    let known = core.image.meta.setback;
    if !known.is_some_and(|setback| setback.explains(&core.vector())) {
        let (number, (returned, recovered)) = (known.map_or(0, |last| last.number) + 1, Default::default());
        keep(core, Setback { number, channel: id, proven, returned, recovered, accepted_under: None });
    }
    // The channel keeps its proof for ever, whatever the operator decides about the others.
    let record = Arc::new(Channel { proven, ..Channel::empty(id) });
    core.commit(Change::Merge { record, history: Vec::new() });
    let text = format!(
        "Channel {id} is proven to have had a later state than the cluster holds, so our commitment is revoked. \
         Ask the peer to force-close."
    );
    Some(Event::Alarm { channel: Some(id), text })
}

/// Takes in what a peer knows.
pub(super) fn merge(core: &mut Core, theirs: Setback) {
    let known = core.image.meta.setback;
    let mut merged = known.map_or(theirs, |mine| mine.merged(theirs));
    // A store that has only just started has copied nothing yet, so it brought the state with it.
    let is_news = known.is_none_or(|mine| mine.number < theirs.number);
    let is_fresh = core.started_whole && !core.trusted.anything();
    // The last update before a blackout is mostly an unchecked tail.
    let record = core.record(theirs.channel);
    let has_state = record.pruned || record.states().any(|state| theirs.proven.is_reached_by(Some(state)));
    if is_news && is_fresh && has_state {
        merged.returned.insert(core.index);
    }
    keep(core, merged);
}

/// A peer repeats an open setback with every ping, until somebody tells it how that has ended.
pub(super) fn hear(core: &mut Core, peer: u8, theirs: Setback) {
    merge(core, theirs);
    if let Some(mine) = core.image.meta.setback.filter(|mine| *mine != theirs) {
        core.ask_after_flush(peer, 0, Request::Setback(Box::new(mine)));
    }
}

pub(super) fn repeat_if_open(core: &mut Core) {
    if let Some(setback) = core.image.meta.setback.filter(Setback::is_open) {
        core.peers().for_each(|peer| core.ask(peer, 0, Request::Setback(Box::new(setback))));
    }
}

/// The operator's word that the lost stores will not return.
pub(super) fn accept(core: &mut Core, number: u32) {
    if let Some(open) =
        core.image.meta.setback.filter(|setback| setback.number == number && setback.is_open())
    {
        keep(core, Setback { accepted_under: Some((&core.vector()).into()), ..open });
    }
}

fn keep(core: &mut Core, setback: Setback) {
    if core.image.meta.setback != Some(setback) {
        let was_open = is_open(core);
        let mut meta = Meta { setback: Some(setback), ..core.image.meta };
        if was_open != setback.is_open() {
            // What the writer remembers of each channel is void, and returning stores know of later epochs.
            meta.promised = meta.promised.leap();
        }
        core.commit(Change::Meta(meta));
        if was_open != setback.is_open() {
            tell_watcher(core);
            repeat_if_open(core);
        }
    }
}

pub(super) fn tell_watcher(core: &mut Core) {
    core.effects.now.push(Action::Notify(Notice::ClusterBehind(is_open(core))));
}

/// Copying every page from three stores that have returned. They meet every majority that saved an update before
/// the loss, so the setback ends once three replicas have done this.
#[derive(Default)]
pub(super) struct Recovery {
    sweep: Option<(u32, Merge)>,
}

impl Recovery {
    pub fn page(&mut self) -> Option<&mut Merge> {
        self.sweep.as_mut().map(|(_, page)| page)
    }

    pub fn copy(&mut self, core: &mut Core) {
        let me = core.index;
        let is_due = |setback: &Setback| {
            setback.is_open() && setback.returned.len() >= MAJORITY && !setback.recovered.contains(me)
        };
        let may_copy = core.trusted.everything() && !core.disk.is_full;
        let Some(mut setback) = core.image.meta.setback.filter(|setback| may_copy && is_due(setback)) else {
            self.sweep = None;
            return;
        };
        self.sweep.take_if(|(number, _)| *number != setback.number);
        let first = || (setback.number, Merge::new(core, Scope::From(RecordId::default())));
        let (_, page) = self.sweep.get_or_insert_with(first);
        let has_three = |page: &Merge| {
            let stores = page.pages().filter(|(_, page)| !page.blank).map(|(peer, _)| peer).chain([me]);
            stores.filter(|store| setback.returned.contains(*store)).count() >= MAJORITY
        };
        if page.sweep(core, has_three) {
            setback.recovered.insert(me);
            keep(core, setback);
        }
    }
}
