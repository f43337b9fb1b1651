//! A Lightning peer with no I/O, honest or cheating, for tests and load. Its keys come from a small seed
//! and its signatures give them away, so it must never hold real funds.
//!
//! A [`Peer`] plans one channel's states in order, with no curve arithmetic. Each [`State`] stands alone,
//! so the costly signing can run on any thread, ahead of time and in any order.

mod attacks;
mod identity;
mod ledger;
mod onchain;
mod peer;
mod shortcuts;
mod state;

pub use attacks::Target;
pub use ledger::Routed;
pub use onchain::Published;
pub use peer::Peer;
pub use shortcuts::point_of;
pub use state::State;

/// Every channel holds 1 BTC, split evenly at first.
pub const FUNDING_SAT: u64 = 100_000_000;

pub const TO_SELF_DELAY: u16 = 144;
