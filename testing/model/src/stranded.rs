//! One channel of a Core Lightning node that is told to recover without its cluster, which is behind.
//!
//! The database, the host's folder and the cluster may each be from any moment of the channel's life. The peer goes
//! along with any old state. Afterwards the database may be restored again or the folder lost, but not both at once.

use std::fmt::Arguments;

use self::StrandedRule::*;
use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StrandedRule {
    /// Also where the folder does not show the commitment to be revoked, since the folder may be old.
    SignNothing,
    /// Nor need it show that the commitment was published.
    RevokeNothing,
    /// The stores may be restored once more, and then have no proof.
    OrderNoClose,
    FolderKeepsTheOrder,
    DatabaseKeepsTheOrder,
    /// The stock signer signs whatever it is asked to.
    LeaveWithNoChannel,
}

pub fn explore_stranded(without: Option<StrandedRule>) -> Outcome {
    visit_all(&Stranded { without })
}

struct Stranded {
    without: Option<StrandedRule>,
}

const NEWEST: u8 = 3;

/// Every commitment under `revoked` is revoked, and `signed` is the lowest that may be published.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Given {
    revoked: u8,
    signed: Option<u8>,
}

impl Given {
    fn revoking(self, number: u8) -> Self {
        Self { revoked: self.revoked.max(number + 1), ..self }
    }

    fn signing(self, number: u8) -> Self {
        Self { signed: Some(self.signed.map_or(number, |lowest| lowest.min(number))), ..self }
    }

    fn is_sound(self) -> bool {
        self.signed.is_none_or(|signed| self.revoked <= signed)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Run {
    #[default]
    BeforeTheRestore,
    Stopped,
    Stranded,
    /// It has found no order, and trusts the folder.
    Plain,
    Stock,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    run: Run,
    is_guarded: bool,
    truth: Given,
    folder: Given,
    database: u8,
    cluster: u8,
    /// Whether the operator has given the order to this folder, and whether this database has run under it.
    was_told: [bool; 2],
    /// Whether each still says so.
    has_order: [bool; 2],
    is_closed: bool,
}

const FOLDER: usize = 0;
const DATABASE: usize = 1;

impl Stranded {
    fn has(&self, rule: StrandedRule) -> bool {
        self.without != Some(rule)
    }

    fn restore(&self, state: State, visit: &mut dyn FnMut(State, Arguments)) {
        let moments = || 0..=state.truth.revoked;
        let folders = moments().map(|revoked| Given { revoked, signed: None }).chain([state.truth]);
        for folder in folders {
            for (database, cluster) in moments().flat_map(|one| moments().map(move |other| (one, other))) {
                let (was_told, has_order) = ([true, false], [true, false]);
                visit(
                    State { run: Run::Stopped, folder, database, cluster, was_told, has_order, ..state },
                    format_args!("the database goes back to {database}, and the order is given"),
                );
            }
        }
    }

    fn while_stopped(&self, state: State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut started = State { run: Run::Plain, ..state };
        if state.has_order.contains(&true) {
            let in_folder = state.has_order[FOLDER] && self.has(FolderKeepsTheOrder);
            (started.run, started.has_order) = (Run::Stranded, [in_folder, self.has(DatabaseKeepsTheOrder)]);
            started.was_told[DATABASE] = true;
        }
        visit(started, format_args!("the node starts"));
        let without = |place: usize| {
            let mut next = state;
            (next.was_told[place], next.has_order[place]) = (false, false);
            next
        };
        if state.was_told[DATABASE] {
            visit(State { folder: Given::default(), ..without(FOLDER) }, format_args!("the folder is lost"));
        }
        if state.was_told[FOLDER] {
            visit(State { database: 0, ..without(DATABASE) }, format_args!("the database is restored again"));
        }
    }

    fn while_running(&self, state: State, visit: &mut dyn FnMut(State, Arguments)) {
        let may = |rule| !state.is_closed && (state.run != Run::Stranded || !self.has(rule));
        let (is_stock, number) = (state.run == Run::Stock, state.database);
        if state.is_guarded {
            if may(OrderNoClose) && !is_stock {
                let truth = state.truth.signing(state.cluster);
                visit(State { truth, ..state }, format_args!("stores with no proof close the channel"));
            }
        } else {
            let (truth, folder) = (state.truth.signing(number), state.folder.signing(number));
            if may(SignNothing) && (is_stock || folder.is_sound()) {
                visit(State { truth, folder, ..state }, format_args!("commitment {number} is signed"));
            }
            let (truth, folder) = (state.truth.revoking(number), state.folder.revoking(number));
            if may(RevokeNothing) && (is_stock || folder.is_sound()) && number < NEWEST {
                let next = State { truth, folder, database: number + 1, ..state };
                visit(next, format_args!("commitment {number} is revoked"));
            }
        }
        visit(State { is_closed: true, ..state }, format_args!("the peer's close is buried"));
        if !is_stock {
            visit(State { run: Run::Stopped, ..state }, format_args!("the node stops"));
            if state.is_closed || !self.has(LeaveWithNoChannel) {
                visit(State { run: Run::Stock, ..state }, format_args!("it leaves the connector"));
            }
        }
    }
}

impl Model for Stranded {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        match state.run {
            Run::BeforeTheRestore => {
                let newest = state.truth.revoked;
                visit(State { is_guarded: true, ..state }, format_args!("the channel is a guarded one"));
                if state.truth.signed.is_none() && newest < NEWEST {
                    visit(State { truth: state.truth.revoking(newest), ..state }, format_args!("an update"));
                }
                visit(State { truth: state.truth.signing(newest), ..state }, format_args!("a force close"));
                self.restore(state, visit);
            }
            Run::Stopped => self.while_stopped(state, visit),
            Run::Stranded | Run::Plain | Run::Stock => self.while_running(state, visit),
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        (!state.truth.is_sound()).then_some(Property::NeverRevoked)
    }

    /// A node on an old database gets to be a stock one again.
    fn is_complete(&self, state: &State) -> bool {
        state.run == Run::Stock && state.database < state.truth.revoked
    }
}
