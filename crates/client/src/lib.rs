//! The library through which a Lightning node or an operator uses a quorumwatch cluster.
//!
//! A node connects a [`Writer`], and an operator's tool an [`Operator`]. Its I/O runs on the
//! library's threads, and needs no particular async runtime, or any. A call queues its request at once and returns a
//! [`Pending`] result, to be awaited, [waited for](Pending::wait) or [polled](Pending::try_take).
//!
//! ```no_run
//! use quorumwatch_client::{ChannelId, ClientConfig, Error, Step, Writer};
//!
//! # async fn example(channel: ChannelId, step: Step) -> Result<(), Box<dyn std::error::Error>> {
//! let writer = Writer::connect(&ClientConfig::load("cluster/node".as_ref())?).await?;
//! let saved = loop {
//!     match writer.update(channel, step.clone()).await {
//!         Err(Error::Unknown) => continue,
//!         outcome => break outcome?,
//!     }
//! };
//! // A majority has flushed the step, so these may go to the peer.
//! let (secret, signatures) = (saved.secret, saved.signatures);
//! # Ok(())
//! # }
//! ```

mod backup;
mod birth;
mod connecting;
mod crew;
mod driver;
mod error;
mod events;
mod inbox;
mod insist;
mod operator;
mod pending;
mod streams;
mod tenure;
mod thread;
mod troubles;
mod writer;

pub use ::writer::Tidings;
pub use ::writer::{Order, Saved, Stage, StageWaits, Statement, Succession, Values, View};
pub use backup::{Backup, BackupError, BackupState, FILE_PREFIX as BACKUP_PREFIX, MAX_PEER_BYTES, Origin};
pub use birth::BootstrapError;
pub use channel::{ChannelId, ChannelName, Closing, Invalid, NodeId, Revocation, Step};
pub use connecting::Connecting;
pub use error::{ConnectError, Error};
pub use events::Events;
pub use insist::{insist, insist_but_for};
pub use operator::{Frozen, Operator};
pub use pending::Pending;
pub use policy::{Limits, OverLimit, Undefended};
pub use quorum::{
    BASE_VALUE_QUOTA, Birth, Channel, Cover, Decision, Doubt, Fact, FailedHtlc, Label, Lives, MAJORITY,
    MAX_VALUE_BYTES, MAX_VALUES, NodeReport, OnChain, Refusal, ShortChannelId, SignError, Status, Trust,
    UnclaimedHtlc, VALUE_RESERVE_BYTES, ValueId, Verdict,
};
pub use tenure::Tenure;
pub use wire::ClientConfig;
pub use writer::{ChannelKeys, Writer};

/// Something that a node should know. It may be told more than once.
pub type Event = quorum::Event<ChannelId>;
/// One line of a list of channels.
pub type ChannelBrief = quorum::ChannelBrief<ChannelId>;
