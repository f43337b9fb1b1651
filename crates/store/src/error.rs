//! Why a store does not open, or stops.

use std::{
    io,
    path::{Path, PathBuf},
};

/// After an error from an open store the process must end, unless it [is passing](Self::is_passing): what the store
/// holds is no longer known.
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
        "this store's cluster was BEHIND when it last ran, so it is left as it was; end that under release 0.4.0 \
         before the upgrade, or if the cluster serves again, start this replica on an empty folder"
    )]
    OpenSetback,
    #[error(
        "the witness folder {} is on a disk, where a restore could bring back an old witness; \
         use a tmpfs folder, such as one under /run or /dev/shm",
        .0.display()
    )]
    WitnessOnDisk(PathBuf),
    #[error(
        "the durable witness's folder {folder} is {1}, where it cannot expose a restored store; \
         set this replica's durable_witness to a folder on another disk, which is never backed up",
        folder = .0.display()
    )]
    WitnessMisplaced(PathBuf, &'static str),
    #[error("the durable witness has failed: {0}")]
    WitnessFailed(String),
    /// Only for the witness in memory, which can go without a loss.
    #[error("{} is a link or belongs to another user; remove it, or run the replica as that user", .0.display())]
    Foreign(PathBuf),
    #[error(
        "{} belongs to user {owner}, and this is user {user}; run the replica as its owner, or `chown -R` it",
        path.display()
    )]
    OtherOwner { path: PathBuf, owner: u32, user: u32 },
    #[error("{} is shared by the whole host; name a folder of the replica's own under it", .0.display())]
    Shared(PathBuf),
    /// Bytes were read and fail their check, or a file or a sector is gone. Opening never returns this for old
    /// data: it keeps what it can, and the store counts as lost.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The bytes pass their checksums, so the other replicas may well hold the same. Nothing is set aside.
    #[error(
        "this release cannot read the store, and has left it as it was; run the release that wrote it ({0})"
    )]
    Unreadable(String),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    /// It says nothing of what the file holds.
    #[error("cannot read {} just now: {cause}", path.display())]
    ReadFailed { path: PathBuf, cause: io::Error },
    #[error("the data folder is read-only")]
    ReadOnly,
    #[error("the store has stopped after an earlier failure: {0}")]
    Stopped(String),
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    /// The failures after which the store may go on and try again: nothing that was written before is in doubt.
    pub fn is_passing(&self) -> bool {
        self.is_no_room() || matches!(self, Self::ReadFailed { .. } | Self::WitnessFailed(_) | Self::ReadOnly)
    }

    /// Whether a chore that meets it cannot simply be put off.
    pub(crate) fn is_fatal(&self) -> bool {
        !self.is_passing() && !matches!(self, Self::Damaged(_))
    }

    pub fn is_no_room(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_no_room(cause))
    }
}

pub(crate) fn is_no_room(cause: &io::Error) -> bool {
    matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn damaged<T>(what: impl Into<String>) -> Result<T> {
    Err(Error::Damaged(what.into()))
}

/// Says what was being done when the operating system refused.
pub(crate) trait Doing<T> {
    fn doing(self, verb: &str, path: &Path) -> Result<T>;
    fn reading(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for std::result::Result<T, E> {
    fn doing(self, verb: &str, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io {
            action: format!("{verb} {}", shown(path).display()),
            cause: cause.into(),
        })
    }

    fn reading(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::ReadFailed { path: shown(path), cause: cause.into() })
    }
}

/// A path through an open folder, as an operator would know it.
pub(crate) fn shown(path: &Path) -> PathBuf {
    // With a slash at its end, a link is followed and cannot be read.
    let path = path.components().as_path();
    let descriptor = path.ancestors().find(|folder| folder.parent() == Some(Path::new("/proc/self/fd")));
    let resolved =
        descriptor.and_then(|link| Some(link.read_link().ok()?.join(path.strip_prefix(link).ok()?)));
    resolved.unwrap_or_else(|| path.to_owned())
}

/// For failures that have no caller to tell. Unwinding one thread would leave the others answering.
pub(crate) fn end_process(error: &Error) -> ! {
    tracing::error!(%error, "the store failed, so the replica stops");
    // Another thread writes the log, and gets a moment for that line. Nothing more is flushed by this one.
    std::thread::sleep(std::time::Duration::from_millis(100));
    std::process::exit(1)
}
