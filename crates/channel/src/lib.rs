//! Channel parameters, updates, commitments and their validation. Nothing here holds a key of ours.
//!
//! The *holder* is the node that the cluster guards, and the *counterparty* is its peer.
//! Commitment numbers count up from 0.

mod bytes;
mod commitment;
mod invalid;
mod params;
mod revocations;
mod state;
mod update;

pub use bytes::{ChannelId, Digest, PaymentHash, Point, Preimage, Secret, Signature};
pub use commitment::{
    Commitment, CommitmentSignatures, CounterpartyCommitment, Direction, HolderCommitment, Htlc, MAX_HTLCS,
};
pub use invalid::Invalid;
pub use params::{Basepoints, ChannelParams, Funding, Party};
pub use revocations::{Revocation, Revocations};
pub use state::{ChannelState, HistoryRow, PastHtlc};
pub use update::{Step, Update};
