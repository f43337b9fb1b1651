//! What the store keeps in memory between two checkpoints.

use quorum::{Change, Damage, Image, Meta, PromisesByNode, Record, RecordId, Write};

use crate::{HistoryReader, checkpoint::Dirty, holdings::Holdings, reclaim::Freed};

/// A changed channel brings a checkpoint nearer by this much, so that small changes to many channels do not
/// add up to a huge one.
const DIRTY_CHANNEL_BYTES: u64 = 256;

/// What the log holds beyond the newest checkpoint begun.
pub(crate) struct Backlog {
    pub meta: Meta,
    pub added_nodes: PromisesByNode,
    pub resumptions: quorum::Resumptions,
    /// As the start found it. It counts only while `meta` says so.
    pub damage: Option<Damage>,
    pub dirty: Dirty,
    pub has_every_record: bool,
    pub log_bytes: u64,
    pub history: HistoryReader,
    pub holdings: Holdings,
    /// Since the last flush.
    pub freed: Freed,
}

impl Backlog {
    /// `image` is the checkpoint's.
    pub fn new(image: &Image, log_bytes: u64, history: HistoryReader) -> Self {
        let (holdings, dirty, freed) = (Holdings::of(image), Dirty::default(), Freed::default());
        let (meta, damage) = (image.meta, image.damage.clone());
        Self {
            meta,
            added_nodes: image.added_nodes.clone(),
            resumptions: image.resumptions.clone(),
            damage,
            dirty,
            has_every_record: false,
            log_bytes,
            history,
            holdings,
            freed,
        }
    }

    pub fn add(&mut self, write: Write) {
        self.meta.follow(&write.change);
        match write.change {
            Change::Resumptions(ref resumptions) => self.resumptions.clone_from(resumptions),
            Change::Promises(node, promises) => _ = self.added_nodes.insert(node, promises),
            Change::Gap(gap) => self.history.open_gap(gap),
            Change::DamagedValue(value) if self.history.values.add_damaged(value) => {
                self.dirty.insert(RecordId::Value(value.id), Record::DamagedValue(value));
            }
            _ => {}
        }
        if let Some(value) = write.value {
            if let Some(bytes) = self.holdings.put_value(&value) {
                self.freed.add(value.clone(), bytes);
            }
            self.history.values.add(value.clone());
            self.dirty.insert(RecordId::Value(value.id), Record::Value(value));
        }
        let Some(record) = write.channel else { return };
        self.holdings.put_channel(record.clone());
        if record.pruned {
            self.history.prune(record.id);
        } else {
            self.history.add(record.id, write.history);
        }
        self.dirty.insert(RecordId::Channel(record.id), Record::Channel(record));
    }

    pub fn weight(&self) -> u64 {
        self.log_bytes + self.dirty.len() as u64 * DIRTY_CHANNEL_BYTES
    }
}
