//! What the node and the counterparties do.

use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use channel::tx::{self, CommitmentTx};
use channel::{
    ANCHOR_SAT, ChannelName, Commitment, CommitmentSignatures, CounterpartyCommitment, Direction, Side, Step,
};
use counterparty::{Peer, Published, State};
use quorum::Fact;
use writer::{Error, Operation, Reply, Saved};

use super::World;

/// The far end of a channel.
pub struct Remote {
    pub peer: Peer,
    /// Ours, for each of its commitments.
    pub signatures: Vec<CommitmentSignatures>,
}

/// What a commitment pays to the two sides together.
pub fn without_anchors(commitment: &Transaction) -> u64 {
    commitment.output.iter().map(|output| output.value.to_sat()).filter(|sat| *sat != ANCHOR_SAT).sum()
}

impl World {
    pub fn open(&mut self) -> ChannelName {
        self.open_limited_to(channel::MAX_HTLCS / 2)
    }

    /// With all of BOLT 2's, it has no limits of its own.
    pub fn open_limited_to(&mut self, slots: usize) -> ChannelName {
        let id = self.node.channel(channel::ChannelId(self.remotes.len() as u64 + 1));
        let peer = Peer::named(id.id.0, id, self.signer().basepoints(id), id.id.0.is_multiple_of(2));
        let limits = channel::ChannelLimits { htlcs_each_way: slots as u16, ..channel::ChannelLimits::USUAL };
        self.open_with(if slots < channel::MAX_HTLCS / 2 { peer.limited_to(limits) } else { peer })
    }

    pub fn open_with(&mut self, peer: Peer) -> ChannelName {
        self.mint(tx::funding_outpoint(peer.params()), peer.funding_output());
        self.open_unfunded(peer)
    }

    pub fn open_unfunded(&mut self, peer: Peer) -> ChannelName {
        let (id, state) = (peer.name(), peer.state());
        self.remotes.insert(id, Remote { peer, signatures: Vec::new() });
        self.save(id, self.step_to(&state)).unwrap();
        id
    }

    pub fn open_many(&mut self, count: usize) -> Vec<ChannelName> {
        (0..count).map(|_| self.open()).collect()
    }

    pub fn state(&self, id: ChannelName) -> State {
        self.remotes[&id].peer.state()
    }

    pub fn funding(&self, id: ChannelName) -> OutPoint {
        tx::funding_outpoint(self.remotes[&id].peer.params())
    }

    pub fn step_to(&self, state: &State) -> Step {
        state.step(self.signer().commitment_point(state.name(), state.number()))
    }

    /// Plans the next state, whose new HTLCs expire in so many blocks.
    pub fn next_step(&mut self, id: ChannelName, htlcs: usize, expiry: u32) -> Step {
        let expiry = self.height() + expiry;
        let state = self.remotes.get_mut(&id).unwrap().peer.advance(htlcs, expiry);
        self.step_to(&state)
    }

    /// Saves the next state and the revocation of the one before.
    pub fn update(&mut self, id: ChannelName, htlcs: usize, expiry: u32) {
        let step = self.next_step(id, htlcs, expiry);
        self.save(id, step).unwrap();
        self.revoke_previous(id);
    }

    /// The same, with both sides' commitments changed by `edit`. Returns their contents.
    pub fn update_with(
        &mut self,
        id: ChannelName,
        htlcs: usize,
        expiry: u32,
        edit: impl Fn(&mut Commitment),
    ) -> Commitment {
        let mut step = self.next_step(id, htlcs, expiry);
        let state = self.state(id);
        let mut commitment = state.commitment();
        edit(&mut commitment);
        step.holder =
            Some(state.sign(self.signer().commitment_point(id, state.number()), commitment.clone()));
        let point = step.counterparty.unwrap().point;
        step.counterparty = Some(Arc::new(CounterpartyCommitment { commitment: commitment.clone(), point }));
        self.save(id, step).unwrap();
        self.revoke_previous(id);
        commitment
    }

    pub fn save(&mut self, channel: ChannelName, step: Step) -> Result<Saved, Error> {
        let Reply::Saved(saved) = self.run(Operation::Update { channel, step })? else { panic!("not saved") };
        self.remotes.get_mut(&channel).unwrap().signatures.extend(saved.signatures.clone());
        Ok(saved)
    }

    pub fn revoke_previous(&mut self, id: ChannelName) {
        let state = self.state(id);
        self.save_facts(id, vec![Fact::Revocation(state.revocation_of(state.number() - 1))]);
    }

    pub fn save_facts(&mut self, channel: ChannelName, facts: Vec<Fact>) {
        self.run(Operation::Facts { channel, facts }).unwrap();
    }

    /// Hands over the preimage of every HTLC that pays us.
    pub fn fulfil(&mut self, id: ChannelName) {
        let state = self.state(id);
        let htlcs = state.commitment().htlcs;
        let htlcs = htlcs.iter().zip(state.preimages());
        let received = htlcs.filter(|(htlc, _)| htlc.direction == Direction::Received);
        self.save_facts(id, received.map(|(_, preimage)| Fact::Preimage(preimage)).collect());
    }

    pub fn try_close(&mut self, channel: ChannelName, within_blocks: u32) -> Result<Reply, Error> {
        self.run(Operation::Close { channel, within_blocks, closing: None })
    }

    pub fn close(&mut self, channels: &[ChannelName], within_blocks: u32) {
        for channel in channels {
            self.try_close(*channel, within_blocks).unwrap();
        }
    }

    /// The counterparty's commitment `number`, signed by both sides.
    pub fn theirs(&self, id: ChannelName, number: u64) -> Published {
        let remote = &self.remotes[&id];
        remote.peer.state_at(number).unwrap().publish(&remote.signatures[number as usize]).unwrap()
    }

    /// Hands that commitment to the miner.
    pub fn publish(&mut self, id: ChannelName, number: u64) -> Published {
        let published = self.theirs(id, number);
        self.give_to_miner([published.tx.clone()]);
        published
    }

    /// The same for a commitment that [`World::update_with`] made.
    pub fn publish_edited(&mut self, id: ChannelName, commitment: &Commitment) -> Transaction {
        let remote = &self.remotes[&id];
        let state = remote.peer.state_at(commitment.number).unwrap();
        let point = state.revocation().secret.point().unwrap();
        let built = CommitmentTx::build(state.params(), Side::Counterparty, point, commitment).unwrap();
        let signed =
            state.spend_funding(built.tx, &remote.signatures[commitment.number as usize].commitment).unwrap();
        self.give_to_miner([signed.clone()]);
        signed
    }

    pub fn give_to_miner(&mut self, transactions: impl IntoIterator<Item = Transaction>) {
        transactions.into_iter().for_each(|transaction| self.chain.submit_to_miner(transaction).unwrap());
    }

    pub fn is_closed(&self, id: ChannelName) -> bool {
        self.chain.confirmed_spender(self.funding(id)).is_some()
    }

    pub fn is_sealed_anywhere(&self, id: ChannelName) -> bool {
        let mut records = self.machines.iter().filter_map(|machine| machine.disk.image.channels.get(&id));
        records.any(|record| record.is_closing())
    }

    /// Our balance in the newest state, and its HTLCs in these directions.
    pub fn ours(&self, id: ChannelName, directions: &[Direction]) -> u64 {
        let commitment = self.state(id).commitment();
        let htlcs = commitment.htlcs.iter().filter(|htlc| directions.contains(&htlc.direction));
        commitment.to_holder_sat + htlcs.map(|htlc| htlc.amount_sat()).sum::<u64>()
    }

    pub fn balances(&self, ids: &[ChannelName]) -> u64 {
        ids.iter().map(|id| self.ours(*id, &[])).sum()
    }
}
