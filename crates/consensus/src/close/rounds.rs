//! This replica's majority rounds, one channel each: the look, and the two phases of a freeze.
//!
//! A round has no deadline, because slow disks or a thin line would miss any. It ends when a majority has
//! answered, or when there is no majority to answer.

mod tempo;
mod window;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use channel::{ChannelName, ChannelState, Digest};
use quorum::{
    Answer, Ballot, Change, Channel, GivenShares, Have, Intent, MAJORITY, Poll, REPLICAS, RecordSummary,
    Refusal, ReplicaSet, Request, Stamp, Summary, Time, Vector, replicas,
};
use signer::Vote;

use self::{tempo::Tempo, window::Window};
use crate::{core::Core, trust::forks};

/// A replica that was paused for this long gives up its rounds, so that it acts on no answer from before.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// A seal or a choice outlasts a silence this long, since pings wait behind the states on a thin line.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// From this size, a state costs more to send than a second request does to the few replicas that lack it.
const LARGE_STATE_BYTES: usize = 4 << 10;
/// A full window takes this long at 10 Mbit/s. A state is lost only when its connection breaks, and then
/// another replica steps in sooner.
const RESEND_STATE_AFTER: Duration = Duration::from_secs(7);

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Watch {
        token: u64,
    },
    Freeze,
    Suspicion,
    /// Only to find a tail saved.
    Settling,
    /// It stores nothing of what it finds.
    Missed,
}

#[derive(Clone)]
pub(crate) enum Phase {
    Look { trusted_only: bool },
    Seal { ballot: Ballot, intent: Intent },
    Choose { ballot: Ballot, intent: Intent, state: Option<Arc<ChannelState>> },
}

pub(crate) struct Ended {
    pub id: ChannelName,
    pub purpose: Purpose,
    pub phase: Phase,
    pub result: Result<Agreed, Failure>,
}

pub(crate) struct Agreed {
    /// Holds at least what each replica of the majority held. Its tail is checked.
    pub view: Channel,
    pub vector: Vector,
    pub votes: [(u8, Option<Vote>); MAJORITY],
}

pub(crate) enum Failure {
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
    shares: [Option<Box<GivenShares>>; REPLICAS],
    bytes: usize,
    /// When it began, or last had to wait for a majority.
    since: Time,
    /// When a majority was last live.
    majority_seen: Time,
    /// The replicas that must be sent the state itself, and not its digest.
    lacking_state: ReplicaSet,
    /// Those whose last answer was that they are not trusted for this channel, although they may be for others.
    doubted: [bool; REPLICAS],
}

#[derive(Default)]
pub(crate) struct Rounds {
    /// The watcher and the freezer each keep at most one round for a channel, which bounds these. Each has a
    /// window of its own, so that no penalty waits behind a mass close, or behind looks that wait for trust.
    watching: Window,
    vetting: Window,
    freezing: Window,
    active: BTreeMap<u64, Round>,
    ended: VecDeque<Ended>,
    tempo: Tempo,
    /// The last moment at which this replica is known to have been running.
    awake_at: Time,
}

impl Rounds {
    pub fn is_idle(&self) -> bool {
        self.active.is_empty()
    }

    pub fn queue(&mut self, id: ChannelName, purpose: Purpose, phase: Phase) {
        self.window(purpose, &phase).waiting.push_back((id, purpose, phase));
    }

    /// Starts a round at once, from what an earlier one showed.
    pub fn start(&mut self, core: &mut Core, view: Channel, purpose: Purpose, phase: Phase) {
        let (poll, tails) = (Poll::new(core.vector()), Poll::new(core.vector()));
        let bytes = window::bytes_of(&view);
        self.window(purpose, &phase).enter(bytes);
        let (since, majority_seen) = (core.now, core.now);
        // A message to itself crosses no line.
        let lacking_state =
            if bytes < LARGE_STATE_BYTES { ReplicaSet::ALL } else { ReplicaSet::of(core.index) };
        let round = Round {
            purpose,
            phase,
            view,
            poll,
            tails,
            shares: Default::default(),
            bytes,
            since,
            majority_seen,
            lacking_state,
            doubted: [false; REPLICAS],
        };
        let id = core.next_id();
        self.active.insert(id, round);
        self.drive(core, id);
    }

    /// The next round that has ended. Waiting rounds start when there is none, so later phases go first.
    pub fn next_ended(&mut self, core: &mut Core) -> Option<Ended> {
        self.give_up_after_pause(core.now);
        while self.ended.is_empty() {
            // One that has no majority ends at once, and so needs no room.
            let is_hopeless = |phase: &Phase| !phase.has_majority(core);
            let (id, purpose, phase) = [&mut self.watching, &mut self.vetting, &mut self.freezing]
                .into_iter()
                .find_map(|window| window.next(is_hopeless))?;
            let view = match purpose {
                // A peer sends only what adds to the view, and a shorter history may be the one that is proven.
                Purpose::Suspicion => Channel::empty(id),
                _ => core.record(id).without_unchecked_tail(),
            };
            self.start(core, view, purpose, phase);
        }
        self.ended.pop_front()
    }

    /// How long a round may be expected to take just now.
    pub fn usual_time(&self, now: Time) -> Duration {
        self.tempo.usual(now)
    }

    pub fn tick(&mut self, core: &mut Core) {
        self.give_up_after_pause(core.now);
        for id in self.active.keys().copied().collect::<Vec<_>>() {
            self.drive(core, id);
        }
    }

    pub fn hear(&mut self, core: &mut Core, peer: u8, id: u64, vector: &Vector, answer: Answer) {
        self.give_up_after_pause(core.now);
        let Some(round) = self.active.get_mut(&id) else { return };
        round.poll.follow(&core.vector());
        round.doubted[usize::from(peer)] = matches!(answer, Answer::Doubted);
        match answer {
            Answer::Record { copy, accepts, gave, .. } => {
                if let Some(mut copy) = copy.filter(|copy| copy.record.id == round.view.id) {
                    let harmless = forks::made_harmless(&round.view, &copy.record);
                    round.view.merge(harmless.as_ref().unwrap_or(&copy.record));
                    if round.takes_copies() {
                        crate::tails::lone_tails::keep_doubted(core, &mut copy);
                        let rest = core.take_copy(copy);
                        core.lacking.extend(rest.map(|want| (Some(peer), want)));
                    }
                }
                round.poll.count(peer, vector, None);
                round.tails.follow(&core.vector());
                round.tails.count(peer, vector, accepts);
                round.shares[usize::from(peer)] = gave;
                round.settle_if_saved(core);
            }
            Answer::Vote(vote) => round.poll.count(peer, vector, Some(vote)),
            Answer::Outbid(promised) => {
                // Only a tombstone outbids with no ballot. If its copy is too slow for every look, nothing else brings it.
                if promised == Ballot::default() {
                    let tombstone = Summary::of(&Channel::tombstone(round.view.id));
                    core.lacking.push((Some(peer), RecordSummary::Channel(tombstone).into()));
                }
                self.tempo.note(core.now, core.now - round.since);
                return self.end(id, Err(Failure::Outbid));
            }
            // The refusal is from a release that knows no choice by digest.
            Answer::Behind | Answer::Refused(Refusal::BadRequest(_))
                if !round.lacking_state.contains(peer) =>
            {
                round.lacking_state.insert(peer);
                round.poll.ask_again(peer);
            }
            _ => round.poll.ask_later(peer, core.now),
        }
        self.drive(core, id);
    }

    fn drive(&mut self, core: &mut Core, id: u64) {
        let Some(round) = self.active.get_mut(&id) else { return };
        let (now, vector) = (core.now, core.vector());
        round.poll.follow(&vector);
        if core.liveness.majority_live(now) {
            round.majority_seen = now;
        }
        if let Some(votes) = round.poll.majority() {
            let view = round.view.clone();
            self.tempo.note(now, now - round.since);
            self.end(id, Ok(Agreed { view, vector, votes }));
        } else if round.phase.has_majority(core) && !round.lacks_trust(core) {
            if round.bytes >= LARGE_STATE_BYTES {
                // Rivals' looks would fill a thin line before the first round had ended to show that it is thin.
                self.tempo.note(now, now - round.since);
            }
            round.ask(core, id, self.tempo.usual(now));
        } else if matches!(round.phase, Phase::Look { .. }) || now > round.majority_seen + LONGEST_SILENCE {
            // Somebody may be waiting to hear that nothing has changed, which only holds before the seal.
            self.end(id, Err(Failure::NoMajority));
        } else {
            round.since = now;
        }
    }

    fn give_up_after_pause(&mut self, now: Time) {
        if now > std::mem::replace(&mut self.awake_at, now) + LONGEST_PAUSE {
            for id in self.active.keys().copied().collect::<Vec<_>>() {
                self.end(id, Err(Failure::NoMajority));
            }
        }
    }

    fn end(&mut self, id: u64, result: Result<Agreed, Failure>) {
        if let Some(Round { purpose, phase, view, bytes, .. }) = self.active.remove(&id) {
            self.window(purpose, &phase).leave(bytes);
            self.ended.push_back(Ended { id: view.id, purpose, phase, result });
        }
    }

    fn window(&mut self, purpose: Purpose, phase: &Phase) -> &mut Window {
        match (purpose, phase) {
            (Purpose::Freeze, _) => &mut self.freezing,
            (_, Phase::Look { trusted_only: false }) => &mut self.watching,
            _ => &mut self.vetting,
        }
    }
}

impl Phase {
    fn has_majority(&self, core: &Core) -> bool {
        match self {
            Self::Look { trusted_only: false } => core.liveness.majority_live(core.now),
            _ => core.liveness.majority_serving(core.now),
        }
    }
}

impl Round {
    /// A replica in the middle of its rejoin counts as serving. A look is asked for again, so it need not wait for that.
    fn lacks_trust(&self, core: &Core) -> bool {
        let may_answer =
            |one: &u8| core.liveness.is_serving(*one, core.now) && !self.doubted[usize::from(*one)];
        matches!((self.purpose, &self.phase), (Purpose::Watch { .. }, Phase::Look { trusted_only: true }))
            && replicas().filter(may_answer).count() < MAJORITY
    }

    fn takes_copies(&self) -> bool {
        !matches!(self.purpose, Purpose::Missed)
    }

    /// A valid tail that three accept is saved, even if its writer did not live to send the receipt.
    fn settle_if_saved(&mut self, core: &mut Core) {
        let Some(valid) = &self.view.tail else { return };
        // A node that keeps no rule may send several updates under one stamp. An unchecked one comes with its shares.
        let is_another = |peer: u8| {
            self.shares[usize::from(peer)].as_ref().is_some_and(|gave| gave.update != valid.state.digest)
        };
        let accepting = self
            .tails
            .answers()
            .filter(|(peer, stamp)| **stamp == Some(valid.stamp) && !is_another(*peer))
            .count();
        let id = self.view.id;
        let is_saved = accepting >= MAJORITY || GivenShares::saved(&self.shares, valid.state.digest);
        if is_saved
            && core
                .record(id)
                .tail
                .as_ref()
                .is_some_and(|tail| tail.stamp == valid.stamp && tail.state.digest == valid.state.digest)
        {
            core.commit(Change::Settle(id));
            self.view.merge(&core.record(id));
        }
    }

    fn ask(&mut self, core: &mut Core, id: u64, usual: Duration) {
        let now = core.now;
        // With the state, and with its digest.
        let mut requests = [None, None];
        for replica in replicas() {
            if core.liveness.is_live(replica, now) && self.poll.take_due(replica, now) {
                let by_digest = !self.lacking_state.contains(replica);
                let request =
                    requests[usize::from(by_digest)].get_or_insert_with(|| self.request(core, by_digest));
                let request = request.clone();
                core.ask(replica, id, request);
                if self.bytes >= LARGE_STATE_BYTES {
                    // The last copy, or its answer, may still be on its way, and another would only slow it.
                    let has_state =
                        matches!(self.phase, Phase::Choose { .. }) && !by_digest && replica != core.index;
                    let least = if has_state { RESEND_STATE_AFTER } else { Duration::ZERO };
                    let patience = (now - self.since).max(2 * usual).max(least);
                    self.poll
                        .ask_at(replica, (now + patience).max(self.poll.next_due(replica).unwrap_or(now)));
                }
            }
        }
    }

    fn request(&self, core: &Core, by_digest: bool) -> Request {
        let have = || Have {
            summary: Summary::of(&self.view),
            history_from: self.takes_copies().then(|| core.record(self.view.id).history_end()),
        };
        match self.phase.clone() {
            Phase::Look { trusted_only } => Request::Look { have: have(), trusted_only },
            Phase::Seal { ballot, intent } => Request::Seal { have: have(), ballot, intent },
            Phase::Choose { ballot, intent, state: Some(state) } if by_digest => Request::ChooseHeld {
                channel: self.view.id,
                state: Digest::of(state.as_ref()),
                ballot,
                intent,
            },
            Phase::Choose { ballot, intent, state } => {
                let is_saved = state == self.view.saved;
                Request::Choose { channel: self.view.id, state, is_saved, ballot, intent }
            }
        }
    }
}
