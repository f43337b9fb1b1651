//! The image and the history as of one log position, in two tables.
//!
//! Each table has a head that names the position it reflects. History is committed first, and may be ahead
//! after a crash: replaying the log writes the same rows again.

use std::{iter, ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, NodeId};
use itertools::Itertools;
use quorum::{
    Channel, Damage, Extent, Image, Meta, PromisesByNode, Record, RecordId, Resumptions, ValueId, ValueName,
};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Error, Result,
    durable_witness::Anchor,
    error::damaged,
    frame::Link,
    history::RecentRows,
    log::Position,
    medium::{Disk, Edit, Order, Remains, Table, TableKind},
    parallel, rows,
    sealed::encode,
    stored_history::{self, StoredHistory},
    values::{Filed, Values},
};

/// The first byte of a key in the records table, which says what kind of value it has, and in which version.
const HEAD: u8 = 0;
const CHANNEL: u8 = 1;
const VALUE: u8 = 2;
/// Begins the name of a value of any node but the first, none of whose ids is so high.
const OTHER_NODE: u8 = u8::MAX;
/// What it holds counts only while the head's [`Extent`] says so.
const DAMAGE_KEY: [u8; 2] = [HEAD, 0];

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
    pub added_nodes: PromisesByNode,
    pub resumptions: Resumptions,
    pub anchor: Anchor,
    /// It goes with every record, since the file that held it may be replaced.
    pub damage: Option<Damage>,
    pub dirty: Dirty,
    pub history: Arc<RecentRows>,
    pub has_every_record: bool,
    /// How often the log had been found damaged. No start will read that part again.
    pub log_damage_found: u64,
}

pub(crate) struct Tables<'a> {
    pub records: &'a dyn Table,
    pub history: &'a StoredHistory,
    pub values: &'a Values,
}

/// What the records table holds.
pub(crate) struct Loaded {
    pub position: Position,
    pub anchor: Anchor,
    pub head_is_newest: bool,
    pub image: Image,
    pub values: Vec<Filed>,
    pub in_doubt: InDoubt,
}

/// The channels whose records damage may have taken, or left at an older version.
#[derive(Default)]
pub(crate) struct InDoubt {
    lost: Vec<RangeInclusive<Vec<u8>>>,
    known_newest: FxHashSet<ChannelName>,
    /// The same ranges by their records, if they are all that is lost.
    pub ranges: Option<Vec<(RecordId, RecordId)>>,
}

impl InDoubt {
    pub fn holds(&self, id: ChannelName) -> bool {
        self.lost.iter().any(|keys| keys.contains(&channel_key(id))) && !self.known_newest.contains(&id)
    }
}

pub(crate) fn channel_key(id: ChannelName) -> Vec<u8> {
    let mut key = vec![CHANNEL];
    crate::rows::put_name(&mut key, id);
    key
}

/// Sorts as the names do.
pub(crate) fn value_key(ValueName { node, id }: ValueName) -> Vec<u8> {
    let mut key = vec![VALUE];
    if node != NodeId::FIRST {
        key.push(OTHER_NODE);
        key.extend(node.0.to_be_bytes());
    }
    key.extend(id.0.to_be_bytes());
    key
}

fn value_named(name: &[u8]) -> Option<ValueName> {
    let (node, id) = match name.split_last_chunk()? {
        ([], id) => (NodeId::FIRST, id),
        ([_, node @ ..], id) => (NodeId(u64::from_be_bytes(node.try_into().ok()?)), id),
    };
    Some(ValueName { node, id: ValueId(u32::from_be_bytes(*id)) })
}

/// The head's keys come before every record's.
fn record_at(key: &[u8]) -> Option<RecordId> {
    let (kind, mut name) = key.split_first()?;
    match *kind {
        HEAD => Some(RecordId::default()),
        CHANNEL => rows::take_name(&mut name).map(RecordId::Channel),
        VALUE => value_named(name).map(RecordId::Value),
        _ => None,
    }
}

enum Found {
    Channel(Arc<Channel>),
    Value(Filed),
}

fn decode_record(key: &[u8], value: &[u8]) -> Result<Found> {
    match key[0] {
        CHANNEL => decode(value).map(Found::Channel),
        VALUE => Filed::decode(value).map(Found::Value).map_err(unreadable),
        other => Err(Error::Unreadable(format!("a checkpoint record of the kind {other}"))),
    }
}

fn image_of(
    meta: Meta,
    added_nodes: PromisesByNode,
    resumptions: Resumptions,
    damage: Option<Damage>,
    records: impl Iterator<Item = Found>,
) -> (Image, Vec<Filed>) {
    let mut filed = Vec::new();
    let channels = records.filter_map(|record| match record {
        Found::Channel(channel) => Some((channel.id, channel)),
        Found::Value(value) => {
            filed.push(value);
            None
        }
    });
    let (channels, values) = (channels.collect(), filed.iter().map(Filed::summary).collect());
    let damage = damage.filter(|_| meta.extent == Extent::DamagedRecords);
    (Image { meta, added_nodes, resumptions, channels, values, damage, tokens: Default::default() }, filed)
}

fn unreadable(cause: std::io::Error) -> Error {
    Error::Unreadable(format!("a checkpoint record: {cause}"))
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    T::try_from_slice(bytes).map_err(unreadable)
}

/// The promises are part of it, so that no damaged range of records can hide the loss of one.
type Head = (Position, Meta, Anchor, PromisesByNode, Resumptions);

/// Before format 7 a head ended after its fourth part, and before format 5 after its second.
fn decode_head(bytes: &[u8]) -> Result<Head> {
    decode(bytes).or_else(|_| {
        let (position, meta, anchor, added_nodes) = decode(bytes).or_else(|_| {
            decode(bytes).map(|(position, meta)| (position, meta, Anchor::default(), PromisesByNode::new()))
        })?;
        Ok((position, meta, anchor, added_nodes, Resumptions::default()))
    })
}

/// The log position that the records table reflects.
pub(crate) fn head(records: &dyn Table) -> Result<Head> {
    if let Some(flaw) = records.flaws().first() {
        return damaged(format!("the records table fails its checksums: {flaw:?}"));
    }
    get(records, &[HEAD], decode_head)?.map_or_else(|| damaged("the records table has no checkpoint"), Ok)
}

fn get<T>(records: &dyn Table, key: &[u8], decode: fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
    let mut found = None;
    records.scan(key, key, Order::Ascending, &mut |_, value| {
        found = Some(decode(value)?);
        Ok(false)
    })?;
    Ok(found)
}

/// The image in the records table. Ids are random, so each thread reads as many.
pub(crate) fn load(
    records: &dyn Table,
    (position, meta, anchor, added_nodes, resumptions): Head,
    threads: usize,
) -> Result<Loaded> {
    // A border lacks most of an id, so it is no key. Each node's channels are cut into a part for each thread.
    let mut borders = Vec::new();
    for node in iter::once(&NodeId::FIRST).chain(added_nodes.keys()) {
        let first = channel_key(*node.channels().start());
        let prefix = &first[..first.len() - size_of::<u64>()];
        borders.extend((0..threads).map(|part| [prefix, &[(256 * part / threads) as u8]].concat()));
    }
    borders.push(vec![u8::MAX]);
    let parts = Vec::from_iter(borders.windows(2).enumerate().sorted_by_key(|(place, _)| place % threads));
    let read = parallel::map(threads, &parts, |&(place, ends)| {
        let mut found = Vec::new();
        records.scan(&ends[0], &ends[1], Order::Ascending, &mut |key, value| {
            found.push(decode_record(key, value)?);
            Ok(true)
        })?;
        Ok((place, found))
    })?;
    let found = read.into_iter().sorted_by_key(|(place, _)| *place).flat_map(|(_, found)| found);
    let (image, values) = image_of(meta, added_nodes, resumptions, get(records, &DAMAGE_KEY, decode)?, found);
    Ok(Loaded { position, anchor, head_is_newest: true, image, values, in_doubt: InDoubt::default() })
}

/// The same for a damaged table. Each record is one that the store once held.
pub(crate) fn salvage(records: &dyn Table) -> Result<Loaded> {
    let Remains { mut entries, lost, is_unexplained } = records.remains()?;
    let Some((head, head_is_newest)) = entries.remove(&[HEAD][..]) else {
        return damaged("the records table has no readable checkpoint");
    };
    let (position, meta, anchor, added_nodes, resumptions) = decode_head(&head)?;
    let earlier = entries.remove(&DAMAGE_KEY[..]).filter(|(_, is_newest)| *is_newest);
    let earlier = earlier.map(|(bytes, _)| decode(&bytes)).transpose()?;
    let (mut found, mut known_newest) = (Vec::new(), FxHashSet::default());
    for (key, (value, is_newest)) in entries {
        let record = decode_record(&key, &value)?;
        if let (Found::Channel(channel), true) = (&record, is_newest) {
            known_newest.insert(channel.id);
        }
        found.push(record);
    }
    let ranges: Option<_> =
        lost.iter().map(|keys| record_at(keys.start()).zip(record_at(keys.end()))).collect();
    let ranges = ranges.filter(|_| head_is_newest && !is_unexplained);
    let ((image, values), in_doubt) = (
        image_of(meta, added_nodes, resumptions, earlier, found.into_iter()),
        InDoubt { lost, known_newest, ranges },
    );
    Ok(Loaded { position, anchor, head_is_newest, image, values, in_doubt })
}

/// Gives a new store its first checkpoint, of nothing.
pub(crate) fn create(disk: &dyn Disk) -> Result<()> {
    let history = disk.open_table(TableKind::History)?;
    history.commit(&mut iter::once(Ok(stored_history::head(Link::default(), &Default::default()))))?;
    commit_records(&*disk.open_table(TableKind::Records)?, &Checkpoint::default(), &[])
}

fn commit_records(records: &dyn Table, checkpoint: &Checkpoint, values: &[Filed]) -> Result<()> {
    let Checkpoint {
        position, meta, anchor, added_nodes, resumptions, damage, dirty, has_every_record, ..
    } = checkpoint;
    // Only the files that are older than these records can be done without.
    let replaced = if *has_every_record { records.flaws() } else { Vec::new() };
    let head = (vec![HEAD], Some(encode(&(position, meta, anchor, added_nodes, resumptions))));
    let damage = damage.as_ref().map(|damage| (DAMAGE_KEY.to_vec(), Some(encode(damage))));
    let channels = dirty.iter().filter_map(|(id, record)| match record {
        Record::Channel(channel) => Some((*id, channel)),
        Record::Value(_) | Record::DamagedValue(_) => None,
    });
    let channels = channels.sorted_unstable_by_key(|(id, _)| *id).map(|(_, channel)| channel_edit(channel));
    let edits = channels.chain(values.iter().map(value_edit));
    records.commit(&mut iter::once(head).chain(damage).chain(edits).map(Ok))?;
    records.discard(&replaced)
}

/// Leaves the head as it is.
pub(crate) fn commit_values(records: &dyn Table, values: &Values) -> Result<()> {
    values.record(false, |values| match values {
        [] => Ok(()),
        values => records.commit_frees(&mut values.iter().map(value_edit).map(Ok)),
    })
}

impl Tables<'_> {
    /// May be called again after it has failed.
    pub fn commit(&self, checkpoint: &Checkpoint) -> Result<()> {
        let RecentRows { rows, pruned } = &*checkpoint.history;
        let in_order = rows.iter().sorted_unstable_by_key(|(channel, _)| **channel);
        let edits = in_order.flat_map(|(channel, rows)| {
            rows.iter().map(|row| Ok((rows::key(*channel, rows::place(row)), Some(rows::value(&row.htlcs)))))
        });
        self.history.commit(checkpoint.position.link, edits)?;
        self.history.table.prune(&Vec::from_iter(pruned.iter().copied()));
        self.values.file(checkpoint.dirty.values().filter_map(|record| match record {
            Record::Channel(_) | Record::DamagedValue(_) => None,
            Record::Value(value) => Some(value),
        }))?;
        for record in checkpoint.dirty.values() {
            if let Record::DamagedValue(value) = record {
                self.values.file_damaged(*value);
            }
        }
        self.values
            .record(checkpoint.has_every_record, |values| commit_records(self.records, checkpoint, values))
    }
}

fn channel_edit(channel: &Channel) -> Edit {
    // Room for most, since growing from less would copy it.
    let mut bytes = Vec::with_capacity(2048);
    channel.serialize(&mut bytes).expect("encoding to memory cannot fail");
    (channel_key(channel.id), Some(bytes))
}

fn value_edit(value: &Filed) -> Edit {
    (value_key(value.id), Some(value.encode()))
}
