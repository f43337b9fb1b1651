//! Chosen orders of events, each played through five replicas and their writers in memory.

mod bench;
mod freezing;
mod rejoining;
mod updates;
mod writers;
