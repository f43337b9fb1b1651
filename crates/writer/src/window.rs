//! How much work may be in flight, and the lines of the channels that wait for a place.
//!
//! A backlog costs nothing here. On the replicas it goes stale, is asked for again and stands in front of
//! everyone. Updates of about one size share a line and a part of the window, so none waits behind a heavier one,
//! and a channel that goes again starts at the back.

use std::{collections::VecDeque, time::Duration};

use channel::{ChannelName, Step};
use quorum::Time;

/// A cost counts an update's HTLCs, and the rest of it takes as long as this many.
const BASE_COST: usize = 6;
/// With fewer than two HTLCs, the messages cost more than the signatures save.
const LEAST_COST: usize = 8;
/// The line for under ten HTLCs. Each further one is for twice the cost.
const ORDINARY: usize = 0;
pub(super) const SIZES: usize = 7;
/// The line for channels that too few replicas can take yet.
const STUCK: usize = SIZES;
/// Each asks again at least 16 times a second.
const STUCK_PLACES: usize = 1024;

/// A node that saves updates less often than this, for each of a replica's workers, is not what the others wait for.
const MODEST_GAP: Duration = Duration::from_micros(2500);
const MODEST_BURST: u32 = 32;

/// In company, the cost in flight times the replicas' queue stays under this. It allows 16 updates at 25 ms and one at
/// 400 ms, so a thousand writers that each have a backlog keep a queue of under half a second.
const COST_TIMES_QUEUE: Duration = Duration::from_millis(16 * 25 * LEAST_COST as u64);

/// What an update takes of the window.
#[derive(Clone, Copy)]
pub(super) struct Place {
    line: usize,
    cost: usize,
}

impl Place {
    pub const READ: Self = Self { line: ORDINARY, cost: LEAST_COST };
    pub const STUCK: Self = Self { line: STUCK, cost: 1 };

    pub fn of(step: &Step) -> Self {
        let ours = step.holder.as_ref().map_or(0, |ours| ours.commitment.htlcs.len());
        let htlcs = ours.max(step.counterparty.as_ref().map_or(0, |theirs| theirs.commitment.htlcs.len()));
        Self { line: size_of(htlcs), cost: LEAST_COST.max(BASE_COST + htlcs) }
    }
}

/// Below [`SIZES`], and 0 for an ordinary update.
pub(super) fn size_of(htlcs: usize) -> usize {
    ((BASE_COST + htlcs).ilog2().saturating_sub(3) as usize).min(SIZES - 1)
}

/// A limit on cost that shrinks while duties queue on the replicas for longer than it tolerates.
struct Limit {
    cost: usize,
    alone: Bounds,
    /// Other nodes' updates would stand behind this one's at every socket, disk and core, so it keeps no queue there.
    in_company: Bounds,
}

struct Bounds {
    least: usize,
    most: usize,
    tolerated: Duration,
}

impl Limit {
    /// It grows only while it is in the way, since only then do quick duties show that more would fit.
    fn adapt(&mut self, queued: Duration, is_waited_for: bool, has_company: bool) {
        let (bounds, step_down) =
            if has_company { (&self.in_company, 4 + self.cost / 64) } else { (&self.alone, 4) };
        if queued > bounds.tolerated {
            self.cost -= step_down;
        } else if is_waited_for {
            self.cost += 2;
        }
        self.cost = self.cost.clamp(bounds.least, bounds.most);
    }
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<(ChannelName, Place)>,
    in_flight: usize,
}

pub(super) struct Window {
    lines: [Line; SIZES + 1],
    /// From 64 to 2,048 updates of two HTLCs, which is 60,000 a second with 34 ms in flight. In company, 16 to 256.
    ordinary: Limit,
    /// Shared equally by the other sizes that have work. Alone, it never falls below ten updates of 100 HTLCs.
    heavy: Limit,
    /// What the replicas' queues leave of `ordinary`. One update always fits.
    ceiling: usize,
    /// When the duties so far would be over at a modest pace.
    paid_at: Time,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            lines: Default::default(),
            ordinary: Limit {
                cost: 8192,
                alone: Bounds { least: 512, most: 16_384, tolerated: Duration::from_millis(200) },
                in_company: Bounds { least: 128, most: 2048, tolerated: Duration::from_micros(500) },
            },
            heavy: Limit {
                cost: 2048,
                alone: Bounds { least: 1024, most: 16_384, tolerated: Duration::from_millis(4) },
                in_company: Bounds { least: 200, most: 200, tolerated: Duration::from_millis(4) },
            },
            ceiling: usize::MAX,
            paid_at: Time::ZERO,
        }
    }
}

impl Window {
    /// Takes the place if it is free and nobody is in line for it.
    pub fn enter(&mut self, place: Place) -> bool {
        let is_free = self.lines[place.line].waiting.is_empty() && self.has_room(place.line);
        if is_free {
            self.lines[place.line].in_flight += place.cost;
        }
        is_free
    }

    pub fn leave(&mut self, place: Place) {
        self.lines[place.line].in_flight -= place.cost;
    }

    pub fn join_line(&mut self, channel: ChannelName, place: Place) {
        self.lines[place.line].waiting.push_back((channel, place));
    }

    /// How many channels wait for replicas, in line or in flight.
    pub fn stuck(&self) -> usize {
        self.lines[STUCK].waiting.len() + self.lines[STUCK].in_flight
    }

    /// A channel whose turn has come, and the place that it now holds.
    pub fn admit_next(&mut self) -> Option<(ChannelName, Place)> {
        let line = (0..=STUCK).find(|line| !self.lines[*line].waiting.is_empty() && self.has_room(*line))?;
        let line = &mut self.lines[line];
        line.waiting.pop_front().inspect(|(_, place)| line.in_flight += place.cost)
    }

    /// To be called for each duty, with what it took beyond the way and the work. `shared_workers` are a replica's,
    /// if other nodes need them too.
    pub fn adapt(&mut self, queued: Duration, now: Time, shared_workers: Option<u16>) {
        let is_modest = shared_workers.is_some_and(|workers| {
            let gap = MODEST_GAP / workers.max(1).into();
            self.paid_at = (self.paid_at.max(now) + gap).min(now + gap * 2 * MODEST_BURST);
            self.paid_at <= now + gap * MODEST_BURST
        });
        let is_excused = is_modest && queued <= self.ordinary.alone.tolerated;
        let (blamed, has_company) =
            (if is_excused { Duration::ZERO } else { queued }, shared_workers.is_some());
        let is_waited_for = |lines: &[Line]| lines.iter().any(|line| !line.waiting.is_empty());
        self.ordinary.adapt(blamed, is_waited_for(&self.lines[..=ORDINARY]), has_company);
        self.heavy.adapt(queued, is_waited_for(&self.lines[1..SIZES]), has_company);
    }

    /// A small node ends too few duties to find its part of a crowded cluster in steps, so it takes the replicas' word.
    pub fn follow_queue(&mut self, shared_queue: Duration) {
        let ceiling = COST_TIMES_QUEUE.as_micros().checked_div(shared_queue.as_micros());
        self.ceiling = ceiling.map_or(usize::MAX, |cost| (cost as usize).max(1));
    }

    fn has_room(&self, line: usize) -> bool {
        let limit = match line {
            ORDINARY => self.ordinary.cost.min(self.ceiling),
            STUCK => STUCK_PLACES,
            // Ordinary updates that congest the replicas must not push the others out.
            _ => {
                let sizes = self.lines[1..SIZES].iter().filter(|line| line.in_flight > 0).count();
                self.heavy.cost.max(self.lines[ORDINARY].in_flight / 2) / sizes.max(1)
            }
        };
        self.lines[line].in_flight < limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_queue_holds_back_only_a_node_that_is_fast_and_in_company() {
        let places = |a_second: u32, shared_workers| {
            let (mut window, gap) = (Window::default(), Duration::from_secs(1) / a_second);
            (0..1000).for_each(|duty| window.adapt(Duration::from_millis(10), gap * duty, shared_workers));
            (0..).take_while(|_| window.enter(Place::READ)).count()
        };
        assert_eq!([places(4000, Some(8)), places(3000, Some(8)), places(4000, None)], [16, 256, 1024]);
    }
}
