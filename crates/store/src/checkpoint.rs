//! The image and the history as of one log position, in two tables.
//!
//! Each table has a head that names the position it reflects. History is committed first, and may be ahead
//! after a crash: replaying the log writes the same rows again.

use std::{collections::BTreeMap, iter, sync::Arc};

use borsh::BorshDeserialize;
use channel::ChannelId;
use quorum::{Change, Channel, Image, Meta, Write};

use crate::{
    Result,
    error::damaged,
    frame::Link,
    history::RecentRows,
    log::Position,
    medium::{Disk, Edit, Order, Table, TableKind},
    rows::{self, FIRST, LAST},
    sealed::encode,
};

/// The first byte of a key in the records table. The head has the same key in both tables.
const HEAD: u8 = 0;
const CHANNEL: u8 = 1;
const NOTE: u8 = 2;

/// How many of a pruned channel's keys are held in memory at once.
const KEYS_AT_A_TIME: usize = 4096;

/// What has changed in the image since a checkpoint. Records are shared with the replica, not copied.
#[derive(Default)]
pub(crate) struct Dirty {
    channels: BTreeMap<ChannelId, Arc<Channel>>,
    /// By the hash of the note's key, which bounds the length of the table's.
    notes: BTreeMap<[u8; 32], Option<Vec<u8>>>,
}

impl Dirty {
    pub fn add(&mut self, write: &Write) {
        if let Some(record) = &write.channel {
            self.channels.insert(record.id, record.clone());
        }
        if let Change::Note { key, value } = &write.change {
            self.notes.insert(blake3::hash(key).into(), value.as_ref().map(|value| encode(&(key, value))));
        }
    }

    pub fn channel_count(&self) -> usize {
        self.channels.len()
    }
}

#[derive(Default)]
pub(crate) struct Checkpoint {
    pub position: Position,
    pub meta: Meta,
    pub dirty: Dirty,
    pub history: Arc<RecentRows>,
}

pub(crate) struct Tables {
    pub records: Arc<dyn Table>,
    pub history: Arc<dyn Table>,
}

pub(crate) struct Loaded {
    pub image: Image,
    pub position: Position,
    /// Where the history table stands. The log must pass through it.
    pub history_link: Link,
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    T::try_from_slice(bytes).or_else(|cause| damaged(format!("a checkpoint record is malformed: {cause}")))
}

impl Tables {
    pub fn open(disk: &dyn Disk) -> Result<Self> {
        Ok(Self {
            records: disk.open_table(TableKind::Records)?,
            history: disk.open_table(TableKind::History)?,
        })
    }

    pub fn load(&self) -> Result<Loaded> {
        let (mut head, mut history_link) = (None, None);
        let (mut channels, mut notes) = (Vec::new(), BTreeMap::new());
        self.records.scan(&[HEAD], &[u8::MAX], Order::Ascending, &mut |key, value| {
            match key[0] {
                HEAD => head = Some(decode::<(Position, Meta)>(value)?),
                CHANNEL => channels.push(decode::<Arc<Channel>>(value).map(|record| (record.id, record))?),
                NOTE => notes.extend([decode::<(Vec<u8>, Vec<u8>)>(value)?]),
                other => return damaged(format!("a checkpoint record has the unknown kind {other}")),
            }
            Ok(true)
        })?;
        self.history.scan(&[HEAD], &[HEAD], Order::Ascending, &mut |_, value| {
            history_link = Some(decode(value)?);
            Ok(false)
        })?;
        let (Some((position, meta)), Some(history_link)) = (head, history_link) else {
            return damaged("a table has no checkpoint");
        };
        Ok(Loaded {
            image: Image { meta, channels: channels.into_iter().collect(), notes },
            position,
            history_link,
        })
    }

    pub fn commit(&self, checkpoint: &Checkpoint) -> Result<()> {
        let Checkpoint { position, meta, dirty, history } = checkpoint;
        self.history.commit(&mut self.history_edits(position.link, history))?;

        let head = (vec![HEAD], Some(encode(&(position, meta))));
        let channels = dirty.channels.iter();
        let channels =
            channels.map(|(id, record)| (tagged(CHANNEL, &id.0.to_be_bytes()), Some(encode(record))));
        let notes = dirty.notes.iter().map(|(hash, note)| (tagged(NOTE, hash), note.clone()));
        self.records.commit(&mut iter::once(head).chain(channels).chain(notes).map(Ok))
    }

    fn history_edits(&self, link: Link, recent: &RecentRows) -> impl Iterator<Item = Result<Edit>> {
        let added = recent.rows.iter();
        let added =
            added.map(|(&(channel, place), htlcs)| Ok((rows::key(channel, place), Some(rows::value(htlcs)))));
        let deleted = recent.pruned.iter().flat_map(|channel| self.deletions(*channel));
        // Only a deletion can be an error, and it goes first.
        let edits =
            itertools::merge_join_by(added, deleted, |a: &Result<Edit>, b: &Result<Edit>| match (a, b) {
                (Ok(a), Ok(b)) => a.0 < b.0,
                _ => false,
            });
        iter::once(Ok((vec![HEAD], Some(encode(&link))))).chain(edits.map(|edit| edit.into_inner()))
    }

    /// An edit for each stored row of a channel.
    fn deletions(&self, channel: ChannelId) -> impl Iterator<Item = Result<Edit>> {
        let (mut from, last) = (Some(rows::key(channel, FIRST)), rows::key(channel, LAST));
        let next_keys = move || {
            let mut keys = Vec::new();
            let scanned = self.history.scan(&from.take()?, &last, Order::Ascending, &mut |key, _| {
                if keys.len() == KEYS_AT_A_TIME {
                    from = Some(key.to_vec());
                    return Ok(false);
                }
                keys.push(Ok((key.to_vec(), None)));
                Ok(true)
            });
            keys.extend(scanned.err().map(Err));
            Some(keys)
        };
        iter::from_fn(next_keys).flatten()
    }
}

fn tagged(tag: u8, rest: &[u8]) -> Vec<u8> {
    [&[tag], rest].concat()
}
