//! Paying for a close that waits in the mempool, where an HTLC calls for one and we may not publish ours.
//!
//! A child on our anchor signs no commitment, so it is safe on a record of any age.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use bitcoind::Error;
use channel::ChannelName;
use quorum::{Channel, Time};

use crate::broadcaster::mempool_watch::{Laps, ROUND_EVERY};
use crate::engine::Engine;
use crate::node::Node;
use crate::resolver::budget::Stake;
use crate::resolver::claim::Claim;
use crate::task::Work;
use crate::tracker::deadlines::{PROMPT, htlcs_due};
use crate::tracker::index::funding;

const FUNDINGS_PER_ROUND: usize = 1_000;

#[derive(Default)]
pub(crate) struct WaitingCloses {
    seen: BTreeMap<ChannelName, Txid>,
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
    /// The height since which an HTLC has called for a close that we cannot make.
    fn awaits_close_since(&self, record: &Channel) -> Option<u32> {
        let cannot_close =
            self.is_cluster_behind || record.is_outdated() || record.frozen().is_none() && !self.is_saving();
        let state =
            record.current().filter(|_| cannot_close && !self.channels.cases.contains_key(&record.id))?;
        htlcs_due(record, state).filter(|due| *due <= self.tracker.height())
    }

    pub(crate) fn child_for_waiting_close(&self, record: &Channel) -> Option<Claim> {
        self.attempts.waiting_closes.seen.get(&record.id)?;
        let (due, state) = (self.awaits_close_since(record)?, record.current()?);
        Claim::commitment(state, None, Stake::of_channel(record, state), due.saturating_add(PROMPT))
    }

    pub(crate) fn start_finding_closes(&mut self) {
        let watch = &mut self.attempts.waiting_closes;
        if watch.is_out || self.now < watch.next_round {
            return;
        }
        let mut laps = std::mem::take(&mut watch.laps);
        let fundings = laps.take(self.now, FUNDINGS_PER_ROUND, || {
            let (index, seen) = (&self.channels.index, self.attempts.waiting_closes.seen.keys().copied());
            let ids = self.channels_near_expiry().chain(self.forecast.exposure.closing().map(|(id, _)| id));
            let due = ids.filter(|id| index.get(*id).and_then(|it| self.awaits_close_since(it)).is_some());
            let all = BTreeSet::from_iter(due.chain(seen));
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
            let due = self.channels.index.get(id).and_then(|record| self.awaits_close_since(record));
            let (close, seen) = (due.and(close), &mut self.attempts.waiting_closes.seen);
            let before = match close {
                Some(txid) => seen.insert(id, txid),
                None => seen.remove(&id),
            };
            if before != close {
                self.channels.stale.insert(id);
            }
        }
    }
}
