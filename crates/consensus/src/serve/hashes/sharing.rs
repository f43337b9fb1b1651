//! Passing on each preimage: to the node's channels that have its hash, and to the watcher.
//!
//! One hash may be on any number of a node's channels. So that work is charged to the node that owns them, and what
//! exceeds its allowance waits for a later tick.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};
use quorum::{Channel, Fact, MAX_FACTS, Receivers};
use rustc_hash::FxHashSet;

use super::{Hashes, lacks, lists};
use crate::{
    Action, Notice, Replica,
    core::Core,
    serve::{facts, reserve},
};

/// For each node in each tick, counted in HTLCs that are read. That many take about half a millisecond.
const ALLOWANCE: usize = 16_384;
/// In the same unit: a search or change of an index, keeping one preimage, and writing a record.
const SEARCH_WORK: usize = 8;
const PREIMAGE_WORK: usize = 16;
const RECORD_WORK: usize = 64;

/// What is left to do for one node's channels.
#[derive(Default)]
pub(super) struct Backlog {
    /// Each with the first channel that may lack it.
    to_spread: BTreeMap<PaymentHash, (Preimage, ChannelName)>,
    /// No HTLC with one of these hashes stays late.
    to_count: BTreeSet<PaymentHash>,
}

impl Hashes {
    /// Whether a channel of this node's may lack a preimage that has come. The node must then settle nothing more.
    pub fn is_sharing(&self, node: NodeId) -> bool {
        self.backlogs.contains_key(&node)
    }

    pub fn renew_allowances(&mut self) {
        self.spent.clear();
    }

    pub(super) fn share(&mut self, from: ChannelName, preimage: Preimage) {
        let hash = preimage.hash();
        let first = *from.node.channels().start();
        if self
            .received
            .channels(&hash, first)
            .chain(self.offered.channels(&hash, first))
            .any(|id| id != from)
        {
            self.backlogs.entry(from.node).or_default().to_spread.insert(hash, (preimage, first));
        }
    }

    /// Has every HTLC of the node's with this hash set its deadline: we may have paid for any of them.
    pub(super) fn count_in(&mut self, node: NodeId, hash: &PaymentHash) {
        if self.late_by_hash.channels(hash, *node.channels().start()).next().is_some() {
            self.backlogs.entry(node).or_default().to_count.insert(*hash);
        }
    }
}

/// Each step serves one channel for the whole backlog, and returns its work, or `None` if nothing is left.
impl Backlog {
    fn count_next(&mut self, hashes: &mut Hashes, node: NodeId) -> Option<usize> {
        let Some(id) = hashes.late_by_hash.channels(self.to_count.first()?, *node.channels().start()).next()
        else {
            return self.to_count.pop_first().map(|_| SEARCH_WORK);
        };
        let before = hashes.late.remove(&id).expect("the index follows the late HTLCs");
        let late =
            Vec::from_iter(before.iter().filter(|htlc| !self.to_count.contains(&htlc.payment_hash)).copied());
        hashes.late_by_hash.replace(id, Direction::Received, &[&before], &[&late]);
        hashes.late.extend((!late.is_empty()).then_some((id, late)));
        hashes.retold.insert(id);
        Some(RECORD_WORK + before.len() * SEARCH_WORK)
    }

    fn spread_next(&mut self, core: &mut Core) -> Option<usize> {
        let (hash, (preimage, next)) = self.to_spread.iter_mut().next()?;
        let indexes = [&core.hashes.received, &core.hashes.offered];
        let ahead = BTreeSet::from_iter(indexes.iter().flat_map(|index| index.channels(hash, *next).take(2)));
        let (record, after) = (ahead.first().map(|id| core.record(*id)), ahead.iter().nth(1));
        let (lacking, mut work) = (record.filter(|record| lacks(record, *preimage)), SEARCH_WORK);
        *next = *after.unwrap_or(next);
        if let Some(record) = lacking {
            let lists = lists(&record);
            let htlcs = lists.iter().copied().flatten();
            let useful = BTreeSet::from_iter(
                htlcs.clone().filter_map(|htlc| Some(self.to_spread.get(&htlc.payment_hash)?.0)),
            );
            work += RECORD_WORK + htlcs.count() + record.facts.len() + useful.len() * PREIMAGE_WORK;
            facts::keep_within_bounds(core, record.id, useful.into_iter().map(Fact::Preimage).collect());
        }
        if after.is_none() {
            self.to_spread.pop_first();
        }
        Some(work)
    }
}

/// Of three replicas, one has every saved HTLC. So if they agree on this, all three keep the preimages where they count.
pub(crate) fn other_receivers(core: &Core, from: ChannelName, preimages: &[Preimage]) -> Receivers {
    let (Hashes { received, offered, .. }, first) = (&core.hashes, *from.node.channels().start());
    let hashes = Vec::from_iter(preimages.iter().map(Preimage::hash));
    let all =
        hashes.iter().flat_map(|hash| received.channels(hash, first).chain(offered.channels(hash, first)));
    Receivers(all.filter(|id| *id != from).take(MAX_FACTS).fold(0, |digest, id| {
        (digest ^ id.folded()).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    }))
}

/// The received HTLCs that a preimage can still claim. One that only a revoked commitment lists is over, and its preimage
/// would make the node's failed forward read as paid.
fn unrefunded(record: &Channel) -> impl Iterator<Item = &Htlc> {
    let commitments = record.states().flat_map(|state| record.unrevoked_commitments(state));
    commitments
        .flat_map(|commitment| commitment.htlcs.iter())
        .filter(|htlc| htlc.direction == Direction::Received)
}

/// Saves each preimage on every channel that has its hash. Within the allowance, that is in the flush that saves it on the first.
pub(crate) fn share_preimages(core: &mut Core) {
    let mut wanted: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, preimage) in core.hashes.to_share.drain(..) {
        wanted.entry(id).or_default().push(preimage);
    }
    for (id, preimages) in wanted {
        let record = core.record(id);
        let offered =
            lists(&record).into_iter().flatten().filter(|htlc| htlc.direction == Direction::Offered);
        let live = FxHashSet::from_iter(offered.chain(unrefunded(&record)).map(|htlc| htlc.payment_hash));
        let useful = preimages.into_iter().filter(|preimage| live.contains(&preimage.hash()));
        facts::keep_within_bounds(core, id, useful.map(Fact::Preimage).collect());
    }
    let mut backlogs = mem::take(&mut core.hashes.backlogs);
    backlogs.retain(|node, backlog| {
        while core.hashes.spent.get(node).is_none_or(|spent| *spent < ALLOWANCE) {
            let work = backlog.count_next(&mut core.hashes, *node).or_else(|| backlog.spread_next(core));
            let Some(work) = work else { return false };
            *core.hashes.spent.entry(*node).or_default() += work;
        }
        true
    });
    // What keeping them has queued meanwhile was in these already.
    core.hashes.backlogs = backlogs;
}

impl Replica {
    /// Keeps the preimages that the closes of these channels have shown, on every channel with an HTLC for one.
    /// A channel's whole record is gone through once for each call, so they should come together.
    pub fn learn_preimages(&mut self, shown: &[(ChannelName, Preimage)]) {
        for of_one in shown.chunk_by(|(one, _), (other, _)| one == other) {
            self.core.hashes.to_share.extend(of_one);
            of_one.iter().for_each(|&(id, preimage)| self.core.hashes.share(id, preimage));
            // It may have missed the HTLC, and its peers copy the preimage from here along with the claim.
            let (record, is_full) = (self.core.record(of_one[0].0), self.core.disk.is_full);
            let (may_lag, live) = (record.exists() && record.frozen().is_none(), record.live_hashes());
            let missed = of_one.iter().filter(|(_, one)| is_full || (may_lag && !live.contains(&one.hash())));
            facts::keep(&mut self.core, record.id, missed.map(|(_, one)| Fact::Preimage(*one)).collect());
        }
        share_preimages(&mut self.core);
    }

    /// Stores that these channels' own closes have shown the preimages of HTLCs that we offered.
    pub fn keep_claims(&mut self, claimed: &[(ChannelName, PaymentHash)]) {
        for of_one in claimed.chunk_by(|(one, _), (other, _)| one == other) {
            let record = reserve::with_unstored(&self.core, self.core.record(of_one[0].0));
            facts::keep(&mut self.core, record.id, record.claims_of(of_one.iter().map(|(_, hash)| *hash)));
        }
    }

    pub(crate) fn follow_hashes(&mut self) {
        share_preimages(&mut self.core);
        let core = &mut self.core;
        (core.hashes.now, core.hashes.order.current_as_of) = (core.now, self.catch_up.current_as_of());
        while let Some(id) = core.hashes.retold.pop_first() {
            let htlcs = core.hashes.late.get(&id).cloned().unwrap_or_default();
            core.effects.now.push(Action::Notify(Notice::LateHtlcs { id, htlcs }));
        }
    }
}
