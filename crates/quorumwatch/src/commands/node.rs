//! Adds, lists and removes the nodes that a cluster guards.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use client::{ClientConfig, Decision, NodeId, Operator};
use futures_util::future::join_all;
use quorum::{MAJORITY, Status, Trust};
use wire::{Member, NodeName};

use super::status::nodes::{self, NodeView};
use crate::{
    output::{self, say},
    text::{count, quoted},
};

const MAY_BE_MONITORS: &str = "They may be its only store, without which its adopted channels can be neither closed nor \
                               watched.\nTo go on, run this again with --yes";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder that `init` made, with `authority` in it
    #[arg(long, global = true, default_value = super::DEFAULT_CLUSTER)]
    dir: PathBuf,
    /// Which cell, if that is a pool's folder. Without it, `add` takes the one with the fewest nodes
    #[arg(long, global = true)]
    cell: Option<pool::Name>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a bundle for another node. No replica needs a restart
    Add { name: NodeName },
    /// List the nodes, and which replicas each reaches
    List {
        /// Print JSON, one line for each node
        #[arg(long)]
        json: bool,
    },
    /// Shut a node out for good, which revokes its certificate. Its channels stay guarded
    Remove {
        name: NodeName,
        /// Remove it although it has open channels, which can then only be force-closed, or values, which nobody can then read
        #[arg(long)]
        yes: bool,
    },
    /// Delete a removed node's values for good, which gives their room back
    FreeValues {
        name: NodeName,
        /// They may be the only monitors of channels that the cluster does not guard
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run(Args { action, dir, cell }: Args) -> anyhow::Result<()> {
    let dir = match action {
        Action::Add { name } if pool::Folder::is_at(&dir) => {
            super::pool::cell_for_node(&dir, cell.as_ref(), name)?
        }
        Action::List { .. } => crate::operator::folder_or_bundle(dir, cell.as_ref())?,
        _ => super::pool::cluster_folder(dir, cell.as_ref())?,
    };
    match action {
        Action::Add { name } => {
            let bundle = wire::add_node(&dir, name).context("no node was added")?;
            say!("Wrote {}. Copy it to that node's host, and give it to no other node.", quoted(&bundle))?;
            Ok(())
        }
        Action::List { json } => list(&dir, json).await,
        Action::Remove { name, yes } => remove(&dir, name, yes).await,
        Action::FreeValues { name, yes } => free_values(&dir, name, yes).await,
    }
}

async fn connect(dir: &Path) -> anyhow::Result<Operator> {
    let config = ClientConfig::load(&crate::operator::bundle_at(dir))
        .context("--dir must name the folder that `init` made")?;
    let operator = Operator::connect(&config).await?;
    super::status::ensure_not_removed(&config, &operator).await?;
    Ok(operator)
}

async fn list(dir: &Path, json: bool) -> anyhow::Result<()> {
    let operator = connect(dir).await?;
    let mut views = nodes::gather(&operator, operator.status().await.iter().flatten()).await;
    if views.is_empty() {
        output::note("No replica answers, so only the names are known.");
    }
    let removed = wire::removed_nodes(dir)?;
    let added = wire::added_nodes(dir)?.into_iter().chain(removed.iter().copied()).map(Member::AddedNode);
    let is_answered = !views.is_empty();
    for member in [Member::Node].into_iter().chain(added) {
        let node = member.node().expect("these are nodes");
        let view = views.entry(node).or_insert_with(|| NodeView::unheard(node));
        view.name = member.to_string();
        view.is_removed |= !is_answered && removed.iter().any(|name| name.id() == node);
    }
    let mut views: Vec<_> = views.into_iter().collect();
    views.sort_by_key(|(node, view)| (*node != NodeId::FIRST, view.name.clone()));
    let views = views.iter().map(|(_, view)| view);
    let lines = match json {
        true => views.map(serde_json::to_string).collect::<Result<_, _>>()?,
        false => vec![nodes::render(views)],
    };
    output::print(lines.join("\n"))?;
    Ok(())
}

async fn remove(dir: &Path, name: NodeName, yes: bool) -> anyhow::Result<()> {
    let is_known = wire::added_nodes(dir)?.contains(&name) || wire::removed_nodes(dir)?.contains(&name);
    ensure!(is_known, "nothing was changed: no node named {name} was added in {}", quoted(dir));
    let operator = connect(dir).await?;
    let channels = operator.of_node(name.id()).list_all().await;
    let channels = channels.context("nothing was changed, since its channels cannot be listed")?;
    let open =
        channels.iter().filter(|channel| !(channel.sealed || channel.frozen || channel.pruned)).count();
    ensure!(
        open == 0 || yes,
        "nothing was changed: {name} has {}, and could never update them or close them cooperatively again.\n\
         To go on, run this again with --yes",
        count(open as u64, "open channel")
    );
    let statuses = Vec::from_iter(operator.status().await.into_iter().flatten());
    ensure!(
        statuses.iter().filter(|status| status.trust == Trust::Trusted).count() >= MAJORITY || yes,
        "nothing was changed, since fewer than {MAJORITY} trusted replicas say whether {name} has values"
    );
    ensure!(
        !statuses.iter().any(|status| holds_values_of(status, name)) || yes,
        "nothing was changed: {name} keeps values in the cluster, which nobody could read again. {MAY_BE_MONITORS}"
    );
    let decision = Decision::RemoveNode(name.id());
    join_all(quorum::replicas().map(|replica| operator.decide(replica, decision))).await;
    ensure!(
        nodes::gather(&operator, operator.status().await.iter().flatten())
            .await
            .get(&name.id())
            .is_some_and(|view| view.is_removed_for_good),
        "fewer than {MAJORITY} trusted replicas confirmed. Look at `quorumwatch status`, and run this again"
    );
    wire::note_removal(dir, name)?;
    say!("Removed {name}. Its certificate is refused from now on, and its channels stay guarded.")?;
    Ok(())
}

/// Values whose owner a replica does not name may be anyone's.
pub(super) fn holds_values_of(status: &Status, name: NodeName) -> bool {
    status
        .nodes_with_values
        .as_ref()
        .map_or(status.values > 0, |nodes| nodes.contains(&name.id().to_string()))
}

async fn free_values(dir: &Path, name: NodeName, yes: bool) -> anyhow::Result<()> {
    ensure!(
        wire::removed_nodes(dir)?.contains(&name),
        "nothing was changed: no node named {name} was removed in {}",
        quoted(dir)
    );
    ensure!(yes, "nothing was changed: the values of {name} would be gone for good. {MAY_BE_MONITORS}");
    let operator = connect(dir).await?;
    // By replica that still holds some, its bytes of values.
    let mut holders = Vec::from_iter(quorum::replicas().map(|replica| (replica, u64::MAX)));
    let mut freed = 0;
    // Each decision frees a page. They go in step, since a full disk's rejoin must copy what its peers are ahead by.
    for _ in 0..=quorum::MAX_VALUES / quorum::VALUES_PER_PAGE as u32 {
        let decision = Decision::FreeValues(name.id());
        let answers = join_all(holders.iter().map(|(replica, _)| operator.decide(*replica, decision))).await;
        let mut stuck = 0;
        for ((replica, before), answer) in std::mem::take(&mut holders).into_iter().zip(answers) {
            match answer {
                Ok(status) if holds_values_of(&status, name) => {
                    stuck += usize::from(status.disk.is_full && status.value_bytes >= before);
                    holders.push((replica, status.value_bytes));
                }
                answer => freed += usize::from(answer.is_ok_and(|status| status.trust == Trust::Trusted)),
            }
        }
        ensure!(
            stuck == 0 || freed + holders.len() - stuck >= MAJORITY,
            "the values that are left are too small to free on full disks. Make room there, and run this again"
        );
    }
    ensure!(
        freed >= MAJORITY,
        "fewer than {MAJORITY} trusted replicas confirmed. Look at `quorumwatch status`, and run this again"
    );
    say!("Freed the values of {name}.")?;
    Ok(())
}
