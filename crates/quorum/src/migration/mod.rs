//! Reads what disk formats 1 to 4 stored into today's types. Nothing else in this crate knows their shapes.

pub(crate) mod channel;
pub(crate) mod fee_mark;
pub(crate) mod intent;
pub(crate) mod meta;
pub(crate) mod setback;
