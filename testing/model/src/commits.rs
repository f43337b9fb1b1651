//! One commit of an LDK node's store and the step that follows from it, with a standby's start and a freeze.
//!
//! The old node's requests may reach any replica that has not promised the standby's epoch, at any time. No step may be
//! frozen or saved if the store that the standby has read lacks its commit.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitRule {
    /// The step sets out once three replicas have the commit. The guard keeps this rule, and needs none of the others.
    StepFollowsCommit,
    /// A replica takes the step only in one flush with its commit.
    OneFlush,
    CopyCarriesCommit,
    FreezeSavesCommit,
    StandbySavesCommit,
    /// The standby saves or vetoes every tail before it reads the store.
    ChannelsBeforeStore,
    StandbyAwaitsFreeze,
}

pub fn explore_commits(rules: &[CommitRule]) -> Outcome {
    visit_all(&Commits { rules })
}

struct Commits<'a> {
    rules: &'a [CommitRule],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    has_commit: bool,
    tail: Tail,
    has_promised: bool,
    is_sealed: bool,
}

/// In the order of their stamps. The standby writes only one of the last two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tail {
    #[default]
    None,
    Step,
    StepAgain,
    Veto,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Freeze {
    NotBegun,
    Chosen { has_step: bool, has_commit: bool },
    Certified { has_step: bool },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since their numbers do not matter.
    replicas: [Replica; 5],
    freeze: Freeze,
    /// Whether the standby found the commit, once it has read the store.
    found_commit: Option<bool>,
    /// Whether it saved the step, once it has read the channel.
    saved_step: Option<bool>,
}

type Majority = [usize; 3];

fn majorities() -> impl Iterator<Item = Majority> {
    (0..5).flat_map(|a| (a + 1..5).flat_map(move |b| (b + 1..5).map(move |c| [a, b, c])))
}

impl State {
    fn with(mut self, places: &[usize], change: impl Fn(&mut Replica)) -> Self {
        places.iter().for_each(|place| change(&mut self.replicas[*place]));
        self.replicas.sort_unstable();
        self
    }

    fn shown_by(&self, three: Majority) -> Replica {
        let merge = |one: Replica, other: Replica| Replica {
            has_commit: one.has_commit || other.has_commit,
            tail: one.tail.max(other.tail),
            is_sealed: one.is_sealed || other.is_sealed,
            ..one
        };
        three.map(|place| self.replicas[place]).into_iter().fold(Replica::default(), merge)
    }
}

impl Replica {
    fn has_step(self) -> bool {
        matches!(self.tail, Tail::Step | Tail::StepAgain)
    }
}

type Visit<'a> = &'a mut dyn FnMut(State, Arguments);

impl Commits<'_> {
    fn holds(&self, rule: CommitRule) -> bool {
        self.rules.contains(&rule)
    }

    fn at_one_replica(&self, state: State, place: usize, visit: Visit) {
        let replica = state.replicas[place];
        if !replica.has_promised {
            visit(state.with(&[place], |it| it.has_commit = true), format_args!("one takes the commit"));
            let is_saved = state.replicas.iter().filter(|it| it.has_commit).count() >= 3;
            if !replica.is_sealed && (is_saved || !self.holds(CommitRule::StepFollowsCommit)) {
                let take = |it: &mut Replica| {
                    it.tail = it.tail.max(Tail::Step);
                    it.has_commit |= self.holds(CommitRule::OneFlush);
                };
                visit(state.with(&[place], take), format_args!("one takes the step"));
            }
        }
        for peer in state.replicas.into_iter().filter(|peer| peer.tail > replica.tail) {
            let copy = |it: &mut Replica| {
                it.tail = peer.tail;
                it.has_commit |= peer.has_commit && self.holds(CommitRule::CopyCarriesCommit);
            };
            visit(state.with(&[place], copy), format_args!("one copies the tail {:?}", peer.tail));
        }
    }

    fn freeze(&self, state: State, three: Majority, visit: Visit) {
        match state.freeze {
            Freeze::NotBegun => {
                let shown = state.shown_by(three);
                let freeze = Freeze::Chosen { has_step: shown.has_step(), has_commit: shown.has_commit };
                let next = State { freeze, ..state }.with(&three, |it| it.is_sealed = true);
                visit(next, format_args!("a freeze seals three, whose newest tail is {:?}", shown.tail));
            }
            Freeze::Chosen { has_step, has_commit } => {
                let next = State { freeze: Freeze::Certified { has_step }, ..state }.with(&three, |it| {
                    it.is_sealed = true;
                    it.has_commit |= has_step && has_commit && self.holds(CommitRule::FreezeSavesCommit);
                });
                visit(next, format_args!("three certify its choice"));
            }
            Freeze::Certified { .. } => {}
        }
    }

    fn standby(&self, state: State, three: Majority, visit: Visit) {
        let (shown, is_channel_first) = (state.shown_by(three), self.holds(CommitRule::ChannelsBeforeStore));
        if state.found_commit.is_none() && (state.saved_step.is_some() || !is_channel_first) {
            let next = State { found_commit: Some(shown.has_commit), ..state }.with(&three, |it| {
                (it.has_promised, it.has_commit) = (true, shown.has_commit);
            });
            let finds = if shown.has_commit { "finds" } else { "misses" };
            return visit(
                next,
                format_args!("the standby reads the store from three, and {finds} the commit"),
            );
        }
        if state.saved_step.is_some() {
            return;
        }
        if !shown.is_sealed {
            let tail = if shown.has_step() { Tail::StepAgain } else { Tail::Veto };
            let next = State { saved_step: Some(shown.has_step()), ..state }.with(&three, |it| {
                (it.has_promised, it.tail) = (true, tail);
                it.has_commit |= shown.has_commit && self.holds(CommitRule::StandbySavesCommit);
            });
            visit(next, format_args!("the standby reads the channel from three, and saves {tail:?}"));
        } else if matches!(state.freeze, Freeze::Certified { .. })
            || !self.holds(CommitRule::StandbyAwaitsFreeze)
        {
            let next = State { saved_step: Some(false), ..state }.with(&three, |it| it.has_promised = true);
            visit(next, format_args!("the standby finds the channel sealed"));
        }
    }
}

impl Model for Commits<'_> {
    type State = State;

    fn first(&self) -> State {
        State { replicas: <_>::default(), freeze: Freeze::NotBegun, found_commit: None, saved_step: None }
    }

    fn successors(&self, &state: &State, visit: Visit) {
        (0..5).for_each(|place| self.at_one_replica(state, place, visit));
        for three in majorities() {
            self.freeze(state, three, visit);
            self.standby(state, three, visit);
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let is_adopted =
            state.saved_step == Some(true) || state.freeze == Freeze::Certified { has_step: true };
        (is_adopted && state.found_commit == Some(false)).then_some(Property::StepHasItsCommit)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.found_commit == Some(true) && state.freeze == Freeze::Certified { has_step: true }
    }
}
