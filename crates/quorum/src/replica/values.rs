//! Taking the writer's values, and showing them to the writer and to peers.

use channel::NodeId;

use super::{acceptor, core::Core};
use crate::{
    Address, Answer, Change, DiskUse, Epoch, History, MAX_VALUES, RecordId, Refusal, Value, ValueName,
    ValueSummary,
    job::{ReplyTo, Work},
    value,
};

/// Each id takes memory on every replica for good, so the nodes share them. Each has these, which an LDK node's log needs.
const LEAST_IDS: u64 = 1 << 14;
/// A writer fetches all of a page at once, so it must fit the queue of one link.
const PAGE_BYTES: usize = 8 << 20;
const PAGE_VALUES: usize = 4096;
/// An answer ends with the value that reaches this, so that it does not block its stream for long.
pub(crate) const VALUE_BYTES_PER_ANSWER: usize = 512 << 10;

pub(super) fn disk_use(core: &Core) -> DiskUse {
    let (disk, value_bytes) = (&core.disk, core.image.values.bytes());
    DiskUse {
        available_bytes: disk.available_bytes,
        history_bytes: disk.history_bytes,
        value_bytes,
        added_nodes: disk.added_nodes,
    }
}

/// Adds what the store cannot know to its status. It reads every node, so it is not done for each put.
pub(super) fn count_nodes(core: &mut Core) {
    core.disk.added_nodes =
        core.image.promises.values().filter(|promises| !promises.is_removed()).count() as u32;
    core.disk.largest_value_bytes = core.image.values.most_bytes_of_a_node();
}

/// A put replaces the whole value, so it does not matter whether this replica has lost an older one. Only its
/// promise must be trusted.
pub(super) fn put(core: &mut Core, reply: ReplyTo, epoch: Epoch, values: Vec<Value>) {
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
    value::check_size(value.id.id, value.bytes.len())?;
    if value.stamp.epoch > epoch {
        return Err(Refusal::BadRequest(
            "a value is stamped with a later epoch than its writer's".to_owned(),
        ));
    }
    let held = &core.image.values;
    if !held.lacks(&value.summary()) {
        return Ok(());
    }
    let grows = value.bytes.len() > held.get(value.id).map_or(0, |old| old.len as usize);
    // Not a refusal that ends the put: replicas with room may hold it.
    let is_pressed = core.disk.is_full || core.disk.is_behind;
    // A writer stops at its quota and reserve, give or take what it sends between two pings. This stops any other.
    let (disk, used) = (disk_use(core), held.use_of(value.id.node));
    let is_far_over = used.bytes >= disk.value_quota() + disk.value_quota() / 4;
    let lacks_ids = held.get(value.id).is_none()
        && u64::from(used.ids) >= LEAST_IDS.max(u64::from(MAX_VALUES) / disk.nodes());
    if (is_pressed && !value.bytes.is_empty()) || (grows && is_far_over) || lacks_ids {
        return Err(Refusal::Overloaded);
    }
    core.commit(Change::PutValue(value));
    Ok(())
}

pub(super) fn list(core: &mut Core, reply: ReplyTo, epoch: Epoch, from: ValueName) {
    let mut values = core.image.values.starting_at(from.within(reply.node)).peekable();
    let own = std::iter::from_fn(|| values.next_if(|value| value.id.node == reply.node));
    let page = up_to(PAGE_BYTES, own.take(PAGE_VALUES));
    let summaries =
        Vec::from_iter(page.map(|value| ValueSummary { id: value.id.within(NodeId::FIRST), ..*value }));
    let end = values.next().map(|value| value.id);
    drop(values);
    if !core.trusted.all_before(end.map(RecordId::Value)) {
        return core.answer_now(reply, Answer::Doubted);
    }
    if acceptor::follows_writer(core, reply, epoch) {
        let end = end.filter(|next| next.node == reply.node).map(|next| next.within(NodeId::FIRST));
        core.answer(reply, Answer::ValuePage { summaries, end });
    }
}

/// A copy is no vote, so it needs no trust. It follows the flush only so that the store has all that was listed.
pub(super) fn copies(core: &mut Core, reply: ReplyTo, mut ids: Vec<ValueName>) {
    ids.truncate(PAGE_VALUES);
    core.work(reply, Work::Values(ids));
}

/// An answer stops short of a value that cannot be read, or the asker would take it that there is none. If that is
/// the first there is no answer, and the asker turns to another replica.
pub(crate) fn read(store: &dyn History, reply: ReplyTo, ids: &[ValueName]) -> Option<Answer> {
    let (mut values, mut covered, mut bytes) = (Vec::new(), 0, 0);
    let stored_as =
        |id: ValueName| if let Address::Client(_) = reply.to { id.within(reply.node) } else { id };
    for (id, found) in ids.iter().map_while(|id| Some((*id, store.value(stored_as(*id)).ok()?))) {
        covered += 1;
        bytes += found.as_ref().map_or(0, |value| value.bytes.len());
        values.extend(found.map(|value| Value { id, ..value }));
        if bytes >= VALUE_BYTES_PER_ANSWER {
            break;
        }
    }
    (covered > 0 || ids.is_empty()).then_some(Answer::Copies { copies: Vec::new(), values, covered })
}

pub(super) fn take_copy(core: &mut Core, value: Value) {
    if core.image.values.lacks(&value.summary()) {
        core.commit(Change::CopyValue(value));
    }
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
