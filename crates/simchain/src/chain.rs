//! The whole simulated node, with no I/O.

use std::sync::Arc;

use bitcoin::{Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use bitcoind::{Header, MempoolEntry, MempoolInfo, Rejection, Scan, Spender, Tip};
use rustc_hash::FxHashSet;

use crate::admission::{BAD_TOPOLOGY, Occasion, is_child_with_parents};
use crate::candidate::Candidate;
use crate::ledger::{Coin, Ledger, Mined, Route};
use crate::mempool::Mempool;
use crate::mining;
use crate::replacement::RELAY_RATE;

/// A new chain has this many empty blocks, so that looking or reorganising 100 back finds some.
pub const START_HEIGHT: u32 = 200;

/// A chain, its mempool, and other people's traffic competing for its blocks.
#[derive(Clone, Debug)]
pub struct Chain {
    pub(crate) ledger: Ledger,
    pub(crate) mempool: Mempool,
    pub(crate) floor: FeeRate,
    pub(crate) checks_scripts: bool,
    background: FeeRate,
    deposits: Vec<Mined>,
}

#[derive(Clone, Debug)]
pub struct Reorg {
    /// Newest first.
    pub disconnected: Vec<Arc<Block>>,
    /// Oldest first.
    pub connected: Vec<Arc<Block>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot replace {depth} blocks of a chain that is {height} high")]
pub struct BadReorg {
    depth: u32,
    height: u32,
}

impl Default for Chain {
    fn default() -> Self {
        Self::new()
    }
}

/// Changing the chain.
impl Chain {
    /// Starts at [`START_HEIGHT`], with other traffic at 2 sat/vB and a floor of 1.
    pub fn new() -> Self {
        let mut ledger = Ledger::new();
        for _ in 0..START_HEIGHT {
            ledger.connect(Vec::new());
        }
        Self {
            ledger,
            mempool: Mempool::default(),
            floor: FeeRate::from_sat_per_kwu(250),
            checks_scripts: true,
            background: FeeRate::from_sat_per_kwu(500),
            deposits: Vec::new(),
        }
    }

    /// Every rule but the scripts, which take nearly all the time.
    pub fn without_script_checks() -> Self {
        Self { checks_scripts: false, ..Self::new() }
    }

    /// Makes coins that count as confirmed long ago. No block lists them and no reorg undoes them.
    pub fn fund(&mut self, outputs: impl IntoIterator<Item = (OutPoint, TxOut)>) {
        let new = outputs.into_iter().filter(|(outpoint, _)| !self.ledger.spenders.contains_key(outpoint));
        self.ledger.coins.extend(new.map(|(outpoint, output)| (outpoint, Coin { output, height: 0 })));
    }

    /// Lists `tx` in the next block, unchecked, spending nothing and taking no space.
    pub fn deposit(&mut self, tx: Transaction) {
        self.deposits.push(Mined { candidate: Arc::new(Candidate::new(tx)), route: Route::Deposit });
    }

    /// Other traffic now fills every block at `background`, so only what pays more confirms, and
    /// the mempool refuses what pays under `floor`. What is already in stays.
    pub fn set_feerate(&mut self, background: FeeRate, floor: FeeRate) {
        (self.background, self.floor) = (background, floor);
    }

    /// Relays one transaction, or parents followed by their child, with the outcome that
    /// [`bitcoind::Client::broadcast`] would report.
    ///
    /// # Panics
    /// If `package` is empty.
    pub fn broadcast(&mut self, package: &[Transaction]) -> Result<(), Rejection> {
        let package: Vec<_> = package.iter().map(|tx| Arc::new(Candidate::new(tx.clone()))).collect();
        match package.as_slice() {
            [] => panic!("a package needs a transaction"),
            [only] => self.send(only, Route::Relay),
            [.., child] if !is_child_with_parents(&package) => Err(child.reject(BAD_TOPOLOGY)),
            _ => self.admit_package(&package).verdict(&Vec::from_iter(package.iter().map(|tx| tx.txid))),
        }
    }

    /// Hands a valid transaction to the miner: it evicts its conflicts from the mempool, no relayed
    /// transaction can replace it, and it goes first in the next block whatever it pays.
    pub fn submit_to_miner(&mut self, tx: Transaction) -> Result<(), Rejection> {
        self.send(&Arc::new(Candidate::new(tx)), Route::Miner)
    }

    pub(crate) fn send(&mut self, candidate: &Arc<Candidate>, route: Route) -> Result<(), Rejection> {
        if self.has_unspent_output(candidate) {
            return Err(candidate.reject("Transaction outputs already in utxo set"));
        }
        if route == Route::Miner {
            self.mempool.prioritise(candidate.txid);
        }
        self.admit(&Mined { candidate: candidate.clone(), route }, Occasion::Submission)
    }

    /// Mines one block. Its first transaction is the coinbase.
    pub fn mine(&mut self) -> Arc<Block> {
        let mut transactions = std::mem::take(&mut self.deposits);
        for mined in mining::select(&self.mempool, self.background) {
            self.mempool.remove(mined.candidate.txid);
            transactions.push(mined);
        }
        self.ledger.connect(transactions)
    }

    /// Replaces the last `depth` blocks with `depth + 1` empty ones. Their transactions return to
    /// the mempool, but for those that a lock or a missing parent now forbids.
    pub fn reorg(&mut self, depth: u32) -> Result<Reorg, BadReorg> {
        let height = self.tip().height;
        if depth > height {
            return Err(BadReorg { depth, height });
        }
        let (disconnected, undone): (Vec<_>, Vec<_>) = (0..depth).map(|_| self.ledger.disconnect()).unzip();
        let connected = (0..=depth).map(|_| self.ledger.connect(Vec::new())).collect();
        for mined in undone.into_iter().rev().flatten().chain(self.mempool.drain()) {
            match mined.route {
                Route::Deposit => self.deposits.push(mined),
                // A node drops what no longer fits without telling anyone.
                _ => drop(self.admit(&mined, Occasion::Return)),
            }
        }
        Ok(Reorg { disconnected, connected })
    }
}

/// Reading the chain. These answer as the [`bitcoind::Client`] calls of the same name do.
impl Chain {
    pub fn tip(&self) -> Tip {
        self.ledger.tip()
    }

    pub fn block_hash(&self, height: u32) -> Option<BlockHash> {
        self.ledger.hash_at(height)
    }

    pub fn header(&self, hash: BlockHash) -> Option<Header> {
        self.ledger.header(hash)
    }

    pub fn block(&self, hash: BlockHash) -> Option<Arc<Block>> {
        self.ledger.block(hash).cloned()
    }

    pub fn block_at(&self, height: u32) -> Option<Arc<Block>> {
        self.block(self.block_hash(height)?)
    }

    /// Just above other people's traffic, for any target. Like a real estimate, it does not foresee
    /// a backlog of the caller's own making.
    pub fn estimate_fee(&self) -> FeeRate {
        let above = self.background.to_sat_per_kwu().saturating_add(RELAY_RATE.to_sat_per_kwu());
        FeeRate::from_sat_per_kwu(above).max(self.floor)
    }

    pub fn mempool_info(&self) -> MempoolInfo {
        MempoolInfo {
            transactions: self.mempool.entries().len() as u64,
            floor: self.floor.max(RELAY_RATE),
            replacement_increment: RELAY_RATE,
        }
    }

    pub fn mempool_entry(&self, txid: Txid) -> Option<MempoolEntry> {
        self.mempool.describe(txid)
    }

    pub fn mempool_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.mempool.spender(outpoint)
    }

    /// The transaction in the best chain that spends `outpoint`.
    pub fn confirmed_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.ledger.spenders.get(&outpoint).map(|(candidate, _)| candidate.txid)
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Spender> {
        let (candidate, block) = self.spending(outpoint)?;
        Some(Spender { transaction: Arc::new(candidate.tx.clone()), block })
    }

    pub(crate) fn spending(&self, outpoint: OutPoint) -> Option<(&Candidate, Option<BlockHash>)> {
        match self.ledger.spenders.get(&outpoint) {
            Some((candidate, height)) => Some((candidate, self.block_hash(*height))),
            None => Some((&self.mempool.get(self.mempool.spender(outpoint)?)?.candidate, None)),
        }
    }

    /// Whether the best chain has this output and no spend of it.
    pub fn is_unspent(&self, outpoint: OutPoint) -> bool {
        self.ledger.coins.contains_key(&outpoint)
    }

    /// Every confirmed, unspent output, in no particular order.
    pub fn coins(&self) -> impl Iterator<Item = (OutPoint, &TxOut)> {
        self.ledger.coins.iter().map(|(outpoint, coin)| (*outpoint, &coin.output))
    }

    pub fn scan(&self, scripts: &[ScriptBuf]) -> Scan {
        let wanted: FxHashSet<_> = scripts.iter().collect();
        let found = self.ledger.coins.iter().filter(|(_, coin)| wanted.contains(&coin.output.script_pubkey));
        let mut coins = Vec::from_iter(found.map(|(outpoint, coin)| bitcoind::Coin {
            txid: outpoint.txid,
            vout: outpoint.vout,
            script: coin.output.script_pubkey.clone(),
            value: coin.output.value,
            height: coin.height,
            coinbase: false,
        }));
        coins.sort_unstable_by_key(bitcoind::Coin::outpoint);
        let Tip { height, hash } = self.tip();
        Scan { success: true, height, hash, coins }
    }
}
