//! A typed, async client for the part of Bitcoin Core's JSON-RPC that a channel monitor needs.
//!
//! Every call has a timeout. Calls that take a slice go out as JSON-RPC batches and answer in the
//! slice's order. No wallet and no transaction index is needed on the node.

mod client;
mod error;
mod fitness;
mod login;
mod patience;
mod rejection;
pub mod reply;
mod rpc;
mod unspent;

pub use client::Client;
pub use error::{Error, RpcError};
pub use fitness::Unfit;
pub use login::Login;
pub use rejection::{Rejection, RejectionKind};
pub use reply::{BlockRates, ChainInfo, Coin, Header, MempoolEntry, MempoolInfo, Scan, Spender, Tip};
pub use rpc::Rpc;
pub use unspent::Unspent;
