//! A forward is declined when the cluster could not defend it, and that closes nothing.

mod closing;
mod costs;
mod padding;
mod starts;
mod wallet;

use std::{ops::Range, sync::Arc};

use channel::Direction::{Offered, Received};
use channel::{ChannelLimits, ChannelName, Commitment, Htlc};
use counterparty::Peer;
use policy::Undefended;
use quorum::Refusal;
use quorumwatch_claims::Reserve;
use writer::{Error, Operation};

use crate::world::World;

const SAT: u64 = 100_000;

fn cause<T>(result: Result<T, Error>) -> Option<Undefended> {
    match result {
        Ok(_) => None,
        Err(Error::Refused(Refusal::Forward(cause))) => Some(cause),
        Err(other) => panic!("{other}"),
    }
}

pub fn is_short(cause: Option<Undefended>) -> bool {
    matches!(cause, Some(Undefended::FeeWallet { needed_sat, held_sat }) if needed_sat > held_sat)
}

impl World {
    fn open_with_slots(&mut self) -> ChannelName {
        let id = ChannelName::of_first_node(self.remotes.len() as u64 + 1);
        let peer = Peer::named(id.id.0, id, self.signer().basepoints(id), false);
        self.open_with(peer.limited_to(ChannelLimits::USUAL))
    }

    /// We have 10,000 sat beside these HTLCs.
    fn hold_on_no_balance(&mut self, id: ChannelName, htlcs: &[Htlc]) -> Result<(), Error> {
        let state = self.state(id).next(0, 0);
        let first = self.remotes[&id].peer.state_at(0).unwrap().commitment();
        let ours_sat = 10_000 + htlcs.iter().map(Htlc::amount_sat).sum::<u64>();
        let commitment = Commitment {
            number: state.number(),
            to_holder_sat: 10_000,
            to_counterparty_sat: first.to_counterparty_sat + first.to_holder_sat - ours_sat,
            htlcs: htlcs.into(),
            ..first
        };
        let holder = state.sign(self.signer().commitment_point(id, state.number()), commitment.clone());
        let saved = self.carry_with(id, &[], |step| {
            step.holder = Some(holder);
            Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment = commitment;
        });
        saved.map(drop)
    }

    pub fn receive(&mut self, id: ChannelName, payments: Range<u32>) {
        let htlcs = Vec::from_iter(payments.map(|payment| self.htlc(Received, payment, SAT, 40)));
        self.carry(id, &htlcs).unwrap();
    }

    fn onward(&self, payments: Range<u32>) -> Vec<Htlc> {
        payments.map(|payment| self.htlc(Offered, payment, SAT, 30)).collect()
    }

    pub fn offer(&mut self, id: ChannelName, payments: Range<u32>) -> Option<Undefended> {
        cause(self.carry(id, &self.onward(payments)))
    }

    pub fn ask(&mut self, payments: Range<u32>) -> Option<Undefended> {
        cause(self.run(Operation::MayForward(self.onward(payments))))
    }

    /// A wallet of 1,500,000 sat at 50 sat/vB. Each HTLC takes about 10,000 sat of it.
    pub fn with_small_wallet() -> Self {
        let mut world = Self::with_wallet(&[Reserve::COIN_SAT / 5; 30]);
        world.set_fees(50, 1);
        world.mine(1);
        world
    }
}
