//! Taking the writer's values, and showing them to the writer and to peers.

use quorum::{
    Answer, Change, Epoch, MAX_TOTAL_VALUE_BYTES, RecordId, Refusal, VALUE_BYTES_PER_ANSWER, Value, ValueId,
    check_value_size,
};

use super::{acceptor, core::Core};
use crate::job::ReplyTo;

/// A writer stops at the limit, give or take what it sends between two pings. This stops any other.
const MOST_BYTES_HELD: u64 = MAX_TOTAL_VALUE_BYTES + (1 << 30);
/// A writer fetches all of a page at once, so it must fit the queue of one link.
const PAGE_BYTES: usize = 8 << 20;
const PAGE_VALUES: usize = 4096;

/// A put replaces the whole value, so it does not matter whether this replica has lost an older one. Only its
/// promise must be trusted.
pub(super) fn put(core: &mut Core, reply: ReplyTo, epoch: Epoch, values: Vec<Value>) {
    if !acceptor::vouches_for_promise(core, reply) || !acceptor::follows_writer(core, reply, epoch) {
        return;
    }
    match values.into_iter().try_for_each(|value| hold(core, epoch, value)) {
        Ok(()) => core.answer(reply, Answer::ValuesSaved),
        Err(refusal) => core.answer_now(reply, Answer::Refused(refusal)),
    }
}

fn hold(core: &mut Core, epoch: Epoch, value: Value) -> Result<(), Refusal> {
    check_value_size(value.id, value.bytes.len())?;
    if value.stamp.epoch > epoch {
        return Err(Refusal::BadRequest(
            "a value is stamped with a later epoch than its writer's".to_owned(),
        ));
    }
    let held = &core.image.values;
    if !held.lacks(&value.summary()) {
        return Ok(());
    }
    let held_len = held.get(value.id).map_or(0, |old| old.bytes.len());
    // Not a refusal that ends the put: replicas with room may hold it.
    if !has_room_for(core, epoch, &value, held_len)
        || (value.bytes.len() > held_len && held.bytes() >= MOST_BYTES_HELD)
    {
        return Err(Refusal::Overloaded);
    }
    core.commit(Change::PutValue(value));
    Ok(())
}

/// A full disk keeps its reserve for freezes, and for the frees that give it room. A node that cannot read cannot
/// learn what to free, so its write-backs may use what log is left before that.
fn has_room_for(core: &Core, epoch: Epoch, value: &Value, held_len: usize) -> bool {
    let is_free = value.bytes.is_empty();
    if !core.disk.is_full {
        return is_free || !core.disk.is_behind;
    }
    let may_use_spare_log = !core.spares_reserve() && !core.disk.is_near_reserve;
    (is_free && held_len > 0) || ((is_free || value.stamp.epoch < epoch) && may_use_spare_log)
}

pub(super) fn list(core: &mut Core, reply: ReplyTo, epoch: Epoch, from: ValueId) {
    let mut values = core.image.values.starting_at(from);
    let summaries: Vec<_> =
        up_to(PAGE_BYTES, values.by_ref().take(PAGE_VALUES)).map(Value::summary).collect();
    let end = values.next().map(|value| value.id);
    drop(values);
    if !core.trusted.all_before(end.map(RecordId::Value)) {
        return core.answer_now(reply, Answer::Doubted);
    }
    if acceptor::follows_writer(core, reply, epoch) {
        core.answer(reply, Answer::ValuePage { summaries, end });
    }
}

/// A copy is no vote, so it needs neither trust nor a flush.
pub(super) fn copies(core: &mut Core, reply: ReplyTo, ids: &[ValueId]) {
    let mut covered = 0;
    let asked = ids.iter().take(PAGE_VALUES).inspect(|_| covered += 1);
    let values =
        up_to(VALUE_BYTES_PER_ANSWER, asked.filter_map(|id| core.image.values.get(*id))).cloned().collect();
    core.answer_now(reply, Answer::Copies { copies: Vec::new(), values, covered });
}

pub(super) fn take_copy(core: &mut Core, value: Value) {
    if core.image.values.lacks(&value.summary()) {
        core.commit(Change::CopyValue(value));
    }
}

/// Ends with the value that reaches this many bytes, and draws none after it.
fn up_to<'a>(bytes: usize, mut values: impl Iterator<Item = &'a Value>) -> impl Iterator<Item = &'a Value> {
    let mut taken = 0;
    std::iter::from_fn(move || {
        (taken < bytes).then(|| values.next())?.inspect(|value| taken += value.bytes.len())
    })
}
