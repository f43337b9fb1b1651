//! History rows as keys and values. Every byte counts: most rows hold one HTLC of 37 bytes.
//!
//! | key | value |
//! | --- | --- |
//! | `00` | the frame's number and hash, and then the [gaps and unread parts](crate::missing) |
//! | `00 00` | the generation of the archive's catalog, in 8 bytes |
//! | the channel's name, commitment number, `seq` | each new HTLC's direction, payment hash and expiry, in borsh |
//!
//! A name is the channel's id in 8 big-endian bytes. For any node but the first, nine `ff` and its id come before.
//! After every 65,536 new HTLCs, a row lists all that are pending, so a penalty never reads back past it. Releases
//! before 0.3.0 wrote no such rows.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, ChannelName, HistoryRow, NodeId, PastHtlc};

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

/// Begins every name but the first node's. It sorts after all of those, since no place begins with its last byte.
const OTHER_NODE: [u8; 9] = [0xff; 9];

/// Sorts as the names do.
pub(crate) fn put_name(key: &mut Vec<u8>, channel: ChannelName) {
    if channel.node != NodeId::FIRST {
        key.extend(OTHER_NODE);
        key.extend(channel.node.0.to_be_bytes());
    }
    key.extend(channel.id.0.to_be_bytes());
}

pub(crate) fn take_name(key: &mut &[u8]) -> Option<ChannelName> {
    let take_word = |key: &mut &[u8]| Some(u64::from_be_bytes(key.split_off(..8)?.try_into().ok()?));
    let Some(rest) = key.strip_prefix(&OTHER_NODE) else {
        return take_word(key).map(ChannelName::of_first_node);
    };
    *key = rest;
    Some(NodeId(take_word(key)?).channel(ChannelId(take_word(key)?)))
}

/// Sorts as the values do. Each number is its count of significant bytes, and then those bytes.
pub(crate) fn key(channel: ChannelName, (number, seq): Place) -> Vec<u8> {
    let mut key = Vec::with_capacity(26);
    put_name(&mut key, channel);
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

pub(crate) fn parse_key(mut key: &[u8]) -> Option<RowKey> {
    Some((take_name(&mut key)?, (take_number(&mut key)?, take_number(&mut key)?)))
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
        let (_, (number, seq)) = parse_key(key)?;
        let mut htlcs = Vec::new();
        while !value.is_empty() {
            htlcs.push(PastHtlc::deserialize(&mut value).ok()?);
        }
        Some(HistoryRow { number, seq, htlcs })
    };
    parse().map_or_else(|| damaged("a history row is malformed"), Ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_names_and_places_do_and_are_read_back() {
        let nodes = [0, 1, u64::MAX].map(NodeId);
        let names =
            nodes.iter().flat_map(|node| [0, 1 << 56, u64::MAX].map(|id| node.channel(ChannelId(id))));
        let rows: Vec<_> =
            names.flat_map(|name| [FIRST, (1, 300), LAST].map(|place| (name, place))).collect();
        let keys: Vec<_> = rows.iter().map(|(name, place)| key(*name, *place)).collect();
        assert!(rows.is_sorted() && keys.is_sorted());
        assert!(keys.iter().map(|key| parse_key(key).unwrap()).eq(rows));
    }
}
