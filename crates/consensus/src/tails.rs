//! Updates that this replica holds without a proof that a majority saved them.

pub(crate) mod displaced_tails;
pub(crate) mod late_tails;
pub(crate) mod lone_tails;
pub(crate) mod unsettled;
