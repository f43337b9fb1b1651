//! Proof that the cluster once saved more than it holds, and what the replicas keep of it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, ChannelState, Digest, Revocation};
use signer::{Receipt, Signer};

use crate::{Channel, Lives};

/// Time for a node to connect, and for its peers to. A block takes ten times as long.
pub const PROOF_WAIT: std::time::Duration = std::time::Duration::from_secs(60);
/// Checking this many secrets keeps the replica's thread for about 150 µs.
pub const MAX_PROOFS: usize = 32;

/// Something that exists only once three replicas have accepted an update, and that any replica can check from the seed.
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

/// How far a channel has come. Its order serves only for sorting.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Proven {
    pub saved_count: u64,
    /// Our commitments below this number are revoked.
    pub revoked_count: u64,
}

/// A proof of more than three trusted replicas had ever accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    pub channel: ChannelName,
    pub proven: Proven,
    /// The replicas' lives at the time, which tell the stores that were in service from those that they stood in for.
    pub lives: Lives,
}

/// What a store knows of a [`Loss`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Tripwire {
    #[default]
    Clear,
    /// This store is lost for good.
    Tripped(Loss),
    /// Only releases up to 0.6.0 wrote this, on real disks that took the place of stores which had tripped.
    Heard(Loss),
}

impl Proof {
    pub fn claim(&self) -> (ChannelName, Proven) {
        match *self {
            Self::Receipt { channel, seq, .. } => {
                (channel, Proven { saved_count: seq.saturating_add(1), revoked_count: 0 })
            }
            Self::Secret { channel, revocation } => {
                (channel, Proven { saved_count: 0, revoked_count: revocation.number.saturating_add(1) })
            }
        }
    }

    pub fn is_genuine(&self, signer: &Signer) -> bool {
        match self {
            Self::Receipt { channel, seq, digest, receipt } => {
                signer.receipt_for(*channel, *seq, digest) == *receipt
            }
            Self::Secret { channel, revocation } => signer.is_own_revocation(*channel, revocation),
        }
    }
}

impl Proven {
    /// The mark of a channel that has two histories. No state reaches it.
    pub const FORKED: Self = Self { saved_count: u64::MAX, revoked_count: 0 };

    pub fn by(state: &ChannelState) -> Self {
        Self { saved_count: state.seq.saturating_add(1), revoked_count: state.holder_number().unwrap_or(0) }
    }

    pub fn merged(self, other: Self) -> Self {
        Self {
            saved_count: self.saved_count.max(other.saved_count),
            revoked_count: self.revoked_count.max(other.revoked_count),
        }
    }

    pub fn covers(self, other: Self) -> bool {
        self.merged(other) == self
    }

    pub fn is_reached_by(self, state: Option<&ChannelState>) -> bool {
        self == Self::default() || state.is_some_and(|state| Self::by(state).covers(self))
    }
}

impl Tripwire {
    pub fn tripped(self) -> Option<Loss> {
        if let Self::Tripped(loss) = self { Some(loss) } else { None }
    }
}

fn furthest<'a>(states: impl Iterator<Item = &'a Arc<ChannelState>>) -> Proven {
    states.map(|state| Proven::by(state)).fold(Proven::default(), Proven::merged)
}

impl Channel {
    /// Whether restored stores and the stores that they stood in for each went on in their own way.
    pub fn is_forked(&self) -> bool {
        self.proven.saved_count == Proven::FORKED.saved_count
    }

    /// Whether none of its states can have led to our signature on a commitment with this number. One of our own is
    /// signed only in a freeze.
    pub fn lacks_commitment(&self, number: u64) -> bool {
        let signed = |state: &Arc<ChannelState>| {
            state.counterparty_number().max(state.holder_number().filter(|_| self.seal.is_some()))
        };
        !self.pruned && self.states().all(|state| signed(state) < Some(number))
    }

    /// How far the states that it holds have come, saved or not.
    pub fn held(&self) -> Proven {
        furthest(self.states())
    }

    /// The highest `seq` and commitment of ours that it has ever accepted.
    pub fn accepted(&self) -> Proven {
        self.held().merged(self.displaced)
    }

    /// Keeps [`Self::accepted`] from ever falling below these states, which were held before a change. An unchecked tail
    /// stands in for no other, since it goes without a trace if it is invalid.
    pub(crate) fn keep_accepted<'a>(&mut self, before: impl Iterator<Item = &'a Arc<ChannelState>>) {
        let gone = furthest(before.filter(|old| self.states().all(|held| held.digest != old.digest)));
        let beyond = |mark: Proven, base: Proven| {
            let above = |count, base| if count > base { count } else { 0 };
            Proven {
                saved_count: above(mark.saved_count, base.saved_count),
                revoked_count: above(mark.revoked_count, base.revoked_count),
            }
        };
        let displaced = self.displaced.merged(beyond(gone, furthest(self.valid_states())));
        self.displaced = beyond(displaced, self.saved.as_deref().map(Proven::by).unwrap_or_default());
    }

    /// Whether the proof can exist though no store has lost anything. A node may get a secret, withhold the receipt and
    /// have the tail dropped. That must cost only its own channel.
    pub fn explains(&self, proven: Proven) -> bool {
        proven == Proven::default() || self.pruned || self.accepted().covers(proven)
    }
}
