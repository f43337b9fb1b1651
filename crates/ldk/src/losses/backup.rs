//! The node's part in its static backup, which the client keeps.

use std::sync::atomic::{AtomicBool, Ordering};

use client::BackupState;

use crate::{Notice, desk::Desk, signing::directory::Directory};

/// Raised once each time that the backup begins to fail.
#[derive(Default)]
pub(crate) struct BackupAlarm(AtomicBool);

impl BackupAlarm {
    pub fn follow(&self, desk: &Desk) {
        let state = desk.cluster.writer.backup_state();
        let was_failing = self.0.swap(matches!(state, BackupState::Failing(_)), Ordering::Relaxed);
        if let (BackupState::Failing(cause), false) = (state, was_failing) {
            desk.news.tell(Notice::Alarm { text: format!("cannot keep the backup of channels: {cause}") });
        }
    }
}

impl Desk {
    /// Also names the peers of the new channels in the backup.
    pub fn set_directory(&self, directory: Directory) {
        let new = directory.beyond(&self.directory.lock());
        for (script, peer) in new {
            if let Some(channel) = self.funded_by(&script) {
                _ = self.cluster.writer.name_peer(channel.id, &peer.to_string());
            }
        }
        *self.directory.lock() = directory;
    }
}
