//! Reads history: the table, under the rows that no checkpoint has reached yet.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use channel::{ChannelName, HistoryRow};
use parking_lot::RwLock;
use quorum::{Gap, History, HistoryPage, Shipment, Unreadable, Value, ValueName};
use rustc_hash::FxHashMap;

use crate::{
    Error, Result,
    checkpoint::with_room_of,
    error::end_process,
    medium::Order,
    rows::{self, FIRST, LAST, Place},
    stored_history::StoredHistory,
    values::Values,
};

/// What has happened to history since a checkpoint.
#[derive(Default)]
pub(crate) struct RecentRows {
    /// Each channel's are in order.
    pub rows: FxHashMap<ChannelName, Vec<HistoryRow>>,
    pub pruned: BTreeSet<ChannelName>,
}

impl RecentRows {
    fn of(
        &self,
        channel: ChannelName,
        first: Place,
        last: Place,
    ) -> impl DoubleEndedIterator<Item = HistoryRow> {
        let held = self.rows.get(&channel).map_or(&[][..], Vec::as_slice);
        let held = &held[held.partition_point(|row| rows::place(row) < first)..];
        held[..held.partition_point(|row| rows::place(row) <= last)].iter().cloned()
    }
}

#[derive(Default)]
struct Recent {
    growing: RecentRows,
    /// On its way into the table.
    frozen: Option<Arc<RecentRows>>,
}

/// A read that meets damage salvages the file and starts again, this many times.
const SALVAGES_FOR_A_READ: usize = 3;

/// Reads history and values from any thread. What damage or a failed read hides counts as a gap, and any other error ends
/// the process.
#[derive(Clone)]
pub struct HistoryReader {
    recent: Arc<RwLock<Recent>>,
    pub(crate) stored: Arc<StoredHistory>,
    pub(crate) values: Arc<Values>,
}

/// Collects rows through the one that reaches a limit.
struct Page {
    rows: Vec<HistoryRow>,
    room: usize,
}

impl Page {
    fn new(max_htlcs: usize) -> Self {
        Self { rows: Vec::new(), room: max_htlcs }
    }

    /// Says whether there is room for more.
    fn push(&mut self, row: HistoryRow) -> bool {
        self.room = self.room.saturating_sub(row.htlcs.len());
        self.rows.push(row);
        self.room > 0
    }

    fn fill(mut self, mut rows: impl Iterator<Item = HistoryRow>) -> Vec<HistoryRow> {
        rows.all(|row| self.push(row));
        self.rows
    }
}

impl HistoryReader {
    pub(crate) fn new(stored: Arc<StoredHistory>, values: Values) -> Self {
        Self { recent: Arc::default(), stored, values: Arc::new(values) }
    }

    pub(crate) fn add(&self, channel: ChannelName, rows: Vec<HistoryRow>) {
        if rows.is_empty() {
            return;
        }
        let mut recent = self.recent.write();
        let held = recent.growing.rows.entry(channel).or_default();
        let is_before = |earlier: &HistoryRow, later: &HistoryRow| rows::place(earlier) < rows::place(later);
        // Only copying and mending bring rows again, or out of order.
        let is_in_order = held.last().into_iter().chain(&rows).is_sorted_by(|a, b| is_before(a, b));
        held.extend(rows);
        if !is_in_order {
            held.sort_by_key(rows::place);
            held.dedup_by_key(|row| rows::place(row));
        }
    }

    pub(crate) fn open_gap(&self, gap: Gap) {
        self.stored.open_gap(gap);
    }

    pub(crate) fn prune(&self, channel: ChannelName) {
        let growing = &mut self.recent.write().growing;
        growing.rows.remove(&channel);
        growing.pruned.insert(channel);
    }

    /// Whether a channel has been pruned since the last checkpoint began.
    pub(crate) fn has_pruned(&self) -> bool {
        !self.recent.read().growing.pruned.is_empty()
    }

    /// Tells the table of the prunings that no checkpoint has brought it. They must have been flushed.
    pub(crate) fn prune_ahead(&self) {
        let recent = self.recent.read();
        let layers = recent.frozen.as_deref().into_iter().chain([&recent.growing]);
        self.stored.table.prune(&Vec::from_iter(layers.flat_map(|layer| &layer.pruned).copied()));
    }

    /// The rows for a checkpoint. They stay readable here until `forget_frozen`.
    pub(crate) fn freeze(&self) -> Arc<RecentRows> {
        self.stored.freeze();
        let mut recent = self.recent.write();
        let next = RecentRows { rows: with_room_of(&recent.growing.rows), pruned: BTreeSet::new() };
        let frozen = Arc::new(std::mem::replace(&mut recent.growing, next));
        recent.frozen = Some(frozen.clone());
        frozen
    }

    pub(crate) fn forget_frozen(&self) {
        self.recent.write().frozen = None;
    }

    /// The rows that can be read, the first gap among those asked for, and whether a failed read may be its cause.
    fn read_around_damage(
        &self,
        channel: ChannelName,
        (first, last): (Place, Place),
        order: Order,
        max: usize,
    ) -> Result<(HistoryPage, bool)> {
        let (stored, asked) = (&self.stored, Gap::rest_of(channel, first));
        let mut readable = Vec::new();
        for _ in 0..=SALVAGES_FOR_A_READ {
            // Before the rows: a gap that closes meanwhile may have been read while it was still open.
            let (era, gap, is_unread) = stored.with_missing(|missing| {
                let gap = missing.gaps().first_within(asked);
                (missing.gaps().era, gap, gap.is_some_and(|gap| missing.unread_within(gap).next().is_some()))
            });
            let (rows, met_damage) = self.read(channel, first, last, order, max)?;
            if !met_damage && stored.with_missing(|missing| missing.gaps().era) == era {
                return Ok(((rows, gap), is_unread));
            }
            readable = rows;
            // The flaw stays noted, so the chore meets any failure again and deals with it.
            if met_damage && stored.salvage().is_err() {
                break;
            }
        }
        Ok(((readable, Some(asked)), true))
    }

    /// Also says whether damage or a failed read cut the table's part short.
    fn read(
        &self,
        channel: ChannelName,
        first: Place,
        last: Place,
        order: Order,
        max: usize,
    ) -> Result<(Vec<HistoryRow>, bool)> {
        // Memory first: a row leaves it only after reaching the table, so none can slip between the two.
        let mut found = Vec::new();
        let recent = self.recent.read();
        for layer in recent.frozen.as_deref().into_iter().chain([&recent.growing]) {
            if layer.pruned.contains(&channel) {
                return Ok((Vec::new(), false));
            }
            let mut rows = layer.of(channel, first, last);
            found.extend(Page::new(max).fill(std::iter::from_fn(|| order.next(&mut rows))));
        }
        drop(recent);

        let mut stored = Page::new(max);
        let (first, last) = (rows::key(channel, first), rows::key(channel, last));
        let met_damage = match self
            .stored
            .table
            .scan(&first, &last, order, &mut |key, value| Ok(stored.push(rows::decode(key, value)?)))
        {
            Err(Error::Damaged(_) | Error::ReadFailed { .. }) => true,
            scanned => scanned.map(|()| false)?,
        };
        found.append(&mut stored.rows);

        // Each source gave a full page or all it had, so their union has no gap before a page is full.
        found.sort_by_key(|row| (row.number, row.seq));
        found.dedup_by_key(|row| (row.number, row.seq));
        if order == Order::Descending {
            found.reverse();
        }
        Ok((Page::new(max).fill(found.into_iter()), met_damage))
    }
}

impl History for HistoryReader {
    fn rows_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        self.page_from(channel, from, max_htlcs).0
    }

    fn rows_back(&self, channel: ChannelName, through: Place, max_htlcs: usize) -> Vec<HistoryRow> {
        let page = self.read_around_damage(channel, (FIRST, through), Order::Descending, max_htlcs);
        page.unwrap_or_else(|error| end_process(&error)).0.0
    }

    fn page_from(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> HistoryPage {
        self.page_for_mending(channel, from, max_htlcs).0
    }

    fn page_for_mending(&self, channel: ChannelName, from: Place, max_htlcs: usize) -> (HistoryPage, bool) {
        self.read_around_damage(channel, (from, LAST), Order::Ascending, max_htlcs)
            .unwrap_or_else(|error| end_process(&error))
    }

    fn pack(&self, wanted: Gap, bytes: usize) -> Option<Shipment> {
        let (channel, from) = wanted.first;
        // In the order of a read: the gaps, then memory, then the table.
        let (era, gap) =
            self.stored.with_missing(|missing| (missing.gaps().era, missing.gaps().first_within(wanted)));
        let mut end = gap.map_or(wanted.end, |gap| gap.first).1;
        let recent = self.recent.read();
        for layer in recent.frozen.as_deref().into_iter().chain([&recent.growing]) {
            end = layer.of(channel, from, end).next().map_or(end, |row| rows::place(&row));
        }
        drop(recent);
        let shipment = self
            .stored
            .unless_failed((from < end).then(|| self.stored.table.pack(channel, from..end, bytes))?);
        shipment.filter(|_| self.stored.with_missing(|missing| missing.gaps().era) == era)
    }

    fn adopt(&self, shipments: &[Shipment]) -> bool {
        let generation = self.stored.unless_failed(self.stored.table.adopt(shipments));
        generation
            .inspect(|generation| _ = self.stored.adopted.fetch_max(*generation, Ordering::AcqRel))
            .is_some()
    }

    fn mended(&self, era: u64, gap: Gap) {
        self.stored.close(era, gap);
    }

    fn value(&self, name: ValueName) -> std::result::Result<Option<Value>, Unreadable> {
        self.values.read(name)
    }
}
