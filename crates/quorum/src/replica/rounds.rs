//! This replica's majority rounds, one channel each: the look, and the two phases of a freeze.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use channel::{ChannelId, ChannelState};
use signer::Vote;

use super::core::Core;
use crate::{
    Answer, Ballot, Change, Channel, Have, Intent, MAJORITY, Request, Stamp, Summary, Time, Vector,
    poll::Poll, replicas,
};

/// Enough to fill a flush, and few enough that updates never queue long behind a mass close.
const MAX_ACTIVE: usize = 256;
/// An older round is given up, so a replica that slept through one does not act on it.
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Watch { token: u64 },
    Freeze,
    Suspicion,
}

#[derive(Clone)]
pub(super) enum Phase {
    Look { trusted_only: bool },
    Seal { ballot: Ballot, intent: Intent },
    Choose { ballot: Ballot, intent: Intent, state: Option<Arc<ChannelState>> },
}

pub(super) struct Ended {
    pub id: ChannelId,
    pub purpose: Purpose,
    pub phase: Phase,
    pub result: Result<Agreed, Failure>,
}

pub(super) struct Agreed {
    /// Holds at least what each replica of the majority held. Its tail is checked.
    pub view: Channel,
    pub vector: Vector,
    pub votes: [(u8, Option<Vote>); MAJORITY],
}

pub(super) enum Failure {
    NoMajority,
    Outbid,
}

struct Round {
    purpose: Purpose,
    phase: Phase,
    view: Channel,
    poll: Poll<Option<Vote>>,
    /// The tail that each replica accepts.
    tails: Poll<Option<Stamp>>,
    expires: Time,
}

#[derive(Default)]
pub(super) struct Rounds {
    /// The watcher and the freezer each keep at most one round for a channel, which bounds this.
    waiting: VecDeque<(ChannelId, Purpose, Phase)>,
    active: BTreeMap<u64, Round>,
    ended: VecDeque<Ended>,
}

impl Rounds {
    pub fn queue(&mut self, id: ChannelId, purpose: Purpose, phase: Phase) {
        self.waiting.push_back((id, purpose, phase));
    }

    /// Starts a round at once, from what an earlier one showed.
    pub fn start(&mut self, core: &mut Core, view: Channel, purpose: Purpose, phase: Phase) {
        let (poll, tails) = (Poll::new(core.vector()), Poll::new(core.vector()));
        let round = Round { purpose, phase, view, poll, tails, expires: core.now + TIMEOUT };
        let id = core.next_id();
        self.active.insert(id, round);
        self.drive(core, id);
    }

    /// The next round that has ended. Waiting rounds start when there is none, so later phases go first.
    pub fn next_ended(&mut self, core: &mut Core) -> Option<Ended> {
        while self.ended.is_empty() && self.active.len() < MAX_ACTIVE {
            let (id, purpose, phase) = self.waiting.pop_front()?;
            self.start(core, core.record(id).without_unchecked_tail(), purpose, phase);
        }
        self.ended.pop_front()
    }

    pub fn tick(&mut self, core: &mut Core) {
        for id in self.active.keys().copied().collect::<Vec<_>>() {
            self.drive(core, id);
        }
    }

    pub fn hear(&mut self, core: &mut Core, peer: u8, id: u64, vector: &Vector, answer: Answer) {
        let Some(round) = self.active.get_mut(&id) else { return };
        round.poll.follow(&core.vector());
        match answer {
            Answer::Record { copy, accepts } => {
                if let Some(copy) = copy.filter(|copy| copy.record.id == round.view.id) {
                    round.view.merge(&copy.record);
                    let rest = core.take_copy(copy);
                    core.lacking.extend(rest.map(|want| (Some(peer), want)));
                }
                round.poll.count(peer, vector, None);
                round.tails.follow(&core.vector());
                round.tails.count(peer, vector, accepts);
                round.settle_if_saved(core);
            }
            Answer::Vote(vote) => round.poll.count(peer, vector, Some(vote)),
            Answer::Outbid(_) => return self.end(id, Err(Failure::Outbid)),
            _ => round.poll.ask_later(peer, core.now),
        }
        self.drive(core, id);
    }

    fn drive(&mut self, core: &mut Core, id: u64) {
        let Some(round) = self.active.get_mut(&id) else { return };
        let (now, vector) = (core.now, core.vector());
        round.poll.follow(&vector);
        let possible = match round.phase {
            Phase::Look { trusted_only: false } => core.liveness.majority_live(now),
            _ => core.liveness.majority_serving(now),
        };
        match round.poll.majority() {
            Some(votes) if now < round.expires => {
                let view = round.view.clone();
                self.end(id, Ok(Agreed { view, vector, votes }));
            }
            None if possible && now < round.expires => round.ask(core, id),
            _ => self.end(id, Err(Failure::NoMajority)),
        }
    }

    fn end(&mut self, id: u64, result: Result<Agreed, Failure>) {
        if let Some(Round { purpose, phase, view, .. }) = self.active.remove(&id) {
            self.ended.push_back(Ended { id: view.id, purpose, phase, result });
        }
    }
}

impl Round {
    /// A valid tail that three accept is saved, even if its writer did not live to send the receipt.
    fn settle_if_saved(&mut self, core: &mut Core) {
        let Some(valid) = self.view.tail.as_ref().map(|tail| tail.stamp) else { return };
        let accepting = self.tails.answers().filter(|(_, stamp)| **stamp == Some(valid)).count();
        let id = self.view.id;
        if accepting >= MAJORITY && core.record(id).tail.as_ref().is_some_and(|tail| tail.stamp == valid) {
            core.commit(Change::Settle(id));
            self.view.merge(&core.record(id));
        }
    }

    fn ask(&mut self, core: &mut Core, id: u64) {
        let mut request = None;
        for replica in replicas() {
            if core.liveness.is_live(replica, core.now) && self.poll.take_due(replica, core.now) {
                let request = request.get_or_insert_with(|| self.request(core)).clone();
                core.ask(replica, id, request);
            }
        }
    }

    fn request(&self, core: &Core) -> Request {
        let have = || Have {
            summary: Summary::of(&self.view),
            history_from: Some(core.record(self.view.id).history_end()),
        };
        match self.phase.clone() {
            Phase::Look { trusted_only } => Request::Look { have: have(), trusted_only },
            Phase::Seal { ballot, intent } => Request::Seal { have: have(), ballot, intent },
            Phase::Choose { ballot, intent, state } => {
                Request::Choose { channel: self.view.id, state, ballot, intent }
            }
        }
    }
}
