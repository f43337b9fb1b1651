//! What waits for the watcher's thread. Adding to it never waits for that thread.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::ChannelName;
use claims::Report;
use parking_lot::{Condvar, Mutex};
use quorum::{Channel, Notice, Write};
use rustc_hash::FxHashMap;

/// Heartbeats beyond this are dropped. The engine itself limits its looks and tasks.
const MAX_NOTICES: usize = 4096;
/// An update changes its record three times within some milliseconds, and the watcher needs only the last. So this
/// many records, which take about 10,000 updates a second, wait for [`RECORDS_WAIT`] unless something else has come.
const MANY_RECORDS: usize = 256;
/// Well under the 100 ms within which a writer counts on the watcher to have an update.
const RECORDS_WAIT: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    arrived: Condvar,
}

#[derive(Default)]
pub(super) struct Mail {
    /// Only the newest of each channel.
    pub records: FxHashMap<ChannelName, Arc<Channel>>,
    pub notices: Vec<Notice>,
    pub reports: Vec<Report>,
    pub is_stopping: bool,
    oldest_record_at: Option<Instant>,
    has_closing_record: bool,
}

impl Mail {
    fn records_can_wait(&self) -> bool {
        self.records.len() >= MANY_RECORDS
            && !self.has_closing_record
            && self.reports.is_empty()
            && self.notices.iter().all(|notice| matches!(notice, Notice::Gossip { .. }))
            && self.oldest_record_at.is_some_and(|at| at.elapsed() < RECORDS_WAIT)
    }
}

impl Inbox {
    /// Must be called in the order of the writes. It wakes nobody, as it is on the path of every update.
    pub fn written(&self, writes: &[Write]) {
        let mut records = writes.iter().filter_map(|write| write.channel.as_ref()).peekable();
        if records.peek().is_some() {
            let mut mail = self.mail.lock();
            mail.oldest_record_at.get_or_insert_with(Instant::now);
            for record in records {
                mail.has_closing_record |= record.is_closing();
                mail.records.insert(record.id, record.clone());
            }
        }
    }

    pub fn notify(&self, notice: Notice) {
        self.post(|mail| {
            if mail.notices.len() < MAX_NOTICES || !matches!(notice, Notice::Gossip { .. }) {
                mail.notices.push(notice);
            }
        });
    }

    pub(super) fn post(&self, add: impl FnOnce(&mut Mail)) {
        add(&mut self.mail.lock());
        self.arrived.notify_one();
    }

    /// Waits up to `patience` for anything but records, and less if many of those have waited their time.
    pub(super) fn take(&self, patience: Duration) -> Mail {
        let mut mail = self.mail.lock();
        if mail.notices.is_empty() && mail.reports.is_empty() && !mail.is_stopping {
            let many_since = mail.oldest_record_at.filter(|_| mail.records.len() >= MANY_RECORDS);
            let left = many_since.map_or(patience, |at| RECORDS_WAIT.saturating_sub(at.elapsed()));
            self.arrived.wait_for(&mut mail, patience.min(left));
        }
        if mail.records_can_wait() {
            return Mail {
                notices: mem::take(&mut mail.notices),
                is_stopping: mail.is_stopping,
                ..Mail::default()
            };
        }
        let records = FxHashMap::with_capacity_and_hasher(mail.records.len(), Default::default());
        mem::replace(&mut mail, Mail { records, ..Mail::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_fresh_records_of_open_channels_wait() {
        let mail = |count: u64| Mail {
            records: (0..count)
                .map(|id| {
                    (ChannelName::of_first_node(id), Channel::empty(ChannelName::of_first_node(id)).into())
                })
                .collect(),
            // Ahead, so that the test's own pace cannot age them.
            oldest_record_at: Some(Instant::now() + Duration::from_secs(3600)),
            ..Mail::default()
        };
        let many = || mail(MANY_RECORDS as u64);
        assert!(many().records_can_wait());
        for mail in [
            mail(3),
            Mail { has_closing_record: true, ..many() },
            Mail { notices: vec![Notice::Saving(true)], ..many() },
            Mail { oldest_record_at: Some(Instant::now() - RECORDS_WAIT), ..many() },
        ] {
            assert!(!mail.records_can_wait());
        }
    }

    #[test]
    fn records_that_wait_do_not_also_wait_for_the_next_tick() {
        let (inbox, tick, began) = (Inbox::default(), Duration::from_secs(20), Instant::now());
        inbox.post(|mail| {
            let ids = (0..MANY_RECORDS as u64).map(ChannelName::of_first_node);
            mail.records.extend(ids.map(|id| (id, Channel::empty(id).into())));
            mail.oldest_record_at = Some(began);
        });
        while inbox.take(tick).records.is_empty() {}
        assert!(began.elapsed() < tick);
    }
}
