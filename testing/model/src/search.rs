//! Breadth-first search over every reachable state, on all of rayon's threads.

use std::collections::hash_map::Entry;
use std::fmt::{self, Arguments};
use std::hash::{Hash, Hasher};

use parking_lot::Mutex;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::disks::Disks;
use crate::exclusion::Exclusions;
use crate::state::State;
use crate::steps::Steps;
use crate::{Bounds, Property, Rules};

/// Enough that threads seldom meet, and that no one table takes long to grow.
const SHARDS: usize = 4096;
const STATES_PER_TASK: usize = 512;

/// States are told apart by 64 bits. Among 10^8 of them, two are confused in one search in 3,700.
type Fingerprint = u64;

#[derive(Debug)]
pub struct Outcome {
    pub states: u64,
    /// The most steps that any state is from the first.
    pub depth: u32,
    /// States in which every update is saved, the channel is frozen and every restart has rejoined.
    pub complete: u64,
    pub violation: Option<Violation>,
}

#[derive(Debug)]
pub struct Violation {
    pub property: Property,
    /// A shortest run that breaks it.
    pub steps: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?} is broken by:", self.property)?;
        (1..).zip(&self.steps).try_for_each(|(number, step): (u32, _)| writeln!(f, "{number:>4}. {step}"))
    }
}

pub(crate) trait Model: Sync {
    type State: Copy + Eq + Hash + Send + Sync;

    fn first(&self) -> Self::State;
    /// Hands over each successor, with a description that costs nothing unless it is used.
    fn successors(&self, state: &Self::State, visit: &mut dyn FnMut(Self::State, Arguments));
    fn broken_property(&self, state: &Self::State) -> Option<Property>;
    fn is_complete(&self, state: &Self::State) -> bool;
}

/// The protocol message by message, within the fault model.
struct Messages<'a> {
    bounds: &'a Bounds,
    rules: Rules,
}

impl Model for Messages<'_> {
    type State = State;

    fn first(&self) -> State {
        State::first(self.bounds)
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        Steps { state, bounds: self.bounds, rules: self.rules, visit }.take_all();
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        state.broken_property()
    }

    fn is_complete(&self, state: &State) -> bool {
        state.is_complete(self.bounds)
    }
}

/// Visits every state within `bounds`, or stops at the first depth that breaks a property.
pub fn explore(bounds: &Bounds, rules: Rules) -> Outcome {
    if bounds.is_past_fault_model {
        visit_all(&Disks { bounds, rules })
    } else if bounds.retirements > 0 {
        visit_all(&Exclusions { bounds, rules })
    } else {
        visit_all(&Messages { bounds, rules })
    }
}

pub(crate) fn visit_all(model: &impl Model) -> Outcome {
    let search = Search { model, parents: (0..SHARDS).map(|_| Mutex::default()).collect() };
    let first = model.first();
    search.discover(fingerprint(&first), fingerprint(&first));
    let mut outcome = Outcome { states: 1, depth: 0, complete: 0, violation: None };
    let mut level = vec![vec![first]];
    loop {
        level = level.into_par_iter().flat_map_iter(|states| search.expand(&states)).collect();
        if level.is_empty() {
            return outcome;
        }
        let states = || level.par_iter().flat_map_iter(|states| states.iter());
        outcome.depth += 1;
        outcome.states += level.iter().map(|states| states.len() as u64).sum::<u64>();
        outcome.complete += states().filter(|state| model.is_complete(state)).count() as u64;
        let broken = states().filter_map(|state| Some((model.broken_property(state)?, fingerprint(state))));
        if let Some((property, last)) = broken.min() {
            outcome.violation = Some(Violation { property, steps: search.steps_to(last) });
            return outcome;
        }
    }
}

struct Search<'a, M> {
    model: &'a M,
    /// For each state seen, the one that it was first reached from.
    parents: Vec<Mutex<FxHashMap<Fingerprint, Fingerprint>>>,
}

impl<M: Model> Search<'_, M> {
    fn shard(&self, state: Fingerprint) -> &Mutex<FxHashMap<Fingerprint, Fingerprint>> {
        &self.parents[state as usize % SHARDS]
    }

    /// Whether the state is new.
    fn discover(&self, state: Fingerprint, parent: Fingerprint) -> bool {
        match self.shard(state).lock().entry(state) {
            Entry::Occupied(_) => return false,
            Entry::Vacant(place) => place.insert(parent),
        };
        true
    }

    /// The new successors of `states`, in batches.
    fn expand(&self, states: &[M::State]) -> Vec<Vec<M::State>> {
        let mut found = Vec::new();
        for state in states {
            let parent = fingerprint(state);
            self.model.successors(state, &mut |next, _| {
                if next != *state && self.discover(fingerprint(&next), parent) {
                    found.push(next);
                }
            });
        }
        found.chunks(STATES_PER_TASK).map(<[_]>::to_vec).collect()
    }

    fn steps_to(&self, last: Fingerprint) -> Vec<String> {
        let parent =
            |state: &Fingerprint| Some(self.shard(*state).lock()[state]).filter(|parent| parent != state);
        let path: Vec<_> = std::iter::successors(Some(last), parent).collect();
        let mut state = self.model.first();
        let describe = |wanted: &Fingerprint| {
            let mut step = String::new();
            self.model.successors(&{ state }, &mut |next, what| {
                if fingerprint(&next) == *wanted {
                    (state, step) = (next, what.to_string());
                }
            });
            step
        };
        path.iter().rev().skip(1).map(describe).collect()
    }
}

fn fingerprint(state: &impl Hash) -> Fingerprint {
    let mut bytes = Bytes { buffer: [0; 2 * size_of::<State>()], length: 0 };
    state.hash(&mut bytes);
    bytes.finish()
}

/// Gathers a state's many one-byte fields, which is far quicker than hashing them one at a time.
struct Bytes {
    buffer: [u8; 2 * size_of::<State>()],
    length: usize,
}

impl Hasher for Bytes {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        self.buffer[self.length..self.length + bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    /// Only lengths of arrays and enums' variants come as this type, and they are all small.
    #[inline(always)]
    fn write_usize(&mut self, small: usize) {
        self.write(&[small as u8]);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.buffer[..self.length])
    }
}
