//! Five replicas with real sockets, TLS and files, in this process.

mod bad_input;
mod callers;
mod cluster;
mod connections;
mod crowds;
mod disks;
mod folders;
mod moves;
mod releases;
mod rights;
mod updates;
mod upgrades;
mod values;
