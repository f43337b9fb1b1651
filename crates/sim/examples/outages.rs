//! Compares delays before an exclusion, by the time in which a connected majority saves nothing.

use std::{thread, time::Duration};

use clap::{Parser, ValueEnum};
use quorumwatch_sim::{Trouble, endure};

#[derive(Parser)]
struct Args {
    /// Ten-minute runs for each kind of trouble and each delay.
    #[arg(long, default_value_t = 20)]
    seeds: u64,
    /// In milliseconds, each on a thread of its own. One longer than a run excludes nobody.
    #[arg(long, value_delimiter = ',', default_value = "1000000,25000,10000,3000,1000,500")]
    delays: Vec<u64>,
}

fn main() {
    let Args { seeds, delays } = Args::parse();
    for trouble in Trouble::value_variants() {
        let measure = |delay: u64| {
            let (mut stalled, mut connected) = (0.0, 0.0);
            for seed in 0..seeds {
                let run = endure(seed, *trouble, Duration::from_millis(delay));
                let run = run.unwrap_or_else(|violation| panic!("{trouble:?}, seed {seed}: {violation}"));
                stalled += run.stalled.as_secs_f64();
                connected += run.connected.as_secs_f64();
            }
            let percent = 100.0 * stalled / connected;
            println!("{trouble:?}, {delay} ms: {stalled:.0} s of {connected:.0} s stalled, {percent:.2}%");
        };
        thread::scope(|scope| delays.iter().for_each(|delay| drop(scope.spawn(move || measure(*delay)))));
    }
}
