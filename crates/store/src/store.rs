//! Appending and flushing.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use quorum::{Change, Incarnation, Meta, Record, RecordId, Write};

use crate::{
    Chore, Error, HistoryReader, Result, Upkeep,
    checkpoint::{Checkpoint, Dirty, with_room_of},
    health::Writer,
    log::Log,
    witness::Witness,
};

/// The first byte of a log record.
pub(crate) const OPENED: u8 = 0;
pub(crate) const CHANGE: u8 = 1;

/// A changed channel brings a checkpoint nearer by this much, so that small changes to many channels do not
/// add up to a huge one.
const DIRTY_CHANNEL_BYTES: u64 = 256;

/// With two HTLCs.
const USUAL_RECORD_BYTES: u64 = 1200;

/// Writes that could wait for another's flush get their own beyond this.
const MOST_UNFLUSHED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizes {
    pub segment_bytes: u64,
    /// The log between two checkpoints. It bounds the replay at open and the history held in memory.
    pub checkpoint_bytes: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, checkpoint_bytes: 64 << 20 }
    }
}

/// What the log holds beyond the newest checkpoint begun.
pub(crate) struct Backlog {
    pub meta: Meta,
    pub dirty: Dirty,
    pub has_every_record: bool,
    pub log_bytes: u64,
    pub history: HistoryReader,
}

impl Backlog {
    pub fn add(&mut self, write: Write) {
        if let Change::Meta(meta) = write.change {
            self.meta = meta;
        }
        self.dirty.extend(write.value.map(|value| (RecordId::Value(value.id), Record::Value(value))));
        let Some(record) = write.channel else { return };
        if record.pruned {
            self.history.prune(record.id);
        } else {
            self.history.add(record.id, write.history);
        }
        self.dirty.insert(RecordId::Channel(record.id), Record::Channel(record));
    }

    fn weight(&self) -> u64 {
        self.log_bytes + self.dirty.len() as u64 * DIRTY_CHANNEL_BYTES
    }
}

/// A doubted replica makes the other changes too, and they must not hold up its answers to a peer's rejoin.
fn is_a_vote(change: &Change) -> bool {
    match change {
        Change::Accept { .. } | Change::Facts { .. } | Change::Seal { .. } | Change::PutValue(_) => true,
        Change::Meta(meta) => meta.trusted,
        Change::Settle(_)
        | Change::Judge { .. }
        | Change::Certify { .. }
        | Change::Merge { .. }
        | Change::CopyValue(_) => false,
    }
}

/// A flush that finds no room may be tried again. After any other error it refuses all further work, and the
/// process must end.
pub struct Store {
    log: Log,
    witness: Witness,
    backlog: Backlog,
    upkeep: Arc<Upkeep>,
    pub(crate) replica: u8,
    /// Set while the replica is trusted. An old disk's own `Meta` never sets it.
    witnessing: Option<Incarnation>,
    checkpoint_bytes: u64,
    urgent: bool,
}

impl Store {
    /// Flushes a random record first. It parts this life's chain from whatever an earlier life, or another
    /// copy of the disk, wrote from the same place.
    pub(crate) fn start(
        log: Log,
        witness: Witness,
        backlog: Backlog,
        upkeep: Upkeep,
        (replica, witnessing): (u8, Option<Incarnation>),
        sizes: Sizes,
        random: [u8; 32],
    ) -> Result<Self> {
        // Replicas log the same changes, and should not all checkpoint at the same moment.
        let checkpoint_bytes = sizes.checkpoint_bytes - sizes.checkpoint_bytes / 16 * u64::from(replica % 8);
        let upkeep = Arc::new(upkeep);
        let mut store =
            Self { log, witness, backlog, upkeep, replica, witnessing, checkpoint_bytes, urgent: true };
        store.log.push(&(OPENED, random));
        store.upkeep.guarded(|| store.measure_space())?;
        match store.flush() {
            // Nothing that needs a flush is answered before this one has succeeded.
            Err(error) if !error.is_no_room() => Err(error),
            _ => Ok(store),
        }
    }

    /// Adds writes to the next flush. Their history rows can be read at once.
    ///
    /// If checkpoints have fallen far behind, this waits for one rather than let memory and the log grow. The
    /// first vote waits until every file has been checked.
    pub fn append(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<()> {
        if self.backlog.weight() >= 2 * self.checkpoint_bytes && !self.upkeep.health.any_out_of_room() {
            self.upkeep.run(Chore::Checkpoint)?;
        }
        for write in writes {
            if !self.upkeep.is_inspected() && is_a_vote(&write.change) {
                self.upkeep.inspect()?;
            }
            self.log.push(&(CHANGE, &write.change));
            self.urgent |= write.change.needs_flush();
            if let Change::Meta(meta) = &write.change {
                self.witnessing = meta.trusted.then(|| meta.vector.of(self.replica));
            }
            self.backlog.add(write);
        }
        Ok(())
    }

    /// Whether anything appended must be flushed before the replica answers.
    pub fn needs_flush(&self) -> bool {
        self.urgent || self.log.unflushed_bytes() >= MOST_UNFLUSHED_BYTES
    }

    /// Makes everything appended durable, and brings the witness up to it. Only then may the replica answer.
    pub fn flush(&mut self) -> Result<()> {
        let Self { log, witness, witnessing, backlog, upkeep, .. } = self;
        let (has_frame, log_damage_found) = (log.unflushed_bytes() > 0, upkeep.health.log_damage_found());
        upkeep.guarded(|| {
            if !has_frame {
                return Ok(());
            }
            let flushed = log.flush();
            upkeep.health.set_out_of_room(Writer::Log, flushed.as_ref().is_err_and(Error::is_no_room));
            backlog.log_bytes += flushed?;
            upkeep.log_span.lock().1 = log.end();
            match witnessing {
                Some(incarnation) => witness.record(*incarnation, log.end().link),
                None => witness.remove(),
            }
        })?;
        self.urgent = false;
        // A checkpoint that is to pass damage must stand on a frame that was written since.
        if has_frame {
            self.begin_checkpoint_if_due(log_damage_found);
        }
        Ok(())
    }

    /// To be called a few times a second. It writes a lost witness again and measures the free space. If
    /// damage calls for a checkpoint, it makes a flush due.
    pub fn tend(&mut self) -> Result<()> {
        let lacked_witness = self.upkeep.health.lacks_witness.load(Relaxed);
        let restored = self.witness.restore();
        if let (Err(error), false) = (&restored, lacked_witness) {
            tracing::error!(%error, "the witness cannot be written again");
        }
        self.upkeep.health.lacks_witness.store(restored.is_err(), Relaxed);
        if self.owes_checkpoint() && !self.upkeep.is_due(Chore::Checkpoint) && !self.urgent {
            // The checkpoint's own frame must be a sound one.
            self.log.push(&(OPENED, [0u8; 32]));
            self.urgent = true;
        }
        // Channels that no checkpoint has reached yet need room to be frozen too.
        self.upkeep.segments.size_reserve(self.backlog.dirty.len() as u64 * USUAL_RECORD_BYTES);
        self.upkeep.guarded(|| self.measure_space())
    }

    /// A write that changes nothing, for an idle store to notice a disk that hangs or has failed.
    pub fn probe(&self) -> Result<()> {
        let probed = self.upkeep.guarded(|| self.log.probe());
        let has_no_room = probed.as_ref().is_err_and(Error::is_no_room);
        self.upkeep.health.set_out_of_room(Writer::Log, has_no_room);
        if has_no_room { Ok(()) } else { probed }
    }

    /// Has the next checkpoint replace a damaged records table. `records` are all that there were at some
    /// point since the last flush.
    pub fn rewrite(&mut self, records: impl IntoIterator<Item = Record>) {
        records.into_iter().for_each(|record| _ = self.backlog.dirty.entry(record.id()).or_insert(record));
        self.backlog.has_every_record = true;
    }

    fn measure_space(&self) -> Result<()> {
        let space = self.upkeep.disk.space()?;
        *self.upkeep.health.space.lock() = space;
        Ok(())
    }

    fn owes_checkpoint(&self) -> bool {
        let history = self.upkeep.inspection.history_if_checked();
        self.backlog.has_every_record
            || self.upkeep.health.log_is_damaged()
            || history.is_some_and(|history| history.head_is_outdated())
    }

    /// Only just after a flush, so that a checkpoint holds nothing that the log and the witness lack.
    fn begin_checkpoint_if_due(&mut self, log_damage_found: u64) {
        let is_owed = self.owes_checkpoint();
        let Self { backlog, upkeep, log, .. } = self;
        let interval = self.checkpoint_bytes / if upkeep.disk.is_slow() { 2 } else { 1 };
        if is_owed || backlog.weight() >= interval {
            upkeep.offer(|| {
                backlog.log_bytes = 0;
                let next = with_room_of(&backlog.dirty);
                let (dirty, history) =
                    (std::mem::replace(&mut backlog.dirty, next), backlog.history.freeze());
                let has_every_record = std::mem::take(&mut backlog.has_every_record);
                Checkpoint {
                    position: log.end(),
                    meta: backlog.meta,
                    dirty,
                    history,
                    has_every_record,
                    log_damage_found,
                }
            });
        }
        upkeep.disk.hurry(upkeep.is_due(Chore::Checkpoint) && backlog.weight() >= self.checkpoint_bytes);
    }

    pub fn unflushed_bytes(&self) -> usize {
        self.log.unflushed_bytes()
    }

    pub fn history(&self) -> HistoryReader {
        self.backlog.history.clone()
    }

    pub fn upkeep(&self) -> &Arc<Upkeep> {
        &self.upkeep
    }
}
