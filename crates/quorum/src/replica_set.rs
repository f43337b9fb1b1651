//! A set of replica numbers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{REPLICAS, replicas};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReplicaSet(u8);

impl ReplicaSet {
    pub const ALL: Self = Self((1 << REPLICAS) - 1);

    pub fn of(replica: u8) -> Self {
        Self(1 << replica)
    }

    pub fn insert(&mut self, replica: u8) {
        self.0 |= 1 << replica;
    }

    pub fn remove(&mut self, replica: u8) {
        self.0 &= !(1 << replica);
    }

    pub fn contains(self, replica: u8) -> bool {
        self.0 & 1 << replica != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        replicas().filter(move |replica| self.contains(*replica))
    }
}

impl FromIterator<u8> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = u8>>(replicas: I) -> Self {
        Self(replicas.into_iter().fold(0, |bits, replica| bits | 1 << replica))
    }
}
