//! How finely the nodes' updates are interleaved, which tells a writer whether it has company.

use std::time::Duration;

use channel::{NodeId, Update};
use quorum::{Load, Time};

/// As often as a writer pings, and so can hear of it.
const WINDOW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Demand {
    pub load: Load,
    window_began: Time,
    last_node: NodeId,
    turns: u32,
}

impl Demand {
    pub fn note(&mut self, Update { channel, .. }: &Update) {
        self.turns += u32::from(std::mem::replace(&mut self.last_node, channel.node) != channel.node);
    }

    pub fn tick(&mut self, now: Time) {
        let window = now.saturating_sub(self.window_began);
        if window >= WINDOW {
            let turns = (std::mem::take(&mut self.turns) as f32 / window.as_secs_f32()) as u32;
            self.load.turns_a_second = (3 * self.load.turns_a_second + turns) / 4;
            self.window_began = now;
        }
    }
}
