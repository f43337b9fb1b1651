//! `quorumwatch pool`: many cells on a pool of hosts.

mod offline;
mod online;
mod screen;
mod up;

use std::path::PathBuf;

pub(crate) use offline::{cell_for_node, cluster_folder};
pub(super) use online::await_siblings;

use super::block_on;
use crate::output::say;

/// Where `pool init` puts the bundles unless told otherwise.
pub(super) const DEFAULT_POOL: &str = "pool";
pub(crate) const DEFAULT_OPERATOR: &str = "pool/operator";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Run a whole pool and a simulated chain on this machine until Ctrl-C. Needs etcd
    Up(up::Args),
    #[command(flatten)]
    Offline(offline::Action),
    #[command(flatten)]
    Online(online::Action),
    /// Run a host's replicas. They go on when it stops
    Agent {
        /// This host's bundle
        #[arg(long, value_name = "BUNDLE")]
        dir: PathBuf,
        /// A delegated control group, under which each replica gets its own
        #[arg(long, value_name = "DIR")]
        cgroup: Option<PathBuf>,
    },
    /// Stand for election as the placer, which decides what moves
    Placer {
        /// This control machine's bundle
        #[arg(long, value_name = "BUNDLE")]
        dir: PathBuf,
    },
    /// On a host: start a successor for a cell that has no majority to accept one
    Place {
        /// The cell, the slot and its next generation, as in cell3.1.2
        replica: pool::agent::Id,
        /// Start it on this host's old store of that generation, and not empty
        #[arg(long, value_name = "GENERATION")]
        old_store: Option<u64>,
        /// This host's bundle
        #[arg(long, value_name = "BUNDLE", default_value = super::init::systemd::HOST_BUNDLE)]
        dir: PathBuf,
    },
}

impl Args {
    pub fn is_server(&self) -> bool {
        matches!(self.action, Action::Agent { .. } | Action::Placer { .. })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Up(args) => up::run(args),
        Action::Offline(action) => block_on(offline::run(action)),
        Action::Online(action) => block_on(online::run(action)),
        // Neither has anything to finish, so a signal simply ends it.
        Action::Agent { dir, cgroup } => on_one_thread(pool::agent::run(&dir, cgroup)),
        Action::Placer { dir } => on_one_thread(pool::placer::run(&dir)),
        Action::Place { replica, old_store, dir } => {
            let (address, slot, cell) =
                (pool::agent::place(&dir, &replica, old_store)?, replica.slot, &replica.cell);
            say!(
                "The agent starts {replica}. Then run `quorumwatch admit {slot} --at {address} --cell {cell}`."
            )?;
            Ok(())
        }
    }
}

fn on_one_thread(server: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(server)
}
