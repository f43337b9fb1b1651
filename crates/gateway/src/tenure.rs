//! What a gateway remembers between starts, so that one which was replaced does not take over again.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    net::SocketAddr,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Context;
use client::Succession;
use serde::{Deserialize, Serialize};

const FILE: &str = "gateway-tenure.json";
/// Only a program that picks a new port at every start gets near this.
const MAX_GATEWAYS: usize = 64;

/// The place of one gateway, which is known by its folder and the address that it listens on.
pub struct Tenure {
    folder: PathBuf,
    address: SocketAddr,
}

#[derive(Serialize, Deserialize)]
struct Memory {
    /// The inode and creation time of the file itself. A copy has others, and belongs to a standby that has yet to serve.
    file: (u64, Option<SystemTime>),
    #[serde(flatten)]
    roll: Roll,
}

#[derive(Default, Serialize, Deserialize)]
struct Roll {
    /// The last to start is last.
    gateways: Vec<Gateway>,
    /// The operator's word, which lasts until a gateway of this folder serves.
    #[serde(default)]
    is_takeover_allowed: bool,
}

#[derive(Serialize, Deserialize)]
struct Gateway {
    address: SocketAddr,
    mark: u32,
    has_served: bool,
}

impl Tenure {
    pub fn new(folder: &Path, address: SocketAddr) -> Self {
        Self { folder: folder.to_owned(), address }
    }

    /// Lets the next gateway that starts from this folder take over from any writer. The others stay on the roll,
    /// so that the one which it replaces does not pass for a newcomer afterwards.
    pub fn allow_takeover(&self) -> anyhow::Result<()> {
        let path = self.folder.join(FILE);
        // No file is no error, and leaves none that a gateway under another user could not read.
        if !path.exists() {
            return Ok(());
        }
        if recall(&path).is_err() {
            return fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"));
        }
        self.edit(|roll| roll.is_takeover_allowed = true)
    }

    /// Whom this gateway may replace. The mark is flushed before any replica hears it.
    pub(crate) fn begin(&self) -> anyhow::Result<Succession> {
        self.edit(|Roll { gateways, is_takeover_allowed }| {
            let known = gateways.extract_if(.., |gateway| gateway.address == self.address).next();
            let own =
                known.unwrap_or(Gateway { address: self.address, mark: rand::random(), has_served: false });
            let (mark, is_restart) = (own.mark, own.has_served);
            let has_neighbour = gateways.iter().any(|gateway| gateway.has_served);
            gateways.drain(..gateways.len().saturating_sub(MAX_GATEWAYS - 1));
            gateways.push(own);
            // A new address may be a standby beside the others, or one of them that has moved.
            let neighbours = has_neighbour.then(|| gateways.iter().map(|gateway| gateway.mark).collect());
            let only_after = if is_restart { Some(vec![mark]) } else { neighbours };
            Succession { mark, only_after: only_after.filter(|_| !*is_takeover_allowed) }
        })
    }

    /// Must succeed before the first call is served.
    pub(crate) fn note_serving(&self, mark: u32) -> anyhow::Result<()> {
        self.edit(|Roll { gateways, is_takeover_allowed }| {
            *is_takeover_allowed = false;
            gateways.retain(|gateway| gateway.address != self.address);
            gateways.push(Gateway { address: self.address, mark, has_served: true });
        })
    }

    fn edit<T>(&self, change: impl FnOnce(&mut Roll) -> T) -> anyhow::Result<T> {
        let path = self.folder.join(FILE);
        let edit = || {
            let folder = File::open(&self.folder)?;
            folder.lock()?;
            let mut roll = recall(&path)?;
            let result = change(&mut roll);
            let mut file = tempfile::NamedTempFile::new_in(&self.folder)?;
            // Root's `--allow-takeover` must leave a file that the service's user can still read.
            let new = file.as_file().metadata()?;
            if let Some(old) = fs::metadata(&path).ok().filter(|old| old.uid() != new.uid()) {
                std::os::unix::fs::fchown(file.as_file(), Some(old.uid()), Some(old.gid()))?;
            }
            let memory = Memory { file: identity(&file.as_file().metadata()?), roll };
            file.write_all(&serde_json::to_vec_pretty(&memory)?)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            folder.sync_all()?;
            anyhow::Ok(result)
        };
        edit().with_context(|| {
            format!(
                "cannot keep {path:?}, which tells a restart from a takeover (--state names another folder)"
            )
        })
    }
}

fn recall(path: &Path) -> anyhow::Result<Roll> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Roll::default()),
        metadata => metadata?,
    };
    let memory: Memory = serde_json::from_slice(&fs::read(path)?)?;
    Ok(if memory.file == identity(&metadata) { memory.roll } else { Roll::default() })
}

fn identity(metadata: &fs::Metadata) -> (u64, Option<SystemTime>) {
    (metadata.ino(), metadata.created().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(folder: &Path, port: u16) -> Tenure {
        Tenure::new(folder, ([127, 0, 0, 1], port).into())
    }

    fn serve(tenure: &Tenure) -> Succession {
        let succession = tenure.begin().unwrap();
        tenure.note_serving(succession.mark).unwrap();
        succession
    }

    #[test]
    fn only_a_gateway_that_has_never_served_may_replace_a_stranger() {
        let [folder, standby] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let first = at(folder.path(), 1);
        assert_eq!(first.begin().unwrap().only_after, None);
        let Succession { mark, only_after } = serve(&first);
        assert_eq!(only_after, None, "its first start never got to serve");

        let beside = serve(&at(folder.path(), 2));
        assert_eq!(beside.only_after, Some(vec![mark, beside.mark]));
        assert_eq!(first.begin().unwrap(), Succession { mark, only_after: Some(vec![mark]) });

        fs::copy(folder.path().join(FILE), standby.path().join(FILE)).unwrap();
        let copy = at(standby.path(), 1).begin().unwrap();
        assert!(copy.mark != mark && copy.only_after.is_none());

        first.allow_takeover().unwrap();
        assert_eq!(first.begin().unwrap().only_after, None);
    }
}
