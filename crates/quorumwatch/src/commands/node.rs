//! Adds a node to a cluster.

use std::path::PathBuf;

use anyhow::Context;
use wire::NodeName;

use crate::{output::say, text::quoted};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder that `init` made, with `authority` in it
    #[arg(long, global = true, default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a bundle for another node. No replica needs a restart
    Add { name: NodeName },
}

pub async fn run(Args { action: Action::Add { name }, dir }: Args) -> anyhow::Result<()> {
    let bundle = wire::add_node(&dir, name).context("no node was added")?;
    say!("Wrote {}. Copy it to that node's host, and give it to no other node.", quoted(&bundle))?;
    Ok(())
}
