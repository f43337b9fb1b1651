//! The data folder that was locked at the start, whatever its name has come to mean since.

use std::{
    fs::File,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use super::{is_at, reading, sync_folder};
use crate::{Error, Result, error::Doing};

/// Any one of these shows that the disk answers.
const ALWAYS_THERE: [&str; 3] = ["identity", "log/000000", "records/current"];

pub(super) struct Root {
    handle: File,
    name: PathBuf,
    /// Where tables are opened, if this folder must not be written or was read-only at the start.
    pub stand_in: Option<PathBuf>,
}

impl Root {
    pub fn new(folder: &File, name: &Path, stand_in: Option<PathBuf>) -> Result<Self> {
        Ok(Self { handle: folder.try_clone().doing("open", name)?, name: name.to_owned(), stand_in })
    }

    /// Makes what the last process renamed durable, before this one relies on it.
    pub fn settle(&self, folder: &Path) -> Result<()> {
        if self.stand_in.is_some() { Ok(()) } else { sync_folder(folder) }
    }

    /// A path that no rename or mount can lead to another disk. Everything is written through these, and the
    /// engine knows no other. It is valid for as long as this root lives.
    pub fn pinned(&self, within: impl AsRef<Path>) -> PathBuf {
        Path::new("/proc/self/fd").join(self.handle.as_raw_fd().to_string()).join(within)
    }

    /// The path by which the next start will look for a file, and so the one to verify.
    pub fn named(&self, within: impl AsRef<Path>) -> PathBuf {
        self.name.join(within)
    }

    /// Fails once the name no longer leads here.
    pub fn check_in_place(&self) -> Result<()> {
        if is_at(&self.handle, &self.name) { Ok(()) } else { Err(Error::Replaced(self.name.clone())) }
    }

    pub fn is_readable(&self) -> bool {
        ALWAYS_THERE.iter().any(|file| reading::first_block_is_readable(&self.pinned(file)))
    }
}
