//! The folder in which a local cluster keeps its marks, and the two sides of the window for a scene of images.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use quorum::Trust;
use trace::REPLICAS;

use super::Cluster;

/// In a machine's snapshot.
const MARK: &str = "mark";

/// One slot's object, in a folder that all share.
pub struct Mark {
    pub folder: PathBuf,
    pub slot: u8,
}

impl Mark {
    /// Its replica must be paused or stopped.
    pub fn copy_to(&self, snapshot: &Path) -> Result<()> {
        self.copy(&self.folder, &snapshot.join(MARK))
    }

    fn copy(&self, from: &Path, to: &Path) -> Result<()> {
        fs::create_dir_all(to)?;
        let names = fs::read_dir(from).into_iter().flatten().flatten().map(|entry| entry.file_name());
        let mut own = names.filter(|name| name.to_string_lossy().ends_with(&format!("-{}", self.slot)));
        own.try_for_each(|name| fs::copy(from.join(&name), to.join(&name)).map(drop))
            .context("copying a mark")
    }
}

impl Cluster {
    /// Puts each stopped replica's mark back as it was at its snapshot, as if none had landed since. Nothing can
    /// then tell the images from the real disks.
    pub fn restore_marks(&self) -> Result<()> {
        for machine in &self.machines {
            let mut machine = machine.lock();
            if !machine.process.is_alive() {
                machine.mark.copy(&machine.disks.snapshot.join(MARK), &machine.mark.folder)?;
            }
        }
        Ok(())
    }

    /// Returns once each running replica has landed a mark that no earlier snapshot holds.
    pub fn await_marks(&self) -> Result<()> {
        let began = Instant::now();
        let has_marked = |replica: u8| {
            let waited = began.elapsed();
            let status =
                self.observer.status_of(replica).wait().ok().filter(|status| status.trust == Trust::Trusted);
            let age = status.and_then(|status| status.recovery.marks.confirmed_ms_ago);
            age.is_some_and(|ms| Duration::from_millis(ms + 1) < waited)
        };
        let runs = |replica: &u8| self.machines[usize::from(*replica)].lock().process.is_alive();
        self.site.wait_for(
            "marks to land",
            || self.crashes(),
            || (0..REPLICAS as u8).filter(runs).all(has_marked),
        )
    }
}
