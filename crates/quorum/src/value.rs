//! Numbered registers of bytes, in which the node keeps its own state. The highest stamp wins.

use std::{collections::BTreeMap, fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Refusal, Stamp};

pub const MAX_VALUE_BYTES: usize = 256 << 10;
/// An answer ends with the value that reaches this, so that it does not block its stream for long.
pub const VALUE_BYTES_PER_ANSWER: usize = 512 << 10;
/// Ids are below this. A freed value keeps its stamp for ever, so their number needs a bound.
pub const MAX_VALUES: u32 = 1 << 20;
/// Once all values add up to this, a writer lets none grow. Replicas hold them in memory.
pub const MAX_TOTAL_VALUE_BYTES: u64 = 4 << 30;
/// What a writer may put beyond that when it must, such as the record that lets it free other values.
pub const VALUE_RESERVE_BYTES: u64 = 512 << 20;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ValueId(pub u32);

/// One put. No other has its stamp.
#[derive(Clone, PartialEq, Eq)]
pub struct Value {
    pub id: ValueId,
    pub stamp: Stamp,
    /// Empty for a value that was freed.
    pub bytes: Arc<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValueSummary {
    pub id: ValueId,
    pub stamp: Stamp,
    pub len: u32,
}

/// The newest put that is known for each id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registers {
    values: BTreeMap<ValueId, Value>,
    in_use: u64,
    bytes: u64,
}

/// The bytes may hold the node's secrets.
impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.summary().fmt(f)
    }
}

impl Value {
    pub fn summary(&self) -> ValueSummary {
        ValueSummary { id: self.id, stamp: self.stamp, len: self.bytes.len() as u32 }
    }
}

pub fn check_value_size(id: ValueId, len: usize) -> Result<(), Refusal> {
    let why = if len > MAX_VALUE_BYTES {
        format!("a value of {len} bytes, and the limit is {MAX_VALUE_BYTES}")
    } else if id.0 >= MAX_VALUES {
        format!("the value id {}, and ids must be below {MAX_VALUES}", id.0)
    } else {
        return Ok(());
    };
    Err(Refusal::BadRequest(why))
}

impl Registers {
    pub fn get(&self, id: ValueId) -> Option<&Value> {
        self.values.get(&id)
    }

    /// In the order of their ids, with those that were freed.
    pub fn starting_at(&self, first: ValueId) -> impl Iterator<Item = &Value> {
        self.values.range(first..).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Value> {
        self.values.values()
    }

    /// How many are not empty.
    pub fn in_use(&self) -> u64 {
        self.in_use
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn lacks(&self, theirs: &ValueSummary) -> bool {
        self.get(theirs.id).is_none_or(|mine| mine.stamp < theirs.stamp)
    }

    /// Keeps the value unless a later one is here. Returns the one that stands.
    pub fn merge(&mut self, value: Value) -> &Value {
        let id = value.id;
        if self.lacks(&value.summary()) {
            let new = value.bytes.len() as u64;
            let old = self.values.insert(id, value).map_or(0, |old| old.bytes.len() as u64);
            self.bytes = self.bytes + new - old;
            self.in_use = self.in_use + u64::from(new > 0) - u64::from(old > 0);
        }
        &self.values[&id]
    }
}
