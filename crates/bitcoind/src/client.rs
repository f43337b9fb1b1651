//! One typed method for each of Core's calls.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::{Decodable, deserialize, serialize};
use bitcoin::{
    Amount, Block, BlockHash, FeeRate, Network, OutPoint, ScriptBuf, Transaction, TxOut, Txid, block,
};
use serde_json::{Value, json};

use crate::reply::{Estimate, MinedTransaction, PackageResult, Spending};
use crate::rpc::parse;
use crate::{
    BlockRates, ChainInfo, Error, Header, Login, MempoolEntry, MempoolInfo, Rejection, Rpc, RpcError, Scan,
    Spender, Tip,
};

/// Reading every unspent output of the real chain takes minutes, or hours on a slow disk. So a scan has no limit,
/// and the node is asked this often whether it is still at it.
const SCAN_CHECK_EVERY: Duration = Duration::from_secs(900);
/// Turns off the node's cap of 10,000 sat/vB for each transaction. A small child that pays for a
/// commitment with hundreds of HTLCs goes over it at ordinary rates.
const NO_FEE_CAP: u8 = 0;

/// The answer repeats a spending transaction, of up to 400 kB, for each output that it spends.
const OUTPOINTS_PER_CALL: usize = 250;

/// A connection to one Bitcoin node. Cheap to clone; needs a tokio runtime.
#[derive(Clone, Debug)]
pub struct Client {
    rpc: Rpc,
}

impl Client {
    /// Connects on first use.
    pub fn new(url: &str, user: &str, password: &str) -> Result<Self, Error> {
        Self::with_login(url, Login::Password { user: user.into(), password: password.into() })
    }

    pub fn with_login(url: &str, login: Login) -> Result<Self, Error> {
        Ok(Self { rpc: Rpc::new(url, login)? })
    }

    /// The same connection, with another limit on each HTTP request (10 s by default).
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { rpc: self.rpc.with_timeout(timeout) }
    }

    /// The same connection, for a node that may be slow. A late request is also sent again, and the limit on each
    /// method grows, within this range, to three times what it has lately needed.
    pub fn with_patience(&self, limit: RangeInclusive<Duration>) -> Self {
        Self { rpc: self.rpc.with_patience(limit) }
    }

    /// The same as this client in all but its limit, which does not grow.
    pub fn with_limit(&self, limit: Duration) -> Self {
        Self { rpc: self.rpc.with_limit(limit) }
    }

    pub fn rpc(&self) -> &Rpc {
        &self.rpc
    }

    async fn chain_info(&self) -> Result<ChainInfo, Error> {
        self.rpc.call("getblockchaininfo", json!([])).await
    }

    pub async fn tip(&self) -> Result<Tip, Error> {
        let info = self.chain_info().await?;
        Ok(Tip { height: info.height, hash: info.hash })
    }

    /// Fails unless the node is level with `network`. Any other node would show no cheat, and seem healthy.
    pub async fn current_tip(&self, network: Network) -> Result<Tip, Error> {
        let ChainInfo { network: found, height, hash, syncing } = self.chain_info().await?;
        if found != network {
            return Err(Error::WrongNetwork { found, expected: network });
        }
        if syncing { Err(Error::Syncing { height }) } else { Ok(Tip { height, hash }) }
    }

    /// The best chain's block at this height, or `None` above the tip.
    pub async fn block_hash(&self, height: u32) -> Result<Option<BlockHash>, Error> {
        none_on(RpcError::INVALID_PARAMETER, self.rpc.call("getblockhash", json!([height])).await)
    }

    /// Also knows blocks that a reorg has left behind. `None` if the node never saw the block.
    pub async fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error> {
        none_on(RpcError::INVALID_ADDRESS_OR_KEY, self.rpc.call("getblockheader", json!([hash, true])).await)
    }

    /// The best chain's headers at these heights, as they were mined.
    pub async fn mined_headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error> {
        let calls: Vec<_> = heights.map(|height| ("getblockhash", json!([height]))).collect();
        let hashes = self.rpc.batch(calls).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
        let calls: Vec<_> = hashes.into_iter().map(|hash| ("getblockheader", json!([hash, false]))).collect();
        self.rpc.batch(calls).await?.into_iter().map(|outcome| decode(parse(outcome?)?)).collect()
    }

    pub async fn block(&self, hash: BlockHash) -> Result<Block, Error> {
        decode(self.rpc.call("getblock", json!([hash, 0])).await?)
    }

    /// Sends each package in order: one transaction, or a parent followed by its child.
    ///
    /// A package that is already in the mempool succeeds. Of a rejected one, the parent may be in.
    ///
    /// # Panics
    /// If a package is empty.
    pub async fn broadcast<P: AsRef<[Transaction]>>(
        &self,
        packages: &[P],
    ) -> Result<Vec<Result<(), Rejection>>, Error> {
        let hex = |transaction: &Transaction| hex::encode(serialize(transaction));
        let mut calls = Vec::with_capacity(packages.len());
        for package in packages {
            calls.push(match package.as_ref() {
                [] => panic!("a package needs a transaction"),
                [only] => ("sendrawtransaction", json!([hex(only), NO_FEE_CAP])),
                many => ("submitpackage", json!([many.iter().map(hex).collect::<Vec<_>>(), NO_FEE_CAP])),
            });
        }
        let outcomes = self.rpc.batch(calls).await?;
        packages.iter().zip(outcomes).map(|(package, outcome)| verdict(package.as_ref(), outcome)).collect()
    }

    /// For each target, the rate likely to confirm within that many blocks, or `None` while the node has too
    /// little history.
    ///
    /// Core 32 answers with the lower of what past blocks and its mempool suggest. Where that gives nothing, it
    /// is asked for the first alone, which is all that Core 31 has. That one refuses the option.
    pub async fn estimate_fees(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error> {
        let estimates = self.estimate_with(targets, &[]).await?;
        if estimates.iter().any(Option::is_some) {
            return Ok(estimates);
        }
        let from_blocks = [json!("economical"), json!({"fee_rate_estimator": "block_policy"})];
        Ok(self.estimate_with(targets, &from_blocks).await.unwrap_or(estimates))
    }

    async fn estimate_with(&self, targets: &[u32], options: &[Value]) -> Result<Vec<Option<FeeRate>>, Error> {
        // The node refuses targets outside this range.
        let call =
            |blocks: &u32| ("estimatesmartfee", json!([&[json!(blocks.clamp(&1, &1008))], options].concat()));
        let outcomes = self.rpc.batch(targets.iter().map(call).collect::<Vec<_>>()).await?;
        let read =
            |outcome: Result<Value, RpcError>| Ok(parse::<Estimate>(outcome?)?.feerate.map(|rate| rate.0));
        outcomes.into_iter().map(read).collect()
    }

    pub async fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error> {
        self.rpc.call("getblockstats", json!([hash, ["feerate_percentiles", "total_weight"]])).await
    }

    /// `None` if the block does not hold the transaction, or the node lacks the outputs that the block spent.
    pub async fn mined_fee(&self, txid: Txid, block: BlockHash) -> Result<Option<Amount>, Error> {
        let found = self.rpc.call::<MinedTransaction>("getrawtransaction", json!([txid, 2, block])).await;
        Ok(none_on(RpcError::INVALID_ADDRESS_OR_KEY, found)?.and_then(|transaction| transaction.fee))
    }

    /// For each transaction of a block, the outputs that it spends.
    pub async fn spent_outputs(&self, hash: BlockHash) -> Result<Vec<Vec<TxOut>>, Error> {
        let block: crate::reply::BlockInputs = self.rpc.call("getblock", json!([hash, 3])).await?;
        Ok(block.into_outputs())
    }

    pub async fn mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.rpc.call("getmempoolinfo", json!([])).await
    }

    /// `None` for a transaction that is not in the mempool.
    pub async fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        let calls = txids.iter().map(|txid| ("getmempoolentry", json!([txid])));
        let read = |outcome: Result<Value, RpcError>| parse(outcome?);
        let outcomes = self.rpc.batch(calls.collect::<Vec<_>>()).await?;
        outcomes.into_iter().map(|outcome| none_on(RpcError::INVALID_ADDRESS_OR_KEY, read(outcome))).collect()
    }

    /// The mempool transaction that spends each output, if any.
    pub async fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        let found = self.spendings(outpoints, json!({"mempool_only": true})).await?;
        Ok(found.into_iter().map(|spending| spending.spender).collect())
    }

    /// The same, in full. It needs no index, and each answer is a copy: ask once for each transaction.
    pub async fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error> {
        let found = self.spendings(spent, json!({"mempool_only": true, "return_spending_tx": true})).await?;
        found.into_iter().map(|spending| spending.hex.map(decode).transpose()).collect()
    }

    /// The transaction that spends each output, in the mempool or in a block. The node must run with
    /// `-txospenderindex`, and answers with an error while that index is catching up.
    pub async fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        // Hundreds of outputs may share one large spender, so each is fetched once.
        let found = self.spendings(outpoints, json!({"mempool_only": false})).await?;
        let spent =
            found.iter().zip(outpoints).filter_map(|(item, outpoint)| Some((item.spender?, *outpoint)));
        let samples: Vec<_> = spent.collect::<HashMap<_, _>>().into_values().collect();
        let mut spenders = HashMap::new();
        for item in
            self.spendings(&samples, json!({"mempool_only": false, "return_spending_tx": true})).await?
        {
            if let Some((txid, hex)) = item.spender.zip(item.hex) {
                spenders.insert(txid, Spender { transaction: Arc::new(decode(hex)?), block: item.block });
            }
        }
        let read = |txid| spenders.get(&txid).cloned().ok_or(Error::Changed);
        found.into_iter().map(|item| item.spender.map(read).transpose()).collect()
    }

    /// Finds the confirmed outputs that pay any of `scripts`, miners' rewards of any age included. On the real chain this takes
    /// minutes, and a node runs one scan at a time: scan once, then follow the blocks.
    pub async fn scan(&self, scripts: &[ScriptBuf]) -> Result<Scan, Error> {
        let descriptors: Vec<_> = scripts.iter().map(|script| format!("raw({script:x})")).collect();
        let rpc = self.rpc.with_timeout(Duration::MAX);
        let scan: Scan = tokio::select! {
            biased;
            scan = rpc.call("scantxoutset", json!(["start", descriptors])) => scan?,
            () = self.until_no_scan_runs() => return Err(Error::Timeout),
        };
        if !scan.success {
            return Err(RpcError::new(RpcError::MISC_ERROR, "the scan was aborted").into());
        }
        Ok(scan)
    }

    /// Ends once the node says so, which shows that a request or its answer was lost.
    async fn until_no_scan_runs(&self) {
        loop {
            tokio::time::sleep(SCAN_CHECK_EVERY).await;
            if matches!(self.rpc.call("scantxoutset", json!(["status"])).await, Ok(Value::Null)) {
                return;
            }
        }
    }

    async fn spendings(&self, outpoints: &[OutPoint], options: Value) -> Result<Vec<Spending>, Error> {
        let mut spendings = Vec::with_capacity(outpoints.len());
        for chunk in outpoints.chunks(OUTPOINTS_PER_CALL) {
            let asked: Vec<_> = chunk.iter().map(|out| json!({"txid": out.txid, "vout": out.vout})).collect();
            let found: Vec<Spending> = self.rpc.call("gettxspendingprevout", json!([asked, options])).await?;
            // The node does not promise to keep the order.
            let found: HashMap<_, _> =
                found.iter().map(|item| (OutPoint::new(item.txid, item.vout), item)).collect();
            for outpoint in chunk {
                let spending =
                    found.get(outpoint).ok_or_else(|| Error::malformed("an output was left out"))?;
                spendings.push(Spending::clone(spending));
            }
        }
        Ok(spendings)
    }
}

fn verdict(
    package: &[Transaction],
    outcome: Result<Value, RpcError>,
) -> Result<Result<(), Rejection>, Error> {
    let txids = || package.iter().map(Transaction::compute_txid).collect::<Vec<_>>();
    match outcome {
        Ok(_) if package.len() == 1 => Ok(Ok(())),
        Ok(result) => Ok(parse::<PackageResult>(result)?.verdict(&txids())),
        Err(RpcError {
            code:
                RpcError::VERIFY_ERROR
                | RpcError::VERIFY_REJECTED
                | RpcError::VERIFY_ALREADY_IN_UTXO_SET
                | RpcError::DESERIALIZATION_ERROR
                | RpcError::INVALID_PARAMETER,
            message,
        }) => Ok(Err(Rejection::new(txids()[package.len() - 1], message))),
        Err(other) => Err(other.into()),
    }
}

fn none_on<T>(code: i32, result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Rpc(error)) if error.code == code => Ok(None),
        other => other.map(Some),
    }
}

fn decode<T: Decodable>(hex: String) -> Result<T, Error> {
    deserialize(&hex::decode(hex).map_err(Error::malformed)?).map_err(Error::malformed)
}
