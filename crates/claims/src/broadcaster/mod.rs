//! Getting claims mined.

mod alarms;
pub(crate) mod attempts;
pub(crate) mod orders;
pub(crate) mod roster;
pub(crate) mod send;
pub(crate) mod survey;
