//! Equal shares of the processors and the disk. Without them, one cell's updates starve another's closes, whose
//! threads have a low priority.

use std::{fs, path::Path};

use anyhow::{Context, Result};

use super::Id;

/// `parent` is a version 2 group that has been delegated to the agent, and holds no process itself.
pub(super) fn enter(parent: &Path, replica: &Id, pid: u32) -> Result<()> {
    let own = parent.join(replica.to_string());
    let enter = || {
        fs::create_dir_all(&own)?;
        fs::write(own.join("cgroup.procs"), pid.to_string())?;
        ["+cpu", "+io"]
            .into_iter()
            .try_for_each(|part| fs::write(parent.join("cgroup.subtree_control"), part))
    };
    enter().with_context(|| format!("it runs without its own share, in {}", own.display()))
}

pub(super) fn remove(parent: &Path, replica: &Id) {
    _ = fs::remove_dir(parent.join(replica.to_string()));
}
