//! Deciding what is owed, and what each claim may pay.

mod alarms;
pub(crate) mod batches;
pub(crate) mod case;
pub(crate) mod cover;
pub(crate) mod forecast;
pub(crate) mod identify;
pub(crate) mod outlay;
mod pins;
pub(crate) mod refills;
pub(crate) mod shown;
pub(crate) mod withdrawal;
