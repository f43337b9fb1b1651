//! What the node and the operator ask for, and how the node takes the answers.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use channel::{ChannelName, Point, Preimage, Revocation, Secret, Step};
use counterparty::{Peer, State};
use quorum::{Address, Fact, Intent, Refusal};
use writer::{Error, Operation, Reply, Saved};

use crate::{
    chain,
    client::OPERATOR,
    dice::{ms, us},
    faults::weighted,
    world::{Event, World},
};

const MOST_CHANNELS: usize = 16;
const BACKUPS_KEPT: usize = 8;

weighted!(Deed {
    Update = 4,
    /// Our commitment and theirs go in separate steps.
    UpdateInHalves = 4,
    /// The second is queued before the first is answered.
    TwoUpdates = 2,
    /// A step that only a signer can tell from a good one.
    Junk = 5,
    Facts = 5,
    FalseFact = 1,
    Read = 2,
    Close = 2,
    CloseCooperatively = 1,
    CloseRacingUpdate = 2,
    /// Several replicas freeze a channel on their own account.
    RivalFreezes = 1,
    Look = 2,
    /// Only where there are several nodes.
    Pry = 0,
    RemoveNode = 0,
});

/// What a node knows of its channels.
#[derive(Clone, Default)]
pub struct Books(BTreeMap<ChannelName, Book>);

#[derive(Clone, Default)]
pub struct Book {
    pub saved: Option<State>,
    /// Steps that are not known to be saved, with the state that each completes.
    pub planned: VecDeque<(Step, Option<State>)>,
    pub in_flight: usize,
    pub closing: bool,
    pub saves: u64,
    pub last_error: Option<Error>,
}

impl Books {
    pub fn of(&mut self, id: ChannelName) -> &mut Book {
        self.0.entry(id).or_default()
    }

    pub fn forget_plans(&mut self) {
        self.0.values_mut().for_each(|book| book.planned.clear());
    }

    pub fn forget_requests(&mut self) {
        self.0.values_mut().for_each(|book| book.in_flight = 0);
    }
}

impl World {
    pub fn next_deed(&mut self) {
        let gap = self.dice.up_to(self.plan.deed_gap * 2);
        self.after(gap, Event::NextDeed);
        if let Some(deed) = self.plan.deeds.draw(&mut self.dice) {
            self.perform(deed, None);
        }
        if self.plan.values.is_some() {
            let node = self.pick_node();
            self.use_values(node);
        }
    }

    fn pick_node(&mut self) -> u64 {
        let nodes = Vec::from_iter(self.clients.keys().copied().filter(|number| *number != OPERATOR));
        self.dice.pick(&nodes)
    }

    pub fn perform(&mut self, deed: Deed, channel: Option<usize>) {
        let node = self.pick_node();
        if self.wakes_at(Address::Client(node)).is_some() {
            return;
        }
        let place = channel.unwrap_or_else(|| self.pick_channel());
        let channel = self.channels[place].name();
        let node =
            if self.is_writer_of(node, channel.node) { node } else { self.newest_writer(channel.node) };
        if self.wakes_at(Address::Client(node)).is_some() {
            return;
        }
        let anyone = self.dice.pick(&[node, OPERATOR]);
        let within_blocks = self.dice.within(2..12);
        self.record.hit("deed", deed.name());
        match deed {
            Deed::Update | Deed::UpdateInHalves | Deed::TwoUpdates => self.update(node, place, deed),
            Deed::Pry => self.pry(),
            Deed::RemoveNode => self.remove_a_node(),
            Deed::Junk => self.send_junk(node, place),
            Deed::Facts => self.send_facts(node, channel),
            Deed::FalseFact => {
                let number = self.book(node, channel).saved.as_ref().map_or(0, State::number);
                let revocation = Fact::Revocation(Revocation { number, secret: Secret([1; 32]) });
                let fact = self.dice.pick(&[revocation, Fact::Preimage(Preimage([1; 32]))]);
                self.oracle.mark_false(fact);
                self.submit(node, Operation::Facts { channel, facts: vec![fact] });
            }
            Deed::Read => self.submit(anyone, Operation::Read { channel }),
            Deed::Close => self.submit(anyone, Operation::Close { channel, within_blocks, closing: None }),
            Deed::CloseCooperatively => {
                let Some(state) = self.book(node, channel).saved.clone() else { return };
                let closing = Some(Arc::new(state.closing(self.signer.sweep_script())));
                self.submit(node, Operation::Close { channel, within_blocks, closing });
            }
            Deed::CloseRacingUpdate => {
                for deed in [Deed::Close, Deed::Update, Deed::Update] {
                    let delay = self.dice.span(us(100), ms(50));
                    self.after(delay, Event::Deed(deed, Some(place)));
                }
            }
            Deed::RivalFreezes => {
                self.update(node, place, Deed::Update);
                for index in self.dice.replicas(1..5).iter() {
                    let intent = Intent::ordered(self.dice.within(2..12));
                    if self.wakes_at(Address::Replica(index)).is_none() {
                        self.oracle.close_ordered(channel);
                        self.drive(index, |replica, now| replica.freeze(now, channel, intent));
                    }
                }
            }
            Deed::Look => {
                let (index, token) = (self.dice.replica(), self.dice.bits() | 1 << 63);
                if self.wakes_at(Address::Replica(index)).is_none() {
                    self.oracle.look_begins(index, token, channel, true);
                    self.drive(index, |replica, now| replica.look(now, channel, true, token));
                }
            }
        }
    }

    pub fn book(&mut self, node: u64, channel: ChannelName) -> &mut Book {
        self.clients.get_mut(&node).expect("the node is running").books.of(channel)
    }

    /// Mostly a channel that is not frozen, and a new one when too few are left.
    fn pick_channel(&mut self) -> usize {
        let open =
            (0..self.channels.len()).filter(|at| self.oracle.frozen(self.channels[*at].name()).is_none());
        let open = Vec::from_iter(open);
        if open.len() < self.plan.open_channels && self.channels.len() < MOST_CHANNELS {
            let id = self.new_channel_name();
            let peer = Peer::named(self.dice.bits(), id, self.signer.basepoints(id), self.dice.percent(50));
            if let Some(on_chain) = &mut self.chain {
                on_chain.chain.fund([(chain::funding(&peer.state()), peer.funding_output())]);
            }
            self.channels.push(peer.state());
            return self.channels.len() - 1;
        }
        if open.is_empty() || self.dice.percent(15) {
            self.dice.below(self.channels.len())
        } else {
            self.dice.pick(&open)
        }
    }

    /// The state after the last that the node has planned or saved.
    fn plan_state(&mut self, node: u64, place: usize) -> State {
        let first = self.channels[place].clone();
        let (height, ahead) = self.chain.as_ref().map_or((1000, 100), |on| (on.height(), on.plan.expiries));
        let (htlcs, expiry) =
            (self.dice.below(self.plan.most_htlcs + 1), height + self.dice.within(0..ahead));
        let routed = self
            .plan
            .routes_payments
            .then(|| [expiry, expiry + 1].map(|expiry| self.draw_routed(first.name().node, expiry)));
        let book = self.book(node, first.name());
        let last = book.planned.back().and_then(|(_, state)| state.as_ref()).or(book.saved.as_ref());
        last.map_or(first, |last| {
            routed.map_or_else(|| last.next(htlcs, expiry), |routed| last.next_holding(&routed, 0))
        })
    }

    pub fn step_to(&self, state: &State) -> Step {
        state.step(self.signer.commitment_point(state.name(), state.number()))
    }

    /// Plans the next state unless one is still unsaved, and sends it.
    pub fn update(&mut self, node: u64, place: usize, how: Deed) {
        let channel = self.channels[place].name();
        if self.book(node, channel).in_flight > 0 {
            return;
        }
        let count = if how == Deed::TwoUpdates { 2 } else { 1 };
        for _ in self.book(node, channel).planned.len()..count {
            let state = self.plan_state(node, place);
            let mut step = self.step_to(&state);
            if how == Deed::UpdateInHalves {
                let half = Step { open: step.open.take(), holder: step.holder.take(), ..Step::default() };
                self.oracle.introduce(&half, &state, true);
                self.book(node, channel).planned.push_back((half, None));
            }
            self.oracle.introduce(&step, &state, true);
            self.book(node, channel).planned.push_back((step, Some(state)));
        }
        let book = self.book(node, channel);
        let count = if book.planned[0].1.is_some() { count } else { 1 };
        let steps = Vec::from_iter(book.planned.iter().take(count).map(|(step, _)| step.clone()));
        book.in_flight = steps.len();
        steps.into_iter().for_each(|step| self.submit(node, Operation::Update { channel, step }));
    }

    fn send_junk(&mut self, node: u64, place: usize) {
        let state = self.plan_state(node, place);
        let mut step = self.step_to(&state);
        match (self.dice.below(3), &mut step.holder, &mut step.counterparty) {
            (0, _, Some(theirs)) => Arc::make_mut(theirs).point = Point([0xff; 33]),
            (_, Some(ours), _) => {
                let signatures = &mut Arc::make_mut(ours).counterparty_signatures;
                signatures.htlcs.last_mut().unwrap_or(&mut signatures.commitment).0[40] ^= 1;
            }
            _ => unreachable!("a whole step has both commitments"),
        }
        self.oracle.introduce(&step, &state, false);
        self.book(node, state.name()).in_flight += 1;
        self.submit(node, Operation::Update { channel: state.name(), step });
    }

    fn send_facts(&mut self, node: u64, channel: ChannelName) {
        let Some(state) = self.book(node, channel).saved.clone() else { return };
        let revocation = state.number().checked_sub(1).map(|old| Fact::Revocation(state.revocation_of(old)));
        let known = revocation.into_iter().chain(state.preimages().map(Fact::Preimage));
        let facts = Vec::from_iter(known.filter(|_| self.dice.percent(70)));
        self.submit(node, Operation::Facts { channel, facts });
    }

    fn tell_counterparty(&mut self, operation: &Operation, result: &Result<Reply, Error>) {
        let Some(on_chain) = &mut self.chain else { return };
        match (operation, result) {
            (
                Operation::Update { step, .. },
                Ok(Reply::Saved(Saved { signatures: Some(signatures), .. })),
            ) => {
                on_chain.we_signed(self.oracle.planned(step), signatures.clone());
            }
            (
                Operation::Close { channel, closing: Some(closing), .. },
                Ok(Reply::Frozen { signature: Some(ours), .. }),
            ) => {
                let close = self
                    .oracle
                    .frozen_planned(*channel)
                    .and_then(|state| state.closing_tx(closing, ours).ok());
                // Otherwise it walks away, and our commitment must go out at the deadline.
                if let Some(close) = close.filter(|_| self.dice.percent(60)) {
                    self.hand_to_miner(close, "cooperative close sent");
                }
            }
            _ => {}
        }
    }

    pub fn react(&mut self, node: u64, operation: Operation, result: Result<Reply, Error>) {
        self.tell_counterparty(&operation, &result);
        if let Ok(Reply::Connected(_)) = result {
            self.take_over_values(node);
        }
        let Operation::Update { channel, step } = operation else { return };
        let place = self.channels.iter().position(|first| first.name() == channel);
        let book = self.clients.get_mut(&node).expect("the node is running").books.of(channel);
        book.in_flight -= 1;
        book.last_error = result.as_ref().err().cloned();
        let is_planned = book.planned.front().is_some_and(|(planned, _)| *planned == step);
        match result {
            Ok(_) if is_planned => {
                book.saves += 1;
                book.saved = book.planned.pop_front().and_then(|(_, state)| state).or(book.saved.take());
                if self.backups.len() < BACKUPS_KEPT && self.dice.percent(30) {
                    self.backups.push(self.clients[&node].books.clone());
                }
            }
            Err(Error::Closing) => {
                book.closing = true;
                // A careless node goes on with a different step.
                book.planned.clear();
            }
            // The node is out of date, and takes up the newest state by some means of its own.
            Err(Error::Refused(Refusal::Invalid(_))) if is_planned => {
                self.record.path(true, "a node out of date is refused");
                let Some(state) = self.oracle.furthest_planned(channel).cloned() else { return };
                let mut step = self.step_to(&state);
                step.open = None;
                self.oracle.introduce(&step, &state, true);
                self.book(node, channel).planned = [(step, Some(state))].into();
            }
            Err(Error::Refused(Refusal::Forward(_))) if self.plan.routes_payments => book.planned.clear(),
            // The payment is given up, and another takes its place.
            Err(Error::Unknown) if self.dice.percent(30) => self.book(node, channel).planned.clear(),
            _ => {}
        }
        for (deed, percent) in [(Deed::Update, 25), (Deed::Facts, 25)] {
            if self.dice.percent(percent) {
                let delay = self.dice.span(us(100), ms(20));
                self.after(delay, Event::Deed(deed, place));
            }
        }
    }
}
