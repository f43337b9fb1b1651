//! The two spends of the funding output that end a channel from the holder's side.

use bitcoin::Transaction;
use channel::{ANCHOR_SAT, ChannelState, Closing, Commitment, Invalid, Signature, curve, tx};

use crate::{Certificate, Signer};

/// The most that the holder pays for a cooperative close, about 500 sat/vB, unless its commitment pays more.
pub const MAX_CLOSING_FEE_SAT: u64 = 100_000;

/// The highest dust limit in common use. A smaller balance may have an output in one transaction and
/// none in another.
const TRIMMABLE_SAT: u64 = 546;
/// The same for a balance that one side's commitment shows it to trim. A forced close would cost more.
const SEEN_TRIMMED_SAT: u64 = 5_000;

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum SignError {
    #[error("the certificate's votes are not from three different replicas")]
    NoMajority,
    #[error("a vote in the certificate is not authentic")]
    ForgedVote,
    #[error("the certificate is for another state")]
    OtherState,
    #[error("the counterparty never signed a commitment for the holder")]
    NoHolderCommitment,
    #[error("the channel still has HTLCs")]
    PendingHtlcs,
    #[error(
        "the close pays neither the sweep address, nor the close script of a channel whose node is in close_script_nodes"
    )]
    WrongDestination,
    #[error("the close spends more than the funding")]
    Overspends,
    #[error("the close takes from the holder's balance")]
    Underpays,
    #[error("the close's fee of {fee_sat} sat is over the limit of {limit_sat} sat")]
    FeeTooHigh { fee_sat: u64, limit_sat: u64 },
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Signer {
    /// The holder's commitment, ready to publish.
    pub fn sign_holder_commitment(
        &self,
        state: &ChannelState,
        certificate: &Certificate,
    ) -> Result<Transaction, SignError> {
        self.verify_certificate(certificate, state)?;
        let holder = state.holder.as_ref().ok_or(SignError::NoHolderCommitment)?;
        let secrets = self.secrets(state.id);
        let mut built = secrets.own_commitment(&state.params, &holder.commitment)?;
        let ours = curve::sign(&built.sighash(&state.params), &secrets.funding);
        built.tx.input[0].witness =
            tx::funding_witness(&state.params, &ours, &holder.counterparty_signatures.commitment)
                .ok_or(Invalid::BadCommitmentSignature)?;
        Ok(built.tx)
    }

    /// Signs a cooperative close that pays the holder its balance, less a bounded fee.
    pub fn sign_closing(
        &self,
        state: &ChannelState,
        certificate: &Certificate,
        closing: &Closing,
    ) -> Result<Signature, SignError> {
        self.verify_certificate(certificate, state)?;
        self.check_closing(state, closing)?;
        if !self.is_sweep_agreed() {
            return Err(SignError::WrongDestination);
        }
        let sighash = tx::funding_sighash(&state.params, &tx::closing_tx(&state.params, closing));
        Ok(curve::sign(&sighash, &self.secrets(state.id).funding))
    }

    /// Whether [`Signer::sign_closing`] would take these terms, so that bad ones need not freeze a channel.
    pub fn check_closing(&self, state: &ChannelState, closing: &Closing) -> Result<(), SignError> {
        let ours = &state.holder.as_ref().ok_or(SignError::NoHolderCommitment)?.commitment;
        // An older commitment of theirs may still be listed, with its revocation saved only as a fact.
        let theirs = state.counterparty.last().map_or(ours, |newest| &newest.commitment);
        if !ours.htlcs.is_empty() || !theirs.htlcs.is_empty() {
            return Err(SignError::PendingHtlcs);
        }
        if closing.to_holder_sat > 0 && !self.may_close_to(state, &closing.holder_script) {
            return Err(SignError::WrongDestination);
        }
        let fee_sat = (state.params.funding.value_sat.checked_sub(closing.to_holder_sat))
            .and_then(|rest| rest.checked_sub(closing.to_counterparty_sat))
            .ok_or(SignError::Overspends)?;
        let trimmable_sat = if theirs.to_holder_sat == 0 { SEEN_TRIMMED_SAT } else { TRIMMABLE_SAT };
        if state.params.holder_is_funder {
            check_funders_terms(ours, theirs, closing, fee_sat)
        } else if closing.to_holder_sat < ours.to_holder_sat && ours.to_holder_sat > trimmable_sat {
            Err(SignError::Underpays)
        } else {
            Ok(())
        }
    }

    /// The setting is judged here and not at the opening, since an update's validity must not depend on one.
    fn may_close_to(&self, state: &ChannelState, script: &[u8]) -> bool {
        script == self.sweep_script.as_bytes()
            || (state.params.closes_to(script) && self.close_script_nodes.contains(&state.id.node))
    }
}

/// The funder gets whatever the other side and the miner do not, so those two are what is bounded.
fn check_funders_terms(
    ours: &Commitment,
    theirs: &Commitment,
    closing: &Closing,
    fee_sat: u64,
) -> Result<(), SignError> {
    let balance_sat = match ours.to_counterparty_sat {
        0 => theirs.to_counterparty_sat.min(SEEN_TRIMMED_SAT),
        listed_sat => listed_sat,
    };
    if closing.to_counterparty_sat > balance_sat.max(TRIMMABLE_SAT) {
        return Err(SignError::Underpays);
    }
    let limit_sat = MAX_CLOSING_FEE_SAT.max(ours.fee_sat.saturating_add(2 * ANCHOR_SAT));
    if fee_sat > limit_sat { Err(SignError::FeeTooHigh { fee_sat, limit_sat }) } else { Ok(()) }
}
