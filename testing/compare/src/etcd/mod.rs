//! etcd: five Raft members, with a client that finds a new leader as fast as one can.

mod api;
mod server;
mod store;

pub use server::start;
pub use store::Etcd;
