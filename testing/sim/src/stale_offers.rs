//! A node sends one forward's step again and again, while hours pass and the replicas lose the chain.
//!
//! No chain runs. The replicas are given its height, which rises by one in every 5 to 15 minutes.

use std::time::Duration;

use channel::{Direction, NodeId, Step};
use counterparty::Routed;
use quorum::{Address, AgedHeight, ChainStatus, DEFAULT_CLTV_EXPIRY_DELTA, ReplicaSet, Time, replicas};
use writer::{Error, Operation, Reply};

use crate::{
    client::OPERATOR,
    dice::ms,
    network::{CLIENTS, Weather, parties},
    work::Deed,
    world::World,
};

const FIRST_HEIGHT: u32 = 1_000;
const MINUTE: Duration = Duration::from_secs(60);

/// The chain, and who sees it.
pub struct Heights {
    /// When each block from [`FIRST_HEIGHT`] on was mined.
    mined_at: Vec<Time>,
    blind: ReplicaSet,
}

impl Heights {
    fn tip(&self) -> u32 {
        FIRST_HEIGHT + self.mined_at.len() as u32 - 1
    }

    pub fn status_for(&self, index: u8) -> ChainStatus {
        ChainStatus { height: Some(self.tip()).filter(|_| !self.blind.contains(index)), ..Default::default() }
    }
}

impl World {
    pub fn outlast_a_payer(&mut self) {
        self.chain = None;
        self.heights = Some(Heights { mined_at: vec![Time::ZERO], blind: ReplicaSet::default() });
        let plan = &mut self.plan;
        (plan.weather, plan.past_fault_model, plan.aimed_faults, plan.values) =
            (Weather::CALM, false, 0, None);
        (plan.storm, plan.open_channels, plan.ballast, plan.clocks_drift) = (Time::ZERO, 1, 0, false);
        plan.tick = plan.tick.max(ms(20));
        self.start_all();
        self.form_cluster();
        self.wait_for("a channel opens", |world| {
            world.plan.storm = Time::ZERO;
            let node = world.newest_writer(NodeId::FIRST);
            match world.channels.first().map(|first| first.name()) {
                Some(channel) if world.book(node, channel).saved.is_some() => return Ok(()),
                Some(_) => world.perform(Deed::Update, Some(0)),
                None => world.perform(Deed::Update, None),
            }
            Err("it is not saved".to_owned())
        });
        let Some(first) = self.channels.first() else { return };
        let (channel, expiry) = (first.name(), FIRST_HEIGHT + self.dice.within(1..40));
        let offer = Routed { payment: 0, direction: Direction::Offered, amount_sat: 100_000, expiry };
        let state = first.next_holding(&[offer], 0);
        let step = Step { holder: None, ..self.step_to(&state) };
        self.oracle.introduce(&step, &state, true);
        for _ in 0..10 {
            if self.dice.percent(70) {
                let node = self.newest_writer(NodeId::FIRST);
                self.submit(node, Operation::AskBeforeForwarding);
                self.book(node, channel).in_flight += 1;
                self.submit(node, Operation::Update { channel, step: step.clone() });
            }
            let moment = self.dice.up_to(ms(5));
            self.run_for(moment);
            (0..self.dice.within(1..3)).for_each(|_| self.meet_an_accident(channel));
            let time = self.dice.pick(&[ms(1), ms(100), ms(600), ms(3_500)]);
            self.run_for(time);
        }
        self.wait_for("every request ends", |world| world.all_answered());
    }

    fn meet_an_accident(&mut self, channel: channel::ChannelName) {
        let node = self.newest_writer(NodeId::FIRST);
        match self.dice.below(20) {
            0..6 => self.let_hours_pass(),
            6..10 => {
                let blind = if self.dice.percent(70) { ReplicaSet::ALL } else { self.dice.replicas(0..5) };
                self.heights_mut().blind = blind;
                self.show_heights();
            }
            10..12 => {
                let down = if self.dice.percent(60) { ReplicaSet::ALL } else { self.dice.replicas(1..4) };
                down.iter().for_each(|index| self.stop(index, self.now));
            }
            12..15 => self.restart_writer(NodeId::FIRST, self.clients[&node].books.clone(), None),
            15..17 => {
                let side = if self.dice.percent(50) { CLIENTS } else { parties(self.dice.replicas(1..4)) };
                let until = self.now + self.dice.span(ms(10), ms(2_000));
                self.separate(side, until);
            }
            17..19 => {
                let mined_at = self.heights_mut().mined_at.clone();
                let place = self.dice.below(mined_at.len());
                let tip = AgedHeight::new(FIRST_HEIGHT + place as u32, self.now - mined_at[place]);
                self.submit(node, Operation::SetTip(tip));
            }
            _ => self.submit(OPERATOR, Operation::Close { channel, within_blocks: 6, closing: None }),
        }
    }

    /// Every process stands still meanwhile, which costs no ticks.
    fn let_hours_pass(&mut self) {
        let mut until = self.now;
        for _ in 0..self.dice.within(1..30) {
            until += self.dice.span(5 * MINUTE, 15 * MINUTE);
            self.heights_mut().mined_at.push(until);
        }
        let all = replicas().map(Address::Replica).chain(self.clients.keys().copied().map(Address::Client));
        self.paused_until = all.map(|process| (process, until + ms(1))).collect();
        self.run_for(until - self.now);
        self.show_heights();
        self.run_for(ms(1));
    }

    fn show_heights(&mut self) {
        for index in replicas() {
            let status = self.heights_mut().status_for(index);
            self.drive(index, |replica, now| {
                replica.tick(now);
                replica.set_chain(status)
            });
        }
    }

    /// The payer can have its HTLC back a whole delta after the offer's expiry, and half of that is the node's to use.
    pub fn judge_offers(&self, operation: &Operation, result: &Result<Reply, Error>) {
        let (Some(heights), Operation::Update { step, .. }) = (&self.heights, operation) else { return };
        let Some(offer) = step.counterparty.as_ref().and_then(|theirs| theirs.commitment.htlcs.first())
        else {
            return;
        };
        let is_stale = heights.tip() >= offer.cltv_expiry + u32::from(DEFAULT_CLTV_EXPIRY_DELTA / 2);
        let is_blind = heights.blind == ReplicaSet::ALL;
        require!(
            self.record,
            !(is_stale && result.is_ok()),
            "no stale forward is signed",
            "{offer:?} at {}",
            heights.tip()
        );
        self.record.path(is_blind && result.is_ok(), "an offer is signed by an old height");
        self.record.path(
            is_blind && is_stale && matches!(result, Err(Error::Unknown)),
            "an offer is withheld by an old height",
        );
    }

    fn heights_mut(&mut self) -> &mut Heights {
        self.heights.as_mut().expect("only such a run does this")
    }
}
