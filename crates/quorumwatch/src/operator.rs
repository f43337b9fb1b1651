//! What the commands that talk to a running cluster share.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use bitcoin::{OutPoint, Txid, hashes::Hash};
use channel::{ChannelId, Funding, NodeId};
use client::{ChannelBrief, Operator};
use futures_util::future::select_ok;
use pool::LAYOUT_FILE;
use wire::{ClientConfig, IDENTITY_FILE, Member};

use crate::{
    channel_names::ChannelRef,
    commands::pool::{DEFAULT_OPERATOR, cluster_folder},
};

const CANNOT_LIST: &str = "cannot list the channels (`quorumwatch status` may say why)";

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
        let bundle = cluster_folder(self.dir().to_owned(), self.cell.as_ref())?;
        ClientConfig::load(&bundle).context("cannot read the bundle that --dir names")
    }

    /// The bundle of the pool's operator, if the cluster is a cell.
    pub fn pool(&self) -> Option<PathBuf> {
        // A cell's own bundle lies two folders down in it.
        let dir = self.dir().canonicalize().ok()?;
        let pool = dir.ancestors().nth(if self.cell.is_some() { 0 } else { 2 })?;
        (pool.join(LAYOUT_FILE).exists() && pool.join(pool::CELLS).exists()).then(|| pool.to_owned())
    }

    /// The nodes that this bundle may ask about, as far as the files on this machine tell. An operator's learns of
    /// the added ones only while it lies beside the authority.
    fn nodes_on_file(&self, member: Member) -> Vec<NodeId> {
        let added = || {
            let bundle = cluster_folder(self.dir().canonicalize().ok()?, self.cell.as_ref()).ok()?;
            let home = match self.pool() {
                Some(pool) => pool.with_file_name(pool::CELLS).join(bundle.file_name()?),
                None => bundle.parent()?.to_owned(),
            };
            wire::added_nodes(&home).ok()
        };
        match member.node() {
            Some(own) => vec![own],
            None => added().into_iter().flatten().map(|name| name.id()).chain([NodeId::FIRST]).collect(),
        }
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

/// `dir` itself if it is a bundle, and otherwise the operator's in the folder that `init` made.
pub fn bundle_at(dir: &Path) -> PathBuf {
    if dir.join(IDENTITY_FILE).exists() { dir.to_owned() } else { dir.join(Member::Operator.to_string()) }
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
    /// A mistyped name would otherwise pass for a node with no channels. Replicas learn of a node when it connects.
    pub async fn connect(&self) -> anyhow::Result<(ClientConfig, Operator)> {
        let (config, operator) = self.bundle.connect().await?;
        let Some(name) = &self.node else { return Ok((config, operator)) };
        let node = NodeId::named(name);
        let knows = async |replica| {
            let reports = operator.nodes_of(replica).await.unwrap_or_default();
            reports.into_iter().find(|report| report.node == node).ok_or(())
        };
        let is_known = self.bundle.nodes_on_file(config.identity.member).contains(&node)
            || select_ok(quorum::replicas().map(|replica| Box::pin(knows(replica)))).await.is_ok();
        ensure!(
            is_known,
            "no replica that answers knows a node {name:?} for this bundle. Perhaps the name is wrong, \
             or that node has never connected. See `quorumwatch node list`"
        );
        Ok((config, operator.of_node(node)))
    }
}

/// What `pick` makes of each channel. A million of them would take hundreds of megabytes.
pub async fn pick_channels<T>(
    operator: &Operator,
    pick: impl Fn(ChannelBrief) -> Option<T>,
) -> anyhow::Result<Vec<T>> {
    let (mut picked, mut pages) = (Vec::new(), operator.pages());
    while let Some(page) = pages.next().await.context(CANNOT_LIST)? {
        picked.extend(page.into_iter().filter_map(&pick));
    }
    Ok(picked)
}

/// The channels that have one of these names, and perhaps also those that are frozen.
pub async fn channels_named(
    operator: &Operator,
    names: &HashSet<ChannelRef>,
    with_frozen: bool,
) -> anyhow::Result<Vec<ChannelBrief>> {
    let is_wanted = |brief: &ChannelBrief| {
        let fundings = brief.funding.into_iter().chain(brief.close.confirmed().map(|close| close.funding));
        let mut own = fundings.map(|it| ChannelRef::Funding(outpoint(&it))).chain([ChannelRef::Id(brief.id)]);
        with_frozen && brief.frozen || own.any(|name| names.contains(&name))
    };
    if let ([ChannelRef::Id(id)], false) = (&*Vec::from_iter(names), with_frozen) {
        return Ok(operator.list(*id, 1).await.context(CANNOT_LIST)?.into_iter().filter(is_wanted).collect());
    }
    pick_channels(operator, |brief| Some(brief).filter(is_wanted)).await
}

/// The channels under each of their names.
pub struct Directory(HashMap<ChannelRef, Vec<ChannelId>>);

impl Directory {
    pub fn of(channels: &[ChannelBrief]) -> Self {
        let mut named = HashMap::<_, Vec<_>>::new();
        for brief in channels {
            let funding = brief.funding.as_ref().map(|funding| ChannelRef::Funding(outpoint(funding)));
            for name in funding.into_iter().chain([ChannelRef::Id(brief.id)]) {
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
