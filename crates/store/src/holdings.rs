//! What the log holds of each channel and value as of its last record, and the room that this takes.

use std::{mem, sync::Arc};

use channel::ChannelName;
use quorum::{Channel, Chunked, Image, ShardedMap, Value, ValueName};
use rustc_hash::FxHashMap;

/// A freeze logs a seal, a choice and a certificate, with no state. This allows for a duel of several ballots.
const FREEZE_BYTES: u64 = 1200;

/// A state, apart from its HTLCs.
const STATE_BYTES: u64 = 1000;
const HTLC_BYTES: u64 = 45;
const SIGNATURE_BYTES: u64 = 64;

/// The newest record of each channel that has changed since a checkpoint.
pub(crate) type Changed = Chunked<(ChannelName, Arc<Channel>)>;

struct Held {
    /// The replica's own, not a copy.
    record: Arc<Channel>,
    room_to_freeze: u32,
    /// Its place among the changed records, if that place has its name.
    changed_at: u32,
}

#[derive(Default)]
pub(crate) struct Holdings {
    channels: ShardedMap<ChannelName, Held>,
    pub changed: Changed,
    room_to_freeze: u64,
    value_lens: FxHashMap<ValueName, usize>,
}

/// With one copy of the state, since a replica that has missed the last update must log it.
fn room_to_freeze(record: &Channel) -> u64 {
    let Some(state) = record.states().next() else { return 0 };
    let ours = state.holder.as_ref().map_or(0, |holder| holder.commitment.htlcs.len()) as u64;
    let theirs = state.counterparty.iter().map(|theirs| theirs.commitment.htlcs.len() as u64).sum::<u64>();
    FREEZE_BYTES + STATE_BYTES + ours * (HTLC_BYTES + SIGNATURE_BYTES) + theirs * HTLC_BYTES
}

impl Holdings {
    pub fn of(image: &Image) -> Self {
        let mut holdings = Self::default();
        image.channels.unordered().for_each(|record| holdings.put_channel(record.clone()));
        holdings.changed = Changed::default();
        holdings.value_lens.extend(image.values.iter().map(|value| (value.id, value.len as usize)));
        holdings
    }

    pub fn channel(&self, id: ChannelName) -> Option<&Channel> {
        self.channels.get(&id).map(|held| &*held.record).filter(|record| !record.pruned)
    }

    /// The log that freezing every channel may take.
    pub fn room_to_freeze(&self) -> u64 {
        self.room_to_freeze
    }

    pub fn put_channel(&mut self, record: Arc<Channel>) {
        let (id, mut is_new) = (record.id, false);
        let held = self.channels.entry(id).or_insert_with(|| {
            is_new = true;
            Held { record: record.clone(), room_to_freeze: 0, changed_at: 0 }
        });
        let first_state = |record: &Channel| record.states().next().map(Arc::as_ptr);
        if is_new || first_state(&held.record) != first_state(&record) {
            let room = room_to_freeze(&record);
            self.room_to_freeze += room;
            self.room_to_freeze -= u64::from(mem::replace(&mut held.room_to_freeze, room as u32));
        }
        held.record = record.clone();
        match held.changed_at as usize {
            at if at < self.changed.len() && self.changed[at].0 == id => self.changed[at].1 = record,
            _ => {
                held.changed_at = self.changed.len() as u32;
                self.changed.push((id, record));
            }
        }
    }

    /// Returns how many bytes it frees, if it is at most half of what it replaces.
    pub fn put_value(&mut self, value: &Value) -> Option<u64> {
        let (len, old_len) = (value.bytes.len(), self.value_lens.insert(value.id, value.bytes.len())?);
        (len < old_len && len <= old_len / 2).then(|| (old_len - len) as u64)
    }
}
