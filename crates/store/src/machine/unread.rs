//! Sorted files of the history that have left their table with blocks that could not be read, or with its
//! manifest.
//!
//! The error may pass, and no other replica may have those rows. So such a file keeps a name here, by its checksum.

use std::{
    fs::{self, DirEntry},
    io::ErrorKind,
    ops::Range,
    os::unix::fs::DirEntryExt,
    path::{Path, PathBuf},
};

use rand::seq::IndexedRandom;

use super::{
    create_folder,
    reading::{BLOCK, Reading, Source},
    root::Root,
    strays, sync_folder,
};
use crate::{
    Result,
    error::Doing,
    medium::{Part, Patience, Unread},
};

pub(super) const FOLDER: &str = "history/unread";

pub(super) fn name(checksum: u128) -> PathBuf {
    Path::new(FOLDER).join(format!("{checksum:032x}"))
}

fn unless(kinds: &[ErrorKind], result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(|cause| if kinds.contains(&cause.kind()) { Ok(()) } else { Err(cause) })
}

/// Durable on return. A file that is missing is found so when it is read again.
pub(super) fn keep(root: &Root, file: &Path, checksum: u128) -> Result<()> {
    let folder = root.pinned(FOLDER);
    create_folder(&folder)?;
    let linked = fs::hard_link(file, root.pinned(name(checksum)));
    unless(&[ErrorKind::AlreadyExists, ErrorKind::NotFound], linked).doing("keep", file)?;
    sync_folder(&folder)?;
    sync_folder(&folder.join(".."))
}

/// For the files of a table whose manifest is lost, and their checksums with it. An inode names each as well.
pub(super) fn keep_all(root: &Root, files: &Path) -> Result<()> {
    for entry in entries(files)? {
        let is_sorted_file = strays::number(entry.file_name().as_encoded_bytes()).is_some();
        if is_sorted_file && entry.file_type().reading(&entry.path())?.is_file() {
            keep(root, &entry.path(), entry.ino().into())?;
        }
    }
    Ok(())
}

pub(super) fn entries(folder: &Path) -> Result<Vec<DirEntry>> {
    match fs::read_dir(folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listing => listing.and_then(Iterator::collect).reading(folder),
    }
}

pub(super) fn forget(root: &Root, checksum: u128) -> Result<()> {
    let path = root.pinned(name(checksum));
    unless(&[ErrorKind::NotFound], fs::remove_file(&path)).doing("remove", &path)
}

/// Every file that is kept, with nothing known of its blocks.
pub(super) fn all(root: &Root) -> Result<Vec<Unread>> {
    let mut found = Vec::new();
    for entry in entries(&root.pinned(FOLDER))? {
        let path = entry.path();
        let checksum = path.file_name().and_then(|name| u128::from_str_radix(name.to_str()?, 16).ok());
        let own = checksum.filter(|checksum| path.ends_with(name(*checksum)));
        found.extend(own.map(|checksum| Unread { part: Part::File { checksum }, failed: Vec::new() }));
    }
    Ok(found)
}

/// Adds bytes that could not be read to a list of them, which is in order.
pub(super) fn note_failed(failed: &mut Vec<Range<u64>>, bytes: Range<usize>) {
    let (start, end) = (bytes.start as u64, bytes.end as u64);
    match failed.last_mut() {
        Some(last) if last.end == start => last.end = end,
        _ => failed.push(start..end),
    }
}

/// Tries one block of those that failed. A bad sector is slow to fail, so the others wait for another turn.
pub(super) fn has_come_back(root: &Root, file: &Path, failed: &[Range<u64>]) -> Result<bool> {
    let Some(bytes) = failed.choose(&mut rand::rng()) else { return Ok(true) };
    let path = root.named(file);
    let end = bytes.end.min(path.metadata().map_or(0, |found| found.len())).max(bytes.start + 1);
    let at = rand::random_range(bytes.start..end) as usize / BLOCK * BLOCK;
    let reading = Reading::new(root, &path, Source::Medium, Patience::Brief);
    let unreadable = reading.stream(at..at + BLOCK, &mut |_| Ok(()), |_, _| {})?;
    root.check_in_place()?;
    Ok(unreadable.is_none_or(|ranges| ranges.is_empty()))
}
