//! Which nodes pass for fit, from replies in Bitcoin Core's own layout.

use std::time::Duration;

use bitcoin::{Amount, OutPoint};
use quorumwatch_bitcoind::{Client, Error, Unfit};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const NOW: u64 = 1_800_000_000;

/// A healthy node's result for each method, changed by `edit`. Any other method is refused.
async fn node(edit: impl Fn(&mut Value)) -> Client {
    let mut results = json!({
        "getnetworkinfo": {"version": 310_100, "subversion": "/Satoshi:31.1.0/"},
        "getblockchaininfo": {"chain": "main", "blocks": 900, "headers": 901, "time": NOW - 7200},
        "getindexinfo": {"txospenderindex": {"synced": true, "best_block_height": 899}},
        "gettxout": null,
        "gettxspendingprevout": [{"txid": "0".repeat(64), "vout": 0}],
    });
    edit(&mut results);
    let answer = async move |body: String| {
        let reply = |call: &Value| match results.get(call["method"].as_str().unwrap()) {
            Some(result) => json!({"result": result, "id": call["id"]}),
            None => json!({"error": {"code": -1, "message": "unavailable"}, "id": call["id"]}),
        };
        match serde_json::from_str(&body).unwrap() {
            Value::Array(calls) => calls.iter().map(reply).collect::<Value>().to_string(),
            call => reply(&call).to_string(),
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "user", "").unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    client
}

async fn check(edit: impl Fn(&mut Value)) -> Result<(), Error> {
    node(edit).await.check_fitness(Duration::from_secs(NOW)).await
}

#[tokio::test]
async fn a_node_that_is_old_behind_stuck_or_short_of_its_index_is_unfit() {
    check(|_| {}).await.unwrap();
    let lags = |indexed| Unfit::IndexLags { indexed, height: 900 };
    for (field, value, expected) in [
        ("/getnetworkinfo/version", json!(300_200), Unfit::TooOld { version: 300_200 }),
        ("/getblockchaininfo/headers", json!(903), Unfit::Behind { blocks: 3 }),
        ("/getblockchaininfo/time", json!(NOW - 4 * 3600), Unfit::Stuck { hours: 4 }),
        ("/getindexinfo", json!({}), Unfit::NoIndex),
        ("/getindexinfo/txospenderindex/synced", json!(false), lags(899)),
        ("/getindexinfo/txospenderindex/best_block_height", json!(897), lags(897)),
    ] {
        let verdict = check(|results| *results.pointer_mut(field).unwrap() = value.clone()).await;
        assert!(matches!(&verdict, Err(Error::Unfit(found)) if *found == expected), "{field}: {verdict:?}");
    }
}

#[tokio::test]
async fn a_test_network_may_stand_still_for_a_day() {
    for (hours, is_fit) in [(23, true), (25, false)] {
        let verdict = check(|results| {
            results["getblockchaininfo"]["chain"] = json!("regtest");
            results["getblockchaininfo"]["time"] = json!(NOW - hours * 3600);
        });
        assert_eq!(verdict.await.is_ok(), is_fit);
    }
}

#[tokio::test]
async fn a_node_that_refuses_a_look_up_fails_the_check_whatever_it_says_of_itself() {
    for method in ["gettxout", "gettxspendingprevout"] {
        let verdict = check(|results| drop(results.as_object_mut().unwrap().remove(method))).await;
        assert!(verdict.unwrap_err().is_refusal());
    }
}

#[tokio::test]
async fn an_unspent_output_is_read_exactly() {
    let script = json!({"asm": "1", "hex": "51"});
    let reply = json!({"confirmations": 7, "coinbase": false, "value": 0.099_999_99, "scriptPubKey": script});
    let client = node(|results| results["gettxout"] = reply.clone()).await;
    let found = client.unspent_outputs(&[OutPoint::null()]).await.unwrap().remove(0).unwrap();
    assert_eq!((found.confirmations, found.output.value), (7, Amount::from_sat(9_999_999)));
    assert_eq!(found.output.script_pubkey.as_bytes(), [0x51]);
}
