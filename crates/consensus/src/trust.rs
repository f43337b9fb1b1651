//! Whether a store may vote and sign: how it loses that right, and how it earns it again.

pub(crate) mod forks;
pub(crate) mod marks;
pub(crate) mod proof_wait;
pub(crate) mod rejoin;
pub(crate) mod rejoin_quorum;
pub(crate) mod resumptions;
pub(crate) mod suspicions;
pub(crate) mod tripwire;
pub(crate) mod trust_log;
pub(crate) mod trusted;
