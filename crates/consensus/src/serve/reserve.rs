//! A full disk logs no more of a channel's states than it has reserved for: one, as large as the one that it held.
//!
//! What does not fit stays in memory. That is enough to check a fact and to lead a freeze, since every majority has a
//! replica that saved the state itself, with the history that a penalty needs.

use std::sync::Arc;

use borsh::BorshSerialize;
use channel::{ChannelName, ChannelState, NodeId};
use quorum::{Change, Channel, Gap, RecordCopy, RecordSummary, Summary};
use rustc_hash::FxHashMap;

use crate::{core::Core, repair::fetcher::take_state_with_gap, trust::forks};

/// Half of what the store reserves beside the channels' own room. It covers the updates, and one writer's puts, that
/// were in flight when the disks filled.
const SHARED_BYTES: usize = (8 << 20) + quorum::MAX_VALUE_BYTES;

/// What has been used since the disk filled.
#[derive(Default)]
pub(crate) struct Reserve {
    room_left: FxHashMap<ChannelName, usize>,
    shared_used: usize,
    /// How many frees of each node's values have taken more than their part.
    pub small_frees: FxHashMap<NodeId, usize>,
    /// The copies that facts were waiting for, and that did not fit.
    unstored: FxHashMap<ChannelName, Arc<Channel>>,
}

/// What a write may draw on.
#[derive(Clone, Copy)]
pub(crate) enum Room {
    OfChannel,
    /// For a rejoin, which cannot do without its copies.
    AlsoShared,
}

pub(crate) struct NoRoom(pub Arc<Channel>);

/// Books the log that merging this record would take for states, if there is room for it.
pub(crate) fn book(core: &mut Core, record: &Channel, room: Room) -> bool {
    if !core.disk.is_full {
        return true;
    }
    let own = core.record(record.id);
    // The log names a state that the record holds already.
    let is_new = |state: &&Arc<ChannelState>| own.states().all(|held| held != *state);
    let update = record.tail.iter().filter(|tail| is_new(&&tail.state)).map(|tail| length(&tail.update));
    let bytes: usize = record.states().filter(is_new).map(length).chain(update).sum();
    let Reserve { room_left, shared_used, .. } = &mut core.reserve;
    let left = room_left.entry(record.id).or_insert_with(|| own.states().next().map_or(0, length));
    let excess = bytes.saturating_sub(*left);
    let fits = match room {
        Room::OfChannel => excess == 0,
        Room::AlsoShared => *shared_used + excess <= SHARED_BYTES,
    };
    if fits {
        *left -= bytes - excess;
        *shared_used += excess;
    }
    fits
}

pub(crate) fn has_shared(core: &Core, bytes: usize) -> bool {
    bytes == 0 || core.reserve.shared_used + bytes <= SHARED_BYTES
}

pub(crate) fn charge_shared(core: &mut Core, bytes: usize) {
    if core.disk.is_full {
        core.reserve.shared_used += bytes;
    }
}

fn length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a record's parts can be encoded")
}

/// To be called with each copy just before it is taken. The gap that it leaves is mended once there is room.
pub(crate) fn admit(core: &mut Core, copy: &mut RecordCopy, room: Room) -> Result<(), NoRoom> {
    if !core.disk.is_full {
        return Ok(());
    }
    // The merge would drop this replica's tail, and with it the only copy here of that update's history.
    let (id, theirs) = (copy.record.id, copy.record.saved.as_ref());
    let tail = core.record(id).tail.as_ref().map(|tail| tail.state.digest);
    if tail.zip(theirs).is_some_and(|(tail, saved)| [saved.digest, saved.previous].contains(&tail)) {
        core.commit(Change::Settle(id));
    }
    let adds = core.lacks(&RecordSummary::Channel(Summary::of(&copy.record)))
        && core.record(copy.record.id).is_changed_by(&copy.record);
    if adds && !book(core, &copy.record, room) {
        return Err(NoRoom(copy.record.clone()));
    }
    if copy.more_from.is_some() || !copy.history.is_empty() {
        let flushed = core.record(id).tail.as_ref().map(|tail| tail.state.seq);
        copy.history.retain(|row| Some(row.seq) == flushed);
        let from = copy.history.last().map_or(Gap::FIRST_PLACE, |row| (row.number, row.seq + 1));
        take_state_with_gap(core, copy, from);
    }
    Ok(())
}

pub(crate) fn keep_in_memory(core: &mut Core, NoRoom(record): NoRoom) {
    let kept = core.reserve.unstored.entry(record.id);
    kept.and_modify(|kept| merge_into(kept, &record)).or_insert(record);
}

/// The stored record, with what there was no room for.
pub(crate) fn with_unstored(core: &Core, mut record: Arc<Channel>) -> Arc<Channel> {
    if let Some(unstored) = core.reserve.unstored.get(&record.id) {
        merge_into(&mut record, unstored);
    }
    record
}

fn merge_into(record: &mut Arc<Channel>, other: &Channel) {
    let harmless = forks::made_harmless(record, other);
    Arc::make_mut(record).merge(harmless.as_ref().unwrap_or(other));
}
