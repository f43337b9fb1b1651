//! What a durable witness's file holds: three small slots, and two large ones for a testimony with a frame's copy.

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Incarnation, Tokens};

use crate::{
    durable_witness::Anchor,
    medium::Fingerprint,
    sealed::{encode, seal, unseal},
};

/// They take the writes in turn, so no power cut tears the newest that is durable, whatever an earlier process left.
const SMALL_SLOTS: usize = 3;
const SMALL_SLOT_BYTES: usize = 4096;
/// All of a file before format 7, and of one whose disk has no room for more.
pub(crate) const LEAST_FILE_BYTES: usize = SMALL_SLOTS * SMALL_SLOT_BYTES;
/// Each process flushes a small slot before it writes one of these.
const LARGE_SLOTS: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    pub anchor: Anchor,
    /// Of the file that it was written to. A copy of that file may be as old as any store.
    pub file: Fingerprint,
    pub admitted: Incarnation,
    /// Tells the newest of those that name one frame. Formats before 7 have neither this nor the next.
    pub writes: u64,
    pub tokens: Tokens,
}

impl Testimony {
    pub fn in_slot(&self, locked_copy: &[u8]) -> Vec<u8> {
        encode(&seal(&(self, locked_copy)))
    }
}

/// The slots that were last written.
#[derive(Clone, Copy, Default)]
pub(crate) struct Slots {
    small: usize,
    large: usize,
}

impl Slots {
    pub fn file_bytes(large_bytes: usize) -> usize {
        LEAST_FILE_BYTES + LARGE_SLOTS * large_bytes
    }

    /// Its offset.
    pub fn next_small(&mut self) -> usize {
        self.small = (self.small + 1) % SMALL_SLOTS;
        self.small * SMALL_SLOT_BYTES
    }

    pub fn next_large(&mut self, large_bytes: usize) -> usize {
        self.large = (self.large + 1) % LARGE_SLOTS;
        LEAST_FILE_BYTES + self.large * large_bytes
    }
}

pub(crate) struct Newest {
    pub testimony: Testimony,
    /// Empty in a small slot.
    pub locked_copy: Vec<u8>,
    pub slots: Slots,
}

pub(crate) fn newest_in(bytes: &[u8], large_bytes: usize) -> Option<Newest> {
    let (small, large) = bytes.split_at(bytes.len().min(LEAST_FILE_BYTES));
    let small = newest_of(small, SMALL_SLOT_BYTES);
    let slots = Slots { small: small.as_ref().map_or(0, |(at, ..)| *at), large: 0 };
    let (_, testimony, locked_copy) =
        small.into_iter().chain(newest_of(large, large_bytes)).max_by_key(age)?;
    Some(Newest { testimony, locked_copy, slots })
}

type InSlot = (usize, Testimony, Vec<u8>);

fn age((_, testimony, _): &InSlot) -> (u64, u64) {
    (testimony.anchor.link.number, testimony.writes)
}

fn newest_of(slots: &[u8], slot_bytes: usize) -> Option<InSlot> {
    let parse = |(at, mut slot): (usize, &[u8])| {
        let padded =
            [unseal(&Vec::deserialize(&mut slot).ok()?)?, &[0; size_of::<(u64, Tokens, u32)>()]].concat();
        let (testimony, locked_copy) = BorshDeserialize::deserialize(&mut &padded[..]).ok()?;
        Some((at, testimony, locked_copy))
    };
    slots.chunks(slot_bytes).enumerate().filter_map(parse).max_by_key(age)
}
