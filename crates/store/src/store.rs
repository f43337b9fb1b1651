//! Appending and flushing.

use std::sync::{Arc, atomic::Ordering};

use quorum::{Change, Meta, Record, Write};

use crate::{
    Chore, Error, HistoryReader, Result, Upkeep,
    backlog::Backlog,
    checkpoint::{Checkpoint, with_room_of},
    entry::{ABRIDGED_CHANGE, CHANGE, NEW_WITNESS, OPENED, SHIPPED, abridge},
    frame::Link,
    health::{Lag, Writer},
    log::Log,
    witnesses::Witnesses,
};

/// Writes that could wait for another's flush get their own beyond this.
const MOST_UNFLUSHED_BYTES: usize = 64 << 10;

/// A pruned channel's room comes back after a checkpoint. With too little traffic for one, it is made after this many
/// calls of [`Store::tend`], which is a minute's worth.
const TENDS_BEFORE_PRUNING: u32 = 300;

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

/// A flush whose error is passing may be tried again. After any other error it refuses all further work, and the
/// process must end.
pub struct Store {
    log: Log,
    pub(crate) witnesses: Witnesses,
    backlog: Backlog,
    upkeep: Arc<Upkeep>,
    pub(crate) replica: u8,
    checkpoint_bytes: u64,
    urgent: bool,
    tends_since_pruning: u32,
    /// The log's newest frame at the last call of [`Self::tend`].
    tended_at: Link,
    /// What it has logged of its peers' records and values since it was opened.
    copied_bytes: u64,
}

fn is_turned_away_by_lag(change: &Change) -> bool {
    match change {
        Change::Accept { .. } | Change::PutValue(_) | Change::CopyValue(_) => true,
        Change::Merge { history, .. } => !history.is_empty(),
        _ => false,
    }
}

impl Store {
    pub(crate) fn new(
        log: Log,
        witnesses: Witnesses,
        backlog: Backlog,
        upkeep: Upkeep,
        replica: u8,
        sizes: Sizes,
    ) -> Self {
        // Replicas log the same changes, and should not all checkpoint at the same moment.
        let checkpoint_bytes = sizes.checkpoint_bytes - sizes.checkpoint_bytes / 16 * u64::from(replica % 8);
        let upkeep = Arc::new(upkeep);
        Self {
            log,
            witnesses,
            backlog,
            upkeep,
            replica,
            checkpoint_bytes,
            urgent: true,
            tends_since_pruning: 0,
            tended_at: Link::default(),
            copied_bytes: 0,
        }
    }

    /// Logs a random record first. It parts this life's chain from whatever an earlier life, or another
    /// copy of the disk, wrote from the same place.
    pub(crate) fn start(&mut self, random: [u8; 32], new_meta: Option<Meta>) -> Result<()> {
        self.log.push(&(OPENED, random));
        if let Some(meta) = new_meta {
            self.log.push(&(CHANGE, Change::Meta(meta)));
            self.backlog.meta = meta;
        }
        self.upkeep.guarded(|| self.measure_space())
    }

    pub(crate) fn try_first_flush(&mut self) -> Result<()> {
        match self.flush() {
            // Nothing that needs a flush is answered before this one has succeeded.
            Err(error) if !error.is_passing() => Err(error),
            _ => Ok(()),
        }
    }

    /// Adds writes to the next flush. Their history rows can be read at once.
    ///
    /// A caller that does not heed [`Upkeep::lag`] ends up waiting for a checkpoint here, so that memory and the log
    /// stay bounded. Facts and freezes never do: without new updates there can be only so many of those.
    pub fn append(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<()> {
        let mut is_overdue =
            self.backlog.weight() >= 4 * self.checkpoint_bytes && !self.upkeep.health.any_out_of_room();
        if let generation @ 1.. = self.upkeep.stored_history.adopted.swap(0, Ordering::AcqRel) {
            self.log.push(&(SHIPPED, generation));
        }
        for write in writes {
            if is_turned_away_by_lag(&write.change) && std::mem::take(&mut is_overdue) {
                self.upkeep.run(Chore::Checkpoint)?;
            }
            let logged = self.log.unflushed_bytes();
            let held = || self.backlog.holdings.channel(write.change.channel()?);
            match abridge(&write.change, held) {
                Some(abridged) => self.log.push(&(ABRIDGED_CHANGE, abridged)),
                None if matches!(write.change, Change::Tokens(_)) => {}
                None => self.log.push(&(CHANGE, &write.change)),
            }
            if matches!(write.change, Change::Merge { .. } | Change::CopyValue(_)) {
                self.copied_bytes += (self.log.unflushed_bytes() - logged) as u64;
            }
            self.urgent |= write.change.needs_flush();
            self.witnesses.note(&write.change, &self.backlog.meta, self.replica);
            self.backlog.add(write);
        }
        Ok(())
    }

    /// Whether anything appended must be flushed before the replica answers.
    pub fn needs_flush(&self) -> bool {
        self.urgent || self.log.unflushed_bytes() >= MOST_UNFLUSHED_BYTES
    }

    /// Whether to flush before more is appended. A frame that outgrew its segment would need room that no reserve holds.
    pub(crate) fn has_large_frame(&self) -> bool {
        self.log.unflushed_bytes() as u64 >= self.log.segments.len / 4
    }

    /// Makes everything appended durable, and brings the witnesses up to it. Only then may the replica answer.
    pub fn flush(&mut self) -> Result<()> {
        let Self { log, witnesses, backlog, upkeep, urgent, .. } = self;
        let (has_frame, log_damage_found) = (log.unflushed_bytes() > 0, upkeep.health.log_damage_found());
        // Until the witnesses have it too.
        *urgent |= has_frame;
        upkeep.guarded(|| {
            upkeep.disk.require_writable()?;
            while *urgent {
                let flushed = witnesses.flush_log(log, backlog.meta.admitted);
                upkeep.health.set_out_of_room(Writer::Log, flushed.as_ref().is_err_and(Error::is_no_room));
                let (bytes, beside) = flushed?;
                backlog.log_bytes += bytes;
                upkeep.log_span.lock().1 = log.end();
                let testified = witnesses.testify(log.end().link, backlog.meta.admitted, beside);
                upkeep.health.set_durable_witness_failure(testified.as_ref().err());
                match testified? {
                    Some(id) => log.push(&(NEW_WITNESS, id)),
                    None => *urgent = false,
                }
            }
            Ok(())
        })?;
        self.upkeep.segments.size_reserve(self.backlog.holdings.room_to_freeze());
        self.upkeep.reclaim.lock().take_flushed(&mut self.backlog.freed);
        // A checkpoint that is to pass damage must stand on a frame that was written since.
        if has_frame {
            let upkeep = self.upkeep.clone();
            let begun = upkeep.guarded(|| self.begin_checkpoint_if_due(log_damage_found));
            begun.inspect_err(|_| self.urgent = true)?;
        }
        *self.upkeep.health.lag.lock() = self.lag();
        Ok(())
    }

    /// To be called a few times a second. It writes a lost witness again and measures the free space. If
    /// damage calls for a checkpoint, it makes a flush due.
    pub fn tend(&mut self) -> Result<()> {
        self.upkeep.health.set_witness_failure(self.witnesses.memory.restore().err());
        // A busy store's next frame does as much, and should not wait.
        if std::mem::replace(&mut self.tended_at, self.log.end().link) == self.tended_at {
            self.confirm_last_frame()?;
        }
        self.urgent |= self.witnesses.tend_durable();
        *self.upkeep.health.lag.lock() = self.lag();
        self.tends_since_pruning =
            if self.backlog.history.has_pruned() { self.tends_since_pruning + 1 } else { 0 };
        // The checkpoint that would give their room back needs room itself.
        if self.upkeep.is_full() && self.log.unflushed_bytes() == 0 {
            self.backlog.history.prune_ahead();
        }
        if self.owes_checkpoint() && self.may_begin_checkpoint() && !self.urgent {
            // The checkpoint's own frame must be a sound one.
            self.log.push(&(OPENED, [0u8; 32]));
            self.urgent = true;
        }
        self.upkeep.guarded(|| self.measure_space())
    }

    /// Has the durable witness expose a backup that lacks only the last frame. Until then it completes that backup.
    pub fn confirm_last_frame(&mut self) -> Result<()> {
        // The log may have found no room for that frame.
        if self.urgent {
            return Ok(());
        }
        let confirmed = self.upkeep.guarded(|| self.witnesses.durable.confirm());
        // A file that fails is given up, and written anew like one that was deleted.
        confirmed.or_else(|error| if error.is_passing() { Ok(()) } else { Err(error) })
    }

    /// A write that changes nothing, for an idle store to notice a disk that hangs or has failed.
    pub fn probe(&self) -> Result<()> {
        let probed = self.upkeep.guarded(|| self.log.probe());
        let has_no_room = probed.as_ref().is_err_and(Error::is_no_room);
        self.upkeep.health.set_out_of_room(Writer::Log, has_no_room);
        probed.or_else(|error| if error.is_passing() { Ok(()) } else { Err(error) })
    }

    /// Has the next checkpoint replace a damaged records table. `records` are all that there were at some
    /// point since the last flush.
    pub fn rewrite(&mut self, records: impl IntoIterator<Item = Record>) {
        records.into_iter().for_each(|record| _ = self.backlog.dirty.entry(record.id()).or_insert(record));
        self.backlog.has_every_record = true;
    }

    fn measure_space(&self) -> Result<()> {
        let space = self.upkeep.disk.space()?;
        let budget = self.upkeep.health.budget.lock().unwrap_or(space);
        *self.upkeep.health.space.lock() = crate::medium::Space {
            available: space.available.min(budget.available),
            total: space.total.min(budget.total),
        };
        Ok(())
    }

    fn lag(&self) -> Lag {
        match 2 * self.backlog.weight() / self.checkpoint_bytes.max(1) {
            // A full disk has rules of its own, which let a rejoin use the reserve.
            _ if self.upkeep.health.any_out_of_room() => Lag::None,
            // No checkpoint would end it.
            _ if self.awaits_late_copy() => Lag::None,
            0..3 => Lag::None,
            3 => Lag::Behind,
            _ => Lag::FarBehind,
        }
    }

    fn owes_checkpoint(&self) -> bool {
        self.backlog.has_every_record
            || (self.tends_since_pruning >= TENDS_BEFORE_PRUNING && self.backlog.history.has_pruned())
            // What a lag turns away brings no flush, and so no checkpoint that would end it.
            || self.lag() != Lag::None
            || self.upkeep.health.log_is_damaged()
            || self.upkeep.stored_history.head_is_outdated()
    }

    /// One that has copied a whole interval from its peers lacked far more than a frame.
    fn awaits_late_copy(&self) -> bool {
        self.witnesses.may_be_ahead() && self.copied_bytes < self.checkpoint_bytes
    }

    /// A late copy could follow no checkpoint, so while one is awaited only damage or want of room calls for one.
    fn may_begin_checkpoint(&self) -> bool {
        let health = &self.upkeep.health;
        let is_needed = self.backlog.has_every_record || health.log_is_damaged() || health.any_out_of_room();
        !self.upkeep.is_due(Chore::Checkpoint) && (is_needed || !self.awaits_late_copy())
    }

    /// Only just after a flush, so that a checkpoint holds nothing that the log and the witnesses lack.
    fn begin_checkpoint_if_due(&mut self, log_damage_found: u64) -> Result<()> {
        let (is_owed, may_begin) = (self.owes_checkpoint(), self.may_begin_checkpoint());
        let Self { backlog, upkeep, log, witnesses, .. } = self;
        let interval = self.checkpoint_bytes / if upkeep.disk.is_slow() { 2 } else { 1 };
        if (is_owed || backlog.weight() >= interval) && may_begin {
            let anchor = witnesses.anchor_for_checkpoint()?;
            upkeep.offer(|| {
                backlog.log_bytes = 0;
                let next = with_room_of(&backlog.dirty);
                let (dirty, history) =
                    (std::mem::replace(&mut backlog.dirty, next), backlog.history.freeze());
                let has_every_record = std::mem::take(&mut backlog.has_every_record);
                Checkpoint {
                    position: log.end(),
                    meta: backlog.meta,
                    added_nodes: backlog.added_nodes.clone(),
                    resumptions: backlog.resumptions.clone(),
                    anchor,
                    damage: backlog.damage.clone().filter(|_| has_every_record),
                    dirty,
                    history,
                    has_every_record,
                    log_damage_found,
                }
            });
        }
        // Until a lost store is rebuilt, the cluster can bear one failure less.
        let is_pressed = backlog.weight() >= self.checkpoint_bytes || backlog.meta.blank;
        upkeep.disk.hurry(upkeep.is_due(Chore::Checkpoint) && is_pressed);
        Ok(())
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
