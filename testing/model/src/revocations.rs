//! A monitor update with a peer's revocation, which LDK is told is complete before any commit has it.
//!
//! LDK then gives the application events and signs for forwards. The node may be killed at any moment, and its requests
//! may still arrive. Whatever has left the node, the peer's old commitment must be punished by whoever has the
//! channel's keys, and the store must have what a standby cannot get again from the peer.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevocationRule {
    /// The update is complete only once the cluster has answered for the fact.
    AwaitFact,
    /// A refusal is no such answer.
    FactIsSaved,
    OnlyGuarded,
    /// The update holds nothing else.
    OnlyAlone,
    /// It still goes into the next commit.
    StaysStaged,
    /// A revocation that waits for a step to carry it is sent before the second commit after it begins.
    SentBeforeSecondCommit,
}

pub fn explore_revocations(without: Option<RevocationRule>) -> Outcome {
    visit_all(&Revocations { without })
}

struct Revocations {
    without: Option<RevocationRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Update {
    Alone,
    /// The revocation frees a claim of the node's from the holding cell.
    WithClaim,
    OfAdoptedChannel,
}

/// How far a manager has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Manager {
    #[default]
    AwaitsRevocation,
    AwaitsMonitor,
    Freed,
    Forwarded,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Image {
    manager: Manager,
    has_update: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Fact {
    #[default]
    Unsent,
    Deferred,
    Sent,
    Refused,
    Saved,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    update: Option<Update>,
    node: Image,
    in_flight: Option<Image>,
    store: Image,
    /// What the running node knows of it.
    fact: Fact,
    cluster_has_fact: bool,
    has_given_events: bool,
    has_signed_forward: bool,
}

impl Revocations {
    fn holds(&self, rule: RevocationRule) -> bool {
        self.without != Some(rule)
    }

    fn completes_early(&self, update: Update, fact: Fact) -> bool {
        let is_answered = match fact {
            Fact::Unsent | Fact::Deferred | Fact::Sent => !self.holds(RevocationRule::AwaitFact),
            Fact::Refused => !self.holds(RevocationRule::FactIsSaved),
            Fact::Saved => true,
        };
        match update {
            Update::Alone => is_answered,
            Update::WithClaim => is_answered && !self.holds(RevocationRule::OnlyAlone),
            Update::OfAdoptedChannel => !self.holds(RevocationRule::OnlyGuarded),
        }
    }
}

impl Model for Revocations {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let Some(update) = state.update else {
            for update in [Update::Alone, Update::WithClaim, Update::OfAdoptedChannel] {
                visit(State { update: Some(update), ..state }, format_args!("the update will be {update:?}"));
            }
            return;
        };
        let reach = |manager| State { node: Image { manager, ..state.node }, ..state };
        match state.node.manager {
            Manager::AwaitsRevocation => {
                let node = Image { manager: Manager::AwaitsMonitor, has_update: true };
                let fact = if update == Update::OfAdoptedChannel { Fact::Unsent } else { Fact::Deferred };
                visit(State { node, fact, ..state }, format_args!("the peer revokes"));
            }
            Manager::AwaitsMonitor if state.store.has_update => {
                visit(reach(Manager::Freed), format_args!("a commit completes the update"));
            }
            Manager::AwaitsMonitor if self.completes_early(update, state.fact) => {
                let node =
                    Image { manager: Manager::Freed, has_update: self.holds(RevocationRule::StaysStaged) };
                visit(State { node, ..state }, format_args!("the update completes with no commit"));
            }
            Manager::Freed => {
                visit(
                    State { has_given_events: true, ..state },
                    format_args!("the application gets its events"),
                );
                visit(reach(Manager::Forwarded), format_args!("LDK forwards"));
            }
            // A step waits for every fact that has been sent.
            Manager::Forwarded
                if state.store.manager == Manager::Forwarded
                    && !matches!(state.fact, Fact::Sent | Fact::Refused) =>
            {
                visit(State { has_signed_forward: true, ..state }, format_args!("the forward is signed"));
            }
            Manager::AwaitsMonitor | Manager::Forwarded => {}
        }
        if state.fact == Fact::Deferred {
            visit(State { fact: Fact::Sent, ..state }, format_args!("the revocation sets out"));
        }
        if state.fact == Fact::Sent {
            visit(State { cluster_has_fact: true, ..state }, format_args!("three replicas flush the fact"));
            let fact = if state.cluster_has_fact { Fact::Saved } else { Fact::Refused };
            visit(State { fact, ..state }, format_args!("the node hears that the fact is {fact:?}"));
        }
        match state.in_flight {
            None => {
                let is_due = state.store.has_update && self.holds(RevocationRule::SentBeforeSecondCommit);
                let fact = if state.fact == Fact::Deferred && is_due { Fact::Sent } else { state.fact };
                visit(State { in_flight: Some(state.node), fact, ..state }, format_args!("a commit begins"));
            }
            Some(store) => {
                visit(State { store, in_flight: None, ..state }, format_args!("the commit is saved"))
            }
        }
        let fact = if state.store.has_update && update != Update::OfAdoptedChannel {
            Fact::Sent
        } else {
            Fact::Unsent
        };
        let standby = State { node: state.store, in_flight: None, fact, ..state };
        visit(standby, format_args!("the node is killed, and a standby starts"));
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let is_punished = state.cluster_has_fact || state.store.has_update;
        let needs_store = state.store.manager > Manager::AwaitsRevocation
            || state.has_given_events && state.update == Some(Update::WithClaim);
        // No standby may ever start, and the cluster must then defend the forward alone.
        let is_defended = state.cluster_has_fact || state.update == Some(Update::OfAdoptedChannel);
        if state.has_given_events && !is_punished || state.has_signed_forward && !is_defended {
            Some(Property::ActsOnlyIfPunishable)
        } else {
            (needs_store && !state.store.has_update).then_some(Property::SavedNeverLost)
        }
    }

    fn is_complete(&self, state: &State) -> bool {
        state.has_given_events && state.has_signed_forward
    }
}
