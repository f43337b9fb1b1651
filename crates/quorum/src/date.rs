//! The wall clock as a floor for the incarnation of a store that may be an image.
//!
//! An image counts on from its own moment, as the real disk did. With the date its life ranks higher, so a real disk that
//! returns knows that it has been stood in for, and leaves its last update's predecessor unsigned. Any higher number is
//! as good as the next one, so a wrong clock harms nothing else.

use std::time::{Duration, SystemTime};

use crate::Incarnation;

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
