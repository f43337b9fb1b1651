//! Making a cell, or taking in a cluster as one.

use std::{collections::BTreeSet, fs, os::unix::fs::symlink, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::ScriptBuf;
use hex::FromHex;
use signer::{Seed, Signer};
use wire::{
    BIRTH_FILE, CLUSTER_FILE, ClusterFile, Identity, Member, NO_BIRTH_YET, REPLICAS, ReplicaEntry, SeedBytes,
    read_text,
};

use super::{CELLS, Folder, MASTER_SEED, OPERATOR, put, standbys};
use crate::{Cell, Name, Overview};

impl Folder {
    pub fn add_cell(&mut self, running: Option<&Overview>) -> Result<Name> {
        let cell = self.next_cell(standbys::first_hosts(&self.layout, running)?)?;
        let mut file = self.layout.cluster_file()?;
        for (slot, (entry, host)) in file.replicas.iter_mut().zip(&cell.first).enumerate() {
            entry.address = self.layout.host(host)?.address_of(&cell, slot);
        }
        let master = <[u8; 32]>::from_hex(wire::read_secret(&self.path.join(MASTER_SEED))?.trim());
        let master = master.ok().with_context(|| format!("{MASTER_SEED} is not 64 hexadecimal digits"))?;
        let material = [&master[..], &cell.number.to_le_bytes()].concat();
        let seed = SeedBytes(blake3::derive_key("quorumwatch cell seed v1", &material));
        wire::provision_with_seed(&file, &self.cell(&cell.name), seed)?;
        self.enter(cell)
    }

    /// Copies the folder that `init` made. Its replicas keep their addresses and folders until they first move.
    /// `installed` is the folder that holds the bundle on each host.
    pub fn adopt(&mut self, cluster: &Path, installed: &Path) -> Result<Name> {
        let id = |folder: &Path| Identity::load(&folder.join(OPERATOR)).map(|identity| identity.cluster);
        for cell in &self.layout.cells {
            ensure!(id(&self.cell(&cell.name))? != id(cluster)?, "that cluster is {} already", cell.name);
        }
        let (mut files, mut first) = (Vec::new(), Vec::new());
        for (index, (member, slot)) in Member::all().zip(&self.layout.slots).enumerate() {
            let (bundle, on_host) = (cluster.join(member.to_string()), installed.join(member.to_string()));
            SeedBytes::load(&bundle, id(cluster)?)?;
            let mut file = ClusterFile::load(&bundle.join(CLUSTER_FILE))?;
            let network = self.layout.settings.get("network").and_then(toml::Value::as_str);
            ensure!(
                network == Some(&file.network.to_string()),
                "it is on {}, and the pool is not",
                file.network
            );
            let entry = &mut file.replicas[index];
            ensure!(entry.generation == 0, "{member} has been moved, and only generation 0 can be adopted");
            let host = self.layout.hosts.iter().find(|host| {
                entry.address.as_str().eq_ignore_ascii_case(&format!(
                    "{}:{}",
                    host.address,
                    entry.address.port()
                )) && host.zone == slot.zone
                    && !first.contains(&host.name)
            });
            let host = host.with_context(|| {
                format!(
                    "{member} runs at {}, and the pool has no host there in zone {}",
                    entry.address, slot.zone
                )
            })?;
            first.push(host.name.clone());
            entry.data = Some(entry.data_in(&on_host));
            entry.durable_witness = Some(entry.durable_witness_in(&on_host));
            entry.witness = entry.witness.as_ref().map(|witness| on_host.join(witness));
            file.marks = file.marks_in(&on_host);
            files.push((member, file));
        }
        let cell = self.next_cell(first.try_into().expect("the layout was checked"))?;
        let home = self.cell(&cell.name);
        ensure!(!home.exists(), "{} is in the way", home.display());
        for name in wire::members(cluster)?.iter().map(Member::to_string) {
            copy_files(&cluster.join(&name), &home.join(&name), 0)?;
        }
        copy_files(&cluster.join(super::AUTHORITY), &home.join(super::AUTHORITY), 1)?;
        files
            .iter()
            .try_for_each(|(member, file)| file.save(&home.join(member.to_string()).join(CLUSTER_FILE)))?;
        self.enter(cell)
    }

    /// The replicas that were adopted on that host, whose folders lie outside the agent's.
    pub fn adopted_on(&self, host: &Name) -> Result<Vec<ReplicaEntry>> {
        let mut entries = Vec::new();
        for cell in &self.layout.cells {
            let Some(slot) = cell.first.iter().position(|first| first == host) else { continue };
            let bundle = self.cell(&cell.name).join(Member::Replica(slot as u8).to_string());
            entries.push(ClusterFile::load(&bundle.join(CLUSTER_FILE))?.replicas[slot].clone());
        }
        entries.retain(|entry| entry.data.is_some());
        Ok(entries)
    }

    /// Whether it has been bootstrapped with this folder's operator's bundle.
    pub fn is_born(&self, cell: &Name) -> bool {
        is_born(&self.cell(cell).join(OPERATOR))
    }

    fn next_cell(&self, first: [Name; REPLICAS]) -> Result<Cell> {
        let number = self.layout.cells.iter().map(|cell| cell.number + 1).max().unwrap_or(0);
        let cell =
            Cell { name: format!("cell{number}").parse()?, number, hosts: first.clone().into(), first };
        let mut with_it = self.layout.clone();
        with_it.cells.push(cell.clone());
        with_it.check().map(|()| cell)
    }

    fn enter(&mut self, cell: Cell) -> Result<Name> {
        self.link_operator(&cell.name)?;
        self.layout.cells.push(cell.clone());
        Ok(cell.name)
    }

    /// The cell's operator's bundle lies in the pool's, so that one folder serves for every command. A copy of the
    /// pool's folder may have lost the link, or have a second folder in its place.
    pub(super) fn link_operator(&self, cell: &Name) -> Result<()> {
        let (own, in_pools) = (self.cell(cell).join(OPERATOR), Path::new(OPERATOR).join(CELLS).join(cell));
        if own.is_symlink() {
            return Ok(());
        }
        let kept = self.path.join(&in_pools);
        if own.exists() {
            // Certificates are issued through the link, but `pool bootstrap` writes the birth directly.
            if kept.join(BIRTH_FILE).exists() && is_born(&kept) {
                _ = fs::remove_file(own.join(BIRTH_FILE));
            }
            // Either copy may have been used since the other was made.
            let mut roster = wire::stored_roster(&own);
            roster.merge(&wire::stored_roster(&kept));
            wire::store_roster(&own, &roster)?;
            copy_files(&own, &kept, u32::MAX)?;
            fs::remove_dir_all(&own).with_context(|| format!("cannot remove {}", own.display()))?;
        }
        symlink(Path::new("../..").join(in_pools), &own)
            .with_context(|| format!("cannot link {}", own.display()))
    }

    /// Tells every bundle of the other cells, of the hosts that its replicas may move to, and of the settings that all
    /// cells share. Returns the bundles with a new setting that no host's or operator's bundle holds.
    pub(super) fn update_cells(&self) -> Result<Vec<String>> {
        let (common, mut changed) = (self.layout.cluster_file()?, Vec::new());
        for cell in &self.layout.cells {
            let home = self.cell(&cell.name);
            for member in wire::members(&home)? {
                let path = home.join(member.to_string()).join(CLUSTER_FILE);
                if !path.exists() {
                    continue;
                }
                let before = ClusterFile::load(&path)?;
                let mut file = before.clone();
                if common.marks.is_some() {
                    (file.marks, file.mark_every) = (common.marks.clone(), common.mark_every);
                    file.bucket_keys_file.clone_from(&common.bucket_keys_file);
                }
                file.backup = common.backup.clone().or(file.backup);
                if self.layout.settings.contains_key("close_script_nodes") {
                    file.close_script_nodes.clone_from(&common.close_script_nodes);
                }
                if file != before && !matches!(member, Member::Replica(_) | Member::Operator) {
                    changed.push(format!("{CELLS}/{}/{member}", cell.name));
                }
                for (index, (entry, slot)) in file.replicas.iter_mut().zip(&self.layout.slots).enumerate() {
                    let hosts = self.layout.hosts.iter().filter(|host| cell.hosts.contains(&host.name));
                    let hosts = hosts.filter(|host| host.zone == slot.zone);
                    entry.candidates = hosts.map(|host| host.address_of(cell, index)).collect();
                }
                put(&path, &file.to_toml().map_err(|cause| anyhow!("{}: {cause}", path.display()))?)?;
            }
        }
        make_siblings(&Vec::from_iter(self.layout.cells.iter().map(|cell| self.cell(&cell.name))))?;
        Ok(changed)
    }

    /// The keys in which that cell's replicas differ from the pool's settings. A cell may well have its own limits or
    /// sweep address, so those are not handed out.
    pub fn own_settings(&self, cell: &Name) -> Result<BTreeSet<String>> {
        let top = |file: ClusterFile| {
            let mut table: toml::Table = file.to_toml().map_err(|cause| anyhow!(cause))?.parse()?;
            table.retain(|key, _| !["chain", "replica"].contains(&key));
            anyhow::Ok(table)
        };
        let (common, mut keys) = (top(self.layout.cluster_file()?)?, BTreeSet::new());
        for member in Member::all().take(REPLICAS) {
            let own = top(ClusterFile::load(&self.cell(cell).join(member.to_string()).join(CLUSTER_FILE))?)?;
            keys.extend(
                own.keys().chain(common.keys()).filter(|key| own.get(*key) != common.get(*key)).cloned(),
            );
        }
        Ok(keys)
    }
}

/// Takes the folder that `init` made for each cluster.
pub fn make_siblings(clusters: &[std::path::PathBuf]) -> Result<()> {
    Ok(wire::make_siblings(clusters, |seed| {
        Signer::new(&Seed(seed.0), 0, ScriptBuf::new()).fee_script().into()
    })?)
}

/// Takes a cell's operator's bundle. One with no such file is older than births, and so is its cluster.
pub fn is_born(operator: &Path) -> bool {
    !read_text(&operator.join(BIRTH_FILE)).is_ok_and(|birth| birth.trim() == NO_BIRTH_YET)
}

/// Goes only so deep, since a bundle may have a store in it. A node's bundle may have left for its host.
fn copy_files(from: &Path, to: &Path, depth: u32) -> Result<()> {
    let entries = from.exists().then(|| fs::read_dir(from)).transpose();
    for entry in entries.with_context(|| from.display().to_string())?.into_iter().flatten() {
        let (from, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if from.is_file() {
            put(&to, &read_text(&from)?)?;
        } else if depth > 0 {
            copy_files(&from, &to, depth - 1)?;
        }
    }
    Ok(())
}
