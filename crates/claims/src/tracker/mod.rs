//! Following the chain: its blocks, and what they mean for each channel.

mod alarms;
pub(crate) mod blocks;
pub(crate) mod channels;
pub(crate) mod deadlines;
pub(crate) mod follow;
pub(crate) mod identify;
pub(crate) mod index;
pub(crate) mod look_ups;
pub(crate) mod reviews;
