//! The bytes of the nodes' values, which stay in memory only until the next checkpoint.
//!
//! A checkpoint writes them to files of their own, and the records table says where each lies. So neither a start
//! nor a merge reads them. A value is a register in which the highest stamp wins, so the table may hold one that is
//! newer than its checkpoint: replaying the log over it ends in the same value.
//!
//! Whatever changes the index runs under [`Upkeep::writing_records`](crate::Upkeep), and no lock here is held over the disk.

mod index;
mod tidying;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use quorum::{Unreadable, Value, ValueName, ValueSummary};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::index::Filed;
use self::index::{Bytes, Index, Location};
use crate::{
    Result,
    medium::{Disk, Pacer},
};

/// Giving back the waste in a file takes room for the rest of it, which a full disk must still have.
const FILE_BYTES: usize = 8 << 20;
/// Named to the replica at a time, which asks several times a second.
const DAMAGED_AT_A_TIME: usize = 256;
/// After about ten seconds the next are named, so that some which nobody can mend do not hide the rest.
const ASKED_BEFORE_THE_NEXT: usize = 100;
/// The log's thread waits for at most this many to be looked up.
const AT_A_TURN: usize = 256;

enum Recent {
    Whole(Value),
    Damaged(ValueSummary),
}

impl Recent {
    fn is_whole(&self, value: &Value) -> bool {
        matches!(self, Self::Whole(own) if own.stamp == value.stamp)
    }

    fn summary(&self) -> ValueSummary {
        match self {
            Self::Whole(value) => value.summary(),
            Self::Damaged(value) => *value,
        }
    }

    fn damaged(&self) -> Option<ValueSummary> {
        if let Self::Damaged(value) = self { Some(*value) } else { None }
    }
}

pub(crate) struct Values {
    disk: Arc<dyn Disk>,
    /// The newest puts, until they are in the index. A put with bytes has the log's thread touch nothing else.
    recent: Mutex<FxHashMap<ValueName, Recent>>,
    /// The ids that have been damaged there, so that nobody has to search it.
    unfiled_damage: Mutex<BTreeSet<ValueName>>,
    index: RwLock<Index>,
    damage_found: AtomicU64,
    /// The first of the damaged ones that are being named, and how often they have been.
    named: Mutex<(ValueName, usize)>,
    /// The files that the scrub has yet to reach, with their lengths. Newer ones wait for its next round.
    unscrubbed: Mutex<Vec<(u64, u64)>>,
}

impl Values {
    pub fn open(disk: Arc<dyn Disk>, filed: Vec<Filed>) -> Result<Self> {
        let index = Index::of(filed, disk.value_files()?);
        Ok(Self {
            disk,
            recent: Mutex::default(),
            unfiled_damage: Mutex::default(),
            damage_found: AtomicU64::new((!index.damaged.is_empty()).into()),
            named: Mutex::default(),
            unscrubbed: Mutex::default(),
            index: RwLock::new(index),
        })
    }

    pub fn add(&self, value: Value) {
        let _replaced = self.recent.lock().insert(value.id, Recent::Whole(value));
    }

    /// False if that put or a later one is here, as when the log is replayed over a newer table.
    pub fn add_damaged(&self, value: ValueSummary) -> bool {
        let recent = self.recent.lock().get(&value.id).map(Recent::summary);
        let held = recent.or_else(|| self.index.read().get(value.id).map(Filed::summary));
        let is_newer = held.is_none_or(|held| held.stamp < value.stamp);
        if is_newer {
            self.recent.lock().insert(value.id, Recent::Damaged(value));
            self.unfiled_damage.lock().insert(value.id);
            self.damage_found.fetch_add(1, Relaxed);
        }
        is_newer
    }

    pub fn read(&self, id: ValueName) -> std::result::Result<Option<Value>, Unreadable> {
        loop {
            // Memory first: a value leaves it only after reaching the index.
            match self.recent.lock().get(&id) {
                Some(Recent::Whole(value)) => return Ok(Some(value.clone())),
                Some(Recent::Damaged(value)) => return Err(Unreadable::Damaged(*value)),
                None => {}
            }
            let Some(filed) = self.index.read().get(id).cloned() else { return Ok(None) };
            let location = match &filed.bytes {
                Bytes::InRecord(bytes) => return Ok(Some(filed.with(bytes.clone()))),
                Bytes::InFile(location) => *location,
                Bytes::Missing(_) => return Err(Unreadable::Damaged(filed.summary())),
            };
            let (bytes, has_failed) = self
                .disk
                .read_value_file(location.file, location.range(), None)
                .or(Err(Unreadable::Failed(filed.summary())))?;
            if location.holds(&bytes) {
                self.note_sound(&filed);
                return Ok(Some(filed.with(bytes.into())));
            }
            // Its file may have gone from under the reader.
            if self.note_damaged(&filed) {
                let kind = if has_failed { Unreadable::Failed } else { Unreadable::Damaged };
                return Err(kind(filed.summary()));
            }
        }
    }

    /// A read that failed may succeed later.
    fn note_sound(&self, value: &Filed) {
        if self.index.read().damaged.contains(&value.id) {
            let mut index = self.index.write();
            if index.still_has(value) {
                index.damaged.remove(&value.id);
            }
        }
    }

    /// False if the value no longer lies there.
    fn note_damaged(&self, value: &Filed) -> bool {
        let mut index = self.index.write();
        let is_current = index.still_has(value);
        if is_current && index.damaged.insert(value.id) && index.damaged.len() == 1 {
            tracing::warn!(value = ?value.id, "a value is damaged, and will be copied from the others");
            self.damage_found.fetch_add(1, Relaxed);
        }
        is_current
    }

    /// Some of those that are damaged, and have not been put or copied again.
    pub fn damaged(&self) -> Vec<ValueSummary> {
        let (mut named, index, unfiled) = (self.named.lock(), self.index.read(), self.unfiled_damage.lock());
        let unmended = |id: &ValueName| match self.recent.lock().get(id) {
            Some(recent) => recent.damaged(),
            None => index.get(*id).filter(|_| index.damaged.contains(id)).map(Filed::summary),
        };
        let (from, times) = *named;
        let ids = index.damaged.range(from..).merge(unfiled.range(from..));
        let mut all =
            ids.chain(index.damaged.range(..from).merge(unfiled.range(..from))).dedup().filter_map(unmended);
        let some = Vec::from_iter(all.by_ref().take(DAMAGED_AT_A_TIME));
        *named = all
            .next()
            .filter(|_| times >= ASKED_BEFORE_THE_NEXT)
            .map_or((from, times + 1), |next| (next.id, 0));
        some
    }

    pub fn damage_found(&self) -> u64 {
        self.damage_found.load(Relaxed)
    }

    /// Takes puts that the log has flushed out of memory. It may be called again after a failure, and passes over
    /// what it has written already and what has been overtaken.
    pub fn file<'a>(&self, values: impl Iterator<Item = &'a Value>) -> Result<()> {
        let is_in_memory =
            |value: &Value| self.recent.lock().get(&value.id).is_some_and(|own| own.is_whole(value));
        let is_newer =
            |value: &Value| self.index.read().get(value.id).is_none_or(|own| own.stamp < value.stamp);
        let mut wanted = Vec::from_iter(values.filter(|value| is_newer(value) || is_in_memory(value)));
        wanted.sort_unstable_by_key(|value| value.id);
        self.write(&wanted, |written| {
            for some in written.chunks(AT_A_TURN) {
                let mut recent = self.recent.lock();
                for value in some {
                    if recent.get(&value.id).is_some_and(|own| own.is_whole(value)) {
                        recent.remove(&value.id);
                    }
                }
            }
        })
    }

    /// The same for a put that came without its bytes.
    pub fn file_damaged(&self, value: ValueSummary) {
        let (ValueSummary { id, stamp, len }, mut index) = (value, self.index.write());
        let (mut unfiled, mut recent) = (self.unfiled_damage.lock(), self.recent.lock());
        let is_in_memory = recent.get(&id).and_then(Recent::damaged) == Some(value);
        if is_in_memory || index.get(id).is_none_or(|own| own.stamp < stamp) {
            index.unrecorded.insert(id);
            index.insert(Filed { id, stamp, bytes: Bytes::Missing(len) });
        }
        if is_in_memory {
            recent.remove(&id);
            unfiled.remove(&id);
        }
    }

    /// Writes the values to new files, and points the index there. `filed` hears of each file's.
    fn write(&self, mut values: &[&Value], filed: impl Fn(&[&Value])) -> Result<()> {
        while !values.is_empty() {
            let (file, mut len, mut entries) = (self.index.read().next_file, 0, Vec::new());
            while let Some(Value { id, stamp, bytes }) =
                values.get(entries.len()).filter(|_| len < FILE_BYTES)
            {
                let location =
                    Location { file, offset: len as u32, len: bytes.len() as u32, checksum: xxh3_64(bytes) };
                len += bytes.len();
                let bytes =
                    if bytes.is_empty() { Bytes::InRecord(Arc::default()) } else { Bytes::InFile(location) };
                entries.push(Filed { id: *id, stamp: *stamp, bytes });
            }
            let written = values.split_off(..entries.len()).expect("each entry is of a value");
            if len > 0 {
                self.disk
                    .write_value_file(file, &Vec::from_iter(written.iter().map(|value| &*value.bytes)))?;
            }
            let mut index = self.index.write();
            if len > 0 {
                index.files.entry(file).or_default().len = len as u64;
                index.next_file += 1;
            }
            index.unrecorded.extend(entries.iter().map(|entry| entry.id));
            entries.into_iter().for_each(|entry| index.insert(entry));
            drop(index);
            filed(written);
        }
        Ok(())
    }

    /// Has `commit` write, in the order of their ids, the entries that the records table lacks, or all of them.
    pub fn record(&self, all: bool, commit: impl FnOnce(&[Filed]) -> Result<()>) -> Result<()> {
        let entries = {
            let index = self.index.read();
            let ids =
                if all { Vec::from_iter(index.ids()) } else { index.unrecorded.iter().copied().collect() };
            Vec::from_iter(ids.into_iter().filter_map(|id| index.get(id).cloned()))
        };
        commit(&entries)?;
        self.index.write().unrecorded.clear();
        Ok(())
    }

    /// The sound values in a file. The others are noted as damaged.
    fn read_file(&self, file: u64, pace: Option<&mut Pacer<'_>>) -> Result<Vec<(Filed, Value)>> {
        let located = |value: Filed| Some((value.location()?, value));
        let values = Vec::from_iter(self.index.read().within(file).into_iter().filter_map(located));
        let Some(end) = values.iter().map(|(location, _)| location.range().end).max() else {
            return Ok(Vec::new());
        };
        let ((bytes, _), mut sound) = (self.disk.read_value_file(file, 0..end, pace)?, Vec::new());
        for (location, filed) in values {
            if location.holds(&bytes[location.range()]) {
                self.note_sound(&filed);
                sound.push((filed.clone(), filed.with(bytes[location.range()].into())));
            } else {
                self.note_damaged(&filed);
            }
        }
        Ok(sound)
    }

    /// Verifies about that many bytes of the next files, from beneath any cache.
    pub fn scrub(&self, most: u64, pace: &mut Pacer<'_>) -> Result<()> {
        let (next, mut bytes) = (|| self.unscrubbed.lock().pop(), 0);
        for is_new_round in [false, true] {
            if is_new_round {
                *self.unscrubbed.lock() = self.round_of_scrub();
            }
            while let Some((file, len)) = next() {
                bytes += if self.read_file(file, Some(pace))?.is_empty() { 0 } else { len };
                if bytes >= most {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// It begins at a place that moves with each new file. Otherwise a replica that restarts often would never reach
    /// the last ones.
    fn round_of_scrub(&self) -> Vec<(u64, u64)> {
        let index = self.index.read();
        let mut files = Vec::from_iter(index.files.iter().map(|(file, usage)| (*file, usage.len)));
        let start = xxh3_64(&index.next_file.to_le_bytes()) as usize % files.len().max(1);
        files.rotate_left(start);
        files
    }
}
