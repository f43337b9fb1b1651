//! A data folder whose file system takes no writes. Its store is read as it is, so that the replica can punish.

use std::{
    fs::{self, OpenOptions},
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use super::create_folder;
use crate::{Result, error::Doing};

/// Asked of a file, since ext4 does not show among its mount's flags that an error has stopped its writes.
pub(super) fn is_read_only(data: &Path) -> bool {
    let opened = OpenOptions::new().write(true).open(data.join("identity"));
    opened.is_err_and(|cause| cause.kind() == ErrorKind::ReadOnlyFilesystem)
}

pub(super) fn stand_in_path(table: &Path, within: &Path) -> PathBuf {
    within.join(table.file_name().expect("a table has a name"))
}

/// Opening a table deletes its leftovers, and the files whose index is lost. So the engine gets links to them.
pub(super) fn stand_in_for(table: &Path, within: &Path) -> Result<PathBuf> {
    let stand_in = stand_in_path(table, within);
    _ = fs::remove_dir_all(&stand_in);
    create_folder(&stand_in.join("tables"))?;
    let link = |part| -> io::Result<()> {
        let names = fs::read_dir(table.join(part))?.map(|entry| Ok(Path::new(part).join(entry?.file_name())));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        let mut names = names.iter().filter(|name| *name != Path::new("tables"));
        names.try_for_each(|name| symlink(table.join(name), stand_in.join(name)))
    };
    ["", "tables"].into_iter().try_for_each(link).doing("link to", table).map(|()| stand_in)
}
