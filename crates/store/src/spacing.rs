//! Spacing out flushes under load.
//!
//! A flush costs about 60 µs of CPU whatever it holds, and each sends its own packets. Back to back on a quick
//! disk, they would take half a core to save a wait that heavy load has lost already.

use std::time::{Duration, Instant};

/// The rate is counted over this long.
const WINDOW: Duration = Duration::from_millis(50);
/// About 8,000 updates a second. Below this, every write is flushed at once.
const LEAST_WRITES_A_SECOND: f64 = 24_000.0;
/// Flushes are spaced in proportion to the rate, up to [`LONGEST_GAP`] at this one.
const MOST_WRITES_A_SECOND: f64 = 90_000.0;
const LONGEST_GAP: Duration = Duration::from_millis(1);

pub(crate) struct Spacing {
    window_began: Instant,
    writes: usize,
    gap: Duration,
}

impl Spacing {
    pub fn new(now: Instant) -> Self {
        Self { window_began: now, writes: 0, gap: Duration::ZERO }
    }

    /// Counts a batch that was taken up at `now`, and returns the earliest time to take up the next.
    pub fn after(&mut self, writes: usize, now: Instant) -> Instant {
        self.writes += writes;
        let counted = now - self.window_began;
        if counted >= WINDOW {
            let rate = self.writes as f64 / counted.as_secs_f64();
            let share = if rate < LEAST_WRITES_A_SECOND { 0.0 } else { rate / MOST_WRITES_A_SECOND };
            *self = Self { gap: LONGEST_GAP.mul_f64(share.min(1.0)), ..Self::new(now) };
        }
        now + self.gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flushes_are_spaced_only_while_the_load_is_heavy() {
        let mut now = Instant::now();
        let mut spacing = Spacing::new(now);
        let gaps = [9, 45, 400, 9].map(|writes_a_millisecond| {
            let mut gap = Duration::ZERO;
            for _ in 0..100 {
                now += Duration::from_millis(1);
                gap = spacing.after(writes_a_millisecond, now) - now;
            }
            gap.as_micros()
        });
        assert_eq!(gaps, [0, 500, 1000, 0]);
    }
}
