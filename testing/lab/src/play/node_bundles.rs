//! Finds or makes a bundle for each of a trace's nodes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use client::ClientConfig;
use wire::{ClusterFile, Identity, Member, NodeName};

pub struct NodeBundles {
    /// Plays node 0. The others reach the replicas by its cluster file.
    pub first: ClientConfig,
    /// The folder that holds the bundles.
    home: PathBuf,
}

impl NodeBundles {
    /// From a node's bundle, or a cluster file in or beside it.
    pub fn at(path: &Path) -> Result<Self> {
        let file = if path.is_dir() { None } else { Some(ClusterFile::load(path)?) };
        let folder = if file.is_some() { path.parent().unwrap_or(path) } else { path };
        let beside = folder.join(Member::Node.to_string());
        let (bundle, home) =
            if beside.is_dir() { (&*beside, folder.join(".")) } else { (folder, folder.join("..")) };
        let config = ClientConfig::load(bundle)
            .context("the node's bundle must hold the cluster file or lie beside it")?;
        let first = ClientConfig { cluster: file.unwrap_or(config.cluster), ..config };
        Ok(Self { first, home: home.canonicalize()? })
    }

    pub fn operator(&self) -> Result<ClientConfig> {
        self.load(&self.home.join(Member::Operator.to_string()))
            .context("a trace with several nodes needs the operator's bundle beside the node's")
    }

    /// The first, then those beside it, and then new ones, `count` in all.
    pub fn provide(&self, count: u32) -> Result<Vec<ClientConfig>> {
        let mut nodes = vec![self.first.clone()];
        if count > 1 {
            let others = self.others()?.into_iter().take(count as usize - 1);
            nodes.extend(others.map(|bundle| self.load(&bundle)).collect::<Result<Vec<_>>>()?);
            self.add_until(count, &mut nodes)?;
        }
        Ok(nodes)
    }

    /// The bundles of the cluster's other nodes, in the order of their names.
    fn others(&self) -> Result<Vec<PathBuf>> {
        let removed = wire::removed_nodes(&self.home)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.home)? {
            let bundle = entry?.path();
            // A copy of a bundle is the same node, and the two would fence each other.
            let is_another = Identity::load(&bundle).is_ok_and(|Identity { member, cluster, .. }| {
                cluster == self.first.identity.cluster
                    && member != self.first.identity.member
                    && member.node().is_some_and(|node| removed.iter().all(|name| name.id() != node))
                    && bundle.ends_with(member.to_string())
            });
            found.extend(is_another.then_some(bundle));
        }
        found.sort();
        Ok(found)
    }

    fn add_until(&self, count: u32, nodes: &mut Vec<ClientConfig>) -> Result<()> {
        let (home, found) = (&self.home, nodes.len());
        let taken = [wire::added_nodes(home)?, wire::removed_nodes(home)?].concat();
        let names = (1..).map(|number| format!("replay-{number:03}").parse().expect("it is a valid name"));
        for name in names.filter(|name: &NodeName| !taken.contains(name)).take(count as usize - found) {
            let bundle = wire::add_node(home, name).with_context(|| {
                format!(
                    "the trace has {count} nodes, and {} has bundles for {found}: play it where `init` was run, \
                     or make more there with `quorumwatch node add` and copy them here",
                    home.display()
                )
            })?;
            nodes.push(self.load(&bundle)?);
        }
        Ok(())
    }

    fn load(&self, bundle: &Path) -> Result<ClientConfig> {
        Ok(ClientConfig { cluster: self.first.cluster.clone(), ..ClientConfig::load(bundle)? })
    }
}
