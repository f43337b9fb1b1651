//! Why a request changed nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::Invalid;
use policy::{OverLimit, Undefended};
use signer::SignError;

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("fewer than three trusted replicas can be reached")]
    NoMajority,
    #[error("too many requests are waiting")]
    Overloaded,
    #[error("this certificate's role may not make that request")]
    Forbidden,
    #[error("bad request: {0}")]
    BadRequest(String),
    #[error("the replicas run on stores of another birth, so this is not the cluster that this client knew")]
    OtherBirth,
    #[error("the replicas' disks are too full for new updates")]
    DisksFull,
    #[error(transparent)]
    OverLimit(#[from] OverLimit),
    #[error("the node's values add up to its quota, so none may grow")]
    ValuesFull,
    #[error("the cooperative close cannot be signed: {0}")]
    BadClosing(SignError),
    #[error("the cluster is proven to have lost updates, so a close could publish a revoked commitment")]
    ClusterBehind,
    #[error("a forward is declined, which closes nothing: {0}")]
    Forward(Undefended),
    #[error("the operator has removed this node from the cluster")]
    NodeRemoved,
}
