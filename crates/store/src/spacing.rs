//! Spacing out flushes under load.
//!
//! A flush of log and witness costs 200 to 300 µs of CPU whatever it holds, and each sends its own packets. Back to
//! back, they would take cores from a busy machine to save a wait that it has lost already. See journal/flush-spacing.md.

use std::time::{Duration, Instant};

/// The rate is counted over this long.
const WINDOW: Duration = Duration::from_millis(50);
/// About 8,000 updates a second. Below this, a machine with idle cores flushes every write at once.
const LEAST_WRITES_A_SECOND: f64 = 24_000.0;
/// Its flushes are spaced in proportion to the rate, up to [`LONGEST_GAP`] at this one.
const MOST_WRITES_A_SECOND: f64 = 90_000.0;
const LONGEST_GAP: Duration = Duration::from_millis(1);

/// On a busy machine, they are spaced from this share of its cores' time on, and up to the longest gap at the next.
const BUSY: f64 = 0.6;
const FULL: f64 = 0.85;
const LONGEST_GAP_WHEN_BUSY: Duration = Duration::from_millis(3);
/// More than one caller brings who awaits each answer. Spacing would only slow that one, and gather nothing.
const LEAST_WRITES_A_SECOND_WHEN_BUSY: f64 = 4_500.0;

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
    pub fn after(&mut self, writes: usize, machine_load: f64, now: Instant) -> Instant {
        self.writes += writes;
        let counted = now - self.window_began;
        if counted >= WINDOW {
            *self =
                Self { gap: gap(self.writes as f64 / counted.as_secs_f64(), machine_load), ..Self::new(now) };
        }
        now + self.gap
    }
}

fn gap(rate: f64, machine_load: f64) -> Duration {
    let from = |least_rate, longest: Duration, share: f64| {
        if rate < least_rate { Duration::ZERO } else { longest.mul_f64(share.clamp(0.0, 1.0)) }
    };
    let by_load =
        from(LEAST_WRITES_A_SECOND_WHEN_BUSY, LONGEST_GAP_WHEN_BUSY, (machine_load - BUSY) / (FULL - BUSY));
    from(LEAST_WRITES_A_SECOND, LONGEST_GAP, rate / MOST_WRITES_A_SECOND).max(by_load)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In tenths of a millisecond, after each of these writes a millisecond and loads of the machine in turn.
    fn gaps<const N: usize>(phases: [(usize, f64); N]) -> [u128; N] {
        let mut now = Instant::now();
        let mut spacing = Spacing::new(now);
        phases.map(|(writes, load)| {
            let mut gap = Duration::ZERO;
            for _ in 0..100 {
                now += Duration::from_millis(1);
                gap = spacing.after(writes, load, now) - now;
            }
            (gap.as_micros() + 1) / 100
        })
    }

    #[test]
    fn flushes_are_spaced_only_while_the_load_is_heavy() {
        assert_eq!(gaps([9, 45, 400, 9].map(|writes| (writes, 0.0))), [0, 5, 10, 0]);
    }

    #[test]
    fn a_busy_machine_spaces_flushes_further_unless_they_would_gather_nothing() {
        assert_eq!(gaps([0.6, 0.725, 1.0, 0.2].map(|load| (9, load))), [0, 15, 30, 0]);
        assert_eq!(gaps([(3, 1.0), (400, 0.65)]), [0, 10]);
    }
}
