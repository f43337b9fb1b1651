//! Proof that the cluster once saved more than it holds, and what the replicas keep of it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, ChannelState, Digest, Revocation, Update};
use signer::{Receipt, Signer};

use crate::{Channel, Forerunners, Lives, MAJORITY, ReplicaSet, Vector, extensible};

/// Checking this many secrets keeps the replica's thread for about 150 µs.
pub(crate) const MAX_PROOFS: usize = 32;

/// The low bits of a setback's number, which name the loss.
const NAME_BITS: u32 = 20;

/// Something that exists only once an update is saved, and that any replica can check from the seed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    /// A receipt covers only the digest, so the channel and `seq` are the sender's word. That is all that a writer of
    /// 0.3.0 or earlier has to show.
    Receipt { channel: ChannelId, seq: u64, digest: Digest, receipt: Receipt },
    /// One of our own per-commitment secrets, as a peer shows it in `channel_reestablish`.
    Secret { channel: ChannelId, revocation: Revocation },
    /// A receipt with the update that it is for. Release 0.3.0 refuses a request that has one.
    Saved { update: Arc<Update>, receipt: Receipt },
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
    /// Its high bits rank it among the cluster's setbacks, and the rest are its name. A count would not do, since
    /// restored stores count again from where their backup left off.
    pub number: u32,
    pub channel: ChannelId,
    pub proven: Proven,
    /// The replicas that have since started on a store with that state, and so on one from before the loss.
    pub returned: ReplicaSet,
    /// The replicas that have copied everything from three such stores.
    pub recovered: ReplicaSet,
    /// The replicas' lives when the operator accepted the loss.
    pub accepted_under: Option<Lives>,
    /// Release 0.3.0 sends none, so a setback must come after all else that it puts in a message.
    #[borsh(deserialize_with = "extensible::trailing")]
    pub forerunners: Forerunners,
}

impl Proof {
    pub(crate) fn claim(&self) -> (ChannelId, Proven) {
        match *self {
            Self::Receipt { channel, seq, .. } => {
                (channel, Proven { saved_count: seq.saturating_add(1), revoked_count: 0 })
            }
            Self::Secret { channel, revocation } => {
                (channel, Proven { saved_count: 0, revoked_count: revocation.number.saturating_add(1) })
            }
            Self::Saved { ref update, .. } => {
                (update.channel, Proven { saved_count: update.seq.saturating_add(1), revoked_count: 0 })
            }
        }
    }

    pub(crate) fn is_genuine(&self, signer: &Signer) -> bool {
        match self {
            Self::Receipt { digest, receipt, .. } => signer.receipt(digest) == *receipt,
            Self::Secret { channel, revocation } => signer.is_own_revocation(*channel, revocation),
            Self::Saved { update, receipt } => signer.receipt(&update.digest()) == *receipt,
        }
    }
}

impl Proven {
    /// The mark of a channel that has two histories. No state reaches it.
    pub(crate) const FORKED: Self = Self { saved_count: u64::MAX, revoked_count: 0 };
    /// The mark of a channel whose loss was accepted before the setback that is open. No state reaches it either.
    pub(crate) const WRITTEN_OFF: Self = Self { saved_count: u64::MAX - 1, revoked_count: 0 };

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

impl Channel {
    /// Whether restored stores and the stores that they stood in for each went on in their own way.
    pub fn is_forked(&self) -> bool {
        self.proven.saved_count == Proven::FORKED.saved_count
    }

    /// Whether it has forked, or its loss was accepted before a later setback.
    pub(crate) fn is_past_mending(&self) -> bool {
        self.proven.saved_count >= Proven::WRITTEN_OFF.saved_count
    }

    /// Whether a store that is newer than any so far could still bring the proven state.
    pub(crate) fn awaits_newer_store(&self) -> bool {
        self.is_outdated() && self.frozen().is_none() && !self.is_past_mending()
    }
}

impl Setback {
    /// A new one, which outranks `last`. Replicas that find it on the same `occasion` give it the same name.
    pub(crate) fn after(
        last: Option<Self>,
        occasion: &impl BorshSerialize,
        channel: ChannelId,
        proven: Proven,
    ) -> Self {
        let Digest([a, b, c, ..]) = Digest::of(&(occasion, last.map(|last| last.number)));
        let number = u32::from_le_bytes([a, b, c, 0]);
        let (returned, recovered, accepted_under, forerunners) = Default::default();
        let new = Self { number, channel, proven, returned, recovered, accepted_under, forerunners };
        last.into_iter().fold(new.ranked_above(last), Self::in_place_of)
    }

    fn in_place_of(self, other: Self) -> Self {
        let numbers = self.forerunners.numbers().chain(other.forerunners.numbers()).chain([other.number]);
        // Release 0.3.0 counts its setbacks, so theirs have no rank and recur in every history.
        let is_another_name = |number: &u32| number >> NAME_BITS > 0 && name_in(*number) != self.name();
        Self { forerunners: numbers.filter(is_another_name).collect(), ..self }
    }

    /// Whether this one has ended, and with it `other`, which is open under an earlier name.
    pub(crate) fn has_outlived(&self, other: &Self) -> bool {
        !self.is_open() && other.is_open() && self.comes_after(other)
    }

    fn comes_after(&self, other: &Self) -> bool {
        self.forerunners.numbers().any(|one| name_in(one) == other.name())
    }

    fn ranked_above(self, other: Option<Self>) -> Self {
        let rank = other.map_or(0, |other| other.number >> NAME_BITS) + 1;
        Self { number: rank.min(u32::MAX >> NAME_BITS) << NAME_BITS | self.name(), ..self }
    }

    pub(crate) fn name(&self) -> u32 {
        name_in(self.number)
    }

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
    /// What was done to end one loss never counts for another.
    pub(crate) fn merged(self, other: Self) -> Self {
        let rank = |one: &Self| (one.number, one.channel, one.proven.saved_count, one.proven.revoked_count);
        let (lower, higher) = if rank(&other) > rank(&self) { (self, other) } else { (other, self) };
        if self.name() != other.name() {
            let winner = match (lower.is_open(), higher.is_open()) {
                _ if higher.has_outlived(&lower) => higher,
                _ if lower.has_outlived(&higher) => lower,
                (true, false) => lower.ranked_above(Some(higher)),
                (true, true) if !higher.returned.is_empty() && !higher.comes_after(&lower) => {
                    Self::after(Some(higher), &lower.number, lower.channel, lower.proven)
                }
                _ => higher,
            };
            return winner.in_place_of(self).in_place_of(other);
        }
        Self {
            returned: self.returned.iter().chain(other.returned.iter()).collect(),
            recovered: self.recovered.iter().chain(other.recovered.iter()).collect(),
            accepted_under: self.accepted_under.max(other.accepted_under),
            ..higher.in_place_of(lower)
        }
    }
}

fn name_in(number: u32) -> u32 {
    number & ((1 << NAME_BITS) - 1)
}
