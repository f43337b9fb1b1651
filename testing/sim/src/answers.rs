//! Storms that try to make an answer untrue: an HTLC's outcome by a retry, or a read by a copy that comes late.

use channel::{Direction, NodeId};
use counterparty::Routed;
use quorum::Address;
use writer::Operation;

use crate::{
    dice::{Mix, ms},
    faults::Fault,
    network::{CLIENTS, Cut, EVERYONE, Weather, party},
    traffic::Kind,
    work::Deed,
    world::World,
};

const PAYMENTS: u32 = 200;
const EXPIRY_DELTA: u32 = 60;
const COPIES: u32 = Kind::Copies.bit() | Kind::Record.bit();
const TIPS: u32 = Kind::Read.bit() | Kind::Settle.bit();

impl World {
    pub fn tempt_answers(&mut self) {
        if self.chain.is_some() { self.forward_and_retry() } else { self.wipe_a_tail() }
    }

    /// The storm lasts until HTLCs have failed, and payments share their hashes across channels and nodes.
    fn forward_and_retry(&mut self) {
        let chain = &mut self.chain.as_mut().expect("it has a chain").plan;
        (chain.block_gap, chain.expiries) = (ms(500), 4);
        (self.plan.storm, self.plan.deed_gap, self.plan.open_channels) = (ms(20_000), ms(150), 2);
        self.plan.fault_gap = self.plan.fault_gap.max(ms(1_000));
        self.plan.deeds = Mix(vec![(Deed::Update, 8), (Deed::Facts, 2), (Deed::Read, 1), (Deed::Close, 1)]);
        self.plan.routes_payments = true;
        self.run();
    }

    /// A new payment, a forward of an earlier one, or a retry of one that has failed, most often at the same node.
    pub fn draw_routed(&mut self, node: NodeId, expiry: u32) -> Routed {
        let any = |payment| Routed { payment, direction: Direction::Received, amount_sat: 100_000, expiry };
        let at = self.dice.percent(80).then_some(node);
        let has_failed = |payment: &u32| self.was_taken_back(at, any(*payment).preimage().hash());
        let failed = Vec::from_iter((0..PAYMENTS).filter(has_failed));
        let is_retry = !failed.is_empty() && self.dice.percent(60);
        let payment = if is_retry { self.dice.pick(&failed) } else { self.dice.within(0..PAYMENTS) };
        match self.dice.percent(if is_retry { 10 } else { 50 }) {
            true => Routed { direction: Direction::Offered, ..any(payment) },
            false => Routed { expiry: expiry + EXPIRY_DELTA, ..any(payment) },
        }
    }

    /// A writer dies with a step on one replica, whose copies are slow. Its successors send invalid steps, die and read.
    fn wipe_a_tail(&mut self) {
        let plan = &mut self.plan;
        (plan.weather, plan.past_fault_model, plan.aimed_faults, plan.values) =
            (Weather::CALM, false, 0, None);
        (plan.storm, plan.open_channels, plan.ballast) = (ms(4_000), 1, 0);
        self.start_all();
        self.form_cluster();
        for _ in 0..3 {
            self.perform(Deed::Update, None);
            self.run_for(ms(400));
        }
        let (channel, holder) = (self.channels[0].name(), party(Address::Replica(self.dice.replica())));
        let (others, dies_at) = (EVERYONE & !CLIENTS & !holder, self.now + self.dice.span(ms(100), ms(400)));
        let deaf_until = dies_at + self.dice.span(ms(20), ms(300));
        self.network.cuts.extend([
            Cut {
                from: CLIENTS,
                to: others,
                kinds: Kind::Update.bit(),
                holds: false,
                until: dies_at + ms(2),
            },
            Cut { from: holder, to: others, kinds: COPIES, holds: true, until: self.plan.storm - ms(500) },
            Cut { from: holder, to: CLIENTS, kinds: TIPS, holds: false, until: deaf_until },
        ]);
        self.perform(Deed::Update, Some(0));
        self.run_for(dies_at - self.now);
        for _ in 0..self.dice.within(1..4) {
            let mut books = self.clients[&self.newest_writer(channel.node)].books.clone();
            books.forget_plans();
            self.restart_writer(channel.node, books, None);
            match self.now < deaf_until {
                true => self.perform(Deed::Junk, Some(0)),
                false => self.submit(self.newest_writer(channel.node), Operation::Read { channel }),
            }
            let life = self.dice.span(ms(20), ms(300));
            self.run_for(life);
        }
        self.run_for(self.plan.storm.saturating_sub(self.now));
        self.strike(Fault::NodeAmnesia, 0);
        self.settle();
    }
}
