//! Keys and atomic writes, as a log in the cluster's values. It does no I/O.
//!
//! Each entry names the one before it, and a snapshot that the log starts from. The store is whatever the newest
//! whole entry leads to. A dead writer's last entry may turn up late, but by then a later writer's is newer.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use client::{Lives, ValueId};

use super::{
    delta::{Bytes, Patchwork, Piece},
    eras::{Eras, MARKS},
    keys,
    pages::{Blob, Found, Kind, Name, Page, Sheet, Space, pack},
};

/// Replaying an entry costs as much as reading this many bytes more.
const ENTRY_WEIGHT: usize = 4 << 10;
/// The most that a snapshot takes for one key, beside its value.
const KEY_BYTES: usize = 400;
/// A shorter log is not worth a snapshot.
const SHORT_LOG_BYTES: usize = if cfg!(test) { 64 << 10 } else { 4 << 20 };

/// Some 5,000 commits. A standby has to read and replay them all.
const LONG_LOG_BYTES: usize = 8 * SHORT_LOG_BYTES;

/// Both namespaces and the key, with a slash after each namespace.
pub(crate) type Key = Arc<str>;

pub(crate) enum Change {
    Put(Key, Bytes),
    /// The blob has been saved.
    PutLarge(Key, Bytes, Blob),
    /// The value, and how to make it from the one before.
    Patch(Key, Bytes, Vec<Piece>),
    Remove(Key),
    /// The blob has been saved, and holds the store as of that entry.
    Rebase(Blob, Name),
}

impl Change {
    pub fn key(&self) -> Option<&Key> {
        match self {
            Self::Put(key, _) | Self::PutLarge(key, ..) | Self::Patch(key, ..) | Self::Remove(key) => {
                Some(key)
            }
            Self::Rebase(..) => None,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Op {
    Put(Key, Bytes),
    PutLarge(Key, Name),
    Patch(Key, Vec<Piece>),
    Remove(Key),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Base {
    snapshot: Name,
    as_of: Name,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    previous: Option<Name>,
    base: Option<Base>,
    ops: Vec<Op>,
}

struct Value {
    bytes: Bytes,
    /// Where it is, if not in the log or the snapshot.
    blob: Option<Blob>,
}

pub(crate) struct Log {
    pub space: Space,
    values: BTreeMap<Key, Value>,
    /// Of the values that a snapshot would hold.
    small_bytes: usize,
    large_bytes: usize,
    base: Option<(Base, Blob)>,
    /// Those after the snapshot, each with its weight.
    entries: VecDeque<(Blob, usize)>,
    weight: usize,
    /// What no entry from the next on refers to.
    obsolete: Vec<ValueId>,
    eras: Eras,
    /// The cluster has confirmed entries that this log lacks, as when a node has run on images of the machines and the
    /// real disks have returned. The next entry gives those up.
    pub is_forked: bool,
}

/// An entry to write. Neither the next nor `mark` may be written, nor `obsolete` erased, until this one is saved.
pub(crate) struct NextEntry {
    pub blob: Blob,
    pub bytes: Vec<u8>,
    pub obsolete: Vec<ValueId>,
    pub mark: Option<Page>,
}

pub(crate) struct Snapshot {
    pub as_of: Name,
    ops: Vec<Op>,
}

impl Snapshot {
    pub fn encode(&self) -> Vec<u8> {
        pack(&self.ops)
    }
}

impl Log {
    pub fn load(all: Vec<Page>, epoch: u64) -> Result<Self, String> {
        let pages = pages_among(&all);
        let mut log = Self::newest_whole(&Found::sort(pages.clone())?, || Space::around(&pages, epoch))?;
        log.compare_with(&all).map(|()| log)
    }

    pub fn follow_lives(&mut self, lives: Lives) {
        self.eras.follow(lives, self.newest_entry());
    }

    /// Sets `is_forked` if the cluster's values show another history.
    pub fn compare_with(&mut self, all: &[Page]) -> Result<(), String> {
        let (found, as_of) = (Found::sort(pages_among(all))?, self.base.as_ref().map(|(base, _)| base.as_of));
        // Release 0.5.0 put no marks. But a writer leaves at most one entry that was never acknowledged.
        let is_replayed =
            |name: &Name| self.entries.binary_search_by_key(name, |(blob, _)| blob.name).is_ok();
        let strays = Vec::from_iter(found.entries().filter(|name| {
            as_of < Some(*name) && !is_replayed(name) && !self.eras.grafted.contains(&name.epoch)
        }));
        self.is_forked |= strays.windows(2).any(|pair| pair[0].epoch == pair[1].epoch);
        self.is_forked |= self.eras.absorb(all, self.newest_entry());
        Ok(())
    }

    /// Two histories take each other's pages. An older log, or an empty one, is then still good for a recovery.
    fn newest_whole(found: &Found, space: impl Fn() -> Space) -> Result<Self, String> {
        let (mut last, mut first_flaw) = (found.entries().next(), None);
        loop {
            let mut rest = found.clone();
            let flaw = match Self::ending_with(last, &mut rest, space()) {
                Ok(log) => return Ok(Self { obsolete: rest.rest(), is_forked: first_flaw.is_some(), ..log }),
                Err(flaw) => first_flaw.get_or_insert(flaw),
            };
            let (failed, missing) = last.zip(rest.missing).ok_or_else(|| flaw.clone())?;
            last = found
                .entries()
                .find(|name| *name < failed && (name.epoch != failed.epoch || *name < missing));
        }
    }

    fn ending_with(last: Option<Name>, found: &mut Found, space: Space) -> Result<Self, String> {
        let (values, entries, obsolete, eras) = Default::default();
        let mut log = Self {
            space,
            values,
            small_bytes: 0,
            large_bytes: 0,
            base: None,
            entries,
            weight: 0,
            obsolete,
            eras,
            is_forked: false,
        };
        let (mut next, mut base, mut newest_first) = (last, None::<Base>, Vec::new());
        while let Some(name) = next.filter(|name| base.is_none_or(|base| base.as_of != *name)) {
            let (blob, length, entry) = found.unpack::<Entry>(name)?;
            (next, base) = (entry.previous, base.or(entry.base));
            newest_first.push(entry.ops);
            log.weight += length + ENTRY_WEIGHT;
            log.entries.push_front((blob, length + ENTRY_WEIGHT));
        }
        if let Some(base) = base {
            let (blob, _, ops) = found.unpack(base.snapshot)?;
            newest_first.push(ops);
            log.base = Some((base, blob));
        }
        for (key, replayed) in replay(newest_first.into_iter().rev().flatten())? {
            let value = match replayed {
                Replayed::Whole(bytes) => Value { bytes, blob: None },
                Replayed::Patched(patchwork) => Value { bytes: patchwork.join(), blob: None },
                Replayed::Large(name) => {
                    found.take(name).map(|(blob, bytes)| Value { bytes, blob: Some(blob) })?
                }
            };
            log.set(key, Some(value));
        }
        if let Some(eras) = log.get(keys::ERAS) {
            log.eras = borsh::from_slice(&eras).map_err(|cause| format!("{}: {cause}", keys::ERAS))?;
        }
        Ok(log)
    }

    pub fn get(&self, key: &str) -> Option<Bytes> {
        self.values.get(key).map(|value| value.bytes.clone())
    }

    pub fn keys_under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        self.values.range(Key::from(prefix)..).map_while(move |(key, _)| key.strip_prefix(prefix))
    }

    /// The pages of the values that are saved apart.
    pub fn large_sheets(&self) -> impl Iterator<Item = Sheet> {
        self.values.values().filter_map(|value| Some(value.blob.as_ref()?.sheets(&value.bytes))).flatten()
    }

    fn newest_entry(&self) -> Option<Name> {
        self.entries.back().map(|(blob, _)| blob.name)
    }

    /// Makes the changes, all in one entry.
    pub fn append(&mut self, changes: Vec<Change>) -> NextEntry {
        let previous = self.newest_entry();
        let mut ops = Vec::from_iter(changes.into_iter().filter_map(|change| self.make(change)));

        let eras = self.eras.encode();
        if self.get(keys::ERAS).as_ref() != Some(&eras) {
            ops.extend(self.make(Change::Put(keys::ERAS.into(), eras)));
        }
        let entry = Entry { previous, base: self.base.as_ref().map(|(base, _)| *base), ops };
        let bytes = pack(&entry);
        let blob = self.space.place(Kind::Entry, bytes.len());
        self.weight += bytes.len() + ENTRY_WEIGHT;
        self.entries.push_back((blob.clone(), bytes.len() + ENTRY_WEIGHT));
        let obsolete = mem::take(&mut self.obsolete);
        NextEntry { mark: self.eras.mark(blob.name), blob, bytes, obsolete }
    }

    /// The store as of the last entry, if the log has grown too long, or the store has shrunk to half its snapshot.
    pub fn snapshot_if_due(&self) -> Option<Snapshot> {
        let snapshot_bytes = self.base.as_ref().map_or(0, |(_, blob)| blob.most_bytes());
        let is_due = self.weight > SHORT_LOG_BYTES.max(longest_log_bytes(self.small_bytes))
            || snapshot_bytes > 2 * (self.small_bytes + self.values.len() * KEY_BYTES + SHORT_LOG_BYTES);
        let (last, _) = self.entries.back().filter(|_| is_due)?;
        let ops = self.values.iter().map(|(key, value)| match &value.blob {
            Some(blob) => Op::PutLarge(key.clone(), blob.name),
            None => Op::Put(key.clone(), value.bytes.clone()),
        });
        Some(Snapshot { as_of: last.name, ops: ops.collect() })
    }

    /// The most that the store takes in the cluster, with so many more bytes of small values: a snapshot, the longest
    /// log, and a new snapshot.
    pub fn peak_bytes(&self, more_small_bytes: usize) -> usize {
        // Like the pages' headers, the eras are not charged.
        let small_bytes =
            self.small_bytes + more_small_bytes - self.get(keys::ERAS).map_or(0, |eras| eras.len());
        self.large_bytes + 2 * small_bytes + longest_log_bytes(small_bytes)
    }

    /// By how much those bytes are longer than the key's value.
    pub fn growth(&self, key: &str, bytes: &[u8]) -> usize {
        bytes.len().saturating_sub(self.values.get(key).map_or(0, |old| old.bytes.len()))
    }

    pub fn discard(&mut self, blob: Blob) {
        self.obsolete.extend(blob.ids);
    }

    fn make(&mut self, change: Change) -> Option<Op> {
        let (key, value, op) = match change {
            Change::Put(key, bytes) => (key.clone(), Some((bytes.clone(), None)), Op::Put(key, bytes)),
            Change::PutLarge(key, bytes, blob) => {
                let op = Op::PutLarge(key.clone(), blob.name);
                (key, Some((bytes, Some(blob))), op)
            }
            Change::Patch(key, bytes, delta) => {
                // Replay has no large value at hand to patch, since the one that it would need may be erased.
                let can_patch = self.values.get(&key).is_some_and(|old| old.blob.is_none());
                let op = if can_patch {
                    Op::Patch(key.clone(), delta)
                } else {
                    Op::Put(key.clone(), bytes.clone())
                };
                (key, Some((bytes, None)), op)
            }
            Change::Remove(key) => (key.clone(), None, Op::Remove(key)),
            Change::Rebase(snapshot, as_of) => {
                self.rebase(snapshot, as_of);
                return None;
            }
        };
        self.set(key, value.map(|(bytes, blob)| Value { bytes, blob }));
        Some(op)
    }

    fn set(&mut self, key: Key, value: Option<Value>) {
        if let Some(value) = &value {
            *self.total_of(value) += value.bytes.len();
        }
        let old = match value {
            Some(value) => self.values.insert(key, value),
            None => self.values.remove(&key),
        };
        if let Some(old) = old {
            *self.total_of(&old) -= old.bytes.len();
            old.blob.into_iter().for_each(|blob| self.discard(blob));
        }
    }

    fn total_of(&mut self, value: &Value) -> &mut usize {
        if value.blob.is_some() { &mut self.large_bytes } else { &mut self.small_bytes }
    }

    fn rebase(&mut self, snapshot: Blob, as_of: Name) {
        while let Some((blob, weight)) = self.entries.pop_front_if(|(blob, _)| blob.name <= as_of) {
            self.weight -= weight;
            self.discard(blob);
        }
        if let Some((_, old)) = self.base.replace((Base { snapshot: snapshot.name, as_of }, snapshot)) {
            self.discard(old);
        }
    }
}

fn pages_among(values: &[Page]) -> Vec<Page> {
    values.iter().filter(|(id, _)| id.0 < MARKS.start).cloned().collect()
}

/// A longer log spreads a snapshot's bytes over more commits. A large store has no room for that.
fn longest_log_bytes(small_bytes: usize) -> usize {
    (2 * small_bytes).min(LONG_LOG_BYTES).max(small_bytes / 2)
}

enum Replayed {
    Whole(Bytes),
    Patched(Patchwork),
    Large(Name),
}

fn replay(ops: impl Iterator<Item = Op>) -> Result<BTreeMap<Key, Replayed>, String> {
    let mut values = BTreeMap::new();
    for op in ops {
        match op {
            Op::Put(key, bytes) => values.insert(key, Replayed::Whole(bytes)),
            Op::PutLarge(key, name) => values.insert(key, Replayed::Large(name)),
            Op::Remove(key) => values.remove(&key),
            Op::Patch(key, delta) => {
                let mut patchwork = match values.remove(&key) {
                    Some(Replayed::Whole(bytes)) => Patchwork::of(bytes),
                    Some(Replayed::Patched(patchwork)) => patchwork,
                    Some(Replayed::Large(_)) | None => {
                        return Err(format!("{key} has a change and no value"));
                    }
                };
                patchwork.apply(delta).ok_or_else(|| format!("a change of {key} does not fit it"))?;
                values.insert(key, Replayed::Patched(patchwork))
            }
        };
    }
    Ok(values)
}

#[cfg(test)]
#[path = "log_tests.rs"]
mod tests;
