//! Plays a trace against a cluster, and leaves the record that the checker judges.
//!
//! ```text
//! feed + planner ──▶ dispatcher ──▶ traffic ──▶ audit ──▶ client.jsonl
//!       ▲                ├──▶ miner                │
//!       │                └──▶ faults               │
//!       └──────────── room in the window ──────────┘
//! ```

mod audit;
mod catch_up;
mod chain_record;
mod clock;
mod conductor;
mod dispatch;
mod dues;
mod faults;
mod feed;
mod holdings;
mod miner;
mod moves;
mod news;
mod node_bundles;
mod nodes;
mod planner;
mod run;
mod sampler;
mod script;
mod session;
mod settle;
mod stage;
mod stages;
mod traffic;
mod venue;
mod window;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
pub use news::{News, Pulse};
use trace::{Report, record::Recorder};

use self::{script::Script, venue::Venue};
use crate::Rig;

pub enum Target {
    /// A fresh cluster or pool on this machine, run from this `quorumwatch` program.
    Local { binary: PathBuf, keep: bool },
    /// A running cluster on the simulated chain: its node's bundle, or a cluster file in or beside that.
    Running(PathBuf),
}

pub struct ReplayOptions {
    pub trace: PathBuf,
    pub out: PathBuf,
    pub target: Target,
    /// After the trace, end every fault and mine until every claim is resolved.
    pub settle: bool,
    /// The memory for requests that are prepared, in flight, or waiting to be checked.
    pub window_bytes: usize,
    /// After the last event, how long to wait with nothing finishing before giving up on the rest.
    pub patience: Duration,
    /// Once all is prepared, start the clock only when a line comes on standard input.
    pub hold: bool,
}

impl ReplayOptions {
    pub const DEFAULT_WINDOW_MIB: u32 = 1024;
    pub const DEFAULT_PATIENCE_S: u32 = 15;

    pub fn new(trace: PathBuf, out: PathBuf, target: Target) -> Self {
        let window_bytes = (Self::DEFAULT_WINDOW_MIB as usize) << 20;
        let patience = Duration::from_secs(Self::DEFAULT_PATIENCE_S.into());
        Self { trace, out, target, settle: false, window_bytes, patience, hold: false }
    }
}

/// A trace that has been read, and a cluster that is ready for it.
pub struct Replay {
    options: ReplayOptions,
    script: Script,
    recorder: Recorder,
    venue: Venue,
}

impl Replay {
    pub fn prepare(options: ReplayOptions) -> Result<Self> {
        let script = Script::read(&options.trace)?;
        let venue = Venue::reach(&options, &script)?;
        let recorder = Recorder::create(&options.out)?;
        // If this run fails, an earlier one's verdict must not pass for its own.
        for stale in ["report.json", "report.html"] {
            let _ = std::fs::remove_file(options.out.join(stale));
        }
        Ok(Self { options, script, recorder, venue })
    }

    /// The local cluster or pool, for a signal handler to stop.
    pub fn cluster(&self) -> Option<Arc<dyn Rig>> {
        self.venue.cluster.clone()
    }

    /// Plays the trace, stops a local cluster, and judges the record.
    pub fn play(self, news: impl Fn(News) + Send + Sync + 'static) -> Result<Report> {
        let played = run::play(&self.options, self.script, self.recorder, &self.venue, Box::new(news));
        if let Some(cluster) = &self.venue.cluster {
            cluster.stop();
        }
        played?;
        Ok(trace::judge(&self.options.out)?)
    }
}
