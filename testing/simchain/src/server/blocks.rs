//! What Bitcoin Core says about blocks and confirmed coins, with the fields that other clients read too.

use bitcoin::{Block, BlockHash, OutPoint};
use bitcoind::RpcError;
use serde_json::{Value, json};

use super::call::{Call, Outcome, invalid_parameter, not_found};
use crate::{Chain, Node};

/// Every regtest block adds the same work.
const WORK_PER_BLOCK: u64 = 2;

pub(super) fn chain_info(chain: &Chain) -> Outcome {
    let tip = chain.tip();
    let header = header(chain, tip.hash)?;
    let mut info = json!({
        "chain": "regtest",
        "blocks": tip.height,
        "headers": tip.height,
        "bestblockhash": tip.hash,
        "verificationprogress": 1.0,
        "initialblockdownload": false,
        "pruned": false,
        "warnings": [],
    });
    for field in ["bits", "target", "difficulty", "time", "mediantime", "chainwork"] {
        info[field] = header[field].clone();
    }
    Ok(info)
}

pub(super) fn header(chain: &Chain, hash: BlockHash) -> Outcome {
    let (place, block) = chain.header(hash).zip(chain.block(hash)).ok_or_else(no_block)?;
    let Block { header, txdata } = &*block;
    let mut reply = json!({
        "hash": hash,
        "confirmations": place.confirmations,
        "height": place.height,
        "version": header.version.to_consensus(),
        "versionHex": format!("{:08x}", header.version.to_consensus()),
        "merkleroot": header.merkle_root,
        "time": header.time,
        "mediantime": chain.ledger.median_time_of(hash),
        "nonce": header.nonce,
        "bits": format!("{:08x}", header.bits.to_consensus()),
        "target": format!("{:064x}", header.target()),
        "difficulty": header.difficulty_float(),
        "chainwork": format!("{:064x}", WORK_PER_BLOCK * (u64::from(place.height) + 1)),
        "nTx": txdata.len(),
    });
    if let Some(previous) = place.previous {
        reply["previousblockhash"] = json!(previous);
    }
    if let Some(next) = chain.block_hash(place.height + 1).filter(|_| place.is_on_best_chain()) {
        reply["nextblockhash"] = json!(next);
    }
    Ok(reply)
}

pub(super) fn summary(chain: &Chain, block: &Block) -> Outcome {
    let mut reply = header(chain, block.block_hash())?;
    reply["weight"] = json!(block.weight());
    reply["tx"] = block.txdata.iter().map(|tx| json!(tx.compute_txid())).collect();
    Ok(reply)
}

/// Of each input it gives only the output that it spends.
pub(super) fn with_prevouts(chain: &Chain, block: &Block) -> Outcome {
    let mut reply = summary(chain, block)?;
    let spent = chain.spent_outputs(block.block_hash()).ok_or_else(no_block)?;
    let transactions = block.txdata.iter().zip(spent).map(|(tx, outputs)| {
        let inputs = outputs.iter().map(
            |it| json!({"prevout": {"value": it.value.to_btc(), "scriptPubKey": {"hex": it.script_pubkey}}}),
        );
        json!({"txid": tx.compute_txid(), "vin": Vec::from_iter(inputs)})
    });
    reply["tx"] = transactions.collect();
    Ok(reply)
}

/// `getblockstats`, whose rates are whole satoshis for a virtual byte, rounded down.
pub(super) fn stats(node: Node, call: &Call) -> Outcome {
    let chain = node.chain;
    let hash = match call.required::<u32>(0) {
        Ok(height) => chain.block_hash(height).ok_or_else(|| {
            invalid_parameter(format!(
                "Target block height {height} after current tip {}",
                chain.tip().height
            ))
        })?,
        Err(_) => call.required(0)?,
    };
    let header = chain.header(hash).ok_or_else(no_block)?;
    let refusal = || RpcError::new(RpcError::MISC_ERROR, "Undo data not available");
    let rates = node.block_rates(hash).ok_or_else(refusal)?;
    Ok(json!({
        "blockhash": hash,
        "height": header.height,
        "minfeerate": rates.least.to_sat_per_vb_floor(),
        "feerate_percentiles": rates.percentiles.map(|rate| rate.to_sat_per_vb_floor()),
        "total_weight": rates.weight,
    }))
}

/// `gettxout`.
pub(super) fn unspent_output(node: Node, call: &Call) -> Outcome {
    let outpoint = OutPoint::new(call.required(0)?, call.required(1)?);
    let mempool = call.optional(2)?.unwrap_or(true).then_some(node.mempool);
    let tip = node.chain.tip();
    let confirmed =
        node.chain.unspent_output(outpoint).map(|(output, height)| (output, tip.height + 1 - height));
    let found = confirmed.or_else(|| Some((mempool?.output(outpoint)?, 0)));
    let is_spent = mempool.is_some_and(|mempool| mempool.spender(outpoint).is_some());
    Ok(found.filter(|_| !is_spent).map_or(Value::Null, |(output, confirmations)| {
        json!({
            "bestblock": tip.hash,
            "confirmations": confirmations,
            "value": output.value.to_btc(),
            "scriptPubKey": {"hex": output.script_pubkey},
            "coinbase": false,
        })
    }))
}

pub(super) fn no_block() -> RpcError {
    not_found("Block not found")
}
