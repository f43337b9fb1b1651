//! Where an update's wait goes.

use std::time::Duration;

/// Each bucket holds waits up to √2 times as long as the one before, from 125 µs to 4 s. The last has no end.
const BUCKETS: usize = 32;
const FIRST_BUCKET: Duration = Duration::from_micros(125);

/// An update leaves the queue, waits for shares, check and signatures side by side, and is then picked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// From the call until it is sent: behind the channel's earlier steps, a first read, a full window, or the pause
    /// between packets.
    Queue,
    /// From then until three replicas have flushed it.
    Shares,
    /// Until a replica has verified the counterparty's signatures.
    Check,
    /// Until a replica has signed their commitment.
    Signatures,
    /// From the call until the result is ready: the queue, the slowest of those three, and any fetch of a point.
    Whole,
    /// From then until the caller has taken the result and checked its secret.
    Pickup,
}

impl Stage {
    pub const ALL: [Self; 6] =
        [Self::Queue, Self::Shares, Self::Check, Self::Signatures, Self::Whole, Self::Pickup];

    /// For a metric's label.
    pub fn name(self) -> &'static str {
        match self {
            Self::Queue => "queue",
            Self::Shares => "shares",
            Self::Check => "check",
            Self::Signatures => "signatures",
            Self::Whole => "whole",
            Self::Pickup => "pickup",
        }
    }
}

/// A histogram for each stage, which counts each of one writer's saved steps once.
#[derive(Clone, Debug, Default)]
pub struct StageWaits([([u64; BUCKETS], Duration); Stage::ALL.len()]);

impl StageWaits {
    pub fn note(&mut self, stage: Stage, wait: Duration) {
        let (counts, sum) = &mut self.0[stage as usize];
        let bucket = (wait.div_duration_f32(FIRST_BUCKET).log2() * 2.0).ceil() as usize;
        counts[bucket.min(BUCKETS - 1)] += 1;
        *sum += wait;
    }

    /// With this stage as `other` has it.
    pub fn with(mut self, stage: Stage, other: &Self) -> Self {
        self.0[stage as usize] = other.0[stage as usize];
        self
    }

    /// Each bucket's longest wait in seconds, and how many fell in that bucket alone.
    pub fn buckets(&self, stage: Stage) -> impl Iterator<Item = (f64, u64)> {
        let bounds = (0..BUCKETS - 1).map(|bucket| FIRST_BUCKET.as_secs_f64() * (bucket as f64 / 2.0).exp2());
        bounds.chain([f64::INFINITY]).zip(self.0[stage as usize].0)
    }

    /// All of the stage's waits, added up.
    pub fn sum(&self, stage: Stage) -> Duration {
        self.0[stage as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wait_is_counted_under_the_first_bound_that_holds_it() {
        let mut waits = StageWaits::default();
        for micros in [0, 120, 130, 990, 60_000_000] {
            waits.note(Stage::Check, Duration::from_micros(micros));
        }
        let used = waits.buckets(Stage::Check).filter(|(_, count)| *count > 0);
        let used: Vec<_> = used.map(|(bound, count)| ((bound * 1e6).round(), count)).collect();
        assert_eq!(used, [(125.0, 2), (177.0, 1), (1000.0, 1), (f64::INFINITY, 1)]);
        assert_eq!(
            (waits.sum(Stage::Check).as_micros(), waits.sum(Stage::Queue)),
            (60_001_240, Duration::ZERO)
        );
    }
}
