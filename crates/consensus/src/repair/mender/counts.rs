//! Counting a channel's rows, which shows that they are all here though no peer had them whole.

use std::{collections::BTreeMap, time::Duration};

use channel::ChannelName;
use quorum::{Channel, Gap, History, Place, Time};

/// A read may have failed, or the job been dropped.
const COUNT_AGAIN_AFTER: Duration = Duration::from_secs(120);

/// A count that is under way.
pub(crate) struct RowCount {
    pub era: u64,
    /// All of the rows that the record had when it began.
    pub rows: Gap,
    began: Time,
    next: Option<Place>,
    expected: u64,
    found: u64,
}

/// When each channel's last count began, and how it stands.
#[derive(Default)]
pub(super) struct Counts(BTreeMap<ChannelName, (Time, State)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    Short,
}

/// A fork leaves rows of two histories, and one's could stand in for the other's.
fn expected(record: &Channel) -> Option<u32> {
    record.past_rows.filter(|_| !record.is_forked())
}

impl RowCount {
    pub fn read_page(&mut self, history: &dyn History, max_htlcs: usize) {
        let (channel, end) = self.rows.end;
        let page = self.next.map_or(Vec::new(), |from| history.rows_from(channel, from, max_htlcs));
        self.found += page.iter().filter(|row| (row.number, row.seq) < end).count() as u64;
        self.next = page.last().map(|last| (last.number, last.seq + 1)).filter(|next| *next < end);
    }

    pub fn is_over(&self) -> bool {
        self.next.is_none()
    }

    pub fn is_whole(&self) -> bool {
        self.found == self.expected
    }
}

impl Counts {
    /// `None` if no count can tell anything new.
    pub fn begin(&mut self, record: &Channel, era: u64, now: Time) -> Option<RowCount> {
        let is_due = self.0.get(&record.id).is_none_or(|(began, _)| now >= *began + COUNT_AGAIN_AFTER);
        let expected = expected(record).filter(|_| is_due)?.into();
        self.0.insert(record.id, (now, State::Running));
        let rows = Gap { first: (record.id, Gap::FIRST_PLACE), end: (record.id, record.history_end()) };
        Some(RowCount { era, rows, began: now, next: Some(Gap::FIRST_PLACE), expected, found: 0 })
    }

    pub fn rows_came(&mut self, channel: ChannelName) {
        self.0.remove(&channel);
    }

    pub fn fell_short(&mut self, count: &RowCount) {
        if let Some((_, state)) = self.0.get_mut(&count.rows.end.0).filter(|(began, _)| *began == count.began)
        {
            *state = State::Short;
        }
    }

    pub fn may_prove_whole(&self, record: &Channel) -> bool {
        expected(record).is_some() && !matches!(self.0.get(&record.id), Some((_, State::Short)))
    }
}
