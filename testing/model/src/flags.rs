//! An adopted channel that its node closes on full disks, with only a flag among the values to say so.
//!
//! The node signs its commitment, which no successor may revoke. A successor may run release 0.5.0.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlagRule {
    /// The node signs only once three have confirmed the flag.
    AwaitThree,
    /// A replica that has listed its values for a successor takes no flag from the node before.
    FencePuts,
    ListThree,
    /// A successor that finds the flag releases no secret.
    HeedFlag,
    /// It is a value that 0.5.0 cannot read, and not a free, which that release passes over.
    StopLastRelease,
}

pub fn explore_flags(without: Option<FlagRule>) -> Outcome {
    visit_all(&Flags { without })
}

struct Flags {
    without: Option<FlagRule>,
}

/// Each set has a bit for each replica.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    holders: u8,
    fenced: u8,
    /// Those that have answered the newest successor, and whether any had the flag then.
    listed: u8,
    is_found: bool,
    is_signed: bool,
    is_revoked: bool,
}

impl Model for Flags {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let has = |rule| self.without != Some(rule);
        let is_enough = |set: u8, rule| set.count_ones() >= if has(rule) { 3 } else { 2 };
        let State { holders, fenced, listed, is_found, .. } = state;
        for (replica, bit) in (0..5).map(|replica| (replica, 1u8 << replica)) {
            if fenced & bit == 0 || !has(FlagRule::FencePuts) {
                visit(State { holders: holders | bit, ..state }, format_args!("{replica} takes the flag"));
            }
            let is_found = is_found || holders & bit != 0;
            let next = State { fenced: fenced | bit, listed: listed | bit, is_found, ..state };
            visit(next, format_args!("{replica} lists its values for the successor"));
        }
        visit(State { listed: 0, is_found: false, ..state }, format_args!("another successor starts"));
        if is_enough(holders, FlagRule::AwaitThree) {
            visit(State { is_signed: true, ..state }, format_args!("the node signs its commitment"));
        }
        for (release, rule) in [("this release", FlagRule::HeedFlag), ("0.5.0", FlagRule::StopLastRelease)] {
            if is_enough(listed, FlagRule::ListThree) && !(is_found && has(rule)) {
                visit(
                    State { is_revoked: true, ..state },
                    format_args!("a successor of {release} revokes it"),
                );
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        (state.is_signed && state.is_revoked).then_some(Property::NeverRevoked)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.is_signed && state.is_found
    }
}
