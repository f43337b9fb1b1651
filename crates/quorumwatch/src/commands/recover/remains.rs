//! What is left of a cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use channel::{ChannelName, NodeId};
use claims::Records;
use quorum::Birth;
use signer::Signer;
use store::Survivor;
use wire::ReplicaConfig;

use super::Args;
use crate::{
    backups::{NamedBackup, files_at, node_in_name, signer_of},
    output,
    text::{count, quoted},
};

pub struct Remains {
    pub birth: Option<Birth>,
    pub signer: Signer,
    pub records: Records,
    pub peers: BTreeMap<ChannelName, String>,
    pub stores: Vec<Survivor>,
    /// Those that any backup or store names.
    pub nodes: BTreeSet<NodeId>,
    /// The backups and stores that could not be used.
    pub unread: usize,
}

impl Remains {
    /// `known_birth` counts if nothing else names one, and picks among the backups of several.
    pub fn gather(
        config: &ReplicaConfig,
        Args { backup: backups, store: stores, dry_run, .. }: &Args,
        known_birth: Option<Birth>,
    ) -> anyhow::Result<Self> {
        for (kind, paths) in [("backup", backups), ("store", stores)] {
            if let Some(path) = paths.iter().find(|path| !path.exists()) {
                bail!("cannot find a {kind} at {}", quoted(path));
            }
        }
        let files = backups.iter().map(|path| files_at(path)).collect::<Result<Vec<_>, _>>()?.concat();
        let mut failures = Vec::new();
        let load = |path: &PathBuf| NamedBackup::load(path, config.identity.cluster);
        let mut backups = Vec::from_iter(
            files.iter().filter_map(|path| load(path).map_err(|cause| failures.push(cause)).ok()),
        );
        let read = |path| {
            Some((read_store(config, path, *dry_run).map_err(|cause| failures.push(cause)).ok()?, path))
        };
        let (survivors, stores): (Vec<_>, Vec<&Path>) =
            stores.iter().map(PathBuf::as_path).filter_map(read).unzip();

        let of_backups = known_birth.filter(|known| backups.iter().any(|it| it.birth == Some(*known)));
        if let Some(wanted) = survivors.iter().find_map(|store| store.image.meta.birth).or(of_backups) {
            let others = backups.extract_if(.., |backup| backup.birth.is_some_and(|birth| birth != wanted));
            failures.extend(others.filter(|other| !other.contents.channels.is_empty()).map(|other| {
                anyhow!("{} is of another birth than {wanted}, so recover it by itself", quoted(&other.path))
            }));
        }
        let of_stores = survivors.iter().map(|store| store.image.meta.birth).zip(stores);
        let named = backups.iter().map(|backup| (backup.birth, &*backup.path)).chain(of_stores);
        let births = BTreeMap::from_iter(named.filter_map(|(birth, path)| Some((birth?, quoted(path)))));
        if let [first, second, ..] = *Vec::from_iter(births.values()) {
            bail!("{first} and {second} are of different births, so recover each by itself");
        }
        let birth = births.into_keys().next().or(known_birth);
        let (signer, mut records) = (signer_of(config, birth), Records::default());
        backups.retain_mut(|it| keep_own_channels(it, &signer).map_err(|cause| failures.push(cause)).is_ok());
        let unread = failures.len();
        if backups.is_empty() && survivors.is_empty() && unread > 0 {
            return Err(failures.remove(0));
        }
        failures.iter().for_each(|cause| output::note(format!("warning: {cause:#}. The others are used.")));

        for record in survivors.iter().flat_map(|store| store.image.channels.values()) {
            records.add_stored(&signer, record);
        }
        let promised = survivors.iter().flat_map(|store| store.image.nodes()).map(|(node, _)| node);
        let recorded = records.merged().map(|record| record.id.node);
        let nodes = backups
            .iter()
            .map(|backup| backup.node)
            .chain(files.iter().filter_map(|path| node_in_name(path)))
            .chain(promised)
            .chain(recorded)
            .collect();
        let mut peers = BTreeMap::new();
        for backup in backups {
            backup.damage().inspect(|damage| output::note(format!("warning: {damage}. The rest is used.")));
            let node = backup.node;
            peers.extend(backup.contents.peers.into_iter().map(|(id, peer)| (node.channel(id), peer)));
            backup
                .contents
                .channels
                .into_iter()
                .for_each(|(id, it)| records.add_listed(node.channel(id), it));
        }
        Ok(Self { birth, signer, records, peers, nodes, unread, stores: survivors })
    }
}

/// Whoever can write a backup can add another node's line to it.
fn keep_own_channels(backup: &mut NamedBackup, signer: &Signer) -> anyhow::Result<()> {
    let (path, channels) = (quoted(&backup.path), &mut backup.contents.channels);
    let listed = channels.len();
    channels.retain(|id, it| signer.owns(backup.node.channel(*id), &it.holder.keys));
    if channels.len() < listed {
        ensure!(!channels.is_empty(), "this seed and birth do not give the keys in {path}");
        let foreign = count((listed - channels.len()) as u64, "channel");
        output::note(format!(
            "warning: {path} lists {foreign} whose keys are not its node's. The rest is used."
        ));
    }
    Ok(())
}

fn read_store(config: &ReplicaConfig, path: &Path, only_lists: bool) -> anyhow::Result<Survivor> {
    let read = if only_lists { Survivor::read_without_history } else { Survivor::read };
    let store = read(path, replica::store_config(config).owner.cluster);
    let store = store.with_context(|| format!("cannot use the store {}", quoted(path)))?;
    if let Some(damage) = &store.damage {
        output::note(format!("warning: {} is damaged: {damage}. The rest is used.", quoted(path)));
    }
    Ok(store)
}
