//! When the replica last heard from the parts around it, so that its status does not repeat old news.

use std::time::Duration;

use quorum::{NodeContact, Time, Vitals};

/// Twenty of the node's pings. A node that starts or stops reaches or leaves all five well within this.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pulses {
    /// `None` in a replica that runs with no watcher.
    watcher: Option<Time>,
    /// The first and the last of the node's latest unbroken run of pings.
    node: Option<(Time, Time)>,
    clock: Option<u64>,
    start_obstacle: Option<String>,
}

impl super::Replica {
    pub fn set_start_obstacle(&mut self, obstacle: Option<String>) {
        self.pulses.start_obstacle = obstacle;
    }
}

impl Pulses {
    pub fn hear_watcher(&mut self, now: Time) {
        self.watcher = Some(now);
    }

    pub fn hear_node(&mut self, now: Time) {
        let unbroken = self.node.filter(|(_, last)| now < *last + SETTLED_AFTER);
        self.node = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    pub fn set_clock(&mut self, unix_time: Duration) {
        self.clock = Some(unix_time.as_secs());
    }

    pub fn report(&self, now: Time, freezer_stalled_since: Option<Time>) -> Vitals {
        let ms_since =
            |then: Option<Time>| then.map_or(0, |then| now.saturating_sub(then).as_millis() as u64);
        let node = match self.node.filter(|(_, last)| now < *last + SETTLED_AFTER) {
            None => NodeContact::Absent,
            Some((first, last)) if now >= first + SETTLED_AFTER && now < last + SETTLED_AFTER / 2 => {
                NodeContact::Steady
            }
            Some(_) => NodeContact::Unsettled,
        };
        Vitals {
            watcher_silent_ms: ms_since(self.watcher),
            freezer_stalled_ms: ms_since(freezer_stalled_since),
            node,
            clock: self.clock,
            start_obstacle: self.start_obstacle.clone(),
        }
    }
}
