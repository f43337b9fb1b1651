//! How many channels may have a request in flight, and the line of those that wait for a place.
//!
//! A backlog costs nothing in this line. On the replicas it goes stale, is asked for again and crowds out
//! pings, until an overloaded cluster saves less than it could, or nothing.

use std::{collections::VecDeque, time::Duration};

use channel::ChannelId;

use super::GIVE_UP;
use crate::Time;

/// Enough for 30,000 updates a second with 30 ms in flight.
const LARGEST: usize = 1024;
const SMALLEST: usize = 64;
/// Longer than a round trip between any two zones, so a duty that takes this long was in a queue.
const CONGESTED: Duration = Duration::from_millis(200);

pub(super) struct Window {
    size: usize,
    /// Each with the time at which its oldest step came.
    line: VecDeque<(ChannelId, Time)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: LARGEST, line: VecDeque::new() }
    }
}

impl Window {
    pub fn has_room(&self, in_flight: usize) -> bool {
        in_flight < self.size && self.line.is_empty()
    }

    pub fn join(&mut self, channel: ChannelId, since: Time) {
        self.line.push_back((channel, since));
    }

    pub fn next(&mut self, in_flight: usize) -> Option<ChannelId> {
        self.line.pop_front_if(|_| in_flight < self.size).map(|(channel, _)| channel)
    }

    /// The channels in line whose callers should wait no longer. They keep their places.
    pub fn overdue(&self, now: Time, all: bool) -> impl Iterator<Item = ChannelId> {
        let due = self.line.iter().take_while(move |(_, since)| all || now >= *since + GIVE_UP);
        due.map(|(channel, _)| *channel)
    }

    /// To be called for each update that ends, with the time that duties are taking.
    pub fn adapt(&mut self, duty_time: Duration) {
        self.size =
            if duty_time > CONGESTED { self.size - 1 } else { self.size + 1 }.clamp(SMALLEST, LARGEST);
    }
}
