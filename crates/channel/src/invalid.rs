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
}
