//! Which HTLCs the node takes, forwards and claims, and at what fee rate.

pub(crate) mod bursts;
pub(crate) mod claims;
pub(crate) mod collecting;
pub(crate) mod expiry_delta;
pub(crate) mod fees;
pub(crate) mod forwarding;
pub(crate) mod htlcs;
pub(crate) mod inbound;
pub(crate) mod limits;
pub(crate) mod old_slots;
pub(crate) mod peers_claims;
pub(crate) mod watch;
