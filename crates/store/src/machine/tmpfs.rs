//! The witness's home: one file on a memory-backed file system.

use std::{
    fs::{File, OpenOptions},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{
    FolderLock, create_folder, create_whole, is_at, lock_folder, nearest,
    private::{make_private, require_untouched},
    read_if_present,
};
use crate::{Error, Result, error::Doing, medium::WitnessMemory};

/// `TMPFS_MAGIC` and `RAMFS_MAGIC` of statfs(2).
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(crate) struct Tmpfs {
    /// `None` while there is no room for the folder.
    lock: Option<FolderLock>,
    folder: PathBuf,
    path: PathBuf,
    file: Option<File>,
    boot_id: [u8; 16],
}

impl Tmpfs {
    pub fn open(folder: &Path) -> Result<Self> {
        let lock = match take_folder(folder) {
            Err(error) if error.is_no_room() => None,
            taken => Some(taken?),
        };
        let boot_id = read_boot_id().doing("read", Path::new(BOOT_ID))?;
        Ok(Self { lock, folder: folder.to_owned(), path: folder.join("witness"), file: None, boot_id })
    }
}

/// Refuses a witness folder that is on a disk, or would be once it is made.
pub fn require_in_memory(folder: &Path) -> Result<()> {
    if is_in_memory(folder)? { Ok(()) } else { Err(Error::WitnessOnDisk(folder.to_owned())) }
}

pub(super) fn is_in_memory(folder: &Path) -> Result<bool> {
    let file_system = rustix::fs::statfs(nearest(folder)).doing("inspect", folder)?;
    Ok(MEMORY_FILE_SYSTEMS.contains(&(file_system.f_type as u32)))
}

fn take_folder(folder: &Path) -> Result<FolderLock> {
    create_folder(folder)?;
    require_in_memory(folder)?;
    // A stranger's folder is not to be taken over. Once it is private, nobody can add anything after the check.
    require_untouched(folder)?;
    make_private(folder)?;
    require_untouched(folder)?;
    lock_folder(folder)
}

fn read_boot_id() -> io::Result<[u8; 16]> {
    let digits = std::fs::read_to_string(BOOT_ID)?.trim().replace('-', "");
    u128::from_str_radix(&digits, 16).map(u128::to_be_bytes).map_err(io::Error::other)
}

impl WitnessMemory for Tmpfs {
    fn boot_id(&self) -> [u8; 16] {
        self.boot_id
    }

    fn read(&mut self) -> Result<Option<Vec<u8>>> {
        read_if_present(&self.path)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        if self.lock.is_none() {
            self.lock = Some(take_folder(&self.folder)?);
        }
        let file = match &mut self.file {
            Some(file) => file,
            // Not truncated: a crash before the write must find the old witness.
            empty => {
                let opened = OpenOptions::new().write(true).create(true).truncate(false).open(&self.path);
                empty.insert(opened.doing("create", &self.path)?)
            }
        };
        file.write_all_at(bytes, 0).doing("write", &self.path)
    }

    fn restore(&mut self, bytes: &[u8]) -> Result<()> {
        let is_ours = self.file.as_ref().is_some_and(|file| is_at(file, &self.path));
        if is_ours && self.read()?.is_some_and(|found| found == bytes) {
            return Ok(());
        }
        if !self.lock.as_ref().is_some_and(|lock| is_at(&lock.0, &self.folder)) {
            self.lock = Some(take_folder(&self.folder)?);
        }
        // Until this succeeds, flushes go on writing to the old file, which vouches for nothing.
        self.file = Some(create_whole(&self.path, |file| file.write_all(bytes))?);
        tracing::warn!("{} had been removed or changed, and is written again", self.path.display());
        Ok(())
    }

    fn remove(&mut self) -> Result<()> {
        self.file = None;
        match std::fs::remove_file(&self.path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.doing("remove", &self.path),
        }
    }
}
