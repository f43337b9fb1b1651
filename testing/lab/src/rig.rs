//! What the player needs of the replicas that it started, be they a cluster or a pool.

use anyhow::Result;
use trace::{Op, record::Usage};

pub trait Rig: Send + Sync {
    /// Makes one of a trace's faults, and returns once it is in effect.
    fn strike(&self, fault: &Op) -> Result<Struck>;

    /// What each replica has used so far, over all of its lives.
    fn usages(&self) -> Vec<Usage>;

    /// A sentence for each time that a process ended without being told to.
    fn crashes(&self) -> Vec<String>;

    /// Ends every process and removes the folders, even while other threads still hold this.
    fn stop(&self);
}

#[derive(Default)]
pub struct Struck {
    /// In a pool, the one that a replica's fault struck.
    pub process: Option<u32>,
    /// The fault as each cell met it.
    pub in_cells: Vec<(u8, Op)>,
}
