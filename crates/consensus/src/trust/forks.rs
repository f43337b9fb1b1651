//! Updates that images saved before any proof came. They start a second history, which meets the first if a real disk
//! is started beside them. Both have released secrets, so the channel is marked, and is left to its peer to close.

use std::sync::Arc;

use channel::{ChannelName, ChannelState, Revocation};
use quorum::{Change, Channel, Fact, MAX_FACTS, Proven};

use crate::core::Core;

/// Writes into each record how far it has come here. That outlasts any merge, and makes the records of two histories
/// differ in their summaries, so that each side gets to see the other.
pub(crate) fn note_progress(core: &mut Core) {
    let open = Vec::from_iter(core.image.channels.values().filter(|record| !record.pruned).cloned());
    for record in open {
        // It may be saved, and its secret released.
        core.check_tail_now(record.id);
        let record = core.record(record.id);
        let proven = progress_of(&record);
        mark(core, Channel { proven, displaced: record.accepted(), ..Channel::empty(record.id) });
    }
}

/// A tail that the other history has displaced may be saved.
fn progress_of(record: &Channel) -> Proven {
    let accepted = Some(record.accepted().revoked_count).filter(|count| *count != u64::MAX);
    Proven {
        saved_count: record.saved_count(),
        revoked_count: accepted.unwrap_or(record.held().revoked_count),
    }
}

/// The channel keeps it for ever, and is not signed below it.
pub(crate) fn keep_proven(core: &mut Core, id: ChannelName, proven: Proven) {
    mark(core, Channel { proven, ..Channel::empty(id) });
}

/// The same for what concerns this channel alone, and must never be taken for a loss of the cluster's.
pub(crate) fn keep_explained(core: &mut Core, id: ChannelName, proven: Proven) {
    mark(core, Channel { proven, displaced: proven, ..Channel::empty(id) });
}

fn mark(core: &mut Core, marks: Channel) {
    if core.record(marks.id).is_changed_by(&marks) {
        core.commit(Change::Merge { record: marks.into(), history: Vec::new() });
    }
}

/// What may be merged into `mine` in place of `theirs`, if the two cannot be of one history.
pub(crate) fn made_harmless(mine: &Channel, theirs: &Channel) -> Option<Channel> {
    let saved = mine.saved.as_deref().zip(theirs.saved.as_deref());
    let have_forked = saved.is_some_and(|(mine, theirs)| contradict(mine, theirs));
    let frozen_apart =
        mine.frozen().zip(theirs.frozen()).is_some_and(|((mine, _), (theirs, _))| mine != theirs);
    if !have_forked && !frozen_apart && !merge_falls_short(mine, theirs) {
        return None;
    }
    // A secret of the history that gives way then proves nothing new.
    let forked = Proven { revoked_count: revoked_count(mine).max(revoked_count(theirs)), ..Proven::FORKED };
    let displaced = theirs.accepted().merged(forked);
    let mut harmless = Channel { proven: theirs.proven.merged(forked), displaced, ..theirs.clone() };
    if have_forked {
        (harmless.tail, harmless.veto) = (None, None);
    }
    if let Some(seal) = harmless.seal.as_mut().filter(|_| frozen_apart) {
        Arc::make_mut(seal).choice = None;
    }
    harmless.add_facts(&saved.map_or_else(Vec::new, |(mine, theirs)| revocations_of_one(mine, theirs)));
    Some(harmless)
}

/// Whether neither can have come from the other. Two that are far apart may be of two histories and not show it, but
/// then the later one is ahead in every number, and so is not revoked.
fn contradict(one: &ChannelState, other: &ChannelState) -> bool {
    let (earlier, later) = if one.seq <= other.seq { (one, other) } else { (other, one) };
    match later.seq - earlier.seq {
        0 => later.digest != earlier.digest,
        1 => later.previous != earlier.digest,
        _ => {
            later.holder_number() < earlier.holder_number()
                || later.counterparty_number() < earlier.counterparty_number()
                || later.revocations.count() < earlier.revocations.count()
        }
    }
}

/// As when a tail that was noted gives way to an update of the other history, or only one of them was frozen.
fn merge_falls_short(mine: &Channel, theirs: &Channel) -> bool {
    let noted = mine.proven.merged(theirs.proven);
    if noted == Proven::default() {
        return false;
    }
    let reached = Proven {
        saved_count: noted.saved_count.min(mine.saved_count().max(theirs.saved_count())),
        revoked_count: noted.revoked_count.min(revoked_count(mine).max(revoked_count(theirs))),
    };
    let mut merged = mine.clone();
    merged.merge(theirs);
    let can_tell = merged.frozen().is_some() || merged.unchecked_tail().is_none();
    can_tell && !merged.reaches(reached)
}

/// Our commitments below this number are revoked, or are once the tail is saved.
fn revoked_count(record: &Channel) -> u64 {
    record.saved.iter().chain(record.current()).filter_map(|state| state.holder_number()).max().unwrap_or(0)
}

/// The peer's newest secrets that only one of the two has. A merge keeps one state, and a penalty may need any secret.
fn revocations_of_one(one: &ChannelState, other: &ChannelState) -> Vec<Fact> {
    let mut both = [&one.revocations, &other.revocations];
    both.sort_by_key(|revocations| revocations.count());
    let [fewer, more] = both;
    let secret = |number| Some(Fact::Revocation(Revocation { number, secret: more.get(number)? }));
    (fewer.count()..more.count()).rev().take(MAX_FACTS).filter_map(secret).collect()
}
