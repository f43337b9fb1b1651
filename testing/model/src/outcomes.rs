//! What a node is told of one HTLC that it offered on a closed channel, while its preimage turns up anywhere.
//!
//! It is assumed that a replica which finds a claim in its mempool reaches two peers within six blocks, and that no
//! reorg is deeper than that.

use std::fmt::Arguments;

use self::OutcomeRule::*;
use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeRule {
    /// Another node's preimage is stored on none of this node's channels.
    PreimageStaysWithItsNode,
    /// An HTLC that has an output is told as paid only for a preimage that its own close shows.
    TheCloseDecides,
    /// That is stored, since a mempool forgets.
    StoreTheClaim,
    /// A replica looks at a majority's records of the channel before it tells a failure.
    LookBeforeFailing,
    /// An HTLC that the close lacks fails only if no channel of the node has its preimage.
    AbsentAwaitsCatchUp,
    /// Twins count as absent if any of them is.
    AbsentTwinCounts,
}

pub fn explore_outcomes(without: Option<OutcomeRule>) -> Outcome {
    visit_all(&Outcomes { without })
}

struct Outcomes {
    without: Option<OutcomeRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Chain {
    #[default]
    Open,
    Unspent,
    /// By the peer, in a block.
    Claimed,
    /// Six deep, like the close that lacks the HTLC.
    TakenBack,
    Absent,
}

/// A bit for each replica.
type Replicas = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    chain: Chain,
    /// The commitment has paid the peer for it, or for its twin.
    is_paid_off_chain: bool,
    /// The node has saved the preimage, or a close of its own has shown it.
    node_has_preimage: bool,
    with_preimage: Replicas,
    with_claim: Replicas,
    is_told_paid: bool,
    is_told_failed: bool,
}

fn majorities() -> impl Iterator<Item = Replicas> {
    (0..32u8).filter(|set| set.count_ones() == 3)
}

impl Outcomes {
    fn has(&self, rule: OutcomeRule) -> bool {
        self.without != Some(rule)
    }

    fn yields(&self, state: State) -> bool {
        state.chain == Chain::Absent || (state.is_paid_off_chain && self.has(AbsentTwinCounts))
    }

    fn move_chain(&self, state: State, visit: &mut dyn FnMut(State, Arguments)) {
        let to = |chain| State { chain, ..state };
        match state.chain {
            Chain::Open => {
                visit(to(Chain::Unspent), format_args!("a close confirms with its output"));
                visit(to(Chain::Absent), format_args!("a close confirms without it"));
                if state.node_has_preimage {
                    visit(
                        State { is_paid_off_chain: true, ..state },
                        format_args!("the node lets the peer be paid"),
                    );
                }
            }
            Chain::Unspent => {
                visit(to(Chain::Claimed), format_args!("the peer claims it"));
                if !matches!(state.with_claim.count_ones(), 1 | 2) {
                    visit(to(Chain::TakenBack), format_args!("our timeout is six deep"));
                }
            }
            _ => {}
        }
    }

    fn act(&self, state: State, replica: u8, visit: &mut dyn FnMut(State, Arguments)) {
        let me = 1 << replica;
        if matches!(state.chain, Chain::Unspent | Chain::Claimed) {
            let with_claim = state.with_claim | if self.has(StoreTheClaim) { me } else { 0 };
            let seen = State { with_claim, is_told_paid: true, ..state };
            visit(seen, format_args!("{replica} finds the peer's claim, in a block or its mempool"));
        }
        let copied = |holders: Replicas| if holders == 0 { 0 } else { holders | me };
        let (with_claim, with_preimage) = (copied(state.with_claim), copied(state.with_preimage));
        visit(State { with_claim, ..state }, format_args!("{replica} copies the claim"));
        visit(State { with_preimage, ..state }, format_args!("{replica} copies the preimage"));
        let is_decided = state.chain != Chain::Open && (self.yields(state) || !self.has(TheCloseDecides));
        if state.with_claim & me != 0 || (state.with_preimage & me != 0 && is_decided) {
            visit(State { is_told_paid: true, ..state }, format_args!("{replica} tells the preimage"));
        }
        for asked in majorities().filter(|_| matches!(state.chain, Chain::TakenBack | Chain::Absent)) {
            let heard = |rule| me | if self.has(rule) { asked } else { 0 };
            let is_paid = state.with_claim & heard(LookBeforeFailing) != 0
                || (is_decided && state.with_preimage & heard(AbsentAwaitsCatchUp) != 0);
            if !is_paid {
                visit(State { is_told_failed: true, ..state }, format_args!("{replica} tells the failure"));
            }
        }
    }
}

impl Model for Outcomes {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        self.move_chain(state, visit);
        (0..5).for_each(|replica| self.act(state, replica, visit));
        for savers in majorities() {
            let saved = State { with_preimage: state.with_preimage | savers, ..state };
            visit(State { node_has_preimage: true, ..saved }, format_args!("the node saves the preimage"));
            if !self.has(PreimageStaysWithItsNode) {
                visit(saved, format_args!("another node saves it"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let is_paid = state.is_paid_off_chain || state.chain == Chain::Claimed;
        // One that the close lacks yields to a later preimage. Only the node can know that it is a retry's.
        let may_yield = state.chain == Chain::Absent && state.node_has_preimage;
        if state.is_told_failed && is_paid {
            Some(Property::PaidNeverFails)
        } else {
            (state.is_told_failed && state.is_told_paid && !may_yield).then_some(Property::OneOutcome)
        }
    }

    fn is_complete(&self, state: &State) -> bool {
        state.chain == Chain::TakenBack && state.is_told_failed && state.node_has_preimage
    }
}
