//! One channel after a blackout, on current stores or on whole images, and every way to a close that nobody ordered.
//!
//! The cluster acts as one here. It is assumed that images meet their proof before the wait ends.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitRule {
    /// The wait binds a close that the node asks for on its peer's account.
    HoldRequests,
    /// Also if the channel is frozen for a cooperative close.
    HoldForcing,
    /// And a seal with no choice, which may have been on a minority while the others went on.
    HoldLoneSeals,
    StoreHeldClose,
}

pub fn explore_proof_wait(without: Option<WaitRule>) -> Outcome {
    visit_all(&ProofWait { without })
}

struct ProofWait {
    without: Option<WaitRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Dark,
    Waiting,
    Over,
    Tripped,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    phase: Phase,
    is_revoked: bool,
    is_forced: bool,
    is_frozen: bool,
    is_held: bool,
    was_asked: bool,
}

impl ProofWait {
    fn force(&self, state: State, by: WaitRule) -> State {
        let is_skipped = |rule| self.without == Some(rule);
        let may_pass = is_skipped(by) || (state.is_frozen && is_skipped(WaitRule::HoldForcing));
        if state.phase == Phase::Waiting && !may_pass {
            State { is_held: true, ..state }
        } else {
            State { is_forced: true, is_frozen: true, is_held: false, ..state }
        }
    }
}

impl Model for ProofWait {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        match state.phase {
            Phase::Tripped => return,
            Phase::Dark => {
                visit(State { is_revoked: true, ..state }, format_args!("images take the stores' place"));
                visit(State { is_forced: true, ..state }, format_args!("one store has a seal"));
                return visit(State { phase: Phase::Waiting, ..state }, format_args!("all five start"));
            }
            Phase::Waiting => {
                let phase = if state.is_revoked { Phase::Tripped } else { Phase::Over };
                visit(State { phase, ..state }, format_args!("the proof comes, if there is one"));
            }
            Phase::Over => {}
        }
        let asked = self.force(State { was_asked: true, ..state }, WaitRule::HoldRequests);
        visit(asked, format_args!("a peer's error comes, or its held close is taken up"));
        if state.is_forced {
            visit(self.force(state, WaitRule::HoldLoneSeals), format_args!("a replica finishes the freeze"));
        } else {
            visit(State { is_frozen: true, ..state }, format_args!("a cooperative close is signed"));
        }
        let is_held = state.is_held && self.without != Some(WaitRule::StoreHeldClose);
        visit(State { is_held, ..state }, format_args!("every process restarts"));
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        if state.is_revoked && state.is_forced && state.is_frozen {
            return Some(Property::NeverRevoked);
        }
        (state.was_asked && !state.is_held && !state.is_forced).then_some(Property::HeldCloseIsKept)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.was_asked && state.is_forced && state.is_frozen
    }
}
