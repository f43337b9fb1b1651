//! Where a claim stands on its way to a block.
//!
//! ```text
//! Due -> Surveying -> Clearing -> Sending -> InMempool or Rejected
//!            \-> InMempool or Blocked
//! ```
//!
//! A failure leads back to `Due` after a pause. The three states at rest lead back on a block, a higher bid
//! or a change in the mempool, and on nothing else. Only a block ends a claim.

use std::time::Duration;

use bitcoin::FeeRate;
use quorum::{Time, doubled};

use crate::broadcaster::mempool_watch::Probe;
use crate::plan::bidding::Bid;

const FIRST_RETRY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(crate) enum State {
    /// The mempool may lack it at its bid.
    Due {
        not_before: Time,
    },
    Surveying,
    /// It waits for its majority round.
    Clearing,
    Sending,
    /// It pays its bid, or all that it can.
    InMempool(Watch),
    /// A rival or the mempool's floor asks more than it can pay, or another close is left to confirm.
    Blocked(Watch),
    /// The node would only refuse it again.
    Rejected(Watch),
}

/// What a claim at rest was judged on.
#[derive(Clone, Debug)]
pub(crate) struct Watch {
    pub rate: FeeRate,
    pub height: u32,
    pub probes: Vec<Probe>,
}

/// The moment at which a claim fell due.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owed {
    pub since: Time,
    pub height: u32,
    pub bid: Bid,
}

pub(crate) struct Progress {
    state: State,
    /// Lasts through failed attempts, so that a replica waits for its turn only once.
    pub owed: Option<Owed>,
    /// It fell due because the mempool changed under it.
    pub is_disturbed: bool,
    failures: u32,
}

impl Default for Progress {
    fn default() -> Self {
        Self { state: State::Due { not_before: Time::ZERO }, owed: None, is_disturbed: false, failures: 0 }
    }
}

impl Progress {
    pub fn watch(&self) -> Option<&Watch> {
        match &self.state {
            State::InMempool(watch) | State::Blocked(watch) | State::Rejected(watch) => Some(watch),
            State::Due { .. } | State::Surveying | State::Clearing | State::Sending => None,
        }
    }

    /// Whether an attempt is under way.
    pub fn is_busy(&self) -> bool {
        matches!(self.state, State::Surveying | State::Clearing | State::Sending)
    }

    pub fn is_ready(&self, now: Time) -> bool {
        matches!(self.state, State::Due { not_before } if now >= not_before)
    }

    pub fn is_rejected(&self) -> bool {
        matches!(self.state, State::Rejected(_))
    }

    /// Owed, and not failing.
    pub fn is_under_way(&self) -> bool {
        self.failures == 0 && self.watch().is_none()
    }

    pub fn enter(&mut self, next: State) {
        use State::{Blocked, Clearing, Due, InMempool, Rejected, Sending, Surveying};
        debug_assert!(
            matches!(
                (&self.state, &next),
                (Due { .. }, Surveying)
                    | (Surveying, Clearing)
                    | (Clearing, Sending)
                    | (Surveying | Clearing, InMempool(_) | Blocked(_))
                    | (Sending, InMempool(_) | Rejected(_))
            ),
            "from {:?} to {next:?}",
            self.state
        );
        self.state = next;
        if self.watch().is_some() {
            (self.owed, self.is_disturbed, self.failures) = (None, false, 0);
        }
    }

    /// Makes a claim at rest due.
    pub fn wake(&mut self) {
        if self.watch().is_some() {
            *self = Self::default();
        }
    }

    /// Ends an attempt. The pause doubles with each failure in a row, up to `longest`.
    pub fn retry_later(&mut self, now: Time, longest: Duration) {
        self.state = State::Due { not_before: now + doubled(FIRST_RETRY, self.failures, longest) };
        self.failures = self.failures.saturating_add(1);
    }

    pub fn end_pause(&mut self) {
        self.failures = 0;
        if let State::Due { not_before } = &mut self.state {
            *not_before = Time::ZERO;
        }
    }
}
