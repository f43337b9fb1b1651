//! The calls that only a simulator has. [`Control`](crate::Control) is their client.

use bitcoin::{FeeRate, OutPoint, TxOut};
use serde_json::{Value, json};

use super::call::{Call, Outcome, decode_transaction, invalid_parameter, unknown_method};
use super::{Server, record_failed};
use crate::{NodeChange, Page};

/// Bounds how long one call can hold the chain.
const MAX_BLOCKS_PER_CALL: u32 = 100_000;

pub(super) fn answer(server: &Server, call: &Call) -> Outcome {
    match call.method.as_str() {
        "sim_fund" => {
            let outputs: Vec<(OutPoint, TxOut)> = call.required(0)?;
            server.write().fund(outputs);
        }
        "sim_deposit" => server.write().deposit(decode_transaction(&call.required::<String>(0)?)?),
        "sim_feerate" => {
            let rate = |index| call.required::<u32>(index).map(|rate| FeeRate::from_sat_per_kwu(rate.into()));
            server.write().set_feerate(rate(0)?, rate(1)?);
        }
        "sim_node" => {
            let change: NodeChange = call.required(0)?;
            change.validate().map_err(invalid_parameter)?;
            server.set_node(change);
        }
        "sim_mine" => return mine(server, call.optional(0)?.unwrap_or(1)),
        "sim_reorg" => return reorg(server, call.required(0)?),
        "sim_spenders" => {
            let outpoints: Vec<OutPoint> = call.required(0)?;
            let chain = server.chain.read();
            return Ok(json!(Vec::from_iter(outpoints.into_iter().map(|out| chain.confirmed_spender(out)))));
        }
        "sim_record" => return read_record(server, call.optional(0)?.unwrap_or(0)),
        _ => return Err(unknown_method()),
    }
    Ok(Value::Null)
}

fn mine(server: &Server, blocks: u32) -> Outcome {
    if blocks > MAX_BLOCKS_PER_CALL {
        return Err(invalid_parameter(format!("At most {MAX_BLOCKS_PER_CALL} blocks can be mined at once")));
    }
    let mut chain = server.write();
    for _ in 0..blocks {
        let block = chain.mine();
        server.record.lock().connect(chain.tip().height, &block).map_err(record_failed)?;
    }
    Ok(json!(chain.tip()))
}

fn reorg(server: &Server, depth: u32) -> Outcome {
    let mut chain = server.write();
    let height = chain.tip().height;
    let reorg = chain.reorg(depth).map_err(|cause| invalid_parameter(cause.to_string()))?;
    let mut record = server.record.lock();
    for (block, height) in reorg.disconnected.iter().zip((0..=height).rev()) {
        record.disconnect(height, block).map_err(record_failed)?;
    }
    for (block, height) in reorg.connected.iter().zip(height - depth + 1..) {
        record.connect(height, block).map_err(record_failed)?;
    }
    Ok(json!(chain.tip()))
}

fn read_record(server: &Server, cursor: u64) -> Outcome {
    let lines = server.record.lock().read(cursor).map_err(record_failed)?;
    let events: Result<_, _> = serde_json::Deserializer::from_slice(&lines).into_iter().collect();
    let events = events.map_err(|_| invalid_parameter("The cursor is not at the start of an event"))?;
    Ok(json!(Page { events, next: cursor + lines.len() as u64 }))
}
