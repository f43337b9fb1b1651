//! One saved value, whose bytes may be damaged on any replica, while empty stores rejoin two at a time.
//!
//! A rejoin has three trusted peers' pages, and then hears one peer at a time, so an answer may be stale.

use std::fmt::Arguments;

use self::LostValueRule::*;
use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostValueRule {
    /// A rejoin that cannot get the bytes takes the stamp.
    TakesStamp,
    /// It first hears from all four peers that they have no bytes.
    AsksAllFour,
    /// A read that fails is no answer.
    FailureIsNoAnswer,
}

pub fn explore_lost_values(without: Option<LostValueRule>) -> Outcome {
    visit_all(&LostValues { without })
}

struct LostValues {
    without: Option<LostValueRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Held {
    #[default]
    Nothing,
    Stamp,
    Bytes,
}

/// Each set has a bit for each peer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Rejoin {
    is_listed: bool,
    answered: u8,
    holders: u8,
    /// Those that have had the bytes ever since it began.
    sound: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    held: [Held; REPLICAS],
    rejoins: [Option<Rejoin>; REPLICAS],
    has_passed_a_copy: bool,
}

impl State {
    fn holding(mut self, at: usize, held: Held) -> Self {
        self.held[at] = held;
        if held != Held::Bytes {
            self.rejoins.iter_mut().flatten().for_each(|rejoin| rejoin.sound &= !(1 << at));
        }
        self
    }

    fn rejoining(mut self, at: usize, rejoin: Option<Rejoin>) -> Self {
        self.rejoins[at] = rejoin;
        self
    }
}

impl LostValues {
    fn keeps(&self, rule: LostValueRule) -> bool {
        self.without != Some(rule)
    }

    fn rejoin(&self, state: State, at: usize, rejoin: Rejoin, visit: &mut dyn FnMut(State, Arguments)) {
        if !rejoin.is_listed {
            for mut three in sets(3).filter(|three| three.clone().all(|peer| state.rejoins[peer].is_none())) {
                let is_listed = three.any(|peer| state.held[peer] != Held::Nothing);
                let next = is_listed.then_some(Rejoin { is_listed, ..rejoin });
                visit(state.rejoining(at, next), format_args!("{at} has three pages"));
            }
            return;
        }
        if state.held[at] == Held::Bytes {
            return visit(state.rejoining(at, None), format_args!("{at} has rejoined"));
        }
        for peer in (0..REPLICAS).filter(|peer| *peer != at && rejoin.answered & 1 << peer == 0) {
            if state.held[peer] != Held::Bytes || !self.keeps(FailureIsNoAnswer) {
                let holders = rejoin.holders | u8::from(state.held[peer] != Held::Nothing) << peer;
                let next = Rejoin { answered: rejoin.answered | 1 << peer, holders, ..rejoin };
                visit(state.rejoining(at, Some(next)), format_args!("{peer} has no bytes for {at}"));
            }
        }
        let needed = if self.keeps(AsksAllFour) { 4 } else { 3 };
        if rejoin.answered.count_ones() >= needed && rejoin.holders.count_ones() >= 2 {
            let held = if self.keeps(TakesStamp) { Held::Stamp } else { Held::Nothing };
            let next = State { has_passed_a_copy: rejoin.sound != 0, ..state }.holding(at, held);
            visit(next.rejoining(at, None), format_args!("{at} rejoins without the bytes"));
        }
    }
}

impl Model for LostValues {
    type State = State;

    fn first(&self) -> State {
        (0..3).fold(State::default(), |state, at| state.holding(at, Held::Bytes))
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let sound =
            (0..REPLICAS).filter(|at| state.held[*at] == Held::Bytes).fold(0, |set, at| set | 1 << at);
        for at in 0..REPLICAS {
            if state.held[at] == Held::Bytes {
                visit(state.holding(at, Held::Stamp), format_args!("the bytes of {at} are damaged"));
            } else if sound != 0 {
                visit(state.holding(at, Held::Bytes), format_args!("{at} copies the bytes"));
            }
            let holders = state.held.iter().filter(|held| **held == Held::Stamp).count();
            // Its answers may be stale, so a peer may have the bytes by now.
            if state.rejoins[at].is_none() && state.held[at] == Held::Nothing && holders >= 3 {
                visit(state.holding(at, Held::Stamp), format_args!("{at} catches up without the bytes"));
            }
            if let Some(rejoin) = state.rejoins[at] {
                self.rejoin(*state, at, rejoin, visit);
            } else if state.rejoins.iter().flatten().count() < 2 {
                let rejoin = Some(Rejoin { is_listed: false, answered: 0, holders: 0, sound });
                visit(
                    state.rejoining(at, rejoin).holding(at, Held::Nothing),
                    format_args!("{at} is emptied"),
                );
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let is_unaware = |at: &usize| state.rejoins[*at].is_none() && state.held[*at] == Held::Nothing;
        let is_missed = (0..REPLICAS).filter(is_unaware).count() >= 3;
        is_missed
            .then_some(Property::SavedNeverLost)
            .or(state.has_passed_a_copy.then_some(Property::SoundCopyIsTaken))
    }

    fn is_complete(&self, state: &State) -> bool {
        state.held == [Held::Stamp; REPLICAS] && state.rejoins == [None; REPLICAS]
    }
}
