//! The quorumwatch server: sockets, threads and a disk around one [`consensus::Replica`].
//!
//! An update wakes two threads in a row. The I/O thread reads a batch of frames and feeds them to the machine,
//! and the store's flusher writes the answer to the socket itself. Signature work runs beside the flush, on
//! workers that also answer for themselves.
//!
//! Only the nodes' writers are on that thread. Peers, operators and the clock have another, so no freeze or look
//! waits for a read of updates.

mod bundle_check;
mod courier;
mod disk;
mod dispatch;
mod event_loop;
mod fair_queue;
mod handle;
mod lanes;
mod machine_load;
mod marker;
pub mod metrics;
mod moves;
mod network;
mod node_names;
mod own_cores;
mod right_of_way;
mod routes;
mod server;
mod settings;
mod step;
mod successors;
mod watcher;
mod workers;

pub use bundle_check::{Unfit, check_host};
pub use handle::Handle;
pub use moves::Ousted;
pub use server::{Error, Server, run, store_config};
pub use watcher::{RpcNode, log_milestone};
