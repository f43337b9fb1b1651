//! Giving a step's answer again once its channel is frozen.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelState, CommitmentSignatures, Point, Secret, Step};

use crate::{Certificate, SignError, Signer};

/// What a step gets from the frozen state that includes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recalled {
    pub seq: u64,
    /// The number, secret and point of the holder's commitment before the frozen one.
    pub revoked: Option<(u64, Secret, Point)>,
    pub signatures: Option<CommitmentSignatures>,
    pub next_point: Point,
}

impl Signer {
    /// It needs no lock: a channel has one certified state, which is all that can ever be signed, and the secret
    /// is of the commitment before it.
    pub fn recall(
        &self,
        state: &ChannelState,
        certificate: &Certificate,
        step: &Step,
    ) -> Result<Recalled, SignError> {
        self.verify_certificate(certificate, state)?;
        if !state.includes(step) {
            return Err(SignError::OtherState);
        }
        let (secrets, frozen_at) = (self.secrets(state.id), state.holder_number());
        let revoked = frozen_at.and_then(|number| number.checked_sub(1));
        Ok(Recalled {
            seq: state.seq,
            revoked: revoked
                .map(|number| (number, secrets.commitment_secret(number), secrets.commitment_point(number))),
            signatures: step
                .counterparty
                .as_ref()
                .map(|theirs| self.sign_theirs(state, theirs))
                .transpose()?,
            next_point: secrets.commitment_point(frozen_at.map_or(0, |number| number + 1)),
        })
    }
}
