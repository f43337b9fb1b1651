//! What the checker found: the contents of `report.json`.

use serde::{Deserialize, Serialize};

use crate::record::Usage;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub updates: Updates,
    pub wait_ms: Waits,
    pub closes: Closes,
    pub cheats: Cheats,
    pub catch_up_ms_max: f64,
    pub replicas: Vec<Usage>,
    /// Empty exactly when nothing was broken.
    pub violations: Vec<String>,
    pub verdicts: Vec<Verdict>,
    pub notes: Vec<String>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Updates {
    pub offered: u64,
    pub saved: u64,
    pub refused_closing: u64,
    pub unfinished: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Closes {
    pub asked: u64,
    pub frozen: u64,
    pub confirmed: u64,
    pub unasked: u64,
    pub freeze_ms_max: f64,
    pub blocks_max: u32,
    pub fees_sat: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cheats {
    pub confirmed: u64,
    pub punished: u64,
    pub blocks_max: u32,
    pub unclaimed_sat: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub promise: String,
    pub status: Status,
    /// What was looked at.
    pub evidence: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Kept,
    Broken,
    /// Nothing in the run put it to the test.
    Untested,
}

/// The summary for a terminal.
impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.verdicts.iter().try_for_each(|verdict| writeln!(f, "{:?} {}", verdict.status, verdict.promise))
    }
}
