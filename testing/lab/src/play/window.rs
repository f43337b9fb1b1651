//! Bounds the memory of requests, from when they are prepared until their answers are checked.

use parking_lot::{Condvar, Mutex};

pub struct Window {
    capacity: usize,
    used: Mutex<usize>,
    freed: Condvar,
}

/// About what a request and its answer take in memory.
pub const fn bytes_for(htlcs: usize) -> usize {
    1024 + 192 * htlcs
}

impl Window {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: Mutex::new(0), freed: Condvar::new() }
    }

    /// Waits for room, calling `on_full` first if there is none. An empty window takes any size.
    pub fn take(&self, bytes: usize, on_full: impl Fn()) {
        let mut used = self.used.lock();
        while *used > 0 && *used + bytes > self.capacity {
            on_full();
            self.freed.wait(&mut used);
        }
        *used += bytes;
    }

    pub fn give_back(&self, bytes: usize) {
        *self.used.lock() -= bytes;
        self.freed.notify_all();
    }

    pub fn is_empty(&self) -> bool {
        *self.used.lock() == 0
    }
}
