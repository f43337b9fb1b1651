//! Reading the rows of a run. Pages are of one size and ascend, so a row is found by bisection, with no index.

use std::ops::{Range, RangeInclusive};

use channel::ChannelName;
use quorum::Place;

use super::{
    archive::{Archive, FileId, file_name},
    catalog::Run,
    page::{self, Address, PAGE, Piece},
};
use crate::{Result, error::damaged, machine::reading::Source, medium::Order};

/// Reads start small, for a penalty that needs a few rows, and double up to this many pages.
pub(super) const MOST_PAGES_READ: u64 = 64;

pub(super) type Row = (Place, Vec<u8>);

pub(super) struct RunReader<'a> {
    archive: &'a Archive,
    channel: ChannelName,
    /// Its pages are those not yet read.
    run: Run,
    wanted: RangeInclusive<Place>,
    order: Order,
    /// How many pages to read next, or none before the first has been found.
    window: u64,
    /// The next is last. `None` stands for a bad page.
    pieces: Vec<Option<Piece>>,
    /// A row of which more is to come.
    partial: Option<Piece>,
}

impl Archive {
    /// A reader for each run that may hold any of these rows.
    pub fn readers(
        &self,
        channel: ChannelName,
        wanted: RangeInclusive<Place>,
        order: Order,
    ) -> Vec<RunReader<'_>> {
        let reader = |run: &Run| RunReader {
            archive: self,
            channel,
            run: run.clone(),
            wanted: wanted.clone(),
            order,
            window: 0,
            pieces: Vec::new(),
            partial: None,
        };
        let shelf = self.shelf(channel);
        shelf
            .runs
            .iter()
            .filter(|run| run.first <= *wanted.end() && *wanted.start() <= run.last)
            .map(reader)
            .collect()
    }

    /// The pieces of each page, or `None` for a bad one.
    pub fn decode(&self, (channel, file): FileId, pages: Range<u64>) -> Result<Vec<Option<Vec<Piece>>>> {
        let (bytes, _) = self.read((channel, file), pages.clone(), Source::Cache, &mut |_| Ok(()))?;
        let decode = |(page, bytes)| page::decode(Address { channel, file, page }, bytes);
        Ok(pages.zip(bytes.chunks(PAGE)).map(decode).collect())
    }
}

impl RunReader<'_> {
    pub fn run(&self) -> &Run {
        &self.run
    }

    fn decode(&self, pages: Range<u64>) -> Result<Vec<Option<Vec<Piece>>>> {
        self.archive.decode((self.channel, self.run.file), pages)
    }

    /// Leaves out the pages that come before the wanted rows. At a bad page it leaves out less than it might.
    pub fn seek(&mut self) -> Result<()> {
        let (from, through) = (*self.wanted.start(), *self.wanted.end());
        let mut unknown = match self.order {
            Order::Ascending if from <= self.run.first => return Ok(()),
            Order::Descending if through >= self.run.last => return Ok(()),
            _ => self.run.pages.clone(),
        };
        // Most reads are of the newest rows.
        let mut probe = unknown.end - 1;
        while !unknown.is_empty() {
            let page = self.decode(probe..probe + 1)?.remove(0);
            let is_before_border = match self.order {
                Order::Ascending => page.is_some_and(|pieces| pieces.iter().all(|piece| piece.place < from)),
                Order::Descending => page.is_none_or(|pieces| pieces[0].place <= through),
            };
            unknown = if is_before_border { probe + 1..unknown.end } else { unknown.start..probe };
            probe = unknown.start.midpoint(unknown.end);
        }
        match self.order {
            Order::Ascending => self.run.pages.start = unknown.start,
            Order::Descending => self.run.pages.end = unknown.start,
        }
        Ok(())
    }

    fn read_more(&mut self) -> Result<()> {
        if self.window == 0 {
            self.seek()?;
        }
        self.window = (2 * self.window).clamp(2, MOST_PAGES_READ);
        let Range { start, end } = self.run.pages;
        let count = self.window.min(end - start);
        let pages;
        (pages, self.run.pages) = match self.order {
            Order::Ascending => (start..start + count, start + count..end),
            Order::Descending => (end - count..end, start..end - count),
        };
        let decoded = self.decode(pages.clone())?;
        if count == MOST_PAGES_READ && decoded.iter().all(Option::is_none) {
            // The file is most likely gone, and may have had millions of pages.
            self.run.pages = 0..0;
        }
        for (page, pieces) in pages.zip(decoded) {
            match pieces {
                Some(pieces) => self.pieces.extend(pieces.into_iter().map(Some)),
                None => {
                    self.archive.note_bad(Address { channel: self.channel, file: self.run.file, page });
                    self.pieces.push(None);
                }
            }
        }
        if self.order == Order::Ascending {
            self.pieces.reverse();
        }
        Ok(())
    }

    /// A row that lacks a piece is left out. It lies in the gap that the piece's page has left.
    fn assemble(&mut self, piece: Piece) -> Option<Row> {
        let row = match self.partial.take().filter(|partial| partial.place == piece.place) {
            None => piece,
            Some(partial) => {
                let (mut earlier, later) =
                    if self.order == Order::Ascending { (partial, piece) } else { (piece, partial) };
                earlier.htlcs.extend(later.htlcs);
                Piece { ends_row: later.ends_row, ..earlier }
            }
        };
        if row.starts_row && row.ends_row {
            return Some((row.place, row.htlcs));
        }
        self.partial = Some(row);
        None
    }
}

/// It goes on after an error for a bad page, and ends after one for a failed read.
impl Iterator for RunReader<'_> {
    type Item = Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let piece = match self.pieces.pop() {
                Some(Some(piece)) => piece,
                Some(None) => {
                    self.partial = None;
                    let name = file_name(self.channel, self.run.file);
                    return Some(damaged(format!(
                        "a page of {} is missing or fails its checksum",
                        name.display()
                    )));
                }
                None if self.run.pages.is_empty() => return None,
                None => match self.read_more() {
                    Ok(()) => continue,
                    Err(error) => {
                        self.run.pages = 0..0;
                        return Some(Err(error));
                    }
                },
            };
            let is_past = match self.order {
                Order::Ascending => piece.place > *self.wanted.end(),
                Order::Descending => piece.place < *self.wanted.start(),
            };
            if is_past {
                (self.run.pages, self.pieces) = (0..0, Vec::new());
            } else if let Some(row) = self.assemble(piece).filter(|(place, _)| self.wanted.contains(place)) {
                return Some(Ok(row));
            }
        }
    }
}

/// Merges sources that are each in this order, and gives a place once. An error comes as soon as it is met.
pub(super) fn merged(
    sources: impl IntoIterator<Item = impl Iterator<Item = Result<Row>>>,
    order: Order,
) -> impl Iterator<Item = Result<Row>> {
    let is_first = move |one: &Result<Row>, other: &Result<Row>| match (one, other, order) {
        (Ok(one), Ok(other), Order::Ascending) => one.0 < other.0,
        (Ok(one), Ok(other), Order::Descending) => one.0 > other.0,
        _ => one.is_err() && other.is_ok(),
    };
    let mut last = None;
    itertools::kmerge_by(sources, is_first)
        .filter(move |row| !matches!(row, Ok((place, _)) if last.replace(*place) == Some(*place)))
}
