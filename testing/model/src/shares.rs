//! What is left of one update whose tail gives way everywhere, beside sound replicas or beside whole images.
//!
//! Quorums answer at one moment here, and every replica sees a share that any has kept.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
    state::REPLICAS,
};

const MAJORITY: usize = 3;
/// The update's writer lives to see this many vectors.
const VECTORS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareRule {
    KeepAtRejoin,
    /// Also when a veto or a rival update outranks the tail.
    KeepWhenOutranked,
    /// A tail that is accepted again has one more share.
    CountRepeats,
    /// And it still has the earlier ones.
    KeepEarlierAttempts,
    CopyIsNoShare,
    /// Shares of different attempts do not add up.
    OneAttempt,
    NeedThree,
}

pub fn explore_shares(without: Option<ShareRule>) -> Outcome {
    visit_all(&Shares { without })
}

struct Shares {
    without: Option<ShareRule>,
}

/// A bit for each vector.
type Attempts = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    tail: Option<Attempts>,
    /// On a disk that is not mounted.
    aside: Attempts,
    kept: Attempts,
    /// The writer has its share under the present vector.
    has_answered: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Writing,
    ReadAsUnsaved,
    OnImages,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    phase: Phase,
    vector: u8,
    is_released: bool,
}

impl State {
    fn with(mut self, at: usize, replica: Replica) -> Self {
        self.replicas[at] = replica;
        self.replicas.sort_unstable();
        self.is_released |= self.count(|replica| replica.has_answered) >= MAJORITY;
        self
    }

    fn with_each(mut self, change: impl Fn(Replica) -> Replica) -> Self {
        self.replicas = self.replicas.map(change);
        self.replicas.sort_unstable();
        self
    }

    fn count(&self, is_counted: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.into_iter().filter(is_counted).count()
    }
}

impl Shares {
    fn holds(&self, rule: ShareRule) -> bool {
        self.without != Some(rule)
    }

    fn under(&self, rule: ShareRule, attempts: Attempts) -> Attempts {
        if self.holds(rule) { attempts } else { 0 }
    }

    fn is_proven(&self, state: &State) -> bool {
        let needed = if self.holds(ShareRule::NeedThree) { MAJORITY } else { MAJORITY - 1 };
        let alike = |vector: u8| if self.holds(ShareRule::OneAttempt) { 1 << vector } else { Attempts::MAX };
        (0..VECTORS).any(|vector| state.count(|replica| replica.kept & alike(vector) != 0) >= needed)
    }

    fn write(&self, state: State, at: usize, visit: &mut dyn FnMut(State, Arguments)) {
        let (replica, attempt) = (state.replicas[at], 1 << state.vector);
        if state.vector < VECTORS {
            let tail = Some(match replica.tail {
                Some(earlier) if !self.holds(ShareRule::CountRepeats) => earlier,
                earlier => attempt | self.under(ShareRule::KeepEarlierAttempts, earlier.unwrap_or(0)),
            });
            let next = state.with(at, Replica { tail, has_answered: true, ..replica });
            visit(next, format_args!("a replica accepts the update"));
        }
        let rejoined = |state: State| {
            let vector = VECTORS.min(state.vector + 1);
            State { vector, ..state }.with_each(|replica| Replica { has_answered: false, ..replica })
        };
        visit(rejoined(state), format_args!("a replica reboots and rejoins"));
        if let Some(aside) = replica.tail.filter(|_| state.count(|peer| peer.tail.is_none()) >= MAJORITY) {
            let next = rejoined(state.with(at, Replica { tail: None, aside, ..replica }));
            visit(next, format_args!("a new disk rejoins through three that lack the tail"));
        }
    }
}

impl Model for Shares {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let holders = state.count(|replica| replica.tail.is_some());
        if state.phase == Phase::Writing {
            if holders < MAJORITY {
                visit(State { phase: Phase::ReadAsUnsaved, ..state }, format_args!("a read finds no tail"));
            }
            let image = |real: Replica| Replica { aside: real.tail.unwrap_or(0), ..Replica::default() };
            let next = State { phase: Phase::OnImages, ..state }.with_each(image);
            visit(next, format_args!("five images take the place of the real disks"));
        }
        for (at, replica) in state.replicas.into_iter().enumerate() {
            if holders > 0 && replica.tail.is_none() {
                let tail = Some(if self.holds(ShareRule::CopyIsNoShare) { 0 } else { 1 << state.vector });
                visit(state.with(at, Replica { tail, ..replica }), format_args!("a replica copies the tail"));
            }
            if state.phase == Phase::Writing {
                self.write(state, at, visit);
                continue;
            }
            let kept = replica.kept | self.under(ShareRule::KeepWhenOutranked, replica.tail.unwrap_or(0));
            visit(state.with(at, Replica { tail: None, kept, ..replica }), format_args!("a veto comes"));
            for rule in [ShareRule::KeepAtRejoin, ShareRule::KeepWhenOutranked] {
                let kept = replica.kept | self.under(rule, replica.aside);
                let next = state.with(at, Replica { aside: 0, kept, ..replica });
                visit(next, format_args!("a disk returns, and its tail gives way ({rule:?})"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        match state.phase {
            Phase::ReadAsUnsaved => self.is_proven(state).then_some(Property::ReadStaysTrue),
            _ => (self.is_complete(state) && !self.is_proven(state)).then_some(Property::NeverRevoked),
        }
    }

    fn is_complete(&self, state: &State) -> bool {
        state.phase == Phase::OnImages && state.is_released && state.count(|replica| replica.aside != 0) == 0
    }
}
