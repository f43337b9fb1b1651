//! The setbacks that a later one has taken the place of. A copy of a store from one of them still holds it open, and
//! without this list could not be told from a backup that the cluster runs on.

use borsh::{BorshDeserialize, BorshSerialize};

/// Each blackout during a setback takes one place.
const KEPT: usize = 8;

/// Their numbers, highest first, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Forerunners([u32; KEPT]);

impl Forerunners {
    pub(crate) fn numbers(self) -> impl Iterator<Item = u32> {
        self.0.into_iter().take_while(|number| *number != 0)
    }
}

impl FromIterator<u32> for Forerunners {
    /// Keeps the highest, so that the order in which replicas hear of them makes no difference.
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let mut highest = std::collections::BTreeSet::from_iter(numbers).into_iter().rev();
        Self(std::array::from_fn(|_| highest.next().unwrap_or(0)))
    }
}
