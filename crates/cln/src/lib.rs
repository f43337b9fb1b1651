//! Guards the new channels of an unmodified Core Lightning. See docs/cln.md.
//!
//! One program plays every part, and knows which by how it is started:
//!
//! - the [`signer`] stands before the stock `hsmd`, and is the cluster's writer;
//! - a [`tap`] hands the sockets of a channel's daemon to the signer, and becomes the stock daemon;
//! - the [`plugin`] passes `lightningd`'s hooks on to the signer.
//!
//! [`protocol`] reads and writes the messages, and [`rules`] decides. Neither does any I/O.

#![deny(clippy::print_stderr)]

pub mod commands;
pub mod folder;
pub mod plugin;
pub mod protocol;
pub mod release;
pub mod rules;
pub mod secret;
pub mod signer;
pub mod socket;
pub mod stock;
pub mod tap;

/// Writes a line to standard error. That may be a terminal which has been closed, where `eprintln!` would panic.
pub fn say(line: impl std::fmt::Display) {
    use std::io::Write;
    _ = writeln!(std::io::stderr(), "quorumwatch-cln: {line}");
}
