//! Reading the static backup that an operator names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use client::{BACKUP_PREFIX, Backup, Birth, NodeId, Origin};
use signer::{Seed, Signer};
use wire::{BucketUrl, ClientConfig, ClusterId, ReplicaConfig};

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

/// Names a bucket, and not a file.
fn is_url(path: &Path) -> bool {
    path.to_string_lossy().contains("://")
}

/// `path` itself, or for a bucket's URL a folder under `scratch` with what the bucket holds of this cluster.
pub fn at_hand(path: &Path, config: &ClientConfig, scratch: &Path) -> anyhow::Result<PathBuf> {
    if !is_url(path) {
        return Ok(path.to_owned());
    }
    let folder = tempfile::Builder::new().prefix("bucket-").tempdir_in(scratch)?.keep();
    fetch(&path.to_string_lossy(), config, &folder).map(|_| folder)
}

/// Returns the files. It replaces none.
pub fn fetch(url: &str, config: &ClientConfig, folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let parsed = BucketUrl::try_from(url.to_owned()).map_err(anyhow::Error::msg)?;
    let (id, cannot_read) = (config.identity.cluster, || format!("cannot read the bucket {url}"));
    let mut shelf = marks::Shelf::new(&parsed, id, &config.bundle);
    let mut names = shelf.names().with_context(cannot_read)?;
    names.retain(|name| name.starts_with(BACKUP_PREFIX));
    ensure!(!names.is_empty(), "the bucket {url} has no backup of cluster {id}");
    wire::create_private_folder(folder)?;
    let download = |name: &String| {
        let (draft, path) = (tempfile::NamedTempFile::new_in(folder)?, folder.join(name));
        shelf.download(name, draft.path()).with_context(cannot_read)?;
        // From an earlier run that failed halfway.
        if path.exists() && fs::read(&path)? == fs::read(draft.path())? {
            return Ok(path);
        }
        draft.as_file().sync_all()?;
        draft
            .persist_noclobber(&path)
            .map_err(|failed| failed.error)
            .with_context(|| format!("cannot create {}", quoted(&path)))?;
        Ok(path)
    };
    names.iter().map(download).collect()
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
