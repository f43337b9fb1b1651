//! The two threads that keep a writer's backup current. No call ever waits for them.
//!
//! One writes each opening as it is saved. The other asks the cluster for whatever that may have missed.

use std::{
    mem,
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use channel::{ChannelId, ChannelParams};
use parking_lot::{Condvar, Mutex};
use quorum::Refusal;

use super::{BackupError, BackupState, Origin, file::BackupFile, format::Line, refresh::Source};
use crate::{Error, thread::Handle};

const REFRESH_EVERY: Duration = Duration::from_secs(3600);
/// Also the pause before anything that failed is tried again.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Openings that come in a burst share a flush.
const BETWEEN_FLUSHES: Duration = Duration::from_millis(50);
const LINES_PER_FLUSH: usize = 1 << 15;
/// Room to name each of a million channels at once, while the disk is away.
const MAX_UNWRITTEN: usize = 1 << 21;

/// Dropping it ends the threads.
pub(crate) struct Keeper(Arc<Shared>);

struct Shared {
    file: Mutex<BackupFile>,
    work: Mutex<Work>,
    changed: Condvar,
}

struct Work {
    /// They stay here until they are flushed.
    unwritten: Vec<Line>,
    /// Channels whose opening may have been saved, though no caller has heard so.
    doubtful: Vec<ChannelId>,
    state: BackupState,
    is_stopping: bool,
}

/// An opening on its way to the cluster. If it is dropped, the cluster is asked what became of it.
pub(crate) struct Opening {
    shared: Arc<Shared>,
    id: ChannelId,
    params: Option<Arc<ChannelParams>>,
}

impl Keeper {
    pub fn start(client: Weak<Handle>, folder: &Path, origin: Origin) -> std::io::Result<Self> {
        let work = Work {
            unwritten: Vec::new(),
            doubtful: Vec::new(),
            state: BackupState::Unchecked,
            is_stopping: false,
        };
        let file = Mutex::new(BackupFile::new(folder, origin));
        let keeper = Self(Arc::new(Shared { file, work: Mutex::new(work), changed: Condvar::new() }));
        let (writing, checking) = (keeper.0.clone(), keeper.0.clone());
        let named = || thread::Builder::new().name("quorum-backup".to_owned());
        named().spawn(move || writing.write())?;
        named().spawn(move || checking.check(&Source(client)))?;
        Ok(keeper)
    }

    pub fn state(&self) -> BackupState {
        self.0.work.lock().state.clone()
    }

    pub fn expect(&self, id: ChannelId, params: Arc<ChannelParams>) -> Opening {
        Opening { shared: self.0.clone(), id, params: Some(params) }
    }

    pub fn name_peer(&self, id: ChannelId, peer: &str) -> Result<(), Refusal> {
        self.0.queue(Line::Peer(id, peer.to_owned()))
    }
}

impl Drop for Keeper {
    /// A program may end right after an opening.
    fn drop(&mut self) {
        let mut work = self.0.work.lock();
        let is_writing =
            |work: &mut Work| !work.unwritten.is_empty() && !matches!(work.state, BackupState::Failing(_));
        self.0.changed.wait_while_for(&mut work, is_writing, CHECK_EVERY);
        work.is_stopping = true;
        self.0.changed.notify_all();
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
            self.changed.notify_all();
        }
        Ok(())
    }

    /// Returns false once the keeper is gone.
    fn pause(&self, span: Duration) -> bool {
        let mut work = self.work.lock();
        self.changed.wait_while_for(&mut work, |work| !work.is_stopping, span);
        !work.is_stopping
    }

    fn write(&self) {
        loop {
            let mut work = self.work.lock();
            self.changed.wait_while(&mut work, |work| work.unwritten.is_empty() && !work.is_stopping);
            if work.is_stopping {
                return;
            }
            let lines = work.unwritten[..work.unwritten.len().min(LINES_PER_FLUSH)].to_vec();
            drop(work);
            let added = self.file.lock().add(&lines);
            if let Err(error) = added {
                self.enter(BackupState::Failing(error.to_string()));
                self.pause(CHECK_EVERY);
                continue;
            }
            let mut work = self.work.lock();
            work.unwritten = work.unwritten.split_off(lines.len());
            drop(work);
            self.changed.notify_all();
            self.pause(BETWEEN_FLUSHES);
        }
    }

    fn check(&self, cluster: &Source) {
        let (mut refresh_at, mut doubtful) = (Instant::now(), Vec::new());
        while self.pause(CHECK_EVERY) {
            let is_current = self.work.lock().state == BackupState::Current;
            let is_due =
                !is_current || Instant::now() >= refresh_at || self.file.lock().may_have_lost_lines();
            let refreshed = if is_due { cluster.refresh(&self.file) } else { Ok(()) };
            match refreshed.and_then(|()| cluster.copy(&self.file, &doubtful)) {
                Ok(()) => {
                    // They get until the next round, in case they are still on their way.
                    doubtful = mem::take(&mut self.work.lock().doubtful);
                    if is_due {
                        refresh_at = Instant::now() + REFRESH_EVERY;
                        self.enter(BackupState::Current);
                    }
                }
                Err(BackupError::Cluster(Error::Fenced | Error::Stopped)) => return,
                Err(BackupError::Cluster(_)) if is_due => self.enter(BackupState::Unchecked),
                Err(BackupError::Cluster(_)) => {}
                Err(error) => self.enter(BackupState::Failing(error.to_string())),
            }
        }
    }

    fn enter(&self, state: BackupState) {
        let before = mem::replace(&mut self.work.lock().state, state.clone());
        match (before, state) {
            (BackupState::Failing(_), BackupState::Failing(_)) => {}
            (BackupState::Failing(_), _) => tracing::info!("the backup of channels can be written again"),
            (_, BackupState::Failing(cause)) => tracing::error!(%cause, "cannot keep the backup of channels"),
            _ => {}
        }
    }
}
