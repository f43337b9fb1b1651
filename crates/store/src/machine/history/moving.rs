//! When and how rows move to the archive: from the young table, and from an earlier release's.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use channel::ChannelName;
use parking_lot::{Mutex, MutexGuard};

use super::{
    HistoryTable,
    freeing::Freeing,
    mover::{Mover, Remainder},
    unless_damaged,
};
use crate::{
    Result,
    error::damaged,
    machine::lsm::{MOST_RUNS, MOST_RUNS_WHILE_DAMAGED, every_key},
    medium::{Order, Table},
    rows::{self, HEAD},
};

/// Each checkpoint adds a run, and every read looks in each. Between these counts the young table is emptied once
/// it has doubled, so that the rows which stay in it are written about twice.
const FEW_RUNS: usize = 8;
const MANY_RUNS: usize = 48;
/// With no more than this staying in it, it is emptied early anyway, which drops the rows of pruned channels.
const CHEAP_BYTES: u64 = 8 << 20;

/// The rows that stay are written again whenever this much of them has been set by.
const KEPT_BYTES_AT_A_TIME: usize = 4 << 20;

/// One step through an earlier release's table, which is all the free room that moving it takes.
const EARLIER_BYTES_AT_A_TIME: usize = 256 << 20;
/// Replicas begin their steps a second apart, so with steps this short three of the five are at rest.
const EARLIER_STEP: Duration = Duration::from_millis(1500);
/// Each step writes the catalog, which should not be most of its work however slow the machine is.
const LEAST_EARLIER_BYTES: usize = 16 << 20;
/// The young table waits for a step, and each channel's file takes a flush.
const EARLIER_CHANNELS_AT_A_TIME: usize = 8192;

#[derive(Default)]
pub(super) struct Moving {
    /// Held throughout. The size of the young table when it was last emptied.
    turn: Mutex<u64>,
    /// Whether pruned channels may have files that `freeing` does not know of. Their few rows in the young table
    /// wait until it is next emptied, which would otherwise happen on all five replicas at once.
    has_pruned_files: AtomicBool,
    freeing: Mutex<Freeing>,
    is_freeing: AtomicBool,
    is_stopping: AtomicBool,
}

impl Moving {
    pub fn note_pruning(&self) {
        self.has_pruned_files.store(true, Relaxed);
    }

    pub fn has_more_to_free(&self) -> bool {
        self.is_freeing.load(Relaxed) || self.has_pruned_files.load(Relaxed)
    }

    pub fn take_turn(&self) -> MutexGuard<'_, u64> {
        self.turn.lock()
    }

    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    fn may_go_on(&self) -> bool {
        !self.is_stopping.load(Relaxed)
    }
}

impl HistoryTable {
    pub(super) fn do_what_is_due(&self) -> Result<()> {
        let mut bytes_left = self.moving.turn.lock();
        if self.has_lost_part.load(Relaxed) {
            return damaged("a part of the history is gone");
        }
        if self.is_taking_over() {
            self.renew_head()?;
        }
        // First, since it is what makes room.
        self.free_some()?;
        let is_worth_it = self.young.bytes() >= 2 * *bytes_left || *bytes_left <= CHEAP_BYTES;
        if self.young.runs() >= if is_worth_it { FEW_RUNS } else { MANY_RUNS } {
            self.empty_young(&mut bytes_left)?;
        }
        match self.archive.catalog().unmoved.clone() {
            Some(from) => self.move_some_earlier(&from),
            None => self.remove_earlier(),
        }
    }

    fn free_some(&self) -> Result<()> {
        let (moving, mut freeing) = (&self.moving, self.moving.freeing.lock());
        if moving.has_pruned_files.swap(false, Relaxed) {
            freeing.doomed = self
                .archive
                .files_of_pruned()
                .inspect_err(|_| moving.has_pruned_files.store(true, Relaxed))?;
            moving.is_freeing.store(true, Relaxed);
        }
        if moving.is_freeing.load(Relaxed) {
            freeing.take_turn(&self.archive.pace, || moving.may_go_on())?;
            if freeing.is_done() {
                self.archive.unlist_pruned()?;
                moving.is_freeing.store(false, Relaxed);
            }
        }
        Ok(())
    }

    /// The engine has room for only so many runs, so with the move far behind a commit waits for it.
    pub(super) fn make_room_for_a_run(&self) -> Result<()> {
        // A move cannot get past damage until a commit has replaced it.
        let is_crowded =
            || self.young.runs() >= if self.has_flaws() { MOST_RUNS_WHILE_DAMAGED } else { MOST_RUNS };
        if is_crowded() {
            let mut bytes_left = self.moving.turn.lock();
            if is_crowded() {
                self.empty_young(&mut bytes_left)?;
            }
        }
        Ok(())
    }

    pub(super) fn with_mover<T>(
        &self,
        remainder: Remainder,
        work: impl FnOnce(&mut Mover<'_>) -> Result<T>,
    ) -> Result<T> {
        let mut mover = Mover::new(&self.archive, remainder);
        work(&mut mover).inspect_err(|_| mover.take_back())
    }

    /// Before any file is dropped: the head may lie in it, and the next start must know which catalog has its rows.
    fn renew_head(&self) -> Result<()> {
        let mut named = self.committing.lock();
        let head = self.head()?.map(|head| Ok((HEAD.to_vec(), Some(head))));
        self.commit_young(&mut named, &mut head.into_iter())
    }

    fn empty_young(&self, bytes_left: &mut u64) -> Result<()> {
        // Later files may be read too, but stay.
        let files = self.young.file_ids();
        let (mut from, mut kept_bytes) = (Some(rows::key(ChannelName::MIN, rows::FIRST)), 0);
        self.with_mover(Remainder::Kept, |mover| {
            while let Some(first) = from.take() {
                self.young.scan(&first, every_key().end(), Order::Ascending, &mut |key, row| {
                    // A salvage waits for this scan to end.
                    if self.young.has_flaws() || self.has_lost_part.load(Relaxed) {
                        return damaged("the history has damage to be salvaged first");
                    }
                    if mover.kept_bytes >= KEPT_BYTES_AT_A_TIME || !self.moving.may_go_on() {
                        from = Some(key.to_vec());
                        return Ok(false);
                    }
                    mover.push(key, row).map(|()| true)
                })?;
                match from {
                    Some(_) if !self.moving.may_go_on() => return Ok(()),
                    Some(_) => {}
                    None => mover.end_channel()?,
                }
                kept_bytes += std::mem::take(&mut mover.kept_bytes);
                if !mover.kept.is_empty() {
                    self.young.commit(&mut mover.kept.drain(..).map(Ok))?;
                }
            }
            mover.publish(|_| {})?;
            self.renew_head()?;
            self.young.drop_files(&files)
        })?;
        // A row takes about a third more there than its HTLCs do.
        *bytes_left = kept_bytes as u64 * 4 / 3;
        Ok(())
    }

    fn move_some_earlier(&self, from: &[u8]) -> Result<()> {
        let (table, mut rest, mut bytes) = (self.open_earlier()?, None, 0);
        let ends = Instant::now() + EARLIER_STEP;
        // Rows that went back to the young table could slip past a reader.
        self.with_mover(Remainder::Padded, |mover| {
            let mut next = Some(from.to_vec());
            while let Some(first) = next.take() {
                table.scan(&first, every_key().end(), Order::Ascending, &mut |key, row| {
                    if let Some((channel, _)) =
                        rows::parse_key(key).filter(|(id, _)| self.archive.is_pruned(*id))
                    {
                        next = Some(rows::key(channel, rows::LAST));
                        return Ok(false);
                    }
                    if bytes >= EARLIER_BYTES_AT_A_TIME
                        || bytes >= LEAST_EARLIER_BYTES && Instant::now() >= ends
                        || mover.channels_written() >= EARLIER_CHANNELS_AT_A_TIME
                        || !self.moving.may_go_on()
                        || table.has_flaws() && bytes > 0
                    {
                        rest = Some(key.to_vec());
                        return Ok(false);
                    }
                    bytes += key.len() + row.len();
                    mover.push(key, row).map(|()| true)
                })?;
            }
            mover.publish(|unmoved| unmoved.clone_from(&rest))
        })?;
        self.renew_head()?;
        rest.map_or_else(|| self.remove_earlier(), |rest| table.drop_files_before(&rest))
    }

    fn remove_earlier(&self) -> Result<()> {
        // With no catalog, nothing says that it has been moved.
        if self.archive.catalog().generation == 0 || !self.earlier.is_there()? {
            return Ok(());
        }
        // One that cannot be opened is left for the operator to look at.
        if unless_damaged(self.earlier.open().map(Some))?.is_none() {
            return Ok(());
        }
        self.renew_head()?;
        self.earlier.remove()
    }
}
