//! What the chain watcher has found out about channels, for clients to read. Only outcomes are stored: it finds the rest again.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use channel::{ChannelName, NodeId, PaymentHash, Preimage};
use quorum::{
    Answer, ChainStatus, Change, Channel, CloseStatus, Cursor, Event, Fact, FailedHtlc, FirstBids, OnChain,
    Story, Time, UnclaimedHtlc, Unpaid, prefix,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Replica,
    core::Core,
    serve::{facts, reserve},
};

/// A replica that has not caught up for this long may have missed a whole close.
const STALE_AFTER: Duration = Duration::from_secs(5);

#[derive(PartialEq)]
struct Report {
    is_close_final: bool,
    unpaid: Unpaid,
}

#[derive(Default)]
pub(crate) struct Findings {
    /// Only unpruned channels that are misfunded or closed have an entry.
    told: FxHashMap<ChannelName, OnChain>,
    /// The closing channels of which the watcher has looked up every output.
    read: FxHashSet<ChannelName>,
    closes: FxHashMap<ChannelName, CloseStatus<Arc<Story>>>,
    /// Final closes and overdue HTLCs, with when each was reported. One is told once this replica holds all that was saved by then,
    /// since it may have missed a preimage that any channel was given.
    held_back: BTreeMap<ChannelName, (Time, Report)>,
    /// Those of them that a full disk has yet to look at, since it cannot catch up.
    unlooked: BTreeSet<ChannelName>,
    /// For each final close, its [`Unpaid::absent`].
    absent: FxHashMap<ChannelName, Vec<PaymentHash>>,
    /// How far it had caught up when those were last gone through.
    current_as_of: Option<Time>,
}

impl Findings {
    pub fn of(&self, core: &Core, chain: &ChainStatus, id: ChannelName) -> OnChain {
        let mut found = self.told.get(&id).cloned().unwrap_or_default();
        // Another replica may have told a stored one, whatever this one's watcher has seen.
        found.failed_htlcs = failures(core, id, &found.failed_htlcs);
        found.unclaimed_htlcs.retain(|htlc| self.is_still_unclaimed(core, id, htlc));
        found.preimages = self.paid(&core.record(id), core.record(id).shown_preimages());
        let is_sealed = core.record(id).seal.is_some();
        let is_unread = is_sealed && (!self.read.contains(&id) || self.held_back.contains_key(&id));
        let is_stale = self.current_as_of.is_none_or(|current| core.now > current + STALE_AFTER);
        let may_be_sealed_elsewhere = is_stale && !core.record(id).is_closing();
        // No outcome is worked out before the freeze, which the wait for a proof holds if the close is not known.
        let is_held = !is_sealed && core.record(id).close_ever_held().is_some();
        found.is_unknown = core.height.own == 0 || is_unread || may_be_sealed_elsewhere || is_held;
        // A replica that has just started gives its node a moment before it raises the alarm.
        let is_blind = !chain.reachable && !chain.alarms.is_empty();
        found.is_being_read = found.is_unknown && is_sealed && !is_blind;
        found.close = self.close(chain, &core.record(id));
        found.origin = core.record(id).origin();
        found
    }

    pub fn close(&self, chain: &ChainStatus, record: &Channel) -> CloseStatus<Arc<Story>> {
        let mut status = self.closes.get(&record.id).cloned().unwrap_or_default();
        // The watcher reports only changes, so its word holds for as long as it follows the majority's chain.
        match (&mut status, chain.height.filter(|_| chain.reachable && !chain.is_height_doubted)) {
            (CloseStatus::Unconfirmed { as_of } | CloseStatus::Confirmed { as_of, .. }, Some(height)) => {
                *as_of = height
            }
            (CloseStatus::Unconfirmed { .. }, None) => status = CloseStatus::Unknown,
            _ => {}
        }
        status.unless_pruned(record)
    }

    /// Those of the preimages whose HTLCs are paid. A tombstone keeps no others.
    fn paid(&self, record: &Channel, preimages: impl Iterator<Item = Preimage>) -> Vec<Preimage> {
        let stored = OnceCell::new();
        let is_absent = |hash| {
            self.absent.get(&record.id).is_some_and(|absent| absent.binary_search(&hash).is_ok())
                || stored.get_or_init(|| stored_as_absent(record)).contains(&hash)
        };
        preimages
            .filter(|one| record.pruned || record.is_claimed(one.hash()) || is_absent(one.hash()))
            .collect()
    }

    /// Another part's preimage does not pay it. But one that only a revoked commitment lists may have been paid off chain.
    fn is_still_unclaimed(&self, core: &Core, id: ChannelName, htlc: &UnclaimedHtlc) -> bool {
        !core.hashes.has_preimage(id.node, &htlc.payment_hash) || {
            let record = core.record(id);
            let preimage = record.shown_preimages().filter(|one| one.hash() == htlc.payment_hash);
            pending_offers(&record).contains(&(htlc.payment_hash, htlc.cltv_expiry))
                && self.paid(&record, preimage).is_empty()
        }
    }

    fn is_final(&self, id: ChannelName) -> bool {
        self.told.get(&id).is_some_and(|found| found.is_close_final)
    }

    pub fn note_misfunded(&mut self, id: ChannelName) {
        self.told.entry(id).or_default().is_misfunded = true;
    }
}

impl Replica {
    pub fn report_final_close(&mut self, now: Time, channel: ChannelName, unpaid: Unpaid) {
        if self.findings.absent.get(&channel).map_or(&[][..], Vec::as_slice) != unpaid.absent {
            self.findings.absent.insert(channel, unpaid.absent.clone());
            let record = self.core.record(channel);
            let known = record.preimages().filter(|one| unpaid.absent.binary_search(&one.hash()).is_ok());
            self.core.hashes.may_be_paid.extend(known.map(|preimage| (channel, preimage)));
        }
        self.hold_back(now, channel, Report { is_close_final: true, unpaid });
    }

    /// For a frozen channel whose close is not final.
    pub fn report_overdue(&mut self, now: Time, channel: ChannelName, unclaimed: Vec<UnclaimedHtlc>) {
        if !self.findings.is_final(channel) {
            let unpaid = Unpaid { unclaimed, ..Unpaid::default() };
            self.hold_back(now, channel, Report { is_close_final: false, unpaid });
        }
    }

    fn hold_back(&mut self, now: Time, channel: ChannelName, report: Report) {
        let is_told = |found: &OnChain| {
            found.is_close_final == report.is_close_final
                && found.failed_htlcs == report.unpaid.failed
                && found.unclaimed_htlcs == report.unpaid.unclaimed
        };
        let is_known = match self.findings.held_back.get(&channel) {
            Some((_, held)) => *held == report,
            None => self.findings.told.get(&channel).is_some_and(is_told),
        };
        if !is_known {
            self.findings
                .unlooked
                .extend(report.unpaid.failed.iter().any(|htlc| !htlc.is_absent).then_some(channel));
            self.findings.held_back.insert(channel, (now, report));
        }
    }

    /// A full disk keeps its reserve for freezes.
    pub fn keep_first_bids(&mut self, channel: ChannelName, bids: FirstBids) {
        if !self.core.disk.is_full && self.core.record(channel).exists() {
            self.core.commit(Change::FirstBids { channel, bids });
        }
    }

    /// Whether the watcher has reported all that the chain shows of a closing channel.
    pub fn set_read(&mut self, channel: ChannelName, is_read: bool) {
        if is_read {
            self.findings.read.insert(channel)
        } else {
            self.findings.read.remove(&channel)
        };
    }

    pub fn set_close(&mut self, channel: ChannelName, status: CloseStatus<Arc<Story>>) {
        self.findings.closes.insert(channel, status);
    }

    /// For a channel that is pruned, or whose close a reorg has undone.
    pub fn forget_findings(&mut self, channel: ChannelName) {
        if self.findings.is_final(channel) && self.core.record(channel).pruned {
            self.events.note_told_and_pruned(channel.node);
        }
        self.core.spent.remove(&channel);
        self.findings.told.remove(&channel);
        self.findings.closes.remove(&channel);
        self.findings.read.remove(&channel);
        self.findings.held_back.remove(&channel);
        self.findings.unlooked.remove(&channel);
        self.findings.absent.remove(&channel);
    }

    /// Leaves only a tombstone, here and in time on every replica. The caller must have made a trusted look.
    pub fn prune(&mut self, id: ChannelName) {
        // A store that returns may hold the revocation that makes the close a cheat.
        if self.core.image.meta.tripwire.tripped().is_some() {
            return;
        }
        // It cannot wait any longer: a full disk does not catch up until pruning has made room.
        if let Some((_, report)) = self.findings.held_back.remove(&id) {
            self.tell(id, report);
        }
        // One that never closed on chain has nothing to tell.
        if !self.findings.is_final(id) && !self.core.record(id).pruned {
            self.events.note_told_and_pruned(id.node);
        }
        self.core.prune(id, self.findings.closes.get(&id).and_then(CloseStatus::confirmed).map(Arc::as_ref));
    }

    pub(crate) fn tell_outcomes(&mut self) {
        for of_one in
            std::mem::take(&mut self.core.hashes.may_be_paid).chunk_by(|one, other| one.0 == other.0)
        {
            let (channel, preimages) = (of_one[0].0, of_one.iter().map(|(_, preimage)| *preimage));
            for preimage in self.findings.paid(&self.core.record(channel), preimages) {
                self.events.push(Event::Preimage { channel, preimage });
            }
        }
        if self.core.disk.is_full {
            std::mem::take(&mut self.findings.unlooked).into_iter().for_each(|id| self.core.missed.note(id));
        }
        self.tell_final_closes();
    }

    /// An output that we took back depends on no other channel, so a trusted `view` of this one is enough.
    pub(crate) fn tell_taken_back(&mut self, view: &Channel) {
        let Some((_, report)) = self.findings.held_back.get(&view.id) else { return };
        let (channel, pending, stored) = (view.id, pending_offers(view), self.core.record(view.id));
        let found = self.findings.told.entry(channel).or_default();
        let is_news = |htlc: &&FailedHtlc| {
            is_taken_back(view, &pending, htlc)
                && !stored.is_claimed(htlc.payment_hash)
                && found.failed_htlcs.binary_search(htlc).is_err()
        };
        let failed = Vec::from_iter(report.unpaid.failed.iter().filter(is_news).copied());
        store_failures(&mut self.core, channel, &failed);
        failed.iter().for_each(|htlc| self.events.push(Event::HtlcFailed { channel, htlc: *htlc }));
        found.failed_htlcs.extend(failed);
        found.failed_htlcs.sort_unstable();
    }

    fn tell_final_closes(&mut self) {
        let current = self.catch_up.current_as_of();
        if current == self.findings.current_as_of || !self.core.trusted.every_channel() {
            return;
        }
        if !self.core.trusted.has_caught_up() {
            self.core.trusted.note_caught_up();
            self.events.note_caught_up(&self.core.census);
        }
        self.findings.current_as_of = current;
        let due = Vec::from_iter(self.findings.held_back.extract_if(.., |_, (at, _)| Some(*at) <= current));
        due.into_iter().for_each(|(id, (_, report))| self.tell(id, report));
    }

    fn tell(&mut self, channel: ChannelName, Report { is_close_final, unpaid }: Report) {
        self.findings.unlooked.remove(&channel);
        let Unpaid { failed, unclaimed, .. } = surely_unpaid(&self.core, channel, unpaid);
        store_failures(&mut self.core, channel, &failed);
        let failed = if is_close_final { failures(&self.core, channel, &failed) } else { failed };
        let found = self.findings.told.entry(channel).or_default();
        for htlc in failed.iter().filter(|htlc| found.failed_htlcs.binary_search(htlc).is_err()) {
            self.events.push(Event::HtlcFailed { channel, htlc: *htlc });
        }
        for htlc in unclaimed.iter().filter(|htlc| found.unclaimed_htlcs.binary_search(htlc).is_err()) {
            self.events.push(Event::HtlcUnclaimed { channel, htlc: *htlc });
        }
        (found.is_close_final, found.failed_htlcs, found.unclaimed_htlcs) =
            (is_close_final, failed, unclaimed);
    }

    /// What a client that has come this far is sent next. It leaves out the outcomes that another has outranked.
    pub fn events_after(&self, node: NodeId, cursor: Cursor) -> Answer {
        let is_known = |hash| self.core.hashes.has_preimage(node, &hash);
        let (mut failed, mut taken_back) = (FxHashMap::default(), FxHashMap::default());
        self.events.after(node, cursor, |event| match event {
            Event::HtlcFailed { channel, htlc } if is_known(htlc.payment_hash) => {
                let failed = failed.entry(*channel).or_insert_with(|| failures(&self.core, *channel, &[]));
                failed.binary_search(htlc).is_ok() || stands(&self.core, *channel, htlc)
            }
            Event::HtlcUnclaimed { channel, htlc } => {
                self.findings.is_still_unclaimed(&self.core, *channel, htlc)
            }
            Event::Preimage { channel, preimage } => {
                let hashes =
                    taken_back.entry(*channel).or_insert_with(|| self.core.record(*channel).taken_back());
                !hashes.contains(&preimage.hash())
            }
            _ => true,
        })
    }
}

/// The channel's failures that stand, of those that are stored and those that this replica has `told`.
fn failures(core: &Core, id: ChannelName, told: &[FailedHtlc]) -> Vec<FailedHtlc> {
    let stored =
        core.record(id).failed_htlcs().into_iter().filter(|htlc| !htlc.is_absent || stands(core, id, htlc));
    Vec::from_iter(BTreeSet::from_iter(
        stored.chain(told.iter().copied().filter(|htlc| stands(core, id, htlc))),
    ))
}

fn stands(core: &Core, id: ChannelName, htlc: &FailedHtlc) -> bool {
    match htlc.is_absent {
        true => !core.hashes.has_preimage(id.node, &htlc.payment_hash),
        false => !core.record(id).is_claimed(htlc.payment_hash),
    }
}

type Pending = BTreeSet<(PaymentHash, u32)>;

fn pending_offers(record: &Channel) -> Pending {
    let unrevoked = record.furthest().into_iter().flat_map(|state| record.unrevoked_commitments(state));
    let htlcs = unrevoked.flat_map(|commitment| commitment.htlcs.iter());
    htlcs.map(|htlc| (htlc.payment_hash, htlc.cltv_expiry)).collect()
}

fn is_taken_back(record: &Channel, pending: &Pending, htlc: &FailedHtlc) -> bool {
    !htlc.is_absent
        && pending.contains(&(htlc.payment_hash, htlc.cltv_expiry))
        && !record.is_claimed(htlc.payment_hash)
}

/// The pending HTLCs that some replica has found the close to lack.
fn stored_as_absent(record: &Channel) -> FxHashSet<PaymentHash> {
    let absent = |fact: &Fact| {
        if let Fact::Failed(htlc @ FailedHtlc { is_absent: true, .. }) = fact { Some(*htlc) } else { None }
    };
    let pending = OnceCell::new();
    let is_pending = |htlc: &FailedHtlc| {
        pending.get_or_init(|| pending_offers(record)).contains(&(htlc.payment_hash, htlc.cltv_expiry))
    };
    record.facts.iter().filter_map(absent).filter(is_pending).map(|htlc| htlc.payment_hash).collect()
}

/// A full disk whose reserve has no room for them tells them all the same, since the refunds cannot wait.
fn store_failures(core: &mut Core, id: ChannelName, failed: &[FailedHtlc]) {
    let (record, mut new) = (core.record(id), Vec::from_iter(failed.iter().copied().map(Fact::Failed)));
    new.retain(|fact| record.facts.binary_search(fact).is_err());
    if reserve::has_shared(core, size_of_val(&new[..])) || !core.disk.is_full {
        reserve::charge_shared(core, size_of_val(&new[..]));
        facts::keep(core, id, new);
    }
}

/// An HTLC that only a revoked commitment lists ended off chain, and may have been paid. A forward was not, or the
/// node would have saved its preimage. Of a payment of the node's own, nothing can be said.
fn surely_unpaid(core: &Core, channel: ChannelName, mut unpaid: Unpaid) -> Unpaid {
    let record = reserve::with_unstored(core, core.record(channel));
    let pending = pending_offers(&record);
    let is_sure = |payment_hash, cltv_expiry| {
        !core.hashes.has_preimage(channel.node, &payment_hash)
            && (pending.contains(&(payment_hash, cltv_expiry))
                || core.hashes.is_received(channel.node, prefix(&payment_hash)))
    };
    unpaid.failed.retain(|htlc| {
        is_taken_back(&record, &pending, htlc) || is_sure(htlc.payment_hash, htlc.cltv_expiry)
    });
    unpaid.unclaimed.retain(|htlc| {
        pending.contains(&(htlc.payment_hash, htlc.cltv_expiry))
            || is_sure(htlc.payment_hash, htlc.cltv_expiry)
    });
    unpaid
}
