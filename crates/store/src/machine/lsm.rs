//! Tables in `lsm-tree`, the engine under fjall. It has no journal and no threads of its own: the log is the
//! journal, and the store decides when and how fast files are written.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, OpenOptions},
    io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use itertools::Itertools;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, Guard, InternalValue, SeqNo, SequenceNumberCounter, Slice,
    Table as EngineFile,
    config::{BlockSizePolicy, FilterPolicy, PinningPolicy, RestartIntervalPolicy},
};
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

use super::{
    create_folder, create_whole,
    flaws::{LostIndex, SortedFiles, cause_of, edit_of, is_damage},
    manifest::{Listed, Manifest},
    pace::Pace,
    read_only::{stand_in_for, stand_in_path},
    reading::{may_be_bad_sector, some_block_is_readable},
    root::Root,
    strays, unread,
    writeback::Writeback,
};
use crate::{
    Result,
    error::{Doing, damaged, is_no_room, shown},
    medium::{Edit, Flaw, Order, Pacer, Patience, Remains, Salvage, Table, TableKind, Visitor},
    parallel,
};

/// An empty file that stands for [`Flaw::LostFiles`] until it is discarded.
const LOST_FILES: &str = "lost-files";

/// Only index blocks are worth caching. The kernel caches the rest outside the process.
const CACHE_BYTES: u64 = 8 << 20;

const FILE_BYTES: u64 = 16 << 20;

/// Records are merged when they have doubled, so each is written about twice. Below this size that saves
/// too little at open to be worth the writes, except on a slow disk, where a quarter is worth it.
const LEAST_RECORD_BYTES_TO_MERGE: u64 = 96 << 20;

/// Records are also merged at this many overlapping runs, however small.
const RECORD_RUNS: usize = 48;

/// With this many runs a commit waits for the merge. The engine counts runs in one byte.
pub(super) const MOST_RUNS: usize = 128;
/// A reclaim goes further, since the merge may have no room until it is done. Its rewriting leaves runs for later frees.
const MOST_RUNS_FOR_REWRITING: usize = 192;
const MOST_RUNS_FOR_FREES: usize = 224;
pub(super) const MOST_RUNS_WHILE_DAMAGED: usize = 250;

/// Files are written again together while they hold less than this, which is all the free room that it takes.
const BYTES_REWRITTEN_AT_A_TIME: u64 = 4 << 20;

/// Readers wait while the engine searches all of its files for each one that it drops.
const MOST_FILES_DROPPED: usize = 64;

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
    /// With how many there have ever been. Each entry of a scan looks here, and so does each flush of the log, which
    /// must not wait for a scan that has lost its core.
    flaws: RwLock<(BTreeSet<Flaw>, u64)>,
    /// Last, because the engine needs its root to delete files as it is dropped.
    files: SortedFiles,
}

/// What becomes of a file whose index cannot be read. The error may pass.
#[derive(Clone, Copy)]
enum IfUnread {
    /// It leaves the table, and its rows are taken back once they can be read.
    Keep,
    /// Its records have no other copy here, and the peers' may be unreadable too.
    Wait,
    /// Its records are in memory, or only the stand-in loses it.
    Drop,
}

/// Opens the engine with none of the files that it could not open.
fn open_engine(
    path: &Path,
    (kind, if_unread): (TableKind, IfUnread),
    writeback: &Writeback,
    (files, listed): (&SortedFiles, &[Listed]),
) -> Result<AnyTree> {
    let if_lost = |file: &Listed| {
        let why = files.lost_index(file)?;
        match if_unread {
            _ if why != Some(LostIndex::Unread) => {}
            IfUnread::Keep => files.keep_unread(file.id, file.checksum)?,
            IfUnread::Wait => Err(io::Error::from(Errno::IO)).reading(&files.path(file.id))?,
            IfUnread::Drop => {}
        }
        Ok(why.map(|_| file.id))
    };
    let lost = Vec::from_iter(parallel::map(super::threads(), listed, if_lost)?.into_iter().flatten());
    let stand_in = files.root.stand_in.as_ref().map(|scratch| stand_in_for(path, scratch)).transpose()?;
    let path = stand_in.as_deref().unwrap_or(path);
    if !lost.is_empty() {
        create_whole(&path.join(LOST_FILES), |_| Ok(()))?;
        let Some(manifest) = Manifest::read(&files.root, path, Patience::Long)? else {
            return damaged_manifest(path);
        };
        manifest.write_without(path, &lost)?;
    }
    if path.try_exists().reading(path)? {
        // Opening deletes the files of older manifests, so a killed process's last rename must be durable.
        files.root.settle(path)?;
    }
    let counter = SequenceNumberCounter::default();
    let block_bytes = match kind {
        TableKind::Records => 64 << 10,
        TableKind::History => 4 << 10,
    };
    let config = Config::new(path, counter.clone(), SequenceNumberCounter::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
        .data_block_size_policy(BlockSizePolicy::all(block_bytes))
        .data_block_restart_interval_policy(RestartIntervalPolicy::all(16))
        .filter_policy(FilterPolicy::disabled())
        .index_block_partitioning_policy(PinningPolicy::all(true))
        .with_compaction_filter_factory(Some(Arc::new(writeback.clone())));
    // The manifest and each file have been checked, so no failure here shows damage.
    let open = || match config.open().map_err(cause_of) {
        Err(cause) if is_no_room(&cause) => Err(cause).doing("open", path),
        opened => opened.reading(path),
    };
    let tree = strays::while_hidden(path, listed.iter().map(|file| file.id).max().unwrap_or(0), open)?;
    counter.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
    Ok(tree)
}

fn damaged_manifest<T>(path: &Path) -> Result<T> {
    damaged(format!("the manifest of {} is missing or fails its checksum", shown(path).display()))
}

impl LsmTable {
    pub fn open(root: Arc<Root>, name: &str, kind: TableKind, pace: Pace) -> Result<Self> {
        let path = root.pinned(name);
        let listed = match Manifest::read(&root, &path, Patience::Long)? {
            Some(manifest) => manifest.files().collect(),
            // The engine would start afresh over the files. An empty table is caught as lacking a head.
            None if path.try_exists().reading(&path)? => return damaged_manifest(&path),
            None => Vec::new(),
        };
        Self::with_files(root, name, kind, pace, &listed)
    }

    /// An empty table, where one with no manifest has been cleared away. Its salvage takes up the [unread] files.
    pub fn in_place_of_lost(root: Arc<Root>, name: &str, kind: TableKind, pace: Pace) -> Result<Self> {
        create_whole(&root.pinned(name).join(LOST_FILES), |_| Ok(()))?;
        Self::with_files(root, name, kind, pace, &[])
    }

    fn with_files(
        root: Arc<Root>,
        name: &str,
        kind: TableKind,
        pace: Pace,
        listed: &[Listed],
    ) -> Result<Self> {
        let path = root.pinned(name);
        let writeback = Writeback { folder: path.join("tables"), pace };
        let files = SortedFiles { root, folder: Path::new(name).join("tables") };
        let unsound = files.unsound(listed)?;

        let if_unread = match kind {
            TableKind::History => IfUnread::Keep,
            TableKind::Records if files.root.stand_in.is_some() => IfUnread::Drop,
            TableKind::Records => IfUnread::Wait,
        };
        let tree = RwLock::new(open_engine(&path, (kind, if_unread), &writeback, (&files, listed))?);
        let (merging, flaws) = Default::default();
        let table = Self { tree, kind, path, writeback, merging, flaws, files };
        unsound.into_iter().for_each(|id| table.note(Flaw::File(id)));
        table.note_lost_files()?;
        Ok(table)
    }

    fn note(&self, flaw: Flaw) {
        let (flaws, found) = &mut *self.flaws.write();
        *found += u64::from(flaws.insert(flaw));
    }

    fn note_lost_files(&self) -> Result<()> {
        let stand_in = self.files.root.stand_in.as_ref().map(|scratch| stand_in_path(&self.path, scratch));
        if stand_in.as_ref().unwrap_or(&self.path).join(LOST_FILES).try_exists().reading(&self.path)? {
            self.note(Flaw::LostFiles);
        }
        Ok(())
    }

    fn has_noted(&self, flaw: Flaw) -> bool {
        self.flaws.read().0.contains(&flaw)
    }

    /// History keeps what it cannot read, so no penalty need wait to find out whether an error will pass.
    fn patience(&self) -> Patience {
        if self.kind == TableKind::History { Patience::Brief } else { Patience::Long }
    }

    fn manifest(&self, patience: Patience) -> Result<Option<Manifest>> {
        Manifest::read(&self.files.root, &self.path, patience)
    }

    /// Finds out whether a failed read of these keys is some file's fault.
    fn explain<T>(&self, tree: &AnyTree, keys: RangeInclusive<Slice>, error: lsm_tree::Error) -> Result<T> {
        let mut is_explained = false;
        for file in tree.current_version().iter_tables() {
            let Some(failure) = file.range(keys.clone()).find_map(|entry| entry.err()) else { continue };
            let flaw = Flaw::File(file.id());
            if is_damage(&failure)
                || self.has_noted(flaw)
                || !self.files.is_sound(file.id(), file.checksum().into_u128(), self.patience())?
            {
                self.note(flaw);
                is_explained = true;
            }
        }
        match is_explained {
            true => damaged(format!("{}: {error}", shown(&self.path).display())),
            false => Err(cause_of(error)).reading(&self.path),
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
            self.manifest(Patience::Long)?.filter(|found| found.number >= tree.current_version().id());
        let Some(manifest) = manifest else {
            self.note(Flaw::Manifest);
            return damaged_manifest(&self.path);
        };
        let kept: Vec<_> = manifest.files().filter(|file| !dropped.contains(&file.id)).collect();
        if !dropped.is_empty() {
            manifest.write_without(&self.path, dropped)?;
        }
        let if_unread = if self.kind == TableKind::History { IfUnread::Keep } else { IfUnread::Drop };
        let opened = open_engine(&self.path, (self.kind, if_unread), &self.writeback, (&self.files, &kept));
        let noted = self.note_lost_files();
        *tree = opened?;
        noted
    }

    /// A write that failed on a passing error or on damage is tried again, so it must leave nothing behind.
    fn tidy_after(&self, written: Result<()>) -> Result<()> {
        if written.as_ref().is_err_and(|error| !error.is_fatal()) {
            self.reopen_without(&[])?;
        }
        written
    }

    fn commit_within(&self, most_runs: usize, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        // A merge cannot get past damage until a commit has replaced it.
        let most_runs = if self.has_flaws() { MOST_RUNS_WHILE_DAMAGED } else { most_runs };
        if self.kind == TableKind::Records && self.runs() >= most_runs {
            self.compact()?;
        }
        self.tidy_after(self.ingest(edits))
    }

    fn ingest(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        if self.runs() >= u8::MAX.into() {
            return damaged(format!("{} has more runs than it can list", shown(&self.path).display()));
        }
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
        match ingestion.finish() {
            // The engine reads each new file back before it lists it.
            Err(lsm_tree::Error::Io(cause))
                if may_be_bad_sector(&cause) && self.cannot_read_newest_file() =>
            {
                Err(cause).reading(&self.path)
            }
            finished => self.written(finished),
        }
    }

    fn cannot_read_newest_file(&self) -> bool {
        let paths =
            fs::read_dir(&self.writeback.folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let numbered =
            paths.filter_map(|path| Some((path.file_name()?.to_str()?.parse::<u64>().ok()?, path)));
        numbered.max().is_some_and(|(_, path)| !some_block_is_readable(&path))
    }

    /// A write that fails is no damage to be mended.
    fn written<T>(&self, result: lsm_tree::Result<T>) -> Result<T> {
        result.map_err(cause_of).doing("write to", &self.path)
    }

    fn merge_if_due(&self) -> lsm_tree::Result<()> {
        let (_merging, tree) = (self.merging.lock(), self.tree.read_recursive());
        let version = tree.current_version();
        let (unmerged, all) = (version.l0().size(), tree.disk_space());
        drop(version);
        let slow = self.writeback.pace.disk_is_slow();
        if records_have_grown(unmerged, all, slow) || tree.l0_run_count() >= RECORD_RUNS {
            tree.major_compact(FILE_BYTES, NEWEST)?;
        }
        Ok(())
    }

    pub fn runs(&self) -> usize {
        self.tree.read_recursive().l0_run_count()
    }

    pub fn file_ids(&self) -> Vec<u64> {
        self.tree.read_recursive().current_version().iter_tables().map(EngineFile::id).collect()
    }

    /// The keys from `first` through `last` as of this instant. It ends after an error.
    pub fn entries<'a>(
        &'a self,
        first: &[u8],
        last: &[u8],
        order: Order,
    ) -> impl Iterator<Item = Result<(Slice, Slice)>> + use<'a> {
        let (tree, keys) = (self.tree.read_recursive(), Slice::from(first)..=Slice::from(last));
        let mut range = Some(tree.range(first..=last, NEWEST, None));
        std::iter::from_fn(move || {
            let entries = range.as_mut()?;
            let entry = match self.has_noted(Flaw::LostFiles) {
                true => damaged(format!("{} has lost files", shown(&self.path).display())),
                false => order
                    .next(entries)?
                    .into_inner()
                    .or_else(|error| self.explain(&tree, keys.clone(), error)),
            };
            Some(entry.inspect_err(|_| range = None))
        })
    }

    /// Drops these files, durably, and gives their room back at a pace.
    pub fn drop_files(&self, ids: &[u64]) -> Result<()> {
        let open = |id: &u64| OpenOptions::new().write(true).open(self.writeback.folder.join(id.to_string()));
        let opened: Vec<_> = ids.iter().flat_map(open).collect();
        self.reopen_without(ids)?;
        opened.iter().for_each(|file| _ = self.writeback.pace.free_in_steps(file));
        Ok(())
    }

    /// Deletes the whole table, which nobody may begin to read any more. Files that are not its own stay.
    pub fn remove(&self) -> Result<()> {
        // Waits for the last readers.
        drop(self.tree.write());
        for path in self.file_ids().iter().map(|id| self.writeback.folder.join(id.to_string())) {
            let opened = OpenOptions::new().write(true).open(&path);
            _ = fs::remove_file(&path).and(opened).and_then(|file| self.writeback.pace.free_in_steps(&file));
        }
        _ = fs::remove_file(self.path.join(LOST_FILES));
        Manifest::remove(&self.files.root, &self.path)?;
        _ = fs::remove_dir(&self.writeback.folder).and_then(|()| fs::remove_dir(&self.path));
        Ok(())
    }

    /// Drops some of the files that hold only keys before this one, without opening the others again.
    pub fn drop_files_before(&self, key: &[u8]) -> Result<()> {
        let version = self.tree.read_recursive().current_version();
        let ends = version.iter_tables().map(|file| file.metadata.key_range.max().to_vec());
        let key = ends
            .k_smallest(MOST_FILES_DROPPED + 1)
            .nth(MOST_FILES_DROPPED)
            .into_iter()
            .fold(key.to_vec(), Vec::min);
        drop(version);
        self.replacing_files(|| {
            let tree = self.tree.read_recursive();
            tree.drop_range(..key)?;
            // The engine keeps the older versions, and so their files, until a merge that will never come.
            tree.get_version_history_lock().maintenance(&self.path, NEWEST)
        })
    }

    /// Gives back the room of the files that `work` replaces, at a pace.
    fn replacing_files(&self, work: impl FnOnce() -> lsm_tree::Result<()>) -> Result<()> {
        // Holding the old version keeps the engine from deleting them.
        let before = self.tree.read_recursive().current_version();
        let done = self.merged(work());
        let kept = BTreeSet::from_iter(self.file_ids());
        let replaced: Vec<_> =
            before.iter_tables().filter(|file| !kept.contains(&file.id())).cloned().collect();
        drop(before);
        for file in replaced {
            let opened = OpenOptions::new().write(true).open(&*file.path);
            drop(file);
            // Only the pace is at stake: closing the file frees whatever is left.
            _ = opened.and_then(|file| self.writeback.pace.free_in_steps(&file));
        }
        self.tidy_after(done)
    }

    /// The entries of a file that no other file has a newer version of.
    fn current_in(&self, file: &EngineFile) -> Result<Vec<Edit>> {
        let tree = self.tree.read_recursive();
        let if_current = |entry: lsm_tree::Result<InternalValue>| {
            let entry = entry?;
            let newest = tree.get_internal_entry(&entry.key.user_key, NEWEST)?;
            Ok(newest.is_some_and(|newest| newest.key.seqno == entry.key.seqno).then(|| edit_of(entry)))
        };
        self.merged(file.iter().filter_map(|entry| if_current(entry).transpose()).collect())
    }

    /// A merge that fails has changed nothing, and does not say which file was at fault.
    fn merged<T>(&self, result: lsm_tree::Result<T>) -> Result<T> {
        match result {
            Err(error) if is_damage(&error) => damaged(format!("{}: {error}", shown(&self.path).display())),
            Err(lsm_tree::Error::Io(cause)) if is_no_room(&cause) => Err(cause).doing("merge", &self.path),
            other => other.map_err(cause_of).reading(&self.path),
        }
    }
}

pub(super) fn every_key() -> RangeInclusive<Vec<u8>> {
    Vec::new()..=vec![u8::MAX; 32]
}

impl Table for LsmTable {
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        self.commit_within(MOST_RUNS, edits)
    }

    fn commit_frees(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        self.commit_within(MOST_RUNS_FOR_FREES, edits)
    }

    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        for entry in self.entries(first, last, order) {
            let (key, value) = entry?;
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
        if self.manifest(Patience::Brief)?.is_none_or(|found| found.number != before)
            && newest().id() == before
        {
            self.note(Flaw::Manifest);
        }
        let ids: Vec<_> = newest().iter_tables().map(EngineFile::id).collect();
        for file in ids.into_iter().filter_map(|id| self.file(id)) {
            let is_sound = self.files.is_sound_on_the_medium(file.id(), file.checksum().into_u128(), pace)?;
            if !is_sound && self.file(file.id()).is_some() {
                self.note(Flaw::File(file.id()));
            }
        }
        Ok(())
    }

    fn flaws(&self) -> Vec<Flaw> {
        self.flaws.read().0.iter().copied().collect()
    }

    fn flaws_found(&self) -> u64 {
        self.flaws.read().1
    }

    fn salvage(&self, flaw: Flaw) -> Result<Salvage> {
        let file = match flaw {
            Flaw::LostFiles => {
                let unread = unread::all(&self.files.root)?.into_iter().map(|file| (file, vec![every_key()]));
                return Ok(Salvage {
                    entries: Vec::new(),
                    lost: vec![every_key()],
                    unread: unread.collect(),
                });
            }
            // If it is gone, a merge has read all of it, or it is among the lost files.
            Flaw::File(id) => self.file(id),
            _ => None,
        };
        let Some(file) = file else { return Ok(Salvage::default()) };
        let (found, checksum) = (self.files.salvage(&file, self.patience())?, file.checksum().into_u128());
        if found.met_read_error {
            self.files.keep_unread(file.id(), checksum)?;
        }
        Ok(found.into_salvage(checksum))
    }

    fn remains(&self) -> Result<Remains> {
        // Each range with the newest version that it may have held.
        let mut lost = Vec::from_iter(self.has_noted(Flaw::LostFiles).then(|| (every_key(), NEWEST)));
        let (mut newest, mut is_unexplained) = (BTreeMap::<Slice, InternalValue>::new(), false);
        for file in self.tree.read_recursive().current_version().iter_tables() {
            let found = self.files.salvage(file, self.patience())?;
            is_unexplained |= found.lost.is_empty() && self.has_noted(Flaw::File(file.id()));
            if !found.lost.is_empty() {
                self.note(Flaw::File(file.id()));
            }
            lost.extend(found.lost.into_iter().map(|keys| (keys, file.get_highest_seqno())));
            for entry in found.entries {
                if newest.get(&entry.key.user_key).is_none_or(|held| held.key.seqno < entry.key.seqno) {
                    newest.insert(entry.key.user_key.clone(), entry);
                }
            }
        }
        let entries = newest.into_values().filter_map(|entry| {
            let (version, (key, value)) = (entry.key.seqno, edit_of(entry));
            let is_newest =
                !lost.iter().any(|(keys, newest_lost)| *newest_lost > version && keys.contains(&key));
            Some((key, (value?, is_newest)))
        });
        let entries = entries.collect();
        Ok(Remains { entries, lost: lost.into_iter().map(|(keys, _)| keys).collect(), is_unexplained })
    }

    fn discard(&self, flaws: &[Flaw]) -> Result<()> {
        let mut files = Vec::new();
        for flaw in flaws {
            match flaw {
                Flaw::LostFiles => {
                    fs::remove_file(self.path.join(LOST_FILES)).doing("tidy", &self.path)?;
                }
                Flaw::File(id) => files.push(*id),
                _ => {}
            }
            self.flaws.write().0.retain(|known| known != flaw || matches!(known, Flaw::File(_)));
        }
        if !files.is_empty() {
            self.reopen_without(&files)?;
            self.flaws.write().0.retain(|known| !matches!(known, Flaw::File(id) if files.contains(id)));
        }
        Ok(())
    }

    fn bytes(&self) -> u64 {
        self.tree.read_recursive().disk_space()
    }

    fn wasteful_files(&self) -> Result<Vec<Vec<u64>>> {
        let (version, runs) = {
            let tree = self.tree.read_recursive();
            (tree.current_version(), tree.l0_run_count())
        };
        let mut wasteful = Vec::new();
        for file in version.iter_tables() {
            let len = |(key, value): &Edit| (key.len() + value.as_ref().map_or(0, Vec::len)) as u64;
            let (current, size) = (self.current_in(file)?, file.metadata.file_size);
            let current_bytes: u64 = current.iter().map(len).sum();
            let is_outdated =
                (current.len() as u64) < file.metadata.item_count && current_bytes <= size / 4 * 3;
            // With no room for a merge, small files would pile up to the engine's limit.
            let is_clutter = runs >= RECORD_RUNS && size < BYTES_REWRITTEN_AT_A_TIME / 4;
            wasteful.extend((is_outdated || is_clutter).then_some((current_bytes, file.id())));
        }
        wasteful.sort_unstable();
        let (mut groups, mut room) = (Vec::<Vec<u64>>::new(), 0);
        for (bytes, id) in wasteful {
            match groups.last_mut() {
                Some(group) if bytes <= room => group.push(id),
                _ => {
                    groups.push(vec![id]);
                    room = BYTES_REWRITTEN_AT_A_TIME;
                }
            }
            room = room.saturating_sub(bytes);
        }
        Ok(groups)
    }

    fn rewrite_files(&self, files: &[u64]) -> Result<()> {
        let mut current = BTreeMap::new();
        for file in files.iter().filter_map(|id| self.file(*id)) {
            current.extend(self.current_in(&file)?);
        }
        if !current.is_empty() {
            self.commit_within(MOST_RUNS_FOR_REWRITING, &mut current.into_iter().map(Ok))?;
        }
        self.reopen_without(files)
    }

    fn compact(&self) -> Result<()> {
        self.replacing_files(|| self.merge_if_due())
    }
}

fn records_have_grown(unmerged: u64, all: u64, disk_is_slow: bool) -> bool {
    let is_large = all >= LEAST_RECORD_BYTES_TO_MERGE;
    (is_large && unmerged >= all / 2) || (disk_is_slow && !is_large && unmerged >= all / 5)
}
