//! The numbers that order writers, freezes and a replica's lives.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;

use crate::REPLICAS;

macro_rules! unique_number {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        ///
        /// The random half keeps it unique even if its owner's disk is put back to an old copy.
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
        )]
        pub struct $name {
            pub counter: u32,
            pub random: u64,
        }

        impl $name {
            pub fn next(self, random: u64) -> Self {
                Self { counter: self.counter.saturating_add(1), random }
            }
        }
    };
}

unique_number!(
    /// One writer's turn at all of its node's channels.
    Epoch
);
unique_number!(
    /// One attempt to freeze a channel.
    Ballot
);
unique_number!(
    /// One unbroken life of a replica's disk.
    Incarnation
);

impl Ballot {
    /// The next ballot, with its proposer in the random half.
    pub fn next_by(self, proposer: u8, random: u64) -> Self {
        self.next((random >> 8) * REPLICAS as u64 + u64::from(proposer))
    }

    /// Only a hint of whom to wait for: the ballots of 0.3.0 and earlier name anyone.
    pub fn proposer(self) -> u8 {
        (self.random % REPLICAS as u64) as u8
    }
}

impl Epoch {
    /// No writer can take or follow it. It marks a node that the operator has removed.
    pub const LAST: Self = Self { counter: u32::MAX, random: u64::MAX };

    /// Whether `announced` is a later writer's. All of one writer's epochs have the same random half.
    pub fn is_fenced_by(self, announced: Self) -> bool {
        announced > self && announced.random != self.random
    }
}

impl Incarnation {
    /// The next life of a store that passed for whole. It keeps the upper half of its `last` one's random number.
    pub fn next_inheriting(self, last: Self, random: u64) -> Self {
        self.next(last.random >> 32 << 32 | random >> 32)
    }

    pub fn has_inherited_from(self, earlier: Self) -> bool {
        self != earlier && self.random >> 32 == earlier.random >> 32
    }

    /// Ranks above every life with this counter and below the next, and is never lived. So all who retire one life
    /// agree on the number, and its replica must rejoin when it hears of it.
    pub fn retired(self) -> Self {
        Self { random: u64::MAX, ..self }
    }

    /// The next life, which nobody lives. It voids this one's votes in flight, and starts no exclusion.
    pub fn vacated(self) -> Self {
        if self.is_unlived() { self } else { self.next(0) }
    }

    pub fn is_unlived(self) -> bool {
        self.is_retired() || self.is_vacated()
    }

    pub fn is_vacated(self) -> bool {
        self.random == 0 && self.counter > 0
    }

    pub fn is_retired(self) -> bool {
        self == self.retired()
    }
}

/// Drawn when a cluster is bootstrapped, and held by each of its stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Birth(pub [u8; 16]);

impl Birth {
    /// The birth of every cluster that formed under disk format 1, which drew none.
    pub const FIRST_RELEASE: Self = Self([0; 16]);
}

/// Ranks rival tails. A writer sends one update under each stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp {
    pub epoch: Epoch,
    /// Lets a writer follow an update that was proved invalid with another for the same place.
    pub attempt: u64,
}

impl Stamp {
    /// Outranks every earlier epoch's tail and none of this one's, whose attempts count from 1.
    pub fn of_veto(epoch: Epoch) -> Self {
        Self { epoch, attempt: 0 }
    }
}

/// The highest incarnation seen for each replica. A quorum counts only answers with identical vectors,
/// which cancels a vote that a replica gave just before it lost its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vector(pub [Incarnation; REPLICAS]);

impl Vector {
    pub fn of(&self, replica: u8) -> Incarnation {
        self.0[usize::from(replica)]
    }

    pub fn merged(mut self, other: &Self) -> Self {
        for (mine, theirs) in self.0.iter_mut().zip(other.0) {
            *mine = theirs.max(*mine);
        }
        self
    }
}

/// A vector cut down to what shows whether two know the same lives. 0 stands for one that nobody lived.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Lives([u32; REPLICAS]);

impl From<&Vector> for Lives {
    fn from(vector: &Vector) -> Self {
        Self(vector.0.map(Self::cut_down))
    }
}

impl Lives {
    fn cut_down(life: Incarnation) -> u32 {
        if life.is_retired() { 0 } else { life.random as u32 }
    }

    pub fn includes(self, replica: u8, life: Incarnation) -> bool {
        let own = self.0[usize::from(replica)];
        own != 0 && own == Self::cut_down(life)
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub fn shared_with(self, other: Self) -> usize {
        self.0.into_iter().zip(other.0).filter(|(mine, theirs)| mine == theirs && *mine != 0).count()
    }
}

/// A replica's place, 0 to 4, in the order in which replicas take turns at a channel.
pub fn turn(channel: ChannelName, replica: u8) -> u8 {
    // Fibonacci hashing, so that consecutive ids spread too.
    let hash = channel.folded().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    let count = REPLICAS as u64;
    // Varying the stride shares a dead replica's turns among all the others.
    let (first, stride) = (hash % count, hash / count % (count - 1) + 1);
    ((first + stride * u64::from(replica)) % count) as u8
}
