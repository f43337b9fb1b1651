//! What is left of a cluster, merged into one record for each channel.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use channel::{ChannelName, ChannelParams, ChannelState, Digest, HistoryRow, NodeId};
use quorum::{Birth, Channel, History, Place};
use signer::Signer;
use store::Survivor;
use wire::ReplicaConfig;

use crate::{
    backups::{NamedBackup, files_at, node_in_name, signer_of},
    output,
    text::quoted,
};

pub struct Remains {
    pub birth: Option<Birth>,
    pub signer: Signer,
    pub records: BTreeMap<ChannelName, Channel>,
    pub peers: BTreeMap<ChannelName, String>,
    pub stores: Stores,
    /// Those that any backup or store names.
    pub nodes: BTreeSet<NodeId>,
    /// The backups and stores that could not be used.
    pub unread: usize,
}

/// Each may have rows that the others lack.
pub struct Stores(Vec<Survivor>);

impl Remains {
    /// `known_birth` counts only if nothing else names one.
    pub fn gather(
        config: &ReplicaConfig,
        backups: &[PathBuf],
        stores: &[PathBuf],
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
        let backups = Vec::from_iter(
            files.iter().filter_map(|path| load(path).map_err(|cause| failures.push(cause)).ok()),
        );
        let read = |path| Some((read_store(config, path).map_err(|cause| failures.push(cause)).ok()?, path));
        let (survivors, stores): (Vec<_>, Vec<&Path>) =
            stores.iter().map(PathBuf::as_path).filter_map(read).unzip();
        let unread = failures.len();
        if backups.is_empty() && survivors.is_empty() && unread > 0 {
            return Err(failures.remove(0));
        }
        failures.iter().for_each(|cause| output::note(format!("warning: {cause:#}. The others are used.")));

        let of_stores = survivors.iter().map(|store| store.image.meta.birth).zip(stores);
        let named = backups.iter().map(|backup| (backup.birth, &*backup.path)).chain(of_stores);
        let births = BTreeMap::from_iter(named.filter_map(|(birth, path)| Some((birth?, quoted(path)))));
        if let [first, second, ..] = *Vec::from_iter(births.values()) {
            bail!("{first} and {second} are of different births, so recover each by itself");
        }
        let birth = births.into_keys().next().or(known_birth);
        let (signer, mut records) = (signer_of(config, birth), BTreeMap::new());

        for record in survivors.iter().flat_map(|store| store.image.channels.values()) {
            records
                .entry(record.id)
                .or_insert_with(|| Channel::empty(record.id))
                .merge(&checked(&signer, record));
        }
        let promised = survivors.iter().flat_map(|store| store.image.nodes()).map(|(node, _)| node);
        let recorded = records.keys().map(|channel| channel.node);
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
            let is_ours = backup
                .contents
                .channels
                .iter()
                .take(1)
                .all(|(id, it)| signer.owns(node.channel(*id), &it.holder.keys));
            ensure!(is_ours, "this seed and birth do not give the keys in {}", quoted(&backup.path));
            peers.extend(backup.contents.peers.into_iter().map(|(id, peer)| (node.channel(id), peer)));
            for (id, params) in backup.contents.channels {
                let id = node.channel(id);
                let record = records.entry(id).or_insert_with(|| Channel::empty(id));
                if !record.pruned && record.states().next().is_none() {
                    record.saved = Some(Arc::new(without_commitments(id, params)));
                }
            }
        }
        Ok(Self { birth, signer, records, peers, nodes, unread, stores: Stores(survivors) })
    }
}

fn read_store(config: &ReplicaConfig, path: &Path) -> anyhow::Result<Survivor> {
    let store = Survivor::read(path, replica::store_config(config).owner.cluster);
    let store = store.with_context(|| format!("cannot use the store {}", quoted(path)))?;
    if let Some(damage) = &store.damage {
        output::note(format!("warning: {} is damaged: {damage}. The rest is used.", quoted(path)));
    }
    Ok(store)
}

/// The newest update may be a tail in every store, and a tail may be junk.
fn checked(signer: &Signer, record: &Channel) -> Channel {
    let mut record = record.clone();
    record.tail.take_if(|tail| signer.check(record.saved.as_deref(), &tail.update, &tail.state).is_err());
    record.tail.iter_mut().for_each(|tail| Arc::make_mut(tail).checked = true);
    record
}

fn without_commitments(id: ChannelName, params: Arc<ChannelParams>) -> ChannelState {
    let (fees, holder, counterparty, revocations) = Default::default();
    ChannelState {
        id,
        seq: 0,
        digest: Digest::NONE,
        previous: Digest::NONE,
        params,
        fees,
        holder,
        counterparty,
        revocations,
    }
}

impl Stores {
    /// In the order of `key`, as far as every store's page reaches.
    fn merged<K: Ord>(
        &self,
        page: impl Fn(&dyn History) -> Vec<HistoryRow>,
        key: impl Fn(Place) -> K,
    ) -> Vec<HistoryRow> {
        let place = |row: &HistoryRow| key((row.number, row.seq));
        let pages = Vec::from_iter(self.0.iter().map(|store| page(&store.history)));
        let end = pages.iter().filter_map(|page| page.last()).map(place).min();
        let mut rows = Vec::from_iter(pages.into_iter().flatten().filter(|row| Some(place(row)) <= end));
        rows.sort_by_key(place);
        rows.dedup();
        rows
    }
}

impl History for Stores {
    fn rows_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.merged(|store| store.rows_from(channel, from, max_htlcs), |place| place)
    }

    fn rows_back(&self, channel: ChannelName, through: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.merged(|store| store.rows_back(channel, through, max_htlcs), std::cmp::Reverse)
    }
}
