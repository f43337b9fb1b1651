//! A slot's object in the bucket.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Digest;
use quorum::{LastVote, Token};
use signer::Vote;

use crate::core::Core;

/// Stored, so its fields may not change. The default is what a bucket without the object says.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Mark {
    pub token: Token,
    /// It was flushed before this mark set out.
    pub last_vote: LastVote,
}

impl Mark {
    pub fn encode(&self, core: &Core) -> Vec<u8> {
        borsh::to_vec(&(self, self.keyed_hash(core))).expect("encoding to memory cannot fail")
    }

    /// `None` for any bytes that were not written for this slot.
    pub fn decode(core: &Core, bytes: &[u8]) -> Option<Self> {
        let (mark, hash) = <(Self, Vote)>::try_from_slice(bytes).ok()?;
        (hash == mark.keyed_hash(core)).then_some(mark)
    }

    fn keyed_hash(&self, core: &Core) -> Vote {
        core.signer.endorse(&Digest::of(&("quorumwatch mark", core.image.meta.birth, core.index, self)))
    }
}

/// Any store in the slot has the same, so a successor takes the object over.
pub(super) fn name(core: &Core) -> String {
    let cluster = core.signer.endorse(&Digest::of(&("quorumwatch mark's name", core.image.meta.birth)));
    let digits: String = Digest::of(&cluster).0[..16].iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{digits}-{}", core.index)
}
