//! Blocks and the coins they leave.

use std::iter;
use std::sync::Arc;

use bitcoin::constants::genesis_block;
use bitcoin::{
    Amount, Block, BlockHash, FeeRate, Network, OutPoint, Transaction, TxOut, Txid, absolute, relative,
};
use bitcoind::{Header, Tip};
use rustc_hash::FxHashMap;

use crate::candidate::Candidate;
use crate::mining::{BlockRates, SECONDS_PER_BLOCK, assemble};

#[derive(Clone, Debug)]
pub(crate) struct Coin {
    pub output: TxOut,
    pub height: u32,
}

/// A transaction in a block, with how it came there, so that a reorg can send it back the same way.
#[derive(Clone, Debug)]
pub(crate) struct Mined {
    pub candidate: Arc<Candidate>,
    pub route: Route,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Through the mempool, under every relay rule.
    Relay,
    /// Straight to the miner: consensus rules only, and ahead of any fee.
    Miner,
    /// New money: no rule, no input spent and no block space.
    Deposit,
}

#[derive(Clone, Debug)]
struct Connected {
    hash: BlockHash,
    transactions: Vec<Mined>,
    spent: Vec<(OutPoint, Coin)>,
}

#[derive(Clone, Debug)]
struct Stored {
    height: u32,
    block: Arc<Block>,
    market: Market,
}

/// The fees when a block was mined.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Market {
    pub background: FeeRate,
    pub rates: BlockRates,
}

impl Market {
    /// For a block with nothing in it but other people's traffic.
    pub fn quiet(background: FeeRate) -> Self {
        Self { background, rates: BlockRates::of([].into_iter(), background) }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Ledger {
    pub coins: FxHashMap<OutPoint, Coin>,
    /// The transaction that spent each output, and the height of its block.
    pub spenders: FxHashMap<OutPoint, (Arc<Candidate>, u32)>,
    /// Every block ever made. A node keeps those that a reorg leaves behind too.
    blocks: FxHashMap<BlockHash, Stored>,
    best: Vec<Connected>,
    /// The Unix time that new blocks carry. Without it, each comes ten minutes after the last.
    pub date: Option<u32>,
}

impl Ledger {
    pub fn new(market: Market) -> Self {
        let genesis = genesis_block(Network::Regtest);
        let hash = genesis.block_hash();
        Self {
            coins: FxHashMap::default(),
            spenders: FxHashMap::default(),
            blocks: FxHashMap::from_iter([(hash, Stored { height: 0, block: Arc::new(genesis), market })]),
            best: vec![Connected { hash, transactions: Vec::new(), spent: Vec::new() }],
            date: None,
        }
    }

    pub fn tip(&self) -> Tip {
        let height = self.best.len() - 1;
        Tip { height: height as u32, hash: self.best[height].hash }
    }

    pub fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.best.get(height as usize).map(|block| block.hash)
    }

    pub fn block(&self, hash: BlockHash) -> Option<&Arc<Block>> {
        self.blocks.get(&hash).map(|stored| &stored.block)
    }

    pub fn rates(&self, hash: BlockHash) -> Option<BlockRates> {
        self.blocks.get(&hash).map(|stored| stored.market.rates)
    }

    /// `None` off the best chain, and for a deposit.
    pub fn fee(&self, txid: Txid, block: BlockHash) -> Option<Amount> {
        let height = self.blocks.get(&block)?.height;
        let Connected { transactions, spent, .. } =
            self.best.get(height as usize).filter(|at| at.hash == block)?;
        let candidate = &transactions.iter().find(|mined| mined.candidate.txid == txid)?.candidate;
        let value_of = |input| spent.iter().find(|(at, _)| *at == input).map(|(_, coin)| coin.output.value);
        let taken: Amount = candidate.inputs().map(value_of).sum::<Option<_>>()?;
        taken.checked_sub(candidate.outputs().map(|(_, output)| output.value).sum())
    }

    /// `None` off the best chain.
    pub fn spent_outputs(&self, hash: BlockHash) -> Option<Vec<Vec<TxOut>>> {
        let Stored { height, block, .. } = self.blocks.get(&hash)?;
        let connected = self.best.get(*height as usize).filter(|at| at.hash == hash)?;
        let spent: FxHashMap<_, _> = connected.spent.iter().map(|(at, coin)| (at, &coin.output)).collect();
        let outputs = |one: &Transaction| {
            one.input.iter().filter_map(|input| spent.get(&input.previous_output).copied().cloned()).collect()
        };
        Some(block.txdata.iter().map(outputs).collect())
    }

    pub fn background_at(&self, height: u32) -> FeeRate {
        self.blocks[&self.best[height as usize].hash].market.background
    }

    pub fn header(&self, hash: BlockHash) -> Option<Header> {
        let Stored { height, block, .. } = self.blocks.get(&hash)?;
        let on_best = self.hash_at(*height) == Some(hash);
        let confirmations = if on_best { i64::from(self.tip().height - height + 1) } else { -1 };
        let previous = (*height > 0).then_some(block.header.prev_blockhash);
        Some(Header { hash, height: *height, confirmations, previous })
    }

    /// Adds a block of transactions that are known to be valid in this order.
    pub fn connect(&mut self, transactions: Vec<Mined>, market: Market) -> Arc<Block> {
        let previous = self.tip();
        let height = previous.height + 1;
        let mut spent = Vec::new();
        for Mined { candidate, route } in &transactions {
            for input in candidate.inputs().filter(|_| *route != Route::Deposit) {
                spent.push((input, self.coins.remove(&input).expect("a mined input is unspent")));
                self.spenders.insert(input, (candidate.clone(), height));
            }
            for (outpoint, output) in candidate.outputs() {
                if !output.script_pubkey.is_op_return() {
                    self.coins.insert(outpoint, Coin { output: output.clone(), height });
                }
            }
        }
        let parent = &self.blocks[&previous.hash].block.header;
        let earliest = || self.median_time_of(previous.hash) + 1;
        let time = self.date.map_or(parent.time + SECONDS_PER_BLOCK, |date| date.max(earliest()));
        let block = Arc::new(assemble(parent, height, time, self.blocks.len(), &transactions));
        let hash = block.block_hash();
        self.blocks.insert(hash, Stored { height, block: block.clone(), market });
        self.best.push(Connected { hash, transactions, spent });
        block
    }

    /// Takes the tip off, and returns it with its transactions.
    pub fn disconnect(&mut self) -> (Arc<Block>, Vec<Mined>) {
        let Connected { hash, transactions, spent } = self.best.pop().expect("the genesis block stays");
        for (outpoint, coin) in spent {
            self.spenders.remove(&outpoint);
            self.coins.insert(outpoint, coin);
        }
        // Second, so that an output both made and spent in this block goes too.
        for (outpoint, _) in transactions.iter().flat_map(|mined| mined.candidate.outputs()) {
            self.coins.remove(&outpoint);
        }
        (self.blocks[&hash].block.clone(), transactions)
    }

    /// Whether the locktime allows `tx` in the next block.
    pub fn is_final(&self, tx: &Transaction) -> bool {
        let tip = self.tip().height;
        !tx.is_lock_time_enabled()
            || match tx.lock_time {
                absolute::LockTime::Blocks(height) => height.to_consensus_u32() <= tip,
                absolute::LockTime::Seconds(time) => time.to_consensus_u32() < self.median_time(tip),
            }
    }

    /// Whether BIP 68 allows `tx` in the next block, given the height of each input's coin.
    pub fn relative_locks_passed(&self, tx: &Transaction, coin_heights: &[u32]) -> bool {
        let tip = self.tip().height;
        let passed = |lock, height: u32| match lock {
            relative::LockTime::Blocks(blocks) => height + u32::from(blocks.value()) <= tip + 1,
            relative::LockTime::Time(time) => {
                let age = self.median_time(tip) - self.median_time(height.saturating_sub(1));
                u32::from(time.value()) * 512 <= age
            }
        };
        let mut inputs = tx.input.iter().zip(coin_heights);
        tx.version.0.cast_unsigned() < 2
            || inputs.all(|(input, at)| input.sequence.to_relative_lock_time().is_none_or(|l| passed(l, *at)))
    }

    fn median_time(&self, height: u32) -> u32 {
        self.median_time_of(self.best[height as usize].hash)
    }

    /// The median time of a known block and the ten before it.
    pub fn median_time_of(&self, hash: BlockHash) -> u32 {
        let line = iter::successors(self.block(hash), |block| self.block(block.header.prev_blockhash));
        let mut times = Vec::from_iter(line.take(11).map(|block| block.header.time));
        times.sort_unstable();
        times[times.len() / 2]
    }
}
