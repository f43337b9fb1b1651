//! Finding which of a table's files are damaged, and what can still be read from them.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{Cache, Checksum, InternalValue, SeqNo, Table as EngineFile};
use rustix::fs::{Advice, MemfdFlags, fadvise, memfd_create};
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    manifest::Listed,
    reading::{ALL, Reading, Source, may_be_bad_sector},
    root::Root,
    unread,
};
use crate::{
    Result,
    error::Doing,
    medium::{Edit, Keys, Pacer, Part, Patience, Salvage, Unread},
    parallel,
};

/// So that a start does not take longer as history grows. The scrub verifies the rest, and every read its blocks.
const BYTES_VERIFIED_AT_OPEN: u64 = 256 << 20;

/// The sorted files of one table.
pub(super) struct SortedFiles {
    pub root: Arc<Root>,
    /// Within the root.
    pub folder: PathBuf,
}

/// What can be read of one file.
#[derive(Default)]
pub(super) struct Readable {
    /// In order, with only the newest version of each key.
    pub entries: Vec<InternalValue>,
    pub lost: Vec<Keys>,
    /// Whether a failed read is among the causes.
    pub met_read_error: bool,
    /// The bytes that were found unreadable.
    failed: Vec<Range<u64>>,
}

impl Readable {
    pub fn nothing(lost: Keys) -> Self {
        Self { lost: vec![lost], ..Self::default() }
    }

    /// For the history, whose file must be [kept](unread::keep) if a read has failed.
    pub fn into_salvage(self, checksum: u128) -> Salvage {
        let entries = self.entries.into_iter().map(edit_of).collect();
        if !self.met_read_error {
            return Salvage { entries, lost: self.lost, unread: Vec::new() };
        }
        let unread = Unread { part: Part::File { checksum }, failed: self.failed };
        Salvage { entries, lost: Vec::new(), unread: vec![(unread, self.lost)] }
    }
}

pub(super) fn edit_of(entry: InternalValue) -> Edit {
    (entry.key.user_key.to_vec(), (!entry.is_tombstone()).then(|| entry.value.to_vec()))
}

/// Why the engine cannot open a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LostIndex {
    Wrong,
    Unread,
}

/// Whether the engine read bytes and found them wrong, or found a file missing or short.
pub(super) fn is_damage(error: &lsm_tree::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    match error {
        lsm_tree::Error::Io(cause) => {
            matches!(cause.kind(), NotFound | InvalidData | InvalidInput | UnexpectedEof)
        }
        _ => true,
    }
}

pub(super) fn cause_of(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(cause) => cause,
        other => io::Error::other(other),
    }
}

fn open_alone(path: PathBuf, checksum: u128, sequence: SeqNo) -> lsm_tree::Result<EngineFile> {
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    EngineFile::recover(path, Checksum::from_raw(checksum), sequence, 0, cache, None, false, true)
}

impl SortedFiles {
    pub fn path(&self, id: u64) -> PathBuf {
        self.root.named(&self.folder).join(id.to_string())
    }

    fn passes(&self, reading: Reading<'_>, checksum: u128, pace: &mut Pacer<'_>) -> Result<bool> {
        let mut hasher = Xxh3Default::new();
        let unreadable = reading.stream(ALL, pace, |_, piece| hasher.update(piece))?;
        self.root.check_in_place()?;
        Ok(unreadable.is_some_and(|ranges| ranges.is_empty()) && hasher.digest128() == checksum)
    }

    pub fn is_sound(&self, id: u64, checksum: u128, patience: Patience) -> Result<bool> {
        let path = self.path(id);
        self.passes(Reading::new(&self.root, &path, Source::Cache, patience), checksum, &mut |_| Ok(()))
    }

    /// A file that fails here is read again before any of it is given up.
    pub fn is_sound_on_the_medium(&self, id: u64, checksum: u128, pace: &mut Pacer<'_>) -> Result<bool> {
        let path = self.path(id);
        // Even a direct read of a compressed file goes through the cache.
        _ = File::open(&path).map(|file| fadvise(file, 0, None, Advice::DontNeed));
        self.passes(Reading::new(&self.root, &path, Source::Medium, Patience::Brief), checksum, pace)
    }

    /// The newest files that fail their checksums.
    pub fn unsound(&self, files: &[Listed]) -> Result<Vec<u64>> {
        let mut bytes = 0;
        let is_within_limit = |file: &&Listed| {
            bytes += self.path(file.id).metadata().map_or(0, |found| found.len());
            bytes <= BYTES_VERIFIED_AT_OPEN
        };
        let newest: Vec<_> = files.iter().take_while(is_within_limit).collect();
        let failed = parallel::map(super::threads(), &newest, |file| {
            Ok((!self.is_sound(file.id, file.checksum, Patience::Long)?).then_some(file.id))
        })?;
        Ok(failed.into_iter().flatten().collect())
    }

    /// The engine opens no table in which it cannot read some file's index.
    pub fn lost_index(&self, file: &Listed) -> Result<Option<LostIndex>> {
        let open = || open_alone(self.path(file.id), file.checksum, 0);
        if open().is_ok() || self.is_sound(file.id, file.checksum, Patience::Long)? {
            return Ok(None);
        }
        match open() {
            Ok(_) => Ok(None),
            Err(lsm_tree::Error::Io(cause)) if may_be_bad_sector(&cause) => Ok(Some(LostIndex::Unread)),
            Err(error) if is_damage(&error) => Ok(Some(LostIndex::Wrong)),
            Err(error) => Err(cause_of(error)).reading(&self.path(file.id)),
        }
    }

    pub fn keep_unread(&self, id: u64, checksum: u128) -> Result<()> {
        unread::keep(&self.root, &self.root.pinned(&self.folder).join(id.to_string()), checksum)
    }

    /// The engine's own failed reads prove nothing, so it is then given a copy that was read with care.
    pub fn salvage(&self, file: &EngineFile, patience: Patience) -> Result<Readable> {
        let at_once = readable(file);
        if !at_once.met_read_error {
            return Ok(at_once);
        }
        let identity = (file.checksum().into_u128(), file.global_seqno());
        // If the index is among what is lost, the open file has it in memory.
        readable_in_copy(&self.root, &file.path, identity, patience, || readable(file))
    }
}

/// `without_index` says what is left if the copy cannot be opened.
pub(super) fn readable_in_copy(
    root: &Root,
    path: &Path,
    (checksum, sequence): (u128, SeqNo),
    patience: Patience,
    without_index: impl FnOnce() -> Readable,
) -> Result<Readable> {
    let read =
        Reading::new(root, path, Source::Cache, patience).sectors(ALL, &mut |_| Ok(()))?.unwrap_or_default();
    let copy = in_memory(&read.bytes).reading(path)?;
    let mut found =
        match open_alone(Path::new("/proc/self/fd").join(copy.as_raw_fd().to_string()), checksum, sequence) {
            Ok(copy) => readable(&copy),
            Err(error) if is_damage(&error) => without_index(),
            Err(error) => return Err(cause_of(error)).reading(path),
        };
    found.met_read_error |= !read.unreadable.is_empty();
    read.unreadable.into_iter().for_each(|bytes| unread::note_failed(&mut found.failed, bytes));
    Ok(found)
}

fn in_memory(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("salvage", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes).map(|()| file)
}

/// Each block has a checksum of its own, so only the keys of the bad ones are lost.
fn readable(file: &EngineFile) -> Readable {
    let (keys, mut found) = (&file.metadata.key_range, Readable::default());
    let mut lost_from = None;
    // Each error skips a block, and an end is certain even if one day it does not.
    let most = file.metadata.item_count + file.metadata.data_block_count + file.metadata.index_block_count;
    for entry in file.iter().take(most as usize) {
        match entry {
            Ok(entry) => {
                found.lost.extend(lost_from.take().map(|from| from..=entry.key.user_key.to_vec()));
                found.entries.push(entry);
            }
            Err(error) => {
                found.met_read_error |= !is_damage(&error);
                let last_read = found.entries.last().map_or(keys.min(), |entry| &entry.key.user_key);
                lost_from.get_or_insert_with(|| last_read.to_vec());
            }
        }
    }
    found.lost.extend(lost_from.map(|from| from..=keys.max().to_vec()));
    // The newest version of a key comes first.
    found.entries.dedup_by(|older, newer| older.key.user_key == newer.key.user_key);
    found
}
