//! `quorumwatch recover`: gets the money out of a cluster whose stores are lost.
//!
//! It keeps nothing between runs. What is left to do follows from the chain.

mod open;
mod remains;
mod wallet;
mod watch;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use channel::{ChannelName, NodeId};
use claims::{Node, Progress, Rescue};
use replica::RpcNode;
use tokio::runtime::Runtime;
use wire::{NodeName, ReplicaConfig};

use self::remains::Remains;
use super::fee_wallet::{ensure_alike, is_confirmed};
use crate::{
    backups::{at_hand, signer_of},
    channel_names::{ChannelRef, read_list},
    operator::Bundle,
    output::{self, say},
    text::{count, grouped},
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("remains").required(true).multiple(true))]
pub struct Args {
    /// Any replica's bundle, for its seed, its sweep address and its Bitcoin node
    #[arg(long, value_name = "BUNDLE")]
    replica: PathBuf,
    /// A node's static backup, of any age, a folder of them, or a bucket's URL. May be repeated
    #[arg(long, value_name = "PATH", group = "remains")]
    backup: Vec<PathBuf>,
    /// A stopped replica's data folder, of any age, for HTLCs and penalties. May be repeated
    #[arg(long, value_name = "DIR", group = "remains")]
    store: Vec<PathBuf>,
    /// A file of channel ids, for channels from before 0.5.0 that no backup or store has
    #[arg(long, value_name = "FILE", group = "remains")]
    ids: Option<PathBuf>,
    /// An added node that no backup or store names, nor the folder `authority` beside the bundle. May be repeated
    #[arg(long, value_name = "NAME")]
    node: Vec<NodeName>,
    /// Nothing but the seed is left. Sweep what peers' closes have paid so far
    #[arg(long, group = "remains")]
    seed_only: bool,
    /// List the open channels, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Finish without waiting for peers that have not closed, or for fees to fall
    #[arg(long)]
    leave_open: bool,
    /// No replica will ever start again, so the fee wallet may be emptied although none answers
    #[arg(long)]
    replicas_gone: bool,
    /// For emptying the fee wallet. A higher rate replaces an earlier try [default: the estimate for 6 blocks]
    #[arg(long, value_name = "SAT/VB")]
    feerate: Option<u32>,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    bundle: Bundle,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    let config = ReplicaConfig::load(&args.replica).context("cannot read the bundle that --replica names")?;
    let runtime = Runtime::new()?;
    let (client, operator) = runtime.block_on(args.bundle.connect())?;
    ensure_alike(&client, &config)?;
    let ids = args.ids.as_deref().map(read_ids).transpose()?.unwrap_or_default();
    let scratch = args.backup.first().map(|_| tempfile::tempdir()).transpose()?;
    for (path, scratch) in args.backup.iter_mut().zip(scratch.iter().cycle()) {
        *path = at_hand(path, &client, scratch.path())?;
    }
    let remains = Remains::gather(&config, &args, operator.known_birth()?)?;
    drop((operator, scratch));
    ensure!(
        ids.is_empty() || remains.birth.is_some(),
        "--ids needs the cluster's birth, so write it into {:?}. The node's bundle has it in the same file",
        client.bundle.join(wire::BIRTH_FILE)
    );

    let (_keep_running, running) = tokio::sync::watch::channel(());
    let connect =
        || RpcNode::new(&config.chain, config.cluster.network, runtime.handle().clone(), running.clone());
    let (node, patient) = (Arc::new(connect()?), connect()?.with_full_patience());
    let cannot_use =
        || format!("cannot use the Bitcoin node {}, which the replica's bundle names", config.chain.url);
    patient.tip().with_context(cannot_use)?;
    if let Err(cause) = patient.check_fitness() {
        output::note(format!("warning: the Bitcoin node is unfit, so the list may be wrong: {cause}"));
    }
    open::list(&remains, &patient)?;
    let no_cluster = runtime.block_on(wallet::ensure_no_cluster(&args.bundle));
    if let Err(obstacle) = &no_cluster {
        output::note(format!("warning: {obstacle:#}."));
    }
    let homes = Vec::from_iter(args.bundle.home(&client).into_iter().chain([args.replica.join("..")]));
    let added_nodes = added_nodes(&remains, &args.node, &homes)?;
    if !added_nodes.is_empty() {
        say!(
            "It looks for the money of the first node and of {}.",
            count(added_nodes.len() as u64, "added node")
        )?;
    }
    say!("Everything goes to {}.", config.cluster.sweep_address)?;
    if args.dry_run {
        return Ok(());
    }
    ensure!(
        args.yes || is_confirmed("Type yes if that address is yours.")?,
        "nothing was sent: it was not confirmed"
    );

    output::note(
        "Searching the chain, which takes minutes on the real one. It is safe to stop this and run it again.",
    );
    let mut rescue = Rescue::new(remains.signer, remains.records, &ids);
    added_nodes.into_iter().for_each(|node| rescue.watch_for(node));
    if no_cluster.is_ok() {
        rescue.sweep_own_channels();
    }
    let is_done = if args.leave_open { Progress::is_idle } else { Progress::is_finished };
    let progress = watch::until(is_done, rescue, (remains.stores, &node), &runtime)?;
    tell_what_is_left(&progress, remains.unread)?;
    ensure!(
        progress.undecided == 0,
        "the fee wallet was not emptied, since those HTLCs may need it. Nothing claims them unless this runs, so \
         run it again without --leave-open until they have expired"
    );
    ensure!(
        remains.unread == 0,
        "the fee wallet was not emptied, since a file that could not be used may need it. Mend it or leave it out"
    );
    wallet::empty(&args, &signer_of(&config, None), &patient, &runtime)
        .context("the fee wallet was not emptied")
}

/// A removed node's peers may have closed too.
fn added_nodes(remains: &Remains, named: &[NodeName], homes: &[PathBuf]) -> anyhow::Result<BTreeSet<NodeId>> {
    if !homes.iter().any(|home| home.join("authority").exists()) {
        output::note(
            "No folder `authority` lies beside the bundles. Give --node for each added node that has no backup here.",
        );
    }
    let mut names = named.to_vec();
    for home in homes {
        names.extend([wire::added_nodes(home)?, wire::removed_nodes(home)?].concat());
    }
    let all = names.iter().map(NodeName::id).chain(remains.nodes.iter().copied());
    Ok(all.filter(|node| *node != NodeId::FIRST).collect())
}

fn read_ids(path: &Path) -> anyhow::Result<Vec<ChannelName>> {
    let id = |(line, name)| match name {
        ChannelRef::Id(id) => Ok(NodeId::FIRST.channel(id)),
        ChannelRef::Funding(_) | ChannelRef::Short(_) => {
            bail!("{}: line {line}: only a channel's id gives its key", path.display())
        }
    };
    read_list(path)?.into_iter().map(id).collect()
}

fn tell_what_is_left(progress: &Progress, unread: usize) -> anyhow::Result<()> {
    let unexplained = format!(
        "of {} sat in all that no record explains. Each is a peer's balance, or ours to claim with a newer store",
        grouped(progress.unexplained_sat)
    );
    let mut left = vec![
        (progress.open.saturating_sub(progress.unfunded), "channel", "still open"),
        (progress.unfunded, "channel", "whose funding is in no block"),
        (progress.undecided, "channel", "with HTLCs that could still become ours"),
        (progress.with_unknown_htlcs, "close", "with HTLCs that only a newer store could claim"),
        (progress.unexplained, "output", &unexplained),
        (progress.strays, "close", "that no record has, so that only our balance was looked for"),
        (progress.negligible_claims, "claim", "not worth today's fee"),
        (unread, "file", "that could not be used"),
    ];
    left.retain(|(number, ..)| *number > 0);
    for (number, noun, fate) in &left {
        say!("Left: {} {fate}.", count(*number as u64, noun))?;
    }
    say!(
        "Every close so far is swept{}. Run this again if a peer closes later, also a channel that was not listed.",
        if left.is_empty() { "" } else { ", but for what is left above" }
    )?;
    Ok(())
}
