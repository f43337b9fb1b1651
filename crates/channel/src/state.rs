//! A channel as of one update.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChannelId, ChannelParams, CounterpartyCommitment, Digest, Direction, HolderCommitment, PaymentHash,
    Revocations,
};

/// A function of the channel's updates alone, so replicas that hold the same digest hold the same state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChannelState {
    pub id: ChannelId,
    pub seq: u64,
    /// The digest of update `seq`.
    pub digest: Digest,
    /// The digest of the update before it.
    pub previous: Digest,
    pub params: Arc<ChannelParams>,
    /// Absent only while a channel that the holder funds waits for the counterparty's first signature.
    pub holder: Option<Arc<HolderCommitment>>,
    /// Every version of every commitment of theirs that no update has revoked, oldest first.
    pub counterparty: Vec<Arc<CounterpartyCommitment>>,
    pub revocations: Revocations,
}

/// What a penalty needs to know of an HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PastHtlc {
    pub direction: Direction,
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
}

/// The HTLCs that first appeared in the counterparty's commitment `number`, by update `seq`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HistoryRow {
    pub number: u64,
    pub seq: u64,
    pub htlcs: Vec<PastHtlc>,
}
