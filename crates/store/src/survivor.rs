//! Reading a store whose cluster is lost. No frame is added and no witness touched, so it can still serve again.

use std::{io, path::Path, sync::Arc};

use quorum::Image;

use crate::{
    Error, HistoryReader, Owner, Result, error::Doing, identity, machine::Folder, medium::Disk, recovery,
};

/// Whatever a store still holds, which may be old.
pub struct Survivor {
    pub image: Image,
    pub history: HistoryReader,
    /// What was wrong with the data, if some of it is lost.
    pub damage: Option<String>,
    /// Holds the lock.
    _folder: Arc<dyn Disk>,
}

impl Survivor {
    /// It may be any replica's.
    pub fn read(data: &Path, cluster: [u8; 32]) -> Result<Self> {
        // Opening would make the folder, or make a stranger's private.
        if !data.join("log").is_dir() && !data.join("identity").is_file() {
            return Err(io::Error::from(io::ErrorKind::NotFound)).doing("find a store in", data);
        }
        let folder: Arc<dyn Disk> = Arc::new(Folder::open(data)?);
        folder.hurry(true);
        let bytes = folder.read_identity()?.unwrap_or_default();
        let salt = match identity::check(&bytes, Owner { cluster, replica: 0 }) {
            Err(Error::OtherReplica { found, .. }) => {
                identity::check(&bytes, Owner { cluster, replica: found })
            }
            checked => checked,
        }?;
        let (image, history, damage) = recovery::read(&folder, salt)?;
        Ok(Self { image, history, damage, _folder: folder })
    }
}
