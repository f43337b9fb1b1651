//! Sending a channel's pages to another store as they lie, and taking them in.
//!
//! A shipment begins and ends with a whole row, so that the next may come from a store whose pages are cut elsewhere.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use channel::ChannelName;
use itertools::Itertools;
use quorum::{Place, Shipment};

use super::{
    HistoryTable,
    mover::{Mover, Remainder},
    page::{self, Address, Draft, PAGE, Piece},
};
use crate::{
    Error, Result,
    error::damaged,
    machine::reading::Source,
    medium::{Order, Table},
    parallel, rows,
};

/// Most channels have a short file, whose making and flushing take longer than its bytes do.
const MOVERS: usize = 4;

/// Whole rows in pages, which have yet to be sealed for their place.
pub(super) struct Stretch<B> {
    pub pages: B,
    pub first: Place,
    pub last: Place,
}

fn after((number, seq): Place) -> Place {
    (number, seq + 1)
}

impl HistoryTable {
    pub(super) fn pack_rows(
        &self,
        channel: ChannelName,
        wanted: Range<Place>,
        bytes: usize,
    ) -> Result<Shipment> {
        let mut shipment = Shipment { channel, from: wanted.start, end: wanted.start, pages: Vec::new() };
        if let Some((stretch, is_last)) = self.stretch(channel, &wanted, bytes)? {
            self.repack(&mut shipment, stretch.first, usize::MAX)?;
            match shipment.pages.is_empty() {
                true => shipment.pages = stretch.pages,
                false => shipment.pages.extend(stretch.pages),
            }
            shipment.end = after(stretch.last);
            if !is_last {
                return Ok(shipment);
            }
        }
        self.repack(&mut shipment, wanted.end, bytes)?;
        Ok(shipment)
    }

    /// The first wanted pages among whose rows no others belong, and whether no more such pages follow.
    fn stretch(
        &self,
        channel: ChannelName,
        wanted: &Range<Place>,
        bytes: usize,
    ) -> Result<Option<(Stretch<Vec<u8>>, bool)>> {
        // Before the archive, which is the way that rows move.
        let mut end = wanted.end;
        for mut table in
            self.tables(&rows::key(channel, wanted.start), &rows::key(channel, end), Order::Ascending)
        {
            end = table.next().transpose()?.map_or(end, |(place, _)| place.min(end));
        }
        let mut readers = self.archive.readers(channel, wanted.start..=end, Order::Ascending);
        readers.sort_by_key(|reader| reader.run().first);
        let end = readers.get(1).map_or(end, |next| next.run().first.min(end));
        let Some(reader) = readers.first_mut() else { return Ok(None) };
        reader.seek()?;
        let (file, left) = (reader.run().file, reader.run().pages.clone());
        let read = left.start..left.end.min(left.start + bytes.div_ceil(PAGE) as u64);
        let (mut pages, _) =
            self.archive.read((channel, file), read.clone(), Source::Cache, &mut |_| Ok(()))?;
        // A bad page is left for the ordinary reader to meet and note.
        let is_sound = |(page, bytes): &(u64, &[u8])| Address { channel, file, page: *page }.holds(bytes);
        let sound: Vec<_> =
            read.clone().zip(pages.chunks(PAGE)).take_while(is_sound).map(|(_, page)| page).collect();

        let start =
            |page: &[u8]| edge(page, <[_]>::first).filter(|piece| piece.starts_row).map(|piece| piece.place);
        let finish =
            |page: &[u8]| edge(page, <[_]>::last).filter(|piece| piece.ends_row).map(|piece| piece.place);
        let mut numbered = sound.iter().enumerate();
        let first = numbered
            .clone()
            .find_map(|(at, page)| Some((at, start(page).filter(|place| *place >= wanted.start)?)));
        let last = numbered.rfind(|(_, page)| finish(page).is_some_and(|place| place < end));
        let last = last.and_then(|(at, page)| Some((at, finish(page)?)));
        let Some(((from, first), (through, last))) =
            first.zip(last).filter(|(first, last)| first.0 <= last.0)
        else {
            return Ok(None);
        };
        pages.truncate((through + 1) * PAGE);
        pages.drain(..from * PAGE);
        Ok(Some((Stretch { pages, first, last }, read.end == left.end)))
    }

    /// Adds the rows before `end` one by one, until the shipment has that many bytes.
    fn repack(&self, shipment: &mut Shipment, end: Place, bytes: usize) -> Result<()> {
        let Shipment { channel, end: next, pages, .. } = shipment;
        if *next >= end {
            return Ok(());
        }
        let unsealed = Address { channel: *channel, file: 0, page: 0 };
        let (mut draft, keys) = (Draft::default(), [*next, end].map(|place| rows::key(*channel, place)));
        *next = end;
        self.scan(&keys[0], &keys[1], Order::Ascending, &mut |key, row| {
            let Some((_, place)) = rows::parse_key(key).filter(|(_, place)| *place < end) else {
                return Ok(false);
            };
            if pages.len() >= bytes {
                *next = place;
                return Ok(false);
            }
            let mut done = 0;
            while let Some(more) = draft.add(place, row, done) {
                pages.extend(std::mem::take(&mut draft).seal(unsealed));
                done = more;
            }
            Ok(true)
        })?;
        if !draft.is_empty() {
            pages.extend(draft.seal(unsealed));
        }
        Ok(())
    }

    /// Returns the generation of the first catalog that lists them.
    pub(super) fn adopt_rows(&self, shipments: &[Shipment]) -> Result<u64> {
        let _turn = self.moving.turn.lock();
        // A new catalog would hide that the last is lost, or that an earlier release's table has the head.
        if self.has_lost_part.load(Relaxed) || self.is_taking_over() {
            return damaged("the history is not ready for shipments");
        }
        self.archive.create_folder()?;
        let mut shares = [const { Vec::new() }; MOVERS];
        let channels = shipments.chunk_by(|one, next| one.channel == next.channel);
        channels.zip((0..MOVERS).cycle()).for_each(|(shipments, share)| shares[share].extend(shipments));
        let written = parallel::map(MOVERS, &shares, |share| {
            Ok(self.with_mover(Remainder::Padded, |mover| {
                mover.hurry();
                share.iter().try_for_each(|shipment| unload(mover, shipment))?;
                mover.hand_over()
            }))
        })?;
        self.with_mover(Remainder::Padded, |mover| {
            let (added, failures): (Vec<_>, Vec<_>) = written.into_iter().partition_result();
            added.into_iter().for_each(|added| mover.take_over(added));
            // One that must stop the store goes before a full disk.
            failures.into_iter().max_by_key(Error::is_fatal).map_or_else(|| mover.publish(|_| {}), Err)
        })?;
        Ok(self.archive.catalog().generation)
    }

    /// The log holds states whose rows only this catalog and later ones list.
    pub(super) fn expect_catalog(&self, generation: u64) {
        let mut named = self.committing.lock();
        *named = generation.max(*named);
        if self.archive.catalog().generation < generation && !self.has_lost_part.swap(true, Relaxed) {
            self.parts_found_bad.fetch_add(1, Relaxed);
        }
    }
}

fn edge(page: &[u8], which: fn(&[Piece]) -> Option<&Piece>) -> Option<Piece> {
    which(&page::pieces(page)?).cloned()
}

fn unload(mover: &mut Mover<'_>, Shipment { channel, from, end, pages }: &Shipment) -> Result<()> {
    let (whole, []) = pages.as_chunks::<PAGE>() else { return damaged("a shipment is not of whole pages") };
    let Some((first, last)) = whole.first().zip(whole.last()) else { return Ok(()) };
    let first = edge(first, <[_]>::first).filter(|piece| piece.starts_row && piece.place >= *from);
    let last = edge(last, <[_]>::last).filter(|piece| piece.ends_row && piece.place < *end);
    let Some((first, last)) = first.zip(last) else {
        return damaged("a shipment has other rows than it says");
    };
    if mover.push_pages(*channel, Stretch { pages: whole, first: first.place, last: last.place })? {
        return Ok(());
    }
    // After a restart some of these rows are here already.
    let mut row = Vec::new();
    for page in whole {
        let Some(pieces) = page::pieces(page) else { return damaged("a shipment has a malformed page") };
        for Piece { place, htlcs, ends_row, .. } in pieces {
            row.extend(htlcs);
            if ends_row {
                mover.push(&rows::key(*channel, place), &row)?;
                row.clear();
            }
        }
    }
    Ok(())
}
