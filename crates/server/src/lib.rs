//! Running one replica as a process. `quorumwatch-server` and `quorumwatch replica` are both this.

pub mod logging;
mod repeats;

use std::path::PathBuf;

use anyhow::Context;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

/// Records are made on one thread and freed on another, where glibc's allocator stalled flushes for 100 ms.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(clap::Args)]
pub struct Args {
    /// This replica's bundle, as written by `quorumwatch init`
    #[arg(long, value_name = "BUNDLE")]
    dir: PathBuf,
    /// A cluster file to read in place of the bundle's
    #[arg(long, value_name = "FILE")]
    cluster_file: Option<PathBuf>,
    /// Only check the bundle, the witnesses' folders and the bucket, as the replica's user. The replica may be running
    #[arg(long)]
    check: bool,
    /// With --check, also fail unless this program speaks that wire version
    #[arg(long, value_name = "N", requires = "check")]
    wire_version: Option<u8>,
    /// With --check, leave out the marks unless they have moved, since no start needs them
    #[arg(long, requires = "check")]
    skip_marks: bool,
}

/// A core dump would hold keys. The limit on its size does not bind a handler that takes it through a pipe, as
/// systemd-coredump and apport do, but the kernel makes none of a process that is not dumpable.
pub fn forbid_core_dumps() -> anyhow::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn core dumps off")
}

/// Runs until SIGTERM or SIGINT.
pub fn run(args: Args) -> anyhow::Result<()> {
    forbid_core_dumps()?;
    let cluster_file = args.cluster_file.unwrap_or_else(|| args.dir.join(wire::CLUSTER_FILE));
    let config = wire::ReplicaConfig::load_with(&args.dir, &cluster_file)?;
    if args.check {
        let own = wire::WIRE_VERSION;
        anyhow::ensure!(args.wire_version.is_none_or(|it| it == own), "this program speaks wire {own}");
        replica::check_host(&config, !args.skip_marks)?;
        tracing::info!(durable_witness = %config.durable_witness.display(), "the bundle and the folders are fit");
        return Ok(());
    }
    Ok(replica::run(config)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn core_dumps_are_off_before_the_bundle_is_read() {
        assert!(
            run(Args {
                dir: tempfile::tempdir().unwrap().path().to_owned(),
                cluster_file: None,
                check: false,
                wire_version: None,
                skip_marks: false,
            })
            .is_err()
        );
        assert_eq!(rustix::process::dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
    }
}
