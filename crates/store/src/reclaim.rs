//! Giving back the room of values that were freed, with too little room for a checkpoint or a merge.
//!
//! A value is a register in which the highest stamp wins. So the table may hold one that is newer than its
//! checkpoint: replaying the log over it ends in the same value.

use quorum::{Record, RecordId, Value, ValueId};
use rustc_hash::FxHashMap;

use crate::{
    Result, Upkeep,
    checkpoint::{Checkpoint, commit_values},
};

/// Values that have shrunk.
#[derive(Default)]
pub(crate) struct Freed {
    /// Those that the records table does not have yet.
    values: FxHashMap<ValueId, Value>,
    /// By how much, since the table was last searched for waste.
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
    /// As of the last checkpoint.
    table_bytes: u64,
    /// No checkpoint has been committed since the last search.
    has_searched: bool,
}

impl Reclaim {
    pub fn new(table_bytes: u64) -> Self {
        Self { table_bytes, ..Self::default() }
    }

    pub fn take_flushed(&mut self, freed: &mut Freed) {
        self.freed.values.extend(freed.values.drain());
        self.freed.bytes += std::mem::take(&mut freed.bytes);
    }

    /// A search reads the whole table, so with room to spare it waits until half of that may be waste.
    pub fn is_due(&self, is_full: bool, least_bytes: u64) -> bool {
        let may_find_waste = self.freed.bytes > 0 || !self.has_searched;
        (is_full && may_find_waste) || self.freed.bytes >= least_bytes.max(self.table_bytes / 2)
    }

    /// A value that the checkpoint has overtaken must never be written over it.
    pub fn committed(&mut self, checkpoint: &Checkpoint, table_bytes: u64) {
        self.freed.values.retain(|id, value| match checkpoint.dirty.get(&RecordId::Value(*id)) {
            Some(Record::Value(written)) => written.stamp < value.stamp,
            _ => true,
        });
        (self.table_bytes, self.has_searched) = (table_bytes, false);
    }
}

impl Upkeep {
    pub(crate) fn reclaim(&self) -> Result<()> {
        if !self.is_due(crate::Chore::Reclaim) {
            return Ok(());
        }
        let bytes = self.commit_freed_values()?;
        for files in self.records.wasteful_files()? {
            // No checkpoint may come between reading a record and writing it again.
            let _turns = (self.replacing_records.lock(), self.writing_records.lock());
            self.records.rewrite_files(&files)?;
        }
        let (table_bytes, mut reclaim) = (self.records.bytes(), self.reclaim.lock());
        reclaim.freed.bytes -= bytes;
        (reclaim.table_bytes, reclaim.has_searched) = (table_bytes, true);
        Ok(())
    }

    /// Returns the freed bytes that the table now knows of.
    fn commit_freed_values(&self) -> Result<u64> {
        let (_turn, mut waiting) = (self.writing_records.lock(), self.waiting.lock());
        let (values, bytes) = {
            let Freed { values, bytes } = &self.reclaim.lock().freed;
            (Vec::from_iter(values.values().cloned()), *bytes)
        };
        // A checkpoint that found no room need no longer write what has been freed since.
        for value in &values {
            let queued =
                waiting.as_mut().and_then(|checkpoint| checkpoint.dirty.get_mut(&RecordId::Value(value.id)));
            if let Some(Record::Value(queued)) = queued
                && queued.stamp < value.stamp
            {
                *queued = value.clone();
            }
        }
        drop(waiting);
        commit_values(&*self.records, &values)?;
        let unwritten = &mut self.reclaim.lock().freed.values;
        for value in &values {
            if unwritten.get(&value.id).is_some_and(|newest| newest.stamp == value.stamp) {
                unwritten.remove(&value.id);
            }
        }
        Ok(bytes)
    }
}
