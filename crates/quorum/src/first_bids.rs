//! The one thing that a claim's price remembers.

use borsh::{BorshDeserialize, BorshSerialize};

/// For each contested output of a channel, the height since which blocks have left its claim out. The watcher names
/// outputs by a fingerprint. Replicas copy these from each other, and losing one only slows a bid's climb.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FirstBids(Box<[(u64, u32)]>);

impl FirstBids {
    pub fn of(&self, output: u64) -> Option<u32> {
        self.0.binary_search_by_key(&output, |(output, _)| *output).ok().map(|place| self.0[place].1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        if !other.is_empty() && self != other {
            *self = self.0.iter().chain(&other.0).copied().collect();
        }
    }
}

/// Keeps each output's lowest height.
impl FromIterator<(u64, u32)> for FirstBids {
    fn from_iter<I: IntoIterator<Item = (u64, u32)>>(heights: I) -> Self {
        let mut heights = Vec::from_iter(heights);
        heights.sort_unstable();
        heights.dedup_by_key(|(output, _)| *output);
        Self(heights.into())
    }
}
