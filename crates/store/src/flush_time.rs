//! What a flush takes lately. It is averaged over time and not over flushes, since a slow disk makes few of them.

use std::time::{Duration, Instant};

const MEMORY: Duration = Duration::from_secs(5);

pub(crate) struct FlushTime {
    pub usual: Duration,
    last: Instant,
}

impl FlushTime {
    pub fn new(now: Instant) -> Self {
        Self { usual: Duration::ZERO, last: now }
    }

    pub fn note(&mut self, took: Duration, now: Instant) {
        let kept = (-(now - self.last).div_duration_f64(MEMORY)).exp();
        *self = Self { usual: self.usual.mul_f64(kept) + took.mul_f64(1.0 - kept), last: now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_slow_flushes_outweigh_thousands_of_quick_ones_before_them() {
        let mut now = Instant::now();
        let mut time = FlushTime::new(now);
        let after = [(10_000, 1), (1, 800), (10, 800), (30_000, 1)].map(|(flushes, ms)| {
            for took in std::iter::repeat_n(Duration::from_millis(ms), flushes) {
                now += took;
                time.note(took, now);
            }
            time.usual.as_millis() / 100
        });
        assert_eq!(after, [0, 1, 6, 0]);
    }
}
