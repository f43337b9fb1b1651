//! Force-closes channels.

mod cost;

use std::{collections::BTreeSet, path::PathBuf, sync::Once, time::Duration};

use anyhow::{Context, bail, ensure};
use channel::ChannelId;
use client::{ChannelBrief, Operator};
use futures_util::{FutureExt, StreamExt, future::join_all, stream};
use indicatif::{ProgressBar, ProgressStyle};
use quorum::{Decision, Refusal, Status, replicas};
use tokio::time::{Instant, sleep, timeout_at};

use self::cost::Cost;
use crate::{
    channel_names::{ChannelRef, read_list},
    commands::fee_wallet::is_confirmed,
    operator::{Directory, OfNode, all_channels},
    output::{self, say},
    text::{count, grouped},
};

/// Enough to fill the replicas' batches, and well under what they refuse as overload.
const IN_FLIGHT: usize = 1024;
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How many bad lines or failed channels are listed, before the rest are only counted.
const LISTED: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Channel ids, or funding outpoints as txid:vout
    #[arg(required_unless_present = "file", conflicts_with = "file")]
    channels: Vec<ChannelRef>,
    /// A file that names one channel a line. # starts a comment
    #[arg(long)]
    file: Option<PathBuf>,
    /// Raise fees so that the closes confirm within this many blocks
    #[arg(long, default_value_t = 6, value_name = "BLOCKS", value_parser = clap::value_parser!(u32).range(1..=2016))]
    within: u32,
    /// Print the ids of the channels that would be closed and the cost, and close nothing
    #[arg(long)]
    dry_run: bool,
    /// Do not ask, even if the fee wallet cannot pay for the closes
    #[arg(long)]
    yes: bool,
    /// Close even channels whose node fears that the replicas' machines were rolled back. If they were, that can lose
    /// each channel
    #[arg(long)]
    not_rolled_back: bool,
    /// Stop retrying after this long
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
    #[command(flatten)]
    bundle: OfNode,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let names: Vec<_> = match &args.file {
        Some(path) => {
            let place = |line| format!("{}: line {line}: ", path.display());
            read_list(path)?.into_iter().map(|(line, name)| (place(line), name)).collect()
        }
        None => args.channels.iter().map(|&name| (String::new(), name)).collect(),
    };
    let patience = Duration::from_secs(args.timeout.into());
    let is_passing = &passing_within(patience);
    let (_, operator) = retry(|| args.bundle.connect(), is_passing).await?;
    let (ids, channels) = resolve(&operator, &names, is_passing).await?;
    if ids.len() > 1 || args.dry_run {
        retry(|| weigh_cost(&operator, &ids, &channels, &args), is_passing).await?;
    }
    if args.dry_run {
        output::print(ids.iter().map(ChannelId::to_string).collect::<Vec<_>>().join("\n"))?;
        return Ok(());
    }

    if args.not_rolled_back {
        join_all(replicas().map(|replica| lift_doubts(&operator, replica, &ids))).await;
    }
    let started = Instant::now();
    let failures = close_all(&operator, &ids, args.within, patience).await?;
    ensure!(
        failures.is_empty(),
        "froze {} of {}. Running this again is safe. Not known to be frozen:\n{}",
        grouped((ids.len() - failures.len()) as u64),
        count(ids.len() as u64, "channel"),
        first_few(&failures)
    );
    say!(
        "Froze {} in {:.2} s. The cluster now works to confirm each close within {}.",
        count(ids.len() as u64, "channel"),
        started.elapsed().as_secs_f64(),
        count(args.within.into(), "block")
    )?;
    Ok(())
}

/// A replica that does not answer copies the decision later. If too few have it, the close says so.
async fn lift_doubts(operator: &Operator, replica: u8, ids: &BTreeSet<ChannelId>) {
    for id in ids {
        if operator.decide(replica, Decision::LiftDoubt(operator.node().channel(*id))).await.is_err() {
            return;
        }
    }
}

async fn weigh_cost(
    operator: &Operator,
    ids: &BTreeSet<ChannelId>,
    channels: &[ChannelBrief],
    args: &Args,
) -> anyhow::Result<()> {
    let statuses = Vec::from_iter(operator.status().await.into_iter().flatten());
    // Such a cluster closes nothing, and says so itself.
    if statuses.iter().any(Status::only_salvages) {
        return Ok(());
    }
    // Every node's closes draw on the one wallet.
    let mut channels = channels.to_vec();
    for (node, view) in super::status::nodes::gather(operator, &statuses).await {
        if node != operator.node() && view.closing > 0 {
            let theirs = all_channels(&operator.of_node(node)).await.context("nothing was closed")?;
            channels.extend(theirs.into_iter().filter(|channel| channel.frozen));
        }
    }
    let Some(cost) = Cost::of(ids, &channels, &statuses) else {
        output::note(
            "The cost is not known, since no replica that answered has read the chain and the fee wallet.",
        );
        return Ok(());
    };
    output::note(cost.describe());
    let Some(shortfall) = cost.shortfall(args.within) else { return Ok(()) };
    output::note(format_args!(
        "{shortfall} Channels would wait, frozen. `quorumwatch status` shows where to send coins."
    ));
    if args.yes || args.dry_run || cost.new.channels == 0 {
        return Ok(());
    }
    // The links to the replicas have to be kept up meanwhile.
    let is_wanted = tokio::task::spawn_blocking(|| is_confirmed("Type yes to close them even so.")).await??;
    ensure!(is_wanted, "nothing was closed: top up the fee wallet, close fewer channels, or pass --yes");
    Ok(())
}

/// A close cannot be undone, so every name must be a channel before any is closed.
async fn resolve(
    operator: &Operator,
    names: &[(String, ChannelRef)],
    is_passing: &impl Fn(&anyhow::Error) -> bool,
) -> anyhow::Result<(BTreeSet<ChannelId>, Vec<ChannelBrief>)> {
    let channels = retry(|| all_channels(operator), is_passing).await.context("nothing was closed")?;
    let directory = &Directory::of(&channels);
    let (mut ids, mut unknown) = (BTreeSet::new(), Vec::new());
    let find = |name| retry(move || directory.find(operator, name), is_passing);
    let found = stream::iter(names).map(async |(place, name)| (place, find(*name).await));
    for (place, found) in found.buffered(IN_FLIGHT).collect::<Vec<_>>().await {
        match found {
            Ok(id) => _ = ids.insert(id),
            Err(cause) => unknown.push(format!("{place}{cause:#}")),
        }
    }
    if !unknown.is_empty() {
        bail!("nothing was closed:\n{}", first_few(&unknown));
    }
    Ok((ids, channels))
}

/// Every question before the freeze shares one deadline. Very slow disks count as hung for a part of each flush, and
/// closes get through in between.
fn passing_within(patience: Duration) -> impl Fn(&anyhow::Error) -> bool {
    let (give_up, told) = (Instant::now() + patience, Once::new());
    move |error| {
        let is_passing = Instant::now() < give_up && error.downcast_ref().is_some_and(may_pass);
        if is_passing {
            told.call_once(|| {
                output::note(format_args!("Retrying for up to {patience:?}, after: {error:#}"))
            });
        }
        is_passing
    }
}

/// A proven loss ends only with other disks, if at all.
fn may_pass(error: &client::Error) -> bool {
    error.is_transient() && *error != client::Error::Refused(Refusal::ClusterBehind)
}

async fn retry<T, E, F: Future<Output = Result<T, E>>>(
    attempt: impl Fn() -> F,
    is_passing: impl Fn(&E) -> bool,
) -> Result<T, E> {
    loop {
        match attempt().await {
            Err(error) if is_passing(&error) => sleep(RETRY_AFTER).await,
            result => return result,
        }
    }
}

/// Returns a line for each channel that failed.
async fn close_all(
    operator: &Operator,
    ids: &BTreeSet<ChannelId>,
    within: u32,
    patience: Duration,
) -> anyhow::Result<Vec<String>> {
    let style = ProgressStyle::with_template("Freezing {wide_bar} {human_pos}/{human_len} {elapsed}")?;
    let bar = ProgressBar::new(ids.len() as u64).with_style(style);
    let deadline = Instant::now() + patience;
    let told = Once::new();
    let is_passing = |error: &client::Error| {
        let is_passing = may_pass(error);
        if is_passing {
            let note = || output::note(format_args!("Retrying for up to {patience:?}, after: {error}"));
            told.call_once(|| bar.suspend(note));
        }
        is_passing
    };
    let close = |id| retry(move || operator.close(id, within), is_passing);
    let closes = stream::iter(ids).map(|&id| timeout_at(deadline, close(id)).map(move |result| (id, result)));
    let mut closes = std::pin::pin!(closes.buffer_unordered(IN_FLIGHT));
    let mut failures = Vec::new();
    while let Some((id, result)) = closes.next().await {
        match result {
            Ok(Ok(_)) => bar.inc(1),
            Ok(Err(error)) => failures.push(format!("{id}: {error}")),
            Err(_) => failures.push(format!("{id}: no majority answered in time")),
        }
    }
    bar.finish_and_clear();
    Ok(failures)
}

fn first_few(lines: &[String]) -> String {
    let mut shown: Vec<_> = lines.iter().take(LISTED).map(|line| format!("  {line}")).collect();
    if lines.len() > LISTED {
        shown.push(format!("  and {} more", grouped((lines.len() - LISTED) as u64)));
    }
    shown.join("\n")
}
