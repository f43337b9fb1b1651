//! Where the bytes of each value lie, and how much of each file is still in use.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Stamp, Value, ValueName, ValueSummary};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub file: u64,
    pub offset: u32,
    pub len: u32,
    /// Of the bytes. It is kept apart from them, so that no other file can pass for theirs.
    pub checksum: u64,
}

impl Location {
    pub fn range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.len as usize
    }

    pub fn holds(self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }
}

#[derive(Clone)]
pub(super) enum Bytes {
    /// None for a value that was freed. Only releases before 0.5.0 put any there.
    InRecord(Arc<[u8]>),
    InFile(Location),
    /// The length of a put that came without them.
    Missing(u32),
}

/// A value as the records table has it.
#[derive(Clone)]
pub(crate) struct Filed {
    pub id: ValueName,
    pub stamp: Stamp,
    pub(super) bytes: Bytes,
}

impl Filed {
    pub fn summary(&self) -> ValueSummary {
        let len = match &self.bytes {
            Bytes::InRecord(bytes) => bytes.len() as u32,
            Bytes::InFile(location) => location.len,
            Bytes::Missing(len) => *len,
        };
        ValueSummary { id: self.id, stamp: self.stamp, len }
    }

    pub fn location(&self) -> Option<Location> {
        if let Bytes::InFile(location) = self.bytes { Some(location) } else { None }
    }

    pub(super) fn with(&self, bytes: Arc<[u8]>) -> Value {
        Value { id: self.id, stamp: self.stamp, bytes }
    }

    /// A [`Value`]. One that lies in a file is empty there, and its location follows. One with no bytes has its length there.
    pub fn encode(&self) -> Vec<u8> {
        match &self.bytes {
            Bytes::InRecord(bytes) => crate::sealed::encode(&self.with(bytes.clone())),
            Bytes::InFile(location) => crate::sealed::encode(&(self.with(Arc::default()), location)),
            Bytes::Missing(len) => crate::sealed::encode(&(self.with(Arc::default()), len)),
        }
    }

    pub fn decode(mut record: &[u8]) -> io::Result<Self> {
        let Value { id, stamp, bytes } = Value::deserialize(&mut record)?;
        let bytes = match record {
            [] => Bytes::InRecord(bytes),
            len @ [_, _, _, _] => Bytes::Missing(u32::try_from_slice(len)?),
            location => Bytes::InFile(Location::try_from_slice(location)?),
        };
        Ok(Self { id, stamp, bytes })
    }
}

#[derive(Default)]
pub(super) struct FileUse {
    pub len: u64,
    pub used: u64,
    /// Those that were written to it, some of which may lie elsewhere by now.
    ids: Vec<ValueName>,
}

#[derive(Default)]
pub(super) struct Index {
    values: BTreeMap<ValueName, Filed>,
    pub files: BTreeMap<u64, FileUse>,
    pub next_file: u64,
    /// Those whose entries the records table may not have yet. No file is deleted while there are any.
    pub unrecorded: BTreeSet<ValueName>,
    /// Those whose bytes an earlier release left in the records table.
    pub in_records: BTreeSet<ValueName>,
    pub damaged: BTreeSet<ValueName>,
}

impl Index {
    /// `files` are the numbers and lengths of those on the disk.
    pub fn of(values: Vec<Filed>, files: Vec<(u64, u64)>) -> Self {
        let mut index = Self::default();
        files.into_iter().for_each(|(file, len)| index.files.entry(file).or_default().len = len);
        for value in &values {
            let (id, location) = (value.id, value.location());
            index.count(value);
            let is_cut_off = location.is_some_and(|at| index.files[&at.file].len < at.range().end as u64);
            index.damaged.extend(is_cut_off.then_some(id));
        }
        index.values = values.into_iter().map(|value| (value.id, value)).collect();
        index.next_file = index.files.last_key_value().map_or(0, |(last, _)| last + 1);
        index
    }

    pub fn get(&self, id: ValueName) -> Option<&Filed> {
        self.values.get(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = ValueName> {
        self.values.keys().copied()
    }

    pub fn insert(&mut self, value: Filed) {
        let id = value.id;
        self.damaged.remove(&id);
        self.in_records.remove(&id);
        self.count(&value);
        if let Some(old) = self.values.insert(id, value).and_then(|old| old.location()) {
            self.files.entry(old.file).or_default().used -= u64::from(old.len);
        }
    }

    fn count(&mut self, value: &Filed) {
        let id = value.id;
        match &value.bytes {
            Bytes::InRecord(bytes) => self.in_records.extend((!bytes.is_empty()).then_some(id)),
            Bytes::Missing(_) => _ = self.damaged.insert(id),
            Bytes::InFile(location) => {
                let file = self.files.entry(location.file).or_default();
                file.used += u64::from(location.len);
                file.ids.push(id);
            }
        }
    }

    /// The values that still lie in this file.
    pub fn within(&self, file: u64) -> Vec<Filed> {
        let written = self.files.get(&file).into_iter().flat_map(|file| &file.ids);
        let values = written.filter_map(|id| self.get(*id));
        values.filter(|value| value.location().is_some_and(|at| at.file == file)).cloned().collect()
    }

    /// Whether nothing has replaced or moved this value.
    pub fn still_has(&self, value: &Filed) -> bool {
        self.get(value.id).is_some_and(|now| now.stamp == value.stamp && now.location() == value.location())
    }
}
