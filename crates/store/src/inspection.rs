//! The checks of the files that hold no channel's record: history, and the log's spare segments.
//!
//! After a blackout four replicas wait to hear what the fifth holds, and it can tell them without these files.
//! So they may be checked after the start. Until then nothing reads or writes them, and the replica gives no
//! vote.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::{
    Error, Result,
    frame::{self, HEADER_LEN, Link},
    identity::Salt,
    log::{Log, check_nothing_follows},
    medium::{Disk, TableKind},
    parallel,
    segments::Segments,
    stored_history::StoredHistory,
};

#[derive(Default)]
pub(crate) struct Inspection {
    /// First and apart, since a penalty or a peer's rejoin may be waiting to read it.
    history: Check<StoredHistory>,
    spares: Check<()>,
}

/// Made once, by the first thread that needs it, while any others wait.
struct Check<T> {
    /// Gone once the check has passed or failed.
    pending: Mutex<Option<Arc<Pending>>>,
    passed: OnceLock<T>,
}

/// What the start has left to check.
pub(crate) struct Pending {
    disk: Arc<dyn Disk>,
    salt: Salt,
    segments: Arc<Segments>,
    /// The segments that the log does not run through.
    spares: Vec<u32>,
    /// The checkpoint's frame, and each one replayed after it.
    chain: Vec<Link>,
}

impl Pending {
    /// Checks at once each spare whose first header hints that the log went on there.
    pub fn new(disk: Arc<dyn Disk>, salt: Salt, log: &Log, chain: Vec<Link>) -> Result<Self> {
        let (segments, last) = (log.segments.clone(), log.end().link.number);
        let pending = Self { disk, salt, spares: segments.not_live(), segments, chain };
        for &spare in &pending.spares {
            let header = pending.disk.read_segment(spare, HEADER_LEN)?;
            if header != [0; HEADER_LEN] && frame::number(&header, &salt).is_none_or(|first| first > last) {
                pending.check_spare(spare)?;
            }
        }
        Ok(pending)
    }

    fn check_spare(&self, spare: u32) -> Result<()> {
        let last = self.chain.last().expect("the chain starts with the checkpoint");
        check_nothing_follows(&self.disk.read_segment(spare, usize::MAX)?, &self.salt, last)
    }

    fn check_spares(&self) -> Result<()> {
        parallel::map(self.disk.threads(), &self.spares, |spare| self.check_spare(*spare))?;
        self.segments.add_spares(&self.spares);
        Ok(())
    }

    /// Damage here costs only the rows that it hits.
    fn check_history(&self) -> Result<StoredHistory> {
        StoredHistory::open(self.disk.open_table(TableKind::History)?, &self.chain)
    }
}

impl Inspection {
    pub fn begin(&self, pending: Pending) {
        let pending = Arc::new(pending);
        *self.history.pending.lock() = Some(pending.clone());
        *self.spares.pending.lock() = Some(pending);
    }

    pub fn has_passed(&self) -> bool {
        self.spares.passed.get().is_some()
    }

    /// There is no other way to the history table.
    pub fn history(&self) -> Result<&StoredHistory> {
        self.history.make(Pending::check_history)
    }

    /// Never waits.
    pub fn history_if_checked(&self) -> Option<&StoredHistory> {
        self.history.passed.get()
    }

    pub fn finish(&self) -> Result<()> {
        self.history()?;
        self.spares.make(Pending::check_spares).copied()
    }
}

impl<T> Default for Check<T> {
    fn default() -> Self {
        Self { pending: Mutex::default(), passed: OnceLock::new() }
    }
}

impl<T> Check<T> {
    /// Damaged files are set aside, so that the next start rebuilds the store.
    fn make(&self, check: fn(&Pending) -> Result<T>) -> Result<&T> {
        if self.passed.get().is_none() {
            let mut turn = self.pending.lock();
            if let Some(pending) = turn.take() {
                match check(&pending) {
                    Ok(passed) => _ = self.passed.set(passed),
                    Err(damage @ Error::Damaged(_)) => return pending.disk.set_aside().and(Err(damage)),
                    Err(error) => return Err(error),
                }
            }
        }
        self.passed.get().ok_or_else(|| Error::Stopped("its files did not pass their checks".to_owned()))
    }
}
