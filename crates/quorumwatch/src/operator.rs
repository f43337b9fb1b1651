//! What the commands that talk to a running cluster share.

use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use bitcoin::{OutPoint, Txid, hashes::Hash};
use channel::{ChannelId, Funding, NodeId};
use client::{ChannelBrief, Error, Operator, Refusal};
use futures_util::{StreamExt, stream::FuturesUnordered};
use pool::{LAYOUT_FILE, Layout};
use wire::ClientConfig;

use crate::{channel_names::ChannelRef, commands::pool::DEFAULT_OPERATOR};

#[derive(clap::Args)]
pub struct Bundle {
    /// The operator's bundle [default: cluster/operator, or pool/operator with --cell]
    #[arg(long, global = true, env = "QUORUMWATCH_DIR")]
    dir: Option<PathBuf>,
    /// Which cell, if that is a pool's bundle
    #[arg(long, global = true)]
    cell: Option<pool::Name>,
}

impl Bundle {
    pub fn load(&self) -> anyhow::Result<ClientConfig> {
        let dir = self.dir();
        let bundle = match &self.cell {
            Some(cell) => dir.join(pool::CELLS).join(&Layout::load(&dir.join(LAYOUT_FILE))?.cell(cell)?.name),
            None if dir.join(LAYOUT_FILE).exists() => bail!("that is a pool's bundle, so give --cell"),
            None => dir.to_owned(),
        };
        ClientConfig::load(&bundle).context("cannot read the bundle that --dir names")
    }

    /// The bundle of the pool's operator, if the cluster is a cell.
    pub fn pool(&self) -> Option<PathBuf> {
        // A cell's own bundle lies two folders down in it.
        let dir = self.dir().canonicalize().ok()?;
        let pool = dir.ancestors().nth(if self.cell.is_some() { 0 } else { 2 })?;
        (pool.join(LAYOUT_FILE).exists() && pool.join(pool::CELLS).exists()).then(|| pool.to_owned())
    }

    /// Where `authority` is, if the bundle still lies in the folder that `init` or `pool init` made.
    pub fn home(&self, config: &ClientConfig) -> Option<PathBuf> {
        let bundle = config.bundle.canonicalize().ok()?;
        Some(match self.pool() {
            Some(pool) => pool.with_file_name(pool::CELLS).join(bundle.file_name()?),
            None => bundle.parent()?.to_owned(),
        })
    }

    fn dir(&self) -> &Path {
        let default = if self.cell.is_some() { DEFAULT_OPERATOR } else { "cluster/operator" };
        self.dir.as_deref().unwrap_or(default.as_ref())
    }

    pub async fn connect(&self) -> anyhow::Result<(ClientConfig, Operator)> {
        let config = self.load()?;
        let operator = Operator::connect(&config).await?;
        Ok((config, operator))
    }
}

/// For a list, which needs no authority: the cluster's folder, or else its bundle within that of a pool's operator.
pub fn folder_or_bundle(dir: PathBuf, cell: Option<&pool::Name>) -> anyhow::Result<PathBuf> {
    match cell {
        Some(cell) if !pool::Folder::is_at(&dir) => {
            Ok(dir.join(pool::CELLS).join(&Layout::load(&dir.join(LAYOUT_FILE))?.cell(cell)?.name))
        }
        _ => crate::commands::pool::cluster_folder(dir, cell),
    }
}

/// `dir` itself if it is a bundle, and otherwise the operator's in the folder that `init` made.
pub fn bundle_at(dir: &Path) -> PathBuf {
    let is_bundle = dir.join(wire::IDENTITY_FILE).exists();
    if is_bundle { dir.to_owned() } else { dir.join(wire::Member::Operator.to_string()) }
}

/// For a command that is about one node's channels.
#[derive(clap::Args)]
pub struct OfNode {
    #[command(flatten)]
    pub bundle: Bundle,
    /// Whose channels [default: the bundle's own node, or the first]
    #[arg(long, global = true, value_name = "NAME")]
    pub node: Option<String>,
}

impl OfNode {
    /// A mistyped name would otherwise pass for a node with no channels.
    pub async fn connect(&self) -> anyhow::Result<(ClientConfig, Operator)> {
        let (config, operator) = self.bundle.connect().await?;
        let Some(name) = &self.node else { return Ok((config, operator)) };
        let node = NodeId::named(name);
        let on_file = match config.identity.member.node() {
            Some(own) => vec![own],
            None => {
                let added = self.bundle.home(&config).and_then(|home| wire::added_nodes(&home).ok());
                added.into_iter().flatten().map(|name| name.id()).chain([NodeId::FIRST]).collect()
            }
        };
        ensure!(
            on_file.contains(&node) || known_nodes(&operator, Some(node)).await?.contains_key(&node),
            "no replica that answers knows a node {name:?} for this bundle. Perhaps the name is wrong, \
             or that node has never connected. See `quorumwatch node list`"
        );
        Ok((config, operator.of_node(node)))
    }
}

/// Each with the most channels that a replica has of it. One replica can show the `sought` node, but only a majority
/// can show that there is no other.
pub async fn known_nodes(
    operator: &Operator,
    sought: Option<NodeId>,
) -> anyhow::Result<BTreeMap<NodeId, u64>> {
    let mut answers =
        FuturesUnordered::from_iter(quorum::replicas().map(|replica| operator.nodes_of(replica)));
    let (mut nodes, mut answered) = (BTreeMap::<_, u64>::new(), 0);
    while let Some(answer) = answers.next().await {
        answered += usize::from(answer.is_ok());
        if let Err(removed @ Error::Refused(Refusal::NodeRemoved)) = answer {
            bail!(removed);
        }
        for report in answer.into_iter().flatten() {
            let channels = nodes.entry(report.node).or_default();
            *channels = (report.open + report.closing).max(*channels);
        }
        if sought.is_some_and(|node| nodes.contains_key(&node)) {
            return Ok(nodes);
        }
    }
    ensure!(answered >= quorum::MAJORITY, Error::Refused(Refusal::NoMajority));
    Ok(nodes)
}

/// For a page from one replica, whose busy chain watcher can miss a request's second.
pub async fn with_retries<T>(ask: impl Fn() -> client::Pending<T>) -> Option<T> {
    for _ in 0..3 {
        if let Ok(page) = ask().await {
            return Some(page);
        }
    }
    None
}

pub async fn all_channels(operator: &Operator) -> anyhow::Result<Vec<ChannelBrief>> {
    operator.list_all().await.context("cannot list the channels (`quorumwatch status` may say why)")
}

/// The channels under each of their names.
pub struct Directory(HashMap<ChannelRef, Vec<ChannelId>>);

impl Directory {
    pub fn of(channels: &[ChannelBrief]) -> Self {
        let mut named = HashMap::<_, Vec<_>>::new();
        for brief in channels {
            let funding = brief.funding.as_ref().map(|funding| ChannelRef::Funding(outpoint(funding)));
            let short = brief.label.and_then(|label| label.short_id).map(ChannelRef::Short);
            for name in funding.into_iter().chain(short).chain([ChannelRef::Id(brief.id)]) {
                named.entry(name).or_default().push(brief.id);
            }
        }
        // A pruned channel must not stand in the way of one that can still be closed.
        for brief in channels {
            if let Some(close) = brief.close.confirmed() {
                named.entry(ChannelRef::Funding(outpoint(&close.funding))).or_insert_with(|| vec![brief.id]);
            }
        }
        Self(named)
    }

    /// A peer can open a channel that names another's funding output, and update it too. So only the chain says
    /// whose an output is.
    pub async fn find(&self, operator: &Operator, name: ChannelRef) -> anyhow::Result<ChannelId> {
        let named = self.0.get(&name).with_context(|| {
            format!("the cluster has no channel {name} for this node, and --node names another")
        })?;
        if let ChannelRef::Id(id) = name {
            return Ok(id);
        }
        let mut owners = Vec::new();
        for id in named {
            let on_chain = operator.on_chain(*id).await.with_context(|| format!("cannot look up {name}"))?;
            owners.extend((!on_chain.is_misfunded).then_some(*id));
        }
        let listed = |ids: &[ChannelId]| ids.iter().map(ChannelId::to_string).collect::<Vec<_>>().join(", ");
        match owners[..] {
            [id] if named.len() == 1 => Ok(id),
            // One replica's Bitcoin node is enough to flag a channel, which is too little to choose a close by.
            [id] => bail!(
                "several channels claim the funding output {name}: {}. The chain shows that it is {id}'s, so name that id",
                listed(named)
            ),
            [] => {
                bail!("on the chain, {name} belongs to none of the channels that claim it: {}", listed(named))
            }
            _ => bail!(
                "several channels claim the funding output {name}, so name one by its id: {}",
                listed(named)
            ),
        }
    }
}

pub fn outpoint(funding: &Funding) -> OutPoint {
    OutPoint::new(Txid::from_byte_array(funding.txid), funding.vout.into())
}
