//! How often work comes, which tells whether to wait for the next piece and share its packet or its flush.

use std::time::Duration;

use crate::Time;

/// About one flush. With longer gaps the disk is mostly idle, and a fact's own flush is in nobody's way.
const BRISK_GAP: Duration = Duration::from_micros(500);
/// A longer gap counts as this, so that a few beats make up for a night's quiet.
const LULL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Cadence {
    last: Option<Time>,
    /// A moving average.
    usual_gap: Duration,
}

impl Cadence {
    pub fn beat(&mut self, now: Time) {
        self.usual_gap = match self.last.replace(now) {
            Some(last) => (self.usual_gap * 31 + now.saturating_sub(last).min(LULL)) / 32,
            None => LULL,
        };
    }

    pub fn is_faster_than(&self, gap: Duration, now: Time) -> bool {
        self.usual_gap < gap && self.last.is_some_and(|last| now < last + LULL)
    }

    /// Whether updates come so fast that facts should go with the next one.
    pub fn is_brisk(&self, now: Time) -> bool {
        self.is_faster_than(BRISK_GAP, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_brisk_only_while_updates_keep_coming_fast() {
        let (mut cadence, mut now) = (Cadence::default(), Time::ZERO);
        assert!(!cadence.is_brisk(now));
        for (updates, gap_micros, is_brisk) in
            [(5, 0, false), (100, 300, true), (100, 1000, false), (50, 0, true)]
        {
            for _ in 0..updates {
                now += Duration::from_micros(gap_micros);
                cadence.beat(now);
            }
            assert_eq!(cadence.is_brisk(now), is_brisk, "{updates} updates {gap_micros} µs apart");
        }
        assert!(!cadence.is_brisk(now + LULL));
    }
}
