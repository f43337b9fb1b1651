//! Numbered registers of bytes, in which the node keeps its own state. The highest stamp wins.

use std::{collections::BTreeMap, fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use channel::NodeId;

use crate::{Refusal, Stamp};

pub const MAX_VALUE_BYTES: usize = 256 << 10;
/// An answer ends with the value that reaches this, so that it does not block its stream for long.
pub const VALUE_BYTES_PER_ANSWER: usize = 512 << 10;
/// A value of this length takes about as much room as the stamp that a free leaves, so it fits wherever that does.
pub const FLAG_BYTES: usize = 1;
pub const VALUES_PER_PAGE: usize = 4096;
/// A node's ids are below this. A freed value keeps its stamp for ever, so their number needs a bound.
pub const MAX_VALUES: u32 = 1 << 20;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ValueId(pub u32);

/// Begins the encoding of a name that is not just an id. No id is as high.
const LONG_FORM: u32 = u32::MAX;

/// A value's node, and the id that the node gave it. A name of the first node is encoded as its id alone.
///
/// A writer and the answers to it use that short form whatever their node, which a replica takes from the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ValueName {
    pub node: NodeId,
    pub id: ValueId,
}

impl ValueName {
    /// The same id among another node's values.
    pub fn within(self, node: NodeId) -> Self {
        Self { node, ..self }
    }
}

impl From<ValueId> for ValueName {
    fn from(id: ValueId) -> Self {
        Self { node: NodeId::FIRST, id }
    }
}

impl BorshSerialize for ValueName {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.node != NodeId::FIRST || self.id.0 == LONG_FORM {
            (LONG_FORM, self.node).serialize(writer)?;
        }
        self.id.serialize(writer)
    }
}

impl BorshDeserialize for ValueName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u32::deserialize_reader(reader)? {
            LONG_FORM => BorshDeserialize::deserialize_reader(reader).map(|(node, id)| Self { node, id }),
            id => Ok(ValueId(id).into()),
        }
    }
}

/// One put. No other has its stamp.
#[derive(Clone, PartialEq, Eq)]
pub struct Value {
    pub id: ValueName,
    pub stamp: Stamp,
    /// Empty for a value that was freed.
    pub bytes: Arc<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValueSummary {
    pub id: ValueName,
    pub stamp: Stamp,
    pub len: u32,
}

/// A put, with its bytes or without.
pub trait Put {
    fn summary(&self) -> ValueSummary;
}

/// The newest put that is known for each id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registers<P = Value> {
    values: BTreeMap<ValueName, P>,
    total: ValueUse,
    by_node: BTreeMap<NodeId, ValueUse>,
}

/// What some values take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ValueUse {
    /// With those that were freed.
    pub ids: u64,
    /// Without them.
    pub in_use: u64,
    pub bytes: u64,
}

/// A put that a store holds, and whose bytes it cannot give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Unreadable {
    /// The disk's error says nothing of the bytes.
    Failed(ValueSummary),
    /// They are wrong or missing.
    Damaged(ValueSummary),
}

/// What a replica's word is worth, when it lacks a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Credit {
    Trusted,
    /// It is doubted, and nothing shows that its store has lost anything.
    Whole,
    Lost,
}

/// What a replica holds of the first `covered` values that a peer has named.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inspection {
    pub values: Vec<Value>,
    pub unreadable: Vec<Unreadable>,
    pub covered: u32,
    pub credit: Credit,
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

impl Put for Value {
    fn summary(&self) -> ValueSummary {
        self.summary()
    }
}

impl Put for ValueSummary {
    fn summary(&self) -> ValueSummary {
        *self
    }
}

impl Put for Unreadable {
    fn summary(&self) -> ValueSummary {
        let (Self::Failed(put) | Self::Damaged(put)) = self;
        *put
    }
}

impl Put for Result<Value, Unreadable> {
    fn summary(&self) -> ValueSummary {
        self.as_ref().map_or_else(Put::summary, Value::summary)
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

impl<P> Default for Registers<P> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), total: ValueUse::default(), by_node: BTreeMap::new() }
    }
}

/// Of puts to different names. It is quicker than merging each, and takes half the memory.
impl<P: Put> FromIterator<P> for Registers<P> {
    fn from_iter<I: IntoIterator<Item = P>>(puts: I) -> Self {
        let mut counted = Self::default();
        let puts = puts.into_iter().inspect(|put| counted.count(put.summary(), None));
        let values = puts.map(|put| (put.summary().id, put)).collect();
        Self { values, ..counted }
    }
}

impl ValueUse {
    fn count(&mut self, len: u32, replaced_len: Option<u32>) {
        let old = replaced_len.unwrap_or(0);
        self.ids += u64::from(replaced_len.is_none());
        self.in_use = self.in_use + u64::from(len > 0) - u64::from(old > 0);
        self.bytes = self.bytes + u64::from(len) - u64::from(old);
    }
}

impl<P: Put> Registers<P> {
    pub fn get(&self, id: ValueName) -> Option<&P> {
        self.values.get(&id)
    }

    /// In the order of their ids, with those that were freed.
    pub fn starting_at(&self, first: ValueName) -> impl Iterator<Item = &P> {
        self.values.range(first..).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = &P> {
        self.values.values()
    }

    /// How many are not empty.
    pub fn in_use(&self) -> u64 {
        self.total.in_use
    }

    pub fn bytes(&self) -> u64 {
        self.total.bytes
    }

    pub fn use_of(&self, node: NodeId) -> ValueUse {
        self.by_node.get(&node).copied().unwrap_or_default()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.keys().copied()
    }

    pub fn lacks(&self, theirs: &ValueSummary) -> bool {
        self.get(theirs.id).is_none_or(|mine| mine.summary().stamp < theirs.stamp)
    }

    /// Keeps the value unless a later one is here. Returns the one that stands.
    pub fn merge(&mut self, value: P) -> &P {
        let id = value.summary().id;
        if self.lacks(&value.summary()) {
            self.replace(value);
        }
        &self.values[&id]
    }

    pub(crate) fn replace(&mut self, value: P) {
        let new = value.summary();
        let replaced = self.values.insert(new.id, value);
        self.count(new, replaced.map(|old| old.summary().len));
    }

    fn count(&mut self, new: ValueSummary, replaced_len: Option<u32>) {
        self.total.count(new.len, replaced_len);
        self.by_node.entry(new.id.node).or_default().count(new.len, replaced_len);
    }
}
