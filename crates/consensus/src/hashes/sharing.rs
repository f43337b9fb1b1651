//! Passing on each preimage: to the channels that have its hash, the node and the watcher.
//!
//! One hash may be on any number of a node's channels. So that work is charged to the node that owns them, and what
//! exceeds its allowance waits for a later tick.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use channel::{ChannelName, Direction, Htlc, NodeId, PaymentHash, Preimage};
use quorum::{Channel, Event, Fact, MAX_FACTS, Receivers, prefix};
use rustc_hash::FxHashSet;

use super::{Hashes, lacks, lists};
use crate::{Action, Notice, Replica, core::Core, facts};

/// For each node in each tick, counted in HTLCs that are read. That many take about half a millisecond.
const ALLOWANCE: usize = 16_384;
/// In the same unit: a search or change of an index, keeping one preimage, and writing a record.
const SEARCH_WORK: usize = 8;
const PREIMAGE_WORK: usize = 16;
const RECORD_WORK: usize = 64;

/// Of one payment's onward channels only so many are read. With more, it is taken to be pending.
const MOST_TRIES: usize = 16;

/// What is left to do for one node's channels.
#[derive(Default)]
pub(super) struct Backlog {
    /// Each with the first channel that may lack it.
    to_spread: BTreeMap<PaymentHash, (Preimage, ChannelName)>,
    /// Other nodes' preimages, each with the first channel that may need it. One that none needs is not spread.
    to_offer: BTreeMap<PaymentHash, (Preimage, ChannelName)>,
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
        // The other nodes were given it when it first became known.
        let others = (!self.known.contains_key(&hash)).then(|| self.received.nodes(prefix(&hash)));
        let others =
            others.into_iter().flatten().filter(|node| *node != from.node).map(|node| (node, &self.received));
        for (node, index) in others.chain([(from.node, &self.received), (from.node, &self.offered)]) {
            let first = *node.channels().start();
            if index.channels(&hash, first).any(|id| id != from) {
                let Backlog { to_spread, to_offer, .. } = self.backlogs.entry(node).or_default();
                if node == from.node { to_spread } else { to_offer }.insert(hash, (preimage, first));
            }
        }
    }

    /// Has every HTLC of the node's with this hash set its deadline: we may have paid for any of them.
    pub(super) fn count_in(&mut self, node: NodeId, hash: &PaymentHash) {
        self.borrowed.remove(&(*hash, node));
        if self.late_by_hash.channels(hash, *node.channels().start()).next().is_some() {
            self.backlogs.entry(node).or_default().to_count.insert(*hash);
        }
    }

    /// For another node's preimage, unless this one may have saved it too.
    fn borrow(&mut self, node: NodeId, hash: &PaymentHash) {
        if self.known.contains_key(hash)
            && !self.has_preimage(node, hash)
            && self.order.is_whole_until(self.now)
        {
            self.borrowed.insert((*hash, node));
        }
    }

    /// An HTLC that the peer's commitment has dropped without the node saving its preimage has been failed.
    /// One that is still being added looks the same, so each is judged anew at every change.
    pub(super) fn make_failed_htlcs_late(&mut self, record: &Channel) {
        let marked = self.late_as_failed.remove(&record.id).unwrap_or_default();
        if marked.is_empty() && (self.borrowed.is_empty() || record.preimages().next().is_none()) {
            return;
        }
        let is_borrowed = |htlc: &&Htlc| {
            htlc.direction == Direction::Received
                && self.borrowed.contains(&(htlc.payment_hash, record.id.node))
        };
        let mut failed = FxHashSet::from_iter(lists(record).into_iter().flatten().filter(is_borrowed));
        let theirs = record.states().filter_map(|state| state.counterparty.last());
        theirs.flat_map(|newest| newest.commitment.htlcs.iter()).for_each(|htlc| _ = failed.remove(htlc));
        let before = self.late.remove(&record.id).unwrap_or_default();
        let mut late = Vec::from_iter(before.iter().filter(|htlc| !marked.contains(htlc)).copied());
        late.iter().for_each(|htlc| _ = failed.remove(htlc));
        let failed = FxHashSet::from_iter(failed.into_iter().copied());
        late.extend(&failed);
        if late != before {
            self.late_by_hash.replace(record.id, Direction::Received, &[&before], &[&late]);
            self.retold.insert(record.id);
        }
        self.late.extend((!late.is_empty()).then_some((record.id, late)));
        self.late_as_failed.extend((!failed.is_empty()).then_some((record.id, failed)));
    }

    pub(super) fn count_in_everywhere(&mut self, hash: &PaymentHash) {
        self.borrowed
            .extract_if((*hash, ChannelName::MIN.node)..=(*hash, ChannelName::MAX.node), |_| true)
            .for_each(drop);
        for node in Vec::from_iter(self.late_by_hash.nodes(prefix(hash))) {
            self.count_in(node, hash);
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

    fn offer_next(&mut self, core: &mut Core) -> Option<usize> {
        let (&hash, &(_, next)) = self.to_offer.first_key_value()?;
        let mut receivers = core.hashes.received.channels(&hash, next);
        let record = core.record(receivers.next().unwrap_or(next));
        let after = { receivers }.next();
        for htlc in unrefunded(&record) {
            if let Some((preimage, _)) = self.to_offer.remove(&htlc.payment_hash) {
                let own = self.to_spread.insert(htlc.payment_hash, (preimage, *next.node.channels().start()));
                if own.is_none() && core.trusted.every_channel() && !may_pay_onward(core, next.node, htlc) {
                    core.hashes.borrow(next.node, &htlc.payment_hash);
                }
            }
        }
        match after {
            Some(after) => _ = self.to_offer.entry(hash).and_modify(|(_, next)| *next = after),
            None => _ = self.to_offer.remove(&hash),
        }
        Some(SEARCH_WORK + lists(&record).iter().map(|list| list.len()).sum::<usize>())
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
    let index = &core.hashes.received;
    let shown = Vec::from_iter(preimages.iter().map(|preimage| (*preimage, preimage.hash())));
    let of_node = |hash, node: NodeId| index.channels(hash, *node.channels().start());
    let offering = |hash| core.hashes.offered.channels(hash, *from.node.channels().start());
    let own = shown.iter().flat_map(|(_, hash)| of_node(hash, from.node).chain(offering(hash)));
    let mut theirs = shown.iter().flat_map(|(preimage, hash)| {
        let nodes = index.nodes(prefix(hash)).filter(|node| *node != from.node);
        nodes.flat_map(move |node| of_node(hash, node)).map(|id| (id, *preimage))
    });
    let first = Vec::from_iter(theirs.by_ref().take(MAX_FACTS));
    // One neighbour's many channels must not hide another's, nor its backlog its own. No two replicas agree then.
    let is_open = theirs.next().is_some() || first.iter().any(|(id, _)| core.hashes.is_sharing(id.node));
    // The index also has tries that have failed, and those get no neighbour's preimage.
    let keepers = first.into_iter().filter(|(id, preimage)| !lacks(&core.record(*id), *preimage));
    let neighbours = if is_open { core.run } else { digest_of_first(&mut keepers.map(|(id, _)| id)) };
    Receivers {
        own: digest_of_first(&mut own.filter(|id| *id != from)),
        neighbours,
        run: core.run,
        taken_at: core.now.as_micros() as u64,
        current_as_of: core.hashes.order.current_as_of.map(|time| time.as_micros() as u64),
    }
}

fn digest_of_first(channels: &mut impl Iterator<Item = ChannelName>) -> u64 {
    channels.take(MAX_FACTS).fold(0, |digest, id| {
        (digest ^ id.folded()).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    })
}

/// The index also has forwards that have ended, until a step revokes their commitment.
fn may_pay_onward(core: &Core, node: NodeId, Htlc { payment_hash, .. }: &Htlc) -> bool {
    let is_pending = |id| core.record(id).pending_offers().any(|offer| offer.payment_hash == *payment_hash);
    let mut onward = core.hashes.offered.channels(payment_hash, *node.channels().start());
    onward.by_ref().take(MOST_TRIES).any(is_pending) || onward.next().is_some()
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
            let work = backlog
                .count_next(&mut core.hashes, *node)
                .or_else(|| backlog.offer_next(core))
                .or_else(|| backlog.spread_next(core));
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
        let waiting = self.core.hashes.to_tell.len();
        for of_one in shown.chunk_by(|(one, _), (other, _)| one == other) {
            self.core.hashes.to_share.extend(of_one);
            of_one.iter().for_each(|&(id, preimage)| self.core.hashes.share(id, preimage));
            let taken_back = self.core.record(of_one[0].0).taken_back();
            let undone = of_one.iter().map(|(_, preimage)| preimage.hash());
            let undone = undone.filter(|hash| taken_back.contains(hash));
            facts::keep(&mut self.core, of_one[0].0, undone.map(Fact::Claimed).collect());
            // It may have missed the HTLC for good, and its peers copy the preimage from here.
            if self.core.disk.is_full {
                let facts = of_one.iter().map(|(_, preimage)| Fact::Preimage(*preimage));
                facts::keep(&mut self.core, of_one[0].0, facts.collect());
            }
        }
        share_preimages(&mut self.core);
        // No failure outranks what the channel's own close shows.
        let shown = BTreeSet::from_iter(shown);
        for (at, channel, preimage) in self.core.hashes.to_tell.split_off(waiting) {
            match shown.contains(&(channel, preimage)) {
                true => self.events.push(Event::Preimage { channel, preimage }),
                false => self.core.hashes.to_tell.push_back((at, channel, preimage)),
            }
        }
    }

    /// For a channel that is about to be pruned.
    pub(crate) fn tell_preimages_of(&mut self, id: ChannelName) {
        self.core.hashes.to_tell.retain(|&(_, channel, preimage)| {
            if channel == id {
                self.events.push(Event::Preimage { channel, preimage });
            }
            channel != id
        });
    }

    pub(crate) fn follow_hashes(&mut self) {
        share_preimages(&mut self.core);
        let core = &mut self.core;
        (core.hashes.now, core.hashes.order.current_as_of) = (core.now, self.catch_up.current_as_of());
        // Doubted peers count too: a preimage cannot wait for the end of a blackout.
        let level = self.catch_up.level_as_of();
        while let Some((_, channel, preimage)) =
            core.hashes.to_tell.pop_front_if(|(at, ..)| Some(*at) <= level)
        {
            self.events.push(Event::Preimage { channel, preimage });
        }
        while let Some(id) = core.hashes.retold.pop_first() {
            let htlcs = core.hashes.late.get(&id).cloned().unwrap_or_default();
            core.effects.now.push(Action::Notify(Notice::LateHtlcs { id, htlcs }));
        }
    }
}
