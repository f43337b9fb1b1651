//! Deciding what is owed, and what each claim may pay.

mod alarms;
pub(crate) mod batches;
mod both_ends;
pub(crate) mod budget;
pub(crate) mod case;
pub(crate) mod claim;
pub(crate) mod cover;
pub(crate) mod forecast;
pub(crate) mod outlay;
mod owed;
pub(crate) mod reserve;
pub(crate) mod rush;
pub(crate) mod wallet;
pub(crate) mod withdrawal;
