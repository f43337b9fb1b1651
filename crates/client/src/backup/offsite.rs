//! Keeping a copy of the backup in a bucket. It never takes the place of a copy that has more.

use std::{
    io::Read,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use marks::{Shelf, Version};
use parking_lot::Mutex;
use quorum::Status;
use wire::{BucketUrl, Marks};

use super::{
    file::{BackupFile, Edition, Snapshot, edition_at},
    refresh::Source,
};

/// So that withdrawn keys or a lost copy are noticed while no channel opens.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// The file goes whole, so a large one goes less often: for 40,000 channels, every 22 s.
const AVERAGE_BYTES_A_SECOND: f64 = 1e6;

struct Sent {
    edition: Edition,
    losses: u64,
    version: Version,
}

pub(crate) struct Offsite {
    shelf: Shelf,
    name: String,
    cluster: Source,
    marks_in_file: Option<Marks>,
    /// Where the replicas that answered last keep their marks, as far as that is known.
    places: Option<Vec<Option<Marks>>>,
    sent: Option<Sent>,
    has_listed: bool,
    not_before: Instant,
    look_at: Instant,
}

impl Offsite {
    pub(super) fn new(shelf: Shelf, name: String, cluster: Source, marks_in_file: Option<Marks>) -> Self {
        Self {
            shelf,
            name,
            cluster,
            marks_in_file,
            places: None,
            sent: None,
            has_listed: false,
            not_before: Instant::now(),
            look_at: Instant::now(),
        }
    }

    /// `None` if nothing was due.
    pub(super) fn sync(&mut self, file: &Mutex<BackupFile>) -> Option<anyhow::Result<()>> {
        let (now, path) = (Instant::now(), file.try_lock()?.path.clone());
        let edition = edition_at(&path).ok()?;
        let is_sent = self.sent.as_ref().is_some_and(|sent| sent.edition == edition);
        if now < self.not_before || is_sent && now < self.look_at {
            return None;
        }
        let outcome = self.send(file, is_sent).and_then(|bytes| self.list_once().map(|()| bytes));
        let outcome = outcome.inspect_err(|_| self.shelf.forget_keys());
        let (pause, look_in) = match &outcome {
            Ok(bytes) => (Duration::from_secs_f64(*bytes as f64 / AVERAGE_BYTES_A_SECOND), LOOK_EVERY),
            Err(_) => (RETRY_AFTER, RETRY_AFTER),
        };
        (self.not_before, self.look_at) = (Instant::now() + pause, Instant::now() + look_in);
        Some(outcome.map(drop))
    }

    /// Returns how many bytes went.
    fn send(&mut self, file: &Mutex<BackupFile>, is_sent: bool) -> anyhow::Result<u64> {
        let found = self.shelf.find(&self.name)?.map(|(version, _)| version);
        let ours = self.sent.as_ref().filter(|sent| Some(&sent.version) == found.as_ref());
        if ours.is_some() && is_sent {
            return Ok(0);
        }
        let mut snapshot = file.lock().snapshot()?;
        // Only the bucket then knows the peers' names, and a cluster that has lost updates lists too few channels.
        if found.is_some() && ours.is_none_or(|sent| sent.losses != snapshot.losses) {
            let (theirs, losses) = (file.lock().scratch()?, snapshot.losses);
            self.shelf.download(&self.name, theirs.path())?;
            BackupFile::adopt(file, theirs.path())?;
            snapshot = file.lock().snapshot()?;
            ensure!(snapshot.losses == losses, "the backup lost lines while the copy was merged into it");
        }
        for marks in self.buckets_of_marks()? {
            self.shelf.require_out_of_reach(&marks)?;
        }
        let Snapshot { lines, edition, losses } = snapshot;
        let bytes = lines.metadata()?.len();
        let version = self.shelf.upload(&self.name, lines.take(bytes))?;
        self.sent = Some(Sent { edition, losses, version });
        Ok(bytes)
    }

    /// A recovery begins with a list, which can fail where a put works.
    fn list_once(&mut self) -> anyhow::Result<()> {
        self.has_listed = self.has_listed || self.shelf.names().map(|_| true)?;
        Ok(())
    }

    /// The replicas know best. This node's file may be from before a change of bucket, or name none.
    fn buckets_of_marks(&mut self) -> anyhow::Result<Vec<BucketUrl>> {
        let statuses = self.cluster.statuses();
        if !statuses.is_empty() {
            let place_of = |status: &Status| match &status.vitals.marks_at {
                Some(place) => place.parse().ok(),
                // Release 0.7.0 does not say.
                None if status.recovery.marks.is_kept => self.marks_in_file.clone(),
                None => Some(Marks::Operator),
            };
            let mut places = Vec::from_iter(statuses.iter().map(place_of));
            places.dedup();
            if places.contains(&None) && self.places.as_ref().is_none_or(|before| !before.contains(&None)) {
                tracing::warn!(
                    "the backup's keys are not checked against the marks until the replicas are upgraded, \
                     or this node's cluster.toml has `marks`"
                );
            }
            self.places = Some(places);
        }
        let places = self.places.as_ref().context("no replica has said yet where the marks are")?;
        let bucket = |place: &Marks| if let Marks::Bucket(url) = place { Some(url.clone()) } else { None };
        Ok(places.iter().flatten().filter_map(bucket).collect())
    }
}
