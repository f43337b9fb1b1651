//! The writer's account of where the updates' wait went, as one line.

use client::{Stage, StageWaits};

/// For the updates between two readings of one writer.
pub fn describe(before: &StageWaits, after: &StageWaits) -> String {
    let of = |stage: Stage| {
        let pairs = after.buckets(stage).zip(before.buckets(stage));
        let buckets: Vec<_> = pairs.map(|((bound, after), (_, before))| (bound, after - before)).collect();
        let count: u64 = buckets.iter().map(|(_, count)| count).sum();
        let mut counted = 0;
        let (p99, _) = buckets.iter().find(|(_, more)| {
            counted += more;
            counted > count * 99 / 100
        })?;
        let mean = (after.sum(stage) - before.sum(stage)).as_secs_f64() / count as f64;
        Some(format!("{} mean {:.2}, p99 under {:.1}", stage.name(), mean * 1e3, p99 * 1e3))
    };
    Stage::ALL.into_iter().filter_map(of).collect::<Vec<_>>().join("; ")
}
