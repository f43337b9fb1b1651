//! The curve work that all writers' updates need. Every replica sees every update, so each can tell the whole.

use std::time::Duration;

use channel::{NodeId, Update};
use quorum::{Load, Time};

/// What a busy core takes to check or sign a commitment, and each of its HTLCs.
const WORK_PER_COMMITMENT: Duration = Duration::from_micros(150);
const WORK_PER_HTLC: Duration = Duration::from_micros(35);
/// As often as a writer pings, and so can hear of it.
const WINDOW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Demand {
    pub load: Load,
    window_began: Time,
    work: Duration,
    last_node: NodeId,
    turns: u32,
}

impl Demand {
    pub fn note(&mut self, Update { channel, step, .. }: &Update) {
        self.turns += u32::from(std::mem::replace(&mut self.last_node, channel.node) != channel.node);
        let ours = step.holder.iter().map(|ours| &ours.commitment);
        for commitment in ours.chain(step.counterparty.iter().map(|theirs| &theirs.commitment)) {
            self.work += WORK_PER_COMMITMENT + WORK_PER_HTLC * commitment.htlcs.len() as u32;
        }
    }

    pub fn tick(&mut self, now: Time) {
        let window = now.saturating_sub(self.window_began);
        if window >= WINDOW {
            let measured = (std::mem::take(&mut self.work) * 1000).div_duration_f32(window) as u32;
            self.load.needed_milliworkers = self.load.needed_milliworkers.midpoint(measured);
            let turns = (std::mem::take(&mut self.turns) as f32 / window.as_secs_f32()) as u32;
            self.load.turns_a_second = (3 * self.load.turns_a_second + turns) / 4;
            self.window_began = now;
        }
    }
}
