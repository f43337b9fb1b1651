//! How long rounds have lately taken, so that what waits for one waits as long as it needs.

use std::time::Duration;

use quorum::Time;

/// A round is remembered for this many of its own lengths, which covers the freeze that it was part of.
const REMEMBERED_FOR: u32 = 10;
/// Beyond this, a replica that has died in the middle of a freeze would be waited for longer than a block.
const LONGEST: Duration = Duration::from_secs(30);

/// The slowest recent round.
#[derive(Default)]
pub(super) struct Tempo {
    slowest: Duration,
    ended: Time,
}

impl Tempo {
    pub fn note(&mut self, now: Time, took: Duration) {
        if took >= self.usual(now) {
            (self.slowest, self.ended) = (took.min(LONGEST), now);
        }
    }

    pub fn usual(&self, now: Time) -> Duration {
        if now < self.ended + self.slowest * REMEMBERED_FOR { self.slowest } else { Duration::ZERO }
    }
}
