//! The image and the history as of one log position, in two tables.
//!
//! Each table has a head that names the position it reflects. History is committed first, and may be ahead
//! after a crash: replaying the log writes the same rows again.

use std::{iter, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelId;
use itertools::Itertools;
use quorum::{Channel, Image, Meta, Record, RecordId, Registers};

use rustc_hash::FxHashMap;

use crate::{
    Error, Result,
    error::damaged,
    frame::Link,
    history::RecentRows,
    log::Position,
    medium::{Disk, Edit, Order, Table, TableKind},
    parallel,
    rows::{self, FIRST, LAST},
    sealed::encode,
    stored_history::{self, StoredHistory},
};

/// The first byte of a key in the records table, which says what kind of value it has, and in which version.
const HEAD: u8 = 0;
const CHANNEL: u8 = 1;
const VALUE: u8 = 2;

/// How many of a pruned channel's keys are held in memory at once.
const KEYS_AT_A_TIME: usize = 4096;

/// The records that have changed since a checkpoint. They are shared with the replica, not copied.
pub(crate) type Dirty = FxHashMap<RecordId, Record>;

/// An empty map for the next checkpoint's entries. One that grew would hold up a flush each time it doubled.
pub(crate) fn with_room_of<K, V>(last: &FxHashMap<K, V>) -> FxHashMap<K, V> {
    FxHashMap::with_capacity_and_hasher(last.len() + last.len() / 4, Default::default())
}

#[derive(Default)]
pub(crate) struct Checkpoint {
    pub position: Position,
    pub meta: Meta,
    pub dirty: Dirty,
    pub history: Arc<RecentRows>,
    pub has_every_record: bool,
    /// How often the log had been found damaged. No start will read that part again.
    pub log_damage_found: u64,
}

pub(crate) struct Tables<'a> {
    pub records: &'a dyn Table,
    pub history: &'a StoredHistory,
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    T::try_from_slice(bytes).map_err(|cause| Error::Unreadable(format!("a checkpoint record: {cause}")))
}

/// The log position that the records table reflects.
pub(crate) fn head(records: &dyn Table) -> Result<(Position, Meta)> {
    if let Some(flaw) = records.flaws().first() {
        return damaged(format!("the records table fails its checksums: {flaw:?}"));
    }
    let mut head = None;
    records.scan(&[HEAD], &[HEAD], Order::Ascending, &mut |_, value| {
        head = Some(decode(value)?);
        Ok(false)
    })?;
    head.map_or_else(|| damaged("the records table has no checkpoint"), Ok)
}

/// The image in the records table. Ids are random, so each thread reads as many.
pub(crate) fn load(records: &dyn Table, meta: Meta, threads: usize) -> Result<Image> {
    // No key is as short as a border between two shares.
    let border = |share: usize| match share {
        0 => vec![CHANNEL],
        _ if share == threads => vec![u8::MAX],
        _ => vec![CHANNEL, (256 * share / threads) as u8],
    };
    let shares = parallel::map(threads, &Vec::from_iter(0..threads), |&share| {
        let (mut channels, mut values) = (Vec::new(), Vec::new());
        records.scan(&border(share), &border(share + 1), Order::Ascending, &mut |key, value| {
            match key[0] {
                CHANNEL => channels.push(decode::<Arc<Channel>>(value).map(|record| (record.id, record))?),
                VALUE => values.push(decode(value)?),
                other => return Err(Error::Unreadable(format!("a checkpoint record of the kind {other}"))),
            }
            Ok(true)
        })?;
        Ok((channels, values))
    })?;
    let (channels, stored): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
    let mut values = Registers::default();
    stored.into_iter().flatten().for_each(|value| _ = values.merge(value));
    Ok(Image { meta, channels: channels.into_iter().flatten().collect(), values })
}

/// Gives a new store its first checkpoint, of nothing.
pub(crate) fn create(disk: &dyn Disk) -> Result<()> {
    let history = disk.open_table(TableKind::History)?;
    history.commit(&mut iter::once(Ok(stored_history::head(Link::default(), &[]))))?;
    commit_records(&*disk.open_table(TableKind::Records)?, &Checkpoint::default())
}

fn commit_records(records: &dyn Table, checkpoint: &Checkpoint) -> Result<()> {
    let Checkpoint { position, meta, dirty, has_every_record, .. } = checkpoint;
    // Only the files that are older than these records can be done without.
    let replaced = if *has_every_record { records.flaws() } else { Vec::new() };
    let head = (vec![HEAD], Some(encode(&(position, meta))));
    let edits = dirty.iter().sorted_unstable_by_key(|(id, _)| **id).map(|(_, record)| edit_for(record));
    records.commit(&mut iter::once(head).chain(edits).map(Ok))?;
    records.discard(&replaced)
}

impl Tables<'_> {
    /// May be called again after it has failed.
    pub fn commit(&self, checkpoint: &Checkpoint) -> Result<()> {
        self.history.commit(checkpoint.position.link, self.history_edits(&checkpoint.history))?;
        commit_records(self.records, checkpoint)
    }

    fn history_edits(&self, recent: &RecentRows) -> impl Iterator<Item = Result<Edit>> {
        let added = recent.rows.iter().sorted_unstable_by_key(|(channel, _)| **channel).flat_map(
            |(channel, rows)| {
                rows.iter()
                    .map(|row| Ok((rows::key(*channel, rows::place(row)), Some(rows::value(&row.htlcs)))))
            },
        );
        let deleted = recent.pruned.iter().flat_map(|channel| self.deletions(*channel));
        // Only a deletion can be an error, and it goes first.
        let edits =
            itertools::merge_join_by(added, deleted, |a: &Result<Edit>, b: &Result<Edit>| match (a, b) {
                (Ok(a), Ok(b)) => a.0 < b.0,
                _ => false,
            });
        edits.map(|edit| edit.into_inner())
    }

    /// An edit for each stored row of a channel.
    fn deletions(&self, channel: ChannelId) -> impl Iterator<Item = Result<Edit>> {
        let (mut from, last) = (Some(rows::key(channel, FIRST)), rows::key(channel, LAST));
        let next_keys = move || {
            let mut keys = Vec::new();
            let scanned = self.history.table.scan(&from.take()?, &last, Order::Ascending, &mut |key, _| {
                if keys.len() == KEYS_AT_A_TIME {
                    from = Some(key.to_vec());
                    return Ok(false);
                }
                keys.push(Ok((key.to_vec(), None)));
                Ok(true)
            });
            // Rows left behind damage cost only space.
            keys.extend(scanned.err().filter(|error| !matches!(error, Error::Damaged(_))).map(Err));
            Some(keys)
        };
        iter::from_fn(next_keys).flatten()
    }
}

/// Keys sort as [`RecordId`]s do.
fn edit_for(record: &Record) -> Edit {
    match record {
        Record::Channel(channel) => {
            // Room for most, since growing from less would copy it.
            let mut bytes = Vec::with_capacity(2048);
            channel.serialize(&mut bytes).expect("encoding to memory cannot fail");
            ([&[CHANNEL][..], &channel.id.0.to_be_bytes()].concat(), Some(bytes))
        }
        Record::Value(value) => ([&[VALUE][..], &value.id.0.to_be_bytes()].concat(), Some(encode(value))),
    }
}
