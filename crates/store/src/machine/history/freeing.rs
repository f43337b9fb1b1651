//! Giving back the room of pruned channels, a turn at a time.
//!
//! All five replicas prune on the same block, and a disk that frees blocks flushes its log slowly. So each frees only
//! in its own second of every five, which leaves the other four disks to the updates. Terabytes can be due at once,
//! and the other chores get their turns in between.

use std::{
    fs::{self, File, OpenOptions},
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use crate::{Result, error::Doing, machine::pace::Pace};

/// Of the second that the chore has.
const TURN: Duration = Duration::from_millis(800);
/// Even on a slow disk.
const LEAST_STEPS: u32 = 4;
/// Freed with one flush of the file system's journal.
const FILES_IN_A_STEP: usize = 16;

#[derive(Default)]
pub(super) struct Freeing {
    pub doomed: Vec<PathBuf>,
    /// It has no name any more, so a crash frees the rest of it.
    shrinking: Option<File>,
}

impl Freeing {
    pub fn is_done(&self) -> bool {
        self.doomed.is_empty() && self.shrinking.is_none()
    }

    pub fn take_turn(&mut self, pace: &Pace, may_go_on: impl Fn() -> bool) -> Result<()> {
        let (ends, mut steps) = (Instant::now() + TURN, 0);
        while !self.is_done() && may_go_on() && (steps < LEAST_STEPS || Instant::now() < ends) {
            self.step(pace)?;
            steps += 1;
        }
        Ok(())
    }

    /// Only the pace is at stake in cutting a file, since closing it frees whatever is left.
    fn step(&mut self, pace: &Pace) -> Result<()> {
        let (mut allowed, mut last) = (pace.bytes_freed_at_a_time(), None);
        for _ in 0..FILES_IN_A_STEP {
            let Some(file) = self.next_file()? else { break };
            // With a name left, it is somebody's backup.
            let len = file.metadata().ok().filter(|found| found.nlink() == 0).map_or(0, |found| found.len());
            if len > allowed && file.set_len(len - allowed).is_ok() {
                _ = pace.flush(|| file.sync_all());
                self.shrinking = Some(file);
                return Ok(());
            }
            if len > 0 {
                _ = file.set_len(0);
            }
            (allowed, last) = (allowed.saturating_sub(len), Some(file));
        }
        _ = last.map(|file| pace.flush(|| file.sync_all()));
        Ok(())
    }

    fn next_file(&mut self) -> Result<Option<File>> {
        while self.shrinking.is_none()
            && let Some(path) = self.doomed.last()
        {
            let opened = OpenOptions::new().write(true).open(path);
            match fs::remove_file(path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                removed => removed.doing("remove", path)?,
            }
            self.shrinking = opened.ok();
            self.doomed.pop();
        }
        Ok(self.shrinking.take())
    }
}
