//! What waits for the watcher's thread. Adding to it never waits for that thread.

use std::{mem, sync::Arc, time::Duration};

use channel::ChannelName;
use claims::Report;
use consensus::Notice;
use parking_lot::{Condvar, Mutex};
use quorum::{Channel, Write};
use rustc_hash::FxHashMap;

use super::TICK;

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
    /// The watcher waits for longer than a record may.
    is_dozing: bool,
}

impl Inbox {
    /// Must be called in the order of the writes. It is on the path of every update, so it wakes only a watcher that
    /// has had nothing to do.
    pub fn written(&self, writes: &[Write]) {
        let mut records = writes.iter().filter_map(|write| write.channel.as_ref()).peekable();
        if records.peek().is_some() {
            let mut mail = self.mail.lock();
            mail.records.extend(records.map(|record| (record.id, record.clone())));
            if mem::take(&mut mail.is_dozing) {
                self.arrived.notify_one();
            }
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

    /// Waits a [`TICK`] for anything but records, or as long as the watcher is `idle` for anything at all.
    pub(super) fn take(&self, idle: Duration) -> Mail {
        let mut mail = self.mail.lock();
        if mail.notices.is_empty() && mail.reports.is_empty() && !mail.is_stopping {
            mail.is_dozing = idle > TICK && mail.records.is_empty();
            let patience = if mail.is_dozing { idle } else { TICK };
            self.arrived.wait_for(&mut mail, patience);
        }
        mem::take(&mut mail)
    }
}
