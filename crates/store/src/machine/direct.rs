//! Reading a file as the disk holds it. The page cache would hide damage until the next reboot.

use std::{
    fs::{File, OpenOptions},
    io::{self, ErrorKind, Read},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use rustix::{fs::OFlags, io::Errno};

use crate::medium::Pacer;

const READ_BYTES: usize = 256 << 10;
/// No disk has a larger sector.
const ALIGNMENT: usize = 4096;

/// A bad sector, or a file that is gone.
pub(super) fn shows_damage(cause: &io::Error) -> bool {
    let is_media_error =
        matches!(Errno::from_io_error(cause), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN));
    is_media_error || cause.kind() == ErrorKind::NotFound
}

pub(super) fn open(path: &Path) -> io::Result<File> {
    match OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        // Such a file system, like tmpfs, has nothing beneath its cache.
        Err(cause) if cause.kind() == ErrorKind::InvalidInput => File::open(path),
        opened => opened,
    }
}

pub(super) fn read(mut file: File, pace: &mut Pacer<'_>, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut buffer = vec![0; READ_BYTES + ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let buffer = &mut buffer[start..start + READ_BYTES];
    loop {
        let len = file.read(buffer)?;
        take(&buffer[..len]);
        pace(len)?;
        // A direct read must start on a sector, so none may follow a short one.
        if len == 0 || len % ALIGNMENT != 0 {
            return Ok(());
        }
    }
}

pub(super) fn read_whole(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    read(open(path)?, &mut |_| Ok(()), |piece| bytes.extend(piece)).map(|()| bytes)
}
