//! Who owns what in a channel, and how one update changes it.

use std::ops::RangeInclusive;

use channel::{
    ANCHOR_SAT, ChannelName, Commitment, Direction, Htlc, MAX_HTLCS, Preimage, Side, commitment_weight,
};

use crate::{FUNDING_SAT, identity::Identity};

const PAYMENT_SAT: RangeInclusive<u64> = 20_000..=40_000;

/// A side with less than this loses no more money. It covers 483 of the largest HTLCs, and the fee.
const LOW_BALANCE_SAT: u64 = FUNDING_SAT / 4;

/// 2.5 sat/vB.
const FEE_SAT_PER_1000_WEIGHT: u64 = 625;

/// Where the preimages of routed payments come from.
const ROUTE: Identity = Identity { seed: u64::MAX, name: ChannelName::of_first_node(u64::MAX) };

/// What one update asks for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    htlcs: u16,
    expiry: u32,
}

impl Change {
    pub fn new(htlcs: usize, expiry: u32) -> Self {
        assert!(htlcs <= MAX_HTLCS, "{htlcs} HTLCs do not fit in a commitment");
        Self { htlcs: htlcs as u16, expiry }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Payment {
    serial: u32,
    is_routed: bool,
    amount_sat: u32,
    expiry: u32,
    direction: Direction,
}

impl Payment {
    pub fn preimage(&self, identity: &Identity) -> Preimage {
        if self.is_routed { ROUTE } else { *identity }.preimage(self.serial)
    }
}

/// An HTLC on the caller's terms. Those with the same `payment` have the same hash on every channel.
#[derive(Clone, Copy, Debug)]
pub struct Routed {
    pub payment: u32,
    pub direction: Direction,
    pub amount_sat: u32,
    pub expiry: u32,
}

impl Routed {
    pub fn preimage(&self) -> Preimage {
        ROUTE.preimage(self.payment)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Ledger {
    pub number: u64,
    /// Indexed by side, before the funder pays the fee and the anchors.
    balances_sat: [u64; 2],
    /// Oldest first.
    pub pending: Vec<Payment>,
    payments_made: u32,
    /// What the funder pays beyond the usual fee.
    pub extra_fee_sat: u64,
}

impl Ledger {
    pub fn new() -> Self {
        Self {
            number: 0,
            balances_sat: [FUNDING_SAT / 2; 2],
            pending: Vec::new(),
            payments_made: 0,
            extra_fee_sat: 0,
        }
    }

    fn balance_sat(&self, side: Side) -> u64 {
        self.balances_sat[side as usize]
    }

    pub fn apply(&mut self, identity: &Identity, change: Change) {
        self.number += 1;
        let (had, wanted) = (self.pending.len(), usize::from(change.htlcs));
        if had == 0 && wanted == 0 {
            let richer = if self.balance_sat(Side::Holder) > FUNDING_SAT / 2 {
                Side::Holder
            } else {
                Side::Counterparty
            };
            let is_low = self.balance_sat(richer.other()) < LOW_BALANCE_SAT + PAYMENT_SAT.end();
            self.offer(identity, change.expiry, is_low.then_some(richer));
            return self.resolve_oldest(1);
        }
        self.resolve_oldest(if had == wanted { 1 } else { had.saturating_sub(wanted) });

        self.pending.reserve_exact(wanted - self.pending.len());
        let mut paying = [0; 2];
        self.pending.iter().for_each(|payment| paying[payment.direction.payer() as usize] += 1);
        while self.pending.len() < wanted {
            let full = [Side::Holder, Side::Counterparty]
                .into_iter()
                .find(|&side| paying[side as usize] == MAX_HTLCS / 2);
            paying[self.offer(identity, change.expiry, full.map(Side::other)) as usize] += 1;
        }
    }

    pub fn replace_pending(&mut self, htlcs: &[Routed]) {
        self.number += 1;
        self.resolve_oldest(self.pending.len());
        for &Routed { payment, direction, amount_sat, expiry } in htlcs {
            let balance = &mut self.balances_sat[direction.payer() as usize];
            *balance = balance.checked_sub(amount_sat.into()).expect("the payer can afford its HTLCs");
            self.pending.push(Payment { serial: payment, is_routed: true, amount_sat, expiry, direction });
        }
    }

    pub fn fail_pending(&mut self) {
        for payment in self.pending.drain(..) {
            self.balances_sat[payment.direction.payer() as usize] += u64::from(payment.amount_sat);
        }
    }

    /// Adds an HTLC, from a random side unless `payer` names one, and returns the side.
    fn offer(&mut self, identity: &Identity, expiry: u32, payer: Option<Side>) -> Side {
        let serial = self.payments_made;
        self.payments_made += 1;
        let bits = identity.draw(serial);
        let payer = payer.unwrap_or(if bits & 1 == 0 { Side::Holder } else { Side::Counterparty });
        let direction = if payer == Side::Holder { Direction::Offered } else { Direction::Received };
        let amount_sat = PAYMENT_SAT.start() + (bits >> 1) % (PAYMENT_SAT.end() - PAYMENT_SAT.start() + 1);
        self.balances_sat[payer as usize] -= amount_sat;
        self.pending.push(Payment {
            serial,
            is_routed: false,
            amount_sat: amount_sat as u32,
            expiry,
            direction,
        });
        payer
    }

    /// A payment succeeds unless its payer is running low, so that a channel can go on for ever.
    fn resolve_oldest(&mut self, count: usize) {
        for payment in self.pending.drain(..count) {
            let payer = payment.direction.payer();
            let gets =
                if self.balances_sat[payer as usize] < LOW_BALANCE_SAT { payer } else { payer.other() };
            self.balances_sat[gets as usize] += u64::from(payment.amount_sat);
        }
    }

    pub fn commitment(&self, identity: &Identity, funder: Side) -> Commitment {
        let weight = commitment_weight(self.pending.len()).to_wu();
        let fee_sat = weight * FEE_SAT_PER_1000_WEIGHT / 1000 + self.extra_fee_sat;
        let [to_holder_sat, to_counterparty_sat] = self.outputs_sat(funder, fee_sat + 2 * ANCHOR_SAT);
        let htlcs = self.pending.iter().map(|payment| Htlc {
            direction: payment.direction,
            amount_msat: u64::from(payment.amount_sat) * 1000,
            payment_hash: payment.preimage(identity).hash(),
            cltv_expiry: payment.expiry,
        });
        Commitment {
            number: self.number,
            to_holder_sat,
            to_counterparty_sat,
            fee_sat,
            htlcs: htlcs.collect(),
        }
    }

    /// The holder's and the counterparty's balance, once the funder has paid `costs_sat`.
    pub fn outputs_sat(&self, funder: Side, costs_sat: u64) -> [u64; 2] {
        let mut outputs = self.balances_sat;
        outputs[funder as usize] -= costs_sat;
        outputs
    }
}
