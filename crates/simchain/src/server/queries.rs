//! Bitcoin Core's calls that change nothing.

use bitcoin::consensus::serialize;
use bitcoin::{Network, OutPoint, ScriptBuf};
use bitcoind::reply::{Estimate, Rate, Spending};
use bitcoind::{ChainInfo, RpcError};
use serde::Deserialize;
use serde_json::json;

use super::call::{Call, Outcome, invalid_parameter, unknown_method};
use crate::Chain;

pub(super) fn answer(chain: &Chain, call: &Call) -> Outcome {
    let tip = chain.tip();
    Ok(match call.method.as_str() {
        "getblockchaininfo" => {
            json!(ChainInfo { network: Network::Regtest, height: tip.height, hash: tip.hash, syncing: false })
        }
        "getblockcount" => json!(tip.height),
        "getblockhash" => {
            let hash =
                u32::try_from(call.required::<i64>(0)?).ok().and_then(|height| chain.block_hash(height));
            json!(hash.ok_or_else(|| invalid_parameter("Block height out of range"))?)
        }
        "getblockheader" => {
            only(call.optional(1)?.unwrap_or(true), "verbose = true")?;
            json!(chain.header(call.required(0)?).ok_or_else(|| not_found("Block not found"))?)
        }
        "getblock" => {
            only(call.optional(1)? == Some(0), "verbosity = 0")?;
            let block = chain.block(call.required(0)?).ok_or_else(|| not_found("Block not found"))?;
            json!(hex::encode(serialize(&*block)))
        }
        "estimatesmartfee" => match call.required::<i64>(0)? {
            blocks @ 1..=1008 => {
                json!(Estimate { feerate: Some(Rate(chain.estimate_fee())), blocks: blocks.max(2) as u16 })
            }
            _ => return Err(invalid_parameter("Invalid conf_target, must be between 1 and 1008")),
        },
        "getmempoolinfo" => json!(chain.mempool_info()),
        "getmempoolentry" => {
            json!(
                chain
                    .mempool_entry(call.required(0)?)
                    .ok_or_else(|| not_found("Transaction not in mempool"))?
            )
        }
        "gettxspendingprevout" => json!(spendings(chain, call)?),
        "scantxoutset" => {
            only(call.required::<String>(0)? == "start", "the action \"start\"")?;
            let descriptors: Vec<String> = call.required(1)?;
            let scripts: Result<Vec<_>, _> = descriptors.iter().map(|text| raw_descriptor(text)).collect();
            json!(chain.scan(&scripts?))
        }
        _ => return Err(unknown_method()),
    })
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SpendingOptions {
    mempool_only: bool,
    return_spending_tx: bool,
}

/// Answers as a node that runs with `-txospenderindex`.
fn spendings(chain: &Chain, call: &Call) -> Result<Vec<Spending>, RpcError> {
    let mut outputs: Vec<Spending> = call.required(0)?;
    let options: SpendingOptions = call.optional(1)?.unwrap_or_default();
    if outputs.is_empty() {
        return Err(invalid_parameter("Invalid parameter, outputs are missing"));
    }
    for output in &mut outputs {
        let found = chain.spending(OutPoint::new(output.txid, output.vout));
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

fn only(holds: bool, what: &str) -> Result<(), RpcError> {
    if holds { Ok(()) } else { Err(invalid_parameter(format!("The simulated chain supports only {what}"))) }
}

fn not_found(message: &str) -> RpcError {
    RpcError::new(RpcError::INVALID_ADDRESS_OR_KEY, message)
}
