//! Why a store does not open, or stops.

use std::{io, path::PathBuf};

/// After an error from an open store the process must end, unless the disk was only full: what it holds is no
/// longer known.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the folder {} is in use by another replica process", .0.display())]
    InUse(PathBuf),
    #[error("the folder {} was removed or replaced while the replica was running", .0.display())]
    Replaced(PathBuf),
    #[error("the data folder belongs to another cluster")]
    OtherCluster,
    #[error("the data folder belongs to replica {found}, and this is replica {expected}")]
    OtherReplica { found: u8, expected: u8 },
    #[error("the data folder has format version {0}, which needs a newer quorumwatch")]
    NewerFormat(u32),
    #[error(
        "the witness folder {} is on a disk, where a restore could bring back an old witness; \
         use a tmpfs folder, such as one under /run or /dev/shm",
        .0.display()
    )]
    WitnessOnDisk(PathBuf),
    /// Opening never returns this for old data: it sets the files aside and starts empty. If a check that it
    /// left for later fails, they are set aside then, and the next start is empty.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The bytes pass their checksums, so the other replicas may well hold the same. Nothing is set aside.
    #[error(
        "this release cannot read the store, and has left it as it was; run the release that wrote it ({0})"
    )]
    Unreadable(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("the store has stopped after an earlier failure: {0}")]
    Stopped(String),
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// The one failure after which the store may go on: nothing that was written before is in doubt.
    pub fn is_no_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

pub(crate) fn damaged<T>(what: impl Into<String>) -> Result<T> {
    Err(Error::Damaged(what.into()))
}

/// Says what was being done when the operating system refused.
pub(crate) trait Doing<T> {
    fn doing(self, verb: &str, path: &std::path::Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for std::result::Result<T, E> {
    fn doing(self, verb: &str, path: &std::path::Path) -> Result<T> {
        self.map_err(|cause| Error::Io { action: format!("{verb} {}", path.display()), cause: cause.into() })
    }
}

/// For failures that have no caller to tell. Unwinding one thread would leave the others answering.
pub(crate) fn end_process(error: &Error) -> ! {
    tracing::error!(%error, "the store failed, so the replica stops");
    std::process::exit(1)
}
