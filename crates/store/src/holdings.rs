//! What the log holds of each channel and value as of its last record, and the room that this takes.

use std::sync::Arc;

use channel::ChannelName;
use quorum::{Channel, Image, Value, ValueName};
use rustc_hash::FxHashMap;

/// A freeze logs a seal, a choice and a certificate, with no state. This allows for a duel of several ballots.
const FREEZE_BYTES: u64 = 1200;

/// A state, apart from its HTLCs.
const STATE_BYTES: u64 = 1000;
const HTLC_BYTES: u64 = 45;
const SIGNATURE_BYTES: u64 = 64;

#[derive(Default)]
pub(crate) struct Holdings {
    /// The replica's own records, each with its `room_to_freeze`.
    channels: FxHashMap<ChannelName, (Arc<Channel>, u64)>,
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
        holdings.channels.reserve(image.channels.len());
        image.channels.unordered().for_each(|record| holdings.put_channel(record.clone()));
        holdings.value_lens.extend(image.values.iter().map(|value| (value.id, value.len as usize)));
        holdings
    }

    pub fn channel(&self, id: ChannelName) -> Option<&Channel> {
        self.channels.get(&id).map(|(record, _)| &**record)
    }

    /// The log that freezing every channel may take.
    pub fn room_to_freeze(&self) -> u64 {
        self.room_to_freeze
    }

    pub fn put_channel(&mut self, record: Arc<Channel>) {
        let room = room_to_freeze(&record);
        let replaced = match record.pruned {
            true => self.channels.remove(&record.id),
            false => self.channels.insert(record.id, (record, room)),
        };
        self.room_to_freeze = self.room_to_freeze + room - replaced.map_or(0, |(_, room)| room);
    }

    /// Returns how many bytes it frees, if it is at most half of what it replaces.
    pub fn put_value(&mut self, value: &Value) -> Option<u64> {
        let (len, old_len) = (value.bytes.len(), self.value_lens.insert(value.id, value.bytes.len())?);
        (len < old_len && len <= old_len / 2).then(|| (old_len - len) as u64)
    }
}
