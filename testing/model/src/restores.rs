//! One channel, while three to five machines are restored from whole images, take updates, trip on a proof, and are
//! replaced by the real ones in any order. A round is one step, and the loss is proven on another channel.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

const REPLICAS: usize = 5;
const MAJORITY: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreRule {
    TripOnlyStoresInService,
    ForgetRejoins,
    NoteProgress,
    DigestInSummary,
    MarkForks,
    ThreeDisksReturn,
    CatchUpBeforeEach,
}

/// Visits every state with up to this many updates after the backup, and as many on the restored stores.
pub fn explore_restores(updates: u8, without: Option<RestoreRule>) -> Outcome {
    visit_all(&Restores { updates, without })
}

struct Restores {
    updates: u8,
    without: Option<RestoreRule>,
}

/// A channel's updates since the backup. No update of the restored stores is the same as one that they lack.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct History {
    count: u8,
    /// How many of them were saved before the restore.
    shared: u8,
    /// Each of the others brought a commitment of theirs.
    holder_number: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    saved: History,
    proven_count: u8,
    proven_revoked: u8,
    is_forked: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    record: Record,
    /// What its newer store holds, while a backup stands in for that.
    put_aside: Option<History>,
    store: Store,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Store {
    #[default]
    InService,
    Tripped,
    /// A real disk that is back, and doubted.
    Returned,
    /// One that has been taken for lost.
    Disowned,
    Resumed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    lost: History,
    /// What the restored stores have made of it, once they have saved an update.
    second: Option<History>,
    is_restored: bool,
}

impl History {
    fn after(self, moves_ours: bool, is_restored: bool) -> Self {
        let (count, shared) = (self.count + 1, self.shared + u8::from(!is_restored));
        Self { count, shared, holder_number: self.holder_number + u8::from(moves_ours) }
    }

    /// As far as digests and numbers can tell.
    fn contradicts(self, other: Self) -> bool {
        let (earlier, later) = (self.min(other), self.max(other));
        let is_ancestor = earlier.shared == later.shared.min(earlier.count);
        match later.count - earlier.count {
            0 | 1 => !is_ancestor,
            ahead => !(earlier.holder_number..=earlier.holder_number + ahead).contains(&later.holder_number),
        }
    }
}

impl Record {
    fn is_outdated(self) -> bool {
        self.is_forked
            || self.saved.count < self.proven_count
            || self.saved.holder_number < self.proven_revoked
    }
}

pub(crate) fn trios() -> impl Iterator<Item = [usize; MAJORITY]> {
    let after = |one: usize| one + 1..REPLICAS;
    (0..REPLICAS).flat_map(move |a| after(a).flat_map(move |b| after(b).map(move |c| [a, b, c])))
}

impl Restores {
    fn keeps(&self, rule: RestoreRule) -> bool {
        self.without != Some(rule)
    }

    fn needed(&self, rule: RestoreRule) -> usize {
        MAJORITY - usize::from(!self.keeps(rule))
    }

    /// A record is sent only if its summary seems to add something.
    fn copied(&self, mine: Record, theirs: Record) -> Record {
        let hashed = |record: Record| {
            let has_digest =
                record.proven_count == record.saved.count && self.keeps(RestoreRule::DigestInSummary);
            let proven = (record.proven_count, record.proven_revoked, record.is_forked);
            (proven != Default::default()).then_some((proven, has_digest.then_some(record.saved)))
        };
        let is_later = theirs.saved.count > mine.saved.count;
        if !is_later && hashed(theirs).is_none_or(|hash| Some(hash) == hashed(mine)) {
            return mine;
        }
        let shows_fork = mine.saved.contradicts(theirs.saved) && self.keeps(RestoreRule::MarkForks);
        Record {
            saved: if is_later { theirs.saved } else { mine.saved },
            proven_count: mine.proven_count.max(theirs.proven_count),
            proven_revoked: mine.proven_revoked.max(theirs.proven_revoked),
            is_forked: mine.is_forked || theirs.is_forked || shows_fork,
        }
    }

    fn view(&self, state: &State, own: Record, peers: impl IntoIterator<Item = usize>) -> Record {
        peers.into_iter().fold(own, |view, peer| self.copied(view, state.replicas[peer].record))
    }

    fn save(&self, mut state: State, trio: [usize; MAJORITY], moves_ours: bool) -> Option<State> {
        let newest = self.view(&state, Record::default(), trio);
        let refuses = |at: &usize| state.replicas[*at].store != Store::InService;
        let next = newest.saved.after(moves_ours, state.is_restored);
        let is_too_many =
            if state.is_restored { next.count - next.shared } else { next.count } > self.updates;
        if trio.iter().any(refuses) || newest.is_outdated() || is_too_many {
            return None;
        }
        // An update that follows neither history would be a third.
        if state.second.is_some_and(|second| second != newest.saved) {
            return None;
        }
        trio.into_iter().for_each(|at| state.replicas[at].record.saved = next);
        *(if state.is_restored { state.second.insert(next) } else { &mut state.lost }) = next;
        Some(state)
    }

    /// All five then compare what they hold.
    fn restore(&self, mut state: State, spared: &[usize]) -> Option<State> {
        if std::mem::replace(&mut state.is_restored, true) {
            return None;
        }
        let left = self.view(&state, Record::default(), spared.iter().copied());
        for (at, replica) in state.replicas.iter_mut().enumerate() {
            replica.put_aside = (!spared.contains(&at)).then_some(replica.record.saved);
            replica.record = left;
        }
        Some(state)
    }

    fn noted(&self, mut record: Record) -> Record {
        if self.keeps(RestoreRule::NoteProgress) {
            record.proven_count = record.proven_count.max(record.saved.count);
            record.proven_revoked = record.proven_revoked.max(record.saved.holder_number);
        }
        record
    }

    fn trip(&self, mut state: State, at: usize) -> Option<State> {
        let Replica { record, store, .. } = &mut state.replicas[at];
        if !state.is_restored || *store != Store::InService {
            return None;
        }
        (*record, *store) = (self.noted(*record), Store::Tripped);
        Some(state)
    }

    /// The operator waits until all five have tripped, and until each has caught up.
    fn bring_back(&self, mut state: State, at: usize) -> Option<State> {
        let lags = |one: &Replica| self.view(&state, one.record, 0..REPLICAS) != one.record;
        let is_early = |one: &Replica| {
            one.store == Store::InService || (lags(one) && self.keeps(RestoreRule::CatchUpBeforeEach))
        };
        if state.replicas.iter().any(is_early) {
            return None;
        }
        let record = self.noted(Record { saved: state.replicas[at].put_aside?, ..Record::default() });
        let is_disowned = !self.keeps(RestoreRule::ForgetRejoins)
            || (record.saved != state.lost && !self.keeps(RestoreRule::TripOnlyStoresInService));
        let store = if is_disowned { Store::Disowned } else { Store::Returned };
        state.replicas[at] = Replica { record, put_aside: None, store };
        Some(state)
    }

    /// The comparison of five, with `replace` given for whatever asks for it.
    fn rejoin(&self, mut state: State, at: usize) -> Option<State> {
        let whole = state.replicas.iter().filter(|one| matches!(one.store, Store::Returned | Store::Resumed));
        if whole.count() < self.needed(RestoreRule::ThreeDisksReturn) {
            return None;
        }
        state.replicas[at].record = self.view(&state, state.replicas[at].record, 0..REPLICAS);
        state.replicas[at].store = Store::Resumed;
        Some(state)
    }
}

impl Model for Restores {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut step = |next: Option<State>, what: Arguments| {
            if let Some(mut next) = next {
                // The replicas' numbers make no difference.
                next.replicas.sort_unstable();
                visit(next, what);
            }
        };
        step(self.restore(*state, &[]), format_args!("all five are restored"));
        for trio in trios() {
            step(self.save(*state, trio, true), format_args!("{trio:?} save a commitment of ours"));
            step(self.save(*state, trio, false), format_args!("{trio:?} save one of theirs"));
        }
        for at in 0..REPLICAS {
            step(self.trip(*state, at), format_args!("replica {at} trips"));
            step(self.bring_back(*state, at), format_args!("disk {at} returns"));
            step(self.rejoin(*state, at), format_args!("replica {at} rejoins"));
            for peer in 0..REPLICAS {
                step(self.restore(*state, &[at, peer]), format_args!("all but {at} and {peer} are restored"));
                let mut next = *state;
                next.replicas[at].record = self.view(state, state.replicas[at].record, [peer]);
                step(Some(next), format_args!("replica {at} copies from {peer}"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        if state.replicas.iter().any(|replica| replica.store == Store::Disowned) {
            return Some(Property::RealDisksResume);
        }
        let State { lost, second, .. } = *state;
        let revoked = lost.holder_number.max(second.map_or(0, |second| second.holder_number));
        let resumed =
            trios().filter(|trio| trio.iter().all(|at| state.replicas[*at].store == Store::Resumed));
        let views = resumed.flat_map(|trio| trio.map(|at| self.view(state, state.replicas[at].record, trio)));
        views.filter(|view| !view.is_outdated()).find_map(|view| match second {
            _ if view.saved.holder_number < revoked => Some(Property::NeverRevoked),
            Some(second) if second.count == lost.count && second != lost => Some(Property::OneUpdatePerSeq),
            _ => None,
        })
    }

    fn is_complete(&self, state: &State) -> bool {
        state.second.is_some()
            && state
                .replicas
                .iter()
                .all(|replica| replica.put_aside.is_none() && replica.store == Store::Resumed)
    }
}
