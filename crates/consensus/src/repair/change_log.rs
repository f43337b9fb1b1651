//! This run's recent changes, so that a peer can find what it missed without scanning every channel.

use std::{borrow::Cow, collections::VecDeque, time::Duration};

use channel::ChannelName;
use quorum::{RecordSummary, Summary, Time};
use rustc_hash::FxHashSet;

/// About 40 s of a busy node's changes. A peer further behind lists every channel once.
const KEPT: usize = 1 << 18;
pub(crate) const EXAMINED_PER_LISTING: usize = 2048;
/// A newer change is most likely still on its way to the peer from the writer.
pub(crate) const HELD_BACK: Duration = Duration::from_millis(25);
/// A peer that keeps up has long listed a change by then.
const SEAL_KEPT_FOR: Duration = Duration::from_secs(1);

enum Entry {
    AsOfChange(RecordSummary),
    /// A seal's summary is an allocation, of which each close would leave several behind.
    AsOfListing(ChannelName),
}

pub(crate) struct ChangeLog {
    entries: VecDeque<(Time, Entry)>,
    /// The entries that still hold a seal, each with its time and index.
    with_seal: VecDeque<(Time, u64, ChannelName)>,
    dropped: u64,
}

impl Default for ChangeLog {
    /// Growing would copy megabytes under the replica's lock, and on all five at the same update.
    fn default() -> Self {
        Self { entries: VecDeque::with_capacity(KEPT), with_seal: VecDeque::new(), dropped: 0 }
    }
}

impl ChangeLog {
    pub fn push(&mut self, now: Time, summary: RecordSummary) {
        if self.entries.len() == KEPT {
            self.entries.pop_front();
            self.dropped += 1;
        }
        while let Some((_, index, id)) = self.with_seal.pop_front_if(|(at, ..)| *at + SEAL_KEPT_FOR <= now) {
            if let Some(place) = index.checked_sub(self.dropped) {
                self.entries[place as usize].1 = Entry::AsOfListing(id);
            }
        }
        if let RecordSummary::Channel(summary) = &summary
            && summary.is_sealed()
        {
            self.with_seal.push_back((now, self.end(), summary.id));
        }
        self.entries.push_back((now, Entry::AsOfChange(summary)));
    }

    pub fn end(&self) -> u64 {
        self.dropped + self.entries.len() as u64
    }

    /// The newest summary of each record changed from `index` on, where to go on, and whether that was
    /// all. `None` if the log no longer reaches back that far.
    pub fn since(
        &self,
        index: u64,
        now: Time,
        current: impl Fn(ChannelName) -> Summary,
    ) -> Option<(Vec<RecordSummary>, u64, bool)> {
        let start =
            usize::try_from(index.checked_sub(self.dropped)?).ok().filter(|at| *at <= self.entries.len())?;
        let ripe = self.entries.partition_point(|(at, _)| *at + HELD_BACK <= now).max(start);
        let end = ripe.min(start + EXAMINED_PER_LISTING);
        let mut seen = FxHashSet::default();
        let newest_first = self.entries.range(start..end).rev().map(|(_, entry)| match entry {
            Entry::AsOfChange(summary) => Cow::Borrowed(summary),
            Entry::AsOfListing(id) => Cow::Owned(RecordSummary::Channel(current(*id))),
        });
        let summaries =
            newest_first.filter(|summary| seen.insert(summary.id())).map(Cow::into_owned).collect();
        Some((summaries, self.dropped + end as u64, end == ripe))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fills_and_wraps_without_growing() {
        let mut log = ChangeLog::default();
        let capacity = log.entries.capacity();
        (0..KEPT + 1).for_each(|_| log.push(Time::ZERO, RecordSummary::Channel(Default::default())));
        assert_eq!((log.entries.capacity(), log.end()), (capacity, KEPT as u64 + 1));
        let since = |index| log.since(index, HELD_BACK, |_| Summary::default());
        assert!(since(0).is_none() && since(1).is_some());
    }
}
