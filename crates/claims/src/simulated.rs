//! The simulated chain as a [`Node`], for tests and simulators that run in one process.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, Txid, block};
use bitcoind::{
    BlockRates, Coin, Error, Header, MempoolEntry, MempoolInfo, Rejection, RpcError, Spender, Tip, Unspent,
};
use simchain::{Chain, Place};

use crate::Node;

/// A package, and what became of it.
type Submission = (Vec<Transaction>, Result<(), Rejection>);

/// A method of [`Node`], and how it fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallFault(pub &'static str, pub Failing);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failing {
    TimesOut,
    IsCutOff,
    IsForbidden,
    IsUnauthorized,
    MeetsBadGateway,
    IsGarbled,
    IsRefused,
    /// Only a broadcast: for this reason, which holds at no other node.
    IsRejected(&'static str),
    /// Only a broadcast: the node says yes, and does nothing.
    IsSwallowed,
}

impl CallFault {
    /// Each call in each way.
    pub fn all() -> Vec<Self> {
        use Failing::*;
        let calls = [
            "tip",
            "check_fitness",
            "unspent_outputs",
            "header",
            "mined_headers",
            "block_at",
            "estimates",
            "block_rates",
            "spent_scripts",
            "mined_fee",
            "mempool_info",
            "spenders",
            "mempool_spenders",
            "mempool_transactions",
            "mempool_entries",
            "scan",
            "broadcast",
        ];
        let ways = [TimesOut, IsCutOff, IsForbidden, IsUnauthorized, MeetsBadGateway, IsGarbled, IsRefused];
        let of_broadcasts =
            ["dust", "min relay fee not met", "non-final"].map(IsRejected).into_iter().chain([IsSwallowed]);
        // A sound node says these of a rival, or of a block that we are about to read.
        let excuses = [
            "insufficient fee",
            "too many potential replacements",
            "too-large-cluster",
            "mempool min fee not met",
            "bad-txns-inputs-missingorspent",
            "txn-already-known",
        ];
        let of_broadcasts = of_broadcasts.chain(excuses.map(IsRejected));
        let of_any = calls.into_iter().flat_map(|call| ways.map(|way| Self(call, way)));
        of_any
            .chain(of_broadcasts.map(|way| Self("broadcast", way)))
            .chain(ways.map(|way| Self("header_height", way)))
            .collect()
    }
}

impl Failing {
    fn error(self) -> Option<Error> {
        Some(match self {
            Self::TimesOut => Error::Timeout,
            Self::IsCutOff => Error::Unreachable("connection closed".into()),
            Self::IsForbidden => Error::Forbidden,
            Self::IsUnauthorized => Error::Unauthorized,
            Self::MeetsBadGateway => Error::Http(502),
            Self::IsGarbled => Error::Malformed("expected a value".into()),
            Self::IsRefused => RpcError::new(RpcError::INTERNAL_ERROR, "out of order").into(),
            Self::IsRejected(_) | Self::IsSwallowed => return None,
        })
    }
}

/// Lent to one [`Task`](crate::Task) at a time.
pub struct SimulatedNode<'a> {
    /// `None` while the replica is cut off from the chain.
    chain: Option<RefCell<&'a mut Chain>>,
    place: Place,
    submitted: RefCell<Vec<Submission>>,
    /// As a node whose `rpcwhitelist` lacks the calls that send.
    pub is_read_only: bool,
    pub fault: Option<CallFault>,
}

impl<'a> SimulatedNode<'a> {
    pub fn new(chain: Option<&'a mut Chain>) -> Self {
        Self {
            chain: chain.map(RefCell::new),
            place: Place::Miner,
            submitted: RefCell::default(),
            is_read_only: false,
            fault: None,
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

    fn with<T>(&self, name: &str, call: impl FnOnce(&mut Chain) -> T) -> Result<T, Error> {
        if let Some(error) = self.fault.filter(|fault| fault.0 == name).and_then(|fault| fault.1.error()) {
            return Err(error);
        }
        Ok(call(&mut self.chain.as_ref().ok_or(Error::Timeout)?.borrow_mut()))
    }

    /// With no questions, a real node is not called.
    fn each<Q, A>(
        &self,
        name: &str,
        questions: &[Q],
        call: impl Fn(&mut Chain, &Q) -> A,
    ) -> Result<Vec<A>, Error> {
        self.with(if questions.is_empty() { "" } else { name }, |chain| {
            questions.iter().map(|question| call(chain, question)).collect()
        })
    }
}

impl Node for SimulatedNode<'_> {
    fn tip(&self) -> Result<Tip, Error> {
        self.with("tip", |chain| chain.tip())
    }

    fn header_height(&self) -> Result<u32, Error> {
        self.with("header_height", |_| ())?;
        Ok(self.tip()?.height)
    }

    /// This chain's dates follow no clock.
    fn age_of(&self, _: &block::Header) -> Duration {
        Duration::ZERO
    }

    fn check_fitness(&self) -> Result<(), Error> {
        self.with("check_fitness", |_| ())
    }

    fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error> {
        self.each("unspent_outputs", outpoints, |chain, outpoint| {
            let (output, height) = chain.unspent_output(*outpoint)?;
            Some(Unspent {
                output: output.clone(),
                confirmations: chain.tip().height + 1 - height,
                coinbase: false,
            })
        })
    }

    fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error> {
        self.with("header", |chain| chain.header(hash))
    }

    fn mined_headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error> {
        self.with("mined_headers", |chain| {
            heights.map_while(|height| Some(chain.block_at(height)?.header)).collect()
        })
    }

    fn block_at(&self, height: u32) -> Result<Option<Arc<Block>>, Error> {
        self.with("block_at", |chain| chain.block_at(height))
    }

    fn estimates(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error> {
        self.each("estimates", targets, |chain, _| chain.node(self.place).estimate_fee())
    }

    fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error> {
        let rates = self
            .with("block_rates", |chain| chain.node(self.place).block_rates(hash))?
            .ok_or(Error::Forbidden)?;
        let sat_vb = rates.percentiles.map(|rate| rate.to_sat_per_vb_floor().try_into().unwrap_or(u32::MAX));
        Ok(BlockRates { sat_vb, weight: rates.weight })
    }

    fn spent_scripts(&self, hash: BlockHash) -> Result<Vec<Vec<ScriptBuf>>, Error> {
        let spent = self.with("spent_scripts", |chain| chain.spent_outputs(hash))?.ok_or(Error::Forbidden)?;
        Ok(spent.into_iter().map(|of_one| of_one.into_iter().map(|it| it.script_pubkey).collect()).collect())
    }

    fn mined_fee(&self, txid: Txid, height: u32) -> Result<Option<Amount>, Error> {
        self.with("mined_fee", |chain| chain.mined_fee(txid, chain.block_hash(height)?))
    }

    fn mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.with("mempool_info", |chain| chain.node(self.place).mempool_info())
    }

    fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        self.each("spenders", outpoints, |chain, outpoint| chain.node(self.place).spender(*outpoint))
    }

    fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        self.each("mempool_spenders", outpoints, |chain, outpoint| {
            chain.node(self.place).mempool_spender(*outpoint)
        })
    }

    fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error> {
        self.each("mempool_transactions", spent, |chain, outpoint| {
            let waiting = chain.node(self.place).spender(*outpoint).filter(|spender| spender.block.is_none());
            waiting.map(|spender| Arc::unwrap_or_clone(spender.transaction))
        })
    }

    fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        self.each("mempool_entries", txids, |chain, txid| chain.node(self.place).mempool_entry(*txid))
    }

    fn scan(&self, scripts: &[ScriptBuf]) -> Result<Vec<Coin>, Error> {
        let mut coins = self.with("scan", |chain| chain.scan(scripts).coins)?;
        // The chain lists them in no fixed order, and a seed must replay.
        coins.sort_by_key(Coin::outpoint);
        Ok(coins)
    }

    fn broadcast(&self, packages: &[Vec<Transaction>]) -> Result<Vec<Result<(), Rejection>>, Error> {
        if self.is_read_only {
            return Err(Error::Forbidden);
        }
        match self.fault.filter(|_| self.chain.is_some()) {
            Some(CallFault(_, Failing::IsRejected(reason))) => {
                return Ok(packages
                    .iter()
                    .map(|all| Err(Rejection::new(all[0].compute_txid(), reason)))
                    .collect());
            }
            Some(CallFault(_, Failing::IsSwallowed)) => return Ok(vec![Ok(()); packages.len()]),
            _ => {}
        }
        let outcomes =
            self.each("broadcast", packages, |chain, package| chain.broadcast_at(self.place, package))?;
        self.submitted.borrow_mut().extend(packages.iter().cloned().zip(outcomes.iter().cloned()));
        Ok(outcomes)
    }
}
