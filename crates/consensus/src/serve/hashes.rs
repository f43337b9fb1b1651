//! Payment hashes across channels: who has received or offered each, and which have a saved preimage.
//!
//! Everything goes by node and hash. A payment that crosses two of our nodes is defended hop by hop, as between strangers.
//!
//! None of this is stored. A restart finds the hashes and preimages in the records again, and forgets only
//! which HTLCs came late, so that they all count.

mod index;
mod order;
mod sharing;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use channel::{ChannelName, Direction, HistoryRow, Htlc, NodeId, PaymentHash, Preimage};
use quorum::{Change, Channel, Fact, HashPrefix, Time, prefix};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub(crate) use self::sharing::{other_receivers, share_preimages};
use self::{index::HashIndex, order::Order, sharing::Backlog};

struct Known {
    preimage: Preimage,
    /// Or when the node last saved it again, or a copy last showed a forward, whose incoming HTLC may be among the copies still to come.
    learned_at: Time,
    /// The node's records that hold the preimage, tombstones aside.
    channels: u32,
    /// The node has offered an HTLC with this hash since. Its incoming one may not have reached us yet.
    is_forwarded_again: bool,
}

#[derive(Default)]
pub(crate) struct Hashes {
    received: HashIndex,
    offered: HashIndex,
    order: Order,
    /// As of the last change or tick.
    now: Time,
    known: BTreeMap<(NodeId, PaymentHash), Known>,
    /// Received HTLCs that came after their preimage, and that we have neither paid onward nor settled. Any
    /// payer can send those, and giving them up costs us nothing, so they set no deadline.
    late: BTreeMap<ChannelName, Vec<Htlc>>,
    late_by_hash: HashIndex,
    /// The channels whose late HTLCs the watcher has yet to be told.
    retold: BTreeSet<ChannelName>,
    /// Preimages that a channel with their hash may lack.
    to_share: Vec<(ChannelName, Preimage)>,
    backlogs: BTreeMap<NodeId, Backlog>,
    /// The work done on each node's backlog since the last tick.
    spent: BTreeMap<NodeId, usize>,
    /// The preimages of HTLCs that we offered on closing channels, which are new or newly claimed.
    pub may_be_paid: Vec<(ChannelName, Preimage)>,
}

impl Hashes {
    pub fn of<'a>(records: impl Iterator<Item = &'a Channel>, now: Time) -> Self {
        let mut hashes = Self { now, ..Self::default() };
        hashes.order.break_at(now);
        for record in records.filter(|record| !record.pruned) {
            hashes.note_record(&Channel::empty(record.id), record, false);
        }
        hashes
    }

    pub fn is_received(&self, node: NodeId, hash: HashPrefix) -> bool {
        self.received_from(node, hash).next() == Some(hash)
    }

    pub fn received_from(&self, node: NodeId, first: HashPrefix) -> impl Iterator<Item = HashPrefix> {
        self.received.prefixes(node, first)
    }

    pub fn has_preimage(&self, node: NodeId, hash: &PaymentHash) -> bool {
        self.known.contains_key(&(node, *hash))
    }

    /// Follows a change to a record. No HTLC is late unless the replica `is_trusted` for every channel.
    pub fn note(&mut self, now: Time, change: &Change, before: &Channel, after: &Channel, is_trusted: bool) {
        self.now = now;
        if let Change::Merge { history, .. } = change {
            self.order.break_at(now);
            self.note_missed_forwards(after.id.node, history);
        }
        self.note_record(before, after, is_trusted);
    }

    /// HTLCs go first: one that comes with its preimage did not come after it.
    fn note_record(&mut self, before: &Channel, after: &Channel, may_be_late: bool) {
        if before.states().map(Arc::as_ptr).ne(after.states().map(Arc::as_ptr)) {
            let (old, new) = (lists(before), lists(after));
            self.received.replace(after.id, Direction::Received, &old, &new);
            self.offered.replace(after.id, Direction::Offered, &old, &new);
            if !self.known.is_empty() {
                self.note_known_hashes(after, &old, &new, may_be_late);
            }
        }
        if before.pruned != after.pruned || before.preimages().ne(after.preimages()) {
            self.note_preimages(before, after);
        }
        if after.is_closing()
            && (!before.is_closing() || before.pruned != after.pruned || before.facts != after.facts)
        {
            self.note_paid_htlcs(before, after);
        }
    }

    /// The node may be waiting to hear what became of those that a closing channel still has.
    fn note_paid_htlcs(&mut self, before: &Channel, after: &Channel) {
        let is_all_new = !before.is_closing() || before.pruned != after.pruned;
        let is_new = |kept: &Preimage| {
            is_all_new
                || lacks(before, *kept)
                || (after.is_claimed(kept.hash()) && !before.is_claimed(kept.hash()))
        };
        let mut untold = Vec::from_iter(after.preimages().filter(is_new));
        if !untold.is_empty() {
            // A tombstone lists no HTLC.
            let pending = if after.pruned { before } else { after }.pending_offers();
            let hashes: BTreeSet<_> = pending.map(|htlc| htlc.payment_hash).collect();
            untold.retain(|preimage| hashes.contains(&preimage.hash()));
        }
        self.may_be_paid.extend(untold.into_iter().map(|preimage| (after.id, preimage)));
    }

    /// A forward that came and went while this replica was away shows only in the history.
    fn note_missed_forwards(&mut self, node: NodeId, history: &[HistoryRow]) {
        let htlcs = history.iter().flat_map(|row| &row.htlcs);
        for htlc in htlcs.filter(|htlc| htlc.direction == Direction::Offered) {
            if let Some(known) = self.known.get_mut(&(node, htlc.payment_hash)) {
                known.learned_at = self.now;
                self.count_in(node, &htlc.payment_hash);
            }
        }
    }

    fn note_known_hashes(&mut self, record: &Channel, old: &[&[Htlc]], new: &[&[Htlc]], may_be_late: bool) {
        let (id, pending) = (record.id, OnceCell::new());
        let [old, new] = [old, new].map(|lists| {
            let htlcs = lists.iter().copied().flatten();
            count_each(lists, htlcs.filter(|htlc| self.has_preimage(id.node, &htlc.payment_hash)))
        });
        let mut late = self.late.remove(&id).unwrap_or_default();
        let told = late.clone();
        late.retain(|htlc| new.contains_key(&key(htlc)));
        let mut forwarded = Vec::new();
        for (key, (htlc, count)) in &new {
            let had = old.get(key).map_or(0, |(_, count)| *count);
            let Some(known) = self.known.get_mut(&(id.node, htlc.payment_hash)) else { continue };
            self.to_share.extend((had == 0).then_some((id, known.preimage)));
            match htlc.direction {
                // Even one that was there before may be a new forward, in the place of a twin that has just gone.
                Direction::Offered => {
                    if *count > had && self.order.is_whole_until(self.now) {
                        known.is_forwarded_again = true;
                    } else if *count > had {
                        known.learned_at = self.now;
                        self.order.break_at(self.now);
                    }
                    let pending = pending.get_or_init(|| FxHashSet::from_iter(record.pending_offers()));
                    forwarded.extend((*count > had || pending.contains(htlc)).then_some(htlc.payment_hash));
                }
                // A twin of an HTLC that came in time cannot be told from it.
                Direction::Received if had == 0 => {
                    let in_order = may_be_late && self.order.is_whole_until(known.learned_at);
                    late.extend((in_order && !known.is_forwarded_again).then_some(*htlc));
                }
                Direction::Received => {}
            }
        }
        self.late_by_hash.replace(id, Direction::Received, &[&told], &[&late]);
        self.retold.extend((late != told).then_some(id));
        self.late.extend((!late.is_empty()).then_some((id, late)));
        forwarded.iter().for_each(|hash| self.count_in(id.node, hash));
    }

    fn note_preimages(&mut self, before: &Channel, after: &Channel) {
        for preimage in after.preimages().filter(|preimage| lacks(before, *preimage)) {
            let hash = preimage.hash();
            if !self.has_preimage(after.id.node, &hash) {
                self.share(after.id, preimage);
            }
            // Tombstones stay for ever, so theirs are not counted.
            if !after.pruned {
                let new = Known { preimage, learned_at: self.now, channels: 0, is_forwarded_again: false };
                self.known.entry((after.id.node, hash)).or_insert(new).channels += 1;
            }
        }
        let is_gone = |preimage: &Preimage| !before.pruned && (after.pruned || lacks(after, *preimage));
        for hash in before.preimages().filter(is_gone).map(|gone| gone.hash()) {
            let known =
                self.known.get_mut(&(after.id.node, hash)).expect("every record's preimages are counted");
            known.channels -= 1;
            if known.channels == 0 {
                self.known.remove(&(after.id.node, hash));
                self.count_in(after.id.node, &hash);
            }
        }
    }

    /// The node shows a preimage before it settles with it, even one that the cluster has. The HTLC on that channel
    /// may be trimmed, and settling it still gives the payer the preimage for every other part.
    pub fn note_settling(&mut self, id: ChannelName, preimage: Preimage) {
        let hash = preimage.hash();
        if !self.has_preimage(id.node, &hash) {
            self.share(id, preimage);
        }
        self.count_in(id.node, &hash);
        // It may have overtaken its HTLC, which is then among the copies still to come. It has if there is none.
        self.known.entry((id.node, hash)).and_modify(|known| known.learned_at = self.now);
        if !self.received.has(&hash, id) && !self.offered.has(&hash, id) {
            self.order.break_at(self.now);
        }
    }
}

fn lacks(record: &Channel, preimage: Preimage) -> bool {
    record.facts.binary_search(&Fact::Preimage(preimage)).is_err()
}

type Key = (channel::PastHtlc, u64);

fn key(htlc: &Htlc) -> Key {
    (htlc.past(), htlc.amount_msat)
}

/// Each of `htlcs`, with the most twins that one of the lists has of it.
fn count_each<'a>(lists: &[&[Htlc]], htlcs: impl Iterator<Item = &'a Htlc>) -> BTreeMap<Key, (Htlc, usize)> {
    let mut most: BTreeMap<_, _> = htlcs.map(|htlc| (key(htlc), (*htlc, 0))).collect();
    for list in lists.iter().filter(|_| !most.is_empty()).collect::<Vec<_>>() {
        let mut keys: Vec<_> = list.iter().map(key).filter(|key| most.contains_key(key)).collect();
        keys.sort_unstable();
        for twins in keys.chunk_by(|one, other| one == other) {
            most.entry(twins[0]).and_modify(|(_, count)| *count = twins.len().max(*count));
        }
    }
    most
}

/// The HTLCs of each commitment in the record. Commitments often share one list, which then comes once.
fn lists(record: &Channel) -> SmallVec<[&[Htlc]; 6]> {
    let mut lists = SmallVec::<[&[Htlc]; 6]>::new();
    for commitment in record.states().flat_map(|state| state.live_commitments()) {
        if !commitment.htlcs.is_empty() && !lists.iter().any(|list| std::ptr::eq(*list, &*commitment.htlcs)) {
            lists.push(&commitment.htlcs);
        }
    }
    lists
}

/// An HTLC that only a revoked commitment lists has ended, and the payer may try its hash again elsewhere.
pub(crate) fn received_by(record: &Channel) -> Vec<HashPrefix> {
    let unrevoked = record.states().flat_map(|state| record.unrevoked_commitments(state));
    let lists = Vec::from_iter(unrevoked.map(|commitment| &*commitment.htlcs));
    index::hashes(&lists, Direction::Received, prefix).into_vec()
}
