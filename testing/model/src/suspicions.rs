//! One replica that has just rejoined, and one node that shows it proofs for two channels. A proof is *true* if the
//! cluster has lost what it shows, and *vain* if this replica only lags. The node may show vain ones without end.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

/// In steps of time.
const PROOF_WAIT: u8 = 3;
const DISCREDIT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SuspicionRule {
    HoldsEveryNode,
    AlwaysHoldsOwnNode,
    WaryAfterRejoin,
    LookCoversOnlyEarlierProofs,
    VainLookDiscredits,
    CatchingUpDiscredits,
    RenewalHoldsOnlyOwnNode,
}

pub fn explore_suspicions(without: Option<SuspicionRule>) -> Outcome {
    visit_all(&Suspicions { without })
}

struct Suspicions {
    without: Option<SuspicionRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Proof {
    Vain,
    True,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Suspicion {
    looking_for: Option<Proof>,
    /// The gravest proof that has come since the look began.
    waiting: Option<Proof>,
    holds_every_node: bool,
    /// Only for the properties: the node had lately been wrong when this began, or has been wrong about it since.
    is_repeat: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    open: [Option<Suspicion>; 2],
    since_rejoin: u8,
    discredit_left: u8,
    has_tripped: bool,
    /// Only for the properties. `None` once that is long ago.
    since_wrong: Option<u8>,
    was_shown_a_loss: bool,
}

impl Suspicions {
    fn keeps(&self, rule: SuspicionRule) -> bool {
        self.without != Some(rule)
    }

    fn votes_on_a_freeze(&self, state: &State, is_own_node: bool) -> bool {
        let any_holds = (is_own_node && self.keeps(SuspicionRule::AlwaysHoldsOwnNode))
            || (state.since_rejoin < PROOF_WAIT && self.keeps(SuspicionRule::WaryAfterRejoin));
        !state.has_tripped && !state.open.iter().flatten().any(|one| any_holds || one.holds_every_node)
    }

    fn show(&self, mut state: State, channel: usize, proof: Proof) -> State {
        let suspicion = state.open[channel].get_or_insert(Suspicion {
            looking_for: None,
            waiting: None,
            holds_every_node: state.discredit_left == 0 && self.keeps(SuspicionRule::HoldsEveryNode),
            is_repeat: state.since_wrong.is_some(),
        });
        suspicion.waiting = suspicion.waiting.max(Some(proof));
        state.was_shown_a_loss |= proof == Proof::True;
        state
    }

    fn found_vain(&self, state: State, rule: SuspicionRule) -> State {
        let discredit_left = if self.keeps(rule) { DISCREDIT } else { state.discredit_left };
        State { discredit_left, since_wrong: Some(0), ..state }
    }

    fn end_look(&self, mut state: State, channel: usize, found: Proof) -> State {
        if found == Proof::True {
            return State { has_tripped: true, ..state };
        }
        let renewed = state.open[channel]
            .filter(|one| one.waiting.is_some() && self.keeps(SuspicionRule::LookCoversOnlyEarlierProofs));
        state.open[channel] = renewed.map(|one| Suspicion {
            looking_for: None,
            holds_every_node: one.holds_every_node && !self.keeps(SuspicionRule::RenewalHoldsOnlyOwnNode),
            is_repeat: true,
            ..one
        });
        self.found_vain(state, SuspicionRule::VainLookDiscredits)
    }
}

impl Model for Suspicions {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let later = State {
            since_rejoin: (state.since_rejoin + 1).min(PROOF_WAIT),
            discredit_left: state.discredit_left.saturating_sub(1),
            since_wrong: state.since_wrong.map(|since| since + 1).filter(|since| *since < DISCREDIT),
            ..state
        };
        visit(later, format_args!("time passes"));
        for (channel, open) in state.open.into_iter().enumerate() {
            for proof in [Proof::Vain, Proof::True] {
                visit(
                    self.show(state, channel, proof),
                    format_args!("channel {channel} gets a {proof:?} proof"),
                );
            }
            let Some(one) = open else { continue };
            if let Some(found) = one.looking_for {
                visit(self.end_look(state, channel, found), format_args!("channel {channel}'s look ends"));
                continue;
            }
            let mut next = state;
            next.open[channel] = Some(Suspicion { looking_for: one.waiting, waiting: None, ..one });
            visit(next, format_args!("channel {channel}'s look begins"));
            if one.waiting == Some(Proof::Vain) {
                next.open[channel] = None;
                let next = self.found_vain(next, SuspicionRule::CatchingUpDiscredits);
                visit(next, format_args!("the replica catches up on channel {channel}"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let [own, other] = [true, false].map(|is_own_node| self.votes_on_a_freeze(state, is_own_node));
        let is_waiting = state.since_rejoin < PROOF_WAIT;
        let is_believed =
            |one: &Suspicion| !one.is_repeat && one.waiting.max(one.looking_for) == Some(Proof::True);
        let guards_others =
            state.open.iter().flatten().any(is_believed) || (state.was_shown_a_loss && is_waiting);
        if (own && state.was_shown_a_loss) || (other && guards_others) {
            return Some(Property::NeverRevoked);
        }
        let has_cause =
            is_waiting || state.has_tripped || state.open.iter().flatten().any(|one| !one.is_repeat);
        (!other && !has_cause).then_some(Property::NodesApart)
    }

    /// A node that has been wrong still trips the store.
    fn is_complete(&self, state: &State) -> bool {
        state.has_tripped && state.open.iter().flatten().all(|one| one.is_repeat)
    }
}
