//! Taking the writers' values, and showing them to their writers and to peers.
//!
//! Whatever node a writer's request names, it means the node of its certificate.

use channel::NodeId;
use quorum::{
    Answer, Change, Credit, Epoch, FLAG_BYTES, History, Inspection, Put, RecordId, Refusal, Stamp,
    Unreadable, VALUE_BYTES_PER_ANSWER, VALUES_PER_PAGE, Value, ValueName, ValueQuota, ValueSummary,
    check_value_size,
};

use crate::{
    core::Core,
    job::{ReplyTo, Work},
    serve::{acceptor, reserve},
};

/// Each id takes memory on every replica for good, so the nodes have equal parts of this many.
const IDS_OF_ALL_NODES: u64 = 1 << 24;
/// A writer fetches all of a page at once, so it must fit the queue of one link.
const PAGE_BYTES: usize = 8 << 20;
/// A read that fails is tried again after pauses, so an answer ends after four.
const FAILED_READ_BYTES: usize = VALUE_BYTES_PER_ANSWER / 4;
/// About the log that a put takes beside its bytes.
const RECORD_BYTES: u32 = 64;
/// A put may take one part in so many of what it frees from the reserve.
const SLIVER: u32 = 256;
/// The reserve takes this many frees whose own records are more than that, so that a node's few still work.
/// The nodes have equal parts, since an LDK node notes a close by such a free.
const SMALL_FREES: usize = VALUES_PER_PAGE;

/// What the node's values add up to, and what they may.
fn use_and_quota(core: &Core, node: NodeId) -> (u64, ValueQuota) {
    let (own, all) = (core.image.values.use_of(node).bytes, core.image.values.bytes());
    let (room, total) = (all.saturating_add(core.disk.available_bytes), core.disk.total_bytes);
    let quota = ValueQuota::of_one(core.live_nodes, room, all - own);
    // A full disk has a rule of its own, which lets a read's write-backs through.
    let quota = if total > 0 && !core.disk.is_full { quota.within(room, total, all - own) } else { quota };
    let last = core.value_quotas.get(&node).copied();
    (own, quota.after(last, own, core.disk.available_bytes, core.live_nodes))
}

/// The same, for a writer. What it puts beyond this quota raises no later one.
pub(crate) fn grant_quota(core: &mut Core, node: NodeId) -> (u64, ValueQuota) {
    let (own, quota) = use_and_quota(core, node);
    // A store that is being rebuilt has yet to learn what the node holds.
    if core.trusted.everything() {
        core.value_quotas.insert(node, quota);
    }
    (own, quota)
}

pub(crate) fn highest_percent_of_quota(core: &Core) -> u64 {
    let each = core.image.values.nodes().map(|node| use_and_quota(core, node));
    each.map(|(bytes, quota)| bytes * 100 / quota.0.max(1)).max().unwrap_or(0)
}

/// A put replaces the whole value, so it does not matter whether this replica has lost an older one. Only its
/// promise must be trusted.
pub(crate) fn put(core: &mut Core, reply: ReplyTo, epoch: Epoch, values: Vec<Value>) {
    if !acceptor::vouches_for_promise(core, reply) || !acceptor::follows_writer(core, reply, epoch) {
        return;
    }
    match values
        .into_iter()
        .try_for_each(|value| hold(core, epoch, Value { id: value.id.within(reply.node), ..value }))
    {
        Ok(()) => core.answer(reply, Answer::ValuesSaved),
        Err(refusal) => core.answer_now(reply, Answer::Refused(refusal)),
    }
}

fn hold(core: &mut Core, epoch: Epoch, value: Value) -> Result<(), Refusal> {
    check_value_size(value.id.id, value.bytes.len())?;
    if value.stamp.epoch > epoch {
        return Err(Refusal::BadRequest(
            "a value is stamped with a later epoch than its writer's".to_owned(),
        ));
    }
    let (bytes, quota) = grant_quota(core, value.id.node);
    let held = &core.image.values;
    let lacks_bytes = core.value_mender.lacks_bytes_of(value.summary());
    if !held.lacks(&value.summary()) && !lacks_bytes {
        return if core.value_mender.is_leaving(value.id) { Err(Refusal::Overloaded) } else { Ok(()) };
    }
    let held_len = held.get(value.id).map_or(0, |old| old.len as usize);
    let lacks_ids = held.use_of(value.id.node).ids >= IDS_OF_ALL_NODES / core.live_nodes;
    // Not a refusal that ends the put: replicas with room may hold it.
    if !has_room_for(core, epoch, &value)
        || (value.bytes.len() > held_len.max(FLAG_BYTES) && bytes >= quota.hard_limit())
        || (lacks_ids && held.get(value.id).is_none())
    {
        return Err(Refusal::Overloaded);
    }
    count_if_small(core, value.summary());
    core.commit(Change::PutValue(value));
    Ok(())
}

/// A full disk keeps its reserve for freezes, and for the frees that give it room. A node that cannot read cannot
/// learn what to free, so its write-backs may use what log is left before that.
fn has_room_for(core: &Core, epoch: Epoch, value: &Value) -> bool {
    let is_slight = value.bytes.len() <= FLAG_BYTES;
    if !core.disk.is_full {
        return is_slight || !core.disk.is_behind;
    }
    let may_use_spare_log = !core.spares_reserve() && !core.disk.is_near_reserve;
    gives_room(core, value.summary()) || ((is_slight || value.stamp.epoch < epoch) && may_use_spare_log)
}

/// A page at a time, since nothing else runs meanwhile. Peers copy these like any other frees.
pub(crate) fn free_if_removed(core: &mut Core, node: NodeId) {
    if core.refusal_if_removed(Some(node)).is_none() {
        return;
    }
    let own = core.image.values.starting_at(ValueName::default().within(node));
    let in_use = own.take_while(|put| put.id.node == node).filter(|put| put.len > 0);
    let stamp = Stamp { epoch: Epoch::LAST, attempt: u64::MAX };
    let frees = in_use.map(|put| ValueSummary { id: put.id, stamp, len: 0 });
    let fits = |core: &Core, free| !core.disk.is_full || gives_room(core, free);
    for free in Vec::from_iter(frees.filter(|free| fits(core, *free)).take(VALUES_PER_PAGE)) {
        if fits(core, free) {
            count_if_small(core, free);
            core.commit(Change::PutValue(Value { id: free.id, stamp, bytes: Default::default() }));
        }
    }
}

/// Whether a full disk is the better for this put. It may take from the reserve only a sliver of what it frees.
pub(crate) fn gives_room(core: &Core, put: ValueSummary) -> bool {
    let least_ratio = if core.disk.is_near_reserve { SLIVER } else { 2 };
    core.image.values.get(put.id).is_some_and(|held| held.len > 0 && put.len <= held.len / least_ratio)
        && (!is_small_for_reserve(core, put) || has_small_free_left(core, put.id.node))
}

fn has_small_free_left(core: &Core, node: NodeId) -> bool {
    let used = core.reserve.small_frees.get(&node).copied().unwrap_or(0);
    used * core.image.values.nodes().count() < SMALL_FREES
}

/// Whether its record would come out of the reserve, and be more than a sliver of the value that it replaces.
fn is_small_for_reserve(core: &Core, put: ValueSummary) -> bool {
    core.disk.is_full
        && core.disk.is_near_reserve
        && core.image.values.get(put.id).is_some_and(|held| held.len / SLIVER < RECORD_BYTES)
}

fn count_if_small(core: &mut Core, put: ValueSummary) {
    if is_small_for_reserve(core, put) {
        *core.reserve.small_frees.entry(put.id.node).or_default() += 1;
    }
}

/// What copying it takes of the room that a full disk has for a rejoin.
pub(crate) fn cost_to_reserve(core: &Core, put: ValueSummary) -> usize {
    if gives_room(core, put) { 0 } else { put.len as usize + size_of::<ValueSummary>() }
}

pub(crate) fn list(core: &mut Core, reply: ReplyTo, epoch: Epoch, from: ValueName) {
    let mut values = core.image.values.starting_at(from.within(reply.node)).peekable();
    let own = std::iter::from_fn(|| values.next_if(|value| value.id.node == reply.node));
    let page = up_to(PAGE_BYTES, own.take(VALUES_PER_PAGE));
    let summaries =
        Vec::from_iter(page.map(|value| ValueSummary { id: value.id.within(NodeId::FIRST), ..*value }));
    let end = values.next().map(|value| value.id);
    drop(values);
    let is_leaving = |value: &ValueSummary| core.value_mender.is_leaving(value.id.within(reply.node));
    if !core.trusted.all_before(end.map(RecordId::Value)) || summaries.iter().any(is_leaving) {
        return core.answer_now(reply, Answer::Doubted);
    }
    if acceptor::follows_writer(core, reply, epoch) {
        let end = end.filter(|next| next.node == reply.node).map(|next| next.within(NodeId::FIRST));
        core.answer(reply, Answer::ValuePage { summaries, end });
    }
}

/// A copy is no vote, so it needs no trust. It follows the flush only so that the store has all that was listed.
pub(crate) fn copies(core: &mut Core, reply: ReplyTo, mut ids: Vec<ValueName>, is_inspection: bool) {
    ids.truncate(VALUES_PER_PAGE);
    let credit = match () {
        () if core.is_lost() => Credit::Lost,
        () if core.trusted.everything() => Credit::Trusted,
        () => Credit::Whole,
    };
    core.work(reply, Work::Values(Reading { ids, credit, is_inspection }));
}

#[derive(Debug)]
pub(crate) struct Reading {
    ids: Vec<ValueName>,
    credit: Credit,
    is_inspection: bool,
}

/// A peer is told of each value that cannot be read, or it would take it that there is none. A writer goes by the
/// stamps that were listed.
pub(crate) fn read(
    store: &dyn History,
    reply: ReplyTo,
    Reading { ids, credit, is_inspection }: Reading,
) -> Answer {
    let (mut values, mut unreadable, mut covered, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
    let is_for_writer = !reply.is_for_peer;
    for id in ids {
        covered += 1;
        let found = store.value(if is_for_writer { id.within(reply.node) } else { id }).transpose();
        bytes += match &found {
            Some(Err(Unreadable::Failed(put))) => FAILED_READ_BYTES.max(put.len as usize),
            found => found.as_ref().map_or(0, |found| found.summary().len as usize),
        };
        match found {
            Some(Ok(value)) => values.push(Value { id, ..value }),
            Some(Err(put)) => unreadable.push(put),
            None => {}
        }
        if bytes >= VALUE_BYTES_PER_ANSWER {
            break;
        }
    }
    match !is_for_writer && (is_inspection || !unreadable.is_empty()) {
        true => Answer::Inspected(Inspection { values, unreadable, covered, credit }),
        false => Answer::Copies { copies: Vec::new(), values, covered },
    }
}

/// Says whether it was wanted.
pub(crate) fn take_copy(core: &mut Core, value: Value) -> bool {
    let put = value.summary();
    let is_wanted = core.image.values.lacks(&put) || core.value_mender.lacks_bytes_of(put);
    if is_wanted {
        reserve::charge_shared(core, cost_to_reserve(core, put));
        count_if_small(core, put);
        core.commit(Change::CopyValue(value));
    }
    is_wanted
}

/// Ends with the value that reaches this many bytes, and draws none after it.
fn up_to<'a>(
    bytes: usize,
    mut values: impl Iterator<Item = &'a ValueSummary>,
) -> impl Iterator<Item = &'a ValueSummary> {
    let mut taken = 0;
    std::iter::from_fn(move || {
        (taken < bytes).then(|| values.next())?.inspect(|value| taken += value.len as usize)
    })
}
