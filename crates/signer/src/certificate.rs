//! Proof that a majority froze a channel at one state.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelState, Digest};

use crate::{SignError, Signer, Unflushed, Vote, is_majority};

/// A proposal to freeze a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    /// The digest of the whole [`ChannelState`], which includes the channel's id.
    pub state: Digest,
    /// The digest of the ballot and the incarnation vector.
    pub context: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub motion: Motion,
    pub votes: [(u8, Vote); 3],
}

impl Signer {
    /// Funds are lost if this leaves the replica before its seal and its acceptance are flushed.
    pub fn vote(&self, motion: &Motion) -> Unflushed<Vote> {
        self.vote_of(self.replica, motion).into()
    }

    /// For whoever holds records that may be old. No replica votes with its key, so it signs no close.
    pub fn that_takes_no_certificate(mut self) -> Self {
        *self.vote_key = blake3::derive_key("quorumwatch v1 votes that nobody casts", &*self.vote_key);
        self
    }

    pub fn verify_certificate(
        &self,
        certificate: &Certificate,
        state: &ChannelState,
    ) -> Result<(), SignError> {
        let Certificate { motion, votes } = certificate;
        if !is_majority(votes) {
            return Err(SignError::NoMajority);
        }
        if votes.iter().any(|(replica, vote)| *vote != self.vote_of(*replica, motion)) {
            return Err(SignError::ForgedVote);
        }
        if motion.state != Digest::of(state) {
            return Err(SignError::OtherState);
        }
        Ok(())
    }

    /// Shows another replica that a replica of this cluster said what has this digest.
    pub fn endorse(&self, statement: &Digest) -> Vote {
        // No vote's input has this length.
        Vote(blake3::keyed_hash(&self.vote_key, &statement.0).into())
    }

    fn vote_of(&self, replica: u8, motion: &Motion) -> Vote {
        let mut hasher = blake3::Hasher::new_keyed(&self.vote_key);
        Vote(hasher.update(&[replica]).update(&motion.state.0).update(&motion.context.0).finalize().into())
    }
}
