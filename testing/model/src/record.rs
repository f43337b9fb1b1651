//! One replica's record of the channel, in a few bytes.

use std::fmt;

use crate::{Rule, Rules};

pub const MAX_EPOCHS: u8 = 3;
pub const MAX_ATTEMPTS: u8 = 4;
pub const MAX_SEQ: u8 = 3;

/// An epoch, counted from 1, and the writer's attempt within it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(u8);

impl Stamp {
    pub fn new(epoch: u8, attempt: u8) -> Self {
        Self(epoch * MAX_ATTEMPTS + attempt)
    }

    pub fn epoch(self) -> u8 {
        self.0 / MAX_ATTEMPTS
    }

    pub fn attempt(self) -> u8 {
        self.0 % MAX_ATTEMPTS
    }
}

/// Stands for an update's digest. The default is what every replica starts with: the update that opened the
/// channel, or, in a search that starts before the opening, no state at all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Update(u8);

impl Update {
    /// `origin` is the stamp under which it was first proposed, which tells it from every other.
    pub fn new(seq: u8, origin: Stamp, valid: bool) -> Self {
        Self(seq << 5 | origin.0 << 1 | u8::from(!valid))
    }

    pub fn seq(self) -> u8 {
        self.0 >> 5
    }

    /// The epoch of the writer that first proposed it.
    pub fn origin(self) -> u8 {
        Stamp(self.0 >> 1 & 0xf).epoch()
    }

    /// Whether its signatures would pass a signer's check.
    pub fn is_valid(self) -> bool {
        self.0 & 1 == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tail {
    pub stamp: Stamp,
    pub update: Update,
    /// An invalid tail that is taken for checked. Only a missing rule can bring that about.
    pub misjudged: bool,
}

impl Tail {
    pub fn new(stamp: Stamp, update: Update) -> Self {
        Self { stamp, update, misjudged: false }
    }

    pub fn passes_check(self) -> bool {
        self.update.is_valid() || self.misjudged
    }
}

/// Ordered by rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Choice {
    pub certified: bool,
    pub ballot: u8,
    pub update: Update,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub saved: Update,
    pub tail: Option<Tail>,
    /// Tails of earlier epochs are void.
    pub veto: u8,
    /// The highest ballot promised. 0 while the channel is not sealed.
    pub ballot: u8,
    pub choice: Option<Choice>,
}

impl Record {
    /// It has forgotten everything, and outranks every ballot.
    pub const TOMBSTONE: Self = Self { saved: Update(0), tail: None, veto: 0, ballot: u8::MAX, choice: None };

    pub fn newest(&self) -> Update {
        self.tail.map_or(self.saved, |tail| tail.update)
    }

    /// The record as a replica shows it: with its tail checked, and left out if invalid.
    pub fn shown(self, rules: Rules) -> Self {
        Self {
            tail: self.tail.filter(|tail| tail.passes_check() || !rules.hold(Rule::CheckBeforeShowing)),
            ..self
        }
    }

    /// Keeps the highest of everything.
    pub fn merge(&mut self, other: &Self) {
        if *self == Self::TOMBSTONE || *other == Self::TOMBSTONE {
            *self = Self::TOMBSTONE;
            return;
        }
        let rank = |record: &Self| (record.saved.seq(), record.tail);
        (_, self.veto) = (self.saved.seq(), self.veto).max((other.saved.seq(), other.veto));
        if rank(other) > rank(self) {
            (self.saved, self.tail) = (other.saved, other.tail);
        }
        self.tail.take_if(|tail| tail.stamp.epoch() < self.veto);
        self.ballot = self.ballot.max(other.ballot);
        self.choice = self.choice.max(other.choice);
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.epoch(), self.attempt())
    }
}

impl fmt::Debug for Update {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_valid() { "update" } else { "invalid update" };
        write!(f, "{kind} {} from {:?}", self.seq(), Stamp(self.0 >> 1 & 0xf))
    }
}
