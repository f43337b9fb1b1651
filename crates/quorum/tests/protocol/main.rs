//! Chosen orders of events, each played through five replicas and their writers in memory.

mod admission;
mod backlog;
mod batching;
mod bench;
mod births;
mod closing;
mod disks;
mod exclusion;
mod extremes;
mod fairness;
mod fences;
mod freezing;
mod hurried_closes;
mod listing;
mod mangled;
mod preimages;
mod receipts;
mod recording;
mod rejoining;
mod slowness;
mod stalls;
mod updates;
mod values;
mod vouchers;
mod writers;
