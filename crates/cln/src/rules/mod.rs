//! Every decision of the connector, with no I/O and no clock.

mod amounts;
pub mod crossings;
pub mod entry;
pub mod guarded;
pub mod refunds;
pub mod settings;
pub mod standing;
