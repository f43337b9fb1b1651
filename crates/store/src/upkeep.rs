//! The store's background work, as calls that any thread, or a simulator, can make at any time.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;

use crate::{
    Error, HistoryReader, Result,
    checkpoint::{Checkpoint, Tables},
    inspection::Inspection,
    medium::{Disk, Table},
    segments::Segments,
};

/// Different chores may run at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Pre-writes spare log segments.
    Segments,
    /// Commits the checkpoint that a flush has begun, and frees the log before it.
    Checkpoint,
    /// Merges the tables' files.
    Compaction,
}

impl Chore {
    pub const ALL: [Self; 3] = [Self::Segments, Self::Checkpoint, Self::Compaction];
}

/// Left undone, upkeep makes the store slower but never wrong.
pub struct Upkeep {
    pub(crate) disk: Arc<dyn Disk>,
    history: HistoryReader,
    segments: Arc<Segments>,
    records: Arc<dyn Table>,
    inspection: Arc<Inspection>,
    /// Held while the checkpoint is committed.
    waiting: Mutex<Option<Checkpoint>>,
    checkpoint_due: AtomicBool,
    compaction_due: AtomicBool,
    failure: OnceLock<String>,
}

impl Upkeep {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        segments: Arc<Segments>,
        records: Arc<dyn Table>,
        inspection: Arc<Inspection>,
        history: HistoryReader,
    ) -> Self {
        Self {
            disk,
            history,
            segments,
            records,
            inspection,
            waiting: Mutex::new(None),
            checkpoint_due: AtomicBool::new(false),
            compaction_due: AtomicBool::new(true),
            failure: OnceLock::new(),
        }
    }

    pub fn is_due(&self, chore: Chore) -> bool {
        match chore {
            Chore::Segments => self.segments.wants_spares(),
            Chore::Checkpoint => self.checkpoint_due.load(Ordering::Acquire),
            Chore::Compaction => self.compaction_due.load(Ordering::Acquire),
        }
    }

    /// Does whatever is due of a chore. After an error the whole store refuses to go on.
    pub fn run(&self, chore: Chore) -> Result<()> {
        self.inspect()?;
        match chore {
            Chore::Segments => self.guarded(|| self.segments.make_spares(&*self.disk)),
            Chore::Checkpoint => {
                let mut waiting = self.waiting.lock();
                self.guarded(|| waiting.take().map_or(Ok(()), |checkpoint| self.commit(&checkpoint)))
            }
            Chore::Compaction => self.guarded(|| {
                self.compaction_due.store(false, Ordering::Release);
                self.inspection.history()?.compact()?;
                self.records.compact()
            }),
        }
    }

    /// Whether every file has been checked. If not, the first chore or vote does it.
    pub fn is_inspected(&self) -> bool {
        self.inspection.has_passed()
    }

    /// Finishes the checks that the start left for later.
    pub(crate) fn inspect(&self) -> Result<()> {
        self.guarded(|| self.inspection.finish())
    }

    fn commit(&self, checkpoint: &Checkpoint) -> Result<()> {
        let history = self.inspection.history()?.clone();
        Tables { records: self.records.clone(), history }.commit(checkpoint)?;
        self.history.forget_frozen();
        self.segments.release_before(checkpoint.position.segment);
        self.compaction_due.store(true, Ordering::Release);
        self.checkpoint_due.store(false, Ordering::Release);
        Ok(())
    }

    /// Takes a checkpoint to commit, unless the last is still in hand. Never waits.
    pub(crate) fn offer(&self, checkpoint: impl FnOnce() -> Checkpoint) {
        if let Some(mut waiting) = self.waiting.try_lock()
            && !self.is_due(Chore::Checkpoint)
        {
            *waiting = Some(checkpoint());
            self.checkpoint_due.store(true, Ordering::Release);
        }
    }

    /// Runs `work` unless something has failed. A retry could succeed while the first write stays lost.
    pub(crate) fn guarded(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        if let Some(failure) = self.failure.get() {
            return Err(Error::Stopped(failure.clone()));
        }
        work().inspect_err(|error| _ = self.failure.set(error.to_string()))
    }
}
