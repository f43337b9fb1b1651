//! Logging in with Core's cookie file, or a password file.

use std::fs;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use quorumwatch_bitcoind::{Client, Error, Login};
use serde_json::json;
use tokio::net::TcpListener;

/// "__cookie__:second".
const SECOND: &str = "Basic X19jb29raWVfXzpzZWNvbmQ=";

/// A node that takes only the login which the test has set, at first "__cookie__:first".
async fn node() -> (String, Arc<Mutex<&'static str>>) {
    let accepted = Arc::new(Mutex::new("Basic X19jb29raWVfXzpmaXJzdA=="));
    let wanted = accepted.clone();
    let answer = async move |headers: HeaderMap| {
        let is_known = headers[AUTHORIZATION] == *wanted.lock().unwrap();
        (if is_known { StatusCode::OK } else { StatusCode::UNAUTHORIZED }, r#"{"result":7,"id":0}"#)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (url, accepted)
}

#[tokio::test]
async fn a_changed_password_file_is_followed_however_it_is_saved() {
    let (url, accepted) = node().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    let login = Login::PasswordFile { user: "__cookie__".to_owned(), path: file.path().to_owned() };
    let client = Client::with_login(&url, login).unwrap();
    let call = async || client.rpc().call::<u32>("getblockcount", json!([])).await;
    fs::write(&file, "first\n").unwrap();
    assert_eq!(call().await.unwrap(), 7);

    *accepted.lock().unwrap() = SECOND;
    assert!(matches!(call().await, Err(Error::Unauthorized)));
    fs::write(&file, "\u{feff}second\r\n").unwrap();
    assert_eq!(call().await.unwrap(), 7);
}

#[tokio::test]
async fn the_cookie_is_followed_across_a_restart_of_the_node() {
    let (url, accepted) = node().await;
    let folder = tempfile::tempdir().unwrap();
    let cookie = folder.path().join(".cookie");
    let client = Client::with_login(&url, Login::Cookie(cookie.clone())).unwrap();
    let call = async || client.rpc().call::<u32>("getblockcount", json!([])).await;

    let missing = call().await.unwrap_err();
    assert!(missing.to_string().contains(".cookie") && !missing.is_refusal(), "{missing}");
    fs::write(&cookie, "__cookie__:first").unwrap();
    assert_eq!(call().await.unwrap(), 7);

    *accepted.lock().unwrap() = SECOND;
    assert!(matches!(call().await, Err(Error::Unauthorized)));
    fs::write(&cookie, "__cookie__:second\n").unwrap();
    assert_eq!(call().await.unwrap(), 7);

    fs::write(&cookie, "hunter2").unwrap();
    let malformed = call().await.unwrap_err().to_string();
    assert!(malformed.contains("USER:PASSWORD") && !malformed.contains("hunter2"), "{malformed}");
}
