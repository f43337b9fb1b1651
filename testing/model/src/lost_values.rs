//! A saved put and a later one, whose bytes may be unreadable on any replica, while stores are lost and rejoin.
//!
//! A rejoin is one step here. Forgetting a put takes three: the new life, the peers' answers and the change itself.

use std::fmt::Arguments;

use self::LostValueRule::*;
use crate::disks::sets;
use crate::search::{Model, visit_all};
use crate::state::REPLICAS;
use crate::{Outcome, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LostValueRule {
    /// A rejoin that cannot get the bytes takes the stamp.
    TakesStamp,
    /// It counts lost stores among those that may have saved the put.
    LostMayHaveSaved,
    /// It takes no doubted store's word against a copy whose reads only fail.
    FailureIsNoDamage,
    /// A replica forgets a put only on the word of three trusted peers.
    TrustedWordsOnly,
    /// It has voided its own vote before it asks them.
    VoidsItsVoteFirst,
    /// It takes the put before in the same step.
    TakesThePutBefore,
}

pub fn explore_lost_values(without: Option<LostValueRule>) -> Outcome {
    visit_all(&LostValues { without })
}

struct LostValues {
    without: Option<LostValueRule>,
}

const FIRST: u8 = 1;
const LATER: u8 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Bytes {
    #[default]
    Sound,
    Failing,
    Damaged,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Trusted,
    Whole,
    /// It passes for whole.
    SilentlyOld,
    Lost,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    put: u8,
    /// Of the later put.
    bytes: Bytes,
    stage: Stage,
    has_voted: bool,
    is_leaving: bool,
    /// The newest put of three peers that lacked the later one.
    heard: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    saved: u8,
}

impl State {
    fn count(&self, holds: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| holds(replica)).count()
    }

    /// The newest put of each three that `counts` allows.
    fn newest_of_threes(&self, counts: impl Fn(&Replica) -> bool) -> impl Iterator<Item = u8> {
        let threes = sets(3).filter(move |three| three.clone().all(|at| counts(&self.replicas[at])));
        threes.filter_map(|three| three.map(|at| self.replicas[at].put).max())
    }
}

fn is_trusted(replica: &Replica) -> bool {
    replica.stage == Stage::Trusted
}

impl LostValues {
    fn keeps(&self, rule: LostValueRule) -> bool {
        self.without != Some(rule)
    }

    fn rejoin(&self, state: &State, own: Replica, change: &mut dyn FnMut(Replica, &str)) {
        let with = |put: u8| Replica { put: put.max(own.put), stage: Stage::Trusted, ..own };
        for newest in state.newest_of_threes(is_trusted).filter(|newest| *newest < LATER) {
            change(with(newest), "a rejoin goes by three trusted peers");
        }
        let lost = if self.keeps(LostMayHaveSaved) { state.count(|it| it.stage == Stage::Lost) } else { 0 };
        if own.put == LATER {
            change(with(LATER), "a holder rejoins");
        } else if state.count(|it| it.put == LATER && it.bytes == Bytes::Sound) > 0 {
            change(with(LATER), "a rejoin copies the later put");
        } else if state.count(|it| it.put == LATER) + lost >= 3 && self.keeps(TakesStamp) {
            change(Replica { bytes: Bytes::Damaged, ..with(LATER) }, "a rejoin takes the stamp");
        } else if state.count(|it| it.bytes == Bytes::Failing) == 0 || !self.keeps(FailureIsNoDamage) {
            change(
                with(u8::from(state.count(|it| it.put == FIRST) > 0)),
                "a rejoin passes over the later put",
            );
        }
    }

    fn forget(&self, state: &State, own: Replica, change: &mut dyn FnMut(Replica, &str)) {
        if let Some(before) = own.heard {
            let put = if self.keeps(TakesThePutBefore) { before } else { 0 };
            let Replica { stage, has_voted, .. } = own;
            change(Replica { put, stage, has_voted, ..Replica::default() }, "the later put is forgotten");
        } else if own.is_leaving {
            let words = state.newest_of_threes(|it| is_trusted(it) || !self.keeps(TrustedWordsOnly));
            for newest in words.filter(|newest| *newest < LATER) {
                change(
                    Replica { heard: Some(newest), ..own },
                    "three peers say that they lack the later put",
                );
            }
        } else if own.bytes != Bytes::Sound {
            let has_voted = own.has_voted && !self.keeps(VoidsItsVoteFirst);
            change(Replica { is_leaving: true, has_voted, ..own }, "a holder takes a new life");
        }
    }
}

impl Model for LostValues {
    type State = State;

    fn first(&self) -> State {
        State {
            replicas: [0, 0, FIRST, FIRST, FIRST].map(|put| Replica { put, ..Replica::default() }),
            saved: FIRST,
        }
    }

    fn successors(&self, state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        for (at, own) in state.replicas.into_iter().enumerate() {
            let mut change = |replica, what: &str| {
                let mut next = *state;
                next.replicas[at] = replica;
                next.replicas.sort_unstable();
                if next.count(|it| it.has_voted) >= 3 {
                    next.saved = LATER;
                }
                // Beside a disk that is old unnoticed, damage makes a bad disk too.
                let has_silent = next.count(|it| it.stage == Stage::SilentlyOld) > 0;
                if next.count(|it| it.stage > Stage::Whole || (has_silent && it.bytes == Bytes::Damaged)) <= 2
                {
                    visit(next, format_args!("{what}"));
                }
            };
            if is_trusted(&own) {
                change(
                    Replica { put: LATER, has_voted: true, ..Replica::default() },
                    "the later put arrives",
                );
            } else {
                self.rejoin(state, own, &mut change);
            }
            if own.put == LATER && own.bytes != Bytes::Damaged {
                change(Replica { bytes: Bytes::Sound, ..own }, "its reads work again");
                change(Replica { bytes: Bytes::Failing, ..own }, "its reads fail on one replica");
                change(Replica { bytes: Bytes::Damaged, ..own }, "it is damaged on one replica");
            }
            self.forget(state, own, &mut change);
            change(
                Replica { stage: own.stage.max(Stage::Whole), has_voted: false, ..own },
                "a machine reboots",
            );
            change(Replica { stage: Stage::Lost, ..Replica::default() }, "a store is emptied");
            change(Replica { stage: Stage::SilentlyOld, ..Replica::default() }, "a machine is rolled back");
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        state.newest_of_threes(is_trusted).any(|read| read < state.saved).then_some(Property::SavedNeverLost)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.count(|it| is_trusted(it) && it.bytes == Bytes::Damaged) == REPLICAS
    }
}
