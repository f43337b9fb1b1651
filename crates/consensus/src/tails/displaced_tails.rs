//! A tail that gives way leaves this store's [shares](quorum::Shares) behind.

use channel::{ChannelName, ChannelState};
use quorum::{Change, Channel, Incarnation, MAJORITY, Proven, Shares};

use crate::core::Core;

/// To be called before each change. One that accepts a rival update calls [`keep_shares`] itself.
pub(crate) fn keep_shares_before(core: &mut Core, change: &Change) {
    match change {
        Change::Merge { record, .. } if gives_way(core, record) => keep_shares(core, record.id),
        Change::Veto { channel, epoch }
            if core.record(*channel).tail.as_ref().is_some_and(|tail| tail.stamp.epoch < *epoch) =>
        {
            keep_shares(core, *channel)
        }
        _ => {}
    }
}

fn gives_way(core: &Core, theirs: &Channel) -> bool {
    let mine = core.image.channels.get(&theirs.id).filter(|mine| mine.shares.has_own() && !theirs.pruned);
    let Some((mine, tail)) = mine.and_then(|mine| Some((mine, mine.tail.as_ref()?))) else { return false };
    let reached = Proven::by(&tail.state);
    !reached.is_reached_by(theirs.saved.as_deref()) && {
        let mut merged = Channel::clone(mine);
        merged.merge(theirs);
        merged.tail_digest() != mine.tail_digest()
    }
}

/// Another store has rejoined as this replica. If that was an image of this one, so may any peer's be that has begun
/// a life since, and with two of those nobody can tell that this store's tails were never saved.
pub(crate) fn meet_stand_in(core: &mut Core, its_life: Incarnation) {
    let is_in_new_life = |peer: &u8| {
        let known = core.vector_at_start.of(*peer);
        ![known, known.retired()].contains(&core.vector().of(*peer))
    };
    let may_have_forgotten = 1 + core.peers().filter(is_in_new_life).count();
    if its_life.has_inherited_from(core.image.meta.admitted) && may_have_forgotten >= MAJORITY {
        let given = core.image.channels.values().filter(|record| record.shares.has_own());
        for id in Vec::from_iter(given.map(|record| record.id)) {
            keep_as(core, id, Shares::to_orphan);
        }
    }
}

/// The tail stays in a frozen record, and a backup of that would take its share for forgotten.
pub(crate) fn keep_shares_if_frozen_short(core: &mut Core, id: ChannelName) {
    let record = core.record(id);
    if record.frozen().is_some()
        && record.tail.as_ref().is_some_and(|tail| !record.reaches(Proven::by(&tail.state)))
    {
        keep_shares(core, id);
    }
}

pub(crate) fn keep_shares(core: &mut Core, id: ChannelName) {
    keep_as(core, id, Shares::to_keep);
}

fn keep_as(core: &mut Core, id: ChannelName, form: fn(&Shares, u8, &ChannelState) -> Shares) {
    // Any number of replicas may have flushed an invalid update.
    if core.record(id).shares.has_own() {
        core.check_tail_now(id);
    }
    let record = core.record(id);
    if let Some(tail) = record.tail.as_ref().filter(|_| record.shares.has_own()) {
        let shares = form(&record.shares, core.index, &tail.state);
        let kept = Channel { shares, ..Channel::empty(id) };
        if record.is_changed_by(&kept) {
            // `commit` would call this again.
            core.commit_with(Change::Merge { record: kept.into(), history: Vec::new() }, None);
        }
    }
}
