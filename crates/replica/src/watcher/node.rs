//! The Bitcoin node's RPC interface, as the engine's tasks call it.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use bitcoin::{Amount, Block, BlockHash, FeeRate, Network, OutPoint, ScriptBuf, Transaction, Txid, block};
use bitcoind::{
    BlockRates, Client, Coin, Error, Header, Login, MempoolEntry, MempoolInfo, Rejection, Spender, Tip,
    Unspent,
};
use claims::Node;
use parking_lot::Mutex;
use tokio::{runtime, sync::watch};
use wire::ChainAccess;

/// For what the watcher cannot do without. A lost request is repeated long before this, so the limit only
/// frees its connection, and no answer is waited for longer than a block.
const NEEDED: RangeInclusive<Duration> = Duration::from_secs(30)..=Duration::from_secs(600);
/// A look-up that times out is split, which keeps one slow output from holding up the others.
const LOOK_UP: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(120);
/// A transaction must not go out long after the majority round that cleared it, unless the node is that slow.
const SEND: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(600);
/// Bids can do without the fee market, so its calls get only this much beyond what the node needs for any call.
const OPTIONAL: Duration = Duration::from_secs(2);

/// A Bitcoin node, whose calls block. Make them from outside `runtime`.
pub struct RpcNode {
    needed: Client,
    look_ups: Client,
    sends: Client,
    /// How long the node last took to name its tip.
    delay: Mutex<Duration>,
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
        let ChainAccess { url, user, password_file, cookie_file } = access.clone();
        let login = Login::from_files(user, password_file, cookie_file);
        let client = Client::with_login(&url, login)?;
        let [needed, look_ups, sends] = [NEEDED, LOOK_UP, SEND].map(|limit| client.with_patience(limit));
        Ok(Self { needed, look_ups, sends, delay: Mutex::default(), network, runtime, running })
    }

    /// For a caller that asks once, and so cannot learn how slow the node is. Repeats would only add to its work.
    pub fn with_full_patience(self) -> Self {
        let patient = self.needed.with_timeout(*NEEDED.end());
        Self { needed: patient.clone(), look_ups: patient.clone(), sends: patient, ..self }
    }

    fn optional(&self) -> Client {
        self.needed.with_limit(OPTIONAL + 2 * *self.delay.lock())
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
        let began = Instant::now();
        let tip = self.wait(self.needed.current_tip(self.network))?;
        *self.delay.lock() = began.elapsed();
        Ok(tip)
    }

    fn header_height(&self) -> Result<u32, Error> {
        self.wait(self.needed.header_height())
    }

    fn age_of(&self, header: &block::Header) -> Duration {
        (UNIX_EPOCH + Duration::from_secs(header.time.into())).elapsed().unwrap_or_default()
    }

    fn check_fitness(&self) -> Result<(), Error> {
        self.wait(self.needed.check_fitness(UNIX_EPOCH.elapsed().unwrap_or_default()))
    }

    fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error> {
        self.wait(self.look_ups.unspent_outputs(outpoints))
    }

    fn header(&self, hash: BlockHash) -> Result<Option<Header>, Error> {
        self.wait(self.needed.header(hash))
    }

    fn mined_headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error> {
        self.wait(self.needed.mined_headers(heights))
    }

    fn block_at(&self, height: u32) -> Result<Option<Arc<Block>>, Error> {
        let hash = self.wait(self.needed.block_hash(height))?;
        hash.map(|hash| self.wait(self.needed.block(hash)).map(Arc::new)).transpose()
    }

    fn estimates(&self, targets: &[u32]) -> Result<Vec<Option<FeeRate>>, Error> {
        self.wait(self.optional().estimate_fees(targets))
    }

    fn block_rates(&self, hash: BlockHash) -> Result<BlockRates, Error> {
        self.wait(self.optional().block_rates(hash))
    }

    fn spent_scripts(&self, hash: BlockHash) -> Result<Vec<Vec<ScriptBuf>>, Error> {
        let spent = self.wait(self.needed.spent_outputs(hash))?;
        Ok(spent.into_iter().map(|of_one| of_one.into_iter().map(|it| it.script_pubkey).collect()).collect())
    }

    fn mined_fee(&self, txid: Txid, height: u32) -> Result<Option<Amount>, Error> {
        let Some(block) = self.wait(self.needed.block_hash(height))? else { return Ok(None) };
        self.wait(self.needed.mined_fee(txid, block))
    }

    fn mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.wait(self.optional().mempool_info())
    }

    fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        self.wait(self.look_ups.spenders(outpoints))
    }

    fn mempool_spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        self.wait(self.sends.mempool_spenders(outpoints))
    }

    fn mempool_transactions(&self, spent: &[OutPoint]) -> Result<Vec<Option<Transaction>>, Error> {
        self.wait(self.needed.mempool_transactions(spent))
    }

    fn mempool_entries(&self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        self.wait(self.needed.mempool_entries(txids))
    }

    fn scan(&self, scripts: &[ScriptBuf]) -> Result<Vec<Coin>, Error> {
        Ok(self.wait(self.needed.scan(scripts))?.coins)
    }

    fn broadcast(&self, packages: &[Vec<Transaction>]) -> Result<Vec<Result<(), Rejection>>, Error> {
        self.wait(self.sends.broadcast(packages))
    }
}
