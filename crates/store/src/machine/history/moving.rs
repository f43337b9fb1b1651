//! When and how rows move to the archive: from the young table, and from an earlier release's.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use channel::ChannelName;
use parking_lot::{Mutex, MutexGuard};

use super::{
    HistoryTable,
    mover::{Mover, Remainder},
    unless_damaged,
};
use crate::{
    Result,
    error::damaged,
    machine::lsm::every_key,
    medium::{Order, Table},
    rows::{self, HEAD},
};

/// Each checkpoint adds a run, and every read looks in each. Between these counts the young table is emptied once
/// it has doubled, so that the rows which stay in it are written about twice.
const FEW_RUNS: usize = 8;
const MANY_RUNS: usize = 48;

/// It is also emptied once pruned channels' rows take this part of it, since more checkpoints may never come.
const PRUNED_SHARE: u64 = 8;

/// The rows that stay are written again whenever this much of them has been set by.
const KEPT_BYTES_AT_A_TIME: usize = 4 << 20;

/// One step through an earlier release's table, which is all the free room that moving it takes.
const EARLIER_BYTES_AT_A_TIME: usize = 256 << 20;
/// The young table waits for a step, and each channel's file takes a flush.
const EARLIER_CHANNELS_AT_A_TIME: usize = 8192;

#[derive(Default)]
pub(super) struct Moving {
    /// Held throughout. The size of the young table when it was last emptied.
    pub turn: Mutex<u64>,
    /// Whether pruned channels may have files, and rows in the young table.
    pub has_pruned_files: AtomicBool,
    has_pruned_rows: AtomicBool,
    /// Whether a channel has been pruned since those rows were last found to take little room.
    has_unweighed_rows: AtomicBool,
    is_stopping: AtomicBool,
}

impl Moving {
    pub fn note_pruning(&self) {
        self.has_pruned_files.store(true, Relaxed);
        self.has_pruned_rows.store(true, Relaxed);
        self.has_unweighed_rows.store(true, Relaxed);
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
        let (moving, mut bytes_left) = (&self.moving, self.moving.turn.lock());
        if self.has_lost_part.load(Relaxed) {
            return damaged("a part of the history is gone");
        }
        if self.is_taking_over() {
            self.renew_head()?;
        }
        // First, since it is what makes room.
        self.free_pruned_files(&bytes_left)?;
        let is_worth_it = self.young.bytes() >= 2 * *bytes_left || moving.has_pruned_rows.load(Relaxed);
        if self.young.runs() >= if is_worth_it { FEW_RUNS } else { MANY_RUNS } {
            self.empty_young(&mut bytes_left)?;
        }
        if moving.has_unweighed_rows.swap(false, Relaxed) {
            let emptied = self.empty_young_if_much_is_pruned(&mut bytes_left);
            emptied.inspect_err(|_| moving.has_unweighed_rows.store(true, Relaxed))?;
        }
        match self.archive.catalog().unmoved.clone() {
            Some(from) => self.move_some_earlier(&from),
            None => self.remove_earlier(),
        }
    }

    /// Never during a move, which may be writing to those files.
    pub(super) fn free_pruned_files(&self, _turn: &MutexGuard<'_, u64>) -> Result<()> {
        let moving = &self.moving;
        // A catalog that has lost a part must not be written as if it were the newest.
        if self.has_lost_part.load(Relaxed) {
            return damaged("a part of the history is gone");
        }
        if !moving.has_pruned_files.swap(false, Relaxed) {
            return Ok(());
        }
        self.archive
            .free_pruned(|| moving.may_go_on())
            .inspect_err(|_| moving.has_pruned_files.store(true, Relaxed))
    }

    fn empty_young_if_much_is_pruned(&self, bytes_left: &mut u64) -> Result<()> {
        let (mut all, mut pruned) = (0, 0);
        self.young.scan(
            &rows::key(ChannelName::MIN, rows::FIRST),
            every_key().end(),
            Order::Ascending,
            &mut |key, row| {
                let bytes = (key.len() + row.len()) as u64;
                all += bytes;
                if rows::parse_key(key).is_some_and(|(channel, _)| self.archive.is_pruned(channel)) {
                    pruned += bytes;
                }
                Ok(self.moving.may_go_on())
            },
        )?;
        if pruned * PRUNED_SHARE > all { self.empty_young(bytes_left) } else { Ok(()) }
    }

    /// The engine has room for only so many runs, so with the move far behind a commit waits for it.
    pub(super) fn make_room_for_a_run(&self, most_runs: usize) -> Result<()> {
        let is_crowded = || self.young.runs() >= most_runs;
        if is_crowded() {
            let mut bytes_left = self.moving.turn.lock();
            if is_crowded() {
                self.empty_young(&mut bytes_left)?;
            }
        }
        Ok(())
    }

    /// A move cannot get past such damage until a salvage has replaced it.
    pub(super) fn cannot_be_emptied(&self) -> bool {
        self.young.has_flaws() || self.has_lost_part.load(Relaxed)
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
        let (files, had_pruned_rows) =
            (self.young.file_ids(), self.moving.has_pruned_rows.swap(false, Relaxed));
        let (mut from, mut kept_bytes) = (Some(rows::key(ChannelName::MIN, rows::FIRST)), 0);
        let mut copies = Vec::new();
        let emptied = self.with_mover(Remainder::Kept, |mover| {
            while let Some(first) = from.take() {
                self.young.scan(&first, every_key().end(), Order::Ascending, &mut |key, row| {
                    // A salvage waits for this scan to end.
                    if self.cannot_be_emptied() {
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
                    let _alone = self.committing.lock();
                    let before = self.young.file_ids();
                    self.young.commit(&mut mover.kept.drain(..).map(Ok))?;
                    copies.extend(self.young.file_ids().into_iter().filter(|id| !before.contains(id)));
                }
            }
            mover.publish(|_| {})?;
            self.renew_head()?;
            // From here on they may be all that there is of their rows.
            copies.clear();
            self.young.drop_files(&files)
        });
        // Or each try would leave the rows that stay once more.
        if !copies.is_empty() && emptied.as_ref().is_err_and(|error| !error.is_fatal()) {
            self.young
                .drop_files(&copies)
                .or_else(|error| if error.is_fatal() { Err(error) } else { Ok(()) })?;
        }
        match emptied {
            // A row takes about a third more there than its HTLCs do.
            Ok(()) => *bytes_left = kept_bytes as u64 * 4 / 3,
            Err(_) => _ = self.moving.has_pruned_rows.fetch_or(had_pruned_rows, Relaxed),
        }
        emptied
    }

    fn move_some_earlier(&self, from: &[u8]) -> Result<()> {
        let (table, mut rest, mut bytes) = (self.open_earlier()?, None, 0);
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
