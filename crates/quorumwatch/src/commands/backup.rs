//! `quorumwatch backup`: checks a static backup, or makes one away from the node.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use channel::NodeId;
use signer::{Seed, Signer};
use tokio::runtime::Runtime;
use wire::SeedBytes;

use crate::{
    backups::{NamedBackup, at_hand, fetch, files_at, node_in_name, of_birth},
    operator::{OfNode, all_channels, known_nodes},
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
    /// Copy this cluster's backups out of a bucket, with the keys in the bundle's `backup-keys`
    Fetch { url: String, folder: PathBuf },
}

#[derive(clap::Args)]
struct Verify {
    /// One node's file, or a folder or a bucket's URL, which needs every node's unless --node names one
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
        Action::Verify(args) => {
            let scratch = tempfile::tempdir()?;
            let path = at_hand(&args.path, &bundle.bundle.load()?, scratch.path())?;
            runtime.block_on(verify(Verify { path, ..args }, &bundle))
        }
        Action::Fetch { url, folder } => {
            let config = bundle.bundle.load()?;
            let files = fetch(&url, &config, &folder)?;
            files.iter().try_for_each(|path| describe(&NamedBackup::load(path, config.identity.cluster)?))
        }
        Action::Save { folder } => {
            let (config, operator) = runtime.block_on(bundle.connect())?;
            let own = config.identity.member.node().map(|_| config.identity.member.to_string());
            let node = bundle.node.as_deref().or(own.as_deref()).unwrap_or(NodeId::FIRST_NAME);
            let path = operator.save_backup(config.identity.cluster, node, &folder)?;
            let backup = NamedBackup::load(&path, config.identity.cluster)?;
            backup.damage().map_or_else(|| describe(&backup), |damage| bail!(damage))
        }
    }
}

const CANNOT_COMPARE: &str = "cannot compare with the cluster; --offline checks the rest";

async fn verify(args: Verify, OfNode { bundle, node: named }: &OfNode) -> anyhow::Result<()> {
    let (cluster, named) = (bundle.load()?.identity.cluster, named.as_deref().map(NodeId::named));
    let seed = args.replica.as_deref().map(|replica| SeedBytes::load(replica, cluster)).transpose();
    let seed = seed.context("cannot use the seed in the bundle that --replica names")?;
    let operator = if args.offline { None } else { Some(bundle.connect().await.context(CANNOT_COMPARE)?.1) };
    let (mut covered, mut faults) = (Vec::new(), Vec::new());
    for path in files_at(&args.path)? {
        let loaded = NamedBackup::load(&path, cluster).map(|backup| backup.node);
        let owner = loaded.as_ref().ok().copied().or_else(|| node_in_name(&path));
        if named.zip(owner).is_some_and(|(named, owner)| named != owner) {
            continue;
        }
        covered.extend(owner);
        let Ok(node) = loaded.inspect_err(|cause| faults.push(format!("{cause:#}"))) else { continue };
        // Before the file is read again, so that it has had time for the newest of them.
        let running = match &operator {
            Some(operator) => Some(ask_cluster(operator, node).await.context(CANNOT_COMPARE)?),
            None => None,
        };
        let found = faults_of(&NamedBackup::load(&path, cluster)?, seed.as_ref(), running)?;
        faults.extend((!found.is_empty()).then(|| format!("{}: {}", quoted(&path), found.join("; "))));
    }
    let is_for_all = named.is_none() && args.path.is_dir() && bundle.load()?.identity.member.node().is_none();
    if let Some(operator) = operator.filter(|_| is_for_all) {
        let nodes = known_nodes(&operator, None).await.context(CANNOT_COMPARE)?;
        let lacking = nodes.iter().filter(|(node, channels)| **channels > 0 && !covered.contains(node));
        faults.extend(lacking.map(|(node, channels)| {
            format!("it has no file for the {} of the node with id {node}", count(*channels, "channel"))
        }));
    }
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    ensure!(!covered.is_empty(), "this is another node's backup");
    say!(
        "It is whole{}.",
        match (args.offline, is_for_all) {
            (true, _) => "",
            (false, true) => ", and has every channel of the cluster",
            (false, false) => ", and has every channel of its node",
        }
    )?;
    Ok(())
}

type Running = (client::Birth, Vec<client::ChannelBrief>);

fn faults_of(
    backup: &NamedBackup,
    seed: Option<&SeedBytes>,
    running: Option<Running>,
) -> anyhow::Result<Vec<String>> {
    describe(backup)?;
    let (channels, mut faults) = (&backup.contents.channels, Vec::from_iter(backup.damage()));
    faults.extend(backup.contents.origin.is_none().then(|| "its first line is lost".to_owned()));
    if let Some(seed) = seed {
        let (signer, node) =
            (of_birth(Signer::new(&Seed(seed.0), 0, Default::default()), backup.birth), backup.node);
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
    Ok(faults)
}

async fn ask_cluster(operator: &client::Operator, node: NodeId) -> anyhow::Result<Running> {
    Ok((operator.birth().await?, all_channels(&operator.of_node(node)).await?))
}

fn describe(NamedBackup { path, contents, .. }: &NamedBackup) -> anyhow::Result<()> {
    let named = contents.channels.keys().filter(|id| contents.peers.contains_key(id)).count();
    let channels = count(contents.channels.len() as u64, "channel");
    say!("{} holds {channels}, {} with the peer named.", quoted(path), grouped(named as u64))?;
    Ok(())
}
