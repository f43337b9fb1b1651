//! Keeps background writes from queueing ahead of the log's flushes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

/// Background writers flush this much at a time: the most that a log flush finds ahead of it from each.
pub(super) const CHUNK: usize = 256 << 10;

/// With the chunk size, about 90 MB/s: three times what checkpoints write at 30,000 updates a second.
const PAUSE: Duration = Duration::from_millis(2);

#[derive(Clone, Default)]
pub(super) struct Pace {
    hurry: Arc<AtomicBool>,
}

impl Pace {
    pub fn set_hurry(&self, hurry: bool) {
        self.hurry.store(hurry, Ordering::Relaxed);
    }

    /// Leaves the disk to the log for a moment. Call after each flushed chunk.
    pub fn pause(&self) {
        if !self.hurry.load(Ordering::Relaxed) {
            std::thread::sleep(PAUSE);
        }
    }
}
