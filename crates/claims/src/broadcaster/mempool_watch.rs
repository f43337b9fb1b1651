//! Watching the mempool between blocks, at a cost that does not grow with the number of claims.
//!
//! A transaction leaves the mempool whole, so one question for each shows whether anything has changed.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use bitcoind::{Error, Tip};
use quorum::Time;

use crate::broadcaster::pending::Pending;
use crate::engine::Engine;
use crate::node::Node;
use crate::plan::claim::Key;
use crate::task::Work;

pub(crate) const ROUND_EVERY: Duration = Duration::from_millis(100);
/// No output is asked about more often than this.
const SHORTEST_LAP: Duration = Duration::from_millis(200);
/// In each round. Five replicas thus cover 50,000 claims in a second.
const OWN_PROBES: usize = 1_000;
/// Of the claims that others send, since a rival may reach only this replica's node.
const DEPUTY_PROBES: usize = 250;

/// An output, and the mempool transaction that was last seen spending it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    pub outpoint: OutPoint,
    pub spender: Option<Txid>,
}

/// A list that is gone through in parts, and then drawn up again.
pub(crate) struct Laps<T> {
    left: VecDeque<T>,
    next_lap: Time,
}

impl<T> Default for Laps<T> {
    fn default() -> Self {
        Self { left: VecDeque::new(), next_lap: Time::ZERO }
    }
}

impl<T> Laps<T> {
    pub fn deadline(&self) -> Time {
        if self.left.is_empty() { self.next_lap } else { Time::ZERO }
    }

    pub fn take(&mut self, now: Time, most: usize, list: impl FnOnce() -> VecDeque<T>) -> Vec<T> {
        if self.left.is_empty() && now >= self.next_lap {
            (self.left, self.next_lap) = (list(), now + SHORTEST_LAP);
        }
        self.left.drain(..most.min(self.left.len())).collect()
    }
}

#[derive(Default)]
pub(crate) struct MempoolWatch {
    own: Laps<(Key, Probe)>,
    as_deputy: Laps<(Key, Probe)>,
    is_out: bool,
    next_round: Time,
}

/// The probes that no longer hold.
pub(crate) struct Changes {
    tip: Tip,
    broken: Vec<(Key, Probe)>,
}

pub(crate) fn probe(node: &dyn Node, probes: Vec<(Key, Probe)>) -> Result<Option<Changes>, Error> {
    let outpoints: Vec<_> = probes.iter().map(|(_, probe)| probe.outpoint).collect();
    let answered = probes.into_iter().zip(node.mempool_spenders(&outpoints)?);
    let broken: Vec<_> =
        answered.filter(|((_, probe), spender)| probe.spender != *spender).map(|(asked, _)| asked).collect();
    Ok(if broken.is_empty() { None } else { Some(Changes { tip: node.tip()?, broken }) })
}

fn probes_of(pending: &Pending, as_deputy: bool) -> VecDeque<(Key, Probe)> {
    let mut probes = VecDeque::new();
    for (key, entry) in pending.entries.iter().filter(|(_, entry)| entry.is_deputy == as_deputy) {
        let watched = entry.progress.watch().into_iter().flat_map(|watch| &watch.probes);
        probes.extend(watched.map(|probe| (*key, *probe)));
    }
    probes
}

impl Engine {
    pub(crate) fn start_mempool_watch(&mut self) {
        let (watch, now) = (&mut self.attempts.mempool_watch, self.now);
        if watch.is_out || now < watch.next_round {
            return;
        }
        watch.next_round = now + ROUND_EVERY;
        let mut probes = watch.own.take(now, OWN_PROBES, || probes_of(&self.pending, false));
        probes.extend(watch.as_deputy.take(now, DEPUTY_PROBES, || probes_of(&self.pending, true)));
        if !probes.is_empty() {
            watch.is_out = true;
            self.start(Work::Probe(probes));
        }
    }

    /// A round that failed is made good by the next lap.
    pub(crate) fn mempool_probed(&mut self, changes: Result<Option<Changes>, Error>) {
        self.attempts.mempool_watch.is_out = false;
        let Some(changes) = changes.ok().flatten().filter(|changes| !self.has_unread_block(changes.tip))
        else {
            return;
        };
        for (key, probe) in changes.broken {
            let Some(progress) = self.pending.entries.get_mut(&key).map(|entry| &mut entry.progress) else {
                continue;
            };
            if progress.watch().is_some_and(|watch| watch.probes.contains(&probe)) {
                progress.wake();
                progress.is_disturbed = true;
                self.attempts.plan.prompt.insert(key);
                self.attempts.replan();
            }
        }
    }
}
