//! Proof that the cluster once saved more than it holds, and what the replicas keep of it.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, ChannelState, Digest, Revocation};
use signer::{Receipt, Signer};

use crate::{Lives, MAJORITY, ReplicaSet, Vector};

/// Checking this many secrets keeps the replica's thread for about 150 µs.
pub(crate) const MAX_PROOFS: usize = 32;

/// Something that exists only once an update is saved, and that any replica can check from the seed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    Receipt {
        channel: ChannelName,
        seq: u64,
        digest: Digest,
        receipt: Receipt,
    },
    /// One of our own per-commitment secrets, as a peer shows it in `channel_reestablish`.
    Secret {
        channel: ChannelName,
        revocation: Revocation,
    },
}

/// What the cluster makes of a secret that a peer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The secret is ours, and the cluster holds a later commitment than the one that it revokes.
    Current,
    /// It is not our secret for that commitment, so it proves nothing.
    NotOurs,
    /// The cluster has lost updates. It has kept the proof, and will not publish its commitment.
    Behind,
}

/// How far a channel is proven to have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proven {
    pub saved_count: u64,
    /// Our commitments below this number are revoked.
    pub revoked_count: u64,
}

/// One occasion on which three trusted replicas lacked a proven state. While it is open, none of our commitments is
/// published, on any channel, since stores that lost one channel's updates have probably lost others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Setback {
    /// Counts the cluster's setbacks, from 1.
    pub number: u32,
    pub channel: ChannelName,
    pub proven: Proven,
    /// The replicas that have since started on a store with that state, and so on one from before the loss.
    pub returned: ReplicaSet,
    /// The replicas that have copied everything from three such stores.
    pub recovered: ReplicaSet,
    /// The replicas' lives when the operator accepted the loss.
    pub accepted_under: Option<Lives>,
}

impl Proof {
    pub(crate) fn claim(&self) -> (ChannelName, Proven) {
        match *self {
            Self::Receipt { channel, seq, .. } => {
                (channel, Proven { saved_count: seq.saturating_add(1), revoked_count: 0 })
            }
            Self::Secret { channel, revocation } => {
                (channel, Proven { saved_count: 0, revoked_count: revocation.number.saturating_add(1) })
            }
        }
    }

    pub(crate) fn is_genuine(&self, signer: &Signer) -> bool {
        match self {
            Self::Receipt { digest, receipt, .. } => signer.receipt(digest) == *receipt,
            Self::Secret { channel, revocation } => signer.is_own_revocation(*channel, revocation),
        }
    }
}

impl Proven {
    pub fn merged(self, other: Self) -> Self {
        Self {
            saved_count: self.saved_count.max(other.saved_count),
            revoked_count: self.revoked_count.max(other.revoked_count),
        }
    }

    pub fn is_reached_by(self, state: Option<&ChannelState>) -> bool {
        self.saved_count <= state.map_or(0, |state| state.seq.saturating_add(1))
            && (self.revoked_count == 0
                || Some(self.revoked_count) <= state.and_then(ChannelState::holder_number))
    }
}

impl Setback {
    pub fn is_open(&self) -> bool {
        self.recovered.len() < MAJORITY && self.accepted_under.is_none()
    }

    /// Whether a proof that comes under this vector is of the same loss. A further one needs three stores to change.
    /// Otherwise each peer that reconnects late could stop all closes again.
    pub(crate) fn explains(&self, vector: &Vector) -> bool {
        self.is_open()
            || self.accepted_under.is_some_and(|lives| lives.shared_with(vector.into()) >= MAJORITY)
    }

    /// Replicas that find the same loss may do so by different proofs. Any one will do, if all pick the same.
    pub(crate) fn merged(self, other: Self) -> Self {
        let rank = |one: &Self| (one.number, one.channel, one.proven.saved_count, one.proven.revoked_count);
        let higher = if rank(&other) > rank(&self) { other } else { self };
        if self.number != other.number {
            return higher;
        }
        Self {
            returned: self.returned.iter().chain(other.returned.iter()).collect(),
            recovered: self.recovered.iter().chain(other.recovered.iter()).collect(),
            accepted_under: self.accepted_under.max(other.accepted_under),
            ..higher
        }
    }
}
