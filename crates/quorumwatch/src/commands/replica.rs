//! `quorumwatch replica`

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// This replica's bundle, as written by `quorumwatch init`
    #[arg(long, value_name = "BUNDLE")]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(replica::run(wire::ReplicaConfig::load(&args.dir)?)?)
}
