//! The client against replies in Bitcoin Core's own layout, written out here and not made by the
//! simulator, which shares the client's types.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Amount, FeeRate, Network, OutPoint, ScriptBuf, Transaction, TxIn, absolute, transaction};
use quorumwatch_bitcoind::{ChainInfo, Client, Error, RejectionKind, Spender};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const HASH: &str = "00000000000000000001a3f0c6c1f9d2f4b1c05e5f6a7b8c9d0e1f2a3b4c5d6e";

/// A node that gives one fixed answer, and keeps the last request.
async fn node(status: StatusCode, body: String) -> (Client, Arc<Mutex<Value>>) {
    node_with(status, move |_| body.clone()).await
}

async fn node_with(
    status: StatusCode,
    body: impl Fn(&str) -> String + Clone + Send + Sync + 'static,
) -> (Client, Arc<Mutex<Value>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        Client::new(&format!("http://{}", listener.local_addr().unwrap()), "user", "hunter2").unwrap();
    let request = Arc::new(Mutex::new(Value::Null));
    let seen = request.clone();
    let answer = async move |request: String| {
        *seen.lock().unwrap() = serde_json::from_str(&request).unwrap();
        (status, body(&request))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (client, request)
}

async fn answering(result: &str) -> Client {
    node(StatusCode::OK, format!(r#"{{"jsonrpc":"2.0","result":{result},"id":0}}"#)).await.0
}

async fn answering_batch(result: &str) -> Client {
    node(StatusCode::OK, format!(r#"[{{"jsonrpc":"2.0","result":{result},"id":0}}]"#)).await.0
}

fn tx(lock_time: u32) -> Transaction {
    let lock_time = absolute::LockTime::from_consensus(lock_time);
    Transaction {
        version: transaction::Version::TWO,
        lock_time,
        input: vec![TxIn::default()],
        output: vec![],
    }
}

#[tokio::test]
async fn amounts_and_rates_are_read_exactly() {
    let info = r#"{"loaded":true,"size":7,"bytes":900,"usage":5000,"total_fee":0.00002100,"maxmempool":300000000,
        "mempoolminfee":0.00001001,"minrelaytxfee":0.00000100,"incrementalrelayfee":0.00000100,"fullrbf":true}"#;
    let info = answering(info).await.mempool_info().await.unwrap();
    assert_eq!((info.floor.to_sat_per_kwu(), info.replacement_increment.to_sat_per_kwu()), (251, 25));

    let estimate = answering_batch(r#"{"feerate":0.00050000,"blocks":2}"#).await.estimate_fees(&[1]).await;
    assert_eq!(estimate.unwrap(), [FeeRate::from_sat_per_vb(50)]);
    let young = answering_batch(r#"{"errors":["Insufficient data or no feerate found"],"blocks":0}"#).await;
    assert_eq!(young.estimate_fees(&[6]).await.unwrap(), [None]);

    let entry = r#"{"vsize":281,"weight":1124,"time":1,"height":9,"descendantcount":2,"descendantsize":461,
        "ancestorcount":1,"ancestorsize":281,"chunkweight":1844,"fees":{"base":0.00000703,"modified":0.00000703,
        "ancestor":0.00000703,"descendant":0.00023050,"chunk":0.00023050},"depends":[],"spentby":[]}"#;
    let entries = answering_batch(entry).await.mempool_entries(&[HASH.parse().unwrap()]).await.unwrap();
    assert_eq!(entries[0].as_ref().unwrap().fees.descendant, Amount::from_sat(23_050));

    let least = r#"{"weight":1124,"fees":{"base":0.00000703,"descendant":20999999.99999999}}"#;
    let entries = answering_batch(least).await.mempool_entries(&[HASH.parse().unwrap()]).await.unwrap();
    assert_eq!(entries[0].as_ref().unwrap().fees.descendant, Amount::MAX_MONEY - Amount::ONE_SAT);
}

#[tokio::test]
async fn a_failed_estimate_need_not_name_its_blocks() {
    let young = answering_batch(r#"{"errors":["Insufficient data or no feerate found"]}"#).await;
    assert_eq!(young.estimate_fees(&[6]).await.unwrap(), [None]);
}

#[tokio::test]
async fn a_transaction_with_many_signature_checks_is_rated_at_the_size_that_the_node_counts() {
    for (sizes, sat_vb) in [(r#""vsize":1000,"weight":400"#, 10), (r#""vsize":100,"weight":400"#, 100)] {
        let entry = format!(r#"{{{sizes},"fees":{{"base":0.0001,"descendant":0.0001}}}}"#);
        let entries = answering_batch(&entry).await.mempool_entries(&[HASH.parse().unwrap()]).await.unwrap();
        assert_eq!(entries[0].as_ref().unwrap().rate().to_sat_per_vb_floor(), sat_vb);
    }
}

#[tokio::test]
async fn a_mined_transactions_fee_is_read_if_the_node_knows_it() {
    let (txid, block) = (HASH.parse().unwrap(), HASH.parse().unwrap());
    let known =
        answering(r#"{"in_active_chain":true,"vsize":180,"vin":[],"vout":[],"fee":0.00384750}"#).await;
    assert_eq!(known.mined_fee(txid, block).await.unwrap(), Some(Amount::from_sat(384_750)));
    let unknown = answering(r#"{"in_active_chain":true,"vsize":180,"vin":[],"vout":[]}"#).await;
    assert_eq!(unknown.mined_fee(txid, block).await.unwrap(), None);
}

#[tokio::test]
async fn the_main_chain_is_recognised() {
    let info = format!(
        r#"{{"chain":"main","blocks":9,"headers":12,"bestblockhash":"{HASH}","initialblockdownload":true}}"#
    );
    let info: ChainInfo = serde_json::from_str(&info).unwrap();
    assert_eq!((info.network, info.height, info.syncing), (Network::Bitcoin, 9, true));
}

#[tokio::test]
async fn a_node_on_another_network_or_still_catching_up_has_no_current_tip() {
    let tip = async |chain: &str, syncing: bool| {
        let info =
            json!({"chain": chain, "blocks": 9, "bestblockhash": HASH, "initialblockdownload": syncing});
        answering(&info.to_string()).await.current_tip(Network::Bitcoin).await
    };
    assert_eq!(tip("main", false).await.unwrap().height, 9);
    assert!(matches!(tip("main", true).await, Err(Error::Syncing { height: 9 })));
    for other in ["test", "testnet4", "signet", "regtest"] {
        assert!(matches!(tip(other, false).await, Err(Error::WrongNetwork { .. })), "{other}");
    }
}

#[tokio::test]
async fn an_aborted_scan_is_not_an_empty_wallet() {
    let scan = |success| {
        format!(
            r#"{{"success":{success},"txouts":5,"height":9,"bestblock":"{HASH}","total_amount":0.00050000,
            "unspents":[{{"txid":"{HASH}","vout":1,"scriptPubKey":"51","desc":"raw(51)#8lvh9jxk",
            "amount":0.00050000,"coinbase":false,"height":4,"blockhash":"{HASH}","confirmations":6}}]}}"#
        )
    };
    let scripts = [ScriptBuf::from(vec![0x51])];
    let found = answering(&scan(true)).await.scan(&scripts).await.unwrap();
    assert_eq!(found.coins[0].value, Amount::from_sat(50_000));
    assert!(answering(&scan(false)).await.scan(&scripts).await.is_err());
}

#[tokio::test]
async fn a_scan_finds_a_miners_reward_and_says_when_it_can_be_spent() {
    let coin = |height, coinbase| json!({"txid": HASH, "vout": 0, "scriptPubKey": "51", "amount": 50.0, "coinbase": coinbase, "height": height});
    let coins = [coin(100, true), coin(101, true), coin(200, true), coin(199, false)];
    let scan = json!({"success": true, "height": 200, "bestblock": HASH, "unspents": coins});
    let found = answering(&scan.to_string()).await.scan(&[ScriptBuf::from(vec![0x51])]).await.unwrap();
    let spendable = found.coins.iter().map(|coin| coin.is_spendable_at(found.height));
    assert_eq!(Vec::from_iter(spendable), [true, false, false, true]);
}

#[tokio::test]
async fn a_batch_is_matched_by_id_and_turns_the_fee_cap_off() {
    let (parent, child) = (tx(1), tx(2));
    let member = |tx: &Transaction, error| json!({"txid": tx.compute_txid(), "error": error});
    let body = json!([
        {"id": 1, "error": {"code": -26, "message": "insufficient fee, rejecting replacement"}},
        {"id": 0, "result": {
            "package_msg": "package RBF failed: insufficient anti-DoS fees, rejecting replacement",
            "tx-results": {
                parent.compute_wtxid().to_string(): member(&parent, "insufficient fee"),
                child.compute_wtxid().to_string(): member(&child, "bad-txns-inputs-missingorspent"),
            },
            "replaced-transactions": [],
        }},
    ]);
    let (client, request) = node(StatusCode::OK, body.to_string()).await;
    let verdicts = client.broadcast(&[vec![parent, child.clone()], vec![tx(3)]]).await.unwrap();
    let rejections = verdicts.into_iter().map(Result::unwrap_err).map(|r| (r.txid, r.kind()));
    assert!(rejections.eq([child, tx(3)].map(|tx| (tx.compute_txid(), RejectionKind::ReplacementUnderpaid))));
    assert!(request.lock().unwrap().as_array().unwrap().iter().all(|call| call["params"][1] == 0));
    assert!(matches!(client.broadcast(&[[tx(1)]]).await, Err(Error::Malformed(_))));
}

#[tokio::test]
async fn a_spender_that_is_replaced_between_two_calls_is_no_fault_of_the_node() {
    let [unspent, spent] = [0, 1].map(|vout| OutPoint::new(HASH.parse().unwrap(), vout));
    let ask = async |first: Transaction, second: Transaction| {
        let body = move |request: &str| {
            let mut found = json!({"txid": HASH, "vout": 1, "spendingtxid": first.compute_txid()});
            if request.contains("return_spending_tx") {
                found["spendingtxid"] = json!(second.compute_txid());
                found["spendingtx"] = json!(serialize_hex(&second));
            }
            json!({"id": 0, "result": [found, {"txid": HASH, "vout": 0}]}).to_string()
        };
        node_with(StatusCode::OK, body).await.0.spenders(&[unspent, spent]).await
    };
    let found = ask(tx(1), tx(1)).await.unwrap();
    assert_eq!(found, [None, Some(Spender { transaction: Arc::new(tx(1)), block: None })]);
    assert!(matches!(ask(tx(1), tx(2)).await, Err(Error::Changed)));
}

#[tokio::test]
async fn a_node_that_is_starting_has_rejected_nothing() {
    let body = json!([{"id": 0, "error": {"code": -28, "message": "Loading block index…"}}]);
    let (client, _) = node(StatusCode::OK, body.to_string()).await;
    assert!(matches!(client.broadcast(&[[tx(1)]]).await, Err(Error::Rpc(_))));
}

#[tokio::test]
async fn failures_name_their_cause_and_never_the_password() {
    let (client, _) = node(StatusCode::UNAUTHORIZED, String::new()).await;
    assert!(matches!(client.tip().await, Err(Error::Unauthorized)));
    assert!(!format!("{client:?}").contains("hunter2"));
    let (client, _) = node(StatusCode::FORBIDDEN, String::new()).await;
    assert!(client.tip().await.unwrap_err().to_string().contains("rpcallowip"));
    let (client, _) = node(StatusCode::SERVICE_UNAVAILABLE, "Work queue depth exceeded".into()).await;
    assert!(matches!(client.tip().await, Err(Error::Http(503))));
    assert!(matches!(answering("7").await.tip().await, Err(Error::Malformed(_))));
    assert!(matches!(Client::new("localhost:8332", "", ""), Err(Error::BadUrl(_))));

    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", silent.local_addr().unwrap()), "", "").unwrap();
    assert!(matches!(client.with_timeout(Duration::from_millis(20)).tip().await, Err(Error::Timeout)));
}
