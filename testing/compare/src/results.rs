//! What a comparison measured, and its table.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use trace::report::Waits;

use crate::floor::Floor;
use crate::options::System;
use crate::traces::Fault;

/// A rate is held if every update is saved and p99 stays under this.
pub const P99_LIMIT_MS: f64 = 25.0;

/// The waits are those of the saved updates.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Measurement {
    pub offered: u64,
    pub saved: u64,
    pub wait_ms: Waits,
}

impl Measurement {
    pub fn is_complete(&self) -> bool {
        self.saved == self.offered
    }

    pub fn holds(&self) -> bool {
        self.is_complete() && self.wait_ms.p99 < P99_LIMIT_MS
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Waits { p50, p99, max, .. } = self.wait_ms;
        match self.is_complete() {
            true => f.pad(&format!("{} {} {}", Millis(p50), Millis(p99), Millis(max))),
            false => f.pad(&format!("{} unfinished", self.offered - self.saved)),
        }
    }
}

/// Three significant digits.
struct Millis(f64);

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = usize::from(self.0 < 100.0) + usize::from(self.0 < 10.0);
        write!(f, "{:.decimals$}", self.0)
    }
}

/// Nearest-rank percentiles, in milliseconds.
pub fn percentiles(mut waits: Vec<Duration>) -> Waits {
    waits.sort_unstable();
    let at = |per_mille: usize| {
        let rank = (waits.len() * per_mille).div_ceil(1000);
        rank.checked_sub(1).map_or(0.0, |index| waits[index].as_secs_f64() * 1000.0)
    };
    Waits { p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
}

#[derive(Debug, Serialize)]
pub struct Trial {
    pub rate: u32,
    pub fault: Option<Fault>,
    #[serde(flatten)]
    pub measured: Measurement,
}

#[derive(Debug, Serialize)]
pub struct Series {
    pub system: System,
    pub version: String,
    /// The highest of the rates tried that was held.
    pub highest_rate: Option<u32>,
    pub trials: Vec<Trial>,
    /// Why the trials stopped early.
    pub error: Option<String>,
}

impl Series {
    pub fn new(system: System) -> Self {
        Self { system, version: String::new(), highest_rate: None, trials: Vec::new(), error: None }
    }

    pub fn add(&mut self, trial: Trial) {
        if trial.fault.is_none() && trial.measured.holds() {
            self.highest_rate = self.highest_rate.max(Some(trial.rate));
        }
        self.trials.push(trial);
    }

    pub fn steady(&self) -> impl DoubleEndedIterator<Item = &Trial> {
        self.trials.iter().filter(|trial| trial.fault.is_none())
    }

    /// One miss can be noise.
    pub fn is_past_capacity(&self) -> bool {
        self.steady().rev().take(2).filter(|trial| !trial.measured.holds()).count() == 2
    }
}

#[derive(Debug, Serialize)]
pub struct Results {
    pub cores: usize,
    pub floor: Floor,
    pub systems: Vec<Series>,
}

impl Results {
    fn row(
        &self,
        f: &mut fmt::Formatter<'_>,
        label: &str,
        cell: impl Fn(&Series) -> Option<String>,
    ) -> fmt::Result {
        let cells = self.systems.iter().map(|series| format!(" {:<19}", cell(series).unwrap_or("-".into())));
        writeln!(f, "{}", format!("{label:<18}{}", cells.collect::<String>()).trim_end())
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.row(f, "p50 p99 max, ms", |series| {
            Some(format!("{} {}", series.system.name(), series.version))
        })?;
        let rates = self.systems.iter().flat_map(Series::steady).map(|trial| trial.rate);
        for rate in std::collections::BTreeSet::from_iter(rates) {
            let cell = |series: &Series| {
                Some(series.steady().find(|trial| trial.rate == rate)?.measured.to_string())
            };
            self.row(f, &format!("{rate}/s"), cell)?;
        }
        for fault in Fault::ALL {
            let is_it = |trial: &&Trial| trial.fault == Some(fault);
            if let Some(Trial { rate, .. }) =
                self.systems.iter().flat_map(|series| &series.trials).find(is_it)
            {
                let cell = |series: &Series| Some(series.trials.iter().find(is_it)?.measured.to_string());
                self.row(f, &format!("{rate}/s, {}", fault.name()), cell)?;
            }
        }
        let highest = |series: &Series| Some(format!("{}/s", series.highest_rate?));
        self.row(f, &format!("p99 < {P99_LIMIT_MS} ms to"), highest)?;
        if self.systems.iter().any(|series| series.error.is_some()) {
            self.row(f, "", |series| series.error.as_ref().map(|_| "FAILED".into()))?;
        }
        let Floor { round_trip_ms, flush_ms, check_ms, sign_ms } = &self.floor;
        write!(f, "floor {:.2} {:.2}", self.floor.total(|w| w.p50), self.floor.total(|w| w.p99))?;
        write!(f, " = round trip {:.2} {:.2} + the slowest of", round_trip_ms.p50, round_trip_ms.p99)?;
        for (name, waits) in [(" flush", flush_ms), (", check", check_ms), (", sign", sign_ms)] {
            write!(f, "{name} {:.2} {:.2}", waits.p50, waits.p99)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trial(rate: u32, p99: f64, unfinished: u64) -> Trial {
        let wait_ms = Waits { p50: p99 / 2.0, p99, p999: p99, max: p99 * 2.0 };
        Trial { rate, fault: None, measured: Measurement { offered: 100, saved: 100 - unfinished, wait_ms } }
    }

    #[test]
    fn percentiles_take_the_nearest_rank() {
        let waits = percentiles((1..=200).rev().map(Duration::from_secs).collect());
        assert_eq!(waits, Waits { p50: 100_000.0, p99: 198_000.0, p999: 200_000.0, max: 200_000.0 });
        assert_eq!(percentiles(Vec::new()), Waits::default());
    }

    #[test]
    fn a_rate_is_held_only_with_everything_saved_and_two_misses_end_the_climb() {
        let mut series = Series::new(System::Etcd);
        for (trial, past) in
            [(trial(1, 30.0, 0), false), (trial(2, 24.9, 0), false), (trial(3, 25.0, 0), false)]
        {
            series.add(trial);
            assert_eq!(series.is_past_capacity(), past);
        }
        series.add(trial(4, 1.0, 1));
        assert_eq!((series.highest_rate, series.is_past_capacity()), (Some(2), true));
    }

    #[test]
    fn twenty_rates_fit_in_2000_characters_and_in_the_plot() {
        let series = |system| {
            let mut series = Series::new(system);
            (1..=20).for_each(|step| series.add(trial(step * 2000, f64::from(step) * 500.0, 0)));
            series
        };
        let systems = [System::Quorumwatch, System::Postgres, System::Etcd].map(series).into();
        let results = Results { cores: 2, floor: Floor::default(), systems };
        let table = results.to_string();
        assert!(table.len() < 2000 && table.contains("40000/s            5000 10000 20000"), "{table}");
        assert!(crate::plot::draw(&results).unwrap().contains("PostgreSQL"));
    }
}
