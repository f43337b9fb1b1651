//! `quorumwatch replay`: plays a trace against a cluster, and checks every promise.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use lab::{News, Replay, ReplayOptions, Target};

use crate::{
    interrupt,
    output::{self, say},
};

/// A line of progress for every so many seconds of the trace.
const PULSES_APART: u64 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The trace, as JSON Lines
    trace: PathBuf,
    /// Where to write the report, the raw record and the logs
    #[arg(long, short, value_name = "DIR")]
    out: PathBuf,
    /// Play traffic and chain events against this running cluster, taking over from its node. Name the
    /// node's bundle, or a cluster file that lies in or beside it
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// After the trace, end every fault and mine until every claim is resolved, then add up the coins
    #[arg(long)]
    settle: bool,
    /// Leave the local cluster's bundles and disks in DIR/cluster
    #[arg(long, conflicts_with = "cluster")]
    keep: bool,
    /// Memory for updates that are signed ahead or wait to be checked. An update takes about 1.4 KiB
    #[arg(long, value_name = "MIB", default_value_t = ReplayOptions::DEFAULT_WINDOW_MIB)]
    window_mib: u32,
    /// After the last event, give up once nothing has finished for this long
    #[arg(long, value_name = "SECONDS", default_value_t = ReplayOptions::DEFAULT_PATIENCE_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    patience: u32,
    /// Prepare, then start the clock when a line comes on standard input, so that several players can take turns
    #[arg(long)]
    hold: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = match args.cluster {
        Some(file) => Target::Running(file),
        None => Target::Local { binary: std::env::current_exe()?, keep: args.keep },
    };
    let replay = Replay::prepare(ReplayOptions {
        settle: args.settle,
        hold: args.hold,
        window_bytes: (args.window_mib as usize) << 20,
        patience: Duration::from_secs(args.patience.into()),
        ..ReplayOptions::new(args.trace, args.out.clone(), target)
    })?;
    let cluster = replay.cluster();
    interrupt::exit_after(move || cluster.iter().for_each(|cluster| cluster.stop()))?;
    let report = replay.play(|news| match news {
        News::Event(_) => {}
        News::Pulse(pulse) if !((pulse.t / 1000.0) as u64).is_multiple_of(PULSES_APART) => {}
        _ => output::note(news),
    })?;
    say!("{report}\nThe report and the record are in {}", args.out.display())?;
    ensure!(report.passed(), "the run broke a promise");
    Ok(())
}
