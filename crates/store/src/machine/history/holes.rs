//! Finding the archive's bad pages, and cutting them out of the catalog. No page is moved or written over, so those
//! that could not be read are put back once they can be.

use std::{fs::File, ops::Range, sync::Arc};

use channel::ChannelName;
use rustix::fs::{Advice, fadvise};

use super::{
    archive::{Archive, FileId, file_name},
    catalog::Run,
    page::{Address, PAGE},
    runs::MOST_PAGES_READ,
};
use crate::{
    Result,
    machine::{reading::Source, unread},
    medium::{Keys, Pacer, Part, Salvage, Unread},
    rows,
};

/// A pass of the scrub takes this much of the archive, and the next goes on from there. So the log and the records
/// are verified every few minutes, however old the store is.
const PAGES_SCRUBBED_IN_A_PASS: u64 = (1 << 30) / PAGE as u64;

/// What a salvage has found of one file.
#[derive(Default)]
pub(super) struct Holes {
    /// Each with the last row before it and the first after it, which may have had pieces in it, and with
    /// the bytes whose reads failed.
    lost: Vec<(Run, Vec<Range<u64>>)>,
    examined: Vec<u64>,
}

fn keys_of(channel: ChannelName, hole: &Run) -> Keys {
    rows::key(channel, hole.first)..=rows::key(channel, hole.last)
}

impl Holes {
    pub fn salvage(&self, channel: ChannelName) -> Salvage {
        let mut salvage = Salvage::default();
        for (hole, failed) in &self.lost {
            let (pages, rows) = ((hole.pages.start, hole.pages.end), (hole.first, hole.last));
            let unread = Unread {
                part: Part::Pages { channel, file: hole.file, pages, rows },
                failed: failed.clone(),
            };
            match failed.is_empty() {
                true => salvage.lost.push(keys_of(channel, hole)),
                false => salvage.unread.push((unread, vec![keys_of(channel, hole)])),
            }
        }
        salvage
    }
}

fn hole_of(part: &Part) -> Option<(ChannelName, Run)> {
    let &Part::Pages { channel, file, pages: (start, end), rows: (first, last) } = part else { return None };
    Some((channel, Run { file, pages: start..end, first, last }))
}

impl Archive {
    /// Verifies pages from `next` on, coming round to the first channel after the last, and moves `next` along.
    pub fn scrub(&self, next: &mut Address, pace: &mut Pacer<'_>) -> Result<()> {
        let (start, mut left) = (*next, PAGES_SCRUBBED_IN_A_PASS);
        let channels = {
            let shelves = &self.catalog().shelves;
            Vec::from_iter(
                shelves.range(start.channel..).chain(shelves.range(..start.channel)).map(|(id, _)| *id),
            )
        };
        for channel in channels {
            let mut runs = self.shelf(channel).runs.clone();
            runs.sort_unstable_by_key(|run| (run.file, run.pages.start));
            for Run { file, pages, .. } in runs {
                // Even a direct read of a compressed file goes through the cache.
                _ = File::open(self.root.named(file_name(channel, file)))
                    .map(|file| fadvise(file, 0, None, Advice::DontNeed));
                for page in pages.clone().step_by(MOST_PAGES_READ as usize) {
                    let some = page..pages.end.min(page + MOST_PAGES_READ);
                    let is_done = channel == start.channel && (file, some.end) <= (start.file, start.page);
                    if is_done || self.is_pruned(channel) {
                        continue;
                    }
                    *next = Address { channel, file, page };
                    let Some(then_left) = left.checked_sub(some.end - page) else { return Ok(()) };
                    left = then_left;
                    let (bytes, _) = self.read((channel, file), some.clone(), Source::Medium, pace)?;
                    let pages = some.map(|page| Address { channel, file, page }).zip(bytes.chunks(PAGE));
                    // A salvage looks at the neighbours too, so one of a row of bad pages is enough.
                    let mut was_bad = false;
                    for (address, bytes) in pages {
                        let is_bad = !address.holds(bytes);
                        if is_bad && !was_bad {
                            self.note_bad(address);
                        }
                        was_bad = is_bad;
                    }
                }
            }
        }
        (next.file, next.page) = (0, 0);
        Ok(())
    }

    /// Reads the noted pages of a file again, and finds how far each one's damage reaches.
    pub fn holes(&self, (channel, file): FileId) -> Result<Holes> {
        let examined =
            Vec::from_iter(self.bad_pages.lock().0.get(&(channel, file)).into_iter().flatten().copied());
        let (shelf, mut lost) = (self.shelf(channel), Vec::<(Run, _)>::new());
        for &page in examined.iter().filter(|_| !self.is_pruned(channel)) {
            let run = shelf.runs.iter().find(|run| run.file == file && run.pages.contains(&page));
            let is_known = lost.last().is_some_and(|(hole, _)| hole.pages.contains(&page));
            if let Some(run) = run.filter(|_| !is_known) {
                lost.extend(self.hole_around(channel, run, page)?);
            }
        }
        Ok(Holes { lost, examined })
    }

    fn hole_around(
        &self,
        channel: ChannelName,
        run: &Run,
        page: u64,
    ) -> Result<Option<(Run, Vec<Range<u64>>)>> {
        let mut unreadable = Vec::new();
        // From the medium, where the scrub may have found what the cache still has right.
        let mut read = |pages: Range<u64>| {
            let (bytes, failed) =
                self.read((channel, run.file), pages.clone(), Source::Medium, &mut |_| Ok(()))?;
            unreadable.extend(failed);
            let decode =
                |(page, bytes)| super::page::decode(Address { channel, file: run.file, page }, bytes);
            Result::Ok(Vec::from_iter(pages.zip(bytes.chunks(PAGE)).map(decode)))
        };
        let (mut hole, mut count) = (Run { pages: page..page, ..run.clone() }, 1);
        'later: while hole.pages.end < run.pages.end {
            for found in read(hole.pages.end..run.pages.end.min(hole.pages.end + count))? {
                if let Some(pieces) = found {
                    hole.last = pieces[0].place;
                    break 'later;
                }
                hole.pages.end += 1;
            }
            count = MOST_PAGES_READ.min(2 * count);
        }
        if hole.pages.is_empty() {
            // The cache may be what is wrong.
            _ = File::open(self.root.named(file_name(channel, run.file)))
                .map(|file| fadvise(file, 0, None, Advice::DontNeed));
            return Ok(None);
        }
        'earlier: while hole.pages.start > run.pages.start {
            let from = run.pages.start.max(hole.pages.start.saturating_sub(count));
            for found in read(from..hole.pages.start)?.into_iter().rev() {
                if let Some(piece) = found.and_then(|mut pieces| pieces.pop()) {
                    hole.first = piece.place;
                    break 'earlier;
                }
                hole.pages.start -= 1;
            }
            count = MOST_PAGES_READ.min(2 * count);
        }
        let (start, end, mut failed) =
            (hole.pages.start as usize * PAGE, hole.pages.end as usize * PAGE, Vec::new());
        unreadable.sort_unstable_by_key(|bytes| bytes.start);
        let within = unreadable.into_iter().map(|bytes| bytes.start.max(start)..bytes.end.min(end));
        within.filter(|bytes| !bytes.is_empty()).for_each(|bytes| unread::note_failed(&mut failed, bytes));
        Ok(Some((hole, failed)))
    }

    /// Whether the catalog still knows of these pages. One that was lost or is old lets them be written over.
    fn has_written(&self, channel: ChannelName, hole: &Run) -> bool {
        self.shelf(channel).files.get(hole.file as usize).is_some_and(|pages| *pages >= hole.pages.end)
    }

    /// Pages that are put back are verified by each read, as any others are.
    pub fn reread(&self, Unread { part, failed }: &Unread) -> Result<Option<Salvage>> {
        let Some((channel, hole)) = hole_of(part) else { return Ok(None) };
        if !self.has_written(channel, &hole) {
            return Ok(Some(Salvage { lost: vec![keys_of(channel, &hole)], ..Salvage::default() }));
        }
        Ok(unread::has_come_back(&self.root, &file_name(channel, hole.file), failed)?.then(Salvage::default))
    }

    pub fn put_back(&self, parts: &[Part]) -> Result<()> {
        let holes =
            parts.iter().filter_map(hole_of).filter(|(channel, hole)| self.has_written(*channel, hole));
        let holes = Vec::from_iter(holes);
        if holes.is_empty() {
            return Ok(());
        }
        self.edit(|catalog| {
            for (channel, hole) in holes {
                catalog.shelves.entry(channel).and_modify(|shelf| Arc::make_mut(shelf).put_back(hole));
            }
        })
    }

    /// The gaps that these leave must be durable.
    pub fn give_up(&self, found: &[(FileId, Holes)]) -> Result<()> {
        if found.iter().any(|(_, holes)| !holes.lost.is_empty()) {
            self.edit(|catalog| {
                for ((channel, _), holes) in found {
                    if let Some(shelf) = catalog.shelves.get_mut(channel).map(Arc::make_mut) {
                        holes.lost.iter().for_each(|(hole, _)| shelf.cut_out(hole));
                    }
                }
            })?;
        }
        let noted = &mut self.bad_pages.lock().0;
        for (file, holes) in found {
            noted.entry(*file).or_default().retain(|page| holes.examined.binary_search(page).is_err());
        }
        noted.retain(|_, pages| !pages.is_empty());
        Ok(())
    }
}
