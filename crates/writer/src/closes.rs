//! How many closes are with the replicas at once, and how long one waits before another replica is asked too.

use std::{collections::VecDeque, time::Duration};

use channel::ChannelName;
use quorum::{REPLICAS, Request, Time};
use rustc_hash::FxHashSet;

use super::Ticket;

/// Enough to fill the replicas' flushes. More would only stand ahead of updates in their queues.
const WINDOW: usize = 512;
/// Every channel of the largest node.
const MAX_IN_LINE: usize = 1 << 20;
/// A freeze takes four round trips and three flushes.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
/// How long a replica that let a close wait is asked last.
const PASS_OVER: Duration = Duration::from_secs(1);

pub(super) struct Waiting {
    pub ticket: Ticket,
    pub channel: ChannelName,
    pub request: Request,
    pub since: Time,
}

#[derive(Default)]
pub(super) struct Closes {
    line: VecDeque<Waiting>,
    /// In line or in the window. A channel has one place, so repeating its close keeps no other waiting.
    channels: FxHashSet<ChannelName>,
    /// A moving average of how long the replica that confirms a close has had it.
    usual: Duration,
    passed_over_until: [Time; REPLICAS],
}

impl Closes {
    pub fn has_place(&self, channel: ChannelName) -> bool {
        self.channels.contains(&channel)
    }

    pub fn is_full(&self) -> bool {
        self.line.len() >= MAX_IN_LINE
    }

    pub fn join(&mut self, close: Waiting) {
        self.channels.insert(close.channel);
        self.line.push_back(close);
    }

    /// It keeps its place in the window until [`Closes::leave`].
    pub fn next(&mut self) -> Option<Waiting> {
        let in_window = self.channels.len() - self.line.len();
        self.line.pop_front_if(|_| in_window < WINDOW)
    }

    pub fn leave(&mut self, channel: ChannelName) {
        self.channels.remove(&channel);
    }

    pub fn confirmed_after(&mut self, took: Duration) {
        self.usual = (self.usual * 7 + took) / 8;
    }

    pub fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(self.usual * 3)
    }

    pub fn pass_over(&mut self, replica: u8, now: Time) {
        self.passed_over_until[usize::from(replica)] = now + PASS_OVER;
    }

    pub fn is_passed_over(&self, replica: u8, now: Time) -> bool {
        now < self.passed_over_until[usize::from(replica)]
    }
}
