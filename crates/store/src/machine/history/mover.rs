//! Packs rows into pages, and adds those to the channels' files.

use std::{
    fs::{File, OpenOptions},
    iter::Peekable,
    os::unix::fs::FileExt,
    sync::Arc,
};

use channel::ChannelName;
use quorum::Place;
use rustix::fs::{Advice, fadvise};

use super::{
    archive::{Archive, FOLDER, file_name},
    catalog::Run,
    page::{Address, Draft, HTLC_BYTES, PAGE},
    runs::{Row, merged},
    shipping::Stretch,
};
use crate::{
    Result,
    error::{Doing, damaged},
    medium::{Edit, Order},
    rows::{self, LAST},
};

/// Most files get a page or two at a time. A log flush may find this many ahead of it.
const FILES_FLUSHED_TOGETHER: usize = 16;

/// What becomes of a channel's last rows, which do not fill a page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Remainder {
    /// They are handed back to wait for more.
    Kept,
    Padded,
}

/// Takes rows in the order of their keys. Readers see none of its pages before [`Mover::publish`].
pub(super) struct Mover<'a> {
    archive: &'a Archive,
    remainder: Remainder,
    is_hurried: bool,
    filling: Option<Filling<'a>>,
    /// Not yet in the catalog.
    added: Vec<(ChannelName, Run)>,
    unflushed: Vec<File>,
    unflushed_bytes: usize,
    pub kept: Vec<Edit>,
    pub kept_bytes: usize,
}

/// The channel whose rows are coming.
struct Filling<'a> {
    channel: ChannelName,
    /// The archive's rows. Replay, mending and a move that was cut short all bring some again.
    held: Peekable<Box<dyn Iterator<Item = Result<Row>> + 'a>>,
    /// The pages that have been sealed.
    run: Option<Run>,
    unwritten: Vec<u8>,
    draft: Draft,
    /// The rows that end in the draft.
    drafted: Vec<Edit>,
}

impl<'a> Mover<'a> {
    pub fn new(archive: &'a Archive, remainder: Remainder) -> Self {
        let (filling, added, unflushed, kept) = Default::default();
        Self {
            archive,
            remainder,
            is_hurried: false,
            filling,
            added,
            unflushed,
            unflushed_bytes: 0,
            kept,
            kept_bytes: 0,
        }
    }

    /// Flushes twice as much at a time. It pauses after each flush, since other replicas may share the disk.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Adds pages as they are. It adds none, and returns false, if the channel has rows from their first on.
    pub fn push_pages(&mut self, channel: ChannelName, stretch: Stretch<&[[u8; PAGE]]>) -> Result<bool> {
        let archive = self.archive;
        let Some(filling) = self.filling_of(channel, stretch.first)? else { return Ok(true) };
        if archive.shelf(channel).runs.iter().any(|run| run.last >= stretch.first) {
            return Ok(false);
        }
        if !filling.draft.is_empty() {
            filling.seal_page();
        }
        let run = filling.run.get_or_insert_with(|| archive.shelf(channel).room_for(stretch.first));
        if !run.pages.is_empty() && run.last >= stretch.first {
            return damaged("shipments overlap");
        }
        let start = filling.unwritten.len();
        filling.unwritten.extend_from_slice(stretch.pages.as_flattened());
        for page in filling.unwritten[start..].chunks_mut(PAGE) {
            Address { channel, file: run.file, page: run.pages.end }.seal(page);
            run.pages.end += 1;
        }
        run.last = stretch.last;
        self.write().map(|()| true)
    }

    /// `None` for a channel that is pruned.
    fn filling_of(&mut self, channel: ChannelName, from: Place) -> Result<Option<&mut Filling<'a>>> {
        if self.filling.as_ref().is_none_or(|filling| filling.channel != channel) {
            self.end_channel()?;
            self.filling =
                (!self.archive.is_pruned(channel)).then(|| Filling::new(self.archive, channel, from));
        }
        Ok(self.filling.as_mut())
    }

    pub fn push(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        let Some((channel, place)) = rows::parse_key(key).filter(|_| row.len().is_multiple_of(HTLC_BYTES))
        else {
            return damaged("a history row is malformed");
        };
        let (archive, remainder) = (self.archive, self.remainder);
        let Some(filling) = self.filling_of(channel, place)? else { return Ok(()) };

        if filling.holds(place)? {
            return Ok(());
        }
        filling.run.get_or_insert_with(|| archive.shelf(channel).room_for(place));
        let mut done = 0;
        while let Some(more) = filling.draft.add(place, row, done) {
            filling.seal_page();
            done = more;
        }
        if remainder == Remainder::Kept {
            filling.drafted.push((key.to_vec(), Some(row.to_vec())));
        }
        if filling.unwritten.len() >= archive.pace.chunk() { self.write() } else { Ok(()) }
    }

    /// Writes the pages that have been sealed.
    fn write(&mut self) -> Result<()> {
        let Some(Filling { channel, run: Some(run), unwritten, .. }) = &mut self.filling else {
            return Ok(());
        };
        if unwritten.is_empty() {
            return Ok(());
        }
        let path = self.archive.root.pinned(file_name(*channel, run.file));
        self.added.pop_if(|(last, _)| last == channel);
        self.added.push((*channel, run.clone()));
        self.archive.create_folder()?;
        let opened = OpenOptions::new().write(true).create(true).truncate(false).open(&path);
        let (file, offset) =
            (opened.doing("open", &path)?, run.pages.end * PAGE as u64 - unwritten.len() as u64);
        file.write_all_at(unwritten, offset).doing("write", &path)?;
        // This starts the writing, so that the file system can flush a batch of files with one entry in its journal.
        _ = fadvise(&file, offset, None, Advice::DontNeed);
        self.unflushed_bytes += unwritten.len();
        unwritten.clear();
        self.unflushed.push(file);
        let times = if self.is_hurried { 2 } else { 1 };
        let (files, bytes) = (times * FILES_FLUSHED_TOGETHER, times * self.archive.pace.chunk());
        if self.unflushed.len() >= files || self.unflushed_bytes >= bytes { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if self.unflushed.is_empty() {
            return Ok(());
        }
        self.unflushed_bytes = 0;
        let pace = &self.archive.pace;
        let flush = || self.unflushed.drain(..).try_for_each(|file| file.sync_data());
        let flushed = if self.is_hurried { pace.flush_bulk(flush) } else { pace.flush(flush) };
        flushed.doing("flush a file in", &self.archive.root.pinned(FOLDER))
    }

    pub fn channels_written(&self) -> usize {
        self.added.len()
    }

    pub fn end_channel(&mut self) -> Result<()> {
        let Some(filling) = &mut self.filling else { return Ok(()) };
        if self.remainder == Remainder::Kept && filling.draft.starts_with_a_row() {
            self.kept_bytes += filling.drafted.iter().flat_map(|(_, row)| row).map(Vec::len).sum::<usize>();
            self.kept.append(&mut filling.drafted);
        } else if !filling.draft.is_empty() {
            filling.seal_page();
        }
        self.write()?;
        self.filling = None;
        Ok(())
    }

    /// Flushes the new pages, and leaves them for another mover to [publish with its own](Self::take_over).
    pub fn hand_over(&mut self) -> Result<Vec<(ChannelName, Run)>> {
        self.end_channel()?;
        self.flush().map(|()| std::mem::take(&mut self.added))
    }

    pub fn take_over(&mut self, added: Vec<(ChannelName, Run)>) {
        self.added.extend(added);
    }

    /// Lists the new pages in the catalog, with whatever else `unmoved` says there.
    pub fn publish(&mut self, unmoved: impl FnOnce(&mut Option<Vec<u8>>)) -> Result<()> {
        self.end_channel()?;
        self.flush()?;
        // After a failure from here on, either copy of the catalog may list them.
        let added = std::mem::take(&mut self.added);
        if added.is_empty() && self.remainder == Remainder::Kept {
            return Ok(());
        }
        self.archive.edit(|catalog| {
            for (channel, run) in added {
                Arc::make_mut(catalog.shelves.entry(channel).or_default()).add(run);
            }
            unmoved(&mut catalog.unmoved);
        })
    }

    /// After a failure. On a full disk, pages that no catalog lists must not keep the last of the room.
    pub fn take_back(self) {
        for (channel, run) in self.added {
            let file =
                OpenOptions::new().write(true).open(self.archive.root.pinned(file_name(channel, run.file)));
            _ = file.and_then(|file| file.set_len(run.pages.start * PAGE as u64));
        }
    }
}

impl<'a> Filling<'a> {
    fn new(archive: &'a Archive, channel: ChannelName, from: Place) -> Self {
        let held: Box<dyn Iterator<Item = _>> =
            Box::new(merged(archive.readers(channel, from..=LAST, Order::Ascending), Order::Ascending));
        let (run, unwritten, draft, drafted) = Default::default();
        Self { channel, held: held.peekable(), run, unwritten, draft, drafted }
    }

    fn holds(&mut self, place: Place) -> Result<bool> {
        while let Some(row) = self.held.next_if(|row| !matches!(row, Ok((held, _)) if *held > place)) {
            match row {
                Ok((held, _)) if held == place => return Ok(true),
                Err(error) if error.is_fatal() => return Err(error),
                // A row that may be on a bad page is simply written again.
                _ => {}
            }
        }
        Ok(false)
    }

    fn seal_page(&mut self) {
        let (run, draft) =
            (self.run.as_mut().expect("a row has chosen the run"), std::mem::take(&mut self.draft));
        run.last = draft.last();
        self.unwritten.extend(draft.seal(Address {
            channel: self.channel,
            file: run.file,
            page: run.pages.end,
        }));
        run.pages.end += 1;
        self.drafted.clear();
    }
}
