//! Finding which of a table's files are damaged, and what can still be read from them.

use std::{
    fs::File,
    io::{self, Write},
    ops::RangeInclusive,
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
};
use crate::{
    Result,
    error::Doing,
    medium::{Pacer, Patience},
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
    pub lost: Vec<RangeInclusive<Vec<u8>>>,
    met_read_error: bool,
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
    fn path(&self, id: u64) -> PathBuf {
        self.root.named(&self.folder).join(id.to_string())
    }

    fn passes(&self, reading: Reading<'_>, checksum: u128, pace: &mut Pacer<'_>) -> Result<bool> {
        let mut hasher = Xxh3Default::new();
        let unreadable = reading.stream(ALL, pace, |_, piece| hasher.update(piece))?;
        self.root.check_in_place()?;
        Ok(unreadable.is_some_and(|ranges| ranges.is_empty()) && hasher.digest128() == checksum)
    }

    pub fn is_sound(&self, id: u64, checksum: u128) -> Result<bool> {
        let path = self.path(id);
        self.passes(Reading::new(&self.root, &path, Source::Cache, Patience::Long), checksum, &mut |_| Ok(()))
    }

    /// A file that fails here is read again with patience before any of it is given up.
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
            Ok((!self.is_sound(file.id, file.checksum)?).then_some(file.id))
        })?;
        Ok(failed.into_iter().flatten().collect())
    }

    /// The engine opens no table in which it cannot read some file's index.
    pub fn has_lost_its_index(&self, file: &Listed) -> Result<bool> {
        let open = || open_alone(self.path(file.id), file.checksum, 0);
        if open().is_ok() || self.is_sound(file.id, file.checksum)? {
            return Ok(false);
        }
        match open() {
            Ok(_) => Ok(false),
            Err(lsm_tree::Error::Io(cause)) if may_be_bad_sector(&cause) => Ok(true),
            Err(error) if is_damage(&error) => Ok(true),
            Err(error) => Err(cause_of(error)).reading(&self.path(file.id)),
        }
    }

    /// The engine's own failed reads prove nothing, so it is then given a copy that was read with patience.
    pub fn salvage(&self, file: &EngineFile) -> Result<Readable> {
        let at_once = readable(file);
        if !at_once.met_read_error {
            return Ok(at_once);
        }
        let reading = Reading::new(&self.root, &file.path, Source::Cache, Patience::Long);
        let bytes = reading.sectors(ALL, &mut |_| Ok(()))?.unwrap_or_default().bytes;
        let copy = in_memory(&bytes).reading(&file.path)?;
        let path = Path::new("/proc/self/fd").join(copy.as_raw_fd().to_string());
        match open_alone(path, file.checksum().into_u128(), file.global_seqno()) {
            Ok(copy) => Ok(readable(&copy)),
            // The index is among what is lost, and the open file has it in memory.
            Err(error) if is_damage(&error) => Ok(readable(file)),
            Err(error) => Err(cause_of(error)).reading(&file.path),
        }
    }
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
