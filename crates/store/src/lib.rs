//! A replica's disk: a log of changes, checkpoints of the image they make, the history of HTLCs, values, and the
//! witnesses that tell a current disk from an old copy.
//!
//! [`open`] gives a [`Store`], which starts no threads and reads no clock. A server hands it to a
//! [`Flusher`], which does. With the `sim` feature, `sim::Machine` runs the same store on a fake disk.

mod backlog;
mod checkpoint;
mod chores;
mod durable_witness;
mod entry;
mod error;
mod export;
mod flush_time;
mod flusher;
mod frame;
mod frame_copy;
mod health;
mod history;
mod holdings;
mod identity;
mod log;
mod machine;
mod medium;
mod missing;
mod parallel;
mod reclaim;
mod recovery;
mod replay;
mod rows;
mod scrub;
mod sealed;
mod segments;
#[cfg(feature = "sim")]
pub mod sim;
mod spacing;
mod store;
mod stored_history;
mod survivor;
mod testimony;
mod trail;
mod upkeep;
mod values;
mod witness;
mod witnesses;

use std::{path::PathBuf, sync::Arc};

pub use durable_witness::UnreachedWitness;
pub use error::{Error, Result};
pub use export::Export;
pub use flusher::{FlushReport, Flusher};
pub use health::Lag;
pub use history::HistoryReader;
pub use identity::{FORMAT_VERSION, Owner};
pub use machine::{
    doubt_about_place, holds_a_store, require_in_memory, require_stores_user, require_well_placed,
    require_writable,
};
pub use recovery::Opened;
pub use store::{Sizes, Store};
pub use survivor::Survivor;
pub use upkeep::{Chore, Upkeep};
pub use witnesses::AfterReboot;

#[derive(Clone, Debug)]
pub struct Config {
    /// Created if it is missing.
    pub data: PathBuf,
    /// This replica's own folder on a tmpfs. Created if it is missing.
    pub witness: PathBuf,
    /// Its own folder on a device that is never backed up. Created if it is missing.
    pub durable_witness: PathBuf,
    /// Whether that device must be another than the store's.
    pub needs_second_device: bool,
    pub after_reboot: AfterReboot,
    pub owner: Owner,
    pub sizes: Sizes,
}

/// Locks the folders, verifies and loads the data, and flushes anything that may not have been. After an error
/// that [is passing](Error::is_passing), it may be called again.
pub fn open(config: &Config) -> Result<Opened> {
    let mut opened = open_unflushed(config)?;
    opened.store.try_first_flush().map(|()| opened)
}

/// Leaves the first flush to a [`Flusher`], so that a replica whose durable witness hangs still starts, and punishes.
pub fn open_unflushed(config: &Config) -> Result<Opened> {
    let disk: Arc<dyn medium::Disk> =
        Arc::new(machine::Folder::open_beside(&config.data, Some(&config.witness))?);
    let memory = Box::new(machine::Tmpfs::open(&config.witness)?);
    let folder = Box::new(machine::DurableFolder::new(config));
    // A store that exists may have cheats to punish, which takes no witness.
    let (refusal, doubt) = (folder.refusal(), folder.doubt());
    let alert = doubt.as_ref().map(Error::to_string);
    if let Some(refusal) = refusal.or(doubt)
        && disk.read_identity()?.is_none()
    {
        return Err(refusal);
    }
    let opened = recovery::open(
        disk,
        (memory, folder, config.after_reboot),
        config.owner,
        config.sizes,
        rand::random(),
    )?;
    if let Some(alert) = alert {
        tracing::error!("{alert}");
        _ = opened.store.upkeep().health.witness_doubt.set(alert);
    }
    Ok(opened)
}
