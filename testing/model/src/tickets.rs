//! One step on its way to the gateway, whose copies may arrive at any time, any number of times.
//!
//! The node sends the step, gives up or dies, reads the channel and sends the step again, while the gateway restarts.
//! Once a read or a refusal has told the node that the step is not saved, only a later call may save it.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

const RUNS: u8 = 2;
/// In each run of the gateway.
const TICKETS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TicketRule {
    ReadVoidsTickets,
    StepVoidsTickets,
    RestartVoidsTickets,
    ResendOnlyWhileAwaited,
}

pub fn explore_tickets(without: Option<TicketRule>) -> Outcome {
    visit_all(&Tickets { without })
}

struct Tickets {
    without: Option<TicketRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Node {
    #[default]
    Unsure,
    /// It awaits the answer to the copy with this ticket, which has yet to arrive.
    Calling(u8),
    ToldUnsaved,
    ToldSaved,
}

/// A ticket is its run times `TICKETS`, plus its count.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    node: Node,
    newest: u8,
    floor: u8,
    /// A bit for each ticket that a copy has left with.
    copies: u8,
    is_saved: bool,
}

impl Tickets {
    fn holds(&self, rule: TicketRule) -> bool {
        self.without != Some(rule)
    }

    fn is_valid(&self, state: &State, ticket: u8) -> bool {
        let is_of_this_run = ticket / TICKETS == state.newest / TICKETS;
        (is_of_this_run || !self.holds(TicketRule::RestartVoidsTickets))
            && ticket % TICKETS >= state.floor % TICKETS
    }

    /// `None` once the run has used up its tickets.
    fn voided(&self, state: State, rule: TicketRule) -> Option<State> {
        let newest = Some(state.newest + 1).filter(|newest| newest % TICKETS != 0)?;
        Some(State { newest, floor: if self.holds(rule) { newest } else { state.floor }, ..state })
    }

    fn deliver(&self, state: State, ticket: u8, visit: &mut dyn FnMut(State, Arguments)) {
        let is_awaited = state.node == Node::Calling(ticket);
        if !self.is_valid(&state, ticket) {
            let resent = State { copies: state.copies | 1 << state.newest, ..state };
            if is_awaited {
                visit(
                    State { node: Node::Calling(state.newest), ..resent },
                    format_args!("the call is resent"),
                );
            } else if !self.holds(TicketRule::ResendOnlyWhileAwaited) {
                visit(resent, format_args!("a call that has ended is resent"));
            }
            return;
        }
        let Some(taken) = self.voided(state, TicketRule::StepVoidsTickets) else { return };
        // A limit may refuse a step at one time, and admit it at another.
        for is_saved in [true, state.is_saved] {
            visit(State { is_saved, ..taken }, format_args!("copy {ticket} arrives, saved: {is_saved}"));
            if is_awaited {
                let node = if is_saved { Node::ToldSaved } else { Node::ToldUnsaved };
                visit(State { is_saved, node, ..taken }, format_args!("the call ends, saved: {is_saved}"));
            }
        }
    }
}

impl Model for Tickets {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        if let Node::Calling(_) = state.node {
            visit(State { node: Node::Unsure, ..state }, format_args!("the node gives up, or dies"));
        } else {
            for ticket in 0..=state.newest {
                let sent = State { node: Node::Calling(ticket), copies: state.copies | 1 << ticket, ..state };
                visit(sent, format_args!("the node sends the step with ticket {ticket}"));
            }
        }
        if let Some(read) = self.voided(state, TicketRule::ReadVoidsTickets) {
            let node = match state.node {
                calling @ Node::Calling(_) => calling,
                _ if state.is_saved => Node::ToldSaved,
                _ => Node::ToldUnsaved,
            };
            visit(State { node, ..read }, format_args!("the channel is read"));
        }
        let first = (state.newest / TICKETS + 1) * TICKETS;
        if first < RUNS * TICKETS {
            visit(State { newest: first, floor: first, ..state }, format_args!("the gateway restarts"));
        }
        for ticket in (0..RUNS * TICKETS).filter(|ticket| state.copies >> ticket & 1 == 1) {
            self.deliver(state, ticket, visit);
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        (state.node == Node::ToldUnsaved && state.is_saved).then_some(Property::ReadStaysTrue)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.node == Node::ToldSaved && state.newest >= TICKETS
    }
}
