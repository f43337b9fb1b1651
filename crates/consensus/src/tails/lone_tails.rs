//! The tails that a doubted store brings along.
//!
//! A read that all five answer leaves no veto, so an old disk may hold a tail that the node was told is not saved.
//! Three trusted replicas hold every saved update between them, so a tail that they all lack can go. So can an old
//! store's, if three whole ones have promised a later writer. A saved update may be only a tail wherever it is held, so
//! a rule that merely counted its holders would freeze a revoked state.

use std::{collections::BTreeSet, mem, sync::Arc};

use channel::ChannelName;
use quorum::{
    Change, Channel, Fact, Image, MAJORITY, Page, RecordCopy, RecordId, RecordSummary, Scope, Stamp,
};

use crate::{core::Core, repair::merge::Merge, tails::displaced_tails, trust::rejoin_quorum::Store};

/// Those held when the rejoin began, or copied from a doubted peer. Any other may be of an update that is newer than the pages.
#[derive(Default)]
pub(crate) struct DoubtedTails(BTreeSet<(ChannelName, Stamp)>);

impl DoubtedTails {
    pub fn all_in(image: &Image) -> Self {
        let stamp = |record: &Arc<Channel>| Some((record.id, record.tail.as_ref()?.stamp));
        Self(image.channels.unordered().filter_map(stamp).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// To be called once the pages are a rejoin's quorum.
pub(crate) fn those_that_three_lack(core: &Core, merge: &Merge) -> Vec<ChannelName> {
    let pages: Vec<_> = merge.pages().map(|(_, page)| page).filter(|page| vouches(core, page)).collect();
    if pages.len() < MAJORITY {
        return Vec::new();
    }
    // Only a later writer can have told the node that a tail is not saved. Without one it stays, in case the three
    // are whole images and this is the real disk.
    let promised = |node| pages.iter().filter_map(|page| Some(page.promises.get(&node)?.promised)).max();
    let is_lone = |id: &ChannelName, stamp: &Stamp| {
        let record = core.record(*id);
        Some(stamp.epoch) < promised(id.node)
            && is_still_doubted(core, &record)
            && pages.iter().all(|page| {
                update_count(&merge.scope, page, *id).is_some_and(|count| count <= record.saved_count())
            })
    };
    core.doubted_tails.0.iter().filter(|(id, stamp)| is_lone(id, stamp)).map(|(id, _)| *id).collect()
}

/// To be called once all before `end` is copied. This store's share may then be the third, which keeps the tail.
pub(crate) fn drop_unless_proven(core: &mut Core, lone: &[ChannelName], end: Option<RecordId>) {
    for &id in lone.iter().filter(|id| end.is_none_or(|end| RecordId::Channel(**id) < end)) {
        if is_still_doubted(core, &core.record(id)) {
            displaced_tails::keep_shares(core, id);
            if !(Channel { tail: None, ..Channel::clone(&core.record(id)) }).is_below_proof() {
                core.commit(Change::DropTail(id));
            }
        }
    }
}

/// For a store in whose place another has rejoined, before it gives a page. A peer accepts nothing of a writer that it has promised past, so even its
/// image from then on holds what it accepted. If the tail was saved, one of three such peers gives it back.
///
/// That fails only if the cluster has resumed on images since, which this store can rule out unless its slot was lost then.
pub(crate) fn drop_those_promised_past(core: &mut Core, peers: &[(Store, &Page)]) {
    let (meta, me) = (&core.image.meta, core.index);
    let is_superseded = meta.blank && core.image.damage.is_none() && meta.admitted < meta.rejoined.of(me);
    // An empty store has cast no vote, and has only copies.
    let was_empty = meta.admitted == Default::default() && meta.last_vote == Default::default();
    if !is_superseded || !(was_empty || core.image.resumptions.descend_from(me, meta.last_vote)) {
        return;
    }
    let is_promised_past = |(id, stamp): &&(ChannelName, Stamp)| {
        let is_past = |(store, page): &&(Store, &Page)| {
            store.damage.as_ref().is_none_or(|damage| !damage.reaches(RecordId::Channel(*id)))
                && page.promises.get(&id.node).is_some_and(|promises| stamp.epoch < promises.promised)
        };
        peers.iter().filter(is_past).count() >= MAJORITY
    };
    let denied = Vec::from_iter(core.doubted_tails.0.iter().filter(is_promised_past).map(|(id, _)| *id));
    drop_unless_proven(core, &denied, None);
}

fn is_still_doubted(core: &Core, record: &Channel) -> bool {
    !core.trusted.channel(record.id)
        && record.tail.as_ref().is_some_and(|tail| core.doubted_tails.0.contains(&(record.id, tail.stamp)))
}

pub(crate) fn vouches(core: &Core, page: &Page) -> bool {
    !page.doubted && !page.excluded.contains(core.index)
}

/// `None` if the page does not cover the channel.
fn update_count(scope: &Scope, page: &Page, channel: ChannelName) -> Option<u64> {
    let id = RecordId::Channel(channel);
    let listed = page.summaries.binary_search_by_key(&id, RecordSummary::id).map(|at| &page.summaries[at]);
    match (listed, scope) {
        (Ok(RecordSummary::Channel(summary)), _) => Some(summary.update_count()),
        (_, Scope::From(from)) if *from <= id && page.end.is_none_or(|end| id < end) => Some(0),
        _ => None,
    }
}

/// For a replica that can do without them, since three are trusted. Else a tail would spread before it is dropped.
pub(crate) fn leave_out_if_doubted(copy: &mut RecordCopy) {
    if copy.is_doubted && copy.record.tail.is_some() {
        Arc::make_mut(&mut copy.record).tail = None;
    }
}

/// For a copy that no rejoin depends on, which may come while this replica is cut off. The tail is taken only if no
/// writer is known that can have denied it, and by a doubted store as if it had brought it along.
pub(crate) fn keep_doubted(core: &mut Core, copy: &mut RecordCopy) {
    let id = copy.record.id;
    let Some(tail) = copy.record.tail.clone().filter(|_| copy.is_doubted) else { return };
    if tail.stamp.epoch < core.promises(id.node).promised {
        // The peer's secret is true whatever became of the step, and may be all that punishes a cheat.
        let record = Arc::make_mut(&mut copy.record);
        record.add_facts(tail.update.step.revocation.map(Fact::Revocation).as_slice());
        record.tail = None;
    } else if !core.trusted.channel(id) {
        let own = core.record(id);
        if (copy.record.saved_count(), Some(tail.stamp))
            > (own.saved_count(), own.tail.as_ref().map(|own| own.stamp))
        {
            core.doubted_tails.0.insert((id, tail.stamp));
        }
    }
}

/// Peers may have left out the tails that have outlasted the rejoin.
pub(crate) fn list_the_rest(core: &mut Core) {
    for (id, _) in mem::take(&mut core.doubted_tails).0 {
        core.changes.push(core.now, RecordSummary::Channel(core.summary(id)));
    }
}
