//! Keeping a copy of the backup in a bucket. It never takes the place of a copy that has more.

use std::{
    fs::File,
    io::Read,
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use marks::{Shelf, Version};
use parking_lot::Mutex;

use super::file::BackupFile;

/// So that withdrawn keys or a lost copy are noticed while no channel opens.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// The file goes whole, so a large one goes less often: for 40,000 channels, every 22 s.
const AVERAGE_BYTES_A_SECOND: f64 = 1e6;

/// The file is only ever appended to or replaced, so its inode and length stand for its contents.
type Edition = (u64, u64);

pub(crate) struct Offsite {
    shelf: Shelf,
    name: String,
    sent: Option<(Edition, Version)>,
    not_before: Instant,
    look_at: Instant,
}

impl Offsite {
    pub(super) fn new(shelf: Shelf, name: String) -> Self {
        Self { shelf, name, sent: None, not_before: Instant::now(), look_at: Instant::now() }
    }

    /// `None` if nothing was due.
    pub(super) fn sync(&mut self, file: &Mutex<BackupFile>) -> Option<anyhow::Result<()>> {
        let (now, path) = (Instant::now(), file.try_lock()?.path.clone());
        let edition = std::fs::metadata(path).map(|found| (found.ino(), found.len())).ok()?;
        let is_sent = self.sent.as_ref().is_some_and(|(sent, _)| *sent == edition);
        if now < self.not_before || is_sent && now < self.look_at {
            return None;
        }
        let outcome = self.send(file, is_sent).inspect_err(|_| self.shelf.forget_keys());
        let (pause, look_in) = match &outcome {
            Ok(bytes) => (Duration::from_secs_f64(*bytes as f64 / AVERAGE_BYTES_A_SECOND), LOOK_EVERY),
            Err(_) => (RETRY_AFTER, RETRY_AFTER),
        };
        (self.not_before, self.look_at) = (Instant::now() + pause, Instant::now() + look_in);
        Some(outcome.map(drop))
    }

    /// Returns how many bytes went.
    fn send(&mut self, file: &Mutex<BackupFile>, is_sent: bool) -> anyhow::Result<u64> {
        let is_ours = |found: &Version| self.sent.as_ref().is_some_and(|(_, ours)| ours == found);
        match self.shelf.find(&self.name)? {
            Some((found, _)) if is_ours(&found) && is_sent => return Ok(0),
            // An earlier host knew the peers' names, and a cluster that has lost updates lists too few channels.
            Some((found, _)) if !is_ours(&found) => {
                let theirs = tempfile::NamedTempFile::new()?;
                self.shelf.download(&self.name, theirs.path())?;
                BackupFile::adopt(file, theirs.path())?;
            }
            _ => {}
        }
        self.shelf.require_marks_out_of_reach()?;
        let (opened, found) = {
            let between_writes = file.lock();
            File::open(&between_writes.path)
                .and_then(|opened| opened.metadata().map(|found| (opened, found)))?
        };
        let version = self.shelf.upload(&self.name, opened.take(found.len()))?;
        self.sent = Some(((found.ino(), found.len()), version));
        Ok(found.len())
    }
}
