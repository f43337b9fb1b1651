//! The graph of unconfirmed transactions. Who may enter is decided in `admission`.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, TxOut, Txid};
use bitcoind::MempoolEntry;
use bitcoind::reply::EntryFees;
use rustc_hash::FxHashMap;
use trace::NodeSettings;

use crate::candidate::Candidate;
use crate::cluster::Bid;
use crate::ledger::{Mined, Route};

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub candidate: Arc<Candidate>,
    pub route: Route,
    pub fee: Amount,
    /// Counts up, so a parent's is below its child's.
    pub arrival: u64,
    /// The tip when it came in.
    pub height: u32,
    pub parents: BTreeSet<Txid>,
    pub children: BTreeSet<Txid>,
}

impl Entry {
    /// A transaction handed to the miner counts as paying more than anyone can, as with Core's
    /// `prioritisetransaction`. So it is mined first, and no relayed transaction replaces it.
    pub fn bid(&self) -> Bid {
        let bonus = if self.route == Route::Miner { Amount::MAX_MONEY } else { Amount::ZERO };
        Bid { fee: (self.fee + bonus).to_sat().into(), weight: self.candidate.weight.into() }
    }

    pub fn mined(&self) -> Mined {
        Mined { candidate: self.candidate.clone(), route: self.route }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Mempool {
    entries: FxHashMap<Txid, Entry>,
    spenders: FxHashMap<OutPoint, Txid>,
    pub weight: u64,
    pub next_arrival: u64,
    /// The miner's has none, and is never trimmed.
    pub settings: Option<NodeSettings>,
    /// Above the last thing that was evicted for want of room.
    pub risen_floor: FeeRate,
}

impl Mempool {
    pub fn new() -> Self {
        let (entries, spenders) = Default::default();
        Self { entries, spenders, weight: 0, next_arrival: 0, settings: None, risen_floor: FeeRate::ZERO }
    }

    pub fn by_arrival(&self) -> Vec<&Entry> {
        let mut entries: Vec<_> = self.entries.values().collect();
        entries.sort_unstable_by_key(|entry| entry.arrival);
        entries
    }

    pub fn get(&self, txid: Txid) -> Option<&Entry> {
        self.entries.get(&txid)
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.values()
    }

    pub fn entries_of<'a>(&'a self, txids: &BTreeSet<Txid>) -> impl Iterator<Item = &'a Entry> {
        txids.iter().filter_map(|txid| self.get(*txid))
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.spenders.get(&outpoint).copied()
    }

    pub fn output(&self, outpoint: OutPoint) -> Option<&TxOut> {
        self.get(outpoint.txid)?.candidate.output(outpoint)
    }

    pub fn insert(&mut self, entry: Entry) {
        let txid = entry.candidate.txid;
        for parent in &entry.parents {
            self.entries.get_mut(parent).expect("parents enter first").children.insert(txid);
        }
        self.spenders.extend(entry.candidate.inputs().map(|input| (input, txid)));
        self.weight += entry.candidate.weight;
        self.next_arrival = entry.arrival + 1;
        self.entries.insert(txid, entry);
    }

    /// Treats a transaction that was relayed as handed to the miner, if it is here.
    pub fn prioritise(&mut self, txid: Txid) {
        if let Some(entry) = self.entries.get_mut(&txid) {
            entry.route = Route::Miner;
        }
    }

    /// Removes one transaction and leaves its children, as when it is mined.
    pub fn remove(&mut self, txid: Txid) {
        let Some(entry) = self.entries.remove(&txid) else { return };
        for relative in entry.parents.iter().chain(&entry.children) {
            let relative = self.entries.get_mut(relative).expect("links go both ways");
            relative.parents.remove(&txid);
            relative.children.remove(&txid);
        }
        for input in entry.candidate.inputs() {
            self.spenders.remove(&input);
        }
        self.weight -= entry.candidate.weight;
    }

    /// Empties the mempool, and returns what it held in order of arrival.
    pub fn drain(&mut self) -> Vec<Mined> {
        let drained = self.by_arrival().into_iter().map(Entry::mined).collect();
        *self = Self { settings: self.settings, risen_floor: self.risen_floor, ..Self::new() };
        drained
    }

    pub fn with_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        self.reach(txids, |entry| entry.children.iter())
    }

    pub fn with_relatives(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        self.reach(txids, |entry| entry.children.iter().chain(&entry.parents))
    }

    pub fn describe(&self, txid: Txid) -> Option<MempoolEntry> {
        let entry = self.get(txid)?;
        let totals = |txids: BTreeSet<Txid>| {
            let sum = |(vsize, fee), entry: &Entry| (vsize + entry.candidate.vsize(), fee + entry.fee);
            self.entries_of(&txids).fold((0, Amount::ZERO), sum)
        };
        let (ancestor_vsize, ancestor) = totals(self.reach([txid], |entry| entry.parents.iter()));
        let (descendant_vsize, descendant) = totals(self.with_descendants([txid]));
        Some(MempoolEntry {
            weight: entry.candidate.weight,
            vsize: entry.candidate.vsize(),
            ancestor_vsize,
            descendant_vsize,
            fees: EntryFees { base: entry.fee, ancestor, descendant },
            parents: entry.parents.iter().copied().collect(),
        })
    }

    /// Those of `from` that are here, and all that `links` lead to.
    fn reach<'a, L: Iterator<Item = &'a Txid>>(
        &'a self,
        from: impl IntoIterator<Item = Txid>,
        links: impl Fn(&'a Entry) -> L,
    ) -> BTreeSet<Txid> {
        let (mut found, mut pending) = (BTreeSet::new(), Vec::from_iter(from));
        while let Some(txid) = pending.pop() {
            if let Some(entry) = self.get(txid)
                && found.insert(txid)
            {
                pending.extend(links(entry));
            }
        }
        found
    }
}
