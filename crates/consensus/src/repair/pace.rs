//! A replica that the majority can do without copies more slowly from a peer at which updates wait.

use std::time::Duration;

use quorum::REPLICAS;

/// A shorter queue comes and goes at any load.
const BUSY_QUEUE: Duration = Duration::from_millis(1);
/// So copying goes on at a quarter of its speed, however busy the peer is.
const PAUSE_FOR_EACH_BATCH: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Pace {
    /// Three other replicas take updates.
    pub is_spare: bool,
    /// How long work waited at each, by its last answer.
    queues: [Duration; REPLICAS],
}

impl Pace {
    pub fn hear(&mut self, peer: u8, queue_us: u32) {
        self.queues[usize::from(peer)] = Duration::from_micros(queue_us.into());
    }

    pub fn pause_after(&self, peer: u8, batch_took: Duration) -> Duration {
        let gives_way = self.is_spare && self.queues[usize::from(peer)] >= BUSY_QUEUE;
        if gives_way { (batch_took * PAUSE_FOR_EACH_BATCH).min(LONGEST_PAUSE) } else { Duration::ZERO }
    }
}
