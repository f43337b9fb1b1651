//! One forward whose step waits through outages, a freeze and new writers, while the payer takes its HTLC back.
//!
//! It is assumed that a writer with a majority hears of a block, and that its node uses an answer, within half a delta.

use std::fmt::Arguments;

use self::OfferRule::*;
use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfferRule {
    /// The offer is judged when its signatures would leave, however long ago it was admitted.
    JudgeTheAnswer,
    /// So is an answer that is recalled from the frozen state.
    JudgeTheRecall,
    /// That goes by our frozen commitment, which a new writer has to look up.
    LookAtFrozenState,
    /// An outage voids the writer's height.
    ForgetHeight,
    /// With no height, every forward is stale. The incoming HTLC shows it to be one.
    NoHeightIsStale,
    /// An offer is stale half a delta before the payer can have its HTLC back.
    KeepAMargin,
}

pub fn explore_stale_offers(without: Option<OfferRule>) -> Outcome {
    visit_all(&StaleOffers { without })
}

struct StaleOffers {
    without: Option<OfferRule>,
}

/// Heights count half deltas from the offer's expiry.
const STALE: u8 = 1;
const REFUNDED: u8 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    height: u8,
    writers_height: Option<u8>,
    is_cut_off: bool,
    is_admitted: bool,
    is_saved: bool,
    is_frozen: bool,
    /// The writer has read the channel, which it cannot once that is frozen.
    knows_ours: bool,
    /// The height at which the signatures first left.
    signed_at: Option<u8>,
}

impl StaleOffers {
    fn has(&self, rule: OfferRule) -> bool {
        self.without != Some(rule)
    }

    fn withholds(&self, state: State) -> bool {
        let limit = if self.has(KeepAMargin) { STALE } else { REFUNDED };
        let is_stale = state.writers_height.map_or(self.has(NoHeightIsStale), |height| height >= limit);
        let is_judged = match state.is_frozen {
            true => self.has(JudgeTheRecall) && (state.knows_ours || self.has(LookAtFrozenState)),
            false => self.has(JudgeTheAnswer),
        };
        is_stale && is_judged
    }
}

impl Model for StaleOffers {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let is_level = state.writers_height.is_none_or(|known| known == state.height);
        if state.height < REFUNDED && (state.is_cut_off || is_level) {
            visit(State { height: state.height + 1, ..state }, format_args!("half a delta passes"));
        }
        visit(State { is_frozen: true, ..state }, format_args!("the channel is frozen"));
        visit(
            State { writers_height: None, knows_ours: false, ..state },
            format_args!("a new writer starts"),
        );
        if state.is_cut_off {
            return visit(State { is_cut_off: false, ..state }, format_args!("the outage ends"));
        }
        let writers_height = state.writers_height.filter(|_| !self.has(ForgetHeight));
        visit(State { is_cut_off: true, writers_height, ..state }, format_args!("the writer is cut off"));
        visit(State { writers_height: Some(state.height), ..state }, format_args!("it hears the height"));
        if !state.is_frozen {
            let is_admitted = state.is_admitted || state.writers_height == Some(0);
            visit(State { is_admitted, knows_ours: true, ..state }, format_args!("the node sends the step"));
            visit(State { is_saved: state.is_admitted, ..state }, format_args!("three replicas flush it"));
        }
        if state.is_saved && (state.knows_ours || state.is_frozen) && !self.withholds(state) {
            let signed_at = state.signed_at.or(Some(state.height));
            visit(State { signed_at, ..state }, format_args!("the node gets the signatures"));
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        (state.signed_at == Some(REFUNDED)).then_some(Property::ForwardIsBacked)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.signed_at.is_some() && state.is_frozen
    }
}
