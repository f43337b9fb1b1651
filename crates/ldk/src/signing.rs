//! LDK's signer: each channel's requests, on their way to the cluster and back.

pub(crate) mod adopted;
pub(crate) mod announcing;
pub(crate) mod directory;
pub(crate) mod durability;
pub(crate) mod facts;
pub(crate) mod fundings;
pub(crate) mod keys;
pub(crate) mod ledger;
pub(crate) mod outbox;
pub(crate) mod signer;
pub(crate) mod stalls;
pub(crate) mod worker;
