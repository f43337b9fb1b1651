//! Many LDK routers with no disks, on one cluster or on one each, between stock peers.
//! See testing/ldk-rig/README.md.

mod account;
mod hosts;
mod lookout;
mod neighbours;
mod peer;
mod plan;
mod report;
mod router;
mod samples;

use std::{path::PathBuf, thread, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Parser, Subcommand};
use lab::Janitor;
use trace::REPLICAS;
use tracing::Level;

use crate::{
    hosts::{Replicas, Routers},
    neighbours::Load,
    plan::{Machines, Plan, Size},
};

/// As in `quorumwatch-server`, since this program is the replicas too.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Parser)]
#[command(about = "Routes payments through a fleet of guarded LDK nodes, and checks every one and the coins")]
#[command(args_conflicts_with_subcommands = true)]
struct Cli {
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    load: Load,
    /// Routers to kill half way, each for a standby to replace
    #[arg(long, default_value_t = 0)]
    kills: usize,
    /// Kill both replicas of one zone half way, in every cluster
    #[arg(long)]
    zone_down: bool,
    /// With none, all of them run on this machine
    #[command(subcommand)]
    role: Option<Role>,
}

#[derive(Args)]
struct Place {
    /// This machine's copy of the plan's folder. It gets the logs, the samples and the replicas' data
    #[arg(long)]
    dir: PathBuf,
    /// Which of the machines with this role, counted from 0
    #[arg(long)]
    machine: usize,
}

#[derive(Subcommand)]
enum Role {
    /// Makes a folder with all the bundles, to be copied to each machine
    Plan {
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        size: Size,
        #[command(flatten)]
        machines: Machines,
    },
    /// Runs one replica of each cluster, until it is stopped
    Replicas(Place),
    /// Runs a share of the routers until it is stopped, and starts a standby for any that is killed
    Routers(Place),
    /// Runs the peers and chains of a share of the routers: opens channels, pays, closes, and counts the coins
    Peers {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        load: Load,
    },
    /// Prints the figures of a run
    Report {
        /// Every machine's `samples` folder
        #[arg(required = true)]
        folders: Vec<PathBuf>,
        /// Give the figures for each period of this many seconds
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
        every: Option<u64>,
    },
    #[command(hide = true)]
    Replica { bundle: PathBuf },
    #[command(hide = true)]
    Router { dir: PathBuf, number: usize },
}

fn main() -> Result<()> {
    let cli = Cli::parse();
    match cli.role {
        None => on_one_machine(&cli),
        Some(Role::Plan { dir, size, machines }) => Plan::spread(&dir, size, &machines).map(drop),
        Some(Role::Replicas(Place { dir, machine })) => {
            let (plan, janitor) = (Plan::enter(&dir)?, Janitor::start(&[])?);
            let mut replicas = Replicas::start(&plan, machine, &janitor)?;
            look_until(|| replicas.look().map(|()| false))
        }
        Some(Role::Routers(Place { dir, machine })) => {
            let (plan, janitor) = (Plan::enter(&dir)?, Janitor::start(&[])?);
            let mut routers = Routers::start(&plan, machine, &janitor)?;
            look_until(|| routers.look().map(|()| false))
        }
        Some(Role::Peers { place, load }) => {
            neighbours::run(Plan::enter(&place.dir)?, place.machine, load, || ())
        }
        Some(Role::Report { folders, every }) => report::print(&folders, every),
        Some(Role::Replica { bundle }) => {
            tracing_subscriber::fmt().with_max_level(Level::INFO).init();
            Ok(replica::run(wire::ReplicaConfig::load(&bundle)?)?)
        }
        Some(Role::Router { dir, number }) => router::run(&Plan::enter(&dir)?, number),
    }
}

fn look_until(mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    while !is_done()? {
        thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

fn on_one_machine(cli: &Cli) -> Result<()> {
    ensure!(cli.kills <= cli.size.routers.into(), "--kills is more than --routers");
    let (folder, mut ports) = (tempfile::tempdir()?, lab::Ports::default());
    let plan = Plan::local(folder.path(), cli.size, &mut ports)?;
    let witnesses = plan.witnesses();
    let janitor = Janitor::start(&[folder.path(), &witnesses])?;
    let plan = Plan::enter(folder.path())?;

    let (load, (half_way, is_half_way)) = (cli.load, std::sync::mpsc::channel());
    let peers = thread::spawn({
        let plan = plan.clone();
        move || neighbours::run(plan, 0, load, move || _ = half_way.send(()))
    });
    let replicas = (0..REPLICAS).map(|machine| Replicas::start(&plan, machine, &janitor));
    let mut replicas = replicas.collect::<Result<Vec<_>>>()?;
    let mut routers = Routers::start(&plan, 0, &janitor)?;
    look_until(|| {
        if is_half_way.try_recv().is_ok() {
            routers.kill(cli.kills);
            replicas.drain(..if cli.zone_down { 2 } else { 0 });
        }
        replicas.iter_mut().try_for_each(Replicas::look)?;
        routers.look().map(|()| peers.is_finished())
    })?;
    peers.join().expect("a panic ends the program")?;
    report::print(&[plan.samples()], None)
}
