//! `quorumwatch backup`: checks a static backup, or makes one away from the node.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bitcoin::ScriptBuf;
use channel::{ChannelId, Funding, NodeId};
use signer::{Seed, Signer};
use tokio::runtime::Runtime;
use wire::SeedBytes;

use crate::{
    backups::{NamedBackup, of_birth},
    operator::{Bundle, OfNode, pick_channels},
    output::say,
    text::{count, grouped, quoted},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    bundle: OfNode,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Fail unless a backup is whole, is this cluster's, and has every channel
    Verify(Verify),
    /// Make a backup from the running cluster, or bring a copy up to date
    Save { folder: PathBuf },
}

#[derive(clap::Args)]
struct Verify {
    /// The file, or its folder
    path: PathBuf,
    /// Also check that the seed in this replica's bundle gives every channel's keys
    #[arg(long, value_name = "BUNDLE")]
    replica: Option<PathBuf>,
    /// Do not compare it with the running cluster
    #[arg(long)]
    offline: bool,
}

pub fn run(Args { action, bundle }: Args) -> anyhow::Result<()> {
    let runtime = Runtime::new()?;
    match action {
        Action::Verify(args) => runtime.block_on(verify(args, &bundle)),
        Action::Save { folder } => {
            let (config, operator) = runtime.block_on(bundle.connect())?;
            let own = config.identity.member.node().map(|_| config.identity.member.to_string());
            let node = bundle.node.as_deref().or(own.as_deref()).unwrap_or(NodeId::FIRST_NAME);
            let path = operator.save_backup(config.identity.cluster, node, &folder)?;
            describe(&NamedBackup::load(&path, config.identity.cluster)?)
        }
    }
}

async fn verify(args: Verify, OfNode { bundle, node: named }: &OfNode) -> anyhow::Result<()> {
    let cluster = bundle.load()?.identity.cluster;
    let node = NamedBackup::load(&args.path, cluster)?.node;
    ensure!(named.as_deref().is_none_or(|name| NodeId::named(name) == node), "this is another node's backup");
    // Before the file is read again, so that it has had time for the newest of them.
    let running = match args.offline {
        true => None,
        false => Some(
            ask_cluster(bundle, node)
                .await
                .context("cannot compare with the cluster; --offline checks the rest")?,
        ),
    };
    let backup = NamedBackup::load(&args.path, cluster)?;
    describe(&backup)?;
    let (channels, mut faults) = (&backup.contents.channels, Vec::from_iter(backup.damage()));
    faults.extend(backup.contents.origin.is_none().then(|| "its first line is lost".to_owned()));
    if let Some(replica) = &args.replica {
        // Only the seed, since the offline copy of a bundle has no password for the chain.
        let seed =
            SeedBytes::load(replica, cluster).context("cannot read the bundle that --replica names")?;
        let signer = of_birth(Signer::new(&Seed(seed.0), 0, ScriptBuf::new()), backup.birth);
        let foreign =
            channels.iter().find(|(id, params)| !signer.owns(node.channel(**id), &params.holder.keys));
        faults.extend(foreign.map(|(id, _)| format!("the seed does not give the keys of channel {id}")));
    }
    if let Some((birth, listed)) = running {
        faults.extend(
            (backup.birth != Some(birth)).then(|| format!("the cluster runs on another birth, {birth}")),
        );
        let held = |id| channels.get(id).map(|params| params.funding);
        let lacking = Vec::from_iter(listed.iter().filter(|(id, funding)| held(id) != Some(*funding)));
        let number = count(lacking.len() as u64, "channel");
        faults.extend(lacking.first().map(|(id, _)| format!("it lacks {number}, such as {id}")));
    }
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    say!("It is whole{}.", if args.offline { "" } else { ", and has every channel of the cluster" })?;
    Ok(())
}

async fn ask_cluster(
    bundle: &Bundle,
    node: NodeId,
) -> anyhow::Result<(client::Birth, Vec<(ChannelId, Funding)>)> {
    let (_, operator) = bundle.connect().await?;
    Ok((
        operator.birth().await?,
        pick_channels(&operator.of_node(node), |it| Some((it.id, it.funding?))).await?,
    ))
}

fn describe(NamedBackup { path, contents, .. }: &NamedBackup) -> anyhow::Result<()> {
    let named = contents.channels.keys().filter(|id| contents.peers.contains_key(id)).count();
    let channels = count(contents.channels.len() as u64, "channel");
    say!("{} holds {channels}, {} with the peer named.", quoted(path), grouped(named as u64))?;
    Ok(())
}
