//! The writers' account of where the updates' wait went, as one line.

use std::time::Duration;

use client::{Stage, StageWaits};

/// For the updates between two readings of the same writers.
pub fn describe(before: &[StageWaits], after: &[StageWaits]) -> String {
    let of = |stage: Stage| {
        let mut buckets: Vec<_> = StageWaits::default().buckets(stage).collect();
        let mut sum = Duration::ZERO;
        for (before, after) in before.iter().zip(after) {
            let added =
                after.buckets(stage).zip(before.buckets(stage)).map(|(after, before)| after.1 - before.1);
            buckets.iter_mut().zip(added).for_each(|((_, count), added)| *count += added);
            sum += after.sum(stage) - before.sum(stage);
        }
        let count: u64 = buckets.iter().map(|(_, count)| count).sum();
        let mut counted = 0;
        let (p99, _) = buckets.iter().find(|(_, more)| {
            counted += more;
            counted > count * 99 / 100
        })?;
        let mean = sum.as_secs_f64() / count as f64;
        Some(format!("{} mean {:.2}, p99 under {:.1}", stage.name(), mean * 1e3, p99 * 1e3))
    };
    Stage::ALL.into_iter().filter_map(of).collect::<Vec<_>>().join("; ")
}
