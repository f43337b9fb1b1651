//! What a writer asks for: epochs, updates, facts and values, and the advice that comes back.

pub(crate) mod acceptor;
pub(crate) mod advice;
pub(crate) mod contacts;
pub(crate) mod covers;
pub(crate) mod demand;
pub(crate) mod epochs;
pub(crate) mod event_log;
pub(crate) mod facts;
pub(crate) mod hashes;
pub(crate) mod offered;
pub(crate) mod reserve;
pub(crate) mod values;
