//! One `seq` of one channel on a sound cluster, and a client that keeps no rule. It sends any update, veto or receipt that
//! it has to any replica, and shows every proof that it holds. Disks are emptied one at a time, without end.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    disks::trios,
    search::{Model, visit_all},
    state::REPLICAS,
};

const EPOCHS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofRule {
    LookAtThree,
    KeepDisplaced,
    /// An unchecked rival stands in for no tail that it displaces.
    KeepBesideUnchecked,
    MergeDisplaced,
    AcceptedInSummary,
    /// Its birth, its channel and its `seq`.
    ReceiptNamesItsUpdate,
}

pub fn explore_proofs(without: Option<ProofRule>) -> Outcome {
    visit_all(&Proofs { without })
}

struct Proofs {
    without: Option<ProofRule>,
}

/// Ordered by what it proves. An update of ours has a secret beside its receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Update {
    /// With an epoch, this is a veto.
    #[default]
    None,
    Theirs,
    Ours,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    is_saved: bool,
    epoch: u8,
    update: Update,
    /// It will fail its check, which comes before the record is shown.
    is_invalid: bool,
    displaced: Update,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    record: Record,
    /// By epoch, under the vector in force.
    has_shared: [bool; EPOCHS as usize],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    /// What the client sends under each epoch, once it has chosen.
    sent: Option<[Update; EPOCHS as usize]>,
    is_last_invalid: bool,
    has_receipt: [bool; EPOCHS as usize],
    proof: Update,
}

impl Record {
    fn accepted(self) -> Update {
        self.update.max(self.displaced)
    }

    fn checked(self) -> Self {
        if self.is_invalid { Self { displaced: self.displaced, ..Self::default() } } else { self }
    }

    fn outranks(self, other: Self) -> bool {
        !other.is_saved && (self.is_saved || self.epoch > other.epoch)
    }
}

impl Proofs {
    fn keeps(&self, rule: ProofRule) -> bool {
        self.without != Some(rule)
    }

    /// A record is sent only if its summary seems to add something.
    fn copied(&self, mine: Record, theirs: Record) -> Record {
        let shown =
            if self.keeps(ProofRule::AcceptedInSummary) { theirs.accepted() } else { theirs.displaced };
        let lacks_a_tail = mine.update == Update::None && theirs.update != Update::None;
        if !theirs.outranks(mine) && !lacks_a_tail && shown <= mine.accepted() {
            return mine;
        }
        let theirs = theirs.checked();
        let brought = if self.keeps(ProofRule::MergeDisplaced) { theirs.accepted() } else { Update::None };
        match theirs.outranks(mine) {
            true => self.in_place_of(theirs, mine.accepted().max(brought)),
            false => self.in_place_of(mine, mine.displaced.max(brought)),
        }
    }

    fn in_place_of(&self, record: Record, accepted: Update) -> Record {
        let held = if self.keeps(ProofRule::KeepBesideUnchecked) { record.checked() } else { record };
        Record { displaced: if accepted > held.update { accepted } else { Update::None }, ..record }
    }

    fn view(&self, state: &State, peers: &[usize]) -> Record {
        peers.iter().fold(Record::default(), |view, peer| self.copied(view, state.replicas[*peer].record))
    }

    fn accept(&self, mut state: State, at: usize, epoch: u8) -> Option<State> {
        let (turn, held) = (usize::from(epoch - 1), state.replicas[at].record);
        let update = state.sent?[turn];
        let is_invalid = state.is_last_invalid && epoch == EPOCHS;
        let new = Record { epoch, update, is_invalid, ..Record::default() };
        if held.outranks(new) {
            return None;
        }
        let kept = if self.keeps(ProofRule::KeepDisplaced) { held.accepted() } else { held.displaced };
        state.replicas[at].record = self.in_place_of(new, kept);
        state.replicas[at].has_shared[turn] = update != Update::None && !is_invalid;
        if state.replicas.iter().filter(|replica| replica.has_shared[turn]).count() > REPLICAS / 2 {
            (state.has_receipt[turn], state.proof) = (true, state.proof.max(update));
        }
        Some(state)
    }

    fn settle(mut state: State, at: usize) -> Option<State> {
        let record = &mut state.replicas[at].record;
        record.is_saved = true;
        state.has_receipt[usize::from(record.epoch.checked_sub(1)?)].then_some(state)
    }

    /// Its new incarnation voids every share so far.
    fn rejoin_empty(&self, mut state: State, at: usize, peers: &[usize]) -> State {
        state.replicas[at].record = self.view(&state, peers);
        state.replicas.iter_mut().for_each(|replica| replica.has_shared = Default::default());
        state
    }
}

/// A summary is compared with what has come so far, so the order counts.
fn ordered_trios() -> impl Iterator<Item = [usize; 3]> {
    trios().flat_map(|[a, b, c]| [[a, b, c], [a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]])
}

impl Model for Proofs {
    type State = State;

    fn first(&self) -> State {
        let proof = if self.keeps(ProofRule::ReceiptNamesItsUpdate) { Update::None } else { Update::Theirs };
        State { proof, ..State::default() }
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let mut step = |next: Option<State>, what: Arguments| {
            if let Some(mut next) = next {
                // The replicas' numbers make no difference.
                next.replicas.sort_unstable();
                visit(next, what);
            }
        };
        let updates = [Update::None, Update::Theirs, Update::Ours];
        for sent in updates.into_iter().flat_map(|first| updates.map(|second| [first, second])) {
            let chosen = state.sent.is_none().then_some(State { sent: Some(sent), ..*state });
            step(chosen, format_args!("the client will send {sent:?}"));
            let spoilt = chosen
                .filter(|_| sent == [Update::Ours; 2])
                .map(|state| State { is_last_invalid: true, ..state });
            step(spoilt, format_args!("the client will send an update, and an invalid rival"));
        }
        for at in 0..REPLICAS {
            for epoch in 1..=EPOCHS {
                step(
                    self.accept(*state, at, epoch),
                    format_args!("replica {at} takes epoch {epoch}'s request"),
                );
            }
            step(Self::settle(*state, at), format_args!("replica {at} gets the receipt"));
            for peer in 0..REPLICAS {
                let mut next = *state;
                next.replicas[at].record =
                    self.copied(state.replicas[at].record, state.replicas[peer].record);
                step(Some(next), format_args!("replica {at} copies from {peer}"));
            }
            for trio in ordered_trios().filter(|trio| !trio.contains(&at)) {
                let next = self.rejoin_empty(*state, at, &trio);
                step(Some(next), format_args!("replica {at} is emptied, and rejoins from {trio:?}"));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let asked = if self.keeps(ProofRule::LookAtThree) { 3 } else { 2 };
        let trips = |trio: [usize; 3]| self.view(state, &trio[..asked]).accepted() < state.proof;
        ordered_trios().any(trips).then_some(Property::SoundNeverTrips)
    }

    /// The client holds a secret, and no replica holds its update.
    fn is_complete(&self, state: &State) -> bool {
        state.proof == Update::Ours
            && state.replicas.iter().all(|replica| replica.record.update != Update::Ours)
    }
}
