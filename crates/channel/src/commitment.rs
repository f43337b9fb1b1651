//! A commitment's contents, always from the holder's point of view.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PaymentHash, Point, Signature};

/// BOLT 2 allows 483 each way, so that a penalty for all of them stays a standard transaction.
pub const MAX_HTLCS: usize = 966;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Direction {
    /// The holder pays.
    Offered,
    /// The counterparty pays.
    Received,
}

/// An HTLC that has an output. Dust HTLCs count as fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Htlc {
    pub direction: Direction,
    pub amount_msat: u64,
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
}

/// The outputs of one commitment transaction. With the anchors and the fee they add up to the funding.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Commitment {
    pub number: u64,
    /// The value of the holder's balance output, or 0 where there is none.
    pub to_holder_sat: u64,
    pub to_counterparty_sat: u64,
    /// All that goes to the miner: the fee proper, dust and rounding.
    pub fee_sat: u64,
    pub htlcs: Vec<Htlc>,
}

/// What `commitment_signed` carries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CommitmentSignatures {
    pub commitment: Signature,
    /// In the order of the transaction's HTLC outputs.
    pub htlcs: Vec<Signature>,
}

/// A commitment that the holder can publish.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HolderCommitment {
    pub commitment: Commitment,
    pub counterparty_signatures: CommitmentSignatures,
}

/// A commitment that the counterparty can publish once the cluster has signed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CounterpartyCommitment {
    pub commitment: Commitment,
    /// The counterparty's per-commitment point.
    pub point: Point,
}
