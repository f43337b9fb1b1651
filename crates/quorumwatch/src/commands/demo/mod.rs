//! `quorumwatch demo`: a minute of updates, faults, a cheat and a close on a local cluster.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, anyhow, ensure};
use lab::{Replay, ReplayOptions, Target};
use trace::{Scenario, Size};

use crate::{interrupt, output::say, scratch::Scratch};

const SCENARIO: &str = include_str!("demo.scenario");
/// With fewer, five replicas and their counterparties cannot share 3,000 updates a second.
const CORES_FOR_FULL_SIZE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Keep the report, its page, the raw record and the logs in this folder
    #[arg(long, short, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let scratch = Scratch::or_temporary(args.out.clone())?;
    let out = scratch.path().to_owned();
    let trace = write_trace(&out)?;
    say!("starting five replicas and a simulated chain")?;
    let target = Target::Local { binary: std::env::current_exe()?, keep: false };
    let replay = Replay::prepare(ReplayOptions { settle: true, ..ReplayOptions::new(trace, out, target) })?;

    let scratch = Arc::new(Mutex::new(Some(scratch)));
    let remove_scratch = move || scratch.lock().into_iter().for_each(|mut scratch| *scratch = None);
    let (cluster, also_remove_scratch) = (replay.cluster(), remove_scratch.clone());
    interrupt::exit_after(move || {
        cluster.iter().for_each(|cluster| cluster.stop());
        also_remove_scratch();
    })?;
    let report = replay.play(|news| drop(say!("{news}")));
    remove_scratch();

    let report = report?;
    say!("\n{report}")?;
    match args.out {
        Some(out) => say!("Everything is stopped. See {}", out.join("report.html").display())?,
        None => {
            say!("Everything is stopped and removed. With --out DIR, the record and a page of charts stay.")?
        }
    };
    ensure!(report.passed(), "the run broke a promise");
    Ok(())
}

fn write_trace(out: &Path) -> anyhow::Result<PathBuf> {
    let (scenario, trace) = (out.join("demo.scenario"), out.join("demo.jsonl"));
    let is_large = std::thread::available_parallelism()?.get() >= CORES_FOR_FULL_SIZE;
    let cannot_write = |path: &Path| format!("cannot write {}", path.display());
    fs::write(&scenario, SCENARIO).with_context(|| cannot_write(&scenario))?;
    let scenario = Scenario::read(&scenario, if is_large { Size::Full } else { Size::Ci })?;
    let prepared = scenario.prepare().map_err(|cause| anyhow!(cause))?;
    File::create(&trace).and_then(|file| prepared.write(file)).with_context(|| cannot_write(&trace))?;
    Ok(trace)
}
