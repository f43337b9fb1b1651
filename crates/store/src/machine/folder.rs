//! The data folder's files.

use std::{
    fs::{self, File, OpenOptions},
    io::{Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    FolderLock, create_folder, lock_folder, lsm::LsmTable, pace::Pace, read_if_present, sync_folder,
};
use crate::{
    Result,
    error::{Doing, damaged},
    medium::{Disk, Table, TableKind},
};

const IDENTITY: &str = "identity";
const LOG: &str = "log";
const RECORDS: &str = "records";
const HISTORY: &str = "history";

pub(crate) struct Folder {
    _lock: FolderLock,
    path: PathBuf,
    /// The segment last written, kept open.
    writing: Mutex<Option<(u32, File)>>,
    pace: Pace,
    opened: Instant,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        create_folder(path)?;
        Ok(Self {
            _lock: lock_folder(path)?,
            path: path.to_owned(),
            writing: Mutex::new(None),
            pace: Pace::default(),
            opened: Instant::now(),
        })
    }

    fn segment_path(&self, segment: u32) -> PathBuf {
        self.path.join(LOG).join(format!("{segment:06}"))
    }

    /// Fills a file under another name first, so that `path` is never seen half made.
    fn create_whole(&self, path: &Path, fill: impl FnOnce(&mut File) -> std::io::Result<()>) -> Result<()> {
        let draft = path.with_extension("new");
        let mut file = File::create(&draft).doing("create", &draft)?;
        fill(&mut file).and_then(|()| file.sync_all()).doing("write", &draft)?;
        fs::rename(&draft, path).doing("rename", &draft)?;
        sync_folder(path.parent().expect("it lies in the data folder"))
    }
}

impl Disk for Folder {
    fn read_identity(&self) -> Result<Option<Vec<u8>>> {
        // Whatever the last process renamed is durable before this one relies on it.
        sync_folder(&self.path)?;
        read_if_present(&self.path.join(IDENTITY))
    }

    fn write_identity(&self, bytes: &[u8]) -> Result<()> {
        sync_folder(&self.path)?;
        sync_folder(&self.path.join(".."))?;
        self.create_whole(&self.path.join(IDENTITY), |file| file.write_all(bytes))
    }

    fn set_aside(&self) -> Result<()> {
        *self.writing.lock() = None;
        let mut unused = (1..).map(|n| self.path.join(format!("damaged-{n}"))).filter(|path| !path.exists());
        let aside = unused.next().expect("the range has no end");
        for name in [IDENTITY, LOG, RECORDS, HISTORY] {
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
        // Real zeros, not fallocate: the first write to an unwritten extent would have metadata to flush.
        self.create_whole(&self.segment_path(segment), |file| {
            let mut left = len as usize;
            while left > 0 {
                let zeros = vec![0; self.pace.chunk().min(left)];
                file.write_all(&zeros)?;
                self.pace.flush(|| file.sync_data())?;
                left -= zeros.len();
            }
            Ok(())
        })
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
        Ok(Arc::new(LsmTable::open(&self.path.join(name), kind, self.pace.clone())?))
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
