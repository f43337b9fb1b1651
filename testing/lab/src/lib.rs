//! A whole quorumwatch cluster or pool on one machine, and the player that runs traces against a cluster.
//!
//! ```no_run
//! use quorumwatch_lab::{Cluster, ClusterOptions};
//!
//! let folder = tempfile::tempdir()?;
//! let cluster = Cluster::start(&ClusterOptions::new("target/release/quorumwatch", folder.path()))?;
//! let writer = client::Writer::connect_blocking(&cluster.node()?)?;
//! cluster.apply(&trace::Op::Kill { replica: 3 })?;
//! cluster.chain().mine(1)?;
//! # anyhow::Ok(())
//! ```

mod cluster;
mod play;
mod pool;
mod rig;
mod wallet;

pub use cluster::{Cluster, ClusterOptions, Janitor, Ports, Process, fee_script, is_ready};
pub use play::{News, Pulse, Replay, ReplayOptions, Target};
pub use rig::{Rig, Struck};
pub use wallet::top_up;

use std::time::{Duration, Instant};

/// Asks until the answer is yes or the patience runs out, and returns the last answer.
fn poll_until(patience: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    let started = Instant::now();
    while !is_done() {
        if started.elapsed() > patience {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}
