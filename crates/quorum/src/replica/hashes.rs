//! Payment hashes across channels: who has received each, and which have a saved preimage.
//!
//! None of this is stored. A restart finds the hashes and preimages in the records again, and forgets only
//! which HTLCs came late, so that they all count.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};
use smallvec::SmallVec;

use super::{core::Core, facts, receivers::Receivers};
use crate::{
    Action, Channel, Fact, Notice,
    outlook::{HashPrefix, prefix},
};

struct Known {
    preimage: Preimage,
    /// The records that hold it.
    channels: usize,
    /// The node has offered an HTLC with this hash since. Its incoming one may not have reached us yet.
    is_forwarded_again: bool,
}

#[derive(Default)]
pub(super) struct Hashes {
    received: Receivers,
    known: BTreeMap<PaymentHash, Known>,
    /// Received HTLCs that came after their preimage, and that we have neither paid onward nor settled. Any
    /// payer can send those, and giving them up costs us nothing, so they set no deadline.
    late: BTreeMap<ChannelName, Vec<Htlc>>,
    /// The channels whose late HTLCs the watcher has yet to be told.
    retold: BTreeSet<ChannelName>,
    /// Preimages that a channel with their hash may lack.
    to_share: Vec<(ChannelName, Preimage)>,
}

impl Hashes {
    pub fn of<'a>(records: impl Iterator<Item = &'a Channel>) -> Self {
        let mut hashes = Self::default();
        records.for_each(|record| hashes.note(&Channel::empty(record.id), record, false));
        hashes
    }

    pub fn is_received_by(&self, node: NodeId, hash: HashPrefix) -> bool {
        self.received.of(hash).any(|channel| channel.node == node)
    }

    /// Follows a change to a record. HTLCs go first: one that comes with its preimage did not come after it.
    /// Records that are loaded, or copied in a rejoin, are not `in_order`, and none of their HTLCs is late.
    pub fn note(&mut self, before: &Channel, after: &Channel, in_order: bool) {
        if before.states().map(Arc::as_ptr).ne(after.states().map(Arc::as_ptr)) {
            let (old, new) = (lists(before), lists(after));
            self.note_received(after.id, &received(&old), &received(&new));
            if !self.known.is_empty() {
                self.note_known_hashes(after.id, &old, &new, in_order);
            }
        }
        if before.preimages().ne(after.preimages()) {
            self.note_preimages(before, after);
        }
    }

    fn note_received(&mut self, id: ChannelName, old: &[HashPrefix], new: &[HashPrefix]) {
        for gone in old.iter().filter(|hash| new.binary_search(hash).is_err()) {
            self.received.remove(*gone, id);
        }
        for come in new.iter().filter(|hash| old.binary_search(hash).is_err()) {
            self.received.insert(*come, id);
        }
    }

    fn note_known_hashes(&mut self, id: ChannelName, old: &[&[Htlc]], new: &[&[Htlc]], in_order: bool) {
        let [old, new] = [old, new].map(|lists| {
            let htlcs = lists.iter().copied().flatten();
            count_each(lists, htlcs.filter(|htlc| self.known.contains_key(&htlc.payment_hash)))
        });
        let mut late = self.late.remove(&id).unwrap_or_default();
        let told = late.clone();
        late.retain(|htlc| new.contains_key(&key(htlc)));
        let mut forwarded = Vec::new();
        for (key, (htlc, count)) in &new {
            let had = old.get(key).map_or(0, |(_, count)| *count);
            let Some(known) = self.known.get_mut(&htlc.payment_hash) else { continue };
            match htlc.direction {
                // Even one that was there before may be a new forward, in the place of a twin that has just gone.
                Direction::Offered => {
                    known.is_forwarded_again |= *count > had;
                    forwarded.push(htlc.payment_hash);
                }
                // A twin of an HTLC that came in time cannot be told from it.
                Direction::Received if had == 0 => {
                    self.to_share.push((id, known.preimage));
                    late.extend((in_order && !known.is_forwarded_again).then_some(*htlc));
                }
                Direction::Received => {}
            }
        }
        self.retold.extend((late != told).then_some(id));
        self.late.extend((!late.is_empty()).then_some((id, late)));
        if self.has_late_htlcs() {
            forwarded.iter().for_each(|hash| self.count_in(hash));
        }
    }

    fn note_preimages(&mut self, before: &Channel, after: &Channel) {
        let lacks =
            |record: &Channel, preimage| record.facts.binary_search(&Fact::Preimage(preimage)).is_err();
        for preimage in after.preimages().filter(|preimage| lacks(before, *preimage)) {
            let hash = preimage.hash();
            let known =
                self.known.entry(hash).or_insert(Known { preimage, channels: 0, is_forwarded_again: false });
            known.channels += 1;
            if known.channels == 1 {
                self.share(after.id, prefix(&hash), preimage);
            }
        }
        for hash in before.preimages().filter(|preimage| lacks(after, *preimage)).map(|gone| gone.hash()) {
            let known = self.known.get_mut(&hash).expect("every record's preimages are counted");
            known.channels -= 1;
            if known.channels == 0 {
                self.known.remove(&hash);
                self.count_in(&hash);
            }
        }
    }

    /// The node shows a preimage before it settles with it, even one that the cluster has. The HTLC on that channel
    /// may be trimmed, and settling it still gives the payer the preimage for every other part.
    pub fn note_settling(&mut self, id: ChannelName, preimage: Preimage) {
        let hash = preimage.hash();
        if !self.known.contains_key(&hash) {
            self.share(id, prefix(&hash), preimage);
        } else if self.has_late_htlcs() {
            self.count_in(&hash);
        }
    }

    fn share(&mut self, from: ChannelName, hash: HashPrefix, preimage: Preimage) {
        let others: Vec<_> = self.received.of(hash).filter(|id| *id != from).collect();
        self.to_share.extend(others.into_iter().map(|id| (id, preimage)));
    }

    /// Has every HTLC with this hash set its deadline: we may have paid for any of them.
    fn count_in(&mut self, hash: &PaymentHash) {
        let channels: Vec<_> =
            self.received.of(prefix(hash)).filter(|id| self.late.contains_key(id)).collect();
        for id in channels {
            let late = self.late.entry(id).or_default();
            late.retain(|htlc| htlc.payment_hash != *hash);
            if late.is_empty() {
                self.late.remove(&id);
            }
            self.retold.insert(id);
        }
    }

    fn has_late_htlcs(&self) -> bool {
        !self.late.is_empty()
    }
}

/// Saves each preimage on every channel that has received its hash, in the flush that saves it on the first.
pub(super) fn follow_up(core: &mut Core) {
    while !core.hashes.to_share.is_empty() {
        let mut wanted: BTreeMap<_, Vec<_>> = BTreeMap::new();
        core.hashes
            .to_share
            .drain(..)
            .for_each(|(id, preimage)| wanted.entry(id).or_default().push(preimage));
        for (id, preimages) in wanted {
            let live = core.record(id).live_hashes();
            let useful = preimages.into_iter().filter(|preimage| live.contains(&preimage.hash()));
            facts::keep(core, id, useful.map(Fact::Preimage).collect());
        }
    }
    while let Some(id) = core.hashes.retold.pop_first() {
        let htlcs = core.hashes.late.get(&id).cloned().unwrap_or_default();
        core.effects.now.push(Action::Notify(Notice::LateHtlcs { id, htlcs }));
    }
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

/// Sorted, and each once.
fn received(lists: &[&[Htlc]]) -> SmallVec<[HashPrefix; 16]> {
    let htlcs = lists.iter().copied().flatten().filter(|htlc| htlc.direction == Direction::Received);
    let mut hashes: SmallVec<_> = htlcs.map(|htlc| prefix(&htlc.payment_hash)).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

pub(super) fn received_by(record: &Channel) -> Vec<HashPrefix> {
    received(&lists(record)).into_vec()
}
