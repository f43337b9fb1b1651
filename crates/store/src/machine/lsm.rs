//! Tables in `lsm-tree`, the engine under fjall. It has no journal and no threads of its own: the log is the
//! journal, and the store decides when and how fast files are written.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter,
    compaction::Leveled,
    config::{BlockSizePolicy, FilterPolicy, PinningPolicy, RestartIntervalPolicy},
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::{pace::Pace, read_if_present, sync_folder, writeback::Writeback};
use crate::{
    Error, Result,
    error::{Doing, damaged},
    medium::{Edit, Order, Table, TableKind, Visitor},
};

/// Only index blocks are worth caching. The kernel caches the rest outside the process.
const CACHE_BYTES: u64 = 8 << 20;

const FILE_BYTES: u64 = 16 << 20;

const READ_BYTES: usize = 256 << 10;

/// History files that may overlap before they are merged. More means less rewriting and slower reads.
const HISTORY_RUNS: u8 = 8;

/// Records are merged when they have doubled, so each is written about twice. Below this size that saves
/// too little at open to be worth the writes, except on a slow disk, where a quarter is worth it.
const LEAST_RECORD_BYTES_TO_MERGE: u64 = 96 << 20;

/// Records are also merged at this many overlapping runs, however small.
const RECORD_RUNS: usize = 48;

/// With this many runs a commit waits for the merge. The engine counts runs in one byte.
const MOST_RUNS: usize = 128;

/// Reads always want the newest version, so no older one is kept for them.
const NEWEST: SeqNo = SeqNo::MAX;

pub(super) struct LsmTable {
    tree: AnyTree,
    kind: TableKind,
    path: PathBuf,
    writeback: Writeback,
    /// Held throughout a merge.
    merging: Mutex<()>,
}

impl LsmTable {
    pub fn open(path: &Path, kind: TableKind, pace: Pace) -> Result<Self> {
        verify_manifest(path)?;
        if path.exists() {
            // Opening deletes the files of older manifests, so a killed process's last rename must be durable.
            sync_folder(path)?;
        }
        let writeback = Writeback { folder: path.join("tables"), pace };
        let counter = SequenceNumberCounter::default();
        let block_bytes = match kind {
            TableKind::Records => 64 << 10,
            TableKind::History => 4 << 10,
        };
        let tree = Config::new(path, counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .data_block_size_policy(BlockSizePolicy::all(block_bytes))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(16))
            .filter_policy(FilterPolicy::disabled())
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(writeback.clone())))
            .open()
            .map_err(|error| engine_error(error, path))?;
        counter.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let table = Self { tree, kind, path: path.to_owned(), writeback, merging: Mutex::new(()) };
        table.verify_files()?;
        Ok(table)
    }

    /// The engine checks a block only when it reads it, and a penalty is too late to learn of damage.
    fn verify_files(&self) -> Result<()> {
        let version = self.tree.current_version();
        let files: Vec<_> =
            version.iter_tables().map(|table| (table.id(), table.checksum().into_u128())).collect();
        let verify = |&(id, expected): &(u64, u128)| {
            let path = self.writeback.folder.join(id.to_string());
            if checksum_file(&path).doing("read", &path)? == expected {
                Ok(())
            } else {
                damaged(format!("{} fails its checksum", path.display()))
            }
        };
        // A few readers at once keep a disk busy.
        std::thread::scope(|scope| {
            let shares = files.chunks(files.len().div_ceil(4).max(1));
            let readers: Vec<_> =
                shares.map(|share| scope.spawn(|| share.iter().try_for_each(verify))).collect();
            readers.into_iter().try_for_each(|reader| reader.join().expect("a reader panicked"))
        })
    }

    fn merge_if_due(&self) -> lsm_tree::Result<()> {
        let _merging = self.merging.lock();
        match self.kind {
            TableKind::Records => {
                let version = self.tree.current_version();
                let (unmerged, all) = (version.l0().size(), self.tree.disk_space());
                drop(version);
                let slow = self.writeback.pace.disk_is_slow();
                if records_have_grown(unmerged, all, slow) || self.tree.l0_run_count() >= RECORD_RUNS {
                    self.tree.major_compact(FILE_BYTES, NEWEST)?;
                }
            }
            TableKind::History => {
                let strategy =
                    Leveled::default().with_l0_threshold(HISTORY_RUNS).with_table_target_size(FILE_BYTES);
                let strategy = Arc::new(strategy);
                loop {
                    let before = self.tree.current_version().id();
                    self.tree.compact(strategy.clone(), NEWEST)?;
                    if self.tree.current_version().id() == before {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    fn checked<T>(&self, result: lsm_tree::Result<T>) -> Result<T> {
        result.map_err(|error| engine_error(error, &self.path))
    }
}

impl Table for LsmTable {
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        if self.tree.l0_run_count() >= MOST_RUNS {
            self.compact()?;
        }
        let mut ingestion = self.checked(self.tree.ingestion())?;
        let mut meter = self.writeback.meter();
        for edit in edits {
            let (key, value) = edit?;
            meter.count(key.len() + value.as_ref().map_or(0, Vec::len)).doing("flush", &self.path)?;
            self.checked(match value {
                Some(value) => ingestion.write(key, value),
                None => ingestion.write_tombstone(key),
            })?;
        }
        self.checked(ingestion.finish())
    }

    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        let mut range = self.tree.range(first..=last, NEWEST, None);
        while let Some(entry) = order.next(&mut range) {
            let (key, value) = self.checked(entry.into_inner())?;
            if !visit(&key, &value)? {
                break;
            }
        }
        Ok(())
    }

    fn compact(&self) -> Result<()> {
        self.checked(self.merge_if_due())
    }
}

fn records_have_grown(unmerged: u64, all: u64, disk_is_slow: bool) -> bool {
    let is_large = all >= LEAST_RECORD_BYTES_TO_MERGE;
    (is_large && unmerged >= all / 2) || (disk_is_slow && !is_large && unmerged >= all / 5)
}

/// Only what says that the files are wrong counts as damage. A full disk or a denied read does not.
fn engine_error(error: lsm_tree::Error, path: &Path) -> Error {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    match error {
        lsm_tree::Error::Io(cause)
            if !matches!(cause.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof) =>
        {
            Error::Io { action: format!("use {}", path.display()), cause }
        }
        other => Error::Damaged(format!("{}: {other}", path.display())),
    }
}

/// The engine writes its manifest's number and checksum to `current`, but does not compare them at open.
/// One wrong bit there could put an old record above a newer one.
fn verify_manifest(path: &Path) -> Result<()> {
    let Some(current) = read_if_present(&path.join("current"))? else {
        // The engine would start afresh over the files. Empty tables are caught as lacking a checkpoint.
        return if path.exists() { damaged(format!("{} has no manifest", path.display())) } else { Ok(()) };
    };
    if let Ok((number, checksum, 0)) = borsh::from_slice::<(u64, u128, u8)>(&current)
        && read_if_present(&path.join(format!("v{number}")))?
            .is_some_and(|bytes| xxh3_128(&bytes) == checksum)
    {
        return Ok(());
    }
    damaged(format!("the manifest of {} fails its checksum", path.display()))
}

fn checksum_file(path: &Path) -> io::Result<u128> {
    let (mut file, mut buffer, mut hasher) = (File::open(path)?, vec![0; READ_BYTES], Xxh3Default::new());
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.digest128()),
            len => hasher.update(&buffer[..len]),
        }
    }
}
