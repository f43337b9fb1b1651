//! The numbered, hash-linked changes that make up a channel's life.

use std::sync::Arc;

use crate::{
    ChannelName, ChannelParams, ChannelState, Commitment, CounterpartyCommitment, Digest, HolderCommitment,
    OwnFees, Revocation, Side,
};

/// What a node asks to save: a commitment for either side, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Step {
    /// Present in a channel's first step, and in no other.
    pub open: Option<Arc<ChannelParams>>,
    /// The holder's next commitment. Saving number n revokes n - 1.
    pub holder: Option<Arc<HolderCommitment>>,
    /// The counterparty's next commitment, for the cluster to sign.
    pub counterparty: Option<Arc<CounterpartyCommitment>>,
    /// The counterparty's newest revocation. Its commitment n is signed only once n - 2 is revoked here.
    pub revocation: Option<Revocation>,
    pub own_fees: OwnFees,
}

/// A step, placed in its channel's sequence.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    pub channel: ChannelName,
    /// 0 for the update that opens the channel.
    pub seq: u64,
    /// The digest of the update before, or [`Digest::NONE`].
    pub previous: Digest,
    pub step: Step,
}

impl Step {
    pub fn commitment(&self, owner: Side) -> Option<&Commitment> {
        match owner {
            Side::Holder => self.holder.as_ref().map(|ours| &ours.commitment),
            Side::Counterparty => self.counterparty.as_ref().map(|theirs| &theirs.commitment),
        }
    }

    pub fn commitments(&self) -> impl Iterator<Item = (Side, &Commitment)> {
        Side::BOTH.into_iter().filter_map(|side| Some((side, self.commitment(side)?)))
    }
}

impl Update {
    /// Places `step` after `previous`, or first in a new channel.
    pub fn after(channel: ChannelName, previous: Option<&ChannelState>, step: Step) -> Self {
        let (seq, previous) = previous.map_or((0, Digest::NONE), |state| (state.seq + 1, state.digest));
        Self { channel, seq, previous, step }
    }

    pub fn digest(&self) -> Digest {
        Digest::of(self)
    }
}
