//! Founding a cluster, and a bundle's memory of the one that it belongs to.

use std::path::{Path, PathBuf};

use quorum::{Birth, Bootstrap, Lineage, NotEmpty, REPLICAS, replicas};
use wire::{BIRTH_FILE, NO_BIRTH_YET};
use writer::{Operation, Reply};

use crate::{ConnectError, Operator, Pending};

#[derive(Debug, thiserror::Error)]
pub enum BootstrapError {
    /// Try again. It is safe wherever the last try stopped.
    #[error("replica {0} does not answer")]
    Awaiting(u8),
    #[error(transparent)]
    NotEmpty(#[from] NotEmpty),
    #[error(
        "this bundle has founded the cluster {birth} already, and the replicas do not run on its stores. \
         Check that their disks are mounted. A new cluster needs new bundles, from `quorumwatch init`"
    )]
    KnowsBirth { birth: Birth },
    #[error(transparent)]
    Bundle(#[from] ConnectError),
}

impl Operator {
    /// Founds a cluster on five empty stores, or finds the one that an earlier call founded, if it has no
    /// channel yet. It needs the operator's bundle. The replicas serve a moment later.
    ///
    /// A bundle keeps its first birth and founds no second, which could only hide the real cluster.
    pub async fn bootstrap(&self) -> Result<Birth, BootstrapError> {
        let birth = self.found().await?;
        let path = path(&self.thread.bundle);
        if wire::read_text(&path).is_ok_and(|text| text.trim() == NO_BIRTH_YET) {
            remember(&path, birth);
        }
        Ok(birth)
    }

    /// The birth that the bundle names, which need not be the one that the replicas run on.
    pub fn known_birth(&self) -> Result<Option<Birth>, ConnectError> {
        recall(&path(&self.thread.bundle))
    }

    async fn found(&self) -> Result<Birth, BootstrapError> {
        let mut stores = Vec::with_capacity(REPLICAS);
        for replica in replicas() {
            let lineage = self.lineage(Operation::Lineage { replica }).await;
            stores.push(lineage.map_err(|_| BootstrapError::Awaiting(replica))?);
        }
        let next = Bootstrap::of(&std::array::from_fn(|replica| stores[replica]))?;
        if let Some(birth) = self.known_birth()?.filter(|known| next != Bootstrap::Born(*known)) {
            return Err(BootstrapError::KnowsBirth { birth });
        }
        match next {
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
    bundle.join(BIRTH_FILE)
}

pub(crate) fn recall(path: &Path) -> Result<Option<Birth>, ConnectError> {
    let unreadable = |cause: String| ConnectError::UnreadableBirth { path: path.to_owned(), cause };
    match wire::read_text(path) {
        Ok(text) if text.trim() == NO_BIRTH_YET => Ok(None),
        Ok(text) => text.trim().parse().map(Some).map_err(|cause: &str| unreadable(cause.to_owned())),
        Err(_) if matches!(path.try_exists(), Ok(false)) => Ok(None),
        Err(error) => Err(unreadable(error.cause)),
    }
}

/// A client that forgets is still safe: another birth has other keys, and an unused one frees no fee coin.
pub(crate) fn remember(path: &Path, birth: Birth) {
    if let Err(cause) = wire::write_private(path, &format!("{birth}\n")) {
        tracing::warn!(?path, %birth, %cause, "cannot remember the cluster's birth, so write it there");
    }
}
