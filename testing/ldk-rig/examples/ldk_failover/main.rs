//! An LDK router with no disk, killed in mid-payment and replaced by a standby. See testing/ldk-rig/README.md.

mod adoption;
mod app;
mod collusion;
mod messages;
mod moves;
mod network;
mod process;
mod serve;
mod speed;
mod storm;
mod takeovers;
mod unruly;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use lab::Cluster;
use ldk_rig::local_cluster;
use wire::Member;

use crate::{messages::Storage, network::Network};

/// As in a small routing node.
const SPEED_CHANNELS: u32 = 8;

/// LDK makes up each channel's alias from a block that is older than this, or else from the first.
const ALIASLESS_BLOCKS: u32 = 4320;
const ALIASES_PER_BLOCK: u32 = 2500;

/// The cluster limits how many may wait for their funding to confirm.
const OPENED_AT_ONCE: u32 = 5000;

/// Hundreds of forwards at once need the fee wallet that is recommended for so many.
const WALLET_FOR_CHANNELS: u32 = 1_000;

#[derive(Parser)]
#[command(about = "Kills an LDK router whose store is in a cluster, and has a standby take over")]
struct Cli {
    /// Half lead from payers to the router, and half from it to payees
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(8..=100_000))]
    channels: u32,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    kills: u16,
    /// A slower takeover is a miss
    #[arg(long, default_value_t = 2000)]
    takeover_limit_ms: u64,
    /// Seconds for each figure of speed. 0 measures none
    #[arg(long, default_value_t = 5)]
    measure_s: u64,
    /// Measure speed over all the channels, and check nothing else
    #[arg(long)]
    speed_only: bool,
    /// For the storm's kills, and its peers' lies and delays
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run only this check
    #[arg(long)]
    only: Option<Check>,
    /// Print LDK's log
    #[arg(long)]
    verbose: bool,
    #[command(subcommand)]
    role: Option<Role>,
}

/// Each gets a cluster of its own.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Check {
    /// A stock node moves in, and closes channels of both kinds
    Adoption,
    /// A payee claims on an adopted channel's commitment
    Collusion,
    /// A move fails at each of its steps
    MoveCutShort,
    /// A move runs beside the old node
    MoveBesideNode,
    /// Kills at any moment, with hundreds of payments in flight and peers that lie
    Storm,
}

impl Check {
    fn run(self, cli: &Cli) -> Result<()> {
        let check = |cluster: &Arc<Cluster>, scratch: &Path| match self {
            Self::Adoption => adoption::check(cluster, scratch, cli.verbose),
            Self::Collusion => collusion::check(cluster, scratch, cli.verbose),
            Self::MoveCutShort => moves::cut_short(cluster, scratch, cli.verbose),
            Self::MoveBesideNode => moves::beside_the_old_node(cluster, scratch, cli.verbose),
            Self::Storm => storm::check(cluster, scratch, cli.kills.into(), cli.seed, cli.verbose),
        };
        local_cluster::run(|options| options.channels = WALLET_FOR_CHANNELS, check)
            .with_context(|| format!("{self:?}"))
    }
}

#[derive(clap::Subcommand)]
enum Role {
    #[command(flatten)]
    Cluster(local_cluster::Role),
    #[command(hide = true)]
    Node { settings: String },
}

fn main() -> Result<()> {
    let mut cli = Cli::parse();
    match cli.role.take() {
        Some(Role::Cluster(role)) => role.play(),
        Some(Role::Node { settings }) => serve::run(&serde_json::from_str(&settings)?),
        None if cli.only.is_some() => cli.only.iter().try_for_each(|check| check.run(&cli)),
        None if cli.speed_only => compare_speed(&cli, cli.channels),
        None => {
            let slowest = local_cluster::run(
                |options| options.channels = cli.channels,
                |cluster, _| fail_over(&cli, cluster),
            )?;
            Check::value_variants().iter().try_for_each(|check| check.run(&cli))?;
            if cli.measure_s > 0 {
                compare_speed(&cli, SPEED_CHANNELS)?;
            }
            ensure!(slowest.as_millis() <= cli.takeover_limit_ms.into(), "a takeover took {slowest:.2?}");
            println!("Every check passed.");
            Ok(())
        }
    }
}

/// LDK searches all of a peer's channels for each forward, so no peer gets very many.
fn start(cli: &Cli, cluster: &Arc<Cluster>, storage: Storage, channels: u32) -> Result<Network> {
    if channels > ALIASES_PER_BLOCK / 2 {
        cluster.chain().mine(ALIASLESS_BLOCKS + 2 * channels / ALIASES_PER_BLOCK)?;
    }
    let peers = 2 * (channels / 500).clamp(4, 24) as u8;
    let mut network = Network::start(cluster, storage, peers, cli.verbose)?;
    for opened in (0..channels).step_by(OPENED_AT_ONCE as usize) {
        network.open((channels - opened).min(OPENED_AT_ONCE) as usize)?;
    }
    Ok(network)
}

/// Returns the slowest takeover.
fn fail_over(cli: &Cli, cluster: &Arc<Cluster>) -> Result<Duration> {
    let mut network = start(cli, cluster, Storage::Cluster(cluster.bundle(Member::Node)), cli.channels)?;
    println!("Opened {} zero-conf channels, half of them inbound.", cli.channels);
    let times = takeovers::under_faults(&mut network, cli.kills.into())?;
    takeovers::expect_no_close(&network)?;
    println!(
        "Killed the router {} times in mid-payment, with replicas failing too. No channel closed, and every balance is right.",
        cli.kills
    );
    println!(
        "  {} payments arrived, and {} came back to their payers unpaid.",
        network.account.waits.len(),
        network.account.failed
    );
    let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
    println!(
        "  From the kill until a new payment arrived: {median:.2?} at the median, {slowest:.2?} at most."
    );
    println!("  The last start: {}.", speed::stages(&network));

    takeovers::with_a_sleeper(&mut network).context("waking a replaced router")?;
    takeovers::expect_no_close(&network)?;
    println!("A paused router woke after the takeover, twice. It closed nothing, and stopped.");
    Ok(slowest)
}

fn compare_speed(cli: &Cli, channels: u32) -> Result<()> {
    println!("Over {channels} channels:");
    for is_guarded in [true, false] {
        local_cluster::run(
            |options| options.channels = channels.max(WALLET_FOR_CHANNELS),
            |cluster, scratch| {
                let files = Storage::Files(scratch.join("router"));
                let storage = if is_guarded { Storage::Cluster(cluster.bundle(Member::Node)) } else { files };
                speed::measure(
                    &mut start(cli, cluster, storage, channels)?,
                    Duration::from_secs(cli.measure_s),
                )
            },
        )?;
    }
    Ok(())
}
