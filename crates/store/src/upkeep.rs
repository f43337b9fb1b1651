//! The store's background work, as calls that any thread, or a simulator, can make at any time.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use parking_lot::{FairMutex, Mutex};
use quorum::{DiskStatus, Gaps};

use crate::{
    Error, HistoryReader, Result, Sizes,
    checkpoint::{Checkpoint, Tables},
    health::{Health, Lag, Writer},
    identity::Salt,
    log::{Log, Position},
    medium::{Disk, Table},
    missing::Missing,
    reclaim::Reclaim,
    segments::Segments,
    stored_history::StoredHistory,
    values::Values,
};

/// Different chores may run at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Pre-writes spare log segments.
    Segments,
    /// Commits the checkpoint that a flush has begun, and frees the log before it.
    Checkpoint,
    /// Merges the records' files, and moves history to the channels' own files.
    Compaction,
    /// Deletes the files of pruned channels.
    Pruning,
    /// Saves what is left of damaged history files, leaves gaps for peers to fill, and tries unread parts again.
    Salvage,
    /// Gives back the room of freed values and replaced records, a few files at a time.
    Reclaim,
}

impl Chore {
    pub const ALL: [Self; 6] =
        [Self::Segments, Self::Checkpoint, Self::Pruning, Self::Compaction, Self::Salvage, Self::Reclaim];
}

/// Left undone, upkeep makes the store slower.
pub struct Upkeep {
    pub(crate) disk: Arc<dyn Disk>,
    history: HistoryReader,
    pub(crate) segments: Arc<Segments>,
    pub(crate) records: Arc<dyn Table>,
    pub(crate) stored_history: Arc<StoredHistory>,
    pub(crate) values: Arc<Values>,
    pub(crate) health: Health,
    pub(crate) salt: Salt,
    /// The log that a start would replay: from the checkpoint to the newest flush.
    pub(crate) log_span: Mutex<(Position, Position)>,
    /// With less free than this, the disk counts as full.
    pub(crate) least_free: u64,
    /// Held while the checkpoint is committed.
    pub(crate) waiting: Mutex<Option<Checkpoint>>,
    /// Held by whoever commits records. It is fair, so a checkpoint waits for one step of a reclaim at most.
    pub(crate) writing_records: FairMutex<()>,
    /// Held by whoever drops the records' files, and taken first: no checkpoint may wait for one who waits for a merge.
    pub(crate) replacing_records: FairMutex<()>,
    pub(crate) reclaim: Mutex<Reclaim>,
    checkpoint_due: AtomicBool,
    pub(crate) compaction_due: AtomicBool,
}

impl Upkeep {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        (log, checkpoint): (&Log, Position),
        records: Arc<dyn Table>,
        stored_history: Arc<StoredHistory>,
        history: HistoryReader,
        sizes: Sizes,
    ) -> Self {
        let values = history.values.clone();
        Self {
            disk,
            history,
            segments: log.segments.clone(),
            health: Health::default(),
            salt: log.salt,
            log_span: Mutex::new((checkpoint, log.end())),
            least_free: sizes.checkpoint_bytes,
            reclaim: Mutex::new(Reclaim::new(values.is_untidy(false, sizes.checkpoint_bytes))),
            values,
            records,
            stored_history,
            waiting: Mutex::new(None),
            writing_records: FairMutex::default(),
            replacing_records: FairMutex::default(),
            checkpoint_due: AtomicBool::new(false),
            compaction_due: AtomicBool::new(true),
        }
    }

    pub fn is_due(&self, chore: Chore) -> bool {
        match chore {
            // A checkpoint may have freed spares since it failed, and only another run can say that there is room.
            Chore::Segments => self.segments.wants_spares() || self.health.is_out_of_room(Writer::Segments),
            Chore::Checkpoint => self.checkpoint_due.load(Ordering::Acquire),
            Chore::Compaction => self.compaction_due.load(Ordering::Acquire),
            Chore::Salvage => {
                self.stored_history.table.has_flaws() || self.stored_history.with_missing(Missing::has_parts)
            }
            Chore::Pruning => self.stored_history.table.has_pruned_files(),
            Chore::Reclaim => self.reclaim.lock().is_due(self.is_full(), self.least_free),
        }
    }

    /// Does whatever is due of a chore. If a full disk, damage or a failed read is in the way, the chore is put off. After an
    /// error the whole store refuses to go on.
    pub fn run(&self, chore: Chore) -> Result<()> {
        self.try_to(chore).map(drop)
    }

    /// Says whether the chore was done.
    pub(crate) fn try_to(&self, chore: Chore) -> Result<bool> {
        if self.disk.is_read_only() {
            return Ok(false);
        }
        let mut is_done = true;
        self.guarded(|| {
            let outcome = self.attempt(chore);
            let has_no_room = outcome.as_ref().is_err_and(Error::is_no_room);
            match chore {
                Chore::Segments => self.health.set_out_of_room(Writer::Segments, has_no_room),
                Chore::Checkpoint => self.health.set_out_of_room(Writer::Checkpoint, has_no_room),
                // Or only a checkpoint would bring another try, and a quiet or full store has none.
                Chore::Compaction => _ = self.compaction_due.fetch_or(outcome.is_err(), Ordering::AcqRel),
                Chore::Pruning | Chore::Salvage | Chore::Reclaim => {}
            }
            is_done = outcome.is_ok();
            match outcome {
                Err(error @ (Error::Damaged(_) | Error::ReadFailed { .. })) => {
                    tracing::warn!(?chore, %error, "a chore is put off");
                    self.health.suspects_damage.store(true, Ordering::Relaxed);
                    Ok(())
                }
                _ if has_no_room => Ok(()),
                outcome => outcome,
            }
        })?;
        Ok(is_done)
    }

    fn attempt(&self, chore: Chore) -> Result<()> {
        match chore {
            Chore::Segments => self.segments.make_spares(&*self.disk),
            Chore::Checkpoint => {
                let (_turn, mut waiting) = (self.writing_records.lock(), self.waiting.lock());
                waiting.as_ref().map_or(Ok(()), |checkpoint| self.commit(checkpoint))?;
                *waiting = None;
                Ok(())
            }
            Chore::Compaction => {
                self.compaction_due.store(false, Ordering::Release);
                let history = &self.stored_history.table;
                // Damage in the one must not hold up the other.
                let of_records = {
                    let _turn = self.replacing_records.lock();
                    self.records.compact()
                };
                if of_records.as_ref().is_err_and(Error::is_fatal) {
                    return of_records;
                }
                let of_history = history.compact();
                self.health.history_bytes.store(history.bytes(), Ordering::Relaxed);
                of_history?;
                self.compaction_due.fetch_or(history.has_more_to_compact(), Ordering::AcqRel);
                of_records
            }
            Chore::Salvage => {
                let history = &self.stored_history;
                let had_flaws = history.table.has_flaws();
                // A flaw that cannot be salvaged yet must not keep other rows from coming back.
                let salvaged = history.salvage();
                if salvaged.as_ref().is_err_and(Error::is_fatal) {
                    return salvaged;
                }
                // The damage may have held up a move.
                self.compaction_due.fetch_or(had_flaws && salvaged.is_ok(), Ordering::AcqRel);
                history.reread().and(salvaged)
            }
            Chore::Pruning => {
                // For their rows in the young table.
                self.compaction_due.fetch_or(self.is_due(chore), Ordering::AcqRel);
                self.stored_history.table.free_pruned()
            }
            Chore::Reclaim => self.reclaim(),
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.health.any_out_of_room() || self.has_little_room()
    }

    /// Whether so little is free that a write which has failed would fail again.
    pub(crate) fn has_little_room(&self) -> bool {
        self.health.has_less_than(self.least_free)
    }

    /// Never waits for the disk. It counts as hung while the log has no room or the durable witness fails, and only
    /// a caller with a clock can tell whether a write hangs.
    pub fn status(&self) -> (DiskStatus, Gaps) {
        let (health, history) = (&self.health, &self.stored_history);
        let mut gaps = history.gaps();
        gaps.values = self.values.damaged();
        let parts = [
            ("log", health.log_is_damaged()),
            ("records", self.records.has_flaws()),
            (Gaps::PART, gaps.is_provisional || !gaps.list().is_empty()),
            ("values", !gaps.values.is_empty()),
        ];
        let space = *health.space.lock();
        let durable_witness_failure = health.durable_witness_failure.lock().clone();
        let status = DiskStatus {
            is_hung: health.is_out_of_room(Writer::Log)
                || durable_witness_failure.is_some()
                || self.disk.is_read_only(),
            is_read_only: self.disk.is_read_only(),
            witness_doubt: health.witness_doubt.get().cloned(),
            durable_witness_failure,
            is_full: self.is_full(),
            is_near_reserve: self.segments.is_near_reserve(),
            damaged: parts.into_iter().filter(|(_, is)| *is).map(|(part, _)| part.to_owned()).collect(),
            damage_found: health.damage_found.load(Ordering::Relaxed)
                + self.records.flaws_found()
                + history.table.flaws_found()
                + self.values.damage_found(),
            scrubs: health.scrubs.load(Ordering::Relaxed),
            lacks_witness: health.lacks_witness.load(Ordering::Relaxed),
            witness_folder_is_full: health.witness_folder_is_full.load(Ordering::Relaxed),
            available_bytes: space.available,
            total_bytes: space.total,
            history_bytes: health.history_bytes.load(Ordering::Relaxed),
            ..DiskStatus::default()
        };
        (status, gaps)
    }

    /// From now on the store acts as if its disk had at most `total` bytes, of which it has taken `used`.
    pub fn set_budget(&self, total: u64, used: u64) {
        *self.health.budget.lock() =
            Some(crate::medium::Space { available: total.saturating_sub(used), total });
    }

    /// For a caller whose chores keep pace with a clock.
    pub fn lag(&self) -> Lag {
        *self.health.lag.lock()
    }

    /// Whether the records table is damaged, and waits for [`Store::rewrite`](crate::Store::rewrite).
    pub fn wants_every_record(&self) -> bool {
        !self.is_due(Chore::Checkpoint) && self.records.has_flaws()
    }

    fn commit(&self, checkpoint: &Checkpoint) -> Result<()> {
        if checkpoint.dirty.keys().any(|id| id.is_value()) {
            self.disk.keep_headroom(self.segments.len)?;
        }
        Tables { records: &*self.records, history: &self.stored_history, values: &self.values }
            .commit(checkpoint)?;
        self.log_span.lock().0 = checkpoint.position;
        self.health.pass_log_damage(checkpoint.log_damage_found);
        self.note_waste();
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

    /// Runs `work` unless something has failed for good. A retry could succeed while the first write stays lost.
    pub(crate) fn guarded(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        if let Some(failure) = self.stored_history.failure.get() {
            return Err(Error::Stopped(failure.clone()));
        }
        work().inspect_err(|error| {
            if !error.is_passing() {
                _ = self.stored_history.failure.set(error.to_string());
            }
        })
    }
}
