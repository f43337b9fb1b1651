//! The Bitcoin node's RPC interface, as the engine's tasks call it.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bitcoin::{Block, BlockHash, FeeRate, Network, OutPoint, Script, Transaction, Txid};
use bitcoind::{
    BlockRates, Client, Coin, Error, Header, Login, MempoolEntry, MempoolInfo, Rejection, Spender, Tip,
    Unspent,
};
use claims::Node;
use tokio::{runtime, sync::watch};
use wire::ChainAccess;

/// A call that vanished with its connection holds up the next for this long.
const SMALL_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For whole blocks and batches.
const LARGE_CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A Bitcoin node, whose calls block. Make them from outside `runtime`.
pub struct RpcNode {
    small: Client,
    large: Client,
    network: Network,
    runtime: runtime::Handle,
    /// Closes when the replica stops, which ends every call at once.
    running: watch::Receiver<()>,
}

impl RpcNode {
    pub fn new(
        access: &ChainAccess,
        network: Network,
        runtime: runtime::Handle,
        running: watch::Receiver<()>,
    ) -> Result<Self, Error> {
        let client = match &access.cookie_file {
            Some(path) => Client::with_login(&access.url, Login::Cookie(path.clone()))?,
            None => Client::new(&access.url, &access.user, &access.password)?,
        };
        let (small, large) =
            (client.with_timeout(SMALL_CALL_TIMEOUT), client.with_timeout(LARGE_CALL_TIMEOUT));
        Ok(Self { small, large, network, runtime, running })
    }

    fn wait<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let mut running = self.running.clone();
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = running.changed() => Err(Error::Unreachable("the replica is stopping".to_owned())),
                answer = call => answer,
            }
        })
    }
}

impl Node for RpcNode {
    fn tip(&self) -> Result<Tip, Error> {
        self.wait(self.small.current_tip(self.network))
    }

    fn check_fitness(&self) -> Result<(), Error> {
        self.wait(self.large.check_fitness(UNIX_EPOCH.elapsed().unwrap_or_default()))
    }

    fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error> {
        self.wait(self.large.unspent_outputs(outpoints))
    }

    fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error> {
        self.wait(self.small.header(hash))
    }

    fn block_at(&self, height: u32) -> Result<Option<Arc<Block>>, Error> {
        let hash = self.wait(self.small.block_hash(height))?;
        hash.map(|hash| self.wait(self.large.block(hash)).map(Arc::new)).transpose()
    }

    fn estimates(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error> {
        self.wait(self.small.estimate_fees(targets))
    }

    fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error> {
        self.wait(self.small.block_rates(hash))
    }

    fn mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.wait(self.small.mempool_info())
    }

    fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        self.wait(self.large.spenders(outpoints))
    }

    fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        self.wait(self.large.mempool_spenders(outpoints))
    }

    fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error> {
        self.wait(self.large.mempool_transactions(spent))
    }

    fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        self.wait(self.large.mempool_entries(txids))
    }

    fn scan(&self, script: &Script) -> Result<Vec<Coin>, Error> {
        Ok(self.wait(self.large.scan(&[script.to_owned()]))?.coins)
    }

    fn broadcast(&self, packages: &[Vec<Transaction>]) -> Result<Vec<Result<(), Rejection>>, Error> {
        self.wait(self.large.broadcast(packages))
    }
}
