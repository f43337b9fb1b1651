//! LDK nodes on a local cluster, for the connector's tests and for the programs under `examples/`.
//!
//! In a [`world`], three nodes take turns on one thread, so a test can stop one at any message. Those of [`tcp`] run
//! freely, as real ones do.

pub mod backups;
pub mod by_hand;
pub mod chain;
pub mod closes;
pub mod crashes;
pub mod disk;
pub mod faults;
pub mod link;
pub mod local_cluster;
pub mod node;
pub mod old_cluster;
pub mod payments;
pub mod scene;
pub mod services;
pub mod signing;
pub mod twins;
pub mod world;

pub mod tcp {
    pub mod block_sync;
    pub mod node;
    pub mod storage;
}
