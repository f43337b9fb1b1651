//! What a replica does when it is shown a state that it lacks. BOLT 2 and BOLT 5 forbid a node that is shown to be
//! behind to publish its commitment.
//!
//! It may merely lag, so a proof first raises a *suspicion*, which a look at three trusted replicas settles. They
//! hold everything saved, unless the cluster has lost data. That is a [`Setback`].

use std::{collections::BTreeMap, time::Duration};

use channel::{ChannelId, ChannelState};

use super::{
    core::Core,
    forks,
    merge::Merge,
    rounds::{Phase, Purpose, Rounds},
};
use crate::{
    Action, Answer, Change, Channel, Epoch, Event, MAJORITY, Meta, Notice, Page, Proof, Proven, RecordId,
    Refusal, Request, Scope, Setback, Time, Verdict, job::ReplyTo, proof::MAX_PROOFS,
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
pub(super) struct Suspicions {
    open: BTreeMap<ChannelId, Suspicion>,
    /// The last writer that said that it shows no bare receipt.
    exact_writer: Option<Epoch>,
    /// What trusted peers have told of setbacks since this replica was last doubted.
    vouched: Option<Setback>,
}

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
        if self.open.len() < most || self.open.contains_key(&id) {
            let held = self.open.entry(id).or_insert(Suspicion { proven, is_shown, stage: Stage::Due(due) });
            (held.proven, held.is_shown) = (held.proven.merged(proven), held.is_shown || is_shown);
        }
    }
}

/// Whether this replica gives no vote on any freeze for now.
pub(super) fn holds_closes(core: &Core) -> bool {
    is_open(core) || core.suspicions.open.values().any(|suspicion| suspicion.is_shown)
}

pub(super) fn is_open(core: &Core) -> bool {
    core.image.meta.setback.is_some_and(|setback| setback.is_open())
}

pub(super) fn has_returned(core: &Core, replica: u8) -> bool {
    core.image.meta.setback.is_some_and(|setback| setback.is_open() && setback.returned.contains(replica))
}

/// A new name starts the count again. A store that is still copying has returned all the same, or it could never finish.
pub(super) fn is_returning(core: &Core) -> bool {
    has_returned(core, core.index) || (core.was_counted_as_returned && is_open(core))
}

/// Whether the page is from a store that has yet to hear of the last setback, and so may be back from a lost history.
pub(super) fn is_unaware(core: &Core, page: &Page) -> bool {
    let theirs = page.setback.as_ref().map(|setback| setback.name());
    page.doubted && core.image.meta.setback.is_some_and(|mine| Some(mine.name()) != theirs)
}

/// A store calls itself lost only once it has heard of the last setback. Until then its page may be from one that is
/// back in place of a stand-in, or from a copy that was made during an earlier setback.
pub(super) fn has_yet_to_own_up(core: &Core, page: &Page) -> bool {
    let both = core.image.meta.setback.zip(page.setback.as_deref());
    is_unaware(core, page) && (is_open(core) || both.is_some_and(|(mine, theirs)| mine.has_outlived(theirs)))
}

/// Whether a proof that is not settled yet speaks against freezing the channel at this state.
pub(super) fn suspects(core: &Core, id: ChannelId, state: Option<&ChannelState>) -> bool {
    core.suspicions.open.get(&id).is_some_and(|suspicion| !suspicion.proven.is_reached_by(state))
}

/// Whether the channel may have come further than this store shows.
pub(super) fn is_behind_on(core: &Core, id: ChannelId) -> bool {
    is_open(core) || core.image.channels.get(&id).is_some_and(|record| record.is_outdated())
}

/// Whether this replica gives no share for a new update of the channel. Counts order only one history, so an update
/// on top of an old state would start a second.
pub(super) fn holds_updates(core: &Core, id: ChannelId) -> bool {
    is_behind_on(core, id) || core.suspicions.open.get(&id).is_some_and(|suspicion| suspicion.is_shown)
}

/// A bare receipt may be another channel's, so it counts only while the node may have nothing better to show.
fn is_believed(core: &Core, proof: &Proof) -> bool {
    let is_exact =
        core.suspicions.exact_writer.is_some_and(|exact| exact.random == core.newest_writer().random);
    !(is_exact && matches!(proof, Proof::Receipt { .. })) && proof.is_genuine(&core.signer)
}

/// For the receipt in an update that is further ahead than this replica.
pub(super) fn note_receipt(core: &mut Core, proof: Proof) {
    let (id, proven) = proof.claim();
    let kept = core.record(id).proven;
    if kept.merged(proven) != kept && is_believed(core, &proof) {
        core.suspicions.raise(id, proven, false, core.now + TIME_TO_CATCH_UP);
    }
}

/// Answers with the gravest verdict, or has the node ask again until each proof is settled.
pub(super) fn prove(core: &mut Core, reply: ReplyTo, writer: Option<Epoch>, proofs: &[Proof]) {
    if proofs.is_empty() {
        core.suspicions.exact_writer = core.suspicions.exact_writer.max(writer);
    }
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
    if !is_believed(core, proof) {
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
    suspicions.open.retain(|id, suspicion| {
        matches!(suspicion.stage, Stage::LookingFor(_))
            || !image.channels.get(id).is_some_and(|record| record.reaches(suspicion.proven))
    });
    let may_look = core.trusted.anything();
    let all = &mut core.suspicions.open;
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
    let suspicion = core.suspicions.open.get_mut(&id)?;
    let Stage::LookingFor(proven) = suspicion.stage else { return None };
    suspicion.stage = Stage::Due(core.now + TIME_TO_CATCH_UP);
    let view = view?;
    if suspicion.proven == proven {
        core.suspicions.open.remove(&id);
    }
    if view.reaches(proven) {
        return None;
    }
    let known = core.image.meta.setback;
    // A channel with two histories falls short of its proofs, though the cluster has all that there is.
    let is_of_a_fork = (view.is_forked() && view.proven.merged(proven) == view.proven) || holds(view, proven);
    if !is_of_a_fork && !known.is_some_and(|setback| setback.explains(&core.vector())) {
        begin(core, id, proven);
    }
    forks::keep_proven(core, id, proven);
    let text = format!(
        "Channel {id} is proven to have had a later state than the cluster holds, so our commitment is revoked. \
         Ask the peer to force-close."
    );
    Some(Event::Alarm { channel: Some(id), text })
}

fn begin(core: &mut Core, id: ChannelId, proven: Proven) {
    keep(core, Setback::after(core.image.meta.setback, &core.vector(), id, proven));
}

/// Puts a setback that is open under a new name, with no store counted as returned.
pub(super) fn begin_again(core: &mut Core) {
    if let Some(setback) = core.image.meta.setback.filter(Setback::is_open) {
        begin(core, setback.channel, setback.proven);
    }
}

/// A doubted store may be an old copy from a setback that has ended, so it has no say with a trusted replica.
pub(super) fn hear_page(core: &mut Core, page: &Page) {
    match page.setback.as_deref() {
        Some(&theirs) if !page.doubted => merge_vouched(core, theirs),
        Some(&theirs) if !core.trusted.anything() || is_open(core) => merge(core, theirs),
        _ => {}
    }
}

fn merge_vouched(core: &mut Core, theirs: Setback) {
    let vouched = &mut core.suspicions.vouched;
    *vouched = Some(vouched.map_or(theirs, |known| known.merged(theirs)));
    merge(core, theirs);
}

pub(super) fn forget_vouched(core: &mut Core) {
    core.suspicions.vouched = None;
}

/// For a replica that is about to be trusted on the word of three trusted peers. If they know of no open setback, its
/// own came from an old store. The proof is weighed again all the same, in case they had only not heard of it.
pub(super) fn drop_unless_vouched(core: &mut Core) {
    let vouched = core.suspicions.vouched;
    let Some(own) = core.image.meta.setback.filter(Setback::is_open) else { return };
    if vouched.is_some_and(|theirs| theirs.is_open()) {
        return;
    }
    core.commit(Change::Meta(Meta { setback: vouched, ..core.image.meta }));
    tell_watcher(core);
    if !has_accepted_a_loss(core) {
        core.suspicions.raise(own.channel, own.proven, true, core.now);
    }
}

/// Takes in what a peer knows.
fn merge(core: &mut Core, theirs: Setback) {
    let known = core.image.meta.setback;
    let mut merged = known.map_or(theirs, |mine| mine.merged(theirs));
    let is_news = !is_open(core) && known.is_none_or(|mine| mine.name() != merged.name());
    let is_old_copy = known.is_some_and(|mine| theirs.has_outlived(&mine));
    // A store that has only just started has copied nothing yet, so it brought what it holds with it.
    if (is_news || is_old_copy) && core.started_whole && !core.trusted.anything() {
        let has_returned = merged.is_open() && is_from_before(core, merged);
        // The node that runs now has taken over from those that this store knew, whatever their epochs. And a store
        // that returns lacks what its stand-in saved, whichever of the two has counted more incarnations.
        let blank = core.image.meta.blank || has_returned || is_old_copy;
        core.commit(Change::Meta(Meta { announced: Epoch::default(), blank, ..core.image.meta }));
        if has_returned {
            merged.returned.insert(core.index);
            write_off_accepted_loss(core);
        }
    }
    keep(core, merged);
}

/// The last update before a blackout is mostly an unchecked tail, so that counts too.
fn holds(record: &Channel, proven: Proven) -> bool {
    record.pruned || record.states().any(|state| proven.is_reached_by(Some(state)))
}

fn has_accepted_a_loss(core: &Core) -> bool {
    core.image.meta.setback.is_some_and(|earlier| earlier.accepted_under.is_some())
}

/// The proof may also be of an earlier loss, which the backups know nothing of, and which this store has got over.
fn is_from_before(core: &Core, Setback { channel, proven, .. }: Setback) -> bool {
    let record = core.record(channel);
    let is_settled = has_accepted_a_loss(core) || record.is_past_mending();
    holds(&record, proven) || (is_settled && record.proven.merged(proven) == record.proven)
}

/// Or the states that were lost then would keep this setback from ending.
fn write_off_accepted_loss(core: &mut Core) {
    if has_accepted_a_loss(core) {
        let is_lost = |record: &Channel| record.awaits_newer_store() && !holds(record, record.proven);
        forks::ids_where(core, is_lost)
            .into_iter()
            .for_each(|id| forks::keep_proven(core, id, Proven::WRITTEN_OFF));
    }
}

/// A peer repeats an open setback with every ping, until somebody tells it how that has ended.
pub(super) fn hear(core: &mut Core, peer: u8, theirs: Setback) {
    merge_vouched(core, theirs);
    if let Some(mine) = to_tell(core).filter(|mine| *mine != theirs) {
        core.ask_after_flush(peer, 0, Request::Setback(Box::new(mine)));
    }
}

/// A doubted replica shows its setback only in its pages.
fn to_tell(core: &Core) -> Option<Setback> {
    core.image.meta.setback.filter(|_| core.trusted.anything())
}

pub(super) fn repeat_if_open(core: &mut Core) {
    if let Some(setback) = to_tell(core).filter(Setback::is_open) {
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
        core.was_counted_as_returned = is_returning(core) && !core.trusted.everything();
        let is_news = core.image.meta.setback.is_none_or(|known| known.name() != setback.name());
        // Once three stores have returned, the cluster holds all that a fourth can bring.
        if is_news && setback.recovered.len() < MAJORITY {
            forks::note_progress(core);
        }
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
pub(super) struct Recovery {
    sweep: Option<(u32, Merge)>,
    /// This process started without the setback that is open, and has not been trusted since.
    is_outsider: bool,
}

impl Recovery {
    pub fn new(core: &Core) -> Self {
        Self { sweep: None, is_outsider: !is_open(core) }
    }

    /// Whether the cluster runs on this store in place of lost ones. Those have counted incarnations on from the same
    /// backup, so if they return, their counts say nothing about its age.
    pub fn stands_in(&self, core: &Core) -> bool {
        !self.is_outsider && core.image.meta.setback.is_some_and(|setback| setback.recovered.len() < MAJORITY)
    }

    pub fn page(&mut self) -> Option<&mut Merge> {
        self.sweep.as_mut().map(|(_, page)| page)
    }

    pub fn copy(&mut self, core: &mut Core) {
        self.is_outsider &= !core.trusted.anything();
        core.started_whole &= !core.trusted.anything();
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
        if !page.sweep(core, has_three) {
            return;
        }
        match forks::ids_where(core, Channel::awaits_newer_store).first() {
            // Those three are old too, though less so.
            Some(&id) => begin(core, id, core.record(id).proven),
            None => {
                setback.recovered.insert(me);
                keep(core, setback);
            }
        }
    }
}
