//! Appending and flushing.

use std::sync::Arc;

use quorum::{Change, Incarnation, Meta, Write};

use crate::{
    Chore, HistoryReader, Result, Upkeep,
    checkpoint::{Checkpoint, Dirty},
    log::Log,
    witness::Witness,
};

/// The first byte of a log record.
pub(crate) const OPENED: u8 = 0;
pub(crate) const CHANGE: u8 = 1;

/// A changed channel brings a checkpoint nearer by this much, so that small changes to many channels do not
/// add up to a huge one.
const DIRTY_CHANNEL_BYTES: u64 = 256;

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
    pub log_bytes: u64,
    pub history: HistoryReader,
}

impl Backlog {
    pub fn add(&mut self, write: Write) {
        if let Change::Meta(meta) = write.change {
            self.meta = meta;
        }
        let Some(record) = write.channel else { return };
        if record.pruned {
            self.history.prune(record.id);
        } else {
            self.history.add(record.id, write.history);
        }
        self.dirty.insert(record.id, record);
    }

    fn weight(&self) -> u64 {
        self.log_bytes + self.dirty.len() as u64 * DIRTY_CHANNEL_BYTES
    }
}

/// A doubted replica makes the other changes too, and they must not hold up its answers to a peer's rejoin.
fn is_a_vote(change: &Change) -> bool {
    match change {
        Change::Accept { .. } | Change::Facts { .. } | Change::Seal { .. } => true,
        Change::Meta(meta) => meta.trusted,
        Change::Settle(_) | Change::Judge { .. } | Change::Certify { .. } | Change::Merge { .. } => false,
    }
}

/// After any error it refuses all further work, and the process must end.
pub struct Store {
    log: Log,
    witness: Witness,
    backlog: Backlog,
    upkeep: Arc<Upkeep>,
    replica: u8,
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
        store.flush()?;
        Ok(store)
    }

    /// Adds writes to the next flush. Their history rows can be read at once.
    ///
    /// If checkpoints have fallen far behind, this waits for one rather than let memory and the log grow. The
    /// first vote waits until every file has been checked.
    pub fn append(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<()> {
        if self.backlog.weight() >= 2 * self.checkpoint_bytes {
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
        upkeep.guarded(|| {
            if log.unflushed_bytes() == 0 {
                return Ok(());
            }
            backlog.log_bytes += log.flush()?;
            match witnessing {
                Some(incarnation) => witness.record(*incarnation, log.end().link),
                None => witness.remove(),
            }
        })?;
        self.urgent = false;
        self.begin_checkpoint_if_due();
        Ok(())
    }

    /// Only just after a flush, so that a checkpoint holds nothing that the log and the witness lack.
    fn begin_checkpoint_if_due(&mut self) {
        let Self { backlog, upkeep, log, .. } = self;
        let interval = self.checkpoint_bytes / if upkeep.disk.is_slow() { 2 } else { 1 };
        if backlog.weight() >= interval {
            upkeep.offer(|| {
                backlog.log_bytes = 0;
                let (dirty, history) = (std::mem::take(&mut backlog.dirty), backlog.history.freeze());
                Checkpoint { position: log.end(), meta: backlog.meta, dirty, history }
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
