//! Percentiles of the waits, in memory that does not grow with the run.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;

use crate::report::{Period, Waits};

/// Past this many, periods are merged in pairs.
const MAX_PERIODS: usize = 4096;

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

    fn waits(&self) -> Waits {
        let at = |quantile| self.histogram.value_at_quantile(quantile).min(self.longest) as f64 / 1000.0;
        Waits { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0) }
    }
}

pub struct WaitStatistics {
    all: Distribution,
    ordinary: Distribution,
    period_seconds: u64,
    periods: BTreeMap<u64, Distribution>,
}

impl WaitStatistics {
    pub fn new() -> Self {
        Self {
            all: Distribution::new(4),
            ordinary: Distribution::new(4),
            period_seconds: 1,
            periods: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, t: f64, done: f64, is_ordinary: bool) {
        // Twelve days: no real wait is longer, and a doctored one must not exhaust the histogram.
        let micros = ((done - t) * 1000.0).round().min(1e12) as u64;
        self.all.add(micros);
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

    pub fn periods(&self) -> Vec<Period> {
        let period = |(second, waits): (&u64, &Distribution)| Period {
            second: *second,
            seconds: self.period_seconds,
            saved: waits.histogram.len(),
            wait_ms: waits.waits(),
        };
        self.periods.iter().map(period).collect()
    }
}
