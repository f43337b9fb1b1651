//! How this replica stands with its own node.

use std::time::Duration;

use bitcoind::Tip;
use quorum::Time;

use crate::resolver::market::Market;

const POLL_EVERY: Duration = Duration::from_millis(40);
/// Nothing is decided on a view of the chain that is older than this.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// What the last poll showed. `as_of` is when it began.
#[derive(Default)]
pub(super) enum Contact {
    #[default]
    None,
    Failed {
        cause: String,
    },
    CatchingUp {
        as_of: Time,
    },
    Level {
        as_of: Time,
        market: Market,
    },
}

#[derive(Clone, Copy)]
enum Poll {
    DueAt(Time),
    RunningSince(Time),
}

pub(super) struct Follower {
    /// The last block read.
    pub tip: Option<Tip>,
    /// Counts reorgs and skips. An answer to a question from before one is void.
    pub era: u64,
    pub contact: Contact,
    poll: Poll,
}

impl Default for Follower {
    fn default() -> Self {
        Self { tip: None, era: 0, contact: Contact::None, poll: Poll::DueAt(Time::ZERO) }
    }
}

impl Follower {
    /// Whether to poll now. A yes is taken as done.
    pub fn take_poll(&mut self, now: Time) -> bool {
        let is_due = matches!(self.poll, Poll::DueAt(at) if now >= at);
        if is_due {
            self.poll = Poll::RunningSince(now);
        }
        is_due
    }

    pub fn poll_failed(&mut self, now: Time, cause: String) {
        (self.contact, self.poll) = (Contact::Failed { cause }, Poll::DueAt(now + POLL_EVERY));
    }

    /// `market` is absent while the node has more blocks.
    pub fn poll_answered(&mut self, now: Time, market: Option<Market>) {
        let (Poll::RunningSince(as_of) | Poll::DueAt(as_of)) = self.poll;
        (self.contact, self.poll) = match market {
            Some(market) => (Contact::Level { as_of, market }, Poll::DueAt(now + POLL_EVERY)),
            None => (Contact::CatchingUp { as_of }, Poll::DueAt(now)),
        };
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.as_of().is_some_and(|as_of| now < as_of + STALE_AFTER)
    }

    /// Whether the node has answered a poll that began after `then`.
    pub fn has_answered_since(&self, then: Time) -> bool {
        self.as_of().is_some_and(|as_of| as_of > then)
    }

    /// `None` unless this replica is level with its node.
    pub fn market(&self, now: Time) -> Option<Market> {
        match self.contact {
            Contact::Level { market, .. } if self.is_reachable(now) => Some(market),
            _ => None,
        }
    }

    /// The same.
    pub fn level_tip(&self, now: Time) -> Option<Tip> {
        self.market(now).and(self.tip)
    }

    fn as_of(&self) -> Option<Time> {
        match self.contact {
            Contact::CatchingUp { as_of } | Contact::Level { as_of, .. } => Some(as_of),
            Contact::None | Contact::Failed { .. } => None,
        }
    }
}
