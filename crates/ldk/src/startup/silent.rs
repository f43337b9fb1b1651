//! A host for calls to LDK that must have no effect outside.

use bitcoin::Transaction;
use lightning::{
    chain::chaininterface::{
        BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator,
    },
    util::logger::{Logger, Record},
};

pub(crate) struct Silent;

impl BroadcasterInterface for Silent {
    fn broadcast_transactions(&self, _: &[&Transaction]) {}
}

impl FeeEstimator for Silent {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        FEERATE_FLOOR_SATS_PER_KW
    }
}

impl Logger for Silent {
    fn log(&self, _: Record) {}
}
