//! A run in which a payer uses nothing but payments: to make us pay onward what we cannot collect, or to close
//! a healthy channel. The node is honest, and fails back whatever the cluster declines.
//!
//! [`tricks`] has the payer's side. Each is judged by the chain and the amounts, and not by any refusal's cause.

mod tricks;

use std::time::Duration;

use bitcoin::OutPoint;
use channel::{ChannelName, Direction};
use counterparty::{Peer, Routed, State};
use quorum::{Fact, Refusal, Role};
use writer::{Error, Operation};

use self::tricks::Trick;
use super::{ChainPlan, OnChain, funding};
use crate::{
    dice::{Mix, ms},
    network::Weather,
    work::Deed,
    world::World,
};

/// At 50 sat/vB, this wallet claims about 110 HTLCs.
const COINS: usize = 30;
const COIN_SAT: u64 = 54_400;
const SAT_PER_VB: u32 = 50;
const BLOCK_GAP: Duration = ms(1_500);
/// For a replica that has started to have read the chain and the wallet.
const SETTLING: Duration = Duration::from_secs(3);

struct Payer<'w> {
    world: &'w mut World,
    /// Each channel's newest saved state, by its place among the world's.
    states: Vec<State>,
}

impl World {
    /// Takes the place of [`World::run`]. Of the seed's plan it keeps only the speed of the machines.
    pub fn meet_payer(&mut self) {
        let plan = ChainPlan { nodes: None, lump_sum: false, ..ChainPlan::draw(&mut self.dice) };
        self.chain = Some(OnChain::with_wallet(plan, self.signer.fee_script(), COINS, COIN_SAT));
        // At the usual rate it would decline the floods whole, and no trick would be put to the chain.
        self.on_chain().mass_close.feerate_sat_vb = policy::MassClose::LEAST_INSURED_SAT_VB;
        // A wallet that also covered their channels' 483 slots would pay for every flood, admitted or not.
        self.on_chain().ignores_free_slots = true;
        (self.plan.weather, self.plan.clocks_drift, self.plan.tick) = (Weather::CALM, false, ms(20));
        self.start_all();
        self.form_cluster();
        self.wait_for("every request ends", |world| world.all_answered());
        self.plan.storm = Duration::ZERO;
        self.set_fees(SAT_PER_VB, 1);
        self.mine();
        self.run_for(SETTLING);

        let trick = Mix(Trick::WEIGHTS.to_vec()).draw(&mut self.dice).expect("they have weights");
        note!(self.record, "TRICK {trick:?}");
        self.record.hit("trick", trick.name());
        Payer { world: self, states: Vec::new() }.play(trick);
    }
}

impl Payer<'_> {
    fn open(&mut self, we_fund: bool) -> usize {
        let world = &mut *self.world;
        let id = ChannelName::of_first_node(world.dice.bits());
        let peer = Peer::named(world.dice.bits(), id, world.signer.basepoints(id), we_fund);
        world.on_chain().chain.fund([(funding(&peer.state()), peer.funding_output())]);
        world.channels.push(peer.state());
        self.states.push(peer.state());
        let channel = self.states.len() - 1;
        self.must_save(channel, peer.state());
        channel
    }

    fn open_any(&mut self) -> usize {
        let we_fund = self.world.dice.percent(50);
        self.open(we_fund)
    }

    /// Returns whether the step is saved. A node sends it again for as long as the outcome is open.
    fn save(&mut self, channel: usize, state: State) -> bool {
        let (node, id, mut step) = (self.node(), state.name(), self.world.step_to(&state));
        step.own_fees = state.own_fees(&state.commitment());
        self.world.oracle.introduce(&step, &state, true);
        while !self.world.record.has_failed() {
            self.world.book(node, id).planned = [(step.clone(), Some(state.clone()))].into();
            self.world.update(node, channel, Deed::Update);
            self.world.wait_for("every request ends", |world| world.all_answered());
            match self.world.book(node, id).last_error.take() {
                None => {
                    let revocation = state.number().checked_sub(1).map(|old| state.revocation_of(old));
                    self.states[channel] = state;
                    self.save_facts(channel, revocation.into_iter().map(Fact::Revocation).collect());
                    return true;
                }
                Some(Error::Unknown | Error::Refused(Refusal::NoMajority)) => self.world.run_for(ms(50)),
                Some(_) => break,
            }
        }
        false
    }

    /// For what the peer has signed, which a node cannot decline.
    fn must_save(&mut self, channel: usize, state: State) {
        let (id, number) = (state.name(), state.number());
        let is_saved = self.save(channel, state);
        require!(
            self.world.record,
            is_saved,
            "no payer closes a channel",
            "state {number} of {id} is refused"
        );
    }

    /// The next state has just these HTLCs, and the others are failed back.
    fn hold(&mut self, channel: usize, htlcs: &[Routed]) {
        self.must_save(channel, self.states[channel].next_holding(htlcs, 0));
    }

    /// Offers an HTLC for each of `incoming`, and lets the next hop settle them. Returns whether that was saved.
    fn pay_onward(&mut self, channel: usize, incoming: &[Routed]) -> bool {
        let offer = |htlc: &Routed| Routed { direction: Direction::Offered, ..*htlc };
        let outgoing = Vec::from_iter(incoming.iter().map(offer));
        let is_saved = self.save(channel, self.states[channel].next_holding(&outgoing, 0));
        self.world.record.path(!is_saved, "a forward is declined");
        is_saved
    }

    fn settle(&mut self, channel: usize) {
        self.must_save(channel, self.states[channel].next_with(&[]));
    }

    fn save_preimages(&mut self, channel: usize, htlcs: &[Routed]) {
        self.save_facts(channel, htlcs.iter().map(|htlc| Fact::Preimage(htlc.preimage())).collect());
    }

    fn save_facts(&mut self, channel: usize, facts: Vec<Fact>) {
        self.world.submit(self.node(), Operation::Facts { channel: self.states[channel].name(), facts });
        self.world.wait_for("every request ends", |world| world.all_answered());
    }

    fn incoming(&mut self, amount_sat: u32, blocks: u32) -> Routed {
        let (payment, expiry) = (self.world.dice.bits() as u32, self.height() + blocks);
        Routed { payment, direction: Direction::Received, amount_sat, expiry }
    }

    /// The node or one replica may restart.
    fn disturb(&mut self) {
        let world = &mut *self.world;
        if world.dice.percent(25) {
            let (index, until) = (world.dice.replica(), world.now + world.dice.up_to(ms(500)));
            world.stop(index, until);
        }
        if world.dice.percent(25) {
            self.restart_node();
        }
    }

    fn restart_node(&mut self) {
        let old = self.world.clients.remove(&self.node()).expect("the node is running");
        self.world.start_client(Role::FIRST_NODE, old.books);
        self.world.wait_for("every request ends", |world| world.all_answered());
    }

    fn mine(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.world.mine();
            self.world.run_for(BLOCK_GAP);
        }
    }

    /// The payer falls silent. Each of these HTLCs must be ours before it expires.
    fn collect(&mut self, owed: &[(usize, Routed)]) {
        let is_claimed = |payer: &Self, (channel, htlc): &(usize, Routed)| {
            let state = &payer.states[*channel];
            let point = payer.world.signer.commitment_point(state.name(), state.number());
            let ours = state.holders_target(point).expect("our points are good").built;
            let is_it = |listed: &channel::Htlc| {
                listed.payment_hash == htlc.preimage().hash()
                    && listed.amount_sat() == u64::from(htlc.amount_sat)
            };
            let mut outputs = ours.htlcs.iter().filter(|output| is_it(&output.htlc));
            outputs.all(|output| payer.is_spent(OutPoint::new(ours.txid, output.vout)))
        };
        let mut left = owed.to_vec();
        while let Some(expiry) = left.iter().map(|(_, htlc)| htlc.expiry).min() {
            if self.height() >= expiry || self.world.record.has_failed() {
                return self
                    .world
                    .record
                    .fail("what we paid for is ours", format!("{} HTLCs expire", left.len()));
            }
            self.mine(1);
            left.retain(|stake| !is_claimed(self, stake));
        }
    }

    fn require_open(&self, channel: usize) {
        let id = self.states[channel].name();
        require!(
            self.world.record,
            self.world.oracle.frozen(id).is_none(),
            "no payer closes a channel",
            "{id}"
        );
    }

    fn is_spent(&self, outpoint: OutPoint) -> bool {
        self.on_chain().chain.confirmed_spender(outpoint).is_some()
    }

    fn on_chain(&self) -> &OnChain {
        self.world.chain.as_ref().expect("this run has a chain")
    }

    fn height(&self) -> u32 {
        self.on_chain().height()
    }

    fn node(&self) -> u64 {
        self.world.clients_started - 1
    }
}
