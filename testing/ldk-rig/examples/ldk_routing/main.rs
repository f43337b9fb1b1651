//! Three LDK nodes, A to B to C, with B's channels guarded by a local cluster. See testing/ldk-rig/README.md.

mod adopted;
mod backups;
mod cooperation;
mod early_revocation;
mod limits;
mod mistakes;
mod races;
mod retries;
mod safety;

use std::{
    slice,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use lab::Cluster;
use ldk_rig::{
    closes, crashes, faults,
    local_cluster::{self, Role},
    payments::{self, Path},
    world::World,
};
use lightning::sign::KeysManager;
use quorumwatch_ldk::Guard;

/// Each has a cluster of its own, and mostly waits.
const CORES_FOR_A_CHECK: usize = 4;

#[derive(Parser)]
#[command(about = "Routes payments through an LDK node that a cluster guards, then closes its channels")]
struct Cli {
    /// How many payments to route under faults, and in each timed run
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(200..=10_000))]
    payments: u32,
    /// Print LDK's log
    #[arg(long)]
    verbose: bool,
    /// Run only this check
    #[arg(long)]
    safety: Option<safety::Check>,
    #[command(subcommand)]
    role: Option<Role>,
}

fn main() -> Result<()> {
    let cli = Cli::parse();
    if let Some(role) = cli.role {
        return role.play();
    }
    let checks = cli.safety.as_ref().map_or(safety::Check::value_variants(), slice::from_ref);
    if cli.safety.is_some() {
        check_beside(|| Ok(()), checks, cli.verbose)?;
    } else {
        with_cluster(|cluster| {
            let (world, path) = compare_speed(cluster, cli.payments, cli.verbose)?;
            check_beside(|| route_and_close(world, path, cli.payments), checks, cli.verbose)
        })?;
    }
    println!("Every check passed.");
    Ok(())
}

fn with_cluster(check: impl FnOnce(&Arc<Cluster>) -> Result<()>) -> Result<()> {
    local_cluster::run(
        |options| (options.partitions, options.chain_cuts) = (true, true),
        |cluster, _| check(cluster),
    )
}

/// This thread does `first`, and then its share of the checks.
fn check_beside(first: impl FnOnce() -> Result<()>, checks: &[safety::Check], verbose: bool) -> Result<()> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        while let Some(&check) = checks.get(next.fetch_add(1, Ordering::Relaxed)) {
            with_cluster(|cluster| safety::run(cluster, check, verbose))
                .with_context(|| format!("{check:?}"))?;
        }
        anyhow::Ok(())
    };
    // Logs of several nodes with one name would be of no use.
    let at_once =
        if verbose { 1 } else { thread::available_parallelism()?.get().div_ceil(CORES_FOR_A_CHECK) };
    thread::scope(|scope| {
        let others = Vec::from_iter((1..at_once).map(|_| scope.spawn(take_turns)));
        first()?;
        take_turns()?;
        others.into_iter().try_for_each(|thread| thread.join().expect("a check panicked"))
    })
}

/// Nothing runs beside it, since it prints times.
fn compare_speed(cluster: &Arc<Cluster>, count: u32, verbose: bool) -> Result<(World<Guard>, Path)> {
    let mut stock = World::<KeysManager>::start(cluster, verbose)?;
    let mut path = stock.open_path()?;
    let own_speed = payments::time(&mut stock, &mut path, count)?;
    drop(stock);

    let mut world = World::<Guard>::start(cluster, verbose)?;
    let mut path = world.open_path()?;
    let guarded_speed = payments::time(&mut world, &mut path, count)?;
    println!("Payments per second with no faults, {} at a time (one at a time):", payments::WINDOW);
    println!("  B with LDK's own signer  {own_speed}");
    println!("  B guarded                {guarded_speed}");
    Ok((world, path))
}

fn route_and_close(mut world: World<Guard>, mut path: Path, count: u32) -> Result<()> {
    faults::route(&mut world, &mut path, count).context("routing under faults")?;
    crashes::at_every_message(&mut world, &mut path).context("crashing B at every message")?;
    mistakes::all(&mut world, &mut path)?;
    closes::all(&mut world, path)
}
