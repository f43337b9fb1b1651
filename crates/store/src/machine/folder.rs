//! The data folder's files.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, IFlags, fallocate, fstatvfs, ioctl_getflags, ioctl_setflags},
    io::Errno,
};

use super::{
    FolderLock, create_folder, create_whole,
    history::{HistoryTable, ON_THE_WAY, YOUNG as HISTORY},
    lock_folder,
    lsm::LsmTable,
    pace::Pace,
    read_only::is_read_only,
    reading::{BLOCK, Reading, Source, may_be_bad_sector},
    root::Root,
    sync_folder, value_files,
};
use crate::{
    Error, Result,
    error::{Doing, shown},
    medium::{Disk, Pacer, Patience, Sectors, Space, Table, TableKind},
    sealed::unseal,
};

const IDENTITY: &str = "identity";
/// The log cannot be read without the salt, so one bad sector must not take it.
const IDENTITY_COPY: &str = "log/identity";
const HEADROOM: &str = "log/headroom";
const LOG: &str = "log";
const RECORDS: &str = "records";

/// A file this far past the number of segments is somebody else's, and no sign that the others are missing.
const MOST_MISSING_SEGMENTS: u32 = 64;

pub(crate) struct Folder {
    lock: FolderLock,
    root: Arc<Root>,
    records_root: Arc<Root>,
    /// Pinned.
    path: PathBuf,
    identity: Mutex<Option<Vec<u8>>>,
    /// Held while a reserve file is renamed.
    reserve: Mutex<()>,
    /// The segment last written, kept open.
    writing: Mutex<Option<(u32, File)>>,
    pace: Pace,
    opened: Instant,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_beside(path, None)
    }

    /// With a folder in memory, it opens on a read-only file system too.
    pub fn open_beside(path: &Path, memory: Option<&Path>) -> Result<Self> {
        super::require_stores_user(path)?;
        create_folder(path)?;
        super::private::make_private(path)?;
        Self::lock(path, memory.filter(|_| is_read_only(path)).map(|memory| memory.join("tables")))
    }

    /// As on a read-only file system, whoever owns it. The engine works in `scratch`.
    pub fn open_to_read(path: &Path, scratch: &Path) -> Result<Self> {
        Self::lock(path, Some(scratch.to_owned()))
    }

    /// The records stay as they are, since a failed read may pass. The history keeps such files by itself.
    pub fn open_to_salvage(path: &Path, scratch: &Path) -> Result<Self> {
        let folder = Self::open(path)?;
        Ok(Self {
            records_root: Arc::new(Root::new(&folder.lock.0, path, Some(scratch.to_owned()))?),
            ..folder
        })
    }

    fn lock(path: &Path, stand_in: Option<PathBuf>) -> Result<Self> {
        let lock = lock_folder(path)?;
        let root = Arc::new(Root::new(&lock.0, path, stand_in)?);
        Ok(Self {
            lock,
            identity: Mutex::default(),
            reserve: Mutex::default(),
            path: root.pinned(""),
            records_root: root.clone(),
            root,
            writing: Mutex::new(None),
            pace: Pace::default(),
            opened: Instant::now(),
        })
    }

    fn segment_path(&self, segment: u32) -> PathBuf {
        self.root.pinned(segment_name(segment))
    }

    /// `None` if the file is missing, unreadable or fails its checksum.
    fn read_sealed(&self, name: &str, source: Source, patience: Patience) -> Result<Option<Vec<u8>>> {
        let found = Reading::new(&self.root, &self.root.named(name), source, patience).whole()?;
        self.root.check_in_place()?;
        Ok(found.filter(|bytes| unseal(bytes).is_some()))
    }

    fn sectors_of(
        &self,
        segment: u32,
        wanted: Range<usize>,
        (source, patience): (Source, Patience),
        pace: &mut Pacer<'_>,
    ) -> Result<Sectors> {
        let path = self.root.named(segment_name(segment));
        let found = Reading::new(&self.root, &path, source, patience).sectors(wanted, pace)?;
        self.root.check_in_place().map(|()| found.unwrap_or_default())
    }

    /// To write part of a block the kernel reads the rest, and fails on a bad sector. A whole block needs no read,
    /// and writing it makes the disk replace the sector. Nothing after the end of a write is ever needed.
    fn as_whole_blocks(&self, segment: u32, offset: usize, bytes: &[u8]) -> Result<(u64, Vec<u8>)> {
        let start = offset / BLOCK * BLOCK;
        let mut before = self.read_segment(segment, start..offset, Patience::Long)?.bytes;
        before.resize(offset, 0);
        let mut blocks = [&before[start..], bytes].concat();
        blocks.resize(blocks.len().next_multiple_of(BLOCK), 0);
        Ok((start as u64, blocks))
    }

    /// Its new files are overwritten in place on btrfs too, so the reserve is of use there. Other file systems
    /// do that anyway, or have no way to.
    fn log_folder(&self) -> Result<PathBuf> {
        let log = self.path.join(LOG);
        create_folder(&log)?;
        let folder = File::open(&log).reading(&log)?;
        _ = ioctl_getflags(&folder).and_then(|flags| ioctl_setflags(&folder, flags | IFlags::NOCOW));
        Ok(log)
    }

    fn move_aside(&self, names: &[impl AsRef<Path>]) -> Result<()> {
        let mut unused = (1..).map(|n| self.path.join(format!("damaged-{n}"))).filter(|path| !path.exists());
        let aside = unused.next().expect("the range has no end");
        for name in names {
            let (path, target) = (self.path.join(name), aside.join(name));
            if path.try_exists().doing("inspect", &path)? {
                create_folder(target.parent().expect("it lies in a folder"))?;
                fs::rename(&path, &target).doing("set aside", &path)?;
                sync_folder(path.parent().expect("it lay in a folder"))?;
                tracing::warn!("moved {} into {}", shown(&path).display(), shown(&aside).display());
            }
        }
        Ok(())
    }

    fn free_in_log(&self, file: &Path) -> bool {
        // Some file systems give the blocks out again only after a flush.
        fs::remove_file(file).is_ok() && sync_folder(&self.path.join(LOG)).is_ok()
    }

    fn reserve_path(&self, number: u32) -> PathBuf {
        self.path.join(LOG).join(format!("reserve-{number}"))
    }

    fn reserves(&self) -> u32 {
        (0..).take_while(|number| self.reserve_path(*number).exists()).count() as u32
    }

    fn allocate(&self, file: &mut File, len: u64) -> io::Result<()> {
        match fallocate(&*file, FallocateFlags::empty(), 0, len) {
            Err(Errno::OPNOTSUPP) => self.write_zeros(file, len),
            allocated => Ok(allocated?),
        }
    }

    /// Real zeros, not fallocate: the first write to an unwritten extent would have metadata to flush.
    fn write_zeros(&self, file: &mut File, len: u64) -> io::Result<()> {
        let mut left = len as usize;
        while left > 0 {
            let zeros = vec![0; self.pace.chunk().min(left)];
            file.write_all(&zeros)?;
            self.pace.flush(|| file.sync_data())?;
            left -= zeros.len();
        }
        Ok(())
    }
}

fn overwrite_if_present(path: &Path, bytes: &[u8]) -> io::Result<()> {
    match OpenOptions::new().write(true).open(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        file => file.and_then(|file| file.write_all_at(bytes, 0).and_then(|()| file.sync_data())),
    }
}

pub fn holds_a_store(data: &Path) -> bool {
    [IDENTITY, IDENTITY_COPY].iter().any(|name| data.join(name).exists())
}

fn segment_name(segment: u32) -> String {
    format!("{LOG}/{segment:06}")
}

impl Disk for Folder {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        self.root.settle(&self.path)?;
        // The copy too is written after all else, and set aside before it.
        let exists = |name| self.path.join(name).try_exists().reading(&self.path);
        if !exists(IDENTITY)? && !exists(IDENTITY_COPY)? {
            return Ok(None);
        }
        let tries = [Patience::Brief, Patience::Long].map(|how| [(IDENTITY, how), (IDENTITY_COPY, how)]);
        let read = |(name, patience)| self.read_sealed(name, Source::Cache, patience).transpose();
        let found = tries.into_iter().flatten().find_map(read).transpose()?;
        self.identity.lock().clone_from(&found);
        Ok(Some(found.unwrap_or_default()))
    }

    fn write_identity(&self, bytes: &[u8]) -> Result<()> {
        sync_folder(&self.path)?;
        sync_folder(&self.path.join(".."))?;
        self.log_folder()?;
        let mut identity = self.identity.lock();
        for name in [IDENTITY_COPY, IDENTITY] {
            let path = self.path.join(name);
            match create_whole(&path, |file| file.write_all(bytes)) {
                // An upgrade must start on a full disk too. It lies in one sector, and the other copy is whole meanwhile.
                Err(error) if error.is_no_room() && identity.as_ref().map(Vec::len) == Some(bytes.len()) => {
                    overwrite_if_present(&path, bytes).doing("write", &path)?
                }
                created => drop(created?),
            }
        }
        *identity = Some(bytes.to_vec());
        Ok(())
    }

    fn restore_identity(&self) -> Result<bool> {
        let identity = self.identity.lock();
        let Some(expected) = &*identity else { return Ok(false) };
        let mut was_damaged = false;
        for name in [IDENTITY, IDENTITY_COPY] {
            match self.read_sealed(name, Source::Medium, Patience::Brief)? {
                Some(found) if found == *expected => continue,
                // Another store's files are not damage, and must not be written over.
                Some(_) if name == IDENTITY => return Err(Error::Replaced(self.root.named(""))),
                _ => create_whole(&self.path.join(name), |file| file.write_all(expected))?,
            };
            was_damaged = true;
        }
        Ok(was_damaged)
    }

    fn set_aside(&self) -> Result<()> {
        (*self.writing.lock(), *self.identity.lock()) = (None, None);
        self.move_aside(&[IDENTITY, LOG, RECORDS, HISTORY, ON_THE_WAY, value_files::FOLDER])
    }

    fn segment_count(&self) -> Result<u32> {
        let log = self.log_folder()?;
        self.root.settle(&log)?;
        let mut segments = Vec::new();
        for entry in fs::read_dir(&log).reading(&log)? {
            let path = entry.reading(&log)?.path();
            let number = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            segments.extend(number.filter(|number| path == self.segment_path(*number) && !path.is_dir()));
        }
        let limit = segments.len() as u32 + MOST_MISSING_SEGMENTS;
        Ok(segments.into_iter().filter(|segment| *segment < limit).max().map_or(0, |last| last + 1))
    }

    fn read_segment(&self, segment: u32, wanted: Range<usize>, patience: Patience) -> Result<Sectors> {
        self.sectors_of(segment, wanted, (Source::Cache, patience), &mut |_| Ok(()))
    }

    fn create_segment(&self, segment: u32, len: u64) -> Result<()> {
        self.log_folder()?;
        create_whole(&self.segment_path(segment), |file| self.write_zeros(file, len))?;
        // If this replaces a file that was deleted, the log must stop writing to that one.
        *self.writing.lock() = None;
        Ok(())
    }

    fn reread_segment(&self, segment: u32, wanted: Range<usize>, pace: &mut Pacer<'_>) -> Result<Sectors> {
        self.sectors_of(segment, wanted, (Source::Medium, Patience::Brief), pace)
    }

    fn has_segment(&self, segment: u32) -> Result<bool> {
        self.segment_path(segment).try_exists().reading(&self.path)
    }

    fn reserve_count(&self) -> Result<u32> {
        Ok(self.reserves())
    }

    fn add_reserve(&self, len: u64, prewritten: bool) -> Result<()> {
        let next = self.path.join(LOG).join("reserve-next");
        create_whole(
            &next,
            |file| if prewritten { self.write_zeros(file, len) } else { self.allocate(file, len) },
        )?;
        let _turn = self.reserve.lock();
        fs::rename(&next, self.reserve_path(self.reserves())).doing("rename", &next)
    }

    fn draw_reserve(&self, segment: u32) -> Result<bool> {
        let turn = self.reserve.lock();
        let Some(last) = self.reserves().checked_sub(1).map(|last| self.reserve_path(last)) else {
            return Ok(false);
        };
        fs::rename(&last, self.segment_path(segment)).doing("rename", &last)?;
        drop(turn);
        sync_folder(&self.path.join(LOG)).map(|()| true)
    }

    fn keep_headroom(&self, len: u64) -> Result<()> {
        let path = self.path.join(HEADROOM);
        if path.exists() { Ok(()) } else { create_whole(&path, |file| self.allocate(file, len)).map(drop) }
    }

    fn free_headroom(&self) -> bool {
        self.free_in_log(&self.path.join(HEADROOM))
    }

    fn free_reserve(&self) -> bool {
        let _turn = self.reserve.lock();
        self.reserves().checked_sub(1).is_some_and(|last| self.free_in_log(&self.reserve_path(last)))
    }

    fn check_room(&self, bytes: u64) -> Result<()> {
        let path = self.path.join("room");
        // One real write too, since a quota does not show as free space.
        create_whole(&path, |file| match self.space().is_ok_and(|space| space.available < bytes) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => file.write_all(&[0; 8192]),
        })?;
        fs::remove_file(&path).doing("remove", &path)
    }

    fn space(&self) -> Result<Space> {
        self.root.check_in_place()?;
        let found = fstatvfs(&self.lock.0).doing("inspect", &self.path)?;
        Ok(Space { available: found.f_bavail * found.f_frsize, total: found.f_blocks * found.f_frsize })
    }

    fn write_segment(&self, segment: u32, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut writing = self.writing.lock();
        let file = match &mut *writing {
            Some((open, file)) if *open == segment => file,
            other => {
                let path = self.segment_path(segment);
                &other.insert((segment, OpenOptions::new().write(true).open(&path).doing("open", &path)?)).1
            }
        };
        let start = Instant::now();
        let written = match file.write_all_at(bytes, offset) {
            Err(cause) if may_be_bad_sector(&cause) => {
                let (offset, blocks) = self.as_whole_blocks(segment, offset as usize, bytes)?;
                file.write_all_at(&blocks, offset)
            }
            written => written,
        };
        let flushed = written.and_then(|()| file.sync_data());
        self.pace.log_flushed(start.elapsed());
        flushed.doing("flush the log in", &self.path)?;
        // An answer follows, and the next start would not find this write.
        self.root.check_in_place()
    }

    fn open_table(&self, kind: TableKind) -> Result<Arc<dyn Table>> {
        let (root, pace) = (&self.root, &self.pace);
        Ok(match kind {
            TableKind::Records => {
                Arc::new(LsmTable::open(self.records_root.clone(), RECORDS, kind, pace.clone())?)
            }
            TableKind::History => Arc::new(HistoryTable::open(root, pace, |parts| self.move_aside(parts))?),
        })
    }

    fn value_files(&self) -> Result<Vec<(u64, u64)>> {
        value_files::list(&self.root)
    }

    fn write_value_file(&self, file: u64, values: &[&[u8]]) -> Result<()> {
        value_files::write(&self.root, &self.pace, file, values)
    }

    fn read_value_file(
        &self,
        file: u64,
        wanted: Range<usize>,
        pace: Option<&mut Pacer<'_>>,
    ) -> Result<(Vec<u8>, bool)> {
        value_files::read(&self.root, file, wanted, pace)
    }

    fn remove_value_file(&self, file: u64) -> Result<()> {
        value_files::remove(&self.root, &self.pace, file)
    }

    fn is_read_only(&self) -> bool {
        self.root.stand_in.is_some()
    }

    fn require_writable(&self) -> Result<()> {
        match self.root.stand_in {
            None => Ok(()),
            Some(_) if is_read_only(&self.path) => Err(Error::ReadOnly),
            Some(_) => Err(Error::Stopped("its disk was read-only, and needs a new start".to_owned())),
        }
    }

    fn threads(&self) -> usize {
        super::threads()
    }

    fn open_for(&self) -> Duration {
        self.opened.elapsed()
    }

    fn is_slow(&self) -> bool {
        self.pace.disk_is_slow()
    }

    fn hurry(&self, hurry: bool) {
        self.pace.set_hurry(hurry);
    }
}
