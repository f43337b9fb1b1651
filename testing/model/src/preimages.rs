//! One preimage on five replicas that are any number of updates behind. Only the newest saved state has its HTLC.
//!
//! Any replica may keep it, as a full one does that has checked it against a state in memory. Once the node is told
//! that it is saved, three replicas hold it, in whatever order they copy each other's records.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

/// The count of saved updates with which the HTLC comes.
const NEWEST: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PreimageRule {
    AskAgainIfBehind,
    FullReplicaMarks,
    MarkOutlastsTheStateBefore,
    MarkOutlastsMerges,
}

pub fn explore_preimages(without: Option<PreimageRule>) -> Outcome {
    visit_all(&Preimages { without })
}

struct Preimages {
    without: Option<PreimageRule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Record {
    saved_count: u8,
    has_preimage: bool,
    keep_until: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Writer {
    Asking { is_one_behind: bool },
    AskingAgain,
    ToldSaved,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    records: [Record; 5],
    writer: Writer,
    /// A bit for each replica that has answered in this round.
    answers: u8,
}

impl Preimages {
    fn holds(&self, rule: PreimageRule) -> bool {
        self.without != Some(rule)
    }

    fn merged(&self, mine: Record, theirs: Record) -> Record {
        let saved_count = mine.saved_count.max(theirs.saved_count);
        let keeps = |one: Record| {
            one.has_preimage
                && (one.saved_count == saved_count || saved_count == NEWEST || saved_count < one.keep_until)
        };
        let marks = [mine, theirs].map(|one| {
            let stays = one.saved_count == saved_count || self.holds(PreimageRule::MarkOutlastsMerges);
            if stays && saved_count < one.keep_until { one.keep_until } else { 0 }
        });
        Record { saved_count, has_preimage: keeps(mine) || keeps(theirs), keep_until: marks[0].max(marks[1]) }
    }

    fn answer(&self, mut state: State, replica: usize) -> State {
        let record = &mut state.records[replica];
        let is_behind = record.saved_count + 1 < NEWEST;
        record.has_preimage = true;
        match &mut state.writer {
            Writer::Asking { is_one_behind } => *is_one_behind |= is_behind,
            _ if is_behind && self.holds(PreimageRule::FullReplicaMarks) => {
                record.keep_until = NEWEST - u8::from(!self.holds(PreimageRule::MarkOutlastsTheStateBefore));
            }
            _ => {}
        }
        state.answers |= 1 << replica;
        if state.answers.count_ones() == 3 {
            let asks_again = state.writer == Writer::Asking { is_one_behind: true }
                && self.holds(PreimageRule::AskAgainIfBehind);
            state.writer = if asks_again { Writer::AskingAgain } else { Writer::ToldSaved };
            state.answers = 0;
        }
        state
    }
}

impl Model for Preimages {
    type State = State;

    fn first(&self) -> State {
        let records = [0, 0, NEWEST - 1, NEWEST - 1, NEWEST - 1]
            .map(|saved_count| Record { saved_count, ..Record::default() });
        State { records, writer: Writer::Asking { is_one_behind: false }, answers: 0 }
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        for (replica, mine) in state.records.into_iter().enumerate() {
            if state.writer != Writer::ToldSaved {
                visit(self.answer(state, replica), format_args!("{replica} takes the preimage"));
            }
            // A receipt, or a copy from before the preimage, may come at any time.
            let earlier = (1..=NEWEST).map(|saved_count| Record { saved_count, ..Record::default() });
            for theirs in earlier.chain(state.records) {
                let mut next = state;
                next.records[replica] = self.merged(mine, theirs);
                visit(next, format_args!("{replica} merges a record of {} updates", theirs.saved_count));
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let holders = state.records.iter().filter(|record| record.has_preimage).count();
        (state.writer == Writer::ToldSaved && holders < 3).then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.writer == Writer::ToldSaved && state.records.iter().all(|record| record.saved_count == NEWEST)
    }
}
