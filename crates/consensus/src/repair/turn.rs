//! Rationing the work on pages and copies, because every update waits while the replica does any.
//!
//! A *turn* ends when the shell takes the effects. Work that does not fit goes on in a later turn, which a job brings about.

use quorum::Time;

/// The work of one turn, counted in summaries that are read or compared. That many take about 100 µs.
pub const TURN_WORK: usize = 1024;
/// What asking for one record costs, in the same unit.
pub(crate) const ASKING_WORK: usize = 4;
/// What merging one copy costs, and then each row of its history.
pub(crate) const MERGING_WORK: usize = 48;
pub(crate) const ROW_WORK: usize = 1;

/// A replica that is rejoining is either not needed for updates, or needed whole as soon as can be. On a busy machine
/// each turn can wait a millisecond for a core, so its turns are this many times as long.
const REJOINING_TURNS: usize = 16;

/// A job may be dropped, so one that has not come back by now is made again.
const JOB_TIMEOUT: Time = Time::from_millis(20);

#[derive(Default)]
pub(crate) struct Turn {
    spent: usize,
    is_rejoining: bool,
    is_cut_short: bool,
    job_expires: Time,
}

impl Turn {
    /// Whether a step of this cost may be taken now. A yes is taken as done, and a no brings about another turn.
    pub fn spend(&mut self, work: usize) -> bool {
        let has_room = self.spent < TURN_WORK * if self.is_rejoining { REJOINING_TURNS } else { 1 };
        if has_room {
            self.spent += work
        } else {
            self.is_cut_short = true
        }
        has_room
    }

    /// For work that cannot wait.
    pub fn charge(&mut self, work: usize) {
        self.spent += work;
    }

    /// Returns whether a job must now be made to bring about the next turn.
    pub fn end(&mut self, now: Time, is_rejoining: bool) -> bool {
        let needs_job = self.is_cut_short && now >= self.job_expires;
        if needs_job {
            self.job_expires = now + JOB_TIMEOUT;
        }
        (self.spent, self.is_cut_short, self.is_rejoining) = (0, false, is_rejoining);
        needs_job
    }

    pub fn hear_job(&mut self) {
        self.job_expires = Time::ZERO;
    }
}
