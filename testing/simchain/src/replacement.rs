//! What adding transactions would do to the mempool, and whether Core 31 would allow it.

use std::collections::BTreeSet;

use bitcoin::{FeeRate, Txid};

use crate::cluster::{Bid, Diagram, MAX_CLUSTER_COUNT, MAX_CLUSTER_WEIGHT, clusters};
use crate::ledger::Route;
use crate::mempool::{Entry, Mempool};
use crate::standard::require;

/// Core's default for both `-minrelaytxfee` and `-incrementalrelayfee`: 0.1 sat/vB.
pub(crate) const RELAY_RATE: FeeRate = FeeRate::from_sat_per_kwu(25);
const MAX_CONFLICTING_CLUSTERS: usize = 100;

/// The least that `entries` must pay to reach `rate`. Core rounds both size and fee up.
pub(crate) fn fee_at(rate: FeeRate, entries: &[Entry]) -> i128 {
    let vsize: u64 = entries.iter().map(|entry| entry.candidate.vsize()).sum();
    (i128::from(rate.to_sat_per_kwu()) * 4 * i128::from(vsize) + 999) / 1000
}

pub(crate) fn total_bid(entries: &[Entry]) -> Bid {
    entries.iter().map(Entry::bid).sum()
}

pub(crate) struct Change<'a> {
    mempool: &'a Mempool,
    added: &'a [Entry],
    /// The transactions in conflict with the added ones, and their descendants.
    pub evicted: BTreeSet<Txid>,
    /// The clusters that are touched, as they are and as they would be.
    before: Vec<Vec<&'a Entry>>,
    after: Vec<Vec<&'a Entry>>,
}

impl<'a> Change<'a> {
    pub fn new(mempool: &'a Mempool, added: &'a [Entry]) -> Self {
        let inputs = added.iter().flat_map(|entry| entry.candidate.inputs());
        let evicted = mempool.with_descendants(inputs.filter_map(|input| mempool.spender(input)));
        let parents = added.iter().flat_map(|entry| &entry.parents);
        let touched = mempool.with_relatives(parents.chain(&evicted).copied());
        let before = clusters(mempool.entries_of(&touched));
        let after = clusters(mempool.entries_of(&(&touched - &evicted)).chain(added));
        Self { mempool, added, evicted, before, after }
    }

    /// The rules that hold whatever the fee.
    pub fn check_shape(&self) -> Result<(), &'static str> {
        let mut parents = self.added.iter().flat_map(|entry| &entry.parents);
        require(!parents.any(|parent| self.evicted.contains(parent)), "bad-txns-spends-conflicting-tx")?;
        let any_weight = self.added.iter().all(|entry| entry.route == Route::Miner);
        let fits = |cluster: &Vec<&Entry>| {
            let weight: u64 = cluster.iter().map(|entry| entry.candidate.weight).sum();
            cluster.len() <= MAX_CLUSTER_COUNT && (any_weight || weight <= MAX_CLUSTER_WEIGHT)
        };
        require(self.after.iter().all(fits), "too-large-cluster")
    }

    /// Every rule for a relayed transaction or package, in Core's order.
    pub fn check_relay(&self) -> Result<(), String> {
        if self.evicted.is_empty() {
            return Ok(self.check_shape()?);
        }
        let is_package = self.added.len() > 1;
        let reason = |single: &str, package: &str| match is_package {
            true => format!("package RBF failed: {package}"),
            false => single.to_owned(),
        };
        if is_package {
            require(self.added.len() == 2, "package RBF failed: package must be 1-parent-1-child")?;
            let mut parents = self.added.iter().flat_map(|entry| &entry.parents);
            require(
                parents.all(|parent| self.mempool.get(*parent).is_none()),
                "package RBF failed: new transaction cannot have mempool ancestors",
            )?;
        }
        let is_evicted = |entry: &&Entry| self.evicted.contains(&entry.candidate.txid);
        let conflicting = self.before.iter().filter(|cluster| cluster.iter().any(is_evicted));
        if conflicting.count() > MAX_CONFLICTING_CLUSTERS {
            return Err(reason("too many potential replacements", "too many potential replacements"));
        }
        let offered = total_bid(self.added);
        let replaced: Bid = self.mempool.entries_of(&self.evicted).map(Entry::bid).sum();
        if offered.fee < replaced.fee + fee_at(RELAY_RATE, self.added) {
            return Err(reason("insufficient fee", "insufficient anti-DoS fees"));
        }
        require(
            !is_package || offered.compare_rate(self.added[0].bid()).is_gt(),
            "package RBF failed: package feerate is less than or equal to parent feerate",
        )?;
        self.check_shape()?;
        if !Diagram::of(&self.after).improves_on(&Diagram::of(&self.before)) {
            return Err(reason(
                "replacement-failed",
                "insufficient feerate: does not improve feerate diagram",
            ));
        }
        Ok(())
    }
}
