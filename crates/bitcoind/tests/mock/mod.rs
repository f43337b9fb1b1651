//! A Bitcoin node on loopback, whose answers a test writes.

// Each test program uses only some of this.
#![allow(dead_code)]

use axum::handler::Handler;
use quorumwatch_bitcoind::Client;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub const PASSWORD: &str = "hunter2";

/// Returns its URL.
pub async fn serve<T: 'static>(answer: impl Handler<T, ()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}

pub async fn client_of<T: 'static>(answer: impl Handler<T, ()>) -> Client {
    Client::new(&serve(answer).await, "user", PASSWORD).unwrap()
}

/// Answers each call, alone or in a batch, with the result for its method. It refuses a method that has none.
pub async fn with_results(result: impl Fn(&str) -> Option<Value> + Clone + Send + Sync + 'static) -> Client {
    client_of(async move |body: String| {
        let reply = |call: &Value| match result(call["method"].as_str().unwrap()) {
            Some(result) => json!({"result": result, "id": call["id"]}),
            None => json!({"error": {"code": -1, "message": "unavailable"}, "id": call["id"]}),
        };
        match serde_json::from_str(&body).unwrap() {
            Value::Array(calls) => calls.iter().map(reply).collect::<Value>().to_string(),
            call => reply(&call).to_string(),
        }
    })
    .await
}
