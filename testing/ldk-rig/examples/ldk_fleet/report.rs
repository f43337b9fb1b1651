//! The figures of a run, from the seconds in which every router had its load.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};

use crate::samples::{self, Metric, Sample};

pub const WARM_UP_S: u64 = 3;

struct Period<'a> {
    samples: Vec<&'a Sample>,
    seconds: f64,
}

fn of(samples: &[Sample], metric: Metric) -> impl Iterator<Item = &Sample> {
    samples.iter().filter(move |(label, _)| label.metric == metric)
}

pub fn print(folders: &[PathBuf], every: Option<u64>) -> Result<()> {
    let samples = samples::read(folders)?;
    let seconds = |metric| of(&samples, metric).map(|(label, _)| label.second);
    let (_, fleet) = of(&samples, Metric::Began).next().context("no payment has begun")?;
    let start = seconds(Metric::Began).max().unwrap_or(0) + WARM_UP_S + 1;
    let end = seconds(Metric::Ended).min().or(seconds(Metric::Payment).max()).unwrap_or(0);
    ensure!(start < end, "the routers never had their load at the same time");

    let killed: BTreeSet<_> = of(&samples, Metric::Takeover).map(|(label, _)| label.source).collect();
    let length = every.unwrap_or(end - start);
    for first in (start..end).step_by(length as usize) {
        let span = first..end.min(first + length);
        println!("Seconds {} to {}:", span.start - start, span.end - start);
        Period::of(&samples, span).print(&killed);
    }

    let total = |metric| of(&samples, metric).map(|(_, values)| values.len()).sum::<usize>();
    let (counted, channels) =
        (total(Metric::Counted), of(&samples, Metric::Counted).map(|(_, it)| it[0]).sum::<u64>());
    ensure!(
        counted as u64 == fleet[0],
        "the coins of only {counted} of {} routers have been found right",
        fleet[0]
    );
    println!(
        "{} payments arrived through {counted} routers, and {} failed after a kill or in an outage. \
         None of {channels} channels closed until told to, and all coins on chain are right to the satoshi.",
        total(Metric::Payment),
        total(Metric::Failure),
    );
    Ok(())
}

impl<'a> Period<'a> {
    fn of(samples: &'a [Sample], span: Range<u64>) -> Self {
        let samples = samples.iter().filter(|(label, _)| span.contains(&label.second)).collect();
        Self { samples, seconds: (span.end - span.start) as f64 }
    }

    fn values(&self, metric: Metric, is_wanted: impl Fn(usize) -> bool) -> Vec<u64> {
        let wanted =
            self.samples.iter().filter(|(label, _)| label.metric == metric && is_wanted(label.source));
        wanted.flat_map(|(_, values)| values).copied().collect()
    }

    /// The largest of the sums for each source.
    fn most(&self, metric: Metric) -> f64 {
        let mut sums = BTreeMap::<_, u64>::new();
        for (label, values) in self.samples.iter().filter(|(label, _)| label.metric == metric) {
            *sums.entry(label.source).or_default() += values.iter().sum::<u64>();
        }
        sums.into_values().max().unwrap_or(0) as f64
    }

    fn print(&self, killed: &BTreeSet<usize>) {
        println!("  {:28}{:>10}{:>9}{:>9}{:>9}", "", "a second", "p50 ms", "p99 ms", "max ms");
        let payments = self.values(Metric::Payment, |_| true);
        let count = payments.len() as f64;
        self.print_times("payments", payments);
        self.print_times("takeovers", self.values(Metric::Takeover, |_| true));
        if !killed.is_empty() {
            println!("  of the routers that were never killed:");
        }
        for (name, metric) in [
            ("hops", Metric::Hop),
            ("steps", Metric::Step),
            ("commits", Metric::Commit),
            ("encodings of the manager", Metric::Encoding),
        ] {
            self.print_times(name, self.values(metric, |router| !killed.contains(&router)));
        }
        let per_second = |metric| self.most(metric) / self.seconds / 1e6;
        let peak_mb = |metric| self.values(metric, |_| true).into_iter().max().unwrap_or(0) as f64 / 1e6;
        println!(
            "  The busiest router: {:.2} cores, {:.0} MB of memory.",
            per_second(Metric::RouterCpu),
            peak_mb(Metric::RouterMemory),
        );
        let micros = self.values(Metric::ReplicaCpu, |_| true).iter().sum::<u64>() as f64;
        println!(
            "  All replicas: {:.2} cores, {:.2} ms of CPU for a payment.",
            micros / self.seconds / 1e6,
            micros / count / 1e3
        );
        println!(
            "  The busiest replicas' machine: {:.1} KB logged for a payment, {:.1} MB/s written to disk, {:.2} cores, \
             {:.0} MB of memory, {:.0} MB of the routers' values.",
            self.most(Metric::Logged) / count / 1e3,
            per_second(Metric::Written),
            per_second(Metric::ReplicaCpu),
            peak_mb(Metric::ReplicaMemory),
            peak_mb(Metric::Values),
        );
    }

    fn print_times(&self, name: &str, mut micros: Vec<u64>) {
        micros.sort_unstable();
        if let Some(last) = micros.len().checked_sub(1) {
            let [p50, p99, max] =
                [50, 99, 100].map(|percent| micros[(last * percent).div_ceil(100)] as f64 / 1e3);
            println!("  {name:28}{:>10.1}{p50:>9.1}{p99:>9.1}{max:>9.1}", micros.len() as f64 / self.seconds);
        }
    }
}
