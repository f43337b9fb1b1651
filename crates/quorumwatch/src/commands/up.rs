//! `quorumwatch up`: a whole cluster on this machine, to try things against.

use std::{
    path::PathBuf,
    sync::mpsc::RecvTimeoutError,
    time::{Duration, Instant},
};

use lab::{Cluster, ClusterOptions};
use wire::Member;

use crate::{interrupt, output::say, scratch::Scratch};

const WATCH_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the bundles, the disks and the logs. Only the logs stay [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Fill the fee wallet with the reserve for this many channels
    #[arg(long, default_value_t = 1000)]
    channels: u32,
    /// Mine a block this often, or never with 0
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    mine_every: u32,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let interrupted = interrupt::catch()?;
    let scratch = Scratch::or_temporary(args.dir)?;
    let options = ClusterOptions::new(std::env::current_exe()?, scratch.path());
    let cluster = Cluster::start(&ClusterOptions { channels: args.channels, ..options })?;
    if !introduce(&cluster, &scratch, args.mine_every)? {
        return Ok(());
    }

    let (mut last_block, mut crashes) = (Instant::now(), Vec::new());
    while interrupted.recv_timeout(WATCH_EVERY) == Err(RecvTimeoutError::Timeout) {
        if args.mine_every > 0 && last_block.elapsed().as_secs() >= args.mine_every.into() {
            last_block = Instant::now();
            cluster.chain().mine(1)?;
        }
        let earlier = std::mem::replace(&mut crashes, cluster.crashes());
        crashes.iter().filter(|crash| !earlier.contains(crash)).for_each(|crash| tracing::warn!("{crash}"));
    }
    cluster.stop();
    say!("Stopped.")?;
    Ok(())
}

/// Says whether anyone read to the end.
fn introduce(cluster: &Cluster, scratch: &Scratch, mine_every: u32) -> std::io::Result<bool> {
    let layout = cluster.layout();
    say!("Five replicas and a simulated chain are up.\n")?;
    for (index, replica) in layout.replicas.iter().enumerate() {
        let metrics = replica.metrics.map(|address| format!("http://{address}/metrics")).unwrap_or_default();
        say!("  replica {index}  zone {}  {}  {metrics}", replica.zone, replica.address)?;
    }
    let blocks =
        if mine_every == 0 { "no blocks".to_owned() } else { format!("a block every {mine_every} s") };
    say!("  chain      {}  {blocks}", layout.chain.url)?;
    say!("  logs       {}", scratch.path().join("logs").display())?;
    let [node, operator] =
        [Member::Node, Member::Operator].map(|member| crate::text::quoted(&cluster.bundle(member)));
    say!(
        "\nIn another terminal:\n
  quorumwatch status --dir {operator}
  quorumwatch gateway --dir {node}
  quorumwatch trace generate --ci --out trace.jsonl
  quorumwatch replay trace.jsonl --out run --cluster {node}
\nCtrl-C stops the cluster and removes its data."
    )
}
