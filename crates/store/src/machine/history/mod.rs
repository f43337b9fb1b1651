//! The history table, whose costs do not grow with its age.
//!
//! Checkpoints add their rows to a small *young* table. Now and then those that fill a page move to their
//! channel's own file in the *archive*, where they stay until the channel is pruned. A row is listed in its new
//! place before it leaves the old one, so a reader that looks in that same order misses none.

mod archive;
mod catalog;
mod earlier;
mod holes;
mod mover;
mod moving;
mod page;
mod runs;
mod shipping;

use std::{
    collections::BTreeMap,
    io, iter,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use channel::ChannelName;
use parking_lot::Mutex;
use quorum::{Place, Shipment};

pub(super) use self::earlier::ON_THE_WAY;
use self::{
    archive::{Archive, FileId},
    earlier::Earlier,
    holes::Holes,
    moving::Moving,
    page::Address,
    runs::Row,
};
use super::{
    flaws::{Readable, readable_in_copy},
    lsm::{LsmTable, MOST_RUNS, MOST_RUNS_WHILE_DAMAGED, every_key},
    manifest::CURRENT,
    pace::Pace,
    root::Root,
    unread,
};
use crate::{
    Error, Result,
    error::{Doing, damaged},
    medium::{Edit, Flaw, Order, Pacer, Part, Patience, Remains, Salvage, Table, TableKind, Unread, Visitor},
    rows::{self, HEAD},
};

pub(super) const YOUNG: &str = "history";

/// The key of the catalog's generation, which every commit writes beside the head. It exposes an old catalog.
const GENERATION: &[u8] = &[0, 0];

pub(super) struct HistoryTable {
    young: LsmTable,
    archive: Archive,
    earlier: Earlier,
    /// Held while a head is written. The generation that the last one named.
    committing: Mutex<u64>,
    moving: Moving,
    /// The catalog or the earlier release's table is gone.
    has_lost_part: AtomicBool,
    parts_found_bad: AtomicU64,
    /// Salvaged, and not yet discarded.
    holes: Mutex<BTreeMap<FileId, Holes>>,
    scrub_from: Mutex<Address>,
}

fn value_of(table: &LsmTable, key: &[u8]) -> Result<Option<Vec<u8>>> {
    table
        .entries(key, key, Order::Ascending)
        .next()
        .transpose()
        .map(|entry| entry.map(|(_, value)| value.to_vec()))
}

fn unless_damaged<T>(found: Result<Option<T>>) -> Result<Option<T>> {
    if let Err(Error::Damaged(_)) = found { Ok(None) } else { found }
}

/// All that the history's folder holds for the young table, with its manifest first.
fn parts_of_young(root: &Root) -> Result<Vec<PathBuf>> {
    let sound = [archive::FOLDER, earlier::FOLDER, unread::FOLDER].map(Path::new);
    let entries = unread::entries(&root.pinned(YOUNG))?;
    let mut parts = Vec::from_iter(entries.iter().map(|entry| Path::new(YOUNG).join(entry.file_name())));
    parts.retain(|part| !sound.contains(&part.as_path()));
    parts.sort_by_key(|part| !part.ends_with(CURRENT));
    Ok(parts)
}

impl HistoryTable {
    /// `set_aside` moves files and folders out of the store, in the order given.
    pub fn open(
        root: &Arc<Root>,
        pace: &Pace,
        set_aside: impl FnOnce(&[PathBuf]) -> Result<()>,
    ) -> Result<Self> {
        earlier::make_way(root)?;
        let young = match LsmTable::open(root.clone(), YOUNG, TableKind::History, pace.clone()) {
            // An empty table has no head, so all of history counts as a gap.
            Err(Error::Damaged(what)) => {
                tracing::error!("the history cannot be opened: {what}");
                // The table is damaged until the last step, so a start that is cut short does all of this again.
                unread::keep_all(root, &root.pinned(YOUNG).join("tables"))?;
                set_aside(&parts_of_young(root)?)?;
                LsmTable::in_place_of_lost(root.clone(), YOUNG, TableKind::History, pace.clone())?
            }
            opened => opened?,
        };
        let named = unless_damaged(value_of(&young, GENERATION))?;
        let named = named.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes);
        let archive = Archive::open(root.clone(), pace.clone())?;
        let is_catalog_old = archive.catalog().generation < named;
        let table = Self {
            moving: Moving::default(),
            earlier: Earlier::new(root.clone(), pace.clone())?,
            committing: Mutex::new(named),
            has_lost_part: AtomicBool::new(is_catalog_old),
            parts_found_bad: AtomicU64::new(is_catalog_old.into()),
            holes: Mutex::default(),
            // Or a replica that restarts often would never reach the last channels.
            scrub_from: Mutex::new(Address {
                channel: ChannelName::of_first_node(rand::random()),
                file: 0,
                page: 0,
            }),
            young,
            archive,
        };
        if named == 0 && table.archive.catalog().generation == 0 && table.earlier.is_there()? {
            tracing::info!("the history of an earlier release will be moved in the background");
            table.archive.begin_with(rows::key(ChannelName::MIN, rows::FIRST));
        }
        Ok(table)
    }

    /// Whether nothing has been written since an earlier release's table was found. Until then the head is that table's.
    fn is_taking_over(&self) -> bool {
        let catalog = self.archive.catalog();
        catalog.generation == 0 && catalog.unmoved.is_some()
    }

    fn head(&self) -> Result<Option<Vec<u8>>> {
        let is_in_earlier = self.is_taking_over() && self.young.file_ids().is_empty();
        value_of(if is_in_earlier { self.open_earlier()? } else { &self.young }, HEAD)
    }

    fn open_earlier(&self) -> Result<&LsmTable> {
        self.earlier.open().inspect_err(|error| {
            let is_lost = matches!(error, Error::Damaged(_)) && self.archive.catalog().unmoved.is_some();
            if is_lost && !self.has_lost_part.swap(true, Relaxed) {
                self.parts_found_bad.fetch_add(1, Relaxed);
            }
        })
    }

    /// `named` is the locked `committing`.
    fn commit_young(&self, named: &mut u64, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        *named = self.archive.catalog().generation.max(*named);
        let generation = (GENERATION.to_vec(), Some(named.to_le_bytes().to_vec()));
        let mut edits = edits.filter(|edit| !matches!(edit, Ok((key, _)) if key == GENERATION)).peekable();
        let head = edits.next_if(|edit| matches!(edit, Ok((key, _)) if key == HEAD));
        self.young.commit(&mut head.into_iter().chain([Ok(generation)]).chain(edits))?;
        if self.is_taking_over() { self.archive.edit(|_| {}) } else { Ok(()) }
    }

    /// The sources of one channel's rows, taken in the order in which rows move.
    fn sources(
        &self,
        channel: ChannelName,
        (from, through): (Place, Place),
        order: Order,
    ) -> Vec<Box<dyn Iterator<Item = Result<Row>> + '_>> {
        if self.archive.is_pruned(channel) {
            return Vec::new();
        }
        let mut sources = self.tables(&rows::key(channel, from), &rows::key(channel, through), order);
        let runs = self.archive.readers(channel, from..=through, order);
        sources.extend(runs.into_iter().map(|run| Box::new(run) as Box<dyn Iterator<Item = _>>));
        sources
    }

    /// Those that come before the archive.
    fn tables(
        &self,
        first: &[u8],
        last: &[u8],
        order: Order,
    ) -> Vec<Box<dyn Iterator<Item = Result<Row>> + '_>> {
        fn of<'a>(
            table: &'a LsmTable,
            (first, last): (&[u8], &[u8]),
            order: Order,
        ) -> Box<dyn Iterator<Item = Result<Row>> + 'a> {
            Box::new(table.entries(first, last, order).map(|entry| {
                let (key, value) = entry?;
                let row = rows::parse_key(&key).map(|(_, place)| (place, value.to_vec()));
                row.map_or_else(|| damaged("a history row is malformed"), Ok)
            }))
        }

        let mut sources = vec![of(&self.young, (first, last), order)];
        if let Some(unmoved) = self.archive.catalog().unmoved.as_deref().filter(|unmoved| *unmoved <= last) {
            // A copy for a peer can come from another, and would hold up a worker. A penalty, which reads back, waits.
            let opened = match order == Order::Ascending && self.earlier.is_being_opened() {
                true => Err(io::ErrorKind::WouldBlock).reading(Path::new(earlier::FOLDER)),
                false => self.open_earlier(),
            };
            sources.push(match opened {
                Ok(table) => of(table, (first.max(unmoved), last), order),
                Err(error) => Box::new(iter::once(Err(error))),
            });
        }
        if self.has_lost_part.load(Relaxed) {
            sources.push(Box::new(iter::once(damaged("a part of the history is gone"))));
        }

        sources
    }

    /// The earlier release's table, while rows are still read from it.
    fn earlier_in_use(&self) -> Option<&LsmTable> {
        self.earlier.opened().filter(|_| self.archive.catalog().unmoved.is_some())
    }

    fn accept_lost_part(&self) -> Result<()> {
        let named = *self.committing.lock();
        let keeps_earlier = unless_damaged(self.earlier.open().map(Some))?.is_some();
        self.archive.edit(|catalog| {
            catalog.generation = catalog.generation.max(named);
            let from_the_start = || rows::key(ChannelName::MIN, rows::FIRST);
            catalog.unmoved = keeps_earlier.then(|| catalog.unmoved.take().unwrap_or_else(from_the_start));
        })?;
        self.has_lost_part.store(false, Relaxed);
        Ok(())
    }
}

fn within_earlier(file: Option<u64>) -> Flaw {
    file.map_or(Flaw::LostFiles, Flaw::File)
}

impl Table for HistoryTable {
    fn commit(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        self.make_room_for_a_run(MOST_RUNS)?;
        self.commit_young(&mut self.committing.lock(), edits)
    }

    /// Only these commits take the last runs, so a salvage always has room to end what keeps the table from emptying.
    fn commit_salvaged(&self, edits: &mut dyn Iterator<Item = Result<Edit>>) -> Result<()> {
        if !self.cannot_be_emptied() {
            self.make_room_for_a_run(MOST_RUNS_WHILE_DAMAGED)?;
        }
        self.commit_young(&mut self.committing.lock(), edits)
    }

    /// It shows the rows that lie beyond damage too, and fails afterwards. A penalty can use them.
    fn scan(&self, first: &[u8], last: &[u8], order: Order, visit: &mut Visitor<'_>) -> Result<()> {
        let Some((channel, from)) = rows::parse_key(first) else {
            return self.head()?.map_or(Ok(()), |head| visit(HEAD, &head).map(drop));
        };
        let (_, through) = rows::parse_key(last).expect("history is read a channel at a time");
        let mut outcome = Ok(());
        for row in runs::merged(self.sources(channel, (from, through), order), order) {
            match row {
                Ok((place, htlcs)) if visit(&rows::key(channel, place), &htlcs)? => {}
                Ok(_) => break,
                Err(error @ (Error::Damaged(_) | Error::ReadFailed { .. })) => outcome = Err(error),
                Err(error) => return Err(error),
            }
        }
        // Its files may have gone from under the reader.
        if self.archive.is_pruned(channel) { Ok(()) } else { outcome }
    }

    /// The earlier release's table is left out, since moving it reads all of it sooner.
    fn verify(&self, pace: &mut Pacer<'_>) -> Result<()> {
        self.young.verify(pace)?;
        if !self.has_lost_part.load(Relaxed) && self.archive.restore_catalog()? {
            tracing::warn!("the history's catalog was damaged, and has been written again");
            self.parts_found_bad.fetch_add(1, Relaxed);
        }
        self.archive.scrub(&mut self.scrub_from.lock(), pace)
    }

    fn flaws(&self) -> Vec<Flaw> {
        let mut flaws = Vec::from_iter(self.has_lost_part.load(Relaxed).then_some(Flaw::LostPart));
        flaws.extend(self.young.flaws());
        flaws.extend(self.earlier_in_use().into_iter().flat_map(Table::flaws).filter_map(
            |flaw| match flaw {
                Flaw::File(id) => Some(Flaw::Earlier(Some(id))),
                Flaw::LostFiles => Some(Flaw::Earlier(None)),
                _ => None,
            },
        ));
        flaws.extend(
            self.archive.bad_pages.lock().0.keys().map(|(channel, file)| Flaw::Pages(*channel, *file)),
        );
        flaws
    }

    fn flaws_found(&self) -> u64 {
        let in_tables = self.young.flaws_found() + self.earlier.opened().map_or(0, Table::flaws_found);
        in_tables + self.archive.bad_pages.lock().1 + self.parts_found_bad.load(Relaxed)
    }

    fn salvage(&self, flaw: Flaw) -> Result<Salvage> {
        match flaw {
            Flaw::LostPart => Ok(Salvage { lost: vec![every_key()], ..Salvage::default() }),
            Flaw::Earlier(file) => self.earlier.open()?.salvage(within_earlier(file)),
            Flaw::Pages(channel, file) => {
                let holes = self.archive.holes((channel, file))?;
                let salvage = holes.salvage(channel);
                self.holes.lock().insert((channel, file), holes);
                Ok(salvage)
            }
            Flaw::Manifest | Flaw::LostFiles | Flaw::File(_) => self.young.salvage(flaw),
        }
    }

    fn reread(&self, unread: &Unread) -> Result<Option<Salvage>> {
        let Part::File { checksum } = unread.part else { return self.archive.reread(unread) };
        let (root, name) = (&self.archive.root, unread::name(checksum));
        if !unread::has_come_back(root, &name, &unread.failed)? {
            return Ok(None);
        }
        let nothing = || Readable::nothing(every_key());
        let found = readable_in_copy(root, &root.pinned(name), (checksum, 0), Patience::Brief, nothing)?;
        Ok(Some(found.into_salvage(checksum)))
    }

    fn restore(&self, parts: &[Part]) -> Result<()> {
        self.archive.put_back(parts)
    }

    fn forget(&self, part: &Part) -> Result<()> {
        if let Part::File { checksum } = part {
            unread::forget(&self.archive.root, *checksum)
        } else {
            Ok(())
        }
    }

    fn remains(&self) -> Result<Remains> {
        unreachable!("history is too large to be read whole")
    }

    fn discard(&self, flaws: &[Flaw]) -> Result<()> {
        let (mut young, mut earlier, mut holes) = (Vec::new(), Vec::new(), Vec::new());
        for &flaw in flaws {
            match flaw {
                Flaw::LostPart => self.accept_lost_part()?,
                Flaw::Earlier(file) => earlier.push(within_earlier(file)),
                Flaw::Pages(channel, file) => holes.extend(self.holes.lock().remove_entry(&(channel, file))),
                Flaw::Manifest | Flaw::LostFiles | Flaw::File(_) => young.push(flaw),
            }
        }
        self.archive.give_up(&holes)?;
        self.young.discard(&young)?;
        self.earlier_in_use().map_or(Ok(()), |table| table.discard(&earlier))
    }

    fn bytes(&self) -> u64 {
        self.young.bytes() + self.archive.bytes() + self.earlier_in_use().map_or(0, Table::bytes)
    }

    fn pack(&self, channel: ChannelName, wanted: Range<Place>, bytes: usize) -> Result<Shipment> {
        self.pack_rows(channel, wanted, bytes)
    }

    fn adopt(&self, shipments: &[Shipment]) -> Result<u64> {
        self.adopt_rows(shipments)
    }

    fn expect_generation(&self, generation: u64) {
        self.expect_catalog(generation);
    }

    fn prune(&self, channels: &[ChannelName]) {
        if self.archive.prune(channels) {
            self.moving.note_pruning();
        }
    }

    fn has_pruned_files(&self) -> bool {
        self.moving.has_pruned_files.load(Relaxed)
    }

    fn free_pruned(&self) -> Result<()> {
        self.free_pruned_files(&self.moving.turn.lock())
    }

    fn compact(&self) -> Result<()> {
        self.do_what_is_due()
    }

    fn has_more_to_compact(&self) -> bool {
        self.archive.catalog().unmoved.is_some()
    }

    fn stop_compacting(&self) {
        self.moving.stop();
    }
}
