//! One update that is never more than a tail, and the disks that gave shares for it and return after others stood in.
//!
//! Every replica sees a share that any has kept. Any disk may stay away for ever.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
    state::REPLICAS,
};

const MAJORITY: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrphanRule {
    /// One returning share can be enough to leave the channel to its peer.
    DoubtBelowThree,
    /// But not if its stand-in was known to be lost.
    OnlyAfterImage,
    /// Nor if the replica had kept that share, so that this disk is just a backup.
    OnlyIfForgotten,
    /// Nor if three others have run all along, and so have forgotten nothing.
    OnlyBesideTwoNewLives,
}

pub fn explore_orphans(without: Option<OrphanRule>) -> Outcome {
    visit_all(&Orphans { without })
}

struct Orphans {
    without: Option<OrphanRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Life {
    #[default]
    First,
    /// A later one, on a store that passed for whole.
    Inherited,
    Fresh,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    has_tail: bool,
    /// A disk or a backup with the tail is not in service.
    has_shelved: bool,
    life: Life,
    has_kept: bool,
    has_orphan: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    givers: usize,
    has_had_image: bool,
    has_ousted_image: bool,
}

impl State {
    fn count(&self, is_counted: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.into_iter().filter(is_counted).count()
    }

    fn swapped(mut self, at: usize, life: Life) -> Self {
        let replica = &mut self.replicas[at];
        self.has_had_image |= replica.has_tail && life == Life::Inherited;
        replica.has_shelved |= std::mem::take(&mut replica.has_tail);
        replica.life = replica.life.max(life);
        self
    }
}

impl Orphans {
    fn keeps(&self, rule: OrphanRule) -> bool {
        self.without != Some(rule)
    }

    fn returned(&self, mut state: State, at: usize) -> State {
        let others =
            (0..REPLICAS).filter(|peer| *peer != at && state.replicas[*peer].life != Life::First).count();
        let replica = &mut state.replicas[at];
        let was_image = replica.life == Life::Inherited;
        let is_orphan = (was_image || !self.keeps(OrphanRule::OnlyAfterImage))
            && (others >= MAJORITY - 1 || !self.keeps(OrphanRule::OnlyBesideTwoNewLives))
            && self.keeps(OrphanRule::DoubtBelowThree);
        *(if is_orphan { &mut replica.has_orphan } else { &mut replica.has_kept }) = true;
        (replica.has_shelved, replica.life) = (false, replica.life.max(Life::Inherited));
        state.has_ousted_image |= was_image;
        state
    }

    fn is_signed_below(&self, state: &State) -> bool {
        let raises_doubt =
            |one: &Replica| one.has_orphan && !(one.has_kept && self.keeps(OrphanRule::OnlyIfForgotten));
        state.count(raises_doubt) == 0 && state.count(|one| one.has_kept || one.has_orphan) < MAJORITY
    }
}

impl Model for Orphans {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut step = |mut next: State, what: Arguments| {
            next.replicas.sort_unstable();
            visit(next, what);
        };
        if state.givers == 0 {
            for givers in 1..=REPLICAS {
                let replicas =
                    std::array::from_fn(|at| Replica { has_tail: at < givers, ..Replica::default() });
                step(State { replicas, givers, ..state }, format_args!("{givers} give their shares"));
            }
            return;
        }
        // Any rejoin would copy it, unless all that hold it go at once.
        if state.count(|one| one.has_tail) >= MAJORITY {
            for images in MAJORITY..=REPLICAS {
                let life = |at| if at < images { Life::Inherited } else { Life::Fresh };
                let next = (0..REPLICAS).fold(state, |next, at| next.swapped(at, life(at)));
                step(next, format_args!("{images} images start, beside empty stores"));
            }
            return;
        }
        for (at, replica) in state.replicas.into_iter().enumerate() {
            step(
                state.swapped(at, Life::Inherited),
                format_args!("a replica starts on an image, or reboots"),
            );
            step(state.swapped(at, Life::Fresh), format_args!("a replica starts on a lost store"));
            for has_shelved in [false, true].into_iter().filter(|_| replica.has_tail) {
                let mut next = state;
                next.replicas[at] = Replica { has_tail: false, has_kept: true, has_shelved, ..replica };
                step(next, format_args!("a tail gives way, with a backup taken: {has_shelved}"));
            }
            if replica.has_shelved {
                step(self.returned(state, at), format_args!("a disk returns with the tail"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        if self.is_signed_below(state) {
            return self.is_complete(state).then_some(Property::NeverRevoked);
        }
        let may_be_saved = state.has_had_image && state.count(|one| one.life != Life::First) >= MAJORITY;
        (!may_be_saved).then_some(Property::SoundChannelCloses)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.givers >= MAJORITY && state.has_ousted_image
    }
}
