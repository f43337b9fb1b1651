//! How this replica stands with its own node.

use std::time::Duration;

use bitcoind::Tip;
use quorum::Time;

use crate::plan::market::Market;
use crate::tracker::follow::{Ask, Failure, Step};
use crate::tracker::replay::Replay;

/// While claims are pending, whose bids follow every block and every move of the market.
const POLL_EVERY: Duration = Duration::from_millis(40);
/// Otherwise only a block is news, and a fifth of a second is nothing beside the ten minutes until the next.
const IDLE_POLL_EVERY: Duration = Duration::from_millis(200);
const IDLE_MARKET_EVERY: Duration = Duration::from_millis(800);
/// A view of the chain is void once the next is this late, or once this process has been paused for as long.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// A call that has failed for this long is not failing by chance.
const LASTING_FAILURE: Duration = Duration::from_secs(1);

/// What the last poll showed. `as_of` is when it began.
#[derive(Default)]
pub(super) enum Contact {
    #[default]
    None,
    Failed {
        cause: String,
        /// When the first of the polls began that have each failed at a block.
        lacks_block_since: Option<Time>,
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
    Due,
    EndedAt(Time),
    RunningSince(Time),
}

pub(super) struct Follower {
    /// The last block read.
    pub tip: Option<Tip>,
    pub replay: Replay,
    /// Counts reorgs and skips. An answer to a question from before one is void.
    pub era: u64,
    pub contact: Contact,
    /// How long the last poll took that had no block to read, which shows how slow the node is at anything.
    pub delay: Duration,
    poll: Poll,
    stale_at: Time,
    ticked: Time,
    /// When this process last woke from a pause.
    woke: Time,
    /// When the poll began that last read the market.
    market_read: Time,
    is_reading_market: bool,
    /// When the first of the pending claims came.
    busy_since: Option<Time>,
    block_failure: Option<String>,
    sibling_failure: Option<String>,
    /// Since when, and why.
    market_failure: Option<(Time, String)>,
}

impl Default for Follower {
    fn default() -> Self {
        let (tip, era, contact, delay, block_failure, market_failure) = Default::default();
        let (is_reading_market, busy_since) = (false, None);
        let [stale_at, ticked, woke, market_read] = [Time::ZERO; 4];
        let poll = Poll::Due;
        Self {
            tip,
            replay: Replay::default(),
            era,
            contact,
            delay,
            poll,
            stale_at,
            ticked,
            woke,
            market_read,
            is_reading_market,
            busy_since,
            block_failure,
            market_failure,
            sibling_failure: None,
        }
    }
}

impl Follower {
    /// The poll to make now, if any. It is taken as begun.
    pub fn take_poll(&mut self, now: Time, is_idle: bool) -> Option<Ask> {
        self.notice_pause(now);
        self.busy_since = (!is_idle).then(|| self.busy_since.unwrap_or(now));
        match self.poll {
            Poll::Due => {}
            Poll::EndedAt(at) if now >= at + if is_idle { IDLE_POLL_EVERY } else { POLL_EVERY } => {}
            Poll::EndedAt(_) | Poll::RunningSince(_) => return None,
        }
        self.poll = Poll::RunningSince(now);
        let is_recent =
            is_idle && now < self.market_read + IDLE_MARKET_EVERY && self.market_failure.is_none();
        let market = self.market(now).filter(|_| is_recent);
        self.is_reading_market = market.is_none();
        let may_skip = matches!(self.contact, Contact::Failed { lacks_block_since: Some(since), .. } if now >= since + LASTING_FAILURE);
        Some(Ask {
            from: self.tip,
            recent: Vec::new(),
            market,
            may_skip: may_skip || self.block_failure.is_some(),
        })
    }

    /// For a replica with no claim. A poll that is out ends in an event.
    pub fn next_idle_poll(&self) -> Time {
        match self.poll {
            Poll::Due => Time::ZERO,
            Poll::EndedAt(at) => at + IDLE_POLL_EVERY,
            Poll::RunningSince(_) => Time::MAX,
        }
    }

    pub fn poll_failed(&mut self, now: Time, failure: &Failure) {
        let since = match (&self.contact, self.poll) {
            (&Contact::Failed { lacks_block_since: Some(since), .. }, _) | (_, Poll::RunningSince(since)) => {
                since
            }
            _ => now,
        };
        let (cause, lacks_block_since) = (failure.error.to_string(), failure.is_of_block.then_some(since));
        (self.contact, self.poll) = (Contact::Failed { cause, lacks_block_since }, Poll::EndedAt(now));
    }

    pub fn poll_answered(&mut self, now: Time, step: &Step) {
        self.notice_pause(now);
        let as_of = if let Poll::RunningSince(began) = self.poll { began } else { now };
        (self.contact, self.poll) = match step.market {
            Some(market) => (Contact::Level { as_of, market }, Poll::EndedAt(now)),
            None => (Contact::CatchingUp { as_of }, Poll::Due),
        };
        if self.is_reading_market || !step.blocks.is_empty() {
            self.market_read = as_of;
        }
        if as_of < self.woke {
            (self.stale_at, self.poll) = (now, Poll::Due);
        } else {
            // A slow node's answer is the newest that can be had, so it holds until the next is overdue. That one
            // may have a block to read, which takes up to eight calls where this one took only one.
            self.stale_at = now + STALE_AFTER + 8 * (now - as_of).min(STALE_AFTER) + (now - as_of);
            if step.blocks.is_empty() {
                self.delay = now - as_of;
            }
        }

        if !step.blocks.is_empty() || step.block_failure.is_some() {
            self.block_failure = step.block_failure.as_ref().map(ToString::to_string);
        }
        let since = self.market_failure.as_ref().map_or(now, |(since, _)| *since);
        if !step.blocks.is_empty() {
            self.sibling_failure = step.sibling_failure.as_ref().map(ToString::to_string);
        }
        self.market_failure = step.market_failure.as_ref().map(|error| (since, error.to_string()));
    }

    /// What this replica has to do without, and why.
    pub fn lack(&self, now: Time) -> Option<String> {
        let market = self.market_failure.as_ref().filter(|(since, _)| now >= *since + LASTING_FAILURE);
        let blocks = self.block_failure.as_ref().map(|cause| format!("the blocks: {cause}"));
        let siblings =
            self.sibling_failure.as_ref().map(|cause| format!("its siblings' transactions: {cause}"));
        blocks.or(market.map(|(_, cause)| format!("the Bitcoin node's fee rates: {cause}"))).or(siblings)
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.as_of().is_some() && now < self.stale_at.min(self.ticked + STALE_AFTER)
    }

    fn notice_pause(&mut self, now: Time) {
        if now >= std::mem::replace(&mut self.ticked, now) + STALE_AFTER {
            (self.woke, self.stale_at) = (now, now);
        }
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

    /// The same, once it is recent enough for a first bid. That of an idle replica is not.
    pub fn market_for_bids(&self, now: Time) -> Option<Market> {
        self.market(now)
            .filter(|_| self.busy_since.is_none_or(|since| since <= self.market_read + POLL_EVERY))
    }

    /// `None` unless this replica is level with its node.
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
