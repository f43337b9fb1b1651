//! Logging in with Core's cookie file.

mod mock;

use std::fs;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use quorumwatch_bitcoind::{Client, Error, Login};
use serde_json::json;

#[tokio::test]
async fn the_cookie_is_followed_across_a_restart_of_the_node() {
    // "__cookie__:first" and "__cookie__:second".
    let accepted = Arc::new(Mutex::new("Basic X19jb29raWVfXzpmaXJzdA=="));
    let after_restart = "Basic X19jb29raWVfXzpzZWNvbmQ=";
    let wanted = accepted.clone();
    let answer = async move |headers: HeaderMap| {
        let is_known = headers[AUTHORIZATION] == *wanted.lock().unwrap();
        (if is_known { StatusCode::OK } else { StatusCode::UNAUTHORIZED }, r#"{"result":7,"id":0}"#)
    };
    let url = mock::serve(answer).await;
    let folder = tempfile::tempdir().unwrap();
    let cookie = folder.path().join(".cookie");
    let client = Client::with_login(&url, Login::Cookie(cookie.clone())).unwrap();
    let call = async || client.rpc().call::<u32>("getblockcount", json!([])).await;

    let missing = call().await.unwrap_err();
    assert!(missing.to_string().contains(".cookie") && !missing.is_refusal(), "{missing}");
    fs::write(&cookie, "__cookie__:first").unwrap();
    assert_eq!(call().await.unwrap(), 7);

    *accepted.lock().unwrap() = after_restart;
    assert!(matches!(call().await, Err(Error::Unauthorized)));
    fs::write(&cookie, "__cookie__:second\n").unwrap();
    assert_eq!(call().await.unwrap(), 7);

    fs::write(&cookie, "hunter2").unwrap();
    let malformed = call().await.unwrap_err().to_string();
    assert!(malformed.contains("USER:PASSWORD") && !malformed.contains("hunter2"), "{malformed}");
}
