//! Nodes with mempools of their own, and transactions on their way between them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Wtxid;
use trace::NodeSettings;

use crate::candidate::Candidate;
use crate::mempool::Mempool;
use crate::{Chain, Node, Place};

/// What one node has announced to another: a transaction, after its parent if it has just one that is unconfirmed.
#[derive(Clone, Debug)]
struct Parcel {
    from: Place,
    to: Place,
    package: Vec<Arc<Candidate>>,
    sat_per_kwu: u64,
}

/// What waits to be relayed to one node, the dearest first.
#[derive(Clone, Debug, Default)]
struct Queue {
    parcels: BTreeMap<(Reverse<u64>, u64), Parcel>,
    free_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Relay {
    now: Duration,
    sent: u64,
    /// By time of arrival, and then in the order sent.
    in_flight: BTreeMap<(Duration, u64), Parcel>,
    queues: BTreeMap<Place, Queue>,
    /// The height at which each node announced each transaction.
    announced: BTreeMap<(Place, Wtxid), u32>,
    /// The height at which old announcements were last forgotten.
    swept_at: u32,
}

/// Core remembers the last 50,000 transactions that each peer knows of, and announces none of them again. At 7 a
/// second, that is this many blocks.
const REMEMBERED_BLOCKS: u32 = 12;

impl Chain {
    /// Gives the replica a node of its own, which starts with the miner's mempool, or changes its settings.
    pub fn set_node(&mut self, replica: u8, settings: NodeSettings) {
        let place = Place::Replica(replica);
        if !self.mempools.contains_key(&place) {
            self.mempools.insert(place, self.mempools[&Place::Miner].clone());
        }
        let mempool = self.mempool_mut(place);
        mempool.settings = Some(settings);
        mempool.trim();
    }

    pub fn node(&self, place: impl Into<Place>) -> Node<'_> {
        Node { chain: self, mempool: &self.mempools[&self.resolve(place.into())] }
    }

    /// Moves the relay's clock to `now`, which counts from any fixed start, and delivers what is due.
    pub fn pass_time(&mut self, now: Duration) {
        self.relay.now = self.relay.now.max(now);
        let now = self.relay.now;
        while let Some(first) = self.relay.in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let ((due, number), parcel) = first.remove_entry();
            let to = parcel.to;
            self.serve_queue(to, due);
            let queue = self.relay.queues.entry(to).or_default();
            queue.free_at = queue.free_at.max(due);
            queue.parcels.insert((Reverse(parcel.sat_per_kwu), number), parcel);
            self.serve_queue(to, due);
        }
        Vec::from_iter(self.relay.queues.keys().copied())
            .into_iter()
            .for_each(|to| self.serve_queue(to, now));
    }

    fn serve_queue(&mut self, to: Place, until: Duration) {
        let Some(mut queue) = self.relay.queues.remove(&to) else { return };
        while queue.free_at <= until
            && let Some((_, Parcel { from, package, .. })) = queue.parcels.pop_first()
        {
            let lacked_by =
                |at: Place| package.iter().filter(|one| self.mempools[&at].get(one.txid).is_none()).count();
            let gap = self.mempools[&from].relay_gap().max(self.mempools[&to].relay_gap());
            // What has been replaced or mined while it waited takes no turn.
            if gap.is_zero() || lacked_by(from) == 0 {
                queue.free_at += gap * lacked_by(to) as u32;
                // A node tells nobody what it refused.
                drop(self.gate(to).admit_any(&package));
            }
        }
        if queue.free_at > until {
            self.relay.queues.insert(to, queue);
        }
    }

    pub(crate) fn has_arrivals(&self, now: Duration) -> bool {
        self.relay.in_flight.first_key_value().is_some_and(|((due, _), _)| *due <= now)
            || self.relay.queues.values().any(|queue| queue.free_at <= now && !queue.parcels.is_empty())
    }

    /// Whether any mempool holds a transaction, or one is on its way to one.
    pub fn has_unconfirmed(&self) -> bool {
        !self.relay.in_flight.is_empty()
            || self.relay.queues.values().any(|queue| !queue.parcels.is_empty())
            || self.mempools.values().any(|mempool| mempool.weight > 0)
    }

    /// Announces those of `package` that the node holds, unless it has done so lately.
    pub(crate) fn announce(&mut self, from: Place, package: &[Arc<Candidate>]) {
        let (from, height) = (self.resolve(from), self.tip().height);
        if std::mem::replace(&mut self.relay.swept_at, height) != height {
            self.relay.announced.retain(|_, at| height < *at + REMEMBERED_BLOCKS);
        }
        let source = &self.mempools[&from];
        let mut fresh = Vec::from_iter(package.iter().filter_map(|member| source.get(member.txid)));
        fresh.retain(|entry| !self.relay.announced.contains_key(&(from, entry.candidate.wtxid)));
        self.relay.announced.extend(fresh.iter().map(|entry| ((from, entry.candidate.wtxid), height)));
        for (to, mempool) in self.mempools.iter().filter(|(to, _)| **to != from) {
            let due = self.relay.now + source.relay_delay().max(mempool.relay_delay());
            for &entry in &fresh {
                // Core's relay fetches a missing parent and judges the pair, but no larger package.
                let parent = source.entries_of(&entry.parents).filter(|_| entry.parents.len() == 1);
                let members = Vec::from_iter(parent.chain([entry]));
                let sat_per_kwu = members.iter().map(|entry| entry.fee.to_sat() * 1000).sum::<u64>()
                    / members.iter().map(|entry| entry.candidate.weight).sum::<u64>();
                let package = members.iter().map(|entry| entry.candidate.clone()).collect();
                self.relay.sent += 1;
                self.relay
                    .in_flight
                    .insert((due, self.relay.sent), Parcel { from, to: *to, package, sat_per_kwu });
            }
        }
        self.pass_time(self.relay.now);
    }

    pub(crate) fn mempool_mut(&mut self, place: Place) -> &mut Mempool {
        self.mempools.get_mut(&self.resolve(place)).expect("the miner has a mempool")
    }

    pub(crate) fn resolve(&self, place: Place) -> Place {
        if self.mempools.contains_key(&place) { place } else { Place::Miner }
    }
}

impl Mempool {
    fn relay_gap(&self) -> Duration {
        let limit = self.settings.and_then(|settings| settings.relay_per_s);
        limit.map_or(Duration::ZERO, |per_second| Duration::from_secs(1) / per_second.get())
    }

    fn relay_delay(&self) -> Duration {
        Duration::from_millis(self.settings.map_or(0, |settings| settings.relay_ms.into()))
    }
}
