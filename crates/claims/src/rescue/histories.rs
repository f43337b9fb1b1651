//! The histories of several stores, read as one.

use channel::{ChannelName, HistoryRow};
use quorum::{History, Place};

/// Each may have rows that the others lack.
pub struct Histories<'a>(pub Vec<&'a dyn History>);

impl Histories<'_> {
    /// In the order of `key`, as far as every store's page reaches.
    fn merged<K: Ord>(
        &self,
        page: impl Fn(&dyn History) -> Vec<HistoryRow>,
        key: impl Fn(Place) -> K,
    ) -> Vec<HistoryRow> {
        let place = |row: &HistoryRow| key((row.number, row.seq));
        let pages = Vec::from_iter(self.0.iter().map(|history| page(*history)));
        let end = pages.iter().filter_map(|page| page.last()).map(place).min();
        let mut rows = Vec::from_iter(pages.into_iter().flatten().filter(|row| Some(place(row)) <= end));
        rows.sort_by_key(place);
        rows.dedup();
        rows
    }
}

impl History for Histories<'_> {
    fn rows_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.merged(|store| store.rows_from(channel, from, max_htlcs), |place| place)
    }

    fn rows_back(&self, channel: ChannelName, through: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.merged(|store| store.rows_back(channel, through, max_htlcs), std::cmp::Reverse)
    }
}
