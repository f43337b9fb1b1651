//! Whether a node that answers can be relied on. One that cannot would show no cheat, and seem healthy.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{Network, OutPoint, Txid};
use serde::Deserialize;
use serde_json::json;

use crate::{Client, Error};

/// The first release with `txospenderindex`.
const OLDEST_VERSION: u32 = 310_000;
/// Headers arrive before their blocks, and the index follows the blocks.
const MAX_LAG: u32 = 2;
const HOUR: u64 = 3600;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("it is version {}.{}, and 31.0 or later is needed", .version / 10_000, .version / 100 % 100)]
    TooOld { version: u32 },
    #[error("it has no index of spent outputs: run it with -txospenderindex")]
    NoIndex,
    #[error("its -txospenderindex has reached only block {indexed} of {height}")]
    IndexLags { indexed: u32, height: u32 },
    #[error("it lacks the last {blocks} blocks that it has headers for")]
    Behind { blocks: u32 },
    #[error("its newest block is {hours} hours old, by this machine's clock")]
    Stuck { hours: u64 },
}

#[derive(Deserialize)]
struct Release {
    version: u32,
}

#[derive(Deserialize)]
struct Progress {
    #[serde(rename = "chain", with = "bitcoin::network::as_core_arg")]
    network: Network,
    blocks: u32,
    headers: u32,
    /// Of the newest block, in Unix seconds.
    time: u64,
}

#[derive(Deserialize)]
struct IndexInfo {
    synced: bool,
    best_block_height: u32,
}

/// The main chain goes 3 hours without a block about once in a thousand years. A test network may stand
/// still, and gets the day after which Core itself calls a tip old.
fn longest_gap(network: Network) -> u64 {
    if network == Network::Bitcoin { 3 * HOUR } else { 24 * HOUR }
}

impl Client {
    /// The height of the best header, whose block the node may still lack.
    pub async fn header_height(&self) -> Result<u32, Error> {
        let Progress { headers, .. } = self.rpc().call("getblockchaininfo", json!([])).await?;
        Ok(headers)
    }

    /// Fails with [`Error::Unfit`], or with the error of a call that look-ups need.
    pub async fn check_fitness(&self, unix_time: Duration) -> Result<(), Error> {
        let Release { version } = self.rpc().call("getnetworkinfo", json!([])).await?;
        if version < OLDEST_VERSION {
            return Err(Unfit::TooOld { version }.into());
        }

        let Progress { network, blocks, headers, time } =
            self.rpc().call("getblockchaininfo", json!([])).await?;
        if headers.saturating_sub(blocks) > MAX_LAG {
            return Err(Unfit::Behind { blocks: headers - blocks }.into());
        }
        let age = unix_time.as_secs().saturating_sub(time);
        if age > longest_gap(network) {
            return Err(Unfit::Stuck { hours: age / HOUR }.into());
        }

        let indexes: BTreeMap<String, IndexInfo> = self.rpc().call("getindexinfo", json!([])).await?;
        let index = indexes.get("txospenderindex").ok_or(Unfit::NoIndex)?;
        if !index.synced || blocks.saturating_sub(index.best_block_height) > MAX_LAG {
            return Err(Unfit::IndexLags { indexed: index.best_block_height, height: blocks }.into());
        }

        // A quiet cluster makes no look-up for months, and must not learn at a cheat that they are forbidden.
        let nothing = [OutPoint::new(Txid::all_zeros(), 0)];
        self.unspent_outputs(&nothing).await?;
        self.spenders(&nothing).await.map(drop)
    }
}
