//! One offer whose step waits through outages, a freeze and restarts, while its payer takes the incoming HTLC back.
//!
//! Each party knows a tip and counts its age. It is assumed that no half delta of blocks comes without its time
//! passing, that a replica with a Bitcoin node is level with the chain, and that the node uses an answer within half
//! a delta. The writer's own clock may stand still while it is cut off, if a replica has a Bitcoin node afterwards.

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
    /// After an outage the writer first hears the replicas.
    AwaitPongs,
    /// A replica's tip counts for more blocks as it ages.
    ReplicasTipAges,
    /// The node dates its tip by the block's time, since its Bitcoin node may lag.
    NodesTipIsDated,
    /// The writer goes on counting the age of what it has heard.
    HeardTipAges,
    /// With no tip at all, every new offer is stale.
    NoTipIsStale,
    /// An offer is stale half a delta before the payer can have its HTLC back.
    KeepAMargin,
}

pub fn explore_stale_offers(without: Option<OfferRule>) -> Outcome {
    visit_all(&StaleOffers { without })
}

struct StaleOffers {
    without: Option<OfferRule>,
}

/// Heights and ages count half deltas, the heights from the offer's expiry.
const STALE: u8 = 1;
const REFUNDED: u8 = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Tip {
    height: u8,
    age: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Contact {
    #[default]
    Level,
    CutOff,
    /// The writer's clock has stood still in this outage.
    Suspended,
    /// It has a majority again, and no pong since it was suspended.
    Woken,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    height: u8,
    /// The last that the replicas believed. A restart forgets it.
    replicas_tip: Option<Tip>,
    /// What the writer has from them, and from its node.
    heard: Option<Tip>,
    told: Option<Tip>,
    contact: Contact,
    is_admitted: bool,
    is_saved: bool,
    is_frozen: bool,
    /// The writer has read the channel, which it cannot once that is frozen.
    knows_ours: bool,
    /// The height by which the peer has the signatures.
    signed_at: Option<u8>,
}

fn aged(tip: Option<Tip>, does_age: bool) -> Option<Tip> {
    tip.map(|tip| Tip { age: tip.age + u8::from(does_age), ..tip })
}

impl StaleOffers {
    fn has(&self, rule: OfferRule) -> bool {
        self.without != Some(rule)
    }

    fn withholds(&self, state: State) -> bool {
        let limit = if self.has(KeepAMargin) { STALE } else { REFUNDED };
        let highest = state.heard.into_iter().chain(state.told).max_by_key(|tip| (tip.height, !tip.age));
        let is_stale = highest.map_or(self.has(NoTipIsStale), |tip| tip.height + tip.age >= limit)
            || (state.contact == Contact::Woken && self.has(AwaitPongs));
        let is_judged = match state.is_frozen {
            true => self.has(JudgeTheRecall) && (state.knows_ours || self.has(LookAtFrozenState)),
            false => self.has(JudgeTheAnswer),
        };
        is_stale && is_judged
    }

    fn pass_half_a_delta(&self, state: State) -> State {
        let does_age = self.has(HeardTipAges) && state.contact != Contact::Suspended;
        State {
            height: state.height + 1,
            replicas_tip: aged(state.replicas_tip, self.has(ReplicasTipAges)),
            heard: aged(state.heard, does_age),
            told: aged(state.told, does_age),
            ..state
        }
    }
}

impl Model for StaleOffers {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        if state.height < REFUNDED {
            visit(self.pass_half_a_delta(state), format_args!("half a delta passes"));
        }
        visit(State { is_frozen: true, ..state }, format_args!("the channel is frozen"));
        let level = Some(Tip { height: state.height, age: 0 });
        visit(State { replicas_tip: level, ..state }, format_args!("a replica reads the chain"));
        visit(State { replicas_tip: None, ..state }, format_args!("all replicas restart"));
        let new_writer = State { heard: None, told: None, knows_ours: false, ..state };
        visit(new_writer, format_args!("a new writer starts"));
        for height in 0..=state.height {
            let age = if self.has(NodesTipIsDated) { state.height - height } else { 0 };
            visit(
                State { told: Some(Tip { height, age }), ..state },
                format_args!("the node tells {height}"),
            );
        }
        let with = |contact| State { contact, ..state };
        match state.contact {
            Contact::CutOff => return visit(with(Contact::Level), format_args!("the outage ends")),
            Contact::Suspended => return visit(with(Contact::Woken), format_args!("the writer wakes")),
            Contact::Level => visit(with(Contact::CutOff), format_args!("the writer is cut off")),
            Contact::Woken => {}
        }
        visit(with(Contact::Suspended), format_args!("the writer's machine is suspended"));
        if state.contact == Contact::Level || state.replicas_tip == level {
            let heard = state.replicas_tip.or(state.heard);
            visit(State { heard, ..with(Contact::Level) }, format_args!("it hears pongs"));
        }
        if !state.is_frozen {
            let is_admitted = state.is_admitted || state.height == 0;
            visit(State { is_admitted, knows_ours: true, ..state }, format_args!("the node sends the step"));
            visit(State { is_saved: state.is_admitted, ..state }, format_args!("three replicas flush it"));
        }
        if state.is_saved && (state.knows_ours || state.is_frozen) && !self.withholds(state) {
            // The node may take half a delta to use them.
            let signed_at = state.signed_at.or(Some(state.height + 1));
            visit(State { signed_at, ..state }, format_args!("the node gets the signatures"));
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        (state.signed_at >= Some(REFUNDED)).then_some(Property::ForwardIsBacked)
    }

    /// An offer that is in time is signed, though no replica has a tip.
    fn is_complete(&self, state: &State) -> bool {
        state.signed_at.is_some() && state.is_frozen && state.replicas_tip.is_none() && state.heard.is_none()
    }
}
