//! Bringing a node level with its store, the cluster and the chain.

pub(crate) mod block_source;
pub(crate) mod catch_up;
pub(crate) mod chain_scan;
pub(crate) mod home;
pub(crate) mod migration;
pub(crate) mod old_manager;
pub(crate) mod resume;
pub(crate) mod silent;
pub(crate) mod standing;
pub(crate) mod start;
pub(crate) mod survey;
