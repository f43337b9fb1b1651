//! The only code that sees the seed: shares, locked answers, freeze certificates and signatures.
//!
//! No answer of a signer depends on an earlier call. What it gives out for an update is locked, in a chain of two:
//!
//! 1. Three [`Share`]s of one [`Attempt`] open the [`LockedRelease`], which a signer makes only for an update
//!    that it has checked. Inside are the revocation secret, the [`Receipt`] and a key.
//! 2. That key, which no call gives out unlocked, opens the [`LockedSignatures`] for the counterparty's commitment.
//!
//! It signs the holder's commitment, or a cooperative close, only for a state that has a [`Certificate`]. That
//! also gets the answers of the steps that the state includes, with no lock.

mod announce;
mod certificate;
mod check;
mod close;
mod lock;
mod node_secrets;
pub mod onchain;
mod payment;
mod recall;
mod release;
mod secret_bytes;
mod shamir;
mod signer;
mod unflushed;
mod upcoming;
mod voucher;

pub use certificate::{Certificate, Motion};
pub use close::{MAX_CLOSING_FEE_SAT, SignError};
pub use node_secrets::NodeSecrets;
pub use payment::{PaymentKey, PaymentScripts};
pub use recall::Recalled;
pub use release::{Attempt, LockedRelease, LockedSignatures, Release};
pub use secret_bytes::{Receipt, Seed, Share, Vote, Voucher};
pub use signer::Signer;
pub use unflushed::Unflushed;

/// Replicas are numbered from 0 up to this.
const REPLICAS: u8 = 5;

/// Whether these are three different replicas.
fn is_majority<T>([(a, _), (b, _), (c, _)]: &[(u8, T); 3]) -> bool {
    a != b && b != c && a != c && [a, b, c].iter().all(|&&replica| replica < REPLICAS)
}
