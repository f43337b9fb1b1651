//! Sharing the machine's cores among tests that have deadlines on the clock.
//!
//! This holds under `cargo test`. Under nextest each test is a process, so `.config/nextest.toml` must say the same.

use std::sync::{Condvar, Mutex};

/// Three times what a scenario is sized for, because neighbours also share the disk.
const CORES_EACH: usize = 6;

static CORES_IN_USE: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

pub struct Turn {
    cores: usize,
}

impl Turn {
    /// On a small machine, that is alone too.
    pub fn beside_others() -> Self {
        Self::wait_for(CORES_EACH)
    }

    pub fn alone() -> Self {
        Self::wait_for(usize::MAX)
    }

    fn wait_for(cores: usize) -> Self {
        let all = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = cores.min(all);
        *FREED.wait_while(CORES_IN_USE.lock().unwrap(), |in_use| *in_use + cores > all).unwrap() += cores;
        Self { cores }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *CORES_IN_USE.lock().unwrap() -= self.cores;
        FREED.notify_all();
    }
}
