//! The folder of a command that needs one only while it runs.

use std::path::{Path, PathBuf};

use anyhow::Context;
use lab::Janitor;

pub struct Scratch {
    path: PathBuf,
    _janitor: Option<Janitor>,
}

impl Scratch {
    /// The folder that the user chose, which stays, or else a temporary one that goes however the process ends.
    pub fn or_temporary(chosen: Option<PathBuf>) -> anyhow::Result<Self> {
        if let Some(path) = chosen {
            std::fs::create_dir_all(&path).with_context(|| format!("creating {}", path.display()))?;
            return Ok(Self { path, _janitor: None });
        }
        let path = tempfile::Builder::new().prefix("quorumwatch-").tempdir()?.keep();
        Ok(Self { _janitor: Some(Janitor::start(&[&path])?), path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}
