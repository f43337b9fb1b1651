//! Reading a file from a disk that may fail. This is the one place that tells a bad sector from a passing error.
//!
//! A read that fails is tried again, a block at a time. A block is given up only if it fails for as long as the
//! caller's patience lasts, with an error that a bad sector gives, while the rest of the disk can be read. Long
//! patience gives up no block unless another of the same file can be read.

use std::{
    fs::{File, OpenOptions},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::{Duration, Instant},
};

use rustix::{fs::OFlags, io::Errno};

use super::root::Root;
use crate::{
    Result,
    error::Doing,
    medium::{Pacer, Patience, Sectors},
};

/// No disk has a larger sector, and the kernel reads and writes no less.
pub(super) const BLOCK: usize = 4096;
const READ_BYTES: usize = 256 << 10;
pub(super) const ALL: Range<usize> = 0..usize::MAX;

const LEAST_TRIES: u32 = 3;
/// Doubled at each try, up to 640 ms.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// A penalty may be waiting, and a hiccup seldom picks out some blocks of a file for longer.
const PATIENCE_WITH_BLOCKS: Duration = Duration::from_secs(3);
/// If nothing of a file can be read, the fault is more likely on the way to the disk, and more is at stake.
const PATIENCE_WITH_A_FILE: Duration = Duration::from_secs(20);

/// Through the page cache a bad sector is `EIO`. A direct read passes on the device's own status: a medium error
/// (`ENODATA`), a critical target error (`EREMOTEIO`) or a failed protection tag (`EILSEQ`). A file system that
/// fails its own checksum says `EBADMSG` or `EUCLEAN`, and ZFS `EBADE`.
pub(super) fn may_be_bad_sector(cause: &io::Error) -> bool {
    use Errno as E;
    let errors = [E::IO, E::NODATA, E::REMOTEIO, E::ILSEQ, E::BADMSG, E::UCLEAN, E::BADE];
    Errno::from_io_error(cause).is_some_and(|errno| errors.contains(&errno))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Cache,
    /// The page cache would hide damage until the next reboot.
    Medium,
}

fn open(path: &Path, source: Source) -> io::Result<File> {
    let flags = if source == Source::Medium { OFlags::DIRECT } else { OFlags::empty() };
    match OpenOptions::new().read(true).custom_flags(flags.bits() as i32).open(path) {
        // Such a file system has nothing beneath its cache.
        Err(cause) if cause.kind() == ErrorKind::InvalidInput => File::open(path),
        opened => opened,
    }
}

/// Memory for a direct read. It is written to first, because btrfs falls back on the cache for untouched pages.
fn aligned(room: &mut Vec<u8>, len: usize) -> &mut [u8] {
    *room = vec![1; len + BLOCK];
    let start = room.as_ptr().align_offset(BLOCK);
    &mut room[start..start + len]
}

fn block_is_readable(path: &Path, at: u64) -> bool {
    open(path, Source::Medium).and_then(|file| file.read_at(aligned(&mut Vec::new(), BLOCK), at)).is_ok()
}

pub(super) fn first_block_is_readable(path: &Path) -> bool {
    block_is_readable(path, 0)
}

/// Tries the first, the middle and the last.
pub(super) fn some_block_is_readable(path: &Path) -> bool {
    let last = path.metadata().map_or(0, |found| found.len().saturating_sub(1));
    [0, last / 2, last].into_iter().any(|at| block_is_readable(path, at / BLOCK as u64 * BLOCK as u64))
}

/// One read of one file.
pub(super) struct Reading<'a> {
    root: &'a Root,
    path: &'a Path,
    source: Source,
    patience: Patience,
    first_failure: Option<Instant>,
    has_read_any: bool,
}

impl<'a> Reading<'a> {
    pub fn new(root: &'a Root, path: &'a Path, source: Source, patience: Patience) -> Self {
        Self { root, path, source, patience, first_failure: None, has_read_any: false }
    }

    /// `None` if the file is missing.
    pub fn sectors(self, wanted: Range<usize>, pace: &mut Pacer<'_>) -> Result<Option<Sectors>> {
        let mut bytes = Vec::new();
        let unreadable = self.stream(wanted, pace, |at, piece| {
            bytes.resize(at, 0);
            bytes.extend(piece);
        })?;
        Ok(unreadable.map(|unreadable| Sectors { bytes, unreadable }))
    }

    /// `None` if the file is missing, or any of it is unreadable.
    pub fn whole(self) -> Result<Option<Vec<u8>>> {
        let found = self.sectors(ALL, &mut |_| Ok(()))?;
        Ok(found.filter(|found| found.unreadable.is_empty()).map(|found| found.bytes))
    }

    /// Shows `take` each piece with its offset, and returns the ranges where zeros stand for what is unreadable.
    pub fn stream(
        mut self,
        wanted: Range<usize>,
        pace: &mut Pacer<'_>,
        mut take: impl FnMut(usize, &[u8]),
    ) -> Result<Option<Vec<Range<usize>>>> {
        let mut tries = 0;
        let (file, end) = loop {
            match open(self.path, self.source).and_then(|file| Ok((file.metadata()?.len(), file))) {
                Ok((len, file)) => break (file, wanted.end.min(len as usize)),
                Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
                Err(cause) => {
                    if !self.wait_to_retry(&mut tries, cause)? {
                        return Ok(Some(vec![ALL]));
                    }
                }
            }
        };
        let (mut at, mut unreadable, mut room) =
            (wanted.start.min(end) / BLOCK * BLOCK, Vec::new(), Vec::new());
        let buffer = aligned(&mut room, READ_BYTES.min((end - at).next_multiple_of(BLOCK)));
        take(at, &[]);
        while at < end {
            let piece = &mut buffer[..READ_BYTES.min((end - at).next_multiple_of(BLOCK))];
            let len = match file.read_at(piece, at as u64) {
                Ok(0) => break,
                Ok(len) => len,
                Err(_) => self.read_each_block(piece, at, &mut unreadable).map(|()| piece.len())?,
            };
            let len = len.min(end - at);
            self.has_read_any |= unreadable.is_empty();
            take(at, &piece[..len]);
            pace(len).doing("read", self.path)?;
            at += len;
        }
        Ok(Some(unreadable))
    }

    /// Directly, since the cache reads ahead and fails a block's neighbours with it.
    fn read_each_block(
        &mut self,
        piece: &mut [u8],
        at: usize,
        unreadable: &mut Vec<Range<usize>>,
    ) -> Result<()> {
        let (mut failing, mut tries) = (Vec::from_iter((0..piece.len()).step_by(BLOCK)), 0);
        loop {
            let (asked, mut failure) = (failing.len(), None);
            match open(self.path, Source::Medium) {
                Ok(file) => failing.retain(|&start| {
                    let read = file.read_at(&mut piece[start..start + BLOCK], (at + start) as u64);
                    read.map_err(|cause| failure = Some(cause)).is_err()
                }),
                Err(cause) => failure = Some(cause),
            }
            self.has_read_any |= failing.len() < asked;
            let Some(cause) = failure else { return Ok(()) };
            if !self.wait_to_retry(&mut tries, cause)? {
                break;
            }
        }
        for start in failing {
            piece[start..start + BLOCK].fill(0);
            unreadable.push(at + start..at + start + BLOCK);
        }
        Ok(())
    }

    /// False once it is time to give the sector up. An error means that the failure says nothing of the file.
    fn wait_to_retry(&mut self, tries: &mut u32, cause: io::Error) -> Result<bool> {
        *tries += 1;
        let waited = self.first_failure.get_or_insert_with(Instant::now).elapsed();
        if *tries >= LEAST_TRIES {
            if !may_be_bad_sector(&cause) || !self.root.is_readable() {
                return Err(cause).reading(self.path);
            }
            let limit = if self.has_read_any { PATIENCE_WITH_BLOCKS } else { PATIENCE_WITH_A_FILE };
            if self.patience == Patience::Brief || waited >= limit {
                // Reads that went well before the failure began say nothing of how far it reaches.
                if self.patience == Patience::Long && !some_block_is_readable(self.path) {
                    return Err(cause).reading(self.path);
                }
                return Ok(false);
            }
        }
        std::thread::sleep(FIRST_PAUSE * (1 << (*tries - 1).min(6)));
        Ok(true)
    }
}
