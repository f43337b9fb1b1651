//! Keeping a writer's backup current. No call ever waits for it.
//!
//! Each opening is written as it is saved, and a check asks the cluster for whatever that may have missed.

use std::{
    mem,
    path::Path,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{ChannelId, ChannelParams};
use parking_lot::{Condvar, Mutex};
use quorum::Refusal;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{
    BackupError, BackupState, Origin,
    file::BackupFile,
    format::Line,
    offsite::Offsite,
    refresh::Source,
    threads::{self, CHECK_EVERY},
};
use crate::{Error, thread::Handle, troubles::BackupLamp};

const REFRESH_EVERY: Duration = Duration::from_secs(3600);
/// Openings that come in a burst share a flush.
const BETWEEN_FLUSHES: Duration = Duration::from_millis(50);
/// A write may wait for the whole file to be read, which takes seconds at a million channels.
const HUNG_AFTER: Duration = Duration::from_secs(30);
const LINES_PER_FLUSH: usize = 1 << 15;
/// Room to name each of a million channels at once, while the disk is away.
const MAX_UNWRITTEN: usize = 1 << 21;

/// Dropping it ends the writing and the checks.
pub(crate) struct Keeper(Arc<Shared>);

pub(super) struct Shared {
    file: Mutex<BackupFile>,
    work: Mutex<Work>,
    queued: Notify,
    written: Condvar,
    lamp: BackupLamp,
    /// `None` during a check, and once the writer is fenced or stopped.
    checker: Mutex<Option<Checker>>,
}

struct Checker {
    cluster: Source,
    refresh_at: Instant,
    /// They have had a round, in case they were still on their way.
    doubtful: Vec<ChannelId>,
}

struct Work {
    /// They stay here until they are flushed.
    unwritten: Vec<Line>,
    /// Channels whose opening may have been saved, though no caller has heard so.
    doubtful: Vec<ChannelId>,
    state: BackupState,
    /// Why the bucket lacks the newest copy.
    offsite_failure: Option<String>,
    is_stopping: bool,
}

/// An opening on its way to the cluster. If it is dropped, the cluster is asked what became of it.
pub(crate) struct Opening {
    shared: Arc<Shared>,
    id: ChannelId,
    params: Option<Arc<ChannelParams>>,
}

impl Keeper {
    pub fn start(
        client: &Arc<Handle>,
        folder: &Path,
        origin: Origin,
        shelf: Option<marks::Shelf>,
        marks_in_file: Option<wire::Marks>,
    ) -> std::io::Result<Self> {
        let work = Work {
            unwritten: Vec::new(),
            doubtful: Vec::new(),
            state: BackupState::Unchecked,
            offsite_failure: None,
            is_stopping: false,
        };
        let cluster = Source(Arc::downgrade(client), crate::NodeId::named(&origin.node));
        let offsite =
            shelf.map(|shelf| Offsite::new(shelf, origin.file_name(), cluster.clone(), marks_in_file));
        let file = Mutex::new(BackupFile::new(folder, origin));
        let checker = Checker { cluster, refresh_at: Instant::now(), doubtful: Vec::new() };
        let (work, checker) = (Mutex::new(work), Mutex::new(Some(checker)));
        let (queued, written, lamp) = (Notify::new(), Condvar::new(), client.backup_lamp.clone());
        let shared = Arc::new(Shared { file, work, queued, written, lamp, checker });
        let (writing, copying) = (shared.clone().write(), shared.clone().copy(offsite, client.fence()));
        threads::keep(Arc::downgrade(&shared), async move { _ = tokio::join!(writing, copying) })?;
        Ok(Self(shared))
    }

    pub fn state(&self) -> BackupState {
        self.0.work.lock().overall()
    }

    pub fn expect(&self, id: ChannelId, params: Arc<ChannelParams>) -> Opening {
        Opening { shared: self.0.clone(), id, params: Some(params) }
    }

    pub fn name_peer(&self, id: ChannelId, peer: &str) -> Result<(), Refusal> {
        self.0.queue(Line::Peer(id, peer.to_owned()))
    }

    /// Gives up on a disk that fails or hangs.
    pub fn wait_until_written(&self) {
        let is_writing =
            |work: &mut Work| !work.unwritten.is_empty() && !matches!(work.state, BackupState::Failing(_));
        let wait = self.0.written.wait_while_for(&mut self.0.work.lock(), is_writing, HUNG_AFTER);
        if wait.timed_out() {
            self.0.report_hang();
        }
    }
}

impl Work {
    fn overall(&self) -> BackupState {
        match (&self.state, &self.offsite_failure) {
            (BackupState::Unchecked | BackupState::Current, Some(cause)) => {
                BackupState::Failing(cause.clone())
            }
            (state, _) => state.clone(),
        }
    }
}

impl Drop for Keeper {
    /// A program may end right after an opening.
    fn drop(&mut self) {
        self.wait_until_written();
        self.0.work.lock().is_stopping = true;
        self.0.queued.notify_one();
    }
}

impl Opening {
    pub fn saved(mut self) {
        let (shared, id) = (&self.shared, self.id);
        self.params.take_if(|params| shared.queue(Line::Channel(id, params.clone())).is_ok());
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        if self.params.is_some() {
            let mut work = self.shared.work.lock();
            if work.doubtful.len() < MAX_UNWRITTEN {
                work.doubtful.push(self.id);
            }
        }
    }
}

impl Shared {
    fn queue(&self, line: Line) -> Result<(), Refusal> {
        let mut work = self.work.lock();
        if work.unwritten.len() >= MAX_UNWRITTEN {
            return Err(Refusal::Overloaded);
        }
        work.unwritten.push(line);
        if work.unwritten.len() == 1 {
            self.queued.notify_one();
        }
        Ok(())
    }

    async fn write(self: Arc<Self>) {
        while let Some(lines) = self.next_lines() {
            if lines.is_empty() {
                self.queued.notified().await;
            } else {
                let shared = self.clone();
                let mut flush = pin!(threads::blocking(move || shared.flush(&lines)));
                let pause = loop {
                    match timeout(HUNG_AFTER, &mut flush).await {
                        Ok(pause) => break pause,
                        Err(_) => self.report_hang(),
                    }
                };
                sleep(pause).await;
            }
        }
    }

    /// Until the writer stops or is fenced. Only a file that has been compared with the cluster goes out.
    async fn copy(self: Arc<Self>, mut offsite: Option<Offsite>, fenced: watch::Receiver<bool>) {
        while let Some(mut taken) = offsite.take() {
            sleep(CHECK_EVERY).await;
            if self.work.lock().is_stopping || *fenced.borrow() {
                return;
            }
            let shared = self.clone();
            offsite = Some(
                threads::copying(move || {
                    let is_current = shared.work.lock().state == BackupState::Current;
                    is_current
                        .then(|| taken.sync(&shared.file))
                        .flatten()
                        .inspect(|outcome| shared.note_copy(outcome));
                    taken
                })
                .await,
            );
        }
    }

    fn note_copy(&self, outcome: &anyhow::Result<()>) {
        let failure = outcome.as_ref().err().map(|cause| {
            let is_local = cause.is::<BackupError>()
                || matches!(cause.downcast_ref(), Some(marks::Error::Folder { .. }));
            if is_local { cause.to_string() } else { format!("its bucket: {cause}") }
        });
        let before = mem::replace(&mut self.work.lock().offsite_failure, failure.clone());
        self.light_lamp();
        match failure {
            _ if failure == before => {}
            Some(cause) => tracing::error!(%cause, "cannot copy the backup of channels"),
            None => tracing::info!("the backup of channels is in its bucket again"),
        }
    }

    fn light_lamp(&self) {
        let work = self.work.lock();
        self.lamp.set(matches!(work.overall(), BackupState::Failing(_)));
    }

    /// `None` once the keeper is gone.
    fn next_lines(&self) -> Option<Vec<Line>> {
        let work = self.work.lock();
        (!work.is_stopping).then(|| work.unwritten[..work.unwritten.len().min(LINES_PER_FLUSH)].to_vec())
    }

    /// Returns the pause before the next flush.
    fn flush(&self, lines: &[Line]) -> Duration {
        let added = self.file.lock().add(lines);
        if let Err(error) = added {
            self.enter(BackupState::Failing(error.to_string()));
            return CHECK_EVERY;
        }
        let mut work = self.work.lock();
        work.unwritten = work.unwritten.split_off(lines.len());
        self.written.notify_all();
        BETWEEN_FLUSHES
    }

    /// The check to run in this round, if there is a reason for one.
    pub fn due_check(self: Arc<Self>) -> Option<impl FnOnce()> {
        let has_lost_lines = self.file.try_lock().is_some_and(|file| file.may_have_lost_lines());
        let work = self.work.lock();
        let is_due = |checker: &Checker| {
            has_lost_lines || work.state != BackupState::Current || Instant::now() >= checker.refresh_at
        };
        let checker = self.checker.lock().take_if(|checker| {
            !work.is_stopping
                && (is_due(checker) || !checker.doubtful.is_empty() || !work.doubtful.is_empty())
        })?;
        let is_due = is_due(&checker);
        drop(work);
        Some(move || self.check(checker, is_due))
    }

    fn check(&self, mut checker: Checker, is_due: bool) {
        let Checker { cluster, refresh_at, doubtful } = &mut checker;
        let refreshed = if is_due { cluster.refresh(&self.file) } else { Ok(()) };
        match refreshed.and_then(|()| cluster.copy(&self.file, doubtful)) {
            Ok(()) => {
                *doubtful = mem::take(&mut self.work.lock().doubtful);
                if is_due {
                    *refresh_at = Instant::now() + REFRESH_EVERY;
                    self.enter(BackupState::Current);
                }
            }
            Err(BackupError::Cluster(Error::Fenced | Error::Stopped)) => return,
            Err(BackupError::Cluster(_)) if is_due && !self.is_failing() => {
                self.enter(BackupState::Unchecked)
            }
            Err(BackupError::Cluster(_)) => {}
            Err(error) => self.enter(BackupState::Failing(error.to_string())),
        }
        *self.checker.lock() = Some(checker);
    }

    fn report_hang(&self) {
        self.enter(BackupState::Failing(format!("a write has not ended in {HUNG_AFTER:?}")));
    }

    fn is_failing(&self) -> bool {
        matches!(self.work.lock().state, BackupState::Failing(_))
    }

    fn enter(&self, state: BackupState) {
        let before = mem::replace(&mut self.work.lock().state, state.clone());
        self.light_lamp();
        self.written.notify_all();
        match (before, state) {
            (BackupState::Failing(_), BackupState::Failing(_)) => {}
            (BackupState::Failing(_), _) => tracing::info!("the backup of channels can be written again"),
            (_, BackupState::Failing(cause)) => tracing::error!(%cause, "cannot keep the backup of channels"),
            _ => {}
        }
    }
}
