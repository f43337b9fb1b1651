//! Why an update or a fact can never be accepted.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Invalid {
    #[error("no such channel is open")]
    UnknownChannel,
    #[error("the channel is already open")]
    AlreadyOpen,
    #[error("the update does not follow the channel's newest one")]
    OutOfOrder,
    #[error("no unrevoked commitment of the channel has an HTLC for this preimage")]
    UnknownPaymentHash,
    #[error("the step holds neither a commitment nor a revocation")]
    EmptyStep,
    #[error("the funding is more than all the bitcoin there is")]
    FundingTooLarge,
    #[error("a to_self_delay of 0 leaves no time for a penalty")]
    NoDelay,
    #[error("the holder's basepoints are not this cluster's for this channel id")]
    ForeignBasepoints,
    #[error("a basepoint or per-commitment point is not on the curve")]
    BadPoint,
    #[error("the holder's commitment is number {got}, but the next is {next}")]
    HolderNumber { got: u64, next: u64 },
    #[error("the counterparty's commitment is number {got}, but the next is {next}")]
    CounterpartyNumber { got: u64, next: u64 },
    #[error("the counterparty's commitment was signed before with another per-commitment point")]
    PointChanged,
    #[error("the counterparty's commitment was already signed in {} versions", crate::MAX_VERSIONS)]
    TooManyVersions,
    #[error("the commitment has more than {} HTLCs in one direction", crate::MAX_HTLCS / 2)]
    TooManyHtlcs,
    #[error("an HTLC's expiry is not a block height")]
    ExpiryNotAHeight,
    #[error("the commitment has no outputs, or one under {} sat, and would not relay", crate::DUST_SAT)]
    Dust,
    #[error("the commitment's outputs, anchors and fee do not add up to the funding")]
    ValueNotConserved,
    #[error("the number of HTLC signatures is not the number of HTLCs")]
    SignatureCount,
    #[error("the counterparty's signature does not match the commitment")]
    BadCommitmentSignature,
    #[error("the counterparty's signature {index} does not match its HTLC transaction")]
    BadHtlcSignature { index: u16 },
    #[error("the counterparty must first revoke its commitment {number}")]
    NotRevoked { number: u64 },
    #[error("the revoked commitment was never signed")]
    UnknownCommitment,
    #[error("the counterparty's newest commitment cannot be revoked before the next is signed")]
    RevokesNewest,
    #[error("the revocation secret does not fit the earlier ones")]
    SecretOffChain,
    #[error("the revocation secret does not match its per-commitment point")]
    SecretOffPoint,
    #[error("the channel has no counterparty commitment to sign")]
    NothingToSign,
    #[error("the close script is longer than {} bytes", crate::ChannelParams::MAX_CLOSE_SCRIPT_BYTES)]
    CloseScriptTooLong,
}
