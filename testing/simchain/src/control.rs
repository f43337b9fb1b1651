//! How a test drives a served chain.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::{FeeRate, OutPoint, Transaction, TxOut, Txid};
use bitcoind::{Client, Error, Rejection, RpcError, Tip};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{NodeChange, Page};

/// Mining hundreds of full blocks in one call takes a while on a small machine.
const TIMEOUT: Duration = Duration::from_secs(120);
/// About 4 MB of request.
const OUTPUTS_PER_CALL: usize = 20_000;

/// A blocking client for the calls that only the simulated chain has. Its submissions are recorded
/// as the `counterparty`'s. Call it from plain threads, not from async code.
#[derive(Clone, Debug)]
pub struct Control {
    client: Client,
    runtime: Arc<Background>,
}

/// A runtime that may be dropped anywhere, also inside another.
#[derive(Debug)]
struct Background(Option<tokio::runtime::Runtime>);

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Control {
    pub fn new(url: &str) -> Result<Self, Error> {
        let client = Client::new(url, "counterparty", "")?.with_timeout(TIMEOUT);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(|cause| Error::Unreachable(cause.to_string()))?;
        Ok(Self { client, runtime: Arc::new(Background(Some(runtime))) })
    }

    /// Makes any of Bitcoin Core's own calls: `control.node(async |node| node.tip().await)`.
    pub fn node<T>(&self, call: impl AsyncFnOnce(&Client) -> T) -> T {
        self.runtime.0.as_ref().expect("it is taken only on drop").block_on(call(&self.client))
    }

    pub fn tip(&self) -> Result<Tip, Error> {
        self.node(async |node| node.tip().await)
    }

    /// See [`Chain::fund`](crate::Chain::fund).
    pub fn fund(&self, outputs: &[(OutPoint, TxOut)]) -> Result<(), Error> {
        outputs.chunks(OUTPUTS_PER_CALL).try_for_each(|chunk| self.call("sim_fund", json!([chunk])))
    }

    /// See [`Chain::deposit`](crate::Chain::deposit).
    pub fn deposit(&self, tx: &Transaction) -> Result<(), Error> {
        self.call("sim_deposit", json!([const_hex::encode(serialize(tx))]))
    }

    pub fn mine(&self, blocks: u32) -> Result<Tip, Error> {
        self.call("sim_mine", json!([blocks]))
    }

    /// See [`Chain::set_feerate`](crate::Chain::set_feerate).
    pub fn set_feerate(&self, background: FeeRate, floor: FeeRate) -> Result<(), Error> {
        self.call("sim_feerate", json!([background.to_sat_per_kwu(), floor.to_sat_per_kwu()]))
    }

    /// See [`Chain::set_node`](crate::Chain::set_node).
    pub fn set_node(&self, change: NodeChange) -> Result<(), Error> {
        self.call("sim_node", json!([change]))
    }

    /// See [`Chain::reorg`](crate::Chain::reorg).
    pub fn reorg(&self, depth: u32) -> Result<Tip, Error> {
        self.call("sim_reorg", json!([depth]))
    }

    /// Hands each transaction to the miner, in order. See
    /// [`Chain::submit_to_miner`](crate::Chain::submit_to_miner).
    pub fn submit(&self, transactions: &[Transaction]) -> Result<Vec<Result<(), Rejection>>, Error> {
        let calls = transactions.iter().map(|tx| ("sim_submit", json!([const_hex::encode(serialize(tx))])));
        let outcomes = self.node(async |node| node.rpc().batch(calls).await)?;
        let verdict = |(outcome, tx): (Result<Value, RpcError>, &Transaction)| {
            outcome.map(drop).map_err(|error| Rejection::new(tx.compute_txid(), error.message))
        };
        Ok(outcomes.into_iter().zip(transactions).map(verdict).collect())
    }

    /// The confirmed transaction that spends each output, if any.
    pub fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        let mut spenders = Vec::with_capacity(outpoints.len());
        for chunk in outpoints.chunks(OUTPUTS_PER_CALL) {
            spenders.extend(self.call::<Vec<Option<Txid>>>("sim_spenders", json!([chunk]))?);
        }
        Ok(spenders)
    }

    /// A page of the record. The first is at cursor 0, and begins with the block the chain started at.
    pub fn record(&self, cursor: u64) -> Result<Page, Error> {
        self.call("sim_record", json!([cursor]))
    }

    fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        self.node(async |node| node.rpc().call(method, params).await)
    }
}
