//! The files that hold the bytes of the node's values. Each is written once, and has no structure of its own.

use std::{
    fs::{self, OpenOptions},
    io::{ErrorKind, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use super::{
    create_folder, create_whole,
    pace::Pace,
    reading::{Reading, Source},
    root::Root,
    sync_folder,
};
use crate::{
    Result,
    error::Doing,
    medium::{Pacer, Patience},
};

pub(super) const FOLDER: &str = "values";

fn name_of(file: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("values-{file:09}"))
}

/// `None` for a name that the store would not have given.
fn number_of(name: &str) -> Option<u64> {
    let file = name.strip_prefix("values-")?.parse::<u32>().ok()?.into();
    name_of(file).ends_with(name).then_some(file)
}

pub(super) fn list(root: &Root) -> Result<Vec<(u64, u64)>> {
    let (folder, mut files) = (root.pinned(FOLDER), Vec::new());
    let listing = match fs::read_dir(&folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(files),
        listing => listing.reading(&folder)?,
    };
    for entry in listing {
        let entry = entry.reading(&folder)?;
        if let Some(file) = entry.file_name().to_str().and_then(number_of) {
            let found = entry.metadata().reading(&entry.path())?;
            files.extend(found.is_file().then_some((file, found.len())));
        }
    }
    Ok(files)
}

pub(super) fn write(root: &Root, pace: &Pace, file: u64, values: &[&[u8]]) -> Result<()> {
    create_folder(&root.pinned(FOLDER))?;
    sync_folder(&root.pinned(""))?;
    let written = create_whole(&root.pinned(name_of(file)), |file| {
        let mut chunk = Vec::new();
        for bytes in values {
            chunk.extend_from_slice(bytes);
            if chunk.len() >= pace.bulk_chunk() {
                file.write_all(&chunk)?;
                pace.flush_bulk(|| file.sync_data())?;
                chunk.clear();
            }
        }
        file.write_all(&chunk)
    });
    written.map(drop)
}

pub(super) fn read(
    root: &Root,
    file: u64,
    wanted: Range<usize>,
    pace: Option<&mut Pacer<'_>>,
) -> Result<(Vec<u8>, bool)> {
    let (path, mut bytes) = (root.named(name_of(file)), Vec::with_capacity(wanted.len()));
    let take = |at: usize, piece: &[u8]| {
        bytes.extend(piece.get(wanted.start.saturating_sub(at)..).unwrap_or_default())
    };
    // Giving up costs only a copy from a peer, and the asker has others to turn to.
    let reading = |source| Reading::new(root, &path, source, Patience::Brief);
    let unreadable = match pace {
        Some(pace) => reading(Source::Medium).stream(wanted.clone(), pace, take)?,
        None => reading(Source::Cache).stream(wanted.clone(), &mut |_| Ok(()), take)?,
    };
    root.check_in_place()?;
    bytes.resize(wanted.len(), 0);
    Ok((bytes, unreadable.is_some_and(|ranges| !ranges.is_empty())))
}

pub(super) fn remove(root: &Root, pace: &Pace, file: u64) -> Result<()> {
    let path = root.pinned(name_of(file));
    let opened = OpenOptions::new().write(true).open(&path);
    match fs::remove_file(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
        removed => removed.doing("remove", &path)?,
    }
    // Only the pace is at stake: closing the file frees whatever is left.
    _ = opened.and_then(|file| pace.free_in_steps(&file));
    Ok(())
}
