//! Percentiles of the waits, in memory that does not grow with the run.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;

use crate::Header;
use crate::report::{Cell, Period, Waits};

/// Past this many, periods are merged in pairs.
const MAX_PERIODS: usize = 4096;
const STRETCHES: u64 = 10;
/// A shorter run has too few checkpoints to show a trend.
const LEAST_SECONDS_FOR_STRETCHES: u64 = 300;

/// Waits in microseconds.
struct Distribution {
    histogram: Histogram<u64>,
    longest: u64,
}

impl Distribution {
    fn new(significant_digits: u8) -> Self {
        Self { histogram: Histogram::new(significant_digits).expect("at most five digits"), longest: 0 }
    }

    fn add(&mut self, micros: u64) {
        self.histogram.record(micros).expect("the histogram grows as needed");
        self.longest = self.longest.max(micros);
    }

    fn absorb(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram grows as needed");
        self.longest = self.longest.max(other.longest);
    }

    fn period(&self, second: u64, seconds: u64) -> Period {
        Period { second, seconds, saved: self.histogram.len(), wait_ms: self.waits() }
    }

    fn waits(&self) -> Waits {
        let at = |quantile| self.histogram.value_at_quantile(quantile).min(self.longest) as f64 / 1000.0;
        Waits { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0) }
    }
}

pub struct WaitStatistics {
    all: Distribution,
    ordinary: Distribution,
    other_nodes: Distribution,
    nodes: Vec<Distribution>,
    cells: Vec<Distribution>,
    header: Header,
    period_seconds: u64,
    periods: BTreeMap<u64, Distribution>,
}

impl WaitStatistics {
    pub fn new(header: Header) -> Self {
        Self {
            all: Distribution::new(4),
            ordinary: Distribution::new(4),
            other_nodes: Distribution::new(4),
            header,
            cells: (0..header.cell_count()).map(|_| Distribution::new(3)).collect(),
            nodes: (0..header.nodes).map(|_| Distribution::new(2)).collect(),
            period_seconds: 1,
            periods: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, node: u32, t: f64, done: f64, is_ordinary: bool) {
        // Twelve days: no real wait is longer, and a doctored one must not exhaust the histogram.
        let micros = ((done - t) * 1000.0).round().min(1e12) as u64;
        self.all.add(micros);
        self.nodes[node as usize].add(micros);
        self.cells[usize::from(self.header.cell_of_node(node))].add(micros);
        if node > 0 {
            self.other_nodes.add(micros);
        }
        if is_ordinary {
            self.ordinary.add(micros);
        }
        self.period((t / 1000.0) as u64).add(micros);
        if self.periods.len() > MAX_PERIODS {
            self.period_seconds *= 2;
            for (second, waits) in std::mem::take(&mut self.periods) {
                self.period(second).absorb(&waits);
            }
        }
    }

    fn period(&mut self, second: u64) -> &mut Distribution {
        self.periods.entry(second - second % self.period_seconds).or_insert_with(|| Distribution::new(2))
    }

    pub fn all(&self) -> Waits {
        self.all.waits()
    }

    pub fn ordinary(&self) -> Waits {
        self.ordinary.waits()
    }

    pub fn other_nodes(&self) -> Waits {
        self.other_nodes.waits()
    }

    pub fn by_node(&self) -> Vec<Waits> {
        self.nodes.iter().map(Distribution::waits).collect()
    }

    pub fn by_cell(&self) -> impl Iterator<Item = Cell> {
        self.cells.iter().map(|cell| Cell { wait_ms: cell.waits() })
    }

    pub fn periods(&self) -> Vec<Period> {
        self.periods.iter().map(|(second, waits)| waits.period(*second, self.period_seconds)).collect()
    }

    /// A long run in a few equal parts. Empty for a short one.
    pub fn stretches(&self) -> Vec<Period> {
        let end = self.periods.last_key_value().map_or(0, |(second, _)| second.saturating_add(1));
        let seconds = end.div_ceil(STRETCHES).next_multiple_of(self.period_seconds);
        let mut stretches = BTreeMap::new();
        for (second, waits) in self.periods.iter().filter(|_| end >= LEAST_SECONDS_FOR_STRETCHES) {
            stretches.entry(second - second % seconds).or_insert_with(|| Distribution::new(2)).absorb(waits);
        }
        stretches.iter().map(|(second, waits)| waits.period(*second, seconds)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_shows_its_trend_in_ten_stretches() {
        let mut waits = WaitStatistics::new(Header::default());
        for second in 0..1000 {
            assert_eq!(waits.stretches().is_empty(), second < 300);
            let t = f64::from(second) * 1000.0;
            waits.add(0, t, t + f64::from(1 + second / 100), true);
        }
        let seen = waits.stretches().into_iter().map(|part| (part.second, part.saved, part.wait_ms.p99));
        assert!(seen.eq((0..10).map(|part| (part * 100, 100, part as f64 + 1.0))));
    }
}
