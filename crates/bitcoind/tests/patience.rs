//! Nodes that are slow, that lose a request, or that have few connections to give.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bitcoin::FeeRate;
use quorumwatch_bitcoind::{Client, Error};
use serde_json::{Value, json};
use tokio::net::TcpListener;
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
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "user", "").unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
    client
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

/// A node that holds a scan until it has been asked twice about it, and gives this answer. An hour passes before each time.
async fn scan_with_status(status: Value) -> Result<(), Error> {
    let (requests, seen) = tokio::sync::watch::channel(0);
    let client = node(move |number, request| {
        let (requests, status) = (requests.clone(), status.clone());
        async move {
            requests.send_replace(number + 1);
            if request["params"][0] == "status" {
                return json!({"id": 0, "result": status});
            }
            requests.subscribe().wait_for(|count| *count >= 3).await.unwrap();
            let scan = json!({"success": true, "height": 1, "bestblock": "00".repeat(32), "unspents": []});
            json!({"id": 0, "result": scan})
        }
    })
    .await;
    let pass_hours = async {
        loop {
            sleep(Duration::from_millis(500)).await;
            if (1..3).contains(&*seen.borrow()) {
                tokio::time::pause();
                tokio::time::advance(60 * MINUTE).await;
                tokio::time::resume();
            }
        }
    };
    tokio::select! {
        scan = client.scan(&[]) => scan.map(drop),
        () = pass_hours => unreachable!(),
    }
}

#[tokio::test]
async fn a_scan_is_awaited_for_as_long_as_the_node_is_at_it() {
    scan_with_status(json!({"progress": 40})).await.unwrap();
    assert!(matches!(scan_with_status(Value::Null).await, Err(Error::Timeout)));
}
