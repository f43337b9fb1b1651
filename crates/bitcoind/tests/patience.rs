//! Nodes that are slow, that lose a request, or that have few connections to give.

mod mock;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bitcoin::FeeRate;
use quorumwatch_bitcoind::{Client, Error};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;

const MINUTE: Duration = Duration::from_secs(60);

/// `answer` gets each request with the count of those before it.
async fn node<F: Future<Output = Value> + Send>(
    answer: impl Fn(usize, Value) -> F + Clone + Send + Sync + 'static,
) -> Client {
    let count = Arc::new(AtomicUsize::new(0));
    let serve = move |body: String| async move {
        answer(count.fetch_add(1, SeqCst), serde_json::from_str(&body).unwrap()).await.to_string()
    };
    mock::client_of(serve).await
}

/// Answers each request with its number, after the time that `delay` gives for that.
async fn numbering(delay: fn(usize) -> Duration) -> Client {
    node(move |number, _| async move {
        sleep(delay(number)).await;
        json!({"id": 0, "result": number})
    })
    .await
}

async fn ask(client: &Client) -> Result<usize, Error> {
    client.rpc().call("getblockcount", json!([])).await
}

#[tokio::test]
async fn a_late_answer_counts_and_the_next_request_is_not_repeated() {
    let client = numbering(|_| Duration::from_millis(2500)).await.with_patience(MINUTE..=MINUTE);
    assert_eq!([ask(&client).await.unwrap(), ask(&client).await.unwrap()], [0, 2]);
}

#[tokio::test]
async fn a_lost_request_is_sent_again_long_before_its_limit() {
    let client = numbering(|number| if number == 0 { 2 * MINUTE } else { Duration::ZERO }).await;
    assert!(ask(&client.with_patience(MINUTE..=MINUTE)).await.unwrap() > 0);
}

#[tokio::test]
async fn a_limit_that_is_missed_grows() {
    let client = numbering(|_| Duration::from_millis(600)).await;
    let client = client.with_patience(Duration::from_millis(300)..=MINUTE);
    assert!(matches!(ask(&client).await, Err(Error::Timeout)));
    // The second limit is 900 ms, which a busy machine may miss too.
    assert!(ask(&client).await.is_ok() || ask(&client).await.is_ok());
}

#[tokio::test]
async fn many_calls_at_once_keep_within_the_16_connections_of_core_32() {
    static OPEN: AtomicUsize = AtomicUsize::new(0);
    let client = node(async |_, _| {
        let open = OPEN.fetch_add(1, SeqCst) + 1;
        sleep(Duration::from_millis(50)).await;
        OPEN.fetch_sub(1, SeqCst);
        json!({"id": 0, "result": open})
    });
    let client = client.await.with_patience(MINUTE..=MINUTE);
    let calls = JoinSet::from_iter(
        std::iter::repeat_n(client, 50).map(|client| async move { ask(&client).await.unwrap() }),
    );
    assert!(calls.join_all().await.into_iter().max().unwrap() <= 12);
}

#[tokio::test]
async fn calls_that_give_way_leave_a_connection_free_however_long_they_take() {
    let client = node(async |_, call: Value| {
        sleep(if call["method"] == "scantxoutset" { MINUTE } else { Duration::ZERO }).await;
        json!({"id": 0, "result": 0})
    });
    let client = client.await;
    let routine = std::iter::repeat_n(client.giving_way(), 20);
    let _scans = JoinSet::from_iter(routine.map(|client| async move { client.scan(&[]).await }));
    // They all ask for a connection first.
    tokio::task::yield_now().await;
    ask(&client).await.unwrap();
}

#[tokio::test]
async fn past_blocks_are_asked_alone_when_the_combined_estimate_has_nothing() {
    let core_32 = node(async |_, calls: Value| match calls[0]["params"][2]["fee_rate_estimator"].as_str() {
        Some("block_policy") => json!([{"id": 0, "result": {"feerate": 0.0002, "blocks": 2}}]),
        _ => json!([{"id": 0, "result": {"errors": ["no estimate"], "blocks": 2}}]),
    });
    assert_eq!(core_32.await.estimate_fees(&[1]).await.unwrap(), [Some(FeeRate::from_sat_per_vb_u32(20))]);

    let core_31 = node(async |_, calls: Value| match calls[0]["params"].as_array().unwrap().len() {
        1 => json!([{"id": 0, "result": {"errors": ["no estimate"], "blocks": 2}}]),
        _ => json!([{"id": 0, "error": {"code": -1, "message": "estimatesmartfee conf_target"}}]),
    });
    assert_eq!(core_31.await.estimate_fees(&[1]).await.unwrap(), [None]);
}
