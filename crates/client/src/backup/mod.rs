//! The static backup: a file on the node's host with what was fixed when each channel opened.
//!
//! It holds no state and no secret, so it is safe at any age. Every [`Writer`](crate::Writer) keeps one.

mod file;
mod format;
mod keeper;
mod offsite;
mod refresh;
mod threads;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use channel::{ChannelId, ChannelParams};

use self::format::Line;
pub use self::format::{FILE_PREFIX, MAX_PEER_BYTES, Origin};
pub(crate) use self::{format::check_peer, keeper::Keeper};
use crate::Error;

/// What a backup file holds.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Backup {
    /// `None` if the first line is damaged.
    pub origin: Option<Origin>,
    pub channels: BTreeMap<ChannelId, Arc<ChannelParams>>,
    /// As the node has [named](crate::Writer::name_peer) them.
    pub peers: BTreeMap<ChannelId, String>,
    /// The numbers of the lines that fail their checksum. Every other line stands by itself.
    pub damaged_lines: Vec<usize>,
}

/// How a writer's backup stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackupState {
    /// It has yet to be compared with the cluster's list of channels.
    Unchecked,
    Current,
    /// The writer goes on, and keeps trying.
    Failing(String),
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("cannot read the cluster's channels: {0}")]
    Cluster(Error),
}

impl From<Error> for BackupError {
    fn from(cause: Error) -> Self {
        Self::Cluster(cause)
    }
}

impl Backup {
    /// Fails if the file has no sound line at all.
    pub fn load(path: &Path) -> Result<Self, BackupError> {
        let mut backup = Self::default();
        let read = format::read(path, |number, line| {
            match line {
                Some(Line::Origin(origin)) if *backup.origin.get_or_insert(origin.clone()) != origin => {
                    return Err(io::Error::other("it joins the backups of two clusters or nodes"));
                }
                Some(Line::Origin(_)) => {}
                Some(Line::Channel(id, params)) => drop(backup.channels.insert(id, params)),
                Some(Line::Peer(id, peer)) => drop(backup.peers.insert(id, peer)),
                None => backup.damaged_lines.push(number),
            }
            Ok(())
        });
        let checked = read.and_then(|()| match backup.origin.is_some() || !backup.channels.is_empty() {
            true => Ok(backup),
            false => Err(io::Error::other("this is no quorumwatch backup, or nothing of it is left")),
        });
        checked.map_err(|cause| BackupError::File { path: path.to_owned(), cause })
    }
}
