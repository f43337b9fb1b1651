//! History rows as keys and values. Every byte counts: most rows hold one HTLC of 37 bytes.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, HistoryRow, PastHtlc};

use quorum::{Gap, RowKey};

use crate::{Result, error::damaged};

/// A row's commitment number and `seq`.
pub(crate) type Place = (u64, u64);

/// The key of the head, which names the log frame that the table reflects and then any gaps.
pub(crate) const HEAD: &[u8] = &[0];

pub(crate) const FIRST: Place = (0, 0);
pub(crate) const LAST: Place = (u64::MAX, u64::MAX);

pub(crate) fn place(row: &HistoryRow) -> Place {
    (row.number, row.seq)
}

/// Sorts as the values do. Each number is its count of significant bytes, and then those bytes.
pub(crate) fn key(channel: ChannelId, (number, seq): Place) -> Vec<u8> {
    let mut key = Vec::with_capacity(26);
    key.extend(channel.0.to_be_bytes());
    for value in [number, seq] {
        let zeros = value.leading_zeros() as usize / 8;
        key.push(8 - zeros as u8);
        key.extend(&value.to_be_bytes()[zeros..]);
    }
    key
}

pub(crate) fn value(htlcs: &[PastHtlc]) -> Vec<u8> {
    let mut value = Vec::with_capacity(size_of_val(htlcs));
    htlcs.iter().for_each(|htlc| htlc.serialize(&mut value).expect("encoding to memory cannot fail"));
    value
}

fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let len = usize::from(*bytes.split_off_first()?);
    Some(bytes.split_off(..len)?.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)))
}

pub(crate) fn parse_key(key: &[u8]) -> Option<RowKey> {
    let (channel, mut place) = key.split_first_chunk()?;
    Some((ChannelId(u64::from_be_bytes(*channel)), (take_number(&mut place)?, take_number(&mut place)?)))
}

/// The rows among these keys. Keys shorter than a channel id lie before them all, and other keys that are no
/// row's after them.
pub(crate) fn gap(keys: &RangeInclusive<Vec<u8>>) -> Option<Gap> {
    let first = parse_key(keys.start()).unwrap_or(Gap::EVERYTHING.first);
    let end = match parse_key(keys.end()) {
        Some((channel, (number, seq))) => (channel, (number, seq + 1)),
        None if keys.end().len() < size_of::<ChannelId>() => return None,
        None => Gap::EVERYTHING.end,
    };
    Some(Gap { first, end })
}

pub(crate) fn decode(key: &[u8], mut value: &[u8]) -> Result<HistoryRow> {
    let mut parse = || {
        let mut place = key.get(8..)?;
        let (number, seq) = (take_number(&mut place)?, take_number(&mut place)?);
        let mut htlcs = Vec::new();
        while !value.is_empty() {
            htlcs.push(PastHtlc::deserialize(&mut value).ok()?);
        }
        Some(HistoryRow { number, seq, htlcs })
    };
    parse().map_or_else(|| damaged("a history row is malformed"), Ok)
}
