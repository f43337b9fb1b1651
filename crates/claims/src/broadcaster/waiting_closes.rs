//! Paying for a close that waits in the mempool, where an HTLC calls for one and we may not publish ours.
//!
//! A child on our anchor signs no commitment, so it is safe on a record of any age.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use bitcoind::Error;
use channel::{ChannelName, Direction, Htlc};
use quorum::{Channel, Fact, Time};

use crate::broadcaster::mempool_watch::{Laps, ROUND_EVERY};
use crate::engine::Engine;
use crate::node::Node;
use crate::resolver::budget::Stake;
use crate::resolver::claim::Claim;
use crate::task::Work;
use crate::tracker::deadlines::{NEAR, PROMPT, RECEIVED_LEAD, htlcs_due};
use crate::tracker::index::funding;

const FUNDINGS_PER_ROUND: usize = 1_000;

#[derive(Default)]
pub(crate) struct WaitingCloses {
    /// With the height at which each was last seen, since every block can make a further HTLC due.
    seen: BTreeMap<ChannelName, u32>,
    other_records: BTreeMap<ChannelName, Vec<Arc<Channel>>>,
    laps: Laps<(ChannelName, OutPoint)>,
    is_out: bool,
    next_round: Time,
}

/// Each channel, with what spends its funding in the mempool.
pub(crate) type Closes = Vec<(ChannelName, Option<Txid>)>;

pub(crate) fn find_closes(node: &dyn Node, fundings: Vec<(ChannelName, OutPoint)>) -> Result<Closes, Error> {
    let (ids, outpoints): (Vec<_>, Vec<_>) = fundings.into_iter().unzip();
    Ok(ids.into_iter().zip(node.mempool_spenders(&outpoints)?).collect())
}

impl Engine {
    /// For a rescue: the channel's other stores may each list an HTLC that its record lacks.
    pub(crate) fn set_other_records(&mut self, id: ChannelName, records: Vec<Arc<Channel>>) {
        self.attempts.waiting_closes.other_records.insert(id, records);
    }

    pub(crate) fn other_records(&self) -> impl Iterator<Item = &Arc<Channel>> {
        self.attempts.waiting_closes.other_records.values().flatten()
    }

    /// The records of an open channel whose commitment we may not publish.
    fn unclosable(&self, id: ChannelName) -> impl Iterator<Item = &Arc<Channel>> {
        let cannot_close = |record: &&Arc<Channel>| {
            self.is_cluster_behind
                || record.is_left_to_peer()
                || record.frozen().is_none() && !self.is_saving()
        };
        let held = self
            .channels
            .index
            .get(id)
            .filter(cannot_close)
            .filter(|_| !self.channels.cases.contains_key(&id));
        let others = held.and_then(|_| self.attempts.waiting_closes.other_records.get(&id));
        held.into_iter().chain(others.into_iter().flatten())
    }

    /// Those channels, if a preimage that no record can take would soon call for their close.
    pub(crate) fn unclosable_near_expiry(&self) -> impl Iterator<Item = ChannelName> {
        let height = self.tracker.height();
        let is_near = move |htlc: &Htlc| {
            htlc.direction == Direction::Received
                && (height + 1..=height + RECEIVED_LEAD + NEAR).contains(&htlc.cltv_expiry)
        };
        let with_htlcs = self.forecast.exposure.channels().map(|(id, _)| id);
        let ids = with_htlcs.chain(self.attempts.waiting_closes.other_records.keys().copied());
        ids.take_while(|_| self.may_lack_updates()).filter(move |id| {
            self.unclosable(*id)
                .filter_map(|record| record.current())
                .any(|state| state.live_htlcs().any(is_near))
        })
    }

    /// The records with an HTLC that calls for a close which we cannot make, each with the height since which it has.
    fn awaiting_close(&self, id: ChannelName) -> impl Iterator<Item = (Arc<Channel>, u32)> {
        self.unclosable(id).map(|record| self.with_shown_preimages(record)).filter_map(|record| {
            let due = htlcs_due(&record, record.current()?).filter(|due| *due <= self.tracker.height())?;
            Some((record, due))
        })
    }

    fn with_shown_preimages(&self, saved: &Arc<Channel>) -> Arc<Channel> {
        let (mut record, htlcs) =
            (saved.clone(), saved.current().into_iter().flat_map(|state| state.live_htlcs()));
        for preimage in htlcs.filter_map(|htlc| self.channels.preimages.for_htlc(saved.id.node, htlc, true)) {
            let fact = Fact::Preimage(*preimage);
            if let Err(place) = record.facts.binary_search(&fact) {
                Arc::make_mut(&mut record).facts.insert(place, fact);
            }
        }
        record
    }

    pub(crate) fn child_for_waiting_close(&self, id: ChannelName) -> Option<Claim> {
        self.attempts.waiting_closes.seen.get(&id)?;
        let claims = self.awaiting_close(id).filter_map(|(record, due)| {
            let state = record.current()?;
            Claim::commitment(state, None, Stake::of_channel(&record, state), due.saturating_add(PROMPT))
        });
        claims.max_by_key(|claim| claim.stake.contested_value())
    }

    pub(crate) fn start_finding_closes(&mut self) {
        let watch = &mut self.attempts.waiting_closes;
        if watch.is_out || self.now < watch.next_round {
            return;
        }
        let mut laps = std::mem::take(&mut watch.laps);
        let fundings = laps.take(self.now, FUNDINGS_PER_ROUND, || {
            let (index, watch) = (&self.channels.index, &self.attempts.waiting_closes);
            let closing = self.forecast.exposure.closing().map(|(id, _)| id);
            let ids = self.channels_near_expiry().chain(closing).chain(watch.other_records.keys().copied());
            let due = ids
                .chain(self.unclosable_near_expiry())
                .filter(|id| self.awaiting_close(*id).next().is_some());
            let all = BTreeSet::from_iter(due.chain(watch.seen.keys().copied()));
            all.into_iter().filter_map(|id| Some((id, funding(index.get(id)?)?))).collect()
        });
        let watch = &mut self.attempts.waiting_closes;
        watch.seen.retain(|id, _| self.channels.index.get(*id).is_some());
        (watch.laps, watch.is_out, watch.next_round) = (laps, !fundings.is_empty(), self.now + ROUND_EVERY);
        if watch.is_out {
            self.start(Work::FindCloses(fundings));
        }
    }

    /// A round that failed is made good by the next lap.
    pub(crate) fn found_closes(&mut self, closes: Result<Closes, Error>) {
        self.attempts.waiting_closes.is_out = false;
        for (id, close) in closes.into_iter().flatten() {
            let is_needed = close.is_some() && self.awaiting_close(id).next().is_some();
            let (seen, now) =
                (&mut self.attempts.waiting_closes.seen, is_needed.then_some(self.tracker.height()));
            let before = match now {
                Some(height) => seen.insert(id, height),
                None => seen.remove(&id),
            };
            if before != now {
                self.channels.stale.insert(id);
            }
        }
    }
}
