//! One router's payments as its peers see them, kept apart from LDK's balances.

use std::{collections::HashMap, time::Instant};

use anyhow::{Context, Result, ensure};
use ldk_rig::{services::ROUTING_FEE_MSAT, tcp::node::Name};
use lightning::types::payment::PaymentHash;

use crate::samples::{self, Metric};

pub struct Payment {
    pub payer: Name,
    pub payee: Name,
    pub sat: u64,
}

struct UnderWay {
    payment: Payment,
    started: Instant,
    is_forwarded: bool,
    is_claimed: bool,
}

#[derive(Default)]
pub struct Account {
    router: usize,
    under_way: HashMap<PaymentHash, UnderWay>,
    /// What each peer has gained.
    pub gains_sat: HashMap<Name, i64>,
    /// Until a payment that set out after that has arrived.
    router_gone_since: Option<Instant>,
    has_lost_router: bool,
    pub expects_closes: bool,
    /// The first thing that went wrong.
    pub miss: Option<anyhow::Error>,
}

impl Account {
    pub fn of(router: usize) -> Self {
        Self { router, ..Self::default() }
    }

    pub fn under_way(&self) -> usize {
        self.under_way.len()
    }

    pub fn set_out(&mut self, hash: PaymentHash, payment: Payment, started: Instant) {
        self.under_way.insert(hash, UnderWay { payment, started, is_forwarded: false, is_claimed: false });
    }

    /// A standby may send it again.
    pub fn forwarded(&mut self, hash: PaymentHash) {
        if let Some(payment) = self.under_way.get_mut(&hash).filter(|payment| !payment.is_forwarded) {
            payment.is_forwarded = true;
            samples::note_time(Metric::Hop, self.router, payment.started.elapsed());
        }
    }

    /// The payee is about to give up the preimage.
    pub fn claimed(&mut self, hash: PaymentHash, payee: Name, msat: u64) -> Result<()> {
        let found = self.under_way.get_mut(&hash).context("a payment has come after its end")?;
        ensure!(!found.is_claimed, "a payment has come twice");
        ensure!((found.payment.payee, found.payment.sat * 1000) == (payee, msat), "a payment has changed");
        found.is_claimed = true;
        Ok(())
    }

    pub fn arrived(&mut self, hash: PaymentHash) -> Result<()> {
        let UnderWay { payment, started, is_claimed, .. } = self.end(hash)?;
        ensure!(is_claimed, "a payer has paid, and its payee was not");
        *self.gains_sat.entry(payment.payer).or_default() -= (payment.sat + ROUTING_FEE_MSAT / 1000) as i64;
        *self.gains_sat.entry(payment.payee).or_default() += payment.sat as i64;
        samples::note_time(Metric::Payment, self.router, started.elapsed());
        if let Some(since) = self.router_gone_since.take_if(|since| *since < started) {
            samples::note_time(Metric::Takeover, self.router, since.elapsed());
        }
        Ok(())
    }

    pub fn failed(&mut self, hash: PaymentHash) -> Result<()> {
        ensure!(!self.end(hash)?.is_claimed, "a payee was paid, and its payer refunded");
        ensure!(self.has_lost_router, "a payment has failed, though its router has never been away");
        samples::note(Metric::Failure, self.router, 1);
        Ok(())
    }

    fn end(&mut self, hash: PaymentHash) -> Result<UnderWay> {
        self.under_way.remove(&hash).context("a payment has ended twice")
    }

    pub fn router_has_gone(&mut self) {
        self.has_lost_router = true;
        self.router_gone_since.get_or_insert_with(Instant::now);
    }
}
