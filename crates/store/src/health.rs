//! What the store knows of its disk. Reading it never touches the disk, which may hang.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::{Error, medium::Space};

/// The writers that can each run out of room, and each have to succeed again.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Writer {
    Log,
    Segments,
    Checkpoint,
}

/// How far the log has got beyond a checkpoint that is still being written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lag {
    #[default]
    None,
    /// One and a half intervals. Values and copies should wait.
    Behind,
    /// Two. Updates should wait too.
    FarBehind,
}

#[derive(Default)]
pub(crate) struct Health {
    pub lag: Mutex<Lag>,
    pub space: Mutex<Space>,
    pub budget: Mutex<Option<Space>>,
    /// As of the last merge, which follows each checkpoint.
    pub history_bytes: AtomicU64,
    out_of_room: [AtomicBool; 3],
    pub lacks_witness: AtomicBool,
    pub witness_folder_is_full: AtomicBool,
    pub durable_witness_failure: Mutex<Option<String>>,
    pub witness_doubt: OnceLock<String>,
    /// A merge has met damage, in a file that it cannot name.
    pub suspects_damage: AtomicBool,
    pub scrubs: AtomicU64,
    /// Not counting the tables', which keep their own count.
    pub damage_found: AtomicU64,
    log_damage_found: AtomicU64,
    /// How much of that the newest checkpoint has left behind.
    log_damage_passed: AtomicU64,
}

impl Health {
    pub fn set_out_of_room(&self, writer: Writer, is_out: bool) {
        match (self.out_of_room[writer as usize].swap(is_out, Relaxed), is_out) {
            (false, true) => tracing::error!(?writer, "the disk is full, so new updates are refused"),
            (true, false) => tracing::info!(?writer, "the disk has room again"),
            _ => {}
        }
    }

    pub fn set_witness_failure(&self, failure: Option<Error>) {
        let is_full = failure.as_ref().is_some_and(Error::is_no_room);
        self.witness_folder_is_full.store(is_full, Relaxed);
        match (self.lacks_witness.swap(failure.is_some(), Relaxed), failure) {
            (false, Some(error)) if is_full => tracing::error!(%error, "the witness folder is full"),
            (false, Some(error)) => tracing::error!(%error, "the witness cannot be written again"),
            _ => {}
        }
    }

    pub fn set_durable_witness_failure(&self, failure: Option<&Error>) {
        let cause = match failure {
            Some(Error::WitnessFailed(cause)) => Some(cause),
            _ => None,
        };
        match (std::mem::replace(&mut *self.durable_witness_failure.lock(), cause.cloned()), cause) {
            (None, Some(cause)) => tracing::error!(cause, "the durable witness cannot be written"),
            (Some(_), None) => tracing::info!("the durable witness is written again"),
            _ => {}
        }
    }

    pub fn is_out_of_room(&self, writer: Writer) -> bool {
        self.out_of_room[writer as usize].load(Relaxed)
    }

    /// Whether less is free than `wanted`, or than a tenth of a small disk.
    pub fn has_less_than(&self, wanted: u64) -> bool {
        let Space { available, total } = *self.space.lock();
        available < wanted.min(total / 10)
    }

    pub fn any_out_of_room(&self) -> bool {
        self.out_of_room.iter().any(|is_out| is_out.load(Relaxed))
    }

    pub fn found_damage(&self) {
        self.damage_found.fetch_add(1, Relaxed);
    }

    pub fn found_log_damage(&self) {
        self.found_damage();
        self.log_damage_found.fetch_add(1, Relaxed);
    }

    pub fn log_damage_found(&self) -> u64 {
        self.log_damage_found.load(Relaxed)
    }

    pub fn pass_log_damage(&self, found: u64) {
        self.log_damage_passed.store(found, Relaxed);
    }

    pub fn log_is_damaged(&self) -> bool {
        self.log_damage_passed.load(Relaxed) < self.log_damage_found()
    }
}
