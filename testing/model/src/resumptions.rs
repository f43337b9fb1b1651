//! One slot whose disks are copied, swapped and emptied, in a cluster that resumes on whichever image it is given.
//!
//! The peers are images of the same moment as the slot's, so the unused stretches of its votes travel with its disk.

use std::fmt::Arguments;

use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

const VOTES: u8 = 3;
const STARTS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ResumptionRule {
    /// Votes are counted within a life.
    CountVotes,
    /// A later resumption does not take the place of an earlier one.
    KeepEarlier,
    /// A store that may be an image takes a life above all before it, by the date.
    DatedLives,
    /// A finished rejoin holds all the votes of earlier lives.
    RejoinCoversVotes,
}

/// A life, and a count.
type Vote = (u8, u8);

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    life: u8,
    last_vote: Vote,
    /// A bit for each vote, by the order in which they were really cast.
    holds: u8,
    /// The bit of `last_vote`.
    last_cast: u8,
    stretches: [(Vote, Vote); STARTS as usize],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    serving: Disk,
    shelf: [Disk; 2],
    votes: u8,
    starts: u8,
}

struct Resumptions(Option<ResumptionRule>);

pub fn explore_resumptions(without: Option<ResumptionRule>) -> Outcome {
    visit_all(&Resumptions(without))
}

impl State {
    fn is_contested_by(&self, disk: &Disk) -> bool {
        self.serving.stretches.iter().any(|(held, next)| *held < disk.last_vote && disk.last_vote < *next)
    }
}

impl Resumptions {
    fn has(&self, rule: ResumptionRule) -> bool {
        self.0 != Some(rule)
    }

    fn resume(&self, state: State, mut disk: Disk) -> State {
        let rejoined = if self.has(ResumptionRule::RejoinCoversVotes) { disk.life } else { 0 };
        let held = disk.last_vote.max((rejoined, 0));
        disk.life = 1 + if self.has(ResumptionRule::DatedLives) { state.starts } else { disk.life };
        let place = if self.has(ResumptionRule::KeepEarlier) { state.starts.into() } else { 0 };
        disk.stretches[place] = (held, (disk.life, 0));
        State { serving: disk, starts: state.starts + 1, ..state }
    }
}

impl Model for Resumptions {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let State { serving, votes, starts, .. } = state;
        if votes < VOTES {
            let count = if self.has(ResumptionRule::CountVotes) { serving.last_vote.1 + 1 } else { 1 };
            let (last_vote, last_cast) = ((serving.life, count), 1 << votes);
            let serving = Disk { last_vote, last_cast, holds: serving.holds | last_cast, ..serving };
            visit(State { serving, votes: votes + 1, ..state }, format_args!("the store votes"));
        }
        for place in 0..2 {
            let mut next = state;
            next.shelf[place] = serving;
            visit(next, format_args!("it is copied to place {place}"));
        }
        let disks = [serving, state.shelf[0], state.shelf[1], Disk::default()];
        for (number, disk) in disks.into_iter().enumerate().filter(|_| starts < STARTS) {
            visit(self.resume(state, disk), format_args!("the cluster resumes on disk {number}"));
            if !state.is_contested_by(&disk) {
                let Disk { last_vote, last_cast, .. } = disk;
                let serving = Disk { life: starts + 1, last_vote, last_cast, ..serving };
                let next = State { serving, starts: starts + 1, ..state };
                visit(next, format_args!("disk {number} rejoins from trusted peers"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        state.shelf.iter().find_map(|disk| {
            match (disk.last_cast & !state.serving.holds != 0, state.is_contested_by(disk)) {
                (true, false) => Some(Property::SavedNeverLost),
                (false, true) => Some(Property::SoundNeverTrips),
                _ => None,
            }
        })
    }

    fn is_complete(&self, state: &State) -> bool {
        state.shelf.iter().any(|disk| state.is_contested_by(disk))
    }
}
