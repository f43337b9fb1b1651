//! Reading the static backup that an operator names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use client::{BACKUP_PREFIX, Backup, Birth};
use signer::{Seed, Signer};
use wire::{ClusterId, ReplicaConfig};

use crate::text::{count, quoted};

pub struct NamedBackup {
    pub path: PathBuf,
    pub birth: Option<Birth>,
    pub contents: Backup,
}

impl NamedBackup {
    /// `path` is the file or its folder.
    pub fn load(path: &Path, cluster: ClusterId) -> anyhow::Result<Self> {
        let path = if path.is_dir() { only_file_in(path)? } else { path.to_owned() };
        let contents = Backup::load(&path)?;
        if let Some(origin) = &contents.origin {
            let (path, theirs) = (quoted(&path), &origin.cluster);
            ensure!(
                *theirs == cluster.to_string(),
                "{path} is a backup of cluster {theirs}, and this is {cluster}"
            );
        }
        let by_name = || path.file_name()?.to_str()?.strip_prefix(BACKUP_PREFIX)?.parse().ok();
        let birth = contents.origin.as_ref().map(|origin| origin.birth).or_else(by_name);
        Ok(Self { path, birth, contents })
    }

    pub fn damage(&self) -> Option<String> {
        let lines = &self.contents.damaged_lines;
        let (path, damaged) = (quoted(&self.path), count(lines.len() as u64, "damaged line"));
        Some(format!("{path} has {damaged}, from line {} on", lines.first()?))
    }
}

fn only_file_in(folder: &Path) -> anyhow::Result<PathBuf> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {}", quoted(folder)))?.flatten();
    let files = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(BACKUP_PREFIX));
    match &*Vec::from_iter(files.map(|entry| entry.path())) {
        [only] => Ok(only.clone()),
        [] => bail!(
            "{} holds no file named {BACKUP_PREFIX}*. The node keeps one in its folder `backup`",
            quoted(folder)
        ),
        several => bail!("{} holds several backups, so name one: {several:?}", quoted(folder)),
    }
}

pub fn signer_of(config: &ReplicaConfig, birth: Option<Birth>) -> Signer {
    let signer = Signer::new(&Seed(config.seed.0), config.index, config.cluster.sweep_script());
    birth.filter(|birth| *birth != Birth::FIRST_RELEASE).inspect(|birth| signer.bind_to_birth(birth.0));
    signer
}
