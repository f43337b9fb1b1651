//! A simulated Bitcoin chain, with one mempool or one for each node.
//!
//! [`Chain`] holds the rules. It does no I/O, reads no clock and is deterministic. [`serve`] puts
//! it behind Bitcoin Core's JSON-RPC and records every submission and block, and [`Control`] makes
//! the calls that only a simulator has, such as mining.

mod admission;
mod candidate;
mod chain;
mod cluster;
mod control;
mod eviction;
mod ledger;
mod mempool;
mod mining;
mod node;
mod record;
mod relay;
mod replacement;
mod server;
mod standard;

pub use chain::{BadReorg, Chain, Reorg, START_HEIGHT};
pub use control::Control;
pub use mining::BlockRates;
pub use node::{Node, Place};
pub use record::{Event, Page};
pub use server::{serve, serve_nodes};
pub use trace::{NodeChange, NodeSettings};
