//! The values that stand for the unguarded half of a forward between a guarded channel and an unguarded one.
//!
//! If it came in unguarded, that is its preimage, which the cluster drops once no channel of its own needs it.
//! If it went out unguarded, that is the count of the channel's offers, which shows a database to be old.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use channel::Preimage;
use client::ValueId;

use crate::protocol::{listing::Listed, peer::BoltId};

/// An incoming HTLC's channel and id.
pub type Key = (BoltId, u64);

#[derive(Default)]
pub struct Receipts {
    ids: HashMap<Key, ValueId>,
    offers: HashMap<BoltId, (ValueId, u64)>,
    free: BTreeSet<ValueId>,
    unused: u32,
}

impl Receipts {
    /// Takes a value that an earlier run has put. The two kinds differ in length.
    pub fn read(&mut self, id: ValueId, bytes: &[u8]) -> Result<Option<(Key, Preimage)>> {
        self.unused = self.unused.max(id.0 + 1);
        if let Ok((channel, count)) = borsh::from_slice::<(BoltId, u64)>(bytes) {
            let (_, most) = self.offers.entry(channel).or_insert((id, count));
            *most = count.max(*most);
            return Ok(None);
        }
        let (key, preimage) = borsh::from_slice(bytes).context("another program has used this bundle")?;
        self.free.extend(self.ids.insert(key, id));
        Ok(Some((key, preimage)))
    }

    /// The value to put.
    pub fn write(&mut self, key: Key, preimage: Preimage) -> (ValueId, Vec<u8>) {
        let id = self.ids.get(&key).copied().unwrap_or_else(|| self.take_id());
        self.ids.insert(key, id);
        (id, borsh::to_vec(&(key, preimage)).expect("a vector takes any bytes"))
    }

    /// The value to put. It never falls, so a put that is repeated late undoes nothing.
    pub fn write_offers(&mut self, listed: &Listed) -> (ValueId, Vec<u8>) {
        let (id, saved) = self.offers.get(&listed.id()).copied().unwrap_or_else(|| (self.take_id(), 0));
        let count = listed.out_payments_offered.max(saved);
        self.offers.insert(listed.id(), (id, count));
        (id, borsh::to_vec(&(listed.id(), count)).expect("a vector takes any bytes"))
    }

    /// Fails if the database lacks a forward from a guarded channel, which it would refund or make again.
    pub fn check(&self, listed: &Listed) -> Result<()> {
        ensure!(
            self.offers.get(&listed.id()).is_none_or(|(_, saved)| *saved <= listed.out_payments_offered),
            "the database lacks a forward over the unguarded channel {}",
            listed.id()
        );
        Ok(())
    }

    fn take_id(&mut self) -> ValueId {
        let id = self.free.pop_first().unwrap_or(ValueId(self.unused));
        self.unused = self.unused.max(id.0 + 1);
        id
    }

    pub fn keys(&self) -> BTreeSet<Key> {
        self.ids.keys().copied().collect()
    }

    /// Their HTLCs have ended, so later ones may overwrite them.
    pub fn release(&mut self, keys: BTreeSet<Key>) {
        self.free.extend(keys.iter().filter_map(|key| self.ids.remove(key)));
    }
}
