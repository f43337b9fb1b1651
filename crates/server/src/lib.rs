//! Running one replica as a process. `quorumwatch-server` and `quorumwatch replica` are both this.

pub mod logging;

use std::path::PathBuf;

/// Records are made on one thread and freed on another, where glibc's allocator stalled flushes for 100 ms.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(clap::Args)]
pub struct Args {
    /// This replica's bundle, as written by `quorumwatch init`
    #[arg(long, value_name = "BUNDLE")]
    dir: PathBuf,
}

/// Runs until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(replica::run(wire::ReplicaConfig::load(&args.dir)?)?)
}
