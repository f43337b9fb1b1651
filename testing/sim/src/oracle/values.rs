//! What is true of the nodes' values. A put is saved from the moment that three replicas have said so under one
//! vector, whether or not its writer hears them.

use std::{collections::BTreeMap, sync::Arc};

use channel::NodeId;
use quorum::{
    Address, Body, Epoch, MAJORITY, Message, Registers, ReplicaSet, Request, Stamp, Value, ValueId,
    ValueName, ValueSummary, Vector,
};
use rustc_hash::FxHashMap;
use writer::{Error, Reply, Values};

use super::Oracle;
use crate::client::OPERATOR;

#[derive(Default)]
pub(super) struct ValueTruth {
    /// In the order in which they were asked for.
    puts: Vec<Put>,
    /// The place among `puts` of each that has been sent.
    stamped: BTreeMap<(ValueName, Stamp), usize>,
    requests: FxHashMap<(Address, u64), Sent>,
    /// The newest that is saved, or that a read has returned.
    pub newest: Registers,
    /// The newest that was saved under each epoch.
    saved_under: BTreeMap<Epoch, Registers>,
    /// For each read, its node, its epoch and the highest stamps that what it returned can have had.
    reads: Vec<(NodeId, Epoch, BTreeMap<ValueName, Stamp>)>,
    /// The highest epoch that a read has returned, and to whom.
    highest_read: BTreeMap<NodeId, (u64, u64)>,
    acknowledged: usize,
}

struct Put {
    client: u64,
    id: ValueName,
    /// The allocation tells one empty put from another.
    bytes: Arc<[u8]>,
}

struct Sent {
    epoch: Epoch,
    values: Vec<Value>,
    savers: FxHashMap<Vector, ReplicaSet>,
}

impl ValueTruth {
    fn place_of(&self, bytes: &Arc<[u8]>) -> Option<usize> {
        self.puts.iter().rposition(|put| Arc::ptr_eq(&put.bytes, bytes))
    }

    /// Each put for the id that has been sent, by rising stamp.
    fn sent(&self, id: ValueName) -> impl Iterator<Item = (Stamp, usize)> {
        let from_id = self.stamped.range((id, Stamp::default())..);
        from_id.take_while(move |(key, _)| key.0 == id).map(|(key, place)| (key.1, *place))
    }
}

impl Oracle {
    pub fn values_saved(&self) -> u32 {
        self.values.newest.in_use() as u32
    }

    /// How many puts and reads have succeeded.
    pub fn value_successes(&self) -> (usize, usize) {
        (self.values.acknowledged, self.values.reads.len())
    }

    pub(super) fn put_asked(&mut self, client: u64, id: ValueId, bytes: Arc<[u8]>) {
        let node = self.node_of(Address::Client(client)).unwrap_or_default();
        self.values.puts.push(Put { client, id: ValueName { node, id }, bytes });
    }

    pub(super) fn has_put(&self, node: NodeId, id: ValueName, stamp: Stamp) -> bool {
        self.values.stamped.contains_key(&(id.within(node), stamp))
    }

    /// Puts are judged in their writer's order. They leave replica by replica, so a later one may leave first.
    pub fn queued(&mut self, from: Address, message: &Message) {
        if let Body::Request(Request::PutValues { epoch, values }) = &message.body
            && !self.is_foreign(message.head.birth)
        {
            self.values_sent((from, message.id), *epoch, values);
        }
    }

    pub(super) fn values_sent(&mut self, key: (Address, u64), epoch: Epoch, values: &[Value]) {
        let node = self.node_of(key.0).unwrap_or_default();
        let values =
            Vec::from_iter(values.iter().map(|value| Value { id: value.id.within(node), ..value.clone() }));
        for value in &values {
            let truth = &self.values;
            if let Some(place) = truth.stamped.get(&(value.id, value.stamp)) {
                let is_same = truth.puts[*place].bytes == value.bytes;
                require!(self.record, is_same, "one put for each stamp", "{value:?}");
                self.record.path(value.stamp.epoch < epoch, "a value is written back");
                // An equal retry keeps its stamp, which stands for it only while no later put has been sent.
                let is_newest = truth.sent(value.id).all(|(stamp, other)| {
                    stamp <= value.stamp || truth.puts[other].client != truth.puts[*place].client
                });
                let is_retry = |retry: &usize| {
                    let (first, again) = (&truth.puts[*place], &truth.puts[*retry]);
                    retry > place && (first.client, first.id) == (again.client, again.id) && is_newest
                };
                if let Some(retry) = truth.place_of(&value.bytes).filter(is_retry) {
                    self.values.stamped.insert((value.id, value.stamp), retry);
                }
                continue;
            }
            let place = truth.place_of(&value.bytes).filter(|place| truth.puts[*place].id == value.id);
            let Some(place) = place else {
                return self.record.fail("only puts are sent", format!("{value:?}"));
            };
            let mut own = truth
                .sent(value.id)
                .filter(|(_, other)| truth.puts[*other].client == truth.puts[place].client);
            let is_in_order = own.all(|(stamp, other)| stamp < value.stamp && other <= place);
            drop(own);
            require!(self.record, is_in_order, "puts keep their order", "{value:?}");
            self.values.stamped.insert((value.id, value.stamp), place);
        }
        self.values.requests.entry(key).or_insert_with(|| Sent {
            epoch,
            values,
            savers: FxHashMap::default(),
        });
    }

    pub(super) fn values_flushed(&mut self, from: u8, key: (Address, u64), vector: Vector) {
        let truth = &mut self.values;
        let Some(Sent { epoch, values, savers }) = truth.requests.get_mut(&key) else { return };
        let savers = savers.entry(vector).or_default();
        savers.insert(from);
        if savers.len() < MAJORITY {
            return;
        }
        for value in values.iter() {
            truth.newest.merge(value.clone());
            truth.saved_under.entry(*epoch).or_default().merge(value.clone());
            let mut later_reads =
                truth.reads.iter().filter(|(node, reader, _)| *node == value.id.node && reader > epoch);
            let was_read = later_reads.all(|(.., read)| read.get(&value.id) >= Some(&value.stamp));
            require!(self.record, was_read, "a read fences earlier puts", "{value:?} is saved after it");
        }
        self.check_values_held();
    }

    pub(super) fn put_answered(&mut self, bytes: &Arc<[u8]>, result: &Result<Reply, Error>) {
        let truth = &self.values;
        let place = truth.place_of(bytes).expect("every put is asked for");
        let Put { client, id, .. } = truth.puts[place];
        match result {
            Ok(_) => {
                let newest = truth.newest.get(id).map(|value| value.stamp);
                // Its writer may have replaced it in flight.
                let is_saved = truth.sent(id).any(|(stamp, other)| {
                    other >= place && truth.puts[other].client == client && Some(stamp) <= newest
                });
                require!(self.record, is_saved, "saved means saved", "put {place} to {id:?}");
                self.values.acknowledged += 1;
            }
            Err(Error::Refused(_)) => {
                let is_unsent = truth.sent(id).all(|(_, other)| other != place);
                require!(self.record, is_unsent, "refused changes nothing", "put {place} to {id:?}");
            }
            Err(_) => {}
        }
    }

    /// `before` is what was saved when the read began.
    pub(super) fn values_read(&mut self, client: u64, read: &Values, before: &Registers) {
        let Some(epoch) = self.nodes.get(&client).and_then(|node| node.epoch).filter(|_| client != OPERATOR)
        else {
            return self.record.fail("only the node reads values", format!("client {client}"));
        };
        let node = self.node_of(Address::Client(client)).unwrap_or_default();
        let truth = &mut self.values;
        let mut owed = before.clone();
        let earlier = truth.saved_under.range(..epoch).flat_map(|(_, saved)| saved.iter());
        earlier.for_each(|value| _ = owed.merge(value.clone()));

        let own = truth.puts.iter().filter(|put| put.id.node == node);
        let mut returned: BTreeMap<_, _> = own.map(|put| (put.id, Arc::default())).collect();
        returned.extend(read.values.iter().map(|(id, bytes)| (ValueName { node, id: *id }, bytes.clone())));
        let mut highest = BTreeMap::new();
        for (id, bytes) in returned {
            let least = owed.get(id).map(|value| value.stamp);
            let fitting = truth
                .sent(id)
                .filter(|(stamp, place)| Some(*stamp) >= least && truth.puts[*place].bytes == bytes);
            let stamps = Vec::from_iter(fitting.map(|(stamp, _)| stamp));
            highest.extend(stamps.last().map(|stamp| (id, *stamp)));
            match stamps.first() {
                _ if least.is_none() && bytes.is_empty() => {}
                Some(&stamp) => _ = truth.newest.merge(Value { id, stamp, bytes }),
                None => {
                    self.record.fail("a read of values is current", format!("{id:?} is older than {least:?}"))
                }
            }
        }
        truth.reads.push((node, epoch, highest));
        let is_latest = truth.reads.iter().all(|(reader, other, _)| *reader != node || *other <= epoch);
        let highest_read = truth.highest_read.entry(node).or_default();
        let (number, reader) = *highest_read;
        let is_above = !is_latest || reader == client || read.epoch > number;
        require!(self.record, is_above, "a later writer reads a higher epoch", "client {client}");
        *highest_read = (number, reader).max((read.epoch, client));
        self.check_values_held();
    }

    pub(super) fn check_values_held(&self) {
        for value in self.values.newest.iter() {
            let is_held = self.on_a_majority(|disk| !disk.values.lacks(&value.summary()));
            require!(self.record, is_held, "three disks hold a saved value", "{value:?}");
        }
    }
}

/// The first of `owed` that is neither held nor replaced.
pub(super) fn first_lacking<'a>(held: &Registers<ValueSummary>, owed: &'a Registers) -> Option<&'a Value> {
    owed.iter().find(|value| held.lacks(&value.summary()))
}
