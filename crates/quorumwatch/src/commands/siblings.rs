//! Tells clusters on one chain of each other, so that they do not bid against each other.

use std::path::PathBuf;

use wire::SIBLINGS_FILE;

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made for each of your clusters. Any that is left out stops being their sibling
    #[arg(required = true, value_name = "DIR")]
    clusters: Vec<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    pool::make_siblings(&args.clusters)?;
    say!(
        "Copy the file {SIBLINGS_FILE:?} from each replica's bundle to its host, and restart the replicas in turn."
    )?;
    Ok(())
}
