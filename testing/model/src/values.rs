//! One value: an old writer's put races a new writer's read, while replicas lose their disks and rejoin.
//!
//! Each round's answers arrive one at a time, and may be lost. A rejoin has two pages. The first makes the
//! promise trusted, which is all that a put needs, and the second the value, which a read needs too.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

const MAJORITY: usize = 3;
const MOST_RESTARTS: usize = 2;

// The rounds. Each restart has one more, for the pages of its rejoin.
const PUT: usize = 0;
const READ: usize = 1;
const WRITE_BACK: usize = 2;
const REJOIN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueRule {
    PutNeedsTrustedPromise,
    PutObeysPromise,
    ReadNeedsTrustedValue,
    ReadRaisesPromise,
    WriteBack,
    SameVector,
}

/// Visits every state with up to two restarts, each of which empties a disk.
pub fn explore_values(restarts: usize, without: Option<ValueRule>) -> Outcome {
    visit_all(&Values { restarts: restarts.min(MOST_RESTARTS), without })
}

struct Values {
    restarts: usize,
    without: Option<ValueRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// The pages that its rejoin has yet to merge.
    pages_left: u8,
    /// The round of that rejoin.
    rejoin: u8,
    /// A bit for each restart that it has heard of.
    vector: u8,
    has_promised: bool,
    has_value: bool,
    /// A bit for each round that has counted its answer.
    counted: u8,
}

/// What the answers counted so far add up to.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Round {
    vector: u8,
    promised: bool,
    holders: u8,
    doubted: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 5],
    rounds: [Round; REJOIN + MOST_RESTARTS],
    restarts: usize,
    is_acknowledged: bool,
    is_writing_back: bool,
    /// Whether the read returned the value, once it has ended.
    was_read: Option<bool>,
}

impl State {
    fn answers(&self, round: usize) -> usize {
        self.replicas.iter().filter(|replica| replica.counted & 1 << round != 0).count()
    }

    fn forget(&mut self, round: usize) {
        self.rounds[round] = Round::default();
        self.replicas.iter_mut().for_each(|replica| replica.counted &= !(1 << round));
    }

    /// An answer under another vector starts the round again.
    fn count(&mut self, round: usize, from: usize, vector: u8) -> Option<&mut Round> {
        if self.rounds[round].vector != vector {
            self.forget(round);
        }
        let is_new = self.replicas[from].counted & 1 << round == 0;
        self.replicas[from].counted |= 1 << round;
        self.rounds[round].vector = vector;
        is_new.then_some(&mut self.rounds[round])
    }

    fn has_majority(&mut self, round: usize) -> bool {
        let has_majority = self.answers(round) >= MAJORITY;
        if has_majority {
            self.forget(round);
        }
        has_majority
    }
}

impl Values {
    fn keeps(&self, rule: ValueRule) -> bool {
        self.without != Some(rule)
    }

    fn vector_of(&self, replica: Replica) -> u8 {
        if self.keeps(ValueRule::SameVector) { replica.vector } else { 0 }
    }

    fn takes_puts(&self, replica: Replica) -> bool {
        replica.pages_left < 2 || !self.keeps(ValueRule::PutNeedsTrustedPromise)
    }

    fn put(&self, mut state: State, at: usize) -> Option<State> {
        let replica = state.replicas[at];
        let is_fenced = replica.has_promised && self.keeps(ValueRule::PutObeysPromise);
        if state.is_acknowledged || is_fenced || !self.takes_puts(replica) {
            return None;
        }
        state.replicas[at].has_value = true;
        state.count(PUT, at, self.vector_of(replica))?;
        state.is_acknowledged = state.has_majority(PUT);
        Some(state)
    }

    fn list(&self, mut state: State, at: usize) -> Option<State> {
        let replica = state.replicas[at];
        let most_pages_left = u8::from(!self.keeps(ValueRule::ReadNeedsTrustedValue));
        if state.is_writing_back || state.was_read.is_some() || replica.pages_left > most_pages_left {
            return None;
        }
        state.replicas[at].has_promised |= self.keeps(ValueRule::ReadRaisesPromise);
        let round = state.count(READ, at, self.vector_of(replica))?;
        round.holders += u8::from(replica.has_value);
        let holders = usize::from(round.holders);
        if state.has_majority(READ) {
            state.is_writing_back = (1..MAJORITY).contains(&holders) && self.keeps(ValueRule::WriteBack);
            state.was_read = (!state.is_writing_back).then_some(holders > 0);
        }
        Some(state)
    }

    fn write_back(&self, mut state: State, at: usize) -> Option<State> {
        let replica = state.replicas[at];
        if !state.is_writing_back || !self.takes_puts(replica) {
            return None;
        }
        (state.replicas[at].has_value, state.replicas[at].has_promised) = (true, true);
        state.count(WRITE_BACK, at, self.vector_of(replica))?;
        if state.has_majority(WRITE_BACK) {
            (state.is_writing_back, state.was_read) = (false, Some(true));
        }
        Some(state)
    }

    fn restart(&self, mut state: State, at: usize) -> Option<State> {
        let (Replica { counted, pages_left, rejoin, .. }, life) = (state.replicas[at], state.restarts);
        if life == self.restarts {
            return None;
        }
        state.replicas[at] = Replica {
            pages_left: 2,
            rejoin: (REJOIN + life) as u8,
            vector: 1 << life,
            counted,
            ..Replica::default()
        };
        if pages_left > 0 {
            state.forget(rejoin.into());
        }
        state.restarts += 1;
        Some(state)
    }

    fn page(&self, mut state: State, at: usize, peer: usize) -> Option<State> {
        let (asker, theirs) = (state.replicas[at], state.replicas[peer]);
        if asker.pages_left == 0 || at == peer {
            return None;
        }
        let (vector, rejoin) = (asker.vector | theirs.vector, usize::from(asker.rejoin));
        (state.replicas[at].vector, state.replicas[peer].vector) = (vector, vector);
        let round = state.count(rejoin, peer, vector)?;
        round.promised |= theirs.has_promised;
        round.holders |= u8::from(theirs.has_value && asker.pages_left == 1);
        round.doubted += u8::from(theirs.pages_left >= asker.pages_left);
        let Round { promised, holders, doubted, .. } = *round;
        if state.answers(rejoin) >= MAJORITY + usize::from(doubted.min(1)) {
            state.forget(rejoin);
            let asker = &mut state.replicas[at];
            asker.has_promised |= promised;
            asker.has_value |= holders > 0;
            asker.pages_left -= 1;
            asker.rejoin *= u8::from(asker.pages_left > 0);
        }
        Some(state)
    }
}

impl Model for Values {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut step = |next: Option<State>, what: &str, at: usize| {
            if let Some(mut next) = next {
                // The replicas' numbers make no difference.
                next.replicas.sort_unstable();
                visit(next, format_args!("replica {at} {what}"));
            }
        };
        let changed = |at: usize, change: &dyn Fn(&mut Replica)| {
            let mut next = *state;
            change(&mut next.replicas[at]);
            Some(next)
        };
        for at in 0..state.replicas.len() {
            step(self.put(*state, at), "takes the put", at);
            step(self.list(*state, at), "lists the value", at);
            step(self.write_back(*state, at), "takes the write-back", at);
            step(self.restart(*state, at), "loses its disk", at);
            (0..state.replicas.len()).for_each(|peer| step(self.page(*state, at, peer), "hears a page", at));
            step(changed(at, &|replica| replica.has_value = true), "gets the value unseen", at);
            for life in 0..state.restarts {
                step(changed(at, &|replica| replica.vector |= 1 << life), "hears of a restart", at);
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let is_owed = state.is_acknowledged || state.was_read == Some(true);
        let lacking = state.replicas.iter().filter(|replica| replica.pages_left == 0 && !replica.has_value);
        let was_missed = state.is_acknowledged && state.was_read == Some(false);
        (was_missed || (is_owed && lacking.count() >= MAJORITY)).then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, state: &State) -> bool {
        let have_rejoined = state.replicas.iter().all(|replica| replica.pages_left == 0);
        state.is_acknowledged && state.was_read.is_some() && state.restarts == self.restarts && have_rejoined
    }
}
