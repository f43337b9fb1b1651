//! Signing for what follows a close. The signer builds each transaction itself, and its outputs go only to
//! the sweep address, to the fee wallet, or to the channel's own delayed script.

mod fee_wallet;
mod own_commitment;
mod sweep;

use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, Script, Sequence, Transaction, TxIn, TxOut, Weight,
    absolute::LockTime, ecdsa, secp256k1::SecretKey, sighash::SighashCache, transaction::Version,
};
use channel::{Invalid, Signature, curve};

pub(crate) use fee_wallet::FeeKey;
pub use fee_wallet::{FeeCoin, Payment};
pub use own_commitment::{ANCHOR_INPUT_WEIGHT, HtlcClaim};
pub use sweep::{Basis, Lock, Swept};

use crate::SignError;

/// Version, lock time, segwit marker, and counts of more than 252 inputs or outputs.
pub const BARE_WEIGHT: Weight = Weight::from_wu(50);
/// An input without its witness.
const INPUT_WEIGHT: u64 = 164;
/// A signature in a witness at its longest, with its length.
const SIGNATURE_WEIGHT: u64 = 73;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    #[error("after the fee, too little is left for an output")]
    Dust,
    #[error("that output cannot be claimed in that way")]
    NoPath,
    #[error("HTLC transactions can be merged only if their lock times are equal")]
    MixedLockTimes,
    #[error(transparent)]
    Close(#[from] SignError),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

pub fn output_weight(script: &Script) -> Weight {
    TxOut { value: Amount::ZERO, script_pubkey: script.to_owned() }.weight()
}

fn empty_transaction() -> Transaction {
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: Vec::new(), output: Vec::new() }
}

fn input(previous_output: OutPoint, sequence: Sequence) -> TxIn {
    TxIn { previous_output, sequence, ..TxIn::default() }
}

/// What is left of `total` after `spent`, as an output that relays.
fn remainder(total: Amount, spent: Amount, script: &Script) -> Result<TxOut, ClaimError> {
    let value = total.checked_sub(spent).filter(|value| *value >= script.minimal_non_dust());
    Ok(TxOut { value: value.ok_or(ClaimError::Dust)?, script_pubkey: script.to_owned() })
}

fn sign_input(
    cache: &mut SighashCache<&mut Transaction>,
    index: usize,
    script: &Script,
    value: Amount,
    key: &SecretKey,
) -> Signature {
    let sighash = cache.p2wsh_signature_hash(index, script, value, EcdsaSighashType::All);
    curve::sign(&sighash.expect("the input was just added").into(), key)
}

fn for_witness(signature: &Signature) -> ecdsa::Signature {
    ecdsa::Signature::sighash_all(signature.parse().expect("our own signatures are well formed"))
}
