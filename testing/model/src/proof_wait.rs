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
    /// A spent channel is frozen during the wait only if the stores know the close. One Bitcoin node can invent any other.
    FreezeOnlyKnownCloses,
    /// Each vote for that freeze stores the close as held, so whoever holds the certificate knows that it is.
    VoteHoldsClose,
    /// Our commitment waits for a close that is held, though the channel is frozen.
    HoldCommitment,
    /// So does the tombstone, which would outrank the real disks' record.
    HoldPruning,
    /// A close that is frozen once a wait is over is noted, and no later wait holds it.
    ReleaseAfterWait,
    /// No other is: a channel that is not frozen may go on.
    ReleaseOnlyFrozen,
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

/// What a Bitcoin node shows of the funding output.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Funding {
    #[default]
    Unspent,
    KnownClose,
    UnknownClose,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    phase: Phase,
    is_revoked: bool,
    is_forced: bool,
    is_frozen: bool,
    is_held: bool,
    is_released: bool,
    /// Only the judge knows this.
    has_outlasted_a_wait: bool,
    was_asked: bool,
    funding: Funding,
    has_peer_closed: bool,
    is_published: bool,
    is_pruned: bool,
}

impl ProofWait {
    fn force(&self, state: State, by: WaitRule) -> State {
        let is_skipped = |rule| self.without == Some(rule);
        let may_pass = is_skipped(by) || (state.is_frozen && is_skipped(WaitRule::HoldForcing));
        if state.phase == Phase::Waiting && !may_pass {
            State { is_held: true, ..state }
        } else {
            State { is_forced: true, is_frozen: true, ..state }
        }
    }

    fn holds(&self, state: State, by: WaitRule) -> bool {
        state.phase == Phase::Waiting && state.is_held && !state.is_released && self.without != Some(by)
    }

    fn follow_chain(&self, state: State, visit: &mut dyn FnMut(State, Arguments)) {
        let is_closed = state.is_forced && state.is_frozen;
        if state.funding == Funding::Unspent {
            let closed = State { funding: Funding::KnownClose, has_peer_closed: true, ..state };
            visit(closed, format_args!("the peer closes at a commitment that the stores hold"));
            let shown = State { funding: Funding::UnknownClose, ..state };
            visit(shown, format_args!("it closes at a later one, or a node invents a close"));
            if is_closed && !self.holds(state, WaitRule::HoldCommitment) {
                visit(State { is_published: true, ..state }, format_args!("our commitment goes out"));
            }
            return;
        }
        visit(State { funding: Funding::Unspent, ..state }, format_args!("a reorg undoes the close"));
        let asked = State { was_asked: true, ..state };
        let frozen = if state.funding == Funding::KnownClose
            || self.without == Some(WaitRule::FreezeOnlyKnownCloses)
        {
            let is_held = state.is_held || self.without != Some(WaitRule::VoteHoldsClose);
            State { is_forced: true, is_frozen: true, is_held, ..asked }
        } else {
            self.force(asked, WaitRule::HoldRequests)
        };
        visit(frozen, format_args!("a watcher asks for the freeze"));
        if is_closed && state.funding == Funding::KnownClose && !self.holds(state, WaitRule::HoldPruning) {
            visit(State { is_pruned: true, ..state }, format_args!("the close is buried and pruned"));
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
                // A channel that three have sealed takes no update.
                let is_revoked = state.is_revoked || !(state.is_forced && state.is_frozen);
                visit(State { is_revoked, ..state }, format_args!("images take the stores' place"));
                visit(State { is_forced: true, ..state }, format_args!("one store has a seal"));
                return visit(State { phase: Phase::Waiting, ..state }, format_args!("all five start"));
            }
            Phase::Waiting => {
                let phase = if state.is_revoked { Phase::Tripped } else { Phase::Over };
                visit(State { phase, ..state }, format_args!("the proof comes, if there is one"));
            }
            Phase::Over => {
                let is_closed = state.is_forced && state.is_frozen;
                let is_noted = is_closed || self.without == Some(WaitRule::ReleaseOnlyFrozen);
                let is_released = is_noted && self.without != Some(WaitRule::ReleaseAfterWait);
                let dark =
                    State { phase: Phase::Dark, is_released, has_outlasted_a_wait: is_closed, ..state };
                if is_closed || !state.is_frozen {
                    visit(dark, format_args!("all five lose power again"));
                }
            }
        }
        let asked = self.force(State { was_asked: true, ..state }, WaitRule::HoldRequests);
        visit(asked, format_args!("a peer's error comes, or its held close is taken up"));
        if state.is_forced {
            visit(self.force(state, WaitRule::HoldLoneSeals), format_args!("a replica finishes the freeze"));
        } else {
            visit(State { is_frozen: true, ..state }, format_args!("a cooperative close is signed"));
        }
        self.follow_chain(state, visit);
        let is_held = state.is_held && self.without != Some(WaitRule::StoreHeldClose);
        visit(State { is_held, ..state }, format_args!("every process restarts"));
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        if state.is_revoked && state.is_published {
            return Some(Property::NeverRevoked);
        }
        if state.is_revoked && state.is_pruned {
            return Some(Property::SavedNeverLost);
        }
        // That freeze is a fork, after which the real disks leave the channel to its peer.
        if state.is_revoked && state.is_forced && state.is_frozen && !state.has_peer_closed {
            return Some(Property::SoundChannelCloses);
        }
        if state.has_outlasted_a_wait && self.holds(*state, WaitRule::HoldCommitment) {
            return Some(Property::SoundChannelCloses);
        }
        (state.was_asked && !state.is_held && !state.is_forced).then_some(Property::HeldCloseIsKept)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.was_asked && state.is_published
    }
}
