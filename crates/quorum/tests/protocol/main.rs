//! Chosen orders of events, each played through five replicas and their writers in memory.

mod backlog;
mod batching;
mod bench;
mod births;
mod closing;
mod freezing;
mod listing;
mod mangled;
mod preimages;
mod receipts;
mod recording;
mod rejoining;
mod updates;
mod writers;
