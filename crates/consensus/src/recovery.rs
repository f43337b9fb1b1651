//! How far a store has come towards being trusted. None of it is stored, so no copy of the disk can bring back
//! the operator's word, and a store is whole again once its witness is found.

use quorum::{Condition, Lineage, REPLICAS, Vector};

use super::rejoin_quorum::Lack;

pub(super) enum Recovery {
    /// It belongs to no cluster yet.
    Unborn(Provenance, Box<Unborn>),
    /// A lost store waits to take its own incarnation. The one in its vector is another store's.
    AwaitingLife(Provenance, Option<Lack>),
    /// It copies pages in an incarnation of its own.
    Rejoining(Provenance, Option<Lack>),
    Done,
}

/// A replica whose store has no birth. It gives no vote, copies nothing and uses no channel's keys.
#[derive(Default)]
pub(super) struct Unborn {
    /// With the vector that each came under.
    pub peers: [Option<(Lineage, Vector)>; REPLICAS],
}

/// What is known of a store from outside it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Provenance {
    Nothing,
    Unwitnessed,
    Replaced,
    UnwitnessedAndReplaced,
}

impl Recovery {
    pub fn at_start(has_birth: bool, is_proven: bool, condition: Condition) -> Self {
        let known =
            if condition == Condition::Unwitnessed { Provenance::Unwitnessed } else { Provenance::Nothing };
        match (has_birth, is_proven) {
            (false, _) => Self::Unborn(known, Box::default()),
            (true, false) => Self::AwaitingLife(known, None),
            (true, true) => Self::Done,
        }
    }

    /// A rejoin begins, or begins again.
    pub fn give_up_life(&mut self) {
        *self = Self::AwaitingLife(self.provenance(), self.lack());
    }

    pub fn take_life(&mut self) {
        *self = Self::Rejoining(self.provenance(), self.lack());
    }

    /// The operator says that the real disk of this lost store will not return.
    pub fn replace(&mut self) {
        self.learn(if self.is_unwitnessed() {
            Provenance::UnwitnessedAndReplaced
        } else {
            Provenance::Replaced
        });
    }

    /// The operator's word stands in for the witness.
    pub fn attest(&mut self) {
        self.learn(if self.is_replaced() { Provenance::Replaced } else { Provenance::Nothing });
    }

    pub fn set_lack(&mut self, new: Option<Lack>) {
        if let Self::AwaitingLife(_, lack) | Self::Rejoining(_, lack) = self {
            *lack = new;
        }
    }

    /// What the rejoin waits for, if that is more than answers.
    pub fn lack(&self) -> Option<Lack> {
        match self {
            Self::AwaitingLife(_, lack) | Self::Rejoining(_, lack) => *lack,
            Self::Unborn(..) | Self::Done => None,
        }
    }

    pub fn is_unborn(&self) -> bool {
        matches!(self, Self::Unborn(..))
    }

    pub fn has_life(&self) -> bool {
        !matches!(self, Self::AwaitingLife(..))
    }

    pub fn is_replaced(&self) -> bool {
        matches!(self.provenance(), Provenance::Replaced | Provenance::UnwitnessedAndReplaced)
    }

    pub fn is_unwitnessed(&self) -> bool {
        matches!(self.provenance(), Provenance::Unwitnessed | Provenance::UnwitnessedAndReplaced)
    }

    fn provenance(&self) -> Provenance {
        match self {
            Self::Unborn(known, _) | Self::AwaitingLife(known, _) | Self::Rejoining(known, _) => *known,
            Self::Done => Provenance::Nothing,
        }
    }

    fn learn(&mut self, new: Provenance) {
        if let Self::Unborn(known, _) | Self::AwaitingLife(known, _) | Self::Rejoining(known, _) = self {
            *known = new;
        }
    }
}
