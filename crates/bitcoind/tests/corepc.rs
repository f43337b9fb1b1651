//! The client against replies that have passed through `corepc-types`, which is tested against real nodes. A field
//! that Core does not have is lost on the way.
//!
//! The client does not parse with those types itself, because they require every field: a release of Core that
//! dropped one which no claim uses would stop the watcher.

mod mock;

use std::time::Duration;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::constants::genesis_block;
use bitcoin::{Network, OutPoint, ScriptBuf, Transaction};
use corepc_types::v31 as core;
use quorumwatch_bitcoind::RejectionKind;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

const HASH: &str = "00000000000000000001a3f0c6c1f9d2f4b1c05e5f6a7b8c9d0e1f2a3b4c5d6e";
const ZEROS: &str = "0000000000000000000000000000000000000000000000000000000000000000";
const NOW: u64 = 1_800_000_000;

fn spender() -> Transaction {
    genesis_block(Network::Bitcoin).txdata.remove(0)
}

fn through<T: Serialize + DeserializeOwned>(reply: Value) -> Value {
    json!(serde_json::from_value::<T>(reply).unwrap())
}

fn result(method: &str) -> Value {
    let (txid, wtxid) = (spender().compute_txid(), spender().compute_wtxid().to_string());
    match method {
        "getblockchaininfo" => through::<core::GetBlockchainInfo>(json!({
            "chain": "main", "blocks": 900, "headers": 900, "bestblockhash": HASH, "bits": "", "target": "",
            "difficulty": 1, "time": NOW, "mediantime": 0, "verificationprogress": 1, "initialblockdownload": false,
            "chainwork": "", "size_on_disk": 1, "pruned": false, "warnings": [],
        })),
        "getnetworkinfo" => through::<core::GetNetworkInfo>(json!({
            "version": 310_000, "subversion": "", "protocolversion": 1, "localservices": "", "localservicesnames": [],
            "localrelay": true, "timeoffset": 0, "connections": 1, "connections_in": 0, "connections_out": 1,
            "networkactive": true, "networks": [], "relayfee": 0, "incrementalfee": 0, "localaddresses": [],
            "warnings": [],
        })),
        "getindexinfo" => through::<core::GetIndexInfo>(json!({
            "txospenderindex": {"synced": true, "best_block_height": 900},
        })),
        "getblockheader" => through::<core::GetBlockHeaderVerbose>(json!({
            "hash": HASH, "confirmations": -1, "height": 899, "version": 2, "versionHex": "", "merkleroot": "",
            "time": 0, "mediantime": 0, "nonce": 0, "bits": "", "target": "", "difficulty": 1, "chainwork": "",
            "nTx": 1, "previousblockhash": ZEROS,
        })),
        "getblockstats" => through::<core::GetBlockStats>(json!({
            "feerate_percentiles": [1, 2, 3, 4, 5], "total_weight": 3_000_000,
        })),
        "estimatesmartfee" => through::<core::EstimateSmartFee>(json!({"feerate": 0.0002, "blocks": 2})),
        "getmempoolinfo" => through::<core::GetMempoolInfo>(json!({
            "loaded": true, "size": 7, "bytes": 1, "usage": 1, "total_fee": 0, "maxmempool": 1,
            "mempoolminfee": 0.00003, "minrelaytxfee": 0.000001, "incrementalrelayfee": 0.00002,
            "unbroadcastcount": 0, "fullrbf": true, "permitbaremultisig": true, "maxdatacarriersize": 1,
            "limitclustercount": 64, "limitclustersize": 1, "optimal": true,
        })),
        "getmempoolentry" => through::<core::GetMempoolEntry>(json!({
            "vsize": 100, "weight": 400, "time": 0, "height": 1, "descendantcount": 1, "descendantsize": 300,
            "ancestorcount": 1, "ancestorsize": 200, "chunkweight": 1, "wtxid": HASH, "depends": [HASH],
            "fees": {"base": 1e-6, "modified": 0, "ancestor": 2e-6, "descendant": 3e-6, "chunk": 0},
            "spentby": [], "bip125-replaceable": true, "unbroadcast": false,
        })),
        "gettxout" => through::<core::GetTxOut>(json!({
            "bestblock": HASH, "confirmations": 6, "value": 0.0005, "coinbase": false,
            "scriptPubKey": {"asm": "1", "hex": "51", "type": "nonstandard"},
        })),
        "gettxspendingprevout" => through::<core::GetTxSpendingPrevout>(json!([{
            "txid": ZEROS, "vout": 0, "spendingtxid": txid, "spendingtx": serialize_hex(&spender()), "blockhash": HASH,
        }])),
        "scantxoutset" => through::<core::ScanTxOutSetStart>(json!({
            "success": true, "txouts": 1, "height": 900, "bestblock": HASH, "total_amount": 0.0005,
            "unspents": [{
                "txid": HASH, "vout": 1, "scriptPubKey": "51", "desc": "", "amount": 0.0005, "coinbase": false,
                "height": 4, "blockhash": HASH, "confirmations": 6,
            }],
        })),
        "submitpackage" => through::<core::SubmitPackage>(json!({
            "package_msg": "transaction failed", "replaced-transactions": [],
            "tx-results": {wtxid: {"txid": txid, "error": "non-final"}},
        })),
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn every_field_that_the_client_reads_is_one_of_cores() {
    let client = mock::with_results(|method| Some(result(method))).await;
    let (hash, outputs) = (HASH.parse().unwrap(), [OutPoint::new(ZEROS.parse().unwrap(), 0)]);

    client.check_fitness(Duration::from_secs(NOW)).await.unwrap();
    assert_eq!(client.current_tip(Network::Bitcoin).await.unwrap().height, 900);
    let header = client.header(hash).await.unwrap().unwrap();
    assert_eq!((header.height, header.is_on_best_chain(), header.previous), (899, false, ZEROS.parse().ok()));
    assert_eq!(client.block_rates(hash).await.unwrap().sat_vb, [1, 2, 3, 4, 5]);
    assert_eq!(client.estimate_fees(&[1]).await.unwrap()[0].unwrap().to_sat_per_vb_floor(), 20);
    let mempool = client.mempool_info().await.unwrap();
    assert_eq!([mempool.floor, mempool.replacement_increment].map(|rate| rate.to_sat_per_vb_floor()), [3, 2]);

    let entry = client.mempool_entries(&[spender().compute_txid()]).await.unwrap().remove(0).unwrap();
    let fees = [entry.fees.base, entry.fees.ancestor, entry.fees.descendant].map(|fee| fee.to_sat());
    assert_eq!((fees, entry.ancestor_vsize, entry.descendant_vsize), ([100, 200, 300], 200, 300));
    assert_eq!((entry.weight, entry.parents.len()), (400, 1));

    let unspent = client.unspent_outputs(&outputs).await.unwrap().remove(0).unwrap();
    assert_eq!((unspent.confirmations, unspent.output.value.to_sat()), (6, 50_000));
    let spend = client.spenders(&outputs).await.unwrap().remove(0).unwrap();
    assert_eq!((&*spend.transaction, spend.block), (&spender(), Some(hash)));
    assert_eq!(client.scan(&[ScriptBuf::new()]).await.unwrap().coins[0].value.to_sat(), 50_000);
    let verdict = client.broadcast(&[[spender(), spender()]]).await.unwrap().remove(0);
    assert_eq!(verdict.unwrap_err().kind(), RejectionKind::NotFinal);
}
