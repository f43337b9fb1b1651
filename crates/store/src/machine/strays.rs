//! Files in a table's folders that are not the store's, such as a list of checksums or a copy tool's leftovers.
//!
//! While it opens, the engine refuses some of them and deletes others. It passes over names that start with `._`,
//! so they take such a name for that moment.

use std::{
    ffi::{OsStr, OsString},
    fs,
    io::ErrorKind,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use crate::{Result, error::Doing};

const HIDDEN: &str = "._quorumwatch-hid-";

/// A write that was cut short leaves files that the manifest does not list, but never this far past those it does.
const MOST_UNLISTED_FILES: u64 = 1 << 16;

/// The number that `name` is, if it is written as the store writes it.
pub(super) fn number(name: &[u8]) -> Option<u64> {
    str::from_utf8(name).ok()?.parse().ok().filter(|number: &u64| number.to_string().as_bytes() == name)
}

/// Each name, and whether it is a folder's.
fn entries(folder: &Path) -> Result<Vec<(OsString, bool)>> {
    let listing = match fs::read_dir(folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        listing => listing.reading(folder)?,
    };
    listing
        .map(|entry| entry.map(|entry| (entry.file_name(), entry.path().is_dir())).reading(folder))
        .collect()
}

fn rename(folder: &Path, from: &OsStr, to: &OsStr) -> Result<()> {
    match fs::rename(folder.join(from), folder.join(to)) {
        // Its owner has taken it away.
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        renamed => renamed.doing("rename the stray file", &folder.join(from)),
    }
}

fn hide(folder: &Path, is_in_the_way: impl Fn(&[u8], bool) -> bool) -> Result<()> {
    for (name, is_folder) in entries(folder)? {
        if !name.as_bytes().starts_with(b"._") && is_in_the_way(name.as_bytes(), is_folder) {
            rename(folder, &name, &OsString::from_iter([HIDDEN.as_ref(), &*name]))?;
        }
    }
    Ok(())
}

/// Those that a killed process left hidden come back too.
fn reveal(folder: &Path) -> Result<()> {
    for (name, _) in entries(folder)? {
        let own_name = name.as_bytes().strip_prefix(HIDDEN.as_bytes()).map(OsStr::from_bytes);
        if let Some(own_name) = own_name.filter(|own_name| !folder.join(own_name).exists()) {
            rename(folder, &name, own_name)?;
        }
    }
    Ok(())
}

/// `highest_file` is the highest id that the table's manifest lists.
pub(super) fn while_hidden<T>(
    table: &Path,
    highest_file: u64,
    open: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let files = table.join("tables");
    let is_not_a_sorted_file = |name: &[u8], is_folder: bool| {
        is_folder || number(name).is_none_or(|id| id > highest_file + MOST_UNLISTED_FILES)
    };
    let passes_for_the_engine_s = |name: &[u8], _| {
        name == b"blobs" || name.strip_prefix(b"v").is_some_and(|version| number(version).is_none())
    };
    let hidden = hide(&files, is_not_a_sorted_file).and_then(|()| hide(table, passes_for_the_engine_s));
    let opened = hidden.and_then(|()| open());
    reveal(&files).and(reveal(table)).and(opened)
}
