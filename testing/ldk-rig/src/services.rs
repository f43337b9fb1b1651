//! The small things that LDK asks its host for.

use std::sync::Arc;

use bitcoin::{
    Transaction,
    secp256k1::{PublicKey, Secp256k1, Signing, Verification},
};
use lightning::{
    blinded_path::payment::{BlindedPaymentPath, ReceiveTlvs},
    chain::chaininterface::{BroadcasterInterface, ConfirmationTarget, FeeEstimator},
    ln::channel_state::ChannelDetails,
    routing::router::{InFlightHtlcs, Route, RouteParameters, Router},
    util::{
        config::UserConfig,
        logger::{Level, Logger, Record},
    },
};
use parking_lot::Mutex;

/// In satoshis for 1,000 weight units.
const FEERATE: u32 = 2_500;
/// What B earns on each payment.
pub const ROUTING_FEE_MSAT: u64 = 1_000;

pub type Fees = Arc<dyn FeeEstimator + Send + Sync>;

pub struct Services {
    pub name: char,
    pub verbose: bool,
    /// What LDK wants broadcast.
    pub outgoing: Mutex<Vec<Transaction>>,
    pub feerate: Mutex<u32>,
}

impl Services {
    pub fn new(name: char, verbose: bool) -> Self {
        Self { name, verbose, outgoing: Mutex::default(), feerate: Mutex::new(FEERATE) }
    }
}

pub fn config() -> UserConfig {
    let mut config = UserConfig::default();
    // A guarded channel needs anchors, and LDK accepts those only by hand.
    config.channel_handshake_config.negotiate_anchors_zero_fee_htlc_tx = true;
    config.manually_accept_inbound_channels = true;
    config.channel_handshake_config.announce_for_forwarding = true;
    config.channel_handshake_limits.force_announced_channel_preference = false;
    config.channel_config.forwarding_fee_base_msat = ROUTING_FEE_MSAT as u32;
    config
}

impl BroadcasterInterface for Services {
    fn broadcast_transactions(&self, transactions: &[&Transaction]) {
        self.outgoing.lock().extend(transactions.iter().copied().cloned());
    }
}

impl FeeEstimator for Services {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        *self.feerate.lock()
    }
}

impl Logger for Services {
    fn log(&self, record: Record) {
        if self.verbose && record.level >= Level::Debug {
            eprintln!("{} {:5} {}", self.name, record.level, record.args);
        }
    }
}

/// Every payment is given its route.
impl Router for Services {
    fn find_route(
        &self,
        _: &PublicKey,
        _: &RouteParameters,
        _: Option<&[&ChannelDetails]>,
        _: InFlightHtlcs,
    ) -> Result<Route, &'static str> {
        Err("this node finds no routes")
    }

    fn create_blinded_payment_paths<T: Signing + Verification>(
        &self,
        _: PublicKey,
        _: Vec<ChannelDetails>,
        _: ReceiveTlvs,
        _: Option<u64>,
        _: &Secp256k1<T>,
    ) -> Result<Vec<BlindedPaymentPath>, ()> {
        Err(())
    }
}
