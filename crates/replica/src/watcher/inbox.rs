//! What waits for the watcher's thread. Adding to it never waits for that thread.

use std::{mem, sync::Arc, time::Instant};

use channel::ChannelName;
use claims::{Report, TICK, is_heartbeat};
use consensus::Notice;
use parking_lot::{Condvar, Mutex};
use quorum::{Channel, IDLE_BEAT, REPLICAS, Write};
use rustc_hash::FxHashMap;

/// Heartbeats beyond this are dropped. The engine itself limits its looks and tasks.
const MAX_NOTICES: usize = 4096;

#[derive(Default)]
pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    arrived: Condvar,
    /// What each peer said last.
    gossip: Mutex<[Vec<u8>; REPLICAS]>,
}

#[derive(Default)]
pub(super) struct Mail {
    /// Only the newest of each channel.
    pub records: FxHashMap<ChannelName, Arc<Channel>>,
    pub notices: Vec<Notice>,
    /// Heartbeats that say what the last one said, and so wake nobody, with the time when each came.
    pub repeats: Vec<(Instant, Notice)>,
    pub reports: Vec<Report>,
    pub is_stopping: bool,
    /// Until then the thread looks for records by itself. `None` if the next one must wake it.
    expects_records_until: Option<Instant>,
}

impl Inbox {
    /// Must be called in the order of the writes. It is on the path of every update, so only the first after a lull wakes the thread.
    pub fn written(&self, writes: &[Write]) {
        let mut records = writes.iter().filter_map(|write| write.channel.as_ref()).peekable();
        if records.peek().is_some() {
            let mut mail = self.mail.lock();
            if mail.records.is_empty() && mail.expects_records_until.is_none() {
                self.arrived.notify_one();
            }
            mail.records.extend(records.map(|record| (record.id, record.clone())));
        }
    }

    pub fn notify(&self, notice: Notice) {
        if self.is_repeat(&notice) {
            let repeats = &mut self.mail.lock().repeats;
            return repeats.extend((repeats.len() < MAX_NOTICES).then(|| (Instant::now(), notice)));
        }
        self.post(|mail| {
            if mail.notices.len() < MAX_NOTICES
                || !matches!(notice, Notice::Gossip { .. } | Notice::ClaimsAsked(..))
            {
                mail.notices.push(notice);
            }
        });
    }

    fn is_repeat(&self, notice: &Notice) -> bool {
        let Notice::Gossip { from, bytes } = notice else { return false };
        mem::replace(&mut self.gossip.lock()[usize::from(*from)], bytes.clone()) == *bytes
            && is_heartbeat(bytes)
    }

    pub(super) fn post(&self, add: impl FnOnce(&mut Mail)) {
        add(&mut self.mail.lock());
        self.arrived.notify_one();
    }

    /// Waits for anything but repeats, at most until `deadline`.
    pub(super) fn take(&self, deadline: Instant) -> Mail {
        let mut mail = self.mail.lock();
        let is_polling = mail.expects_records_until.is_some();
        if mail.notices.is_empty()
            && mail.reports.is_empty()
            && !mail.is_stopping
            && (is_polling || mail.records.is_empty())
        {
            let until = if is_polling { deadline.min(Instant::now() + TICK) } else { deadline };
            self.arrived.wait_until(&mut mail, until);
        }
        let (taken, now) = (mem::take(&mut *mail), Instant::now());
        // Or the map would grow under the replica's lock.
        mail.records.reserve(taken.records.len());
        mail.expects_records_until = match taken.records.is_empty() {
            true => taken.expects_records_until.filter(|until| now < *until),
            false => Some(now + IDLE_BEAT),
        };
        taken
    }
}
