//! The history of a release before 0.3.0: one merged table, which is read where it lies until it has been moved.

use std::{
    fs,
    io::ErrorKind,
    path::Path,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;

use super::YOUNG;
use crate::{
    Result,
    error::{Doing, damaged},
    machine::{lsm::LsmTable, manifest::Manifest, pace::Pace, root::Root, sync_folder},
    medium::{Patience, TableKind},
};

pub(super) const FOLDER: &str = "history/earlier";
/// A folder cannot be renamed into itself, so it stops here on the way.
pub(in crate::machine) const ON_THE_WAY: &str = "history-earlier";

pub(super) struct Earlier {
    root: Arc<Root>,
    pace: Pace,
    opening: Mutex<()>,
    table: OnceLock<LsmTable>,
}

pub(super) fn exists(path: &Path) -> Result<bool> {
    path.try_exists().reading(path)
}

/// Moves a table that has been merged out of the young one's way. One that has not can serve as the young one.
pub(super) fn make_way(root: &Root) -> Result<()> {
    let (young, stop) = (root.pinned(YOUNG), root.pinned(ON_THE_WAY));
    let is_merged =
        Manifest::read(root, &young, Patience::Long)?.is_some_and(|found| found.has_merged_files());
    if is_merged && !exists(&stop)? {
        fs::rename(&young, &stop).doing("rename", &young)?;
        sync_folder(&root.pinned(""))?;
    }
    // A first start that was killed while it made the young table has left nothing of worth there.
    let holds_rows = |name| match fs::read_dir(young.join(name)) {
        Ok(mut files) => files.next().is_some(),
        Err(cause) => cause.kind() != ErrorKind::NotFound,
    };
    let is_half_made = exists(&stop)? && exists(&young)? && !exists(&young.join("current"))?;
    if is_half_made && !["tables", "channels", "earlier", "unread"].into_iter().any(holds_rows) {
        fs::remove_dir_all(&young).doing("remove", &young)?;
    }
    Ok(())
}

impl Earlier {
    /// The young table's folder must exist by now.
    pub fn new(root: Arc<Root>, pace: Pace) -> Result<Self> {
        let (stop, folder) = (root.pinned(ON_THE_WAY), root.pinned(FOLDER));
        if exists(&stop)? && !exists(&folder)? {
            fs::rename(&stop, &folder).doing("rename", &stop)?;
            sync_folder(&root.pinned(YOUNG))?;
            sync_folder(&root.pinned(""))?;
        }
        Ok(Self { root, pace, opening: Mutex::default(), table: OnceLock::new() })
    }

    pub fn is_there(&self) -> Result<bool> {
        exists(&self.root.pinned(FOLDER).join("current"))
    }

    /// Opening takes longer the more files there are, so a start leaves it to the first who needs them.
    pub fn open(&self) -> Result<&LsmTable> {
        let _turn = self.opening.lock();
        if let Some(table) = self.opened() {
            return Ok(table);
        }
        if !self.is_there()? {
            return damaged(format!("{FOLDER} is missing"));
        }
        let table = LsmTable::open(self.root.clone(), FOLDER, TableKind::History, self.pace.clone())?;
        Ok(self.table.get_or_init(|| table))
    }

    pub fn is_being_opened(&self) -> bool {
        self.table.get().is_none() && self.opening.is_locked()
    }

    pub fn opened(&self) -> Option<&LsmTable> {
        self.table.get()
    }

    /// Once all of it has been moved.
    pub fn remove(&self) -> Result<()> {
        self.open()?.remove()?;
        tracing::info!("the history of the earlier release has been moved");
        Ok(())
    }
}
