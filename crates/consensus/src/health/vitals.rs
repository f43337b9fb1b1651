//! When the replica last heard from the parts around it, so that its status does not repeat old news.

use std::time::Duration;

use quorum::{LeftMark, NodeContact, Time, Vitals};

#[derive(Default)]
pub(crate) struct Pulses {
    /// `None` in a replica that runs with no watcher.
    watcher: Option<Time>,

    clock: Option<u64>,
    pub start_obstacle: Option<String>,
    mark_left_behind: Option<LeftMark>,
    marks_at: Option<String>,
}

impl crate::Replica {
    pub fn set_marks_at(&mut self, place: String) {
        self.pulses.marks_at = Some(place);
    }

    pub fn set_mark_left_behind(&mut self, mark: Option<LeftMark>) {
        self.pulses.mark_left_behind = mark;
    }

    pub fn set_start_obstacle(&mut self, obstacle: Option<String>) {
        self.pulses.start_obstacle = obstacle;
    }
}

impl Pulses {
    pub fn hear_watcher(&mut self, now: Time) {
        self.watcher = Some(now);
    }

    pub fn set_clock(&mut self, unix_time: Duration) {
        self.clock = Some(unix_time.as_secs());
    }

    pub fn report(&self, now: Time, node: NodeContact, freezer_stalled_since: Option<Time>) -> Vitals {
        let ms_since =
            |then: Option<Time>| then.map_or(0, |then| now.saturating_sub(then).as_millis() as u64);

        Vitals {
            watcher_silent_ms: ms_since(self.watcher),
            freezer_stalled_ms: ms_since(freezer_stalled_since),
            node,
            hears_writer: false,
            gives_promises: false,
            clock: self.clock,
            start_obstacle: self.start_obstacle.clone(),
            mark_left_behind: self.mark_left_behind.clone(),
            marks_at: self.marks_at.clone(),
        }
    }
}
