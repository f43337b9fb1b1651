//! Bitcoin Core's calls that change nothing.

use bitcoin::consensus::serialize;
use bitcoin::{FeeRate, OutPoint, ScriptBuf, Txid};
use bitcoind::RpcError;
use bitcoind::reply::{Estimate, Rate, Spending};
use serde::Deserialize;
use serde_json::{Value, json};

use super::blocks::{self, no_block};
use super::call::{Call, Outcome, invalid_parameter, not_found, unknown_method};
use crate::Node;
use crate::replacement::RELAY_RATE;

/// The release whose rules the mempool follows.
const CORE_VERSION: u32 = 310_000;

pub(super) fn answer(node: Node, call: &Call) -> Outcome {
    let (chain, tip) = (node.chain, node.chain.tip());
    Ok(match call.method.as_str() {
        "getnetworkinfo" => json!({
            "version": CORE_VERSION,
            "subversion": "/quorumwatch-simchain/",
            "localrelay": true,
            "networkactive": true,
            "connections": 10,
            "relayfee": Rate(RELAY_RATE),
            "incrementalfee": Rate(RELAY_RATE),
            "warnings": [],
        }),
        "getindexinfo" => json!({"txospenderindex": {"synced": true, "best_block_height": tip.height}}),
        "getblockchaininfo" => blocks::chain_info(chain)?,
        "getbestblockhash" => json!(tip.hash),
        "getblockcount" => json!(tip.height),
        "getblockhash" => {
            let hash =
                u32::try_from(call.required::<i64>(0)?).ok().and_then(|height| chain.block_hash(height));
            json!(hash.ok_or_else(|| invalid_parameter("Block height out of range"))?)
        }
        "getblockheader" if call.optional(1)?.unwrap_or(true) => blocks::header(chain, call.required(0)?)?,
        "getblockheader" => {
            json!(hex::encode(serialize(&chain.block(call.required(0)?).ok_or_else(no_block)?.header)))
        }
        "getblockstats" => blocks::stats(node, call)?,
        "gettxout" => blocks::unspent_output(node, call)?,
        "estimatesmartfee" => match call.required::<i64>(0)? {
            blocks @ 1..=1008 => estimate(node.estimate_fee(), blocks.max(2) as u16),
            _ => return Err(invalid_parameter("Invalid conf_target, must be between 1 and 1008")),
        },
        "getmempoolinfo" => json!(node.mempool_info()),
        "getmempoolentry" => {
            json!(
                node.mempool_entry(call.required(0)?)
                    .ok_or_else(|| not_found("Transaction not in mempool"))?
            )
        }
        "getrawmempool" => {
            only(!call.optional(0)?.unwrap_or(false), "verbose = false")?;
            json!(node.mempool_txids())
        }
        "getrawtransaction" => raw_transaction(node, call)?,
        "gettxspendingprevout" => json!(spendings(node, call)?),
        "scantxoutset" => {
            only(call.required::<String>(0)? == "start", "the action \"start\"")?;
            let descriptors: Vec<String> = call.required(1)?;
            let scripts: Result<Vec<_>, _> = descriptors.iter().map(|text| raw_descriptor(text)).collect();
            json!(chain.scan(&scripts?))
        }
        _ => return Err(unknown_method()),
    })
}

fn estimate(rate: Option<FeeRate>, blocks: u16) -> Value {
    match rate {
        Some(rate) => json!(Estimate { feerate: Some(Rate(rate)), blocks }),
        None => json!({"errors": ["Insufficient data or no feerate found"], "blocks": 0}),
    }
}

/// Answers as a node with no `-txindex`.
fn raw_transaction(node: Node, call: &Call) -> Outcome {
    let txid: Txid = call.required(0)?;
    let verbosity = call.optional::<Value>(1)?;
    let block = call.optional(2)?;
    let with_fee = block.filter(|_| verbosity == Some(json!(2)));
    let is_raw = verbosity.is_none_or(|verbosity| verbosity == 0 || verbosity == false);
    only(is_raw || with_fee.is_some(), "verbosity = 0, or 2 with a block")?;
    let bytes = match block {
        None => node.mempool_transaction(txid).map(serialize).ok_or("No such mempool transaction"),
        Some(hash) => {
            let block = node.chain.block(hash).ok_or_else(|| not_found("Block hash not found"))?;
            let found = block.txdata.iter().find(|tx| tx.compute_txid() == txid);
            found.map(serialize).ok_or("No such transaction found in the provided block")
        }
    };
    let hex = hex::encode(bytes.map_err(not_found)?);
    let Some(block) = with_fee else { return Ok(json!(hex)) };
    let mut reply = json!({"txid": txid, "hex": hex, "blockhash": block});
    if let Some(fee) = node.chain.mined_fee(txid, block) {
        reply["fee"] = json!(fee.to_btc());
    }
    Ok(reply)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SpendingOptions {
    mempool_only: bool,
    return_spending_tx: bool,
}

/// Answers as a node that runs with `-txospenderindex`.
fn spendings(node: Node, call: &Call) -> Result<Vec<Spending>, RpcError> {
    let mut outputs: Vec<Spending> = call.required(0)?;
    let options: SpendingOptions = call.optional(1)?.unwrap_or_default();
    if outputs.is_empty() {
        return Err(invalid_parameter("Invalid parameter, outputs are missing"));
    }
    for output in &mut outputs {
        let found = node.spending(OutPoint::new(output.txid, output.vout));
        if let Some((candidate, block)) = found.filter(|(_, block)| block.is_none() || !options.mempool_only)
        {
            output.spender = Some(candidate.txid);
            output.hex = options.return_spending_tx.then(|| hex::encode(serialize(&candidate.tx)));
            output.block = block;
        }
    }
    Ok(outputs)
}

fn raw_descriptor(text: &str) -> Result<ScriptBuf, RpcError> {
    let hex = text.strip_prefix("raw(").and_then(|rest| rest.strip_suffix(')'));
    let script = hex.and_then(|hex| ScriptBuf::from_hex(hex).ok());
    script.ok_or_else(|| not_found("The simulated chain supports only raw(HEX) descriptors"))
}

pub(super) fn only(holds: bool, what: &str) -> Result<(), RpcError> {
    if holds { Ok(()) } else { Err(invalid_parameter(format!("The simulated chain supports only {what}"))) }
}
