//! The node's values. A put is blind: its stamp alone puts it after every earlier one.

mod read;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use quorum::{
    Answer, Epoch, FLAG_BYTES, Refusal, Request, Stamp, Time, Value, ValueId, ValueSummary, Vector,
    check_value_size,
};
use rustc_hash::FxHashMap;

use self::read::{Known, Read};
use super::{
    Error, GIVE_UP, Reply, Ticket,
    call::{Call, Ending},
    link::{Link, admit},
};

const MAX_PUTS: usize = 4096;
/// What the queue of one link holds. More would be dropped there, and wait to be sent again.
const MAX_BYTES_IN_FLIGHT: usize = 8 << 20;
const MAX_READS: usize = 4;
const LOOK_AT_READS_EVERY: Duration = Duration::from_millis(2);

struct Put {
    id: ValueId,
    bytes: Arc<[u8]>,
    /// By how much it shortens the value.
    frees: usize,
    /// An earlier try's, which it keeps for as long as that epoch lasts.
    stamp: Option<Stamp>,
    ticket: Ticket,
    since: Time,
    /// `None` while the writer has no epoch, and for a put that only waits for a later one.
    call: Option<Call>,
}

#[derive(Default)]
pub(super) struct ValueCalls {
    epoch: Option<Epoch>,
    /// By request id, which is also the attempt in a new stamp. A writer's request ids only rise.
    puts: BTreeMap<u64, Put>,
    bytes_in_flight: usize,
    /// The lengths that this writer has read or put.
    lengths: FxHashMap<ValueId, usize>,
    /// Each id's last put, if that shortened it and ended as unknown. A full disk that has it would take no second
    /// one, which frees nothing, but confirms the same one again.
    unconfirmed_shrinks: FxHashMap<ValueId, Put>,
    known: Known,
    /// By the puts that were confirmed since this was last taken.
    pub freed_bytes: u64,
    reads: Vec<(Ticket, Read)>,
}

impl ValueCalls {
    pub fn put(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        id: ValueId,
        bytes: Arc<[u8]>,
        is_over_quota: bool,
    ) -> Result<(), Error> {
        check_value_size(id, bytes.len())?;
        admit(link.has_majority(), self.puts.len(), MAX_PUTS)?;
        if self.bytes_in_flight + bytes.len() > MAX_BYTES_IN_FLIGHT {
            return Err(Refusal::Overloaded.into());
        }
        let first_try = self.unconfirmed_shrinks.get(&id).filter(|put| put.bytes == bytes);
        let held = self.lengths.get(&id).copied().unwrap_or(0) + first_try.map_or(0, |put| put.frees);
        let stamp = first_try.and_then(|put| put.stamp);
        if bytes.len() > FLAG_BYTES.max(held / 2) && !link.has_majority_with_room() {
            return Err(Refusal::DisksFull.into());
        }
        if is_over_quota && bytes.len() > held {
            return Err(Refusal::ValuesFull.into());
        }
        self.lengths.insert(id, bytes.len());
        self.unconfirmed_shrinks.remove(&id);
        let frees = held.saturating_sub(bytes.len());
        self.begin(link, Put { id, bytes, frees, stamp, ticket, since: link.now, call: None });
        Ok(())
    }

    pub fn read(&mut self, link: &mut Link, ticket: Ticket, is_check: bool) -> Result<(), Error> {
        admit(link.has_majority(), self.reads.len(), MAX_READS)?;
        self.reads.push((ticket, Read::new(link, is_check.then(|| self.known.clone()))));
        self.drive_reads(link);
        Ok(())
    }

    pub fn awaits(&self, request: u64) -> bool {
        self.puts.contains_key(&request) || self.reads.iter().any(|(_, read)| read.awaits(request))
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, request: u64, vector: &Vector, answer: Answer) {
        if let Some(call) = self.puts.get_mut(&request).and_then(|put| put.call.as_mut()) {
            call.hear(link, from, vector, answer);
            self.drive_put(link, request);
        } else if let Some((_, read)) = self.reads.iter_mut().find(|(_, read)| read.awaits(request)) {
            read.hear(link, from, request, vector, answer);
            self.drive_reads(link);
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.puts.is_empty() || !self.reads.is_empty()
    }

    pub fn next_due(&self, link: &Link) -> Time {
        let read = if self.reads.is_empty() { Time::MAX } else { link.now + LOOK_AT_READS_EVERY };
        self.puts.values().flat_map(|put| &put.call).map(|call| call.next_due(link)).fold(read, Time::min)
    }

    pub fn tick(&mut self, link: &mut Link) {
        for request in self.puts.keys().copied().collect::<Vec<_>>() {
            self.drive_put(link, request);
        }
        self.drive_reads(link);
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.puts.values_mut().flat_map(|put| &mut put.call).for_each(|call| call.ask_again(replica));
        self.reads.iter_mut().for_each(|(_, read)| read.ask_again(replica));
    }

    /// Whatever is under way starts again, and puts keep their order.
    pub fn change_epoch(&mut self, link: &mut Link, epoch: Option<Epoch>) {
        (self.epoch, self.bytes_in_flight) = (epoch, 0);
        let newest: FxHashMap<_, _> = self.puts.iter().map(|(request, put)| (put.id, *request)).collect();
        for (request, put) in mem::take(&mut self.puts) {
            if newest[&put.id] == request {
                self.begin(link, put);
            } else {
                // A new stamp would rank it above the later put that has gone out already. It ends with that one.
                self.bytes_in_flight += put.bytes.len();
                self.puts.insert(request, Put { call: None, ..put });
            }
        }
        self.reads.iter_mut().for_each(|(_, read)| *read = Read::new(link, read.known.take()));
    }

    pub fn fence(&mut self, link: &mut Link) {
        let Self { puts, reads, .. } = mem::take(self);
        let tickets = puts.into_values().map(|put| put.ticket).chain(reads.iter().map(|read| read.0));
        tickets.for_each(|ticket| link.finish(ticket, Err(Error::Fenced)));
    }

    fn begin(&mut self, link: &mut Link, mut put: Put) {
        let request = link.next_id();
        put.stamp = self.epoch.map(|epoch| {
            put.stamp.filter(|stamp| stamp.epoch == epoch).unwrap_or(Stamp { epoch, attempt: request })
        });
        put.call = put.stamp.map(|stamp| {
            let value = Value { id: put.id.into(), stamp, bytes: put.bytes.clone() };
            Call::new(link, Request::PutValues { epoch: stamp.epoch, values: vec![value] })
        });
        self.bytes_in_flight += put.bytes.len();
        self.puts.insert(request, put);
        self.drive_put(link, request);
    }

    fn drive_put(&mut self, link: &mut Link, request: u64) {
        let Some(put) = self.puts.get_mut(&request) else { return };
        let result = match put.call.as_mut().and_then(|call| call.ending(link)) {
            Some(Ending::Agreed) => Ok(Reply::ValueSaved),
            None if link.has_majority() && link.now < put.since + GIVE_UP => {
                return put.call.iter_mut().for_each(|call| call.ask(link, request));
            }
            // Even if three have refused it, the others may hold it.
            _ => Err(Error::Unknown),
        };
        // The id's earlier puts end with it, or a new epoch could stamp one of them above it.
        let id = put.id;
        if let Some(stamp) = put.stamp.filter(|_| result.is_ok()) {
            self.known.merge(ValueSummary { id: id.into(), stamp, len: put.bytes.len() as u32 });
            self.freed_bytes += put.frees as u64;
        }
        let is_last_unknown = result.is_err() && !self.puts.range(request + 1..).any(|(_, put)| put.id == id);
        for (its_request, put) in self.puts.extract_if(..=request, |_, put| put.id == id) {
            self.bytes_in_flight -= put.bytes.len();
            link.finish(put.ticket, result.clone());
            if is_last_unknown && its_request == request && put.frees > 0 {
                self.unconfirmed_shrinks.insert(id, Put { call: None, ..put });
            }
        }
    }

    fn drive_reads(&mut self, link: &mut Link) {
        self.reads.retain_mut(|(ticket, read)| {
            let Some(result) = read.drive(link, self.epoch) else { return true };
            if let Ok(Reply::Values(found)) = &result {
                for (id, bytes) in &found.values {
                    self.lengths.entry(*id).or_insert(bytes.len());
                }
                // The read may have missed a put of this writer's that was confirmed meanwhile.
                let earlier = mem::replace(&mut self.known, read.summaries().collect());
                for own in earlier.iter().filter(|put| Some(put.stamp.epoch) == self.epoch) {
                    self.known.merge(*own);
                }
            }
            link.finish(*ticket, result);
            false
        });
    }
}
