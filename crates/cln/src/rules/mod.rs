//! Every decision of the connector, with no I/O and no clock.

pub mod addresses;
mod amounts;
pub mod entry;
pub mod feerates;
pub mod guarded;
pub mod receipts;
pub mod refunds;
pub mod settings;
pub mod standing;
