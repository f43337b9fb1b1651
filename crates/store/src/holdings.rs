//! What the log holds of each channel and value as of its last record, and the room that this takes.

use std::sync::Arc;

use channel::ChannelName;
use quorum::{Channel, Image, Value, ValueName};
use rustc_hash::FxHashMap;

/// A freeze logs a seal, a choice and a certificate, with no state. This allows for a duel of several ballots.
const FREEZE_BYTES: u64 = 1200;

#[derive(Default)]
pub(crate) struct Holdings {
    /// The replica's own records, each with its `room_to_freeze`.
    channels: FxHashMap<ChannelName, (Arc<Channel>, u64)>,
    room_to_freeze: u64,
    value_lens: FxHashMap<ValueName, u32>,
}

/// With one copy of the state, since a replica that has missed the last update must log it.
fn room_to_freeze(state_bytes: u64) -> u64 {
    if state_bytes == 0 { 0 } else { FREEZE_BYTES + state_bytes }
}

impl Holdings {
    pub fn of(image: &Image) -> Self {
        let mut holdings = Self::default();
        holdings.channels.reserve(image.channels.len());
        image
            .channels
            .unordered()
            .for_each(|record| holdings.put_channel(record.clone(), record.state_bytes()));
        holdings.value_lens.extend(image.values.iter().map(|value| (value.id, value.len)));
        holdings
    }

    pub fn channel(&self, id: ChannelName) -> Option<&Channel> {
        self.channels.get(&id).map(|(record, _)| &**record)
    }

    /// The log that freezing every channel may take.
    pub fn room_to_freeze(&self) -> u64 {
        self.room_to_freeze
    }

    pub fn put_channel(&mut self, record: Arc<Channel>, state_bytes: u64) {
        let room = room_to_freeze(state_bytes);
        let replaced = match record.pruned {
            true => self.channels.remove(&record.id),
            false => self.channels.insert(record.id, (record, room)),
        };
        self.room_to_freeze = self.room_to_freeze + room - replaced.map_or(0, |(_, room)| room);
    }

    /// Returns how many bytes it frees, if it is at most half of what it replaces.
    pub fn put_value(&mut self, value: &Value) -> Option<u64> {
        let (len, old_len) = (value.summary().len, self.value_lens.insert(value.id, value.summary().len)?);
        (len < old_len && len <= old_len / 2).then(|| u64::from(old_len - len))
    }
}
