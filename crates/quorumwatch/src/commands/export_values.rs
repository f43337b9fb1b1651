//! `quorumwatch export-values`: reads a node's values from the stores of a cluster that has stopped for good.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use channel::NodeId;
use store::{Export, Owner};

use crate::{
    operator::Bundle,
    output::{self, say},
    text::{count, quoted},
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make, with a file for each value
    folder: PathBuf,
    /// A stopped replica's data folder, which is only read. Repeat it for each that is left of one history
    #[arg(long, value_name = "DIR", required = true)]
    store: Vec<PathBuf>,
    /// Whose values [default: the bundle's own node, or the first]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    bundle: Bundle,
}

pub fn run(Args { folder, store: stores, node, bundle }: Args) -> anyhow::Result<()> {
    let identity = bundle.load()?.identity;
    let node = node.as_deref().map(NodeId::named).or(identity.member.node()).unwrap_or(NodeId::FIRST);
    let mut export = Export::begin(&folder, Owner::cluster_of(identity.cluster.0), node)?;
    for store in &stores {
        let damage = export.add(store).with_context(|| format!("cannot use the store {}", quoted(store)))?;
        if let Some(damage) = damage {
            output::note(format!("warning: {} is damaged: {damage}. The rest is used.", quoted(store)));
        }
    }
    let values = export.finish()?;
    ensure!(values > 0, "these stores have no value of that node: check --node");
    say!("{} holds {}.", quoted(&folder), count(values as u64, "value"))?;
    say!("They may be old, so use them only to recover. For an LDK node, call Guard::move_in_to_recover.")?;
    Ok(())
}
