//! Related transactions, the order in which a miner wants them, and fee rate diagrams.

use std::cmp::Ordering;
use std::iter::Sum;
use std::ops::Add;

use bitcoin::FeeRate;
use rustc_hash::FxHashMap;

use crate::mempool::Entry;

/// Core's limit, which also lets a `u64` hold any subset of a cluster.
pub(crate) const MAX_CLUSTER_COUNT: usize = 64;
pub(crate) const MAX_CLUSTER_WEIGHT: u64 = 404_000;

/// A fee offered for some weight. Wide, so that cross-multiplying cannot overflow.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bid {
    pub fee: i128,
    pub weight: i128,
}

impl Bid {
    pub fn compare_rate(self, other: Self) -> Ordering {
        (self.fee * other.weight).cmp(&(other.fee * self.weight))
    }
}

impl From<FeeRate> for Bid {
    fn from(rate: FeeRate) -> Self {
        Self { fee: rate.to_sat_per_kwu().into(), weight: 1000 }
    }
}

impl Add for Bid {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { fee: self.fee + other.fee, weight: self.weight + other.weight }
    }
}

impl Sum for Bid {
    fn sum<I: Iterator<Item = Self>>(bids: I) -> Self {
        bids.fold(Self::default(), Add::add)
    }
}

/// Transactions that are mined together or not at all, parents first.
pub(crate) struct Chunk<'a> {
    pub entries: Vec<&'a Entry>,
    pub bid: Bid,
}

/// Splits `entries` into connected groups. Groups and their members come in order of arrival, which
/// puts parents first.
pub(crate) fn clusters<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Vec<&'a Entry>> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_unstable_by_key(|entry| entry.arrival);
    let index_of: FxHashMap<_, _> = entries.iter().map(|entry| entry.candidate.txid).zip(0..).collect();

    // Union-find, in which the oldest member stands for its group.
    let mut leader: Vec<usize> = (0..entries.len()).collect();
    let root = |leader: &[usize], mut index: usize| {
        while leader[index] != index {
            index = leader[index];
        }
        index
    };
    for (index, entry) in entries.iter().enumerate() {
        for parent in entry.parents.iter().filter_map(|txid| index_of.get(txid)) {
            let (a, b) = (root(&leader, index), root(&leader, *parent));
            leader[a.max(b)] = a.min(b);
        }
    }
    let mut groups = vec![Vec::new(); entries.len()];
    for (index, entry) in entries.into_iter().enumerate() {
        groups[root(&leader, index)].push(entry);
    }
    groups.retain(|group| !group.is_empty());
    groups
}

/// Orders a cluster into chunks of falling fee rate, by taking the best set of a transaction and its
/// ancestors each time and merging a set into the one before it when it pays better.
pub(crate) fn chunks<'a>(cluster: &[&'a Entry]) -> Vec<Chunk<'a>> {
    assert!(cluster.len() <= MAX_CLUSTER_COUNT, "admission bounds clusters");
    let members = |set: u64| (0..cluster.len()).filter(move |index| set >> index & 1 == 1);
    let bid_of = |set: u64| members(set).map(|index| cluster[index].bid()).sum::<Bid>();
    let mut ancestors: Vec<u64> = Vec::with_capacity(cluster.len());
    for (index, entry) in cluster.iter().enumerate() {
        let parents = (0..index).filter(|earlier| entry.parents.contains(&cluster[*earlier].candidate.txid));
        ancestors.push(parents.fold(1 << index, |set, parent| set | ancestors[parent]));
    }

    let mut chunks: Vec<Chunk> = Vec::new();
    let mut left = ancestors.iter().fold(0, |all, set| all | set);
    while let Some((set, bid)) = members(left)
        .map(|index| (ancestors[index] & left, bid_of(ancestors[index] & left)))
        .min_by(|(_, a), (_, b)| b.compare_rate(*a))
    {
        left &= !set;
        let mut chunk = Chunk { entries: members(set).map(|index| cluster[index]).collect(), bid };
        while let Some(earlier) = chunks.pop_if(|earlier| chunk.bid.compare_rate(earlier.bid).is_gt()) {
            chunk =
                Chunk { entries: [earlier.entries, chunk.entries].concat(), bid: earlier.bid + chunk.bid };
        }
        chunks.push(chunk);
    }
    chunks
}

/// Total fee against total weight, as a miner takes the best chunks first: the corners of a concave
/// line that starts at the origin and is flat after the last.
pub(crate) struct Diagram(Vec<Bid>);

impl Diagram {
    pub fn of(clusters: &[Vec<&Entry>]) -> Self {
        let mut bids: Vec<_> = clusters.iter().flat_map(|c| chunks(c)).map(|chunk| chunk.bid).collect();
        bids.sort_by(|a, b| b.compare_rate(*a));
        let mut corners = vec![Bid::default()];
        for bid in bids {
            corners.push(corners[corners.len() - 1] + bid);
        }
        Self(corners)
    }

    /// Higher somewhere and lower nowhere. Two such lines can only part at a corner.
    pub fn improves_on(&self, old: &Self) -> bool {
        let at_ours = self.0.iter().map(|corner| old.place(*corner));
        let at_theirs = old.0.iter().map(|corner| self.place(*corner).reverse());
        let orderings: Vec<_> = at_ours.chain(at_theirs).collect();
        orderings.contains(&Ordering::Greater) && !orderings.contains(&Ordering::Less)
    }

    /// Whether `point` is above, on or below the line.
    fn place(&self, point: Bid) -> Ordering {
        let next = self.0.partition_point(|corner| corner.weight <= point.weight);
        let from = self.0[next - 1];
        let rise = |to: Bid| Bid { fee: to.fee - from.fee, weight: to.weight - from.weight };
        match self.0.get(next) {
            Some(to) => rise(point).compare_rate(rise(*to)),
            None => point.fee.cmp(&from.fee),
        }
    }
}
