//! The HTLCs that are about to call for a close: when they really do, and whether the cluster can make it.

mod ages;
pub(crate) mod lateness;
mod outages;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use channel::{ChannelName, Direction, Htlc, PastHtlc};
use policy::GRACE_BLOCKS;
use quorum::{Channel, Intent, MAJORITY, Time};

use self::ages::Ages;
use self::lateness::Lateness;
use self::outages::Outages;
use crate::Command;
use crate::alarm::Alarm;
use crate::engine::{Engine, Purpose};
use crate::resolver::budget::is_worth_forcing;
use crate::tracker::agreement::PATIENCE;
use crate::tracker::deadlines::{
    NEAR, closing_htlcs, fallback_due, has_no_time_to_spare, is_about_to_be_lost, is_forced,
};
use crate::tracker::index::Arrival;

/// A payer chooses an HTLC's expiry, so it may be due as it arrives. The node gets this long to resolve it, or
/// [`GRACE_BLOCKS`].
pub(super) const GRACE: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Ample for ten thousand freezes.
const FREEZE_PATIENCE: Duration = Duration::from_secs(20);

/// An HTLC with its amount. Commitments give it no id.
type Key = (PastHtlc, u64);

fn key(htlc: &Htlc) -> Key {
    (htlc.past(), htlc.amount_sat())
}

/// The most HTLCs under each key that one commitment of ours lists.
fn count_twins(record: &Channel) -> BTreeMap<Key, usize> {
    let mut most = BTreeMap::new();
    for holder in record.states().filter_map(|state| state.holder.as_ref()) {
        let mut keys: Vec<_> = holder.commitment.htlcs.iter().map(key).collect();
        keys.sort_unstable();
        for twins in keys.chunk_by(|one, other| one == other) {
            let count = most.entry(twins[0]).or_insert(0);
            *count = twins.len().max(*count);
        }
    }
    most
}

#[derive(Clone, Copy)]
struct Sighting {
    due: u32,
    at: Time,
    /// A height at which it was already there. `None` until this replica is level with its node, and has heard the others.
    height: Option<u32>,
    was_stored: bool,
    /// This replica's own height then, or 0 if it may have come long before.
    watched_from: u32,
    /// How many share its key.
    twins: usize,
    /// Twins have come or gone, so the time says nothing about any one of them. Blocks still count, since a
    /// peer could otherwise hide an HTLC that we are owed behind its twins.
    may_be_another: bool,
}

#[derive(Default)]
struct Near {
    htlcs: BTreeMap<Key, Sighting>,
    close_due_since: Option<Time>,
}

#[derive(Default)]
pub(super) struct Expiries {
    near: BTreeMap<ChannelName, Near>,
    lateness: Lateness,
    /// The closes that were ordered with no height known, until this replica has one to count their blocks from.
    undated: BTreeMap<ChannelName, Intent>,
    ages: Ages,
    outages: Outages,
    /// The node and its peers have had their time to prove that the stores are old, or there was no blackout.
    pub is_proof_wait_over: bool,
    /// When each grace ends, in order.
    graces: VecDeque<(Time, ChannelName)>,
    probing_since: Option<Time>,
    next_probe: Time,
    /// Since when no look has found three trusted replicas.
    untrusted_since: Option<Time>,
}

/// The HTLCs that the cluster is failing to close for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AtRisk {
    pub channels: u64,
    pub sat: u64,
    /// The height at which the first of them calls for a close.
    pub due: u32,
}

impl Expiries {
    pub fn is_idle(&self) -> bool {
        self.near.is_empty()
    }

    pub fn forget(&mut self, id: ChannelName) {
        self.near.remove(&id);
        self.ages.forget(id);
    }
}

impl Engine {
    pub(crate) fn set_saving(&mut self, is_saving: bool) {
        self.tracker.expiries.outages.is_saving = is_saving;
    }

    pub(crate) fn is_saving(&self) -> bool {
        self.tracker.expiries.outages.is_saving
    }

    pub(crate) fn channels_near_expiry(&self) -> impl Iterator<Item = ChannelName> {
        self.tracker.expiries.near.keys().copied()
    }

    pub(crate) fn freeze_for_peer(&mut self, id: ChannelName, intent: Intent) {
        if self.tracker.expiries.is_proof_wait_over {
            self.command(Command::FreezeForPeer(id, intent));
        }
    }

    /// Whether the channel may be frozen on whole images, so that neither our commitment nor its pruning is safe yet.
    pub(crate) fn awaits_proof(&self, record: &Channel) -> bool {
        !self.tracker.expiries.is_proof_wait_over && record.has_held_seal()
    }

    pub(crate) fn end_proof_wait(&mut self) {
        self.tracker.expiries.is_proof_wait_over = true;
        let closing = self
            .channels
            .index
            .records_from(ChannelName::MIN)
            .filter(|record| fallback_due(record).is_some() || record.close_ever_held().is_some());
        let near = self.tracker.expiries.near.keys().copied();
        self.channels.stale.extend(closing.map(|record| record.id).chain(near));
    }

    pub(crate) fn watch_deadlines(&mut self, record: &Channel) {
        let (id, height) = (record.id, self.tracker.height());
        let first_near = closing_htlcs(record, self.tracker.late_htlcs(id), self.forecast.rush)
            .map(|(due, _)| due.saturating_sub(NEAR))
            .min();
        if first_near.is_some_and(|near| near <= height) {
            self.sight_htlcs(record);
        } else {
            self.tracker.expiries.near.remove(&id);
        }
        let arrival = self.channels.index.arrival(id);
        if let Some(next) = self.tracker.expiries.ages.note(record, arrival, self.now, height) {
            self.channels.index.wake_by(id, next);
        }
        let for_htlcs = first_near.map(|near| near.max(height.saturating_add(1)));
        let for_fallback = fallback_due(record).map(|due| due.max(height.saturating_add(1)));
        for_htlcs.into_iter().chain(for_fallback).for_each(|height| self.channels.index.wake_by(id, height));

        if let Some(seal) = record.seal.as_ref().filter(|seal| !seal.intent.is_dated()) {
            self.tracker.expiries.undated.insert(id, seal.intent);
            self.channels.index.wake_by(id, height.saturating_add(1));
        } else {
            self.tracker.expiries.undated.remove(&id);
        }

        let is_due = (first_near.is_some_and(|near| near <= height) || record.seal.is_some())
            && self.is_close_due(record);
        if let Some(near) = self.tracker.expiries.near.get_mut(&id) {
            let is_waiting = is_due || is_forced(record);
            near.close_due_since = is_waiting.then(|| near.close_due_since.unwrap_or(self.now));
        }
        if is_due {
            self.schedule_review(id);
        }
    }

    fn sight_htlcs(&mut self, record: &Channel) {
        let horizon = self.tracker.height().saturating_add(NEAR);
        let arrival = self.channels.index.arrival(record.id);
        let height = match arrival {
            Arrival::AtHeight(height) => Some(height),
            Arrival::BeforeStart | Arrival::OffChain => {
                let agreement = &self.tracker.agreement;
                let own =
                    self.tracker.level_height(self.now).filter(|_| agreement.has_heard_enough(self.now));
                own.map(|own| agreement.mined_height(self.now, own))
            }
        };
        let was_stored = arrival == Arrival::BeforeStart;
        let watched_from = if matches!(arrival, Arrival::AtHeight(_)) { self.tracker.height() } else { 0 };
        let Expiries { near, graces, lateness, .. } = &mut self.tracker.expiries;
        let late = lateness.of(record.id);
        let sighted = &mut near.entry(record.id).or_default().htlcs;
        let (earlier, counts) = (std::mem::take(sighted), count_twins(record));
        for (due, htlc) in closing_htlcs(record, late, self.forecast.rush).filter(|(due, _)| *due <= horizon)
        {
            let twins = counts.get(&key(htlc)).copied().unwrap_or(1);
            let first = earlier.get(&key(htlc)).copied().unwrap_or(Sighting {
                due,
                at: self.now,
                height,
                was_stored,
                watched_from,
                twins,
                may_be_another: false,
            });
            let may_be_another = first.may_be_another || twins != first.twins;
            sighted.insert(key(htlc), Sighting { height: first.height.or(height), may_be_another, ..first });
        }
        if sighted.keys().any(|key| !earlier.contains_key(key)) {
            graces.push_back((self.now + GRACE, record.id));
        }
    }

    /// Whether this record or view calls for a forced close that has not begun.
    pub(super) fn is_close_due(&self, record: &Channel) -> bool {
        let (height, near) = (self.tracker.height(), self.tracker.expiries.near.get(&record.id));
        // What has outlived a blackout has been pending long enough. One replica's restart proves nothing.
        let all_restarted = self.tracker.agreement.are_all_new(self.now);
        let agreement = &self.tracker.agreement;
        let nobody_knows_better =
            agreement.has_heard_enough(self.now) && !agreement.has_seasoned_peer(self.now);
        let is_old = |htlc: &Htlc| {
            htlc.direction == Direction::Offered
                || self.tracker.expiries.ages.is_old(record.id, htlc, (self.now, height), nobody_knows_better)
        };
        let has_had_its_grace = |htlc: &Htlc| {
            near.and_then(|near| near.htlcs.get(&key(htlc))).is_some_and(|first| {
                (self.now >= first.at + GRACE && !first.may_be_another)
                    || (first.was_stored && all_restarted)
                    || (has_no_time_to_spare(htlc, first.watched_from, height) && is_old(htlc))
                    || first.height.is_some_and(|then| height.saturating_sub(then) >= GRACE_BLOCKS)
            })
        };
        let node_had_its_chance = self.tracker.expiries.outages.is_grace_over();
        let for_htlcs = closing_htlcs(record, self.tracker.late_htlcs(record.id), self.forecast.rush)
            .filter(|(due, htlc)| *due <= height && has_had_its_grace(htlc))
            .filter(|(_, htlc)| !self.tracker.expiries.lateness.awaits_opinions_on(htlc))
            .any(|(_, htlc)| node_had_its_chance || is_about_to_be_lost(htlc, height));
        // Until its funding has been looked up, it may have confirmed long ago.
        let is_overdue = fallback_due(record).is_some_and(|due| due <= height)
            && self.is_read(record.id)
            && self.gauge.planned_for().is_none_or(|market| is_worth_forcing(record, market.estimate(1)));
        self.tracker.expiries.is_proof_wait_over && !is_forced(record) && (for_htlcs || is_overdue)
    }

    pub(super) fn tend_expiries(&mut self) {
        self.tend_lateness();
        let (height, believed) = (self.tracker.height(), self.tracker.believed_height(self.now));
        if let Some(height) = believed {
            for (id, intent) in std::mem::take(&mut self.tracker.expiries.undated) {
                self.command(Command::Freeze(id, intent.dated(height)));
            }
        }
        let expiries = &mut self.tracker.expiries;
        if expiries.outages.tend(self.now, self.peers.awake_since(), height, believed) {
            self.channels.stale.extend(expiries.near.keys());
        }
        while let Some((_, id)) = expiries.graces.pop_front_if(|(end, _)| *end <= self.now) {
            self.channels.stale.extend(expiries.near.contains_key(&id).then_some(id));
        }
        // With three trusted peers there is no need to ask.
        let is_in_doubt = self.tracker.agreement.trusted_peers(self.now) < MAJORITY;
        let Some(id) = expiries.near.keys().next().copied().filter(|_| is_in_doubt) else {
            return expiries.untrusted_since = None;
        };
        if expiries.probing_since.is_none() && self.now >= expiries.next_probe {
            (expiries.probing_since, expiries.next_probe) = (Some(self.now), self.now + PROBE_EVERY);
            self.look(id, true, Purpose::Probe);
        }
    }

    pub(crate) fn probed(&mut self, found_majority: bool) {
        let expiries = &mut self.tracker.expiries;
        let began = expiries.probing_since.take();
        expiries.untrusted_since = if found_majority { None } else { expiries.untrusted_since.or(began) };
    }

    /// A replica that cannot check its record may hold an HTLC that ended long ago.
    pub(super) fn leave_alarm_to_trusted_peers(&mut self, id: ChannelName) {
        let has_trusted_peers = self.tracker.agreement.trusted_peers(self.now) >= MAJORITY;
        if let Some(near) = self.tracker.expiries.near.get_mut(&id).filter(|_| has_trusted_peers) {
            near.close_due_since = near.close_due_since.map(|_| self.now);
        }
    }

    pub(crate) fn htlcs_at_risk(&self) -> Option<AtRisk> {
        // A height that the others contradict says nothing about deadlines.
        self.tracker.shown_height(self.now)?;
        let expiries = &self.tracker.expiries;
        let has_lasted = |since: Option<Time>, patience| {
            since.is_some_and(|since| self.now >= since.max(self.peers.awake_since()) + patience)
        };
        let cannot_freeze = has_lasted(expiries.untrusted_since, PATIENCE);
        let is_stuck = |near: &&Near| cannot_freeze || has_lasted(near.close_due_since, FREEZE_PATIENCE);
        let stuck = expiries.near.values().filter(is_stuck);
        let htlcs = stuck.clone().flat_map(|near| &near.htlcs);
        Some(AtRisk {
            due: htlcs.clone().map(|(_, sighting)| sighting.due).min()?,
            sat: htlcs.map(|((_, sat), _)| sat).sum(),
            channels: stuck.count() as u64,
        })
    }

    pub(super) fn expiry_alarm(&self) -> Option<Alarm> {
        let AtRisk { channels, sat, due } = self.htlcs_at_risk()?;
        Some(Alarm::CannotFreeze {
            channels,
            sat,
            blocks_left: i64::from(due) - i64::from(self.tracker.height()),
        })
    }
}
