//! `quorumwatch backup`: checks a static backup, or makes one away from the node.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use channel::NodeId;
use tokio::runtime::Runtime;
use wire::ReplicaConfig;

use crate::{
    backups::{NamedBackup, signer_of},
    operator::{Bundle, OfNode, all_channels},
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
        let config = ReplicaConfig::load(replica).context("cannot read the bundle that --replica names")?;
        ensure!(config.identity.cluster == cluster, "the two bundles are of different clusters");
        let signer = signer_of(&config, backup.birth);
        let foreign =
            channels.iter().find(|(id, params)| !signer.owns(node.channel(**id), &params.holder.keys));
        faults.extend(foreign.map(|(id, _)| format!("the seed does not give the keys of channel {id}")));
    }
    if let Some((birth, listed)) = running {
        faults.extend(
            (backup.birth != Some(birth)).then(|| format!("the cluster runs on another birth, {birth}")),
        );
        let held = |id| channels.get(id).map(|params| params.funding);
        let lacking =
            Vec::from_iter(listed.iter().filter(|it| it.funding.is_some() && it.funding != held(&it.id)));
        let number = count(lacking.len() as u64, "channel");
        faults.extend(lacking.first().map(|first| format!("it lacks {number}, such as {}", first.id)));
    }
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    say!("It is whole{}.", if args.offline { "" } else { ", and has every channel of the cluster" })?;
    Ok(())
}

async fn ask_cluster(
    bundle: &Bundle,
    node: NodeId,
) -> anyhow::Result<(client::Birth, Vec<client::ChannelBrief>)> {
    let (_, operator) = bundle.connect().await?;
    Ok((operator.birth().await?, all_channels(&operator.of_node(node)).await?))
}

fn describe(NamedBackup { path, contents, .. }: &NamedBackup) -> anyhow::Result<()> {
    let named = contents.channels.keys().filter(|id| contents.peers.contains_key(id)).count();
    let channels = count(contents.channels.len() as u64, "channel");
    say!("{} holds {channels}, {} with the peer named.", quoted(path), grouped(named as u64))?;
    Ok(())
}
