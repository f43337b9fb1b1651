//! Freezing a channel: look, seal, choose, certify. Any trusted replica may do it, and they take turns.

use std::{cmp::Reverse, collections::BinaryHeap, mem, sync::Arc, time::Duration};

use channel::{ChannelName, Htlc, Invalid};
use quorum::{
    Answer, Ballot, Change, Channel, Choice, Chosen, Intent, Proven, Refusal, ReplicaSet, Request, Seal,
    Time, doubled, replicas, turn,
};
use rustc_hash::{FxHashMap, FxHashSet};
use signer::Certificate;

use crate::{
    close::{
        orders::{Order, Stage},
        rounds::{Agreed, Ended, Failure, Phase, Purpose, Rounds},
        voter,
    },
    core::Core,
    serve::reserve::{self, Room},
    trust::{forks, proof_wait},
};

/// Many times what a freeze takes, so that the next replica seldom steps in on a live one.
const TURN: Duration = Duration::from_millis(150);
/// A client has lost patience with the replica that is at work, so this one waits only for a freeze's length.
const TURN_WHEN_ORDERED: Duration = Duration::from_millis(50);
const LONGEST_TURN: Duration = Duration::from_secs(2);
/// Another replica's freeze is left alone until it has stood still for this many rounds. One phase can take
/// twice as long as the look that measured it, and takes a round more to show.
const ROUNDS_OF_PATIENCE: u32 = 4;
/// After this, and the time that rounds take, the watcher must find its reason again: the HTLC may have been
/// settled while this replica slept.
const REASON_KEEPS: Duration = Duration::from_secs(3);
/// A client's retries replace its older orders.
const MAX_ORDERS: usize = 8;
/// Channels that clients may have ordered closed at one time.
const MAX_CHANNELS: usize = 1 << 17;
/// With this many, a channel that this replica does not hold is left to another. A flood of made-up ids would
/// otherwise queue its looks ahead of every real close and penalty.
const MAX_CHANNELS_FOR_UNKNOWN: usize = 1024;

#[derive(Default)]
struct Task {
    orders: Vec<Order>,
    /// What the chain watcher has asked for.
    wanted: Option<Intent>,
    wanted_at: Time,
    /// The HTLCs that it was asked for, if that was its only reason.
    for_htlcs: Vec<Htlc>,
    /// Its reason is a close on the chain that the stores know, so the freeze need not wait for a proof.
    has_closed: bool,
    /// What the orders of the last look asked for, if it found no height.
    undated: Option<Intent>,
    /// When to start. `None` while a round is under way.
    due: Option<Time>,
    /// The last `due` that was put among the deadlines.
    queued_for: Option<Time>,
    tries: u8,
    /// Any other ballot shows that somebody else is at work.
    last_ballot: Ballot,
    /// When the seal here last changed. `None` if not since the task began.
    seal_changed: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Freezer {
    tasks: FxHashMap<ChannelName, Task>,
    /// Every time that a task has been due at, soonest first. The task knows whether it still holds.
    deadlines: BinaryHeap<Reverse<(Time, ChannelName)>>,
    /// Orders that came while no height was known. In a seal, those give way to an earlier order's deadline.
    undated: FxHashMap<ChannelName, Intent>,
    dated_at: Time,
    /// When the first of the tasks came, or a task last ended with its channel frozen.
    progressed: Time,
    /// The peers that were away at the last tick.
    away: ReplicaSet,
}

impl Freezer {
    pub fn stalled_since(&self) -> Option<Time> {
        (!self.tasks.is_empty()).then_some(self.progressed)
    }

    pub fn order(&mut self, core: &mut Core, rounds: &mut Rounds, id: ChannelName, order: Order) {
        if !core.vouches_for(order.reply, id) {
            return;
        }
        let most = if core.record(id).exists() { MAX_CHANNELS } else { MAX_CHANNELS_FOR_UNKNOWN };
        if self.tasks.len() >= most {
            return core.answer_now(order.reply, Answer::Refused(Refusal::Overloaded));
        }
        let task = self.task(core, id, core.now);
        if task.orders.len() == MAX_ORDERS {
            task.orders.remove(0);
        }
        task.orders.push(order);
        if task.tries == 0 {
            task.due = task.due.map(|due| due.min(core.now + TURN_WHEN_ORDERED));
        }
        self.start_if_due(core, rounds, id);
    }

    pub fn want(&mut self, core: &mut Core, rounds: &mut Rounds, id: ChannelName, intent: Intent) {
        self.want_for(core, rounds, id, intent, Vec::new());
    }

    pub fn want_for(
        &mut self,
        core: &mut Core,
        rounds: &mut Rounds,
        id: ChannelName,
        intent: Intent,
        htlcs: Vec<Htlc>,
    ) {
        let task = self.task(core, id, core.now + TURN * place(core, id));
        if task.wanted.is_none() || !task.for_htlcs.is_empty() {
            task.for_htlcs = htlcs;
        }
        task.wanted = Some(task.wanted.map_or(intent, |wanted| wanted.merged(intent)));
        task.wanted_at = core.now;
        self.start_if_due(core, rounds, id);
    }

    pub fn want_closed(&mut self, core: &mut Core, rounds: &mut Rounds, id: ChannelName, intent: Intent) {
        self.task(core, id, core.now + TURN * place(core, id)).has_closed = true;
        self.want(core, rounds, id, intent);
    }

    pub fn seal_changed(&mut self, core: &mut Core, id: ChannelName) {
        let record = core.record(id);
        if let Some(seal) = record.seal.as_ref().filter(|_| record.frozen().is_none()) {
            let (away, task) = (self.away, self.task(core, id, core.now));
            task.seal_changed = Some(core.now);
            if task.due.is_some() && task.last_ballot != seal.ballot {
                task.last_ballot = seal.ballot;
                task.wait_turn(core, id);
                task.hasten_if_abandoned(core, id, away);
            }
        } else if let Some(task) = self.tasks.get_mut(&id) {
            task.hasten_if_frozen(core, &record);
        } else if is_unfinished(core, &record) {
            self.task(core, id, core.now + TURN * place(core, id));
        }
        self.conclude(core, id);
    }

    /// Has each undated order hasten its close, once its blocks can be counted.
    fn date_orders(&mut self, core: &mut Core, rounds: &mut Rounds) {
        if self.undated.is_empty() || core.now < self.dated_at + TURN {
            return;
        }
        self.dated_at = core.now;
        let Some(height @ 1..) = core.height.for_deadline(core.now, false) else { return };
        for (id, intent) in mem::take(&mut self.undated) {
            let intent = intent.dated(height);
            if core.record(id).seal.as_ref().is_some_and(|seal| !seal.intent.covers(intent)) {
                self.undated.insert(id, intent);
                self.want(core, rounds, id, intent);
            }
        }
    }

    fn notice_absences(&mut self, core: &mut Core, round: Duration) {
        let away: ReplicaSet = core.peers().filter(|peer| is_away(core, *peer, round)).collect();
        if mem::replace(&mut self.away, away) != away
            && !away.is_empty()
            && core.liveness.majority_live(core.now)
        {
            for id in self.tasks.keys().copied().collect::<Vec<_>>() {
                self.tasks.entry(id).and_modify(|task| task.hasten_if_abandoned(core, id, away));
                self.conclude(core, id);
            }
        }
    }

    pub fn tick(&mut self, core: &mut Core, rounds: &mut Rounds) {
        self.date_orders(core, rounds);
        self.notice_absences(core, rounds.usual_time(core.now));
        while let Some(&Reverse((due, id))) = self.deadlines.peek()
            && due <= core.now
        {
            self.deadlines.pop();
            if let Some(task) = self.tasks.get_mut(&id).filter(|task| task.queued_for == Some(due)) {
                task.queued_for = None;
                self.start_if_due(core, rounds, id);
            }
        }
    }

    pub fn advance(&mut self, core: &mut Core, rounds: &mut Rounds, ended: Ended) {
        let Ended { id, phase, result, .. } = ended;
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let had_majority = result.is_ok();
        let patience = rounds.usual_time(core.now) * ROUNDS_OF_PATIENCE;
        let view = result.as_ref().ok().map(|agreed| &agreed.view);
        // A full disk may have no room for the frozen state, and then goes by what the round has shown.
        let mut unstored = view.filter(|_| core.disk.is_full).cloned();
        let next = match (phase, result) {
            (Phase::Look { .. }, Ok(agreed)) => {
                let late: Vec<_> = task.orders.extract_if(.., |order| order.stage == Stage::New).collect();
                let next = task.looked(core, agreed.view, patience);
                if let (Some((_, Phase::Seal { intent, .. })), Some(order)) = (&next, task.undated.take())
                    && intent.is_dated()
                {
                    self.undated.entry(id).and_modify(|known| *known = known.merged(order)).or_insert(order);
                }
                task.orders.extend(late);
                next
            }
            (Phase::Look { .. }, Err(_)) => {
                task.give_up(core, &core.record(id), Refusal::NoMajority);
                None
            }
            (Phase::Seal { ballot, intent }, Ok(Agreed { view, .. })) => {
                let acted_on = task.orders.iter_mut().filter(|order| order.stage == Stage::ActedOn);
                acted_on.for_each(|order| order.reach(Stage::Sealed));
                let is_decided = view.pruned || view.frozen().is_some();
                let state = match state_to_freeze(&view) {
                    _ if is_decided => None,
                    Chosen::NoState => Some(None),
                    Chosen::Whole(state) => Some(Some(state)),
                    // Only the loss of three stores can hide it.
                    Chosen::Named(_) => None,
                };
                state.map(|state| (view, Phase::Choose { ballot, intent, state }))
            }
            (Phase::Choose { state: None, .. }, Ok(_)) => {
                core.prune(id, None);
                None
            }
            (Phase::Choose { ballot, intent, state }, Ok(Agreed { vector, votes, .. })) => {
                if let [(a, Some(first)), (b, Some(second)), (c, Some(third))] = votes {
                    let motion = voter::motion(state.as_deref(), ballot, &vector);
                    let certificate = Certificate { motion, votes: [(a, first), (b, second), (c, third)] };
                    let choice = Choice { ballot, state: state.into(), certificate: Some(certificate) };
                    let seal = Seal { ballot, intent, choice: Some(choice) };
                    unstored.iter_mut().for_each(|view| view.merge_seal(&seal));
                    spread(core, id, seal);
                }
                None
            }
            (_, Err(Failure::Outbid | Failure::NoMajority)) => None,
        };
        match next {
            Some((view, phase)) => rounds.start(core, view, Purpose::Freeze, phase),
            None => {
                task.tries = task.tries.saturating_add(1);
                task.wait_turn(core, id);
                let own = core.record(id);
                let unstored =
                    unstored.filter(|view| view.frozen().is_some() && own.frozen().is_none() && !own.pruned);
                let record = unstored.map_or(own, Arc::new);
                if had_majority {
                    task.hasten_if_frozen(core, &record);
                    task.hasten_if_abandoned(core, id, self.away);
                }
                self.conclude_by(core, record);
            }
        }
    }

    fn task(&mut self, core: &Core, id: ChannelName, due: Time) -> &mut Task {
        if self.tasks.is_empty() {
            self.progressed = core.now;
        }
        self.tasks.entry(id).or_insert_with(|| Task { due: Some(due), ..Task::default() })
    }

    fn start_if_due(&mut self, core: &mut Core, rounds: &mut Rounds, id: ChannelName) {
        self.conclude(core, id);
        let Some(task) = self.tasks.get_mut(&id) else { return };
        if task.due.take_if(|due| *due <= core.now).is_none() {
            return;
        }
        if task.is_left_to_another(core, rounds.usual_time(core.now) * ROUNDS_OF_PATIENCE)
            && core.record(id).frozen().is_none()
        {
            task.due = Some(core.now + TURN);
            self.conclude(core, id);
        } else if core.trusted.channel(id) {
            task.orders.iter_mut().for_each(|order| order.reach(Stage::LookedFor));
            rounds.queue(id, Purpose::Freeze, Phase::Look { trusted_only: true });
        } else {
            // The watcher's reason may be stale by the time this replica is trusted.
            task.wanted = None;
            task.wait_turn(core, id);
            self.conclude(core, id);
        }
    }

    fn conclude(&mut self, core: &mut Core, id: ChannelName) {
        self.conclude_by(core, core.record(id));
    }

    /// Answers the orders that the record now meets, and drops a task with nothing left to do or queues its deadline.
    fn conclude_by(&mut self, core: &mut Core, record: Arc<Channel>) {
        let id = record.id;
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let is_frozen = record.frozen().is_some();
        let sealed_for = |intent| record.seal.as_ref().is_some_and(|seal| seal.intent.covers(intent));
        task.wanted.take_if(|wanted| record.pruned || (is_frozen && sealed_for(*wanted)));
        task.orders
            .extract_if(.., |order| order.is_met_by(&record))
            .for_each(|order| order.confirm(core, &record));
        let unfinished = is_unfinished(core, &record);
        if task.due.is_some() && task.orders.is_empty() && task.wanted.is_none() && !unfinished {
            self.tasks.remove(&id);
            if is_frozen || record.pruned {
                self.progressed = core.now;
            }
        } else if task.queued_for != task.due {
            task.queued_for = task.due;
            self.deadlines.extend(task.due.map(|due| Reverse((due, id))));
        }
    }
}

impl Task {
    fn is_left_to_another(&self, core: &Core, patience: Duration) -> bool {
        !is_away(core, self.last_ballot.proposer(), patience / ROUNDS_OF_PATIENCE)
            && self.seal_changed.is_some_and(|changed| core.now < changed + patience)
    }

    fn wait_turn(&mut self, core: &Core, id: ChannelName) {
        let wait = match self.tries {
            0 if !self.orders.is_empty() => TURN_WHEN_ORDERED,
            tries => doubled(TURN, tries, LONGEST_TURN) * (1 + place(core, id)),
        };
        self.due = Some(core.now + wait);
    }

    /// Turns grow with each try so that rivals stop outbidding each other, and a proposer that is away outbids nobody.
    fn hasten_if_abandoned(&mut self, core: &Core, id: ChannelName, away: ReplicaSet) {
        if self.last_ballot != Ballot::default() && away.contains(self.last_ballot.proposer()) {
            self.due = self.due.map(|due| due.min(core.now + TURN * (1 + place(core, id))));
        }
    }

    /// There is nothing left to duel over, so a client need not wait for this replica's turn.
    fn hasten_if_frozen(&mut self, core: &Core, record: &Channel) {
        if self.due.is_some() && !self.orders.is_empty() && record.frozen().is_some() {
            self.due = Some(core.now);
        }
    }

    fn give_up(&mut self, core: &mut Core, record: &Channel, refusal: Refusal) {
        self.wanted = None;
        for mut order in self.orders.drain(..) {
            // The seal may be the work of this order, before a restart.
            if record.is_closing() {
                order.reach(Stage::ActedOn);
            }
            order.refuse(core, refusal.clone());
        }
    }

    /// Decides, from a trusted majority's view, whether to seal.
    fn looked(&mut self, core: &mut Core, mut view: Channel, patience: Duration) -> Option<(Channel, Phase)> {
        if view.pruned {
            return None;
        }
        // This replica may have missed the doubt or the proof. The watcher's freeze goes on, since a peer's close needs it.
        if view.is_left_to_peer() {
            self.orders.drain(..).for_each(|order| order.refuse(core, Refusal::ClusterBehind));
        }
        let state = state_to_freeze(&view);
        if state == Chosen::NoState && view.seal.is_none() {
            self.give_up(core, &view, Invalid::UnknownChannel.into());
            return None;
        }
        let is_settled = !self.for_htlcs.is_empty() && !lists_any(&view, &self.for_htlcs);
        self.wanted.take_if(|_| is_settled || core.now > self.wanted_at + REASON_KEEPS + patience);
        let seal = view.seal.as_deref();
        let mut asked = Vec::from_iter(self.wanted.into_iter().chain(seal.map(|seal| seal.intent)));
        asked.extend(view.held_close().filter(|_| !core.awaits_proof));
        let state = state.whole().map(Arc::as_ref);
        self.orders.retain(|order| order.intent(core, state).map(|intent| asked.push(intent)).is_some());
        self.undated = asked.iter().copied().filter(|intent| !intent.is_dated()).reduce(Intent::merged);
        let intent = asked.into_iter().reduce(Intent::merged)?;
        // A later order must not take the place of the one that forced the close.
        let intent = view.origin().forced.map_or(intent, |first| intent.because(first));
        self.has_closed &= self.wanted.is_some();
        if proof_wait::hold(core, &view, intent) && !self.has_closed {
            self.wanted = None;
            self.orders.drain(..).for_each(|order| core.answer(order.reply, Answer::Held));
            return None;
        }
        let promised = seal.map(|seal| seal.ballot).unwrap_or_default();
        let ballot = if view.frozen().is_some() {
            if self.orders.is_empty() && seal.is_some_and(|seal| seal.intent == intent) {
                return None;
            }
            // Only the intent has to spread, which needs no new ballot.
            promised
        } else if promised != self.last_ballot {
            self.last_ballot = promised;
            return None;
        } else if self.is_left_to_another(core, patience) {
            return None;
        } else {
            promised.next_by(core.index, core.random())
        };
        self.last_ballot = ballot;
        self.orders.iter_mut().for_each(|order| order.reach(Stage::ActedOn));
        // With the seal in the view, a replica sends its record only if it holds more than that.
        view.merge_seal(&Seal { ballot, intent, choice: None });
        Some((view, Phase::Seal { ballot, intent }))
    }
}

/// Whether the record has a freeze that somebody must finish now: a seal with no certificate, or a close that was held.
pub(crate) fn is_unfinished(core: &Core, record: &Channel) -> bool {
    (record.seal.is_some() && record.frozen().is_none() && !proof_wait::holds_seal(core, record))
        || (!core.awaits_proof && record.held_close().is_some())
}

fn lists_any(view: &Channel, htlcs: &[Htlc]) -> bool {
    let wanted = FxHashSet::from_iter(htlcs);
    let mut commitments = view.states().flat_map(|state| view.unrevoked_commitments(state));
    commitments.any(|commitment| commitment.htlcs.iter().any(|htlc| wanted.contains(htlc)))
}

/// A choice that may have three votes must stand. Otherwise the newest state is the only safe one: three
/// replicas held it before the secret of any older state could exist. If three seals hold none, the opening
/// was never saved and never can be, though a rival may have found a copy of it.
fn state_to_freeze(view: &Channel) -> Chosen {
    match view.choice().map(|choice| &choice.state) {
        None => view.newest().cloned().into(),
        Some(named @ Chosen::Named(digest)) => {
            let found = view.valid_states().find(|state| state.digest == *digest);
            found.map_or(named.clone(), |state| Chosen::Whole(state.clone()))
        }
        Some(chosen) => chosen.clone(),
    }
}

/// On a thin line a proposer's pongs wait behind its states, but for no longer than a round takes.
fn is_away(core: &Core, peer: u8, round: Duration) -> bool {
    !core.liveness.is_live(peer, core.now) && core.liveness.silence(peer, core.now) > round
}

/// How many of the replicas that could freeze the channel come before this one.
fn place(core: &Core, id: ChannelName) -> u32 {
    let before =
        |other: &u8| turn(id, *other) < turn(id, core.index) && core.liveness.is_serving(*other, core.now);
    replicas().filter(before).count() as u32
}

fn spread(core: &mut Core, channel: ChannelName, seal: Seal) {
    let certified = Channel { seal: Some(seal.clone().into()), ..Channel::empty(channel) };
    let Some((chosen, certificate)) = certified.frozen() else { return };
    // A store that has just returned may have brought a certificate of its own.
    if core.record(channel).frozen().is_some_and(|(state, _)| state != chosen) {
        return forks::keep_explained(core, channel, Proven::FORKED);
    }
    for peer in core.peers() {
        core.ask(peer, 0, Request::Certify { channel, certificate: certificate.clone() });
    }
    if reserve::book(core, &certified, Room::OfChannel) {
        core.commit(Change::Seal { channel, seal });
    }
}
