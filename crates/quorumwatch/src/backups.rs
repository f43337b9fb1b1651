//! Reading the static backup that an operator names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use client::{BACKUP_PREFIX, Backup, Birth, NodeId, Origin};
use signer::{Seed, Signer};
use wire::{ClusterId, ReplicaConfig};

use crate::text::{count, quoted};

pub struct NamedBackup {
    pub path: PathBuf,
    pub birth: Option<Birth>,
    pub node: NodeId,
    pub contents: Backup,
}

impl NamedBackup {
    pub fn load(path: &Path, cluster: ClusterId) -> anyhow::Result<Self> {
        let (contents, path) = (Backup::load(path)?, path.to_owned());
        if let Some(origin) = &contents.origin {
            let (path, theirs) = (quoted(&path), &origin.cluster);
            ensure!(
                *theirs == cluster.to_string(),
                "{path} is a backup of cluster {theirs}, and this is {cluster}"
            );
        }
        let by_name = || Origin::in_file_name(path.file_name()?.to_str()?);
        let origin = contents.origin.as_ref().map(|origin| (origin.birth, origin.node.as_str()));
        let (birth, node) = origin.or_else(by_name).unzip();
        Ok(Self { birth, node: node.map_or(NodeId::FIRST, NodeId::named), path, contents })
    }

    pub fn damage(&self) -> Option<String> {
        let lines = &self.contents.damaged_lines;
        let (path, damaged) = (quoted(&self.path), count(lines.len() as u64, "damaged line"));
        Some(format!("{path} has {damaged}, from line {} on", lines.first()?))
    }
}

/// For a file that cannot be read.
pub fn node_in_name(path: &Path) -> Option<NodeId> {
    Origin::in_file_name(path.file_name()?.to_str()?).map(|(_, node)| NodeId::named(node))
}

/// `path` is one backup, or a folder with those of many nodes.
pub fn files_at(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if path.is_dir() { files_in(path) } else { Ok(vec![path.to_owned()]) }
}

fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {}", quoted(folder)))?.flatten();
    let files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(BACKUP_PREFIX));
    let files = Vec::from_iter(files.map(|entry| entry.path()));
    ensure!(
        !files.is_empty(),
        "{} holds no file named {BACKUP_PREFIX}*. The node keeps one in its folder `backup`",
        quoted(folder)
    );
    Ok(files)
}

pub fn signer_of(config: &ReplicaConfig, birth: Option<Birth>) -> Signer {
    of_birth(Signer::new(&Seed(config.seed.0), config.index, config.cluster.sweep_script()), birth)
}

pub fn of_birth(signer: Signer, birth: Option<Birth>) -> Signer {
    birth.filter(|birth| *birth != Birth::FIRST_RELEASE).inspect(|birth| signer.bind_to_birth(birth.0));
    signer
}
