//! quorumwatch's turn, through its own `replay` command.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::options::Run;
use crate::results::Measurement;

pub struct Replay<'a> {
    program: PathBuf,
    options: &'a Run,
}

impl<'a> Replay<'a> {
    pub fn new(options: &'a Run) -> Result<Self> {
        let beside_us = std::env::current_exe()?.with_file_name("quorumwatch");
        Ok(Self { program: options.quorumwatch.clone().unwrap_or(beside_us), options })
    }

    pub fn version(&self) -> Result<String> {
        let output = Command::new(&self.program).arg("--version").output();
        let output =
            output.with_context(|| format!("cannot run {}: see --quorumwatch", self.program.display()))?;
        Ok(String::from_utf8_lossy(&output.stdout).trim().trim_start_matches("quorumwatch ").into())
    }

    /// Fails if the run broke any promise. Only such a run's raw record is kept.
    pub fn play(&self, trace: &Path) -> Result<Measurement> {
        let record = tempfile::Builder::new().prefix("replay-").tempdir_in(&self.options.out)?;
        let mut command = Command::new(&self.program);
        command.arg("replay").arg(trace).arg("--out").arg(record.path());
        if let Some(cluster) = &self.options.cluster {
            command.arg("--cluster").arg(cluster);
        }
        let output = command.output()?;
        ensure!(
            output.status.success(),
            "replay failed, and left its record in {}:\n{}{}",
            record.keep().display(),
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr),
        );
        let report: trace::Report =
            serde_json::from_slice(&std::fs::read(record.path().join("report.json"))?)?;
        Ok(Measurement {
            offered: report.updates.offered,
            saved: report.updates.saved,
            wait_ms: report.wait_ms,
        })
    }
}
