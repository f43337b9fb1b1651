//! The counterparty's revocation secrets, in BOLT 3's compact form.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Secret;

/// The secret with which the counterparty revoked its commitment `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    pub number: u64,
    pub secret: Secret,
}

/// Every secret revealed so far. At most 49 are kept, and the rest derive from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    kept: Vec<Revocation>,
}
