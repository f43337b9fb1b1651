//! What waits for the watcher's thread. Adding to it never waits for that thread.

use std::{mem, sync::Arc, time::Duration};

use channel::ChannelName;
use claims::Report;
use consensus::Notice;
use parking_lot::{Condvar, Mutex};
use quorum::{Channel, Write};
use rustc_hash::FxHashMap;

/// Heartbeats beyond this are dropped. The engine itself limits its looks and tasks.
const MAX_NOTICES: usize = 4096;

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
}

impl Inbox {
    /// Must be called in the order of the writes. It wakes nobody, as it is on the path of every update.
    pub fn written(&self, writes: &[Write]) {
        let mut records = writes.iter().filter_map(|write| write.channel.as_ref()).peekable();
        if records.peek().is_some() {
            self.mail.lock().records.extend(records.map(|record| (record.id, record.clone())));
        }
    }

    pub fn notify(&self, notice: Notice) {
        self.post(|mail| {
            if mail.notices.len() < MAX_NOTICES
                || !matches!(notice, Notice::Gossip { .. } | Notice::Asked(..))
            {
                mail.notices.push(notice);
            }
        });
    }

    pub(super) fn post(&self, add: impl FnOnce(&mut Mail)) {
        add(&mut self.mail.lock());
        self.arrived.notify_one();
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.mail.lock().is_stopping
    }

    /// Waits up to `patience` for anything but records.
    pub(super) fn take(&self, patience: Duration) -> Mail {
        let mut mail = self.mail.lock();
        if mail.notices.is_empty() && mail.reports.is_empty() && !mail.is_stopping {
            self.arrived.wait_for(&mut mail, patience);
        }
        mem::take(&mut mail)
    }
}
