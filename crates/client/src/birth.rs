//! Founding a cluster, and a node's memory of the one that it has used.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use quorum::{Birth, Bootstrap, Lineage, NotEmpty, Operation, REPLICAS, Reply, replicas};

use crate::{ConnectError, Operator, Pending};

/// In the node's bundle.
const FILE: &str = "birth";

#[derive(Debug, thiserror::Error)]
pub enum BootstrapError {
    /// Try again. It is safe wherever the last try stopped.
    #[error("replica {0} does not answer")]
    Awaiting(u8),
    #[error(transparent)]
    NotEmpty(#[from] NotEmpty),
}

impl Operator {
    /// Founds a cluster on five empty stores, or finds the one that an earlier call founded, if it has no
    /// channel yet. It needs the operator's bundle. The replicas serve a moment later.
    pub async fn bootstrap(&self) -> Result<Birth, BootstrapError> {
        let mut stores = Vec::with_capacity(REPLICAS);
        for replica in replicas() {
            let lineage = self.lineage(Operation::Lineage { replica }).await;
            stores.push(lineage.map_err(|_| BootstrapError::Awaiting(replica))?);
        }
        match Bootstrap::of(&std::array::from_fn(|replica| stores[replica]))? {
            Bootstrap::Born(birth) => Ok(birth),
            Bootstrap::Found(founders) => {
                let founder = self.lineage(Operation::Found(Box::new(founders))).await;
                founder.ok().and_then(|store| store.birth).ok_or(BootstrapError::Awaiting(quorum::FOUNDER))
            }
        }
    }

    fn lineage(&self, operation: Operation) -> Pending<Lineage> {
        self.thread.submit(operation, |reply| match reply {
            Reply::Lineage(lineage) => Some(Ok(*lineage)),
            _ => None,
        })
    }
}

pub(crate) fn path(bundle: &Path) -> PathBuf {
    bundle.join(FILE)
}

pub(crate) fn recall(path: &Path) -> Result<Option<Birth>, ConnectError> {
    let unreadable = |cause: String| ConnectError::UnreadableBirth { path: path.to_owned(), cause };
    match fs::read_to_string(path) {
        Ok(text) => text.trim().parse().map(Some).map_err(|cause: &str| unreadable(cause.to_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unreadable(error.to_string())),
    }
}

pub(crate) fn remember(path: &Path, birth: Birth) -> io::Result<()> {
    let folder = path.parent().unwrap_or(path);
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{birth}")?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    fs::File::open(folder)?.sync_all()
}
