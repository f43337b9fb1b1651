//! Byte strings of any length, spread over the cluster's values. Each page says what it is part of.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use client::{MAX_VALUE_BYTES, ValueId};

use super::delta::Bytes;

const VERSION: u8 = 2;
/// It differs only in that entries and snapshots are not compressed.
const PLAIN_VERSION: u8 = 1;
const HEADER_BYTES: usize = 26;
/// Small enough that a few of them on a link or in a flush do not delay an update.
const BULK_PAGE_BYTES: usize = 64 << 10;

pub(crate) type Page = (ValueId, Arc<[u8]>);

/// A value to put. It shares the bytes that it is a part of, so it is cheap to keep.
#[derive(Clone)]
pub(crate) struct Sheet {
    pub id: ValueId,
    head: Arc<[u8]>,
    body: Option<(Bytes, Range<usize>)>,
}

impl From<Page> for Sheet {
    fn from((id, head): Page) -> Self {
        Self { id, head, body: None }
    }
}

impl Sheet {
    pub fn empty(id: ValueId) -> Self {
        (id, Arc::from([])).into()
    }

    pub fn is_empty(&self) -> bool {
        self.head.is_empty()
    }

    pub fn under(&self, id: ValueId) -> Self {
        Self { id, ..self.clone() }
    }

    pub fn bytes(&self) -> Arc<[u8]> {
        let Some((whole, part)) = &self.body else { return self.head.clone() };
        [&self.head, &whole[part.clone()]].concat().into()
    }
}

/// Later ones are greater, also from writer to writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Name {
    pub epoch: u64,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    /// An entry of the log, which channels are waiting for.
    Entry,
    /// A large value or a snapshot, which counts only once an entry names it.
    Bulk,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    name: Name,
    kind: Kind,
    part: u32,
    parts: u32,
}

/// Where one byte string is.
#[derive(Clone, Debug)]
pub(crate) struct Blob {
    pub name: Name,
    pub kind: Kind,
    pub ids: Vec<ValueId>,
    version: u8,
}

impl Kind {
    fn page_bytes(self) -> usize {
        match self {
            Self::Entry => MAX_VALUE_BYTES - HEADER_BYTES,
            Self::Bulk => BULK_PAGE_BYTES,
        }
    }
}

impl Blob {
    pub fn most_bytes(&self) -> usize {
        self.ids.len() * self.kind.page_bytes()
    }

    pub fn sheets<'a>(&'a self, bytes: &'a Bytes) -> impl Iterator<Item = Sheet> + 'a {
        let (name, kind, parts) = (self.name, self.kind, self.ids.len() as u32);
        self.ids.iter().zip(0..).map(move |(&id, part)| {
            let header = borsh::to_vec(&(self.version, Header { name, kind, part, parts }));
            let start = part as usize * kind.page_bytes();
            let body = Some((bytes.clone(), start..bytes.len().min(start + kind.page_bytes())));
            Sheet { id, head: header.expect("encoding to memory cannot fail").into(), body }
        })
    }

    #[cfg(test)]
    pub fn pages(&self, bytes: &[u8]) -> impl Iterator<Item = Page> {
        Vec::from_iter(self.sheets(&Arc::new(bytes.to_vec())).map(|sheet| (sheet.id, sheet.bytes())))
            .into_iter()
    }
}

/// LDK's encodings are more than half zeros and repeats: a manager holds each monitor update in flight twice.
pub(crate) fn pack(value: &impl BorshSerialize) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&borsh::to_vec(value).expect("encoding to memory cannot fail"))
}

/// Hands out names, and the lowest ids that hold nothing.
pub(crate) struct Space {
    next_name: Name,
    free: BTreeSet<ValueId>,
    /// It comes to each id from here on only once no lower one is free.
    first_untried: u32,
    /// Those of them that hold something.
    taken: BTreeSet<u32>,
}

impl Space {
    pub fn around(pages: &[Page], epoch: u64) -> Self {
        let (taken, free) = (pages.iter().map(|(id, _)| id.0).collect(), BTreeSet::new());

        Self { next_name: Name { epoch, serial: 0 }, free, first_untried: 0, taken }
    }

    pub fn place(&mut self, kind: Kind, length: usize) -> Blob {
        self.next_name.serial += 1;

        let ids = (0..length.div_ceil(kind.page_bytes())).map(|_| self.take_id()).collect();
        Blob { ids, name: self.next_name, kind, version: VERSION }
    }

    fn take_id(&mut self) -> ValueId {
        if let Some(id) = self.free.pop_first() {
            return id;
        }
        let next = &mut self.first_untried;
        while !self.taken.insert(*next) {
            *next += 1;
        }
        *next += 1;
        ValueId(*next - 1)
    }

    pub fn free(&mut self, ids: impl IntoIterator<Item = ValueId>) {
        for id in ids {
            if id.0 < self.first_untried {
                self.free.insert(id)
            } else {
                self.taken.remove(&id.0)
            };
        }
    }
}

/// The pages that a writer found, by what they are part of.
#[derive(Clone)]
pub(crate) struct Found {
    parts: BTreeMap<Name, Parts>,
    /// Second copies, from a mending that did not finish.
    spare: Vec<ValueId>,
    /// What was asked for in vain.
    pub missing: Option<Name>,
}

#[derive(Clone)]
struct Parts {
    kind: Kind,
    count: u32,
    pages: BTreeMap<u32, Page>,
}

impl Parts {
    fn is_whole(&self) -> bool {
        self.pages.keys().copied().eq(0..self.count)
    }
}

impl Found {
    pub fn sort(pages: Vec<Page>) -> Result<Self, String> {
        let (mut found, mut spare) = (BTreeMap::new(), Vec::new());
        for (id, bytes) in pages {
            let header = match bytes.split_first() {
                Some((&(PLAIN_VERSION | VERSION), mut rest)) => {
                    Header::deserialize(&mut rest).map_err(|cause| cause.to_string())
                }
                _ => Err(format!("this build reads only formats {PLAIN_VERSION} and {VERSION}")),
            };
            let Header { name, kind, part, parts } =
                header.map_err(|cause| format!("value {}: {cause}", id.0))?;
            let parts = found.entry(name).or_insert(Parts { kind, count: parts, pages: BTreeMap::new() });
            let (kept, _) = parts.pages.entry(part).or_insert((id, bytes));
            spare.extend((*kept != id).then_some(id));
        }
        Ok(Self { parts: found, spare, missing: None })
    }

    /// The newest first. One that lacks a page was never acknowledged.
    pub fn entries(&self) -> impl Iterator<Item = Name> {
        let is_one = |parts: &Parts| parts.kind == Kind::Entry && parts.is_whole();
        self.parts.iter().rev().filter(move |(_, parts)| is_one(parts)).map(|(name, _)| *name)
    }

    pub fn take(&mut self, name: Name) -> Result<(Blob, Bytes), String> {
        let parts = self.parts.remove(&name).filter(Parts::is_whole);
        self.missing = parts.is_none().then_some(name);
        let parts = parts.ok_or_else(|| format!("a page of {}.{} is missing", name.epoch, name.serial))?;
        let (ids, bodies): (_, Vec<_>) =
            parts.pages.values().map(|(id, page)| (*id, &page[HEADER_BYTES..])).unzip();
        let version = parts.pages.values().next().map_or(VERSION, |(_, page)| page[0]);
        Ok((Blob { name, kind: parts.kind, ids, version }, Arc::new(bodies.concat())))
    }

    /// For what was written by [`pack`]. Returns its length in the cluster too.
    pub fn unpack<T: BorshDeserialize>(&mut self, name: Name) -> Result<(Blob, usize, T), String> {
        let (blob, stored) = self.take(name)?;
        let unreadable = |cause: &dyn Display| format!("{}.{}: {cause}", name.epoch, name.serial);
        let is_plain = blob.version == PLAIN_VERSION;
        let (length, plain) = (
            stored.len(),
            if is_plain { Ok(stored.to_vec()) } else { lz4_flex::decompress_size_prepended(&stored) },
        );
        let plain = plain.map_err(|cause| unreadable(&cause))?;
        Ok((blob, length, borsh::from_slice(&plain).map_err(|cause| unreadable(&cause))?))
    }

    pub fn rest(self) -> Vec<ValueId> {
        let pages = self.parts.into_values().flat_map(|parts| parts.pages.into_values());
        pages.map(|(id, _)| id).chain(self.spare).collect()
    }
}
