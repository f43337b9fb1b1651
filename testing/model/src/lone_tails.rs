//! One update that is never more than a tail, among old disks and a read that all five answer, which leaves no veto.
//!
//! Quorums answer at one moment here. The search by messages has the same rule for dropping, with slow answers.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
    state::REPLICAS,
};

const MAJORITY: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailRule {
    /// A rejoin drops a tail that three trusted peers lack.
    DropLoneTail,
    /// A replica that hears three trusted ones copies no doubted store's tail.
    TakeNoDoubtedTail,
    /// A replica that is cut off takes a doubted store's tail only if it knows no later writer.
    CutOffKeepsDoubt,
    /// A replica tells a reader that an invalid step has wiped its tail, and the reader then flushes a veto.
    TellOfLostTail,
    /// A comparison of five drops no whole store's tail.
    DropOnlyBesideTrusted,
    /// A tail stays if one of the three holds it too.
    DropOnlyWhatAllLack,
    /// A bad disk gives no page while it holds a tail that three whole stores have promised past, as a read makes them.
    DropBeforeComparison,
}

pub fn explore_lone_tails(without: Option<TailRule>) -> Outcome {
    visit_all(&LoneTails { without })
}

struct LoneTails {
    without: Option<TailRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Trusted,
    Rebooted,
    /// Its disk is empty or old.
    Bad,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    standing: Standing,
    has_tail: bool,
    /// So one of its old disks has it.
    ever_had_tail: bool,
    /// An invalid step has wiped its tail, of which a copy is on its way. One that outlives the disk counts as doubted.
    has_lost_tail: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Fate {
    #[default]
    Open,
    Saved,
    ReadAsUnsaved,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    fate: Fate,
}

impl State {
    fn with(mut self, at: usize, standing: Standing, has_tail: bool) -> Self {
        let ever_had_tail = has_tail || self.replicas[at].ever_had_tail;
        let has_lost_tail = self.replicas[at].has_lost_tail && standing != Standing::Bad;
        self.replicas[at] = Replica { standing, has_tail, ever_had_tail, has_lost_tail };
        self.replicas.sort_unstable();
        self
    }

    fn count(&self, is_counted: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.into_iter().filter(is_counted).count()
    }

    fn trusted(&self, has_tail: bool) -> usize {
        self.count(|replica| replica.standing == Standing::Trusted && replica.has_tail == has_tail)
    }
}

impl LoneTails {
    fn holds(&self, rule: TailRule) -> bool {
        self.without != Some(rule)
    }

    fn rejoin(&self, state: State, at: usize, visit: &mut dyn FnMut(State, Arguments)) {
        let has_tail = state.replicas[at].has_tail;
        for holders in
            (0..=state.trusted(true).min(MAJORITY)).filter(|n| n + state.trusted(false) >= MAJORITY)
        {
            let keeps = match holders {
                0 => has_tail && !self.holds(TailRule::DropLoneTail),
                1 => !has_tail || self.holds(TailRule::DropOnlyWhatAllLack),
                _ => true,
            };
            let next = state.with(at, Standing::Trusted, keeps);
            visit(next, format_args!("a replica rejoins through three, of which {holders} hold the tail"));
        }
        let holders = state.count(|replica| replica.has_tail);
        let awaits_drop = state.count(|replica| replica.has_tail && replica.standing == Standing::Bad) > 0
            && state.fate == Fate::ReadAsUnsaved
            && self.holds(TailRule::DropBeforeComparison);
        if state.trusted(true) + state.trusted(false) < MAJORITY && !awaits_drop {
            let drops = has_tail && holders == 1 && !self.holds(TailRule::DropOnlyBesideTrusted);
            visit(
                state.with(at, Standing::Trusted, holders > 0 && !drops),
                format_args!("a replica compares five"),
            );
        }
    }
}

impl Model for LoneTails {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        if state.fate == Fate::Open && state.trusted(true) >= MAJORITY {
            visit(State { fate: Fate::Saved, ..state }, format_args!("the secret is released"));
        }
        // The search by messages has the reads that flush a veto.
        let needs_veto =
            self.holds(TailRule::TellOfLostTail) && state.count(|replica| replica.has_lost_tail) > 0;
        if state.fate == Fate::Open && state.trusted(false) == REPLICAS && !needs_veto {
            visit(
                State { fate: Fate::ReadAsUnsaved, ..state },
                format_args!("a later writer reads all five"),
            );
        }
        let has_source = state.fate == Fate::Open
            || state.trusted(true) > 0
            || state.count(|replica| replica.has_lost_tail) > 0
            || (!self.holds(TailRule::TakeNoDoubtedTail) && state.count(|replica| replica.has_tail) > 0);
        for (at, Replica { standing, has_tail, ever_had_tail, .. }) in state.replicas.into_iter().enumerate()
        {
            if has_source {
                visit(state.with(at, standing, true), format_args!("a replica accepts or copies the tail"));
            }
            if standing == Standing::Bad {
                visit(state.with(at, standing, false), format_args!("a bad disk drops its tail"));
            }
            let may_take = standing == Standing::Bad
                || (standing == Standing::Rebooted && state.fate != Fate::ReadAsUnsaved)
                || !self.holds(TailRule::CutOffKeepsDoubt);
            if may_take && state.count(|replica| replica.ever_had_tail) > 0 {
                visit(
                    state.with(at, standing, true),
                    format_args!("a replica that is cut off copies a doubted tail"),
                );
            }
            if has_tail
                && standing == Standing::Trusted
                && state.fate == Fate::Open
                && state.trusted(false) >= MAJORITY
            {
                let mut next = state;
                next.replicas[at].has_lost_tail = true;
                visit(next.with(at, standing, false), format_args!("an invalid step wipes the tail"));
            }
            if standing == Standing::Trusted {
                visit(state.with(at, Standing::Rebooted, has_tail), format_args!("a replica reboots"));
            } else {
                self.rejoin(state, at, visit);
            }
            if standing == Standing::Bad || state.count(|replica| replica.standing == Standing::Bad) < 2 {
                for has_tail in [false, ever_had_tail] {
                    let next = state.with(at, Standing::Bad, has_tail);
                    visit(next, format_args!("a replica starts on another disk, with the tail: {has_tail}"));
                }
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        match state.fate {
            Fate::Open => None,
            Fate::Saved => (state.trusted(false) >= MAJORITY).then_some(Property::NeverRevoked),
            Fate::ReadAsUnsaved => (state.trusted(true) > 0).then_some(Property::ReadStaysTrue),
        }
    }

    fn is_complete(&self, state: &State) -> bool {
        state.fate == Fate::ReadAsUnsaved && state.count(|replica| replica.ever_had_tail) > 0
    }
}
