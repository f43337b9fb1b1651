//! The machine that a replica runs on: its process, its two disks and its memory-backed folder.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

use super::{marks::Mark, process::Process};

const STORE: &str = "store";
/// A replica can tell a copy of its witness from the file itself. A disk's image brings back that very file, so a
/// snapshot keeps it by a hard link, and a restore writes the old bytes into it.
const WITNESS_FILES: &str = "witness-files";
const WITNESS_BYTES: &str = "witness-bytes";

pub struct Machine {
    pub process: Process,
    pub disks: Disks,
    pub mark: Mark,
}

impl Machine {
    pub fn power_off(&mut self) -> Result<()> {
        self.process.kill();
        empty(&self.disks.witness)
    }

    /// A running replica is paused for the copy, which is what makes it the copy of one instant.
    pub fn snapshot(&mut self, store_only: bool) -> Result<()> {
        let was_paused = self.process.is_paused();
        self.process.pause()?;
        let copied = self.disks.snapshot(store_only).and_then(|()| self.mark.copy_to(&self.disks.snapshot));
        if !was_paused {
            self.process.resume()?;
        }
        copied
    }

    pub fn stopped_disks(&mut self) -> Result<&Disks> {
        ensure!(!self.process.is_alive(), "the replica must be killed before its disk is changed");
        Ok(&self.disks)
    }
}

#[derive(Clone)]
pub struct Disks {
    pub data: PathBuf,
    pub witness: PathBuf,
    pub durable_witness: PathBuf,
    /// Where the last copy is kept.
    pub snapshot: PathBuf,
}

impl Disks {
    pub fn snapshot(&self, store_only: bool) -> Result<()> {
        empty(&self.snapshot)?;
        copy(&self.data, &self.snapshot.join(STORE))?;
        if store_only || !self.durable_witness.exists() {
            return Ok(());
        }
        link(&self.durable_witness, &self.snapshot.join(WITNESS_FILES))?;
        copy(&self.durable_witness, &self.snapshot.join(WITNESS_BYTES))
    }

    pub fn restore(&self) -> Result<()> {
        ensure!(self.snapshot.exists(), "the replica has no snapshot to restore");
        self.wipe()?;
        if self.snapshot.join(WITNESS_FILES).exists() {
            empty(&self.durable_witness)?;
            link(&self.snapshot.join(WITNESS_FILES), &self.durable_witness)?;
            copy(&self.snapshot.join(WITNESS_BYTES), &self.durable_witness)?;
        }
        copy(&self.snapshot.join(STORE), &self.data)
    }

    pub fn wipe(&self) -> Result<()> {
        empty(&self.data)
    }
}

/// The space that a folder's files take on disk. Files may come and go meanwhile.
pub fn disk_bytes(folder: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let files = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

pub fn empty(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => fs::create_dir_all(folder),
    }
    .with_context(|| format!("emptying {}", folder.display()))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    mirror(from, to, |file, target| fs::copy(file, target).map(drop))
}

fn link(from: &Path, to: &Path) -> Result<()> {
    mirror(from, to, |file, target| fs::hard_link(file, target))
}

fn mirror(from: &Path, to: &Path, take: fn(&Path, &Path) -> io::Result<()>) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() { fs::create_dir_all(&target) } else { take(entry.path(), &target) }
            .with_context(|| format!("copying {}", entry.path().display()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_brings_back_exactly_the_snapshot_and_only_to_a_stopped_replica() {
        let root = tempfile::tempdir().unwrap();
        let at = |name| root.path().join(name);
        let process = Process::new("sleep".into(), vec!["60".into()], at("log"), 0);
        let mut machine = Machine {
            process,
            mark: Mark { folder: at("marks"), slot: 0 },
            disks: Disks {
                data: at("data"),
                witness: at("witness"),
                durable_witness: at("durable"),
                snapshot: at("copy"),
            },
        };
        fs::create_dir_all(at("data/log")).unwrap();
        fs::write(at("data/log/1"), "old").unwrap();
        machine.process.start().unwrap();
        machine.snapshot(false).unwrap();
        assert!(!machine.process.is_paused());
        fs::write(at("data/log/1"), "new").unwrap();
        fs::write(at("data/log/2"), "new").unwrap();
        assert!(machine.stopped_disks().is_err());
        machine.process.kill();
        machine.stopped_disks().unwrap().restore().unwrap();
        assert_eq!(fs::read_to_string(at("data/log/1")).unwrap(), "old");
        assert!(!at("data/log/2").exists());
    }
}
