//! Keeping what is known of each channel in step with its record and with the chain.

mod missed;
mod openness;
pub(crate) mod shown;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use channel::{ChannelName, ChannelState, Preimage, tx};
use quorum::{Channel, Event};
use rustc_hash::FxHashMap;

use crate::Command;
use crate::engine::{Engine, Look};
use crate::priority::Priority;
use crate::resolver::case::{Case, Fate, Vetting};
use crate::tracker::deadlines::RECONFIRM;
use crate::tracker::follow::Spend;
use crate::tracker::identify::Closure;
use crate::tracker::index::{Arrival, Index, funding};
use crate::tracker::look_ups::Lane;
use crate::tracker::unread::Unread;

#[derive(Default)]
pub(crate) struct Channels {
    pub index: Index,
    pub cases: BTreeMap<ChannelName, Case>,
    /// The cases that lack data.
    pub incomplete: BTreeSet<ChannelName>,
    /// For channels whose close a reorg undid: the height up to which it is left to confirm again.
    pub undone: BTreeMap<ChannelName, u32>,
    /// The outputs that cases watch.
    pub watched: Watched,
    /// Those whose claims have to be worked out again.
    pub stale: BTreeSet<ChannelName>,
    pub unread: Unread,
    pub preimages: shown::Shown,
    /// Those that go to the replica with the next effects.
    pub unsaved_preimages: Vec<(ChannelName, Preimage)>,
    pub unsaved_claims: Vec<(ChannelName, channel::PaymentHash)>,
    pub missed: missed::Missed,
    openness: openness::Openness,
}

/// Both ends of a channel may be ours, and then two cases watch the same outputs.
#[derive(Default)]
pub(crate) struct Watched(FxHashMap<OutPoint, Vec<ChannelName>>);

impl Watched {
    pub fn insert(&mut self, outpoint: OutPoint, id: ChannelName) {
        self.0.entry(outpoint).or_default().push(id);
    }

    pub fn remove(&mut self, outpoint: OutPoint, id: ChannelName) {
        let Some(ids) = self.0.get_mut(&outpoint) else { return };
        ids.retain(|other| *other != id);
        if ids.is_empty() {
            self.0.remove(&outpoint);
        }
    }

    pub fn channels(&self, outpoint: OutPoint) -> impl Iterator<Item = ChannelName> {
        self.0.get(&outpoint).into_iter().flatten().copied()
    }
}

/// Whether a close may be a cheat: it does not bear the number of the commitment that we froze at.
pub(crate) fn is_suspect(record: &Channel, spend: &Spend) -> bool {
    let is_ours = |state: &ChannelState| {
        tx::commitment_number(&state.params, &spend.transaction) == state.holder_number()
    };
    !record.frozen().is_some_and(|(state, _)| is_ours(state))
}

impl Channels {
    /// Whether every funding has been looked up, and every close has been read.
    pub fn knows_every_close(&self) -> bool {
        self.knows_every_funding() && self.unread.is_empty() && self.stale.is_empty()
    }

    pub fn knows_every_funding(&self) -> bool {
        self.openness.unchecked.is_empty()
    }

    pub fn concerned_with(&self, outpoint: OutPoint) -> Vec<ChannelName> {
        self.index.funded_by(outpoint).chain(self.watched.channels(outpoint)).collect()
    }
}

impl Engine {
    pub(crate) fn take_record(&mut self, mut record: Arc<Channel>) {
        let id = record.id;
        let case = self.channels.cases.get_mut(&id);
        if let (Some(case), Some(held), false) = (case, self.channels.index.get(id), record.pruned) {
            // What a look showed stays, even if the replica has yet to copy it.
            Arc::make_mut(&mut record).merge(held);
            case.outdated |=
                case.closure.as_ref().is_none_or(|closure| !closure.is_complete()) && record != *held;
        }
        self.tell_of_record(&record, self.tracker.started.is_none());
        // A close pays nothing while its funding is missing, so that must not rest on an old answer. Nor may
        // it wait for a first answer behind those for all the open channels.
        let begins_to_close =
            record.is_closing() && self.channels.index.get(id).is_some_and(|held| !held.is_closing());
        let is_unsure = || self.lacks_funding_output(id) || !self.channels.index.may_be_funded(id);
        if let Some(outpoint) = funding(&record).filter(|_| begins_to_close && is_unsure()) {
            self.tracker.ask(outpoint, Some(id));
        }
        if !self.channels.index.update(&record) {
            if record.pruned && self.channels.cases.contains_key(&id) {
                self.command(Command::Publish(Event::Resolved { channel: id }));
            }
            if self.channels.index.get(id).is_some() {
                self.command(Command::ForgetFindings(id));
            }
            self.forget(id);
            self.strays.watch_for(id.node);
            let Some(outpoint) = funding(&record) else { return };
            self.channels.index.insert(record.clone(), outpoint);
            if !matches!(self.tracker.arrival(self.now), Arrival::AtHeight(_)) {
                self.channels.openness.unchecked.insert(id);
            }
            self.look_up_funding(&record);
        }
        self.channels.index.set_arrival(id, self.tracker.arrival(self.now));
        self.share_preimages(&record);
        if record.is_closing() || self.channels.cases.contains_key(&id) {
            self.channels.stale.insert(id);
        } else {
            self.watch_deadlines(&record);
        }
    }

    /// Catches up to what a majority holds, before anything is decided on it.
    pub(crate) fn take_view(&mut self, look: &Look, view: &Arc<Channel>) {
        let Some(held) = self.channels.index.get(view.id) else { return };
        let mut merged = Channel::clone(held);
        merged.merge(view);
        if merged != **held {
            self.take_record(Arc::new(merged));
        }
        if let Some(case) = self.channels.cases.get_mut(&view.id) {
            case.readable = case.readable.max(look.stored);
            if case.vetting < look.vetting {
                case.vetting = look.vetting;
                self.channels.stale.insert(view.id);
            }
        }
        if self.channels.stale.remove(&view.id) {
            self.reconsider(view.id);
        }
    }

    fn reconsider(&mut self, id: ChannelName) {
        self.refresh(id);
        let is_closing = self.channels.index.get(id).is_some_and(|record| record.is_closing());
        if is_closing || self.channels.cases.contains_key(&id) {
            self.tracker.refunds.reconsider(id);
        }
    }

    /// Records what a block or a look-up says of an output. `None` is older news than any spend.
    pub(crate) fn settle_output(&mut self, id: ChannelName, outpoint: OutPoint, spend: Option<Spend>) {
        let Channels { index, cases, stale, openness, .. } = &mut self.channels;
        let Some(record) = index.get(id) else { return };
        let mut matters = record.is_closing() || spend.is_some();
        if funding(record) == Some(outpoint) {
            index.set_may_be_funded(id, true);
            openness.unchecked.remove(&id);
            if let Some(spend) = spend {
                cases.entry(id).or_insert_with(|| Case::new(spend));
                self.tracker.expiries.forget(id);
            }
        } else if let Some(fate) = cases.get_mut(&id).and_then(|case| case.fates.get_mut(&outpoint)) {
            matters = true;
            match (spend, &fate) {
                (Some(spend), _) => *fate = Fate::Spent(spend),
                (None, Fate::Unknown) => *fate = Fate::Unspent,
                (None, _) => {}
            }
        }
        if matters {
            stale.insert(id);
        }
        if cases.contains_key(&id) {
            self.clear_funding_fault(id);
        }
    }

    pub(crate) fn undo_cases_above(&mut self, fork: u32) {
        self.tell_of_reorg(fork);
        let mut undone = Vec::new();
        for (id, case) in &mut self.channels.cases {
            undone.extend((case.spend.height > fork).then_some(*id));
            for fate in case.fates.values_mut() {
                if matches!(fate, Fate::Spent(spend) if spend.height > fork) {
                    *fate = Fate::Unspent;
                }
            }
            self.channels.stale.insert(*id);
        }
        for id in undone {
            self.drop_case(id);
            self.command(Command::ForgetFindings(id));
            self.channels.undone.insert(id, self.tracker.height() + RECONFIRM);
        }
    }

    /// For when blocks have gone by unread.
    pub(super) fn look_up_everything(&mut self) {
        let records: Vec<_> = self.channels.index.records_from(ChannelName::MIN).cloned().collect();
        for record in records {
            let Some(case) = self.channels.cases.get_mut(&record.id) else {
                self.channels.openness.unchecked.insert(record.id);
                self.look_up_funding(&record);
                if record.is_closing() {
                    self.tracker.refunds.reconsider(record.id);
                }
                continue;
            };
            let lane = if is_suspect(&record, &case.spend) { Lane::Suspect } else { Lane::Urgent };
            for (outpoint, fate) in case.fates.iter_mut().filter(|(_, fate)| matches!(fate, Fate::Unspent)) {
                *fate = Fate::Unknown;
                self.tracker.look_ups.ask(lane, (*outpoint, Some(record.id)));
            }
            self.channels.stale.insert(record.id);
        }
    }

    fn look_up_funding(&mut self, record: &Channel) {
        let Some(outpoint) = funding(record) else { return };
        self.channels.index.set_may_be_funded(record.id, false);
        let lane = if record.is_closing() { Lane::Urgent } else { Lane::Routine };
        self.tracker.look_ups.ask(lane, (outpoint, Some(record.id)));
    }

    pub(super) fn tend_channels(&mut self) {
        self.tend_openness();
        while let Some(id) = self.channels.index.take_woken(self.tracker.height()) {
            self.channels.stale.insert(id);
        }
        while let Some(id) = self.channels.stale.pop_first() {
            self.reconsider(id);
        }
        self.start_identifying();
    }

    /// Has a case read again, with whatever history has arrived since.
    pub(crate) fn identify_again(&mut self, id: ChannelName) {
        if let Some(case) = self.channels.cases.get_mut(&id) {
            case.outdated = true;
            self.channels.stale.insert(id);
        }
    }

    pub(crate) fn identified(
        &mut self,
        priority: Priority,
        closures: Vec<(ChannelName, Spend, Closure, Vetting)>,
    ) {
        self.channels.unread.tasks[priority] -= 1;
        for (id, spend, closure, evidence) in closures {
            if let Some(case) = self.channels.cases.get_mut(&id).filter(|case| case.spend.txid == spend.txid)
            {
                case.outdated &= !closure.is_complete();
                case.read_against = case.read_against.max(evidence);
                if evidence > Vetting::Own {
                    case.unexplained_since.get_or_insert(self.now);
                }
                (case.closure, case.identifying) = (Some(closure), false);
                self.channels.stale.insert(id);
            }
        }
    }

    fn lacked_preimages(&self, record: &Channel) -> impl Iterator<Item = Preimage> {
        let seen = &self.channels.preimages;
        let states = record.states().take_while(|_| !seen.is_empty());
        let useful = states
            .flat_map(|state| state.live_htlcs())
            // No offer comes to a frozen channel, and one there may have failed before another close showed its preimage.
            .filter(|htlc| htlc.direction == channel::Direction::Received || record.frozen().is_none())
            // A saved preimage outlasts a mere outage, and would close the channel for a stranger's payment.
            .filter_map(|htlc| seen.for_htlc(record.id.node, htlc, self.is_cluster_behind));
        useful
            .copied()
            .filter(|preimage| record.facts.binary_search(&quorum::Fact::Preimage(*preimage)).is_err())
    }

    /// For HTLCs that come after the chain has shown their preimage.
    fn share_preimages(&mut self, record: &Channel) {
        let lacked = BTreeSet::from_iter(self.lacked_preimages(record));
        self.channels.unsaved_preimages.extend(lacked.into_iter().map(|preimage| (record.id, preimage)));
    }

    fn drop_case(&mut self, id: ChannelName) {
        let Some(case) = self.channels.cases.remove(&id) else { return };
        self.channels.incomplete.remove(&id);
        self.forecast.charges.replace(id.node, case.story.as_deref(), None);
        for outpoint in case.fates.keys() {
            self.channels.watched.remove(*outpoint, id);
        }
        for hash in &case.revealed {
            self.channels.preimages.remove(id, *hash);
        }
    }

    fn forget(&mut self, id: ChannelName) {
        self.drop_case(id);
        self.channels.undone.remove(&id);
        self.channels.index.remove(id);
        self.count_obligations(id);
        self.channels.openness.unchecked.remove(&id);
        self.tracker.expiries.forget(id);
        self.clear_funding_fault(id);
        if self.pending.set(Some(id), Vec::new()) {
            self.attempts.replan();
        }
    }
}
