//! The channels that have an HTLC with a given hash, in one direction.

use std::collections::BTreeSet;

use channel::{ChannelId, ChannelName, Direction, Htlc, NodeId, PaymentHash};
use quorum::{HashPrefix, prefix};
use smallvec::SmallVec;

/// What follows a hash's prefix. Without it, a node could have every search find thousands of channels in vain.
type Rest = [u64; 3];
type Entry = (NodeId, HashPrefix, Rest, ChannelId);

fn split(hash: &PaymentHash) -> (HashPrefix, Rest) {
    (prefix(hash), [1, 2, 3].map(|word| u64::from_le_bytes(hash.0.as_chunks().0[word])))
}

fn entry((start, rest): (HashPrefix, Rest), name: ChannelName) -> Entry {
    (name.node, start, rest, name.id)
}

#[derive(Default)]
pub(super) struct HashIndex(BTreeSet<Entry>);

impl HashIndex {
    /// Those of one node, from this one on.
    pub fn channels(&self, hash: &PaymentHash, from: ChannelName) -> impl Iterator<Item = ChannelName> {
        let [first, last] = [from, *from.node.channels().end()].map(|name| entry(split(hash), name));
        self.0.range(first..=last).map(|(node, _, _, id)| node.channel(*id))
    }

    /// One node's, in order and each once. Thousands of its channels may share one.
    pub fn prefixes(&self, node: NodeId, first: HashPrefix) -> impl Iterator<Item = HashPrefix> {
        let from = move |start| {
            let next = self.0.range((node, start, [0; 3], ChannelId(0))..).next();
            next.filter(|found| found.0 == node).map(|found| found.1)
        };
        std::iter::successors(from(first), move |last| from(last.checked_add(1)?))
    }

    pub fn has(&self, hash: &PaymentHash, id: ChannelName) -> bool {
        self.0.contains(&entry(split(hash), id))
    }

    /// `old` and `new` are the HTLCs of each of the channel's commitments.
    pub fn replace(&mut self, id: ChannelName, direction: Direction, old: &[&[Htlc]], new: &[&[Htlc]]) {
        let (old, new) = (hashes(old, direction, split), hashes(new, direction, split));
        for gone in old.iter().filter(|hash| new.binary_search(hash).is_err()) {
            self.0.remove(&entry(*gone, id));
        }
        self.0
            .extend(new.iter().filter(|hash| old.binary_search(hash).is_err()).map(|hash| entry(*hash, id)));
    }
}

/// Sorted, and each once.
pub(super) fn hashes<K: Ord>(
    lists: &[&[Htlc]],
    direction: Direction,
    key: impl Fn(&PaymentHash) -> K,
) -> SmallVec<[K; 16]> {
    let htlcs = lists.iter().copied().flatten().filter(|htlc| htlc.direction == direction);
    let mut hashes: SmallVec<_> = htlcs.map(|htlc| key(&htlc.payment_hash)).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}
