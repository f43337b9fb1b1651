//! The whole simulated network, with no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use bitcoind::{Header, MempoolEntry, MempoolInfo, Rejection, Scan, Spender, Tip};
use rustc_hash::FxHashSet;

use crate::admission::{Gate, Occasion};
use crate::candidate::Candidate;
use crate::ledger::{Coin, Ledger, Market, Mined, Route};
use crate::mempool::Mempool;
use crate::mining::{self, BlockRates, SECONDS_PER_BLOCK};
use crate::node::Place;
use crate::relay::Relay;

const STARTING_BACKGROUND: FeeRate = FeeRate::from_sat_per_kwu(500);

/// A new chain has this many empty blocks, so that looking or reorganising 100 back finds some.
pub const START_HEIGHT: u32 = 200;

/// A chain, its mempools, and other people's traffic competing for its blocks.
#[derive(Clone, Debug)]
pub struct Chain {
    pub(crate) ledger: Ledger,
    pub(crate) mempools: BTreeMap<Place, Mempool>,
    pub(crate) relay: Relay,
    pub(crate) floor: FeeRate,
    pub(crate) checks_scripts: bool,
    pub(crate) background: FeeRate,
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
        Self::dated(None)
    }

    /// With a `date` in Unix time, the newest block is from then.
    pub(crate) fn dated(date: Option<u32>) -> Self {
        let market = Market::quiet(STARTING_BACKGROUND);
        let mut ledger = Ledger::new(market);
        for later in (0..START_HEIGHT).rev() {
            ledger.date = date.map(|date| date.saturating_sub(later * SECONDS_PER_BLOCK));
            ledger.connect(Vec::new(), market);
        }
        Self {
            ledger,
            mempools: BTreeMap::from([(Place::Miner, Mempool::new())]),
            relay: Relay::default(),
            floor: FeeRate::from_sat_per_kwu(250),
            checks_scripts: true,
            background: STARTING_BACKGROUND,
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
    /// mempools refuse what pays under `floor`. The miner keeps what it has, and a replica's own node evicts it.
    pub fn set_feerate(&mut self, background: FeeRate, floor: FeeRate) {
        (self.background, self.floor) = (background, floor);
        for mempool in self.mempools.values_mut().filter(|mempool| mempool.settings.is_some()) {
            mempool.evict_under(floor);
        }
    }

    /// Gives the miner's node one transaction, or parents followed by their child, with the outcome that
    /// [`bitcoind::Client::broadcast`] would report.
    ///
    /// # Panics
    /// If `package` is empty.
    pub fn broadcast(&mut self, package: &[Transaction]) -> Result<(), Rejection> {
        self.broadcast_at(Place::Miner, package)
    }

    /// The same at any node. What it takes reaches the others after the relay delay, and they judge it anew.
    pub fn broadcast_at(
        &mut self,
        place: impl Into<Place>,
        package: &[Transaction],
    ) -> Result<(), Rejection> {
        let (place, package) = (place.into(), candidates(package));
        let outcome = self.gate(place).admit_any(&package);
        self.announce(place, &package);
        outcome
    }

    /// The same, but it goes no further, as when an attacker has given the node's neighbours a conflict.
    pub fn plant(&mut self, place: impl Into<Place>, package: &[Transaction]) -> Result<(), Rejection> {
        self.gate(place.into()).admit_any(&candidates(package))
    }

    /// Hands a valid transaction to the miner: it evicts its conflicts from the mempool, no relayed
    /// transaction can replace it, and it goes first in the next block whatever it pays. No other
    /// node hears of it before that.
    pub fn submit_to_miner(&mut self, tx: Transaction) -> Result<(), Rejection> {
        self.gate(Place::Miner).send(&Arc::new(Candidate::new(tx)), Route::Miner)
    }

    pub(crate) fn gate(&mut self, place: Place) -> Gate<'_> {
        let place = self.resolve(place);
        let mempool = self.mempools.get_mut(&place).expect("the miner has a mempool");
        Gate { ledger: &self.ledger, mempool, floor: self.floor, checks_scripts: self.checks_scripts }
    }

    /// Mines one block from the miner's mempool. Its first transaction is the coinbase.
    pub fn mine(&mut self) -> Arc<Block> {
        let (background, height) = (self.background, self.tip().height + 1);
        let chosen = mining::select(&self.mempools[&Place::Miner], background);
        let rates = BlockRates::of(chosen.iter().copied(), background);
        let mined = Vec::from_iter(chosen.iter().map(|entry| entry.mined()));
        self.mempools.values_mut().for_each(|mempool| mempool.follow_block(height, &mined));
        let transactions = [std::mem::take(&mut self.deposits), mined].concat();
        self.ledger.connect(transactions, Market { background, rates })
    }

    /// Replaces the last `depth` blocks with `depth + 1` empty ones. Their transactions return to
    /// every mempool, but for those that a lock or a missing parent now forbids.
    pub fn reorg(&mut self, depth: u32) -> Result<Reorg, BadReorg> {
        let height = self.tip().height;
        if depth > height {
            return Err(BadReorg { depth, height });
        }
        let (disconnected, undone): (Vec<_>, Vec<_>) = (0..depth).map(|_| self.ledger.disconnect()).unzip();
        let market = Market::quiet(self.background);
        let connected = (0..=depth).map(|_| self.ledger.connect(Vec::new(), market)).collect();
        let (deposits, undone): (Vec<_>, Vec<_>) =
            undone.into_iter().rev().flatten().partition(|mined| mined.route == Route::Deposit);
        self.deposits.extend(deposits);
        for place in Vec::from_iter(self.mempools.keys().copied()) {
            let waiting = self.mempool_mut(place).drain();
            for mut mined in undone.iter().cloned().chain(waiting) {
                if place != Place::Miner {
                    mined.route = Route::Relay;
                }
                // A node drops what no longer fits without telling anyone.
                drop(self.gate(place).admit(&mined, Occasion::Return));
            }
        }
        Ok(Reorg { disconnected, connected })
    }
}

/// Reading the chain, and the miner's mempool. These answer as the [`bitcoind::Client`] calls of the same name do.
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

    /// What a block would confirm now, but for deposits.
    pub fn next_block(&self) -> Vec<Txid> {
        let chosen = mining::select(&self.mempools[&Place::Miner], self.background);
        chosen.iter().map(|entry| entry.candidate.txid).collect()
    }

    pub fn block_rates(&self, hash: BlockHash) -> Option<BlockRates> {
        self.ledger.rates(hash)
    }

    /// For each transaction of a block on the best chain, the outputs that it spends.
    pub fn spent_outputs(&self, hash: BlockHash) -> Option<Vec<Vec<TxOut>>> {
        self.ledger.spent_outputs(hash)
    }

    pub fn mined_fee(&self, txid: Txid, block: BlockHash) -> Option<Amount> {
        self.ledger.fee(txid, block)
    }

    pub fn estimate_fee(&self) -> FeeRate {
        self.node(Place::Miner).estimate_fee().expect("the miner's estimate is exact")
    }

    pub fn mempool_info(&self) -> MempoolInfo {
        self.node(Place::Miner).mempool_info()
    }

    pub fn mempool_entry(&self, txid: Txid) -> Option<MempoolEntry> {
        self.node(Place::Miner).mempool_entry(txid)
    }

    pub fn mempool_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.node(Place::Miner).mempool_spender(outpoint)
    }

    /// The transaction in the best chain that spends `outpoint`.
    pub fn confirmed_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.ledger.spenders.get(&outpoint).map(|(candidate, _)| candidate.txid)
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Spender> {
        self.node(Place::Miner).spender(outpoint)
    }

    /// An output that the best chain has and does not spend, with the height of its block.
    pub fn unspent_output(&self, outpoint: OutPoint) -> Option<(&TxOut, u32)> {
        self.ledger.coins.get(&outpoint).map(|coin| (&coin.output, coin.height))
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

fn candidates(package: &[Transaction]) -> Vec<Arc<Candidate>> {
    package.iter().map(|tx| Arc::new(Candidate::new(tx.clone()))).collect()
}
