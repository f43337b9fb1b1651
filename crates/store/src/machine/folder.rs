//! The data folder's files.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
};

use super::{
    FolderLock, create_folder, create_whole, direct, is_at, lock_folder, lsm::LsmTable, pace::Pace,
    read_if_present, sync_folder,
};
use crate::{
    Error, Result,
    error::{Doing, damaged},
    medium::{Disk, Pacer, Space, Table, TableKind},
    sealed::unseal,
};

const IDENTITY: &str = "identity";
const LOG: &str = "log";
const RECORDS: &str = "records";
const HISTORY: &str = "history";

pub(crate) struct Folder {
    lock: FolderLock,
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
        create_folder(path)?;
        Ok(Self {
            lock: lock_folder(path)?,
            identity: Mutex::default(),
            reserve: Mutex::default(),
            path: path.to_owned(),
            writing: Mutex::new(None),
            pace: Pace::default(),
            opened: Instant::now(),
        })
    }

    fn segment_path(&self, segment: u32) -> PathBuf {
        self.path.join(LOG).join(format!("{segment:06}"))
    }

    fn move_aside(&self, names: &[&str]) -> Result<()> {
        let mut unused = (1..).map(|n| self.path.join(format!("damaged-{n}"))).filter(|path| !path.exists());
        let aside = unused.next().expect("the range has no end");
        for name in names {
            let path = self.path.join(name);
            if path.try_exists().doing("inspect", &path)? {
                create_folder(&aside)?;
                fs::rename(&path, aside.join(name)).doing("set aside", &path)?;
                sync_folder(&self.path)?;
                tracing::warn!("moved {} into {}", path.display(), aside.display());
            }
        }
        Ok(())
    }

    fn reserve_path(&self, number: u32) -> PathBuf {
        self.path.join(LOG).join(format!("reserve-{number}"))
    }

    fn reserves(&self) -> u32 {
        (0..).take_while(|number| self.reserve_path(*number).exists()).count() as u32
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

impl Disk for Folder {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        // Whatever the last process renamed is durable before this one relies on it.
        sync_folder(&self.path)?;
        let found = read_if_present(&self.path.join(IDENTITY))?;
        self.identity.lock().clone_from(&found);
        Ok(found)
    }

    fn write_identity(&self, bytes: &[u8]) -> Result<()> {
        sync_folder(&self.path)?;
        sync_folder(&self.path.join(".."))?;
        let mut identity = self.identity.lock();
        create_whole(&self.path.join(IDENTITY), |file| file.write_all(bytes))?;
        *identity = Some(bytes.to_vec());
        Ok(())
    }

    fn restore_identity(&self) -> Result<bool> {
        let (identity, path) = (self.identity.lock(), self.path.join(IDENTITY));
        let Some(expected) = &*identity else { return Ok(false) };
        let found = match direct::read_whole(&path) {
            Err(cause) if direct::shows_damage(&cause) => Vec::new(),
            read => read.doing("read", &path)?,
        };
        // Another store's files are not damage, and must not be written over.
        if !is_at(&self.lock.0, &self.path) || (found != *expected && unseal(&found).is_some()) {
            return Err(Error::Replaced(self.path.clone()));
        }
        if found != *expected {
            create_whole(&path, |file| file.write_all(expected))?;
        }
        Ok(found != *expected)
    }

    fn set_aside(&self) -> Result<()> {
        (*self.writing.lock(), *self.identity.lock()) = (None, None);
        self.move_aside(&[IDENTITY, LOG, RECORDS, HISTORY])
    }

    fn segment_count(&self) -> Result<u32> {
        let log = self.path.join(LOG);
        create_folder(&log)?;
        sync_folder(&log)?;
        let mut count = 0;
        for entry in fs::read_dir(&log).doing("list", &log)? {
            let name = entry.doing("list", &log)?.file_name();
            count += u32::from(name.to_str().is_some_and(|name| name.parse::<u32>().is_ok()));
        }
        match (0..count).map(|segment| self.segment_path(segment)).find(|path| !path.exists()) {
            Some(path) => damaged(format!("{} is missing", path.display())),
            None => Ok(count),
        }
    }

    fn read_segment(&self, segment: u32, limit: usize) -> Result<Vec<u8>> {
        let path = self.segment_path(segment);
        let read = File::open(&path).and_then(|file| {
            let mut bytes = Vec::with_capacity(limit.min(file.metadata()?.len() as usize));
            file.take(limit as u64).read_to_end(&mut bytes).map(|_| bytes)
        });
        read.doing("read", &path)
    }

    fn create_segment(&self, segment: u32, len: u64) -> Result<()> {
        create_folder(&self.path.join(LOG))?;
        create_whole(&self.segment_path(segment), |file| self.write_zeros(file, len))?;
        // If this replaces a file that was deleted, the log must stop writing to that one.
        *self.writing.lock() = None;
        Ok(())
    }

    fn reread_segment(&self, segment: u32, pace: &mut Pacer<'_>) -> Result<Option<Vec<u8>>> {
        let path = self.segment_path(segment);
        let mut bytes = Vec::with_capacity(path.metadata().map_or(0, |found| found.len() as usize));
        match direct::open(&path).and_then(|file| direct::read(file, pace, |piece| bytes.extend(piece))) {
            Err(cause) if direct::shows_damage(&cause) => Ok(None),
            read => read.map(|()| Some(bytes)).doing("read", &path),
        }
    }

    fn has_segment(&self, segment: u32) -> Result<bool> {
        self.segment_path(segment).try_exists().doing("inspect the log in", &self.path)
    }

    fn reserve_count(&self) -> Result<u32> {
        Ok(self.reserves())
    }

    fn add_reserve(&self, len: u64, prewritten: bool) -> Result<()> {
        let next = self.path.join(LOG).join("reserve-next");
        create_whole(&next, |file| {
            let allocated = (!prewritten).then(|| fallocate(&*file, FallocateFlags::empty(), 0, len));
            match allocated {
                None | Some(Err(Errno::OPNOTSUPP)) => self.write_zeros(file, len),
                Some(allocated) => Ok(allocated?),
            }
        })?;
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
        let flushed = file.write_all_at(bytes, offset).and_then(|()| file.sync_data());
        self.pace.log_flushed(start.elapsed());
        flushed.doing("flush the log in", &self.path)
    }

    fn open_table(&self, kind: TableKind) -> Result<Arc<dyn Table>> {
        let name = match kind {
            TableKind::Records => RECORDS,
            TableKind::History => HISTORY,
        };
        let open = || LsmTable::open(&self.path.join(name), kind, self.pace.clone());
        match open() {
            // An empty history has no head, so all of it counts as a gap.
            Err(Error::Damaged(what)) if kind == TableKind::History => {
                tracing::error!("the history cannot be opened: {what}");
                self.move_aside(&[HISTORY])?;
                Ok(Arc::new(open()?))
            }
            opened => Ok(Arc::new(opened?)),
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
