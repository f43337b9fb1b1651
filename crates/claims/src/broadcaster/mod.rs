//! Getting claims mined.

mod alarms;
pub(crate) mod attempts;
pub(crate) mod docket;
pub(crate) mod orders;
pub(crate) mod pools;
pub(crate) mod roster;
pub(crate) mod send;
pub(crate) mod survey;
pub(crate) mod turns;
