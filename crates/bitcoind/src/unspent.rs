//! Reading the node's set of unspent outputs, which needs no index and so cannot lag.

use bitcoin::amount::serde::as_btc;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use serde::Deserialize;
use serde_json::json;

use crate::rpc::parse;
use crate::{Client, Error};

const INCLUDE_MEMPOOL: bool = false;

/// A confirmed output that no block has spent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unspent {
    pub output: TxOut,
    pub confirmations: u32,
    pub coinbase: bool,
}

#[derive(Deserialize)]
struct Reply {
    confirmations: u32,
    coinbase: bool,
    #[serde(with = "as_btc")]
    value: Amount,
    #[serde(rename = "scriptPubKey")]
    script: Script,
}

#[derive(Deserialize)]
struct Script {
    hex: ScriptBuf,
}

impl Client {
    /// `None` for an output that a block has spent, or that is in no block.
    pub async fn unspent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Unspent>>, Error> {
        let calls = outpoints.iter().map(|out| ("gettxout", json!([out.txid, out.vout, INCLUDE_MEMPOOL])));
        let mut found = Vec::with_capacity(outpoints.len());
        for outcome in self.rpc().batch(calls.collect::<Vec<_>>()).await? {
            found.push(parse::<Option<Reply>>(outcome?)?.map(|reply| Unspent {
                output: TxOut { value: reply.value, script_pubkey: reply.script.hex },
                confirmations: reply.confirmations,
                coinbase: reply.coinbase,
            }));
        }
        Ok(found)
    }
}
