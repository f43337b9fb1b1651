//! Tables in `lsm-tree`, the engine under fjall. It has no journal and no threads of its own: the log is the
//! journal, and the store decides when and how fast files are written.

use std::{
    collections::BTreeSet,
    fs::{self, OpenOptions},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter, Slice, Table as EngineFile,
    compaction::Leveled,
    config::{BlockSizePolicy, FilterPolicy, PinningPolicy, RestartIntervalPolicy},
};
use parking_lot::{Mutex, RwLock};

use super::{
    create_folder, create_whole, direct, flaws,
    manifest::{Listed, Manifest},
    pace::Pace,
    sync_folder,
    writeback::Writeback,
};
use crate::{
    Error, Result,
    error::{Doing, damaged},
    medium::{Edit, Flaw, Order, Pacer, Salvage, Table, TableKind, Visitor},
};

/// An empty file that stands for [`Flaw::LostFiles`] until it is discarded.
const LOST_FILES: &str = "lost-files";

/// Only index blocks are worth caching. The kernel caches the rest outside the process.
const CACHE_BYTES: u64 = 8 << 20;

const FILE_BYTES: u64 = 16 << 20;

/// History files that may overlap before they are merged. More means less rewriting and slower reads.
const HISTORY_RUNS: u8 = 8;

/// Records are merged when they have doubled, so each is written about twice. Below this size that saves
/// too little at open to be worth the writes, except on a slow disk, where a quarter is worth it.
const LEAST_RECORD_BYTES_TO_MERGE: u64 = 96 << 20;

/// Records are also merged at this many overlapping runs, however small.
const RECORD_RUNS: usize = 48;

/// With this many runs a commit waits for the merge. The engine counts runs in one byte.
const MOST_RUNS: usize = 128;
const MOST_RUNS_WHILE_DAMAGED: usize = 250;

/// Reads always want the newest version, so no older one is kept for them.
const NEWEST: SeqNo = SeqNo::MAX;

pub(super) struct LsmTable {
    /// Locked for writing only to be opened again. Readers go past a waiting writer, since a commit may scan.
    tree: RwLock<AnyTree>,
    kind: TableKind,
    path: PathBuf,
    writeback: Writeback,
    /// Held throughout a merge.
    merging: Mutex<()>,
    /// With how many there have ever been.
    flaws: Mutex<(BTreeSet<Flaw>, u64)>,
}

/// Opens the engine with none of the files that it could not open.
fn open_engine(path: &Path, kind: TableKind, writeback: &Writeback, files: &[Listed]) -> Result<AnyTree> {
    let mut lost = Vec::new();
    for file in files {
        lost.extend((!flaws::can_be_opened(&writeback.folder, file)?).then_some(file.id));
    }
    if !lost.is_empty() {
        create_whole(&path.join(LOST_FILES), |_| Ok(()))?;
        let Some(manifest) = Manifest::read(path)? else { return damaged_manifest(path) };
        manifest.write_without(path, &lost)?;
    }
    if path.exists() {
        // Opening deletes the files of older manifests, so a killed process's last rename must be durable.
        sync_folder(path)?;
    }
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
    Ok(tree)
}

fn damaged_manifest<T>(path: &Path) -> Result<T> {
    damaged(format!("the manifest of {} is missing or fails its checksum", path.display()))
}

impl LsmTable {
    pub fn open(path: &Path, kind: TableKind, pace: Pace) -> Result<Self> {
        let writeback = Writeback { folder: path.join("tables"), pace };
        let files = match Manifest::read(path)? {
            Some(manifest) => manifest.files().collect(),
            // The engine would start afresh over the files. An empty table is caught as lacking a head.
            None if path.exists() => return damaged_manifest(path),
            None => Vec::new(),
        };
        let unsound = flaws::unsound(&writeback.folder, &files)?;

        let tree = RwLock::new(open_engine(path, kind, &writeback, &files)?);
        let (merging, flaws) = Default::default();
        let table = Self { tree, kind, path: path.to_owned(), writeback, merging, flaws };
        unsound.into_iter().for_each(|id| table.note(Flaw::File(id)));
        table.note_lost_files();
        Ok(table)
    }

    fn note(&self, flaw: Flaw) {
        let (flaws, found) = &mut *self.flaws.lock();
        *found += u64::from(flaws.insert(flaw));
    }

    fn note_lost_files(&self) {
        if self.path.join(LOST_FILES).exists() {
            self.note(Flaw::LostFiles);
        }
    }

    /// Keeps the file from being deleted for as long as it is held.
    fn file(&self, id: u64) -> Option<EngineFile> {
        self.tree.read_recursive().current_version().iter_tables().find(|file| file.id() == id).cloned()
    }

    /// Opens the engine again, which deletes these files and whatever a failed write has left.
    fn reopen_without(&self, dropped: &[u64]) -> Result<()> {
        let mut tree = self.tree.write();
        // After a failed commit the disk may be one ahead, with that commit whole.
        let manifest =
            Manifest::read(&self.path)?.filter(|found| found.number >= tree.current_version().id());
        let Some(manifest) = manifest else {
            self.note(Flaw::Manifest);
            return damaged_manifest(&self.path);
        };
        let kept: Vec<_> = manifest.files().filter(|file| !dropped.contains(&file.id)).collect();
        if !dropped.is_empty() {
            manifest.write_without(&self.path, dropped)?;
        }
        let opened = open_engine(&self.path, self.kind, &self.writeback, &kept);
        self.note_lost_files();
        *tree = opened?;
        Ok(())
    }

    /// A write that failed for want of room or on damage is tried again, so it must leave nothing behind.
    fn tidy_after(&self, written: Result<()>) -> Result<()> {
        if written.as_ref().is_err_and(|error| error.is_no_room() || matches!(error, Error::Damaged(_))) {
            self.reopen_without(&[])?;
        }
        written
    }

    fn ingest(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        create_folder(&self.writeback.folder)?;
        let tree = self.tree.read_recursive();
        let mut ingestion = self.written(tree.ingestion())?;
        let mut meter = self.writeback.meter();
        for edit in edits {
            let (key, value) = edit?;
            meter.count(key.len() + value.as_ref().map_or(0, Vec::len)).doing("flush", &self.path)?;
            self.written(match value {
                Some(value) => ingestion.write(key, value),
                None => ingestion.write_tombstone(key),
            })?;
        }
        self.written(ingestion.finish())
    }

    /// A write that fails is no damage to be mended.
    fn written<T>(&self, result: lsm_tree::Result<T>) -> Result<T> {
        match result {
            Err(lsm_tree::Error::Io(cause)) => Err(cause).doing("write to", &self.path),
            other => self.checked(other),
        }
    }

    fn merge_if_due(&self) -> lsm_tree::Result<()> {
        let (_merging, tree) = (self.merging.lock(), self.tree.read_recursive());
        match self.kind {
            TableKind::Records => {
                let version = tree.current_version();
                let (unmerged, all) = (version.l0().size(), tree.disk_space());
                drop(version);
                let slow = self.writeback.pace.disk_is_slow();
                if records_have_grown(unmerged, all, slow) || tree.l0_run_count() >= RECORD_RUNS {
                    tree.major_compact(FILE_BYTES, NEWEST)?;
                }
            }
            TableKind::History => {
                let strategy =
                    Leveled::default().with_l0_threshold(HISTORY_RUNS).with_table_target_size(FILE_BYTES);
                let strategy = Arc::new(strategy);
                loop {
                    let before = tree.current_version().id();
                    tree.compact(strategy.clone(), NEWEST)?;
                    if tree.current_version().id() == before {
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
        // A merge cannot get past damage until a commit has replaced it.
        let most_runs = if self.has_flaws() { MOST_RUNS_WHILE_DAMAGED } else { MOST_RUNS };
        if self.tree.read_recursive().l0_run_count() >= most_runs {
            self.compact()?;
        }
        self.tidy_after(self.ingest(edits))
    }

    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        let tree = self.tree.read_recursive();
        if self.flaws.lock().0.contains(&Flaw::LostFiles) {
            return damaged(format!("{} has lost files", self.path.display()));
        }
        let mut range = tree.range(first..=last, NEWEST, None);
        while let Some(entry) = order.next(&mut range) {
            let (key, value) = match entry.into_inner() {
                Err(error) if is_damage(&error) => {
                    let keys = Slice::from(first)..=Slice::from(last);
                    let fails = |file: &&EngineFile| file.range(keys.clone()).any(|entry| entry.is_err());
                    let version = tree.current_version();
                    version.iter_tables().filter(fails).for_each(|file| self.note(Flaw::File(file.id())));
                    return damaged(format!("{}: {error}", self.path.display()));
                }
                entry => self.checked(entry)?,
            };
            if !visit(&key, &value)? {
                break;
            }
        }
        Ok(())
    }

    fn verify(&self, pace: &mut Pacer<'_>) -> Result<()> {
        let newest = || self.tree.read_recursive().current_version();
        let before = newest().id();
        // A commit meanwhile has replaced the manifest that was being read.
        if Manifest::read(&self.path)?.is_none_or(|found| found.number != before) && newest().id() == before {
            self.note(Flaw::Manifest);
        }
        let ids: Vec<_> = newest().iter_tables().map(EngineFile::id).collect();
        for file in ids.into_iter().filter_map(|id| self.file(id)) {
            let is_sound = flaws::is_sound(direct::open, &file.path, file.checksum().into_u128(), pace)?;
            if !is_sound && self.file(file.id()).is_some() {
                self.note(Flaw::File(file.id()));
            }
        }
        Ok(())
    }

    fn flaws(&self) -> Vec<Flaw> {
        self.flaws.lock().0.iter().copied().collect()
    }

    fn flaws_found(&self) -> u64 {
        self.flaws.lock().1
    }

    fn salvage(&self, flaw: Flaw) -> Salvage {
        match flaw {
            Flaw::Manifest => Salvage::default(),
            Flaw::LostFiles => Salvage { entries: Vec::new(), lost: vec![Vec::new()..=vec![u8::MAX; 32]] },
            // If it is gone, a merge has read all of it, or it is among the lost files.
            Flaw::File(id) => self.file(id).map_or_else(Salvage::default, |file| flaws::salvage(&file)),
        }
    }

    fn discard(&self, flaws: &[Flaw]) -> Result<()> {
        let mut files = Vec::new();
        for flaw in flaws {
            match flaw {
                Flaw::Manifest => {}
                Flaw::LostFiles => {
                    fs::remove_file(self.path.join(LOST_FILES)).doing("tidy", &self.path)?;
                }
                Flaw::File(id) => files.push(*id),
            }
            self.flaws.lock().0.retain(|known| known != flaw || matches!(known, Flaw::File(_)));
        }
        if !files.is_empty() {
            self.reopen_without(&files)?;
            self.flaws.lock().0.retain(|known| !matches!(known, Flaw::File(id) if files.contains(id)));
        }
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.tree.read_recursive().disk_space()
    }

    fn compact(&self) -> Result<()> {
        // Holding the old version keeps the engine from deleting the files that the merge replaces.
        let before = self.tree.read_recursive().current_version();
        let merged = self.checked(self.merge_if_due());
        let after = self.tree.read_recursive().current_version();
        let kept: BTreeSet<_> = after.iter_tables().map(EngineFile::id).collect();
        let replaced: Vec<_> =
            before.iter_tables().filter(|file| !kept.contains(&file.id())).cloned().collect();
        drop((before, after));
        for file in replaced {
            let opened = OpenOptions::new().write(true).open(&*file.path);
            drop(file);
            // Only the pace is at stake: closing the file frees whatever is left.
            _ = opened.and_then(|file| self.writeback.free_in_steps(&file));
        }
        self.tidy_after(merged)
    }
}

fn records_have_grown(unmerged: u64, all: u64, disk_is_slow: bool) -> bool {
    let is_large = all >= LEAST_RECORD_BYTES_TO_MERGE;
    (is_large && unmerged >= all / 2) || (disk_is_slow && !is_large && unmerged >= all / 5)
}

/// Only what says that the files are wrong counts as damage. A full disk or a denied read does not.
pub(super) fn is_damage(error: &lsm_tree::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
    match error {
        lsm_tree::Error::Io(cause) => {
            direct::shows_damage(cause) || matches!(cause.kind(), InvalidData | InvalidInput | UnexpectedEof)
        }
        _ => true,
    }
}

fn engine_error(error: lsm_tree::Error, path: &Path) -> Error {
    match (is_damage(&error), error) {
        (false, lsm_tree::Error::Io(cause)) => Error::Io { action: format!("use {}", path.display()), cause },
        (_, error) => Error::Damaged(format!("{}: {error}", path.display())),
    }
}
