//! LDK's signer traits over a quorumwatch cluster. The node holds no channel key.
//!
//! A [`Guard`] is the node's `SignerProvider`. Its signers answer "later" while the cluster saves a step,
//! and [`Guard::process`] resumes the channels whose answers have come.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use lightning::{ln::channelmanager::AChannelManager, util::persist::KVStoreSync};
//! use quorumwatch_ldk::{ClientConfig, Guard, Notice};
//!
//! # async fn example(
//! #     store: Arc<dyn KVStoreSync + Send + Sync>,
//! #     manager: impl AChannelManager,
//! # ) -> Result<(), Box<dyn std::error::Error>> {
//! let guard = Arc::new(Guard::connect(&ClientConfig::load("cluster/node".as_ref())?, store)?);
//! // Build or read the `ChannelManager` and the monitors with `guard` as their signer provider. Then:
//! loop {
//!     for notice in guard.process(&manager) {
//!         if let Notice::Fenced | Notice::Behind { .. } = notice {
//!             return Err(notice.to_string().into());
//!         }
//!     }
//!     guard.get_update_future().await;
//! }
//! # }
//! ```

mod behind;
mod claimed;
mod cluster;
mod contested;
mod convert;
mod desk;
mod facts;
mod guard;
mod inbound;
mod keys;
mod ledger;
mod news;
mod node_store;
mod outbox;
mod recovery;
mod resume;
#[cfg(test)]
mod samples;
mod signer;
mod worker;

pub use claimed::PREIMAGE_NAMESPACE;
pub use client::ClientConfig;
pub use guard::Guard;
pub use news::Notice;
pub use outbox::NAMESPACE;
pub use resume::StartError;
pub use signer::GuardedSigner;
