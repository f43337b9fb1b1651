//! The records that bad blocks may have taken from a store which is otherwise whole.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::RecordId;

/// Every page carries them. A disk with more is failing as a whole.
const MAX_RANGES: usize = 64;

/// What a lost store is lost for. It is stored, so the order of the variants is fixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Extent {
    #[default]
    EveryRecord,
    /// Those in [`Image::damage`](crate::Image::damage).
    DamagedRecords,
}

/// The first and the last record of each range.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Damage(Arc<[(RecordId, RecordId)]>);

impl Damage {
    /// `None` if that makes too many to keep.
    pub fn with(&self, more: impl IntoIterator<Item = (RecordId, RecordId)>) -> Option<Self> {
        let mut ranges = Vec::from_iter(self.0.iter().copied().chain(more));
        ranges.sort_unstable();
        ranges.dedup();
        (ranges.len() <= MAX_RANGES).then(|| Self(ranges.into()))
    }

    pub fn reaches(&self, id: RecordId) -> bool {
        self.0.iter().any(|(first, last)| (*first..=*last).contains(&id))
    }

    pub fn starts(&self) -> impl Iterator<Item = RecordId> {
        self.0.iter().map(|(first, _)| *first)
    }
}
