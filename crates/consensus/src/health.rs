//! What a replica knows and tells of its own condition.

pub(crate) mod census;
pub(crate) mod hung;
pub(crate) mod rest;
pub(crate) mod rota;
pub(crate) mod saving;
pub(crate) mod status;
pub(crate) mod vitals;
