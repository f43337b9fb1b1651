//! The channels' own files. Their pages are written once and never merged, and a file goes with its channel.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, OpenOptions},
    io::ErrorKind,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use channel::ChannelName;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;

use super::{
    catalog::{COPIES, Catalog, Shelf, write_copy},
    page::{Address, PAGE},
};
use crate::{
    Error, Result,
    error::Doing,
    machine::{
        create_folder,
        pace::Pace,
        reading::{Reading, Source},
        root::Root,
        sync_folder,
    },
    medium::{Pacer, Patience},
    sealed::seal,
};

pub(super) const FOLDER: &str = "history/channels";

/// A channel, and which of its files.
pub(super) type FileId = (ChannelName, u32);

pub(super) struct Archive {
    pub root: Arc<Root>,
    pub pace: Pace,
    catalog: RwLock<Arc<Catalog>>,
    /// Held while the catalog is changed.
    editing: Mutex<()>,
    pruned: RwLock<FxHashSet<ChannelName>>,
    /// The pages of each file that have failed, and how many files have ever had some.
    pub bad_pages: Mutex<(BTreeMap<FileId, BTreeSet<u64>>, u64)>,
}

pub(super) fn file_name(channel: ChannelName, file: u32) -> PathBuf {
    Path::new(FOLDER).join(format!("{channel}-{file}"))
}

/// `None` for a name that the store would not have given.
fn owner_of(name: &str) -> Option<ChannelName> {
    let (channel, file) = name.split_once('-')?;
    let channel = ChannelName::from_shown(channel)?;
    file_name(channel, file.parse().ok()?).ends_with(name).then_some(channel)
}

impl Archive {
    /// It reads nothing but the catalog, so it takes no longer as the files grow.
    pub fn open(root: Arc<Root>, pace: Pace) -> Result<Self> {
        let folder = root.pinned(FOLDER);
        if folder.try_exists().reading(&folder)? {
            root.settle(&folder)?;
        }
        let read = |name| Catalog::read(&root, &Path::new(FOLDER).join(name), Source::Cache, Patience::Long);
        let copies = match COPIES.map(read) {
            // Each has at least the generation that the young table names.
            [Ok(Some(copy)), Err(Error::ReadFailed { .. })]
            | [Err(Error::ReadFailed { .. }), Ok(Some(copy))] => [Some(copy), None],
            [first, second] => [first?, second?],
        };
        let newest = copies.into_iter().flatten().max_by_key(|catalog| catalog.generation);
        let (editing, pruned, bad_pages) = Default::default();
        Ok(Self {
            root,
            pace,
            catalog: RwLock::new(Arc::new(newest.unwrap_or_default())),
            editing,
            pruned,
            bad_pages,
        })
    }

    /// For an archive with no catalog yet, beside an earlier release's table. It writes nothing.
    pub fn begin_with(&self, unmoved: Vec<u8>) {
        Arc::make_mut(&mut self.catalog.write()).unmoved = Some(unmoved);
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub fn shelf(&self, channel: ChannelName) -> Arc<Shelf> {
        self.catalog.read().shelves.get(&channel).cloned().unwrap_or_default()
    }

    pub fn create_folder(&self) -> Result<PathBuf> {
        let folder = self.root.pinned(FOLDER);
        if !folder.try_exists().reading(&folder)? {
            create_folder(&folder)?;
        }
        Ok(folder)
    }

    /// Durable on return, and only then do readers see it. The pages that it adds must have been flushed.
    pub fn edit(&self, edit: impl FnOnce(&mut Catalog)) -> Result<()> {
        let _turn = self.editing.lock();
        let mut catalog = Catalog::clone(&self.catalog());
        edit(&mut catalog);
        catalog.generation += 1;
        let folder = self.create_folder()?;
        // The names of new files, and the folder's own.
        sync_folder(&folder)?;
        sync_folder(&folder.join(".."))?;
        let bytes = seal(&catalog);
        write_copy(&folder.join(COPIES[0]), &bytes, &self.pace)?;
        // The next start would go by that copy, whatever becomes of the other.
        let _replaced = std::mem::replace(&mut *self.catalog.write(), Arc::new(catalog));
        write_copy(&folder.join(COPIES[1]), &bytes, &self.pace)
    }

    /// Writes the catalog again if a copy on the disk is not the one in memory. Says whether it did.
    pub fn restore_catalog(&self) -> Result<bool> {
        let turn = self.editing.lock();
        let (generation, mut is_sound) = (self.catalog().generation, true);
        for name in COPIES.into_iter().filter(|_| generation > 0) {
            let found =
                Catalog::read(&self.root, &Path::new(FOLDER).join(name), Source::Medium, Patience::Brief)?;
            is_sound &= found.is_some_and(|found| found.generation >= generation);
        }
        drop(turn);
        if is_sound { Ok(false) } else { self.edit(|_| {}).map(|()| true) }
    }

    /// The bytes of these pages. What is missing or unreadable is zeros, which pass no checksum. Also returns which
    /// bytes of the file were unreadable.
    pub fn read(
        &self,
        (channel, file): FileId,
        pages: Range<u64>,
        source: Source,
        pace: &mut Pacer<'_>,
    ) -> Result<(Vec<u8>, Vec<Range<usize>>)> {
        let path = self.root.named(file_name(channel, file));
        let wanted = pages.start as usize * PAGE..pages.end as usize * PAGE;
        let mut bytes = Vec::with_capacity(wanted.len());
        // Brief, since a page that cannot be read is never deleted.
        let reading = Reading::new(&self.root, &path, source, Patience::Brief);
        let unreadable = reading.stream(wanted.clone(), pace, |at, piece| {
            bytes.extend(piece.get(wanted.start.saturating_sub(at)..).unwrap_or_default());
        })?;
        self.root.check_in_place()?;
        bytes.resize(wanted.len(), 0);
        Ok((bytes, unreadable.unwrap_or_default()))
    }

    pub fn note_bad(&self, Address { channel, file, page }: Address) {
        // A reader may hold a catalog from before the page was given up.
        let is_listed =
            self.shelf(channel).runs.iter().any(|run| run.file == file && run.pages.contains(&page));
        if is_listed && !self.is_pruned(channel) {
            let (files, found) = &mut *self.bad_pages.lock();
            let pages = files.entry((channel, file)).or_default();
            *found += u64::from(pages.is_empty());
            pages.insert(page);
        }
    }

    pub fn is_pruned(&self, channel: ChannelName) -> bool {
        self.pruned.read().contains(&channel)
    }

    /// Says whether any of them is news.
    pub fn prune(&self, channels: &[ChannelName]) -> bool {
        let mut pruned = self.pruned.write();
        let before = pruned.len();
        pruned.extend(channels);
        pruned.len() > before
    }

    /// Deletes the files of pruned channels, for as long as `may_go_on`.
    pub fn free_pruned(&self, may_go_on: impl Fn() -> bool) -> Result<()> {
        let (folder, pruned) = (self.root.pinned(FOLDER), self.pruned.read().clone());
        // The folder and not the catalog, since a move that was cut short leaves files that no catalog lists.
        let listing = match fs::read_dir(&folder) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
            listing => listing.reading(&folder)?,
        };
        for entry in listing {
            let entry = entry.reading(&folder)?;
            let owner = entry.file_name().to_str().and_then(owner_of);
            if !may_go_on() {
                return Ok(());
            }
            if owner.is_some_and(|channel| pruned.contains(&channel)) && entry.path().is_file() {
                let opened = OpenOptions::new().write(true).open(entry.path());
                fs::remove_file(entry.path()).doing("remove", &entry.path())?;
                // Only the pace is at stake: closing the file frees whatever is left.
                _ = opened.and_then(|file| self.pace.free_in_steps(&file));
            }
        }
        if self.catalog().shelves.keys().any(|channel| pruned.contains(channel)) {
            self.edit(|catalog| catalog.shelves.retain(|channel, _| !pruned.contains(channel)))?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.catalog().shelves.values().flat_map(|shelf| &shelf.files).sum::<u64>() * PAGE as u64
    }
}
