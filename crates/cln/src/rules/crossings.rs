//! The values that stand for the unguarded half of a forward between a guarded channel and an unguarded one.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::Preimage;
use client::ValueId;

use crate::protocol::{listing::Listed, peer::BoltId};

/// An incoming HTLC's channel and id.
pub type Key = (BoltId, u64);

#[derive(BorshSerialize, BorshDeserialize)]
enum Value {
    /// It came in unguarded, and is paid onward. The cluster drops a preimage that no channel of its own needs.
    Receipt(Key, Preimage),
    /// How many HTLCs the node had offered on an unguarded channel, at its last forward from a guarded one.
    Offers(BoltId, u64),
}

#[derive(Default)]
pub struct Crossings {
    receipts: HashMap<Key, (ValueId, Preimage)>,
    offers: HashMap<BoltId, (ValueId, u64)>,
    ids: Ids,
}

#[derive(Default)]
struct Ids {
    free: BTreeSet<ValueId>,
    unused: u32,
}

impl Ids {
    fn take(&mut self) -> ValueId {
        self.free.pop_first().unwrap_or_else(|| {
            self.unused += 1;
            ValueId(self.unused - 1)
        })
    }
}

impl Value {
    fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector takes any bytes")
    }
}

impl Crossings {
    /// Takes a value that an earlier run has put.
    pub fn read(&mut self, id: ValueId, bytes: &[u8]) -> Result<()> {
        self.ids.unused = self.ids.unused.max(id.0 + 1);
        match borsh::from_slice(bytes).context("another program has used this bundle")? {
            Value::Receipt(key, preimage) => {
                self.ids.free.extend(self.receipts.insert(key, (id, preimage)).map(|(twin, _)| twin));
            }
            Value::Offers(channel, count) => {
                let (_, most) = self.offers.entry(channel).or_insert((id, count));
                *most = count.max(*most);
            }
        }
        Ok(())
    }

    /// The value to put.
    pub fn write_receipt(&mut self, key: Key, preimage: Preimage) -> (ValueId, Vec<u8>) {
        let id = self.receipts.get(&key).map_or_else(|| self.ids.take(), |(id, _)| *id);
        self.receipts.insert(key, (id, preimage));
        (id, Value::Receipt(key, preimage).encode())
    }

    /// The value to put. It never falls, so a put that is repeated late undoes nothing.
    pub fn write_offers(&mut self, listed: &Listed) -> (ValueId, Vec<u8>) {
        let (id, most) = self.offers.entry(listed.id()).or_insert_with(|| (self.ids.take(), 0));
        *most = listed.out_payments_offered.max(*most);
        (*id, Value::Offers(listed.id(), *most).encode())
    }

    /// Fails if the database lacks a forward from a guarded channel, which it would refund or make again.
    pub fn check(&self, listed: &Listed) -> Result<()> {
        let saved = self.offers.get(&listed.id()).map_or(0, |(_, count)| *count);
        ensure!(
            saved <= listed.out_payments_offered,
            "the database lacks a forward over the unguarded channel {}",
            listed.id()
        );
        Ok(())
    }

    pub fn receipt(&self, key: Key) -> Option<Preimage> {
        self.receipts.get(&key).map(|(_, preimage)| *preimage)
    }

    pub fn receipt_keys(&self) -> BTreeSet<Key> {
        self.receipts.keys().copied().collect()
    }

    /// Their HTLCs have ended, so later values may overwrite them.
    pub fn release(&mut self, keys: BTreeSet<Key>) {
        self.ids.free.extend(keys.iter().filter_map(|key| self.receipts.remove(key)).map(|(id, _)| id));
    }
}
