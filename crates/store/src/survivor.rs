//! Reading a store whose cluster is lost. No frame is added and no witness touched, so it can still serve again.

use std::{io, path::Path, sync::Arc};

use quorum::{History, Image};
use tempfile::TempDir;

use crate::{
    Error, HistoryReader, Owner, Result, error::Doing, identity, machine::Folder, medium::Disk, recovery,
};

/// Whatever a store still holds, which may be old.
pub struct Survivor {
    pub image: Image,
    history: Option<HistoryReader>,
    /// What was wrong with the data, if some of it is lost.
    pub damage: Option<String>,
    /// Holds the lock.
    _folder: Arc<dyn Disk>,
    _scratch: TempDir,
}

impl Survivor {
    /// It may be any replica's.
    pub fn read(data: &Path, cluster: [u8; 32]) -> Result<Self> {
        let (folder, salt, _scratch) = Self::open(data, cluster)?;
        let (image, history, damage) = recovery::read(&folder, salt)?;
        let survivor = Self { image, history: Some(history), damage, _folder: folder, _scratch };
        survivor.reread();
        Ok(survivor)
    }

    /// Leaves the history's files as they are, even if they are damaged or of an early release.
    pub fn read_without_history(data: &Path, cluster: [u8; 32]) -> Result<Self> {
        let (folder, salt, _scratch) = Self::open(data, cluster)?;
        let (image, _, damage) = recovery::read_records(&folder, salt)?;
        Ok(Self { image, history: None, damage, _folder: folder, _scratch })
    }

    pub fn history(&self) -> Option<&dyn History> {
        self.history.as_ref().map(|history| history as _)
    }

    /// Takes back the rows that damage or a failed read had hidden, and that can be read now.
    pub fn reread(&self) {
        if let Some(Err(error)) = self.history.as_ref().map(|history| history.stored.take_back_all()) {
            tracing::warn!("some history cannot be read yet: {error}");
        }
    }

    fn open(data: &Path, cluster: [u8; 32]) -> Result<(Arc<dyn Disk>, identity::Salt, TempDir)> {
        require_store(data)?;
        let scratch = TempDir::new().doing("make a folder in", &std::env::temp_dir())?;
        let folder: Arc<dyn Disk> = Arc::new(Folder::open_to_salvage(data, scratch.path())?);
        salt_of(&*folder, cluster).map(|salt| (folder, salt, scratch))
    }
}

/// Opening would make the folder, or make a stranger's private.
pub(crate) fn require_store(data: &Path) -> Result<()> {
    if !data.join("log").is_dir() && !data.join("identity").is_file() {
        return Err(io::Error::from(io::ErrorKind::NotFound)).doing("find a store in", data);
    }
    Ok(())
}

/// Fails unless the store is of one of that cluster's replicas.
pub(crate) fn salt_of(disk: &dyn Disk, cluster: [u8; 32]) -> Result<identity::Salt> {
    disk.hurry(true);
    let bytes = disk.read_identity()?.unwrap_or_default();
    match identity::check(&bytes, Owner { cluster, replica: 0 }) {
        Err(Error::OtherReplica { found, .. }) => identity::check(&bytes, Owner { cluster, replica: found }),
        checked => checked,
    }
}
