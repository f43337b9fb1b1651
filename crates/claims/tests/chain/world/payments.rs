//! Steps whose HTLCs and balances a test chooses, and which the cluster may refuse.

use std::sync::Arc;

use channel::{ChannelName, Commitment, CounterpartyCommitment, Direction, Htlc, Preimage, Step};
use quorum::Fact;
use writer::{Error, Operation};

use super::World;

pub fn preimage(payment: u32) -> Preimage {
    let mut bytes = [1; 32];
    bytes[..4].copy_from_slice(&payment.to_le_bytes());
    Preimage(bytes)
}

impl World {
    pub fn htlc(&self, direction: Direction, payment: u32, sat: u64, blocks: u32) -> Htlc {
        let (payment_hash, cltv_expiry) = (preimage(payment).hash(), self.height() + blocks);
        Htlc { direction, amount_msat: sat * 1000, payment_hash, cltv_expiry }
    }

    /// Moves both sides to the opening balances with these HTLCs. A refusal leaves the peer where it was.
    pub fn carry(&mut self, id: ChannelName, htlcs: &[Htlc]) -> Result<Commitment, Error> {
        self.carry_with(id, htlcs, |_| {})
    }

    pub fn carry_with(
        &mut self,
        id: ChannelName,
        htlcs: &[Htlc],
        edit: impl FnOnce(&mut Step),
    ) -> Result<Commitment, Error> {
        let mut step = self.step_carrying(id, htlcs);
        let commitment = step.counterparty.as_ref().unwrap().commitment.clone();
        edit(&mut step);
        self.save(id, step)?;
        self.remotes.get_mut(&id).unwrap().peer.advance(0, 0);
        self.revoke_previous(id);
        Ok(commitment)
    }

    pub fn step_carrying(&self, id: ChannelName, htlcs: &[Htlc]) -> Step {
        let state = self.state(id).next(0, 0);
        let opening = self.remotes[&id].peer.state_at(0).unwrap().commitment();
        let mut commitment = Commitment { number: state.number(), htlcs: htlcs.into(), ..opening };
        for htlc in htlcs {
            match htlc.direction {
                Direction::Offered => commitment.to_holder_sat -= htlc.amount_sat(),
                Direction::Received => commitment.to_counterparty_sat -= htlc.amount_sat(),
            }
        }
        let mut step = self.step_to(&state);
        step.holder =
            Some(state.sign(self.signer().commitment_point(id, state.number()), commitment.clone()));
        let point = step.counterparty.unwrap().point;
        step.counterparty = Some(Arc::new(CounterpartyCommitment { commitment, point }));
        step
    }

    /// For scenes whose wallet is too short for the insured rate: the node asks first, or says so, and is refused no step.
    pub fn admit_any_forward(&mut self) {
        self.run(Operation::AskBeforeForwarding).unwrap();
    }

    pub fn save_preimages(&mut self, id: ChannelName, payments: impl IntoIterator<Item = u32>) {
        self.save_facts(id, payments.into_iter().map(|payment| Fact::Preimage(preimage(payment))).collect());
    }
}
