//! Finding out that the node or the cluster has lost state, and ending what that leaves open.

pub(crate) mod backup;
pub(crate) mod behind;
pub(crate) mod comparison;
pub(crate) mod doubts;
pub(crate) mod earned;
pub(crate) mod hearing;
pub(crate) mod proofs;
pub(crate) mod recovery;
pub(crate) mod rollbacks;
pub(crate) mod unknown_payments;
