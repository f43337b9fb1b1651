//! The simulated chain as a [`Node`], for tests and simulators that run in one process.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid, block};
use bitcoind::{
    BlockRates, Coin, Error, Header, MempoolEntry, MempoolInfo, Rejection, Spender, Tip, Unspent,
};
use simchain::{Chain, Place};

use crate::Node;

/// A package, and what became of it.
type Submission = (Vec<Transaction>, Result<(), Rejection>);

/// Lent to one [`Task`](crate::Task) at a time.
pub struct SimulatedNode<'a> {
    /// `None` while the replica is cut off from the chain.
    chain: Option<RefCell<&'a mut Chain>>,
    place: Place,
    submitted: RefCell<Vec<Submission>>,
    /// As a node whose `rpcwhitelist` lacks the calls that send.
    pub is_read_only: bool,
}

impl<'a> SimulatedNode<'a> {
    pub fn new(chain: Option<&'a mut Chain>) -> Self {
        Self {
            chain: chain.map(RefCell::new),
            place: Place::Miner,
            submitted: RefCell::default(),
            is_read_only: false,
        }
    }

    /// That replica's own node, if the chain has given it one.
    pub fn of_replica(self, index: u8) -> Self {
        Self { place: index.into(), ..self }
    }

    /// Every package that the task sent.
    pub fn into_submitted(self) -> Vec<Submission> {
        self.submitted.into_inner()
    }

    fn with<T>(&self, call: impl FnOnce(&mut Chain) -> T) -> Result<T, Error> {
        Ok(call(&mut self.chain.as_ref().ok_or(Error::Timeout)?.borrow_mut()))
    }

    fn each<Q, A>(&self, questions: &[Q], call: impl Fn(&mut Chain, &Q) -> A) -> Result<Vec<A>, Error> {
        self.with(|chain| questions.iter().map(|question| call(chain, question)).collect())
    }
}

impl Node for SimulatedNode<'_> {
    fn tip(&self) -> Result<Tip, Error> {
        self.with(|chain| chain.tip())
    }

    fn header_height(&self) -> Result<u32, Error> {
        Ok(self.tip()?.height)
    }

    /// This chain's dates follow no clock.
    fn age_of(&self, _: &block::Header) -> Duration {
        Duration::ZERO
    }

    fn check_fitness(&self) -> Result<(), Error> {
        self.with(|_| ())
    }

    fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error> {
        self.each(outpoints, |chain, outpoint| {
            let (output, height) = chain.unspent_output(*outpoint)?;
            Some(Unspent {
                output: output.clone(),
                confirmations: chain.tip().height + 1 - height,
                coinbase: false,
            })
        })
    }

    fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error> {
        self.with(|chain| chain.header(hash))
    }

    fn mined_headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error> {
        self.with(|chain| heights.map_while(|height| Some(chain.block_at(height)?.header)).collect())
    }

    fn block_at(&self, height: u32) -> Result<Option<Arc<Block>>, Error> {
        self.with(|chain| chain.block_at(height))
    }

    fn estimates(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error> {
        self.each(targets, |chain, _| chain.node(self.place).estimate_fee())
    }

    fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error> {
        let rates = self.with(|chain| chain.node(self.place).block_rates(hash))?.ok_or(Error::Forbidden)?;
        let sat_vb = rates.percentiles.map(|rate| rate.to_sat_per_vb_floor().try_into().unwrap_or(u32::MAX));
        Ok(BlockRates { sat_vb, weight: rates.weight })
    }

    fn spent_outputs(&self, hash: BlockHash) -> Result<Vec<Vec<TxOut>>, Error> {
        self.with(|chain| chain.spent_outputs(hash))?.ok_or(Error::Forbidden)
    }

    fn mined_fee(&self, txid: Txid, height: u32) -> Result<Option<Amount>, Error> {
        self.with(|chain| chain.mined_fee(txid, chain.block_hash(height)?))
    }

    fn mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.with(|chain| chain.node(self.place).mempool_info())
    }

    fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        self.each(outpoints, |chain, outpoint| chain.node(self.place).spender(*outpoint))
    }

    fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        self.each(outpoints, |chain, outpoint| chain.node(self.place).mempool_spender(*outpoint))
    }

    fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error> {
        self.each(spent, |chain, outpoint| {
            let waiting = chain.node(self.place).spender(*outpoint).filter(|spender| spender.block.is_none());
            waiting.map(|spender| Arc::unwrap_or_clone(spender.transaction))
        })
    }

    fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        self.each(txids, |chain, txid| chain.node(self.place).mempool_entry(*txid))
    }

    fn scan(&self, scripts: &[ScriptBuf]) -> Result<Vec<Coin>, Error> {
        let mut coins = self.with(|chain| chain.scan(scripts).coins)?;
        // The chain lists them in no fixed order, and a seed must replay.
        coins.sort_by_key(Coin::outpoint);
        Ok(coins)
    }

    fn broadcast(&self, packages: &[Vec<Transaction>]) -> Result<Vec<Result<(), Rejection>>, Error> {
        if self.is_read_only {
            return Err(Error::Forbidden);
        }
        let outcomes = self.each(packages, |chain, package| chain.broadcast_at(self.place, package))?;
        self.submitted.borrow_mut().extend(packages.iter().cloned().zip(outcomes.iter().cloned()));
        Ok(outcomes)
    }
}
