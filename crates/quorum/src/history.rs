//! The HTLCs of the counterparty's past commitments, and the gaps that damage leaves in them.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, HistoryRow};

use crate::{Unreadable, Value, ValueName, ValueSummary};

/// A row's commitment number and `seq`, which is the order of a channel's rows.
pub type Place = (u64, u64);

/// A channel and a place in it, which is the order of all rows.
pub type RowKey = (ChannelName, Place);

/// Rows, and the channel's first gap at or after the place that they were read from.
pub type HistoryPage = (Vec<HistoryRow>, Option<Gap>);

/// A reader sees every row whose write was flushed, except in a gap.
///
/// Reads return whole rows, and stop after the row that reaches `max_htlcs`. A missing row is an HTLC output
/// that no penalty takes, so whatever is copied to a peer must come from [`History::page_from`].
pub trait History {
    /// The rows at or after `from`, oldest first.
    fn rows_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> Vec<HistoryRow>;

    /// The rows at or before `through`, newest first.
    fn rows_back(&self, channel: ChannelName, through: Place, max_htlcs: usize) -> Vec<HistoryRow>;

    /// As [`History::rows_from`], with the channel's first gap at or after `from`.
    fn page_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> HistoryPage {
        (self.rows_from(channel, from, max_htlcs), None)
    }

    /// As [`History::page_from`], and whether that gap may only hide rows that cannot be read just now.
    fn page_for_mending(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> (HistoryPage, bool) {
        (self.page_from(channel, from, max_htlcs), false)
    }

    /// Every row of `gap` has been written again, unless there has been more damage since `era`.
    fn mended(&self, _era: u64, _gap: Gap) {}

    /// About that many bytes from the start of `wanted`, which lies in one channel. `None` if there is a gap there, or if
    /// those rows are not packed yet.
    fn pack(&self, _wanted: Gap, _bytes: usize) -> Option<Shipment> {
        None
    }

    /// Stores a peer's shipments, which are in the order of their rows. Returns whether all are durable.
    fn adopt(&self, _shipments: &[Shipment]) -> bool {
        false
    }

    /// The newest put that was flushed, or a later one.
    fn value(&self, id: ValueName) -> Result<Option<Value>, Unreadable> {
        Err(Unreadable::Failed(crate::ValueSummary { id, stamp: Default::default(), len: 0 }))
    }
}

/// Every row of a channel from `from` up to but not including `end`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shipment {
    pub channel: ChannelName,
    pub from: Place,
    pub end: Place,
    /// As the store packs them.
    pub pages: Vec<u8>,
}

/// Rows from `first` up to but not including `end` may be missing. No row has the highest key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub first: RowKey,
    pub end: RowKey,
}

impl Gap {
    pub const FIRST_PLACE: Place = (0, 0);
    pub const END_PLACE: Place = (u64::MAX, u64::MAX);
    pub const EVERYTHING: Self =
        Self { first: (ChannelName::MIN, Self::FIRST_PLACE), end: (ChannelName::MAX, Self::END_PLACE) };

    /// A channel's rows, starting at `from`.
    pub fn rest_of(channel: ChannelName, from: Place) -> Self {
        Self { first: (channel, from), end: (channel, Self::END_PLACE) }
    }

    pub fn overlap(self, other: Self) -> Option<Self> {
        Some(Self { first: self.first.max(other.first), end: self.end.min(other.end) }).filter(Self::is_open)
    }

    fn is_open(&self) -> bool {
        self.first < self.end
    }
}

/// A store's gaps, in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// Goes up with each new damage, which voids the mending that is under way.
    pub era: u64,
    /// The store has parts that it cannot read or has yet to examine, so the list may change with no help from peers.
    pub is_provisional: bool,
    /// Some of those parts are still read from.
    pub is_salvaging: bool,
    /// Some of the values whose bytes are damaged.
    pub values: Vec<ValueSummary>,
    list: Vec<Gap>,
}

impl Gaps {
    /// What a status calls the part of the store that has them.
    pub const PART: &str = "history";

    pub fn list(&self) -> &[Gap] {
        &self.list
    }

    pub fn open(&mut self, gaps: impl IntoIterator<Item = Gap>) {
        self.era += 1;
        self.list.extend(gaps.into_iter().filter(Gap::is_open));
        self.list.sort_unstable();
        self.list.dedup_by(|later, earlier| {
            let touches = later.first <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
    }

    pub fn close(&mut self, closed: Gap) {
        let sides = |gap: &Gap| {
            [Gap { end: gap.end.min(closed.first), ..*gap }, Gap { first: gap.first.max(closed.end), ..*gap }]
        };
        let touched = self.touching(closed);
        let left = Vec::from_iter(self.list[touched.clone()].iter().flat_map(sides).filter(Gap::is_open));
        self.list.splice(touched, left);
    }

    /// As [`Gaps::open`], and quick however long the list is. A mass close on a full disk leaves a gap in each channel.
    pub fn open_one(&mut self, gap: Gap) {
        self.era += 1;
        if gap.is_open() {
            let touched = self.touching(gap);
            let join =
                |all: Gap, one: &Gap| Gap { first: all.first.min(one.first), end: all.end.max(one.end) };
            let joined = self.list[touched.clone()].iter().fold(gap, join);
            self.list.splice(touched, [joined]);
        }
    }

    fn touching(&self, range: Gap) -> std::ops::Range<usize> {
        let start = self.list.partition_point(|gap| gap.end < range.first);
        start..self.list.partition_point(|gap| gap.first <= range.end).max(start)
    }

    pub fn first_within(&self, range: Gap) -> Option<Gap> {
        self.list.get(self.list.partition_point(|gap| gap.end <= range.first))?.overlap(range)
    }
}

/// What a peer has of one channel's rows, from the place that was asked for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    pub rows: Vec<HistoryRow>,
    /// The first place that this answer does not speak for.
    pub end: Place,
    /// No row before `end` is missing.
    pub is_whole: bool,
    /// The sender may show more later: it cannot read just now, is behind, or has a store that awaits its rebuilding.
    pub is_provisional: bool,
}

impl Rows {
    /// Reads the rows of `wanted`, which lies in one channel, up to where they stop being all whole or all in
    /// doubt. `lacks_from` is the place from which this replica is behind the asker.
    pub fn read(history: &dyn History, wanted: Gap, lacks_from: Place, max_htlcs: usize) -> Self {
        let (channel, from) = wanted.first;
        let ((mut rows, gap), is_unread) = history.page_for_mending(channel, from, max_htlcs);
        let (is_whole, changes_at) = match gap {
            _ if lacks_from <= from => (false, Gap::END_PLACE),
            Some(gap) if gap.first.1 <= from => (false, gap.end.1),
            Some(gap) => (true, gap.first.1.min(lacks_from)),
            None => (true, lacks_from),
        };
        let is_full = rows.iter().map(|row| row.htlcs.len()).sum::<usize>() >= max_htlcs;
        let page_end = rows.last().filter(|_| is_full).map(|last| (last.number, last.seq + 1));
        let end = page_end.unwrap_or(Gap::END_PLACE).min(changes_at).min(wanted.end.1);
        rows.retain(|row| (row.number, row.seq) < end);
        Self { rows, end, is_whole, is_provisional: !is_whole && (is_unread || lacks_from <= from) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap(first: u64, end: u64) -> Gap {
        Gap {
            first: (ChannelName::of_first_node(1), (first, 0)),
            end: (ChannelName::of_first_node(1), (end, 0)),
        }
    }

    #[test]
    fn gaps_join_when_they_touch_and_split_when_mended_in_the_middle() {
        let mut gaps = Gaps::default();
        gaps.open([gap(20, 30), gap(1, 5), gap(5, 9), gap(2, 3), gap(12, 12)]);
        assert_eq!(gaps.list(), [gap(1, 9), gap(20, 30)]);
        gaps.close(gap(3, 22));
        gaps.close(gap(25, 26));
        assert_eq!(gaps.list(), [gap(1, 3), gap(22, 25), gap(26, 30)]);
        assert_eq!(gaps.first_within(gap(3, 24)), Some(gap(22, 24)));
        assert_eq!(gaps.first_within(gap(3, 22)), None);
        [gap(25, 26), gap(10, 12), gap(0, 2), gap(15, 15)].into_iter().for_each(|gap| gaps.open_one(gap));
        assert_eq!(gaps.list(), [gap(0, 3), gap(10, 12), gap(22, 30)]);
    }
}
