//! Having one replica do the curve arithmetic for revocations, before they go to all five.
//!
//! A replica does it itself for a revocation that comes without a voucher, so giving up costs only that.

use std::{collections::BTreeMap, time::Duration};

use channel::{ChannelName, Secret};
use quorum::{Answer, Fact, FactSet, HEAVY_SIGNATURES, ReplicaSet, Request, Time};

use super::{
    Ticket,
    call::Call,
    duties::{Duty, DutyTimes},
    link::Link,
    tracker::Owner,
};

/// Replicas that are asked for a batch, one after the other.
const TRIES: u8 = 2;

pub(super) type Sets = Vec<(Ticket, FactSet)>;

struct Batch {
    sets: Sets,
    gathers_until: Time,
    /// `None` while it gathers.
    duty: Option<Duty>,
    tries: u8,
}

#[derive(Default)]
pub(super) struct Vouching {
    batches: BTreeMap<u64, Batch>,
    times: DutyTimes,
}

/// The secret of a set that is one revocation. A payment may be waiting for any other set.
pub(super) fn lone_secret(set: &FactSet) -> Option<Secret> {
    if let [Fact::Revocation(revocation)] = set.facts[..] { Some(revocation.secret) } else { None }
}

/// Those who have saved a revocation vouch for it to those who have yet to get it.
pub(super) fn pass_on_voucher(call: &mut Call) {
    if let Request::Facts(set) = &mut call.request {
        set.voucher = call.poll.answers().find_map(|(_, answer)| match answer {
            Answer::FactsSaved(_, voucher) => *voucher,
            _ => None,
        });
    }
}

impl Vouching {
    /// The set must have a [`lone_secret`].
    pub fn push(&mut self, link: &mut Link, ticket: Ticket, set: FactSet, hold: Duration) {
        let has_room = |batch: &Batch| batch.duty.is_none() && batch.sets.len() < HEAVY_SIGNATURES;
        let newest = self.batches.last_key_value().filter(|(_, batch)| has_room(batch));
        let id = newest.map_or_else(|| link.next_id(), |(id, _)| *id);
        let batch = self.batches.entry(id).or_insert_with(|| Batch {
            sets: Vec::new(),
            gathers_until: link.now + hold,
            duty: None,
            tries: 0,
        });
        batch.sets.push((ticket, set));
        if !has_room(batch) {
            batch.gathers_until = link.now;
        }
        link.tracker.wake_at(id, Owner::Vouching, batch.gathers_until);
    }

    /// Returns the batch that was gathering.
    pub fn stop_gathering(&mut self, now: Time) -> Option<u64> {
        let (id, batch) = self.batches.iter_mut().next_back().filter(|(_, batch)| batch.duty.is_none())?;
        batch.gathers_until = now;
        Some(*id)
    }

    /// Returns the sets that go on without vouchers.
    pub fn drive(&mut self, link: &mut Link, id: u64) -> Sets {
        let Some(batch) = self.batches.get_mut(&id).filter(|batch| link.now >= batch.gathers_until) else {
            return Sets::new();
        };
        // A multiplication costs half of what a signature does.
        let duty =
            batch.duty.get_or_insert_with(|| Duty::new(ChannelName::of_first_node(id), batch.sets.len() / 2));
        let is_over = batch.tries == TRIES && link.now >= duty.late_at;
        let asked =
            if batch.tries < TRIES { duty.assign(link, &mut self.times) } else { ReplicaSet::default() };
        if !asked.is_empty() {
            batch.tries += 1;
            let secrets = batch.sets.iter().filter_map(|(_, set)| lone_secret(set)).collect();
            link.send(asked, id, Request::Vouch(secrets));
        }
        if is_over || duty.holders.is_empty() {
            return self.end(link, id);
        }
        link.tracker.wake_at(id, Owner::Vouching, duty.late_at);
        Sets::new()
    }

    /// Returns the sets that go on.
    pub fn hear(&mut self, link: &mut Link, id: u64, from: u8, answer: Answer) -> Sets {
        let Some(batch) = self.batches.get_mut(&id) else { return Sets::new() };
        let Answer::Vouchers(vouchers) = answer else {
            batch.duty.iter_mut().for_each(|duty| duty.declined(link, from));
            return self.drive(link, id);
        };
        batch.sets.iter_mut().zip(vouchers).for_each(|((_, set), voucher)| set.voucher = Some(voucher));
        if let Some(duty) = batch.duty.take() {
            duty.done(link, &mut self.times, from);
        }
        self.end(link, id)
    }

    pub fn end_all(&mut self, link: &mut Link) -> Sets {
        let ids: Vec<_> = self.batches.keys().copied().collect();
        ids.into_iter().flat_map(|id| self.end(link, id)).collect()
    }

    fn end(&mut self, link: &mut Link, id: u64) -> Sets {
        link.tracker.end(id);
        let Some(mut batch) = self.batches.remove(&id) else { return Sets::new() };
        batch.duty.iter_mut().for_each(|duty| duty.release(link));
        batch.sets
    }
}
