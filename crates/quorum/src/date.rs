//! The wall clock as a floor for incarnations and epochs.
//!
//! Whole images count both on from the backup, as the real disks did, so nothing but the date can tell which history
//! came later. Any higher number is as good as the next one, so a wrong clock harms nothing else.

use std::time::{Duration, SystemTime};

use crate::{Incarnation, MAJORITY, REPLICAS, Vector};

/// In seconds since 2025. The default is a clock that has lost the date.
#[derive(Clone, Copy, Debug, Default)]
pub struct Date(u32);

impl Date {
    const START: Duration = Duration::from_secs(1_735_689_600);
    /// No clock can use up more than half of a counter.
    const LAST: u64 = 1 << 31;

    pub fn of(clock: SystemTime) -> Self {
        Self::after_start(clock.duration_since(SystemTime::UNIX_EPOCH + Self::START).unwrap_or_default())
    }

    pub fn after_start(time: Duration) -> Self {
        Self(time.as_secs().min(Self::LAST) as u32)
    }

    pub fn stamp(self, life: Incarnation) -> Incarnation {
        Incarnation { counter: life.counter.max(self.0), ..life }
    }
}

impl Vector {
    /// When a majority had last begun new lives, as images must before they serve. A new writer counts on from there.
    pub fn least_epoch_counter(&self) -> u32 {
        let mut counters = self.0.map(|life| life.counter);
        counters.sort_unstable();
        counters[REPLICAS - MAJORITY].saturating_sub(1)
    }
}
