//! Compares delays before an exclusion, and `trust_after_reboot`, by the time in which a connected majority saves nothing.

use std::{thread, time::Duration};

use clap::{Parser, ValueEnum};
use quorumwatch_sim::{Trouble, endure};
use store::AfterReboot;

/// Each runs on a thread of its own.
const SETTINGS: [(&str, Duration, AfterReboot); 4] = [
    ("no exclusion", Duration::MAX, AfterReboot::Rejoin),
    ("the default", consensus::EXCLUDE_AFTER, AfterReboot::Rejoin),
    ("25 s", Duration::from_secs(25), AfterReboot::Rejoin),
    ("trust_after_reboot", consensus::EXCLUDE_AFTER, AfterReboot::Trust),
];

#[derive(Parser)]
struct Args {
    /// The kinds of trouble [default: all]
    troubles: Vec<Trouble>,
    /// Runs for each kind of trouble and each delay.
    #[arg(long, default_value_t = 20)]
    seeds: u64,
}

fn main() {
    let Args { troubles, seeds } = Args::parse();
    for trouble in if troubles.is_empty() { Trouble::value_variants() } else { &troubles } {
        let measure = |(name, delay, after_reboot)| {
            let (mut stalled, mut connected) = (0.0, 0.0);
            for seed in 0..seeds {
                let run = endure(seed, *trouble, delay, after_reboot);
                let run = run.unwrap_or_else(|violation| panic!("{trouble:?}, seed {seed}: {violation}"));
                stalled += run.stalled.as_secs_f64();
                connected += run.connected.as_secs_f64();
            }
            let percent = 100.0 * stalled / connected;
            println!("{trouble:?}, {name}: {stalled:.0} s of {connected:.0} s stalled, {percent:.1}%");
        };
        thread::scope(|scope| {
            SETTINGS.into_iter().for_each(|delay| drop(scope.spawn(move || measure(delay))))
        });
    }
}
