//! A cluster is born once. This is what `bootstrap` makes of five stores' accounts of themselves.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Birth, Lives, MAJORITY, REPLICAS, Vector, replicas};

/// The one replica that draws a birth, so that a repeated or a rival `bootstrap` cannot draw a second.
pub const FOUNDER: u8 = 0;

/// Where a store comes from. It is told only after a flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    pub birth: Option<Birth>,
    /// As in [`Meta`](crate::Meta).
    pub rejoined: Vector,
    pub blank: bool,
    pub holds_channels: bool,
    pub origin: Lives,
}

/// What `bootstrap` does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bootstrap {
    /// All five are empty: ask the [`FOUNDER`] to found a cluster on exactly these stores.
    Found(Vector),
    /// An earlier attempt got this far, and the replicas do the rest.
    Born(Birth),
}

/// Why five stores cannot be bootstrapped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotEmpty {
    #[error("replica {0} holds channels, so this cluster has been bootstrapped already")]
    HoldsChannels(u8),
    #[error("replicas {0} and {1} hold stores of different births")]
    TwoBirths(u8, u8),
    #[error("replica {0} holds a store of an earlier birth, whose other stores are missing")]
    Remnant(u8),
}

impl Bootstrap {
    pub fn of(stores: &[Lineage; REPLICAS]) -> Result<Self, NotEmpty> {
        let name = |replica: u8| stores[usize::from(replica)].rejoined.of(replica);
        let born =
            || replicas().zip(stores).filter_map(|(replica, store)| Some((replica, store.birth?, store)));
        let Some((first, birth, _)) = born().next() else {
            return Ok(Self::Found(Vector(std::array::from_fn(|replica| name(replica as u8)))));
        };
        if let Some((replica, ..)) = born().find(|(.., store)| store.holds_channels) {
            return Err(NotEmpty::HoldsChannels(replica));
        }
        if let Some((other, ..)) = born().find(|(_, other, _)| *other != birth) {
            return Err(NotEmpty::TwoBirths(first, other));
        }
        let belongs = |replica: &u8| {
            born().any(|(other, _, store)| other == *replica || store.rejoined.of(*replica) == name(*replica))
        };
        if replicas().filter(belongs).count() < MAJORITY {
            return Err(NotEmpty::Remnant(first));
        }
        Ok(Self::Born(birth))
    }
}

impl Birth {
    /// The birth that three of these five share.
    pub fn of_majority(births: &[Option<Self>; REPLICAS]) -> Option<Self> {
        let holders = |birth: &Self| births.iter().filter(|other| **other == Some(*birth)).count();
        births.iter().flatten().copied().find(|birth| holders(birth) >= MAJORITY)
    }
}

impl fmt::Display for Birth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for Birth {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        number.map(|number| Self(number.to_be_bytes())).ok_or("a birth is 32 hexadecimal digits")
    }
}

impl Serialize for Birth {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Birth {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
