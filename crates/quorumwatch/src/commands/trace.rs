//! `quorumwatch trace`: makes traces, and judges the records that playing them leaves.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use trace::{Load, Scenario, Size};

use crate::output::{self, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a trace of skewed traffic, with a scenario's events merged in
    Generate(Generate),
    /// Read a trace and say what it holds, or which line is wrong
    Validate { trace: PathBuf },
    /// Judge a replay's folder again, and rewrite its report.json and report.html
    Check { dir: PathBuf },
}

#[derive(clap::Args)]
struct Generate {
    /// A scenario file, such as those in traces/ [default: traffic alone]
    scenario: Option<PathBuf>,
    /// Where to write the trace [default: standard output]
    #[arg(long, short)]
    out: Option<PathBuf>,
    /// Use the size that suits two cores, not 3,000 updates a second over 40,000 channels
    #[arg(long)]
    ci: bool,
    /// Channels that share the traffic
    #[arg(long)]
    channels: Option<u32>,
    /// Updates a second
    #[arg(long)]
    rate: Option<f64>,
    /// Length of the traffic; a scenario's times stretch with it
    #[arg(long)]
    seconds: Option<f64>,
    /// Further channels that each get an update with 966 HTLCs every second
    #[arg(long)]
    huge: Option<u32>,
    /// Further channels that each get 300 updates with 100 HTLCs every second
    #[arg(long)]
    hot: Option<u32>,
    /// Writers that share the channels, each with its own certificate
    #[arg(long)]
    nodes: Option<u32>,
    /// So many of the lowest channels are all node 0's, and get none of --rate
    #[arg(long)]
    first_node_channels: Option<u32>,
    /// Updates a second on those channels
    #[arg(long)]
    first_node_rate: Option<f64>,
    /// Run on a pool of this many cells
    #[arg(long)]
    cells: Option<u8>,
    /// Run on a pool that starts with this many hosts
    #[arg(long)]
    hosts: Option<u8>,
    /// How long a pool's host may be silent before its replicas are made again elsewhere
    #[arg(long)]
    repair_after_s: Option<f64>,
    /// The same seed gives the same trace
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Generate(args) => generate(args),
        Action::Validate { trace } => validate(&trace),
        Action::Check { dir } => check(&dir),
    }
}

fn generate(args: Generate) -> anyhow::Result<()> {
    let size = if args.ci { Size::Ci } else { Size::Full };
    let mut scenario = match &args.scenario {
        Some(path) => Scenario::read(path, size)?,
        None => Scenario::steady(size),
    };
    scenario.seed = args.seed.unwrap_or(scenario.seed);
    scenario.load = Load {
        channels: args.channels.unwrap_or(scenario.load.channels),
        rate: args.rate.unwrap_or(scenario.load.rate),
        seconds: args.seconds.unwrap_or(scenario.load.seconds),
        huge: args.huge.unwrap_or(scenario.load.huge),
        hot: args.hot.unwrap_or(scenario.load.hot),
        nodes: args.nodes.unwrap_or(scenario.load.nodes),
        first_node_channels: args.first_node_channels.unwrap_or(scenario.load.first_node_channels),
        first_node_rate: args.first_node_rate.unwrap_or(scenario.load.first_node_rate),
        cells: args.cells.or(scenario.load.cells),
        hosts: args.hosts.or(scenario.load.hosts),
        repair_after_s: args.repair_after_s.or(scenario.load.repair_after_s),
    };
    let prepared = scenario.prepare().map_err(|cause| anyhow!("cannot make this trace: {cause}"))?;
    let notes = match &args.out {
        Some(path) => File::create(path)
            .and_then(|file| prepared.write(file))
            .with_context(|| format!("cannot write {}", path.display()))?,
        None => output::write(|stdout| prepared.write(stdout))
            .context("cannot write the trace")?
            .unwrap_or_default(),
    };
    notes.iter().for_each(|note| output::note(format_args!("note: {note}")));
    Ok(())
}

fn validate(path: &Path) -> anyhow::Result<()> {
    let trace::Summary { channels, events, updates, faults, duration_ms, .. } = trace::validate(path)?;
    let seconds = duration_ms / 1000.0;
    say!("{channels} channels, {events} events over {seconds:.1} s: {updates} updates, {faults} faults")?;
    Ok(())
}

fn check(dir: &Path) -> anyhow::Result<()> {
    let report = trace::judge(dir)?;
    output::print(report.to_string().trim_end())?;
    ensure!(report.passed(), "the run broke a promise");
    Ok(())
}
