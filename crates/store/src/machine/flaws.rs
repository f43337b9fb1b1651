//! Finding which of a table's files are damaged, and what can still be read from them.

use std::{fs::File, io, path::Path, sync::Arc};

use lsm_tree::{Cache, Checksum, Table as EngineFile};
use xxhash_rust::xxh3::Xxh3Default;

use super::{direct, manifest::Listed};
use crate::{
    Result,
    error::Doing,
    medium::{Pacer, Salvage},
    parallel,
};

/// So that a start does not take longer as history grows. The scrub verifies the rest, and every read its blocks.
const BYTES_VERIFIED_AT_OPEN: u64 = 256 << 20;

pub(super) fn is_sound(
    open: fn(&Path) -> io::Result<File>,
    path: &Path,
    checksum: u128,
    pace: &mut Pacer<'_>,
) -> Result<bool> {
    let mut hasher = Xxh3Default::new();
    match open(path).and_then(|file| direct::read(file, pace, |piece| hasher.update(piece))) {
        Err(cause) if direct::shows_damage(&cause) => Ok(false),
        read => read.map(|()| hasher.digest128() == checksum).doing("read", path),
    }
}

/// The newest files that fail their checksums.
pub(super) fn unsound(folder: &Path, files: &[Listed]) -> Result<Vec<u64>> {
    let (path, mut bytes) = (|file: &Listed| folder.join(file.id.to_string()), 0);
    let is_within_limit = |file: &&Listed| {
        bytes += path(file).metadata().map_or(0, |found| found.len());
        bytes <= BYTES_VERIFIED_AT_OPEN
    };
    let newest: Vec<_> = files.iter().take_while(is_within_limit).collect();
    let failed = parallel::map(super::threads(), &newest, |file| {
        let is_sound = is_sound(|path| File::open(path), &path(file), file.checksum, &mut |_| Ok(()))?;
        Ok((!is_sound).then_some(file.id))
    })?;
    Ok(failed.into_iter().flatten().collect())
}

/// The engine opens no table in which it cannot read some file's index.
pub(super) fn can_be_opened(folder: &Path, file: &Listed) -> Result<bool> {
    let (path, checksum) = (folder.join(file.id.to_string()), Checksum::from_raw(file.checksum));
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    match EngineFile::recover(path.clone(), checksum, 0, 0, cache, None, false, true) {
        Ok(_) => Ok(true),
        Err(error) if super::lsm::is_damage(&error) => Ok(false),
        Err(error) => Err(io::Error::other(error)).doing("open", &path),
    }
}

/// Each block has a checksum of its own, so only the keys of the bad ones are lost.
pub(super) fn salvage(file: &EngineFile) -> Salvage {
    let (keys, mut salvage) = (&file.metadata.key_range, Salvage::default());
    let mut lost_from = None;
    // Each error skips a block, and an end is certain even if one day it does not.
    let most = file.metadata.item_count + file.metadata.data_block_count + file.metadata.index_block_count;
    for entry in file.iter().take(most as usize) {
        let Ok(entry) = entry else {
            let last_read = || salvage.entries.last().map_or(&keys.min()[..], |(key, _)| key).to_vec();
            lost_from.get_or_insert_with(last_read);
            continue;
        };
        let key = entry.key.user_key.to_vec();
        salvage.lost.extend(lost_from.take().map(|from| from..=key.clone()));
        salvage.entries.push((key, (!entry.is_tombstone()).then(|| entry.value.to_vec())));
    }
    salvage.lost.extend(lost_from.map(|from| from..=keys.max().to_vec()));
    // The newest version of a key comes first.
    salvage.entries.dedup_by(|older, newer| older.0 == newer.0);
    salvage
}
