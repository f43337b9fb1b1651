//! The preimages of HTLCs that came in on an unguarded channel and were paid onward over a guarded one.
//!
//! The cluster drops a preimage that no channel of its own needs, so each of these is kept as a value.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use channel::Preimage;
use client::ValueId;

use crate::protocol::peer::BoltId;

/// An incoming HTLC's channel and id.
pub type Key = (BoltId, u64);

#[derive(Default)]
pub struct Receipts {
    ids: HashMap<Key, ValueId>,
    free: BTreeSet<ValueId>,
    unused: u32,
}

impl Receipts {
    /// Takes a value that an earlier run has put.
    pub fn read(&mut self, id: ValueId, bytes: &[u8]) -> Result<(Key, Preimage)> {
        let (key, preimage) = borsh::from_slice(bytes).context("another program has used this bundle")?;
        self.unused = self.unused.max(id.0 + 1);
        self.free.extend(self.ids.insert(key, id));
        Ok((key, preimage))
    }

    /// The value to put.
    pub fn write(&mut self, key: Key, preimage: Preimage) -> (ValueId, Vec<u8>) {
        let id = self.ids.entry(key).or_insert_with(|| self.free.pop_first().unwrap_or(ValueId(self.unused)));
        self.unused = self.unused.max(id.0 + 1);
        (*id, borsh::to_vec(&(key, preimage)).expect("a vector takes any bytes"))
    }

    pub fn keys(&self) -> BTreeSet<Key> {
        self.ids.keys().copied().collect()
    }

    /// Their HTLCs have ended, so later ones may overwrite them.
    pub fn release(&mut self, keys: BTreeSet<Key>) {
        self.free.extend(keys.iter().filter_map(|key| self.ids.remove(key)));
    }
}
