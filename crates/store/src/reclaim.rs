//! Giving back the room of values that were freed or replaced, with too little room for a checkpoint or a merge.

use std::sync::atomic::Ordering;

use quorum::{Value, ValueName};
use rustc_hash::FxHashMap;

use crate::{Result, Upkeep, checkpoint::commit_values};

/// Values that have shrunk.
#[derive(Default)]
pub(crate) struct Freed {
    /// Those that the records table does not have yet.
    values: FxHashMap<ValueName, Value>,
    /// By how much.
    bytes: u64,
}

impl Freed {
    pub fn add(&mut self, value: Value, bytes: u64) {
        self.values.insert(value.id, value);
        self.bytes += bytes;
    }
}

#[derive(Default)]
pub(crate) struct Reclaim {
    /// Only what is flushed.
    freed: Freed,
    /// Nothing has been committed since the records table was last searched for waste.
    has_searched: bool,
    /// Values have moved out of the records table, which still takes their room.
    holds_moved_values: bool,
    /// The files of values have waste that is worth giving back.
    is_untidy: bool,
}

impl Reclaim {
    pub fn new(is_untidy: bool) -> Self {
        Self { is_untidy, ..Self::default() }
    }

    pub fn take_flushed(&mut self, freed: &mut Freed) {
        self.freed.values.extend(freed.values.drain());
        self.freed.bytes += std::mem::take(&mut freed.bytes);
    }

    /// Frees take little log, so no checkpoint may come to write them.
    pub fn is_due(&self, is_full: bool, least_bytes: u64) -> bool {
        let may_find_waste = self.freed.bytes > 0 || !self.has_searched;
        (is_full && may_find_waste) || self.freed.bytes >= least_bytes || self.is_untidy
    }
}

impl Upkeep {
    pub(crate) fn reclaim(&self) -> Result<()> {
        if !self.is_due(crate::Chore::Reclaim) {
            return Ok(());
        }
        let (is_full, had_any_in_records) = (self.is_full(), self.values.has_any_in_records());
        self.reclaim.lock().has_searched = false;
        self.commit_freed_values(is_full)?;
        // With room to spare, one step leaves the next checkpoint its turn.
        while self.move_values(is_full)? && is_full {}

        self.reclaim.lock().holds_moved_values |= had_any_in_records;
        let has_moved_all = self.reclaim.lock().holds_moved_values && !self.values.has_any_in_records();
        if is_full || has_moved_all {
            for files in self.records.wasteful_files()? {
                // No checkpoint may come between reading a record and writing it again.
                let _turns = (self.replacing_records.lock(), self.writing_records.lock());
                self.records.rewrite_files(&files)?;
            }
        }
        let is_untidy = self.values.is_untidy(false, self.least_free);
        let mut reclaim = self.reclaim.lock();
        (reclaim.has_searched, reclaim.is_untidy) = (is_full, is_untidy);
        reclaim.holds_moved_values &= !has_moved_all;
        Ok(())
    }

    /// A checkpoint has been committed, which leaves waste.
    pub(crate) fn note_waste(&self) {
        let is_untidy = self.values.is_untidy(false, self.least_free);
        let mut reclaim = self.reclaim.lock();
        (reclaim.has_searched, reclaim.is_untidy) = (false, is_untidy);
    }

    fn commit_freed_values(&self, is_full: bool) -> Result<()> {
        let (values, bytes) = {
            let Freed { values, bytes } = &self.reclaim.lock().freed;
            (Vec::from_iter(values.values().cloned()), *bytes)
        };
        // The empty ones first, since they need no file.
        self.step(|| self.values.file(values.iter().filter(|value| value.bytes.is_empty())))?;
        match is_full {
            true => self.file_within_headroom(&values)?,
            false => self.step(|| self.values.file(values.iter()))?,
        }
        let unwritten = &mut self.reclaim.lock().freed;
        unwritten.bytes -= bytes;
        for value in &values {
            if unwritten.values.get(&value.id).is_some_and(|newest| newest.stamp == value.stamp) {
                unwritten.values.remove(&value.id);
            }
        }
        Ok(())
    }

    /// Shrunken values take room before they give any, so each few must give theirs back before the next.
    fn file_within_headroom(&self, values: &[Value]) -> Result<()> {
        let mut shrunken = Vec::from_iter(values.iter().filter(|value| !value.bytes.is_empty()));
        shrunken.sort_by_cached_key(|value| self.values.file_of(value.id));
        // The rest of the headroom is for what is current in the file that they leave.
        let (most, mut taken) = (self.segments.len / 8, 0);
        let ends_batch = |value: &&Value| {
            taken = if taken < most { taken } else { 0 } + value.bytes.len() as u64;
            taken >= most
        };
        for batch in shrunken.split_inclusive(ends_batch) {
            while self.move_values(true)? {}
            self.step(|| self.values.file(batch.iter().copied()))?;
        }
        Ok(())
    }

    /// Says whether there were any to move.
    fn move_values(&self, is_full: bool) -> Result<bool> {
        let step = self.values.read_for_move(is_full, self.least_free, self.segments.len)?;
        self.step(|| self.values.finish_move(&step))?;
        // Each step adds a run to the table.
        self.compaction_due.fetch_or(!step.is_empty() && !is_full, Ordering::AcqRel);
        Ok(!step.is_empty())
    }

    /// Writes values, and deletes the files that this empties. It alone may use the headroom, which a checkpoint sets
    /// by before it files any value.
    fn step(&self, write: impl Fn() -> Result<()>) -> Result<()> {
        let attempt = || {
            // What was written before the room ran out may have emptied some files.
            let written = write();
            commit_values(&*self.records, &self.values).and(written)
        };
        let turn = self.writing_records.lock();
        let outcome = match attempt() {
            Err(error) if error.is_no_room() && self.free_headroom() => {
                let again = attempt();
                self.values.remove_unused_files()?;
                _ = self.disk.keep_headroom(self.segments.len);
                again
            }
            outcome => outcome,
        };
        drop(turn);
        outcome.and(self.values.remove_unused_files())
    }

    /// A disk that filled under release 0.5.0 has none, nor has one where another writer took it during a step.
    fn free_headroom(&self) -> bool {
        self.disk.free_headroom() || self.segments.lend_room(&*self.disk)
    }
}
